//! A payment whose text is read under another encoding keeps its first outcome.

use super::expired_ids::{FIRST_DATE, expire_records, start_cluster};
use crate::support::{CSV_HEADER, IsoPayment};

#[test]
fn reject_no_paid_transfer_under_a_corrected_encoding() {
    let cluster = start_cluster("keep");
    let payment = IsoPayment {
        creditor: "@",
        ..IsoPayment::FIRST
    };
    let table = format!("{CSV_HEADER}invoice-1,{FIRST_DATE},1,2,1,Czynsz @\n");
    // Submits both files with `name` for `@`, and expects `statuses` in their results.
    let check_statuses = |name: &[u8], encoding: &str, statuses: [&str; 2]| {
        let files = [
            ("a.csv", "results.csv", table.clone()),
            ("a.xml", "pacs.002.xml", payment.format_payment()),
        ];
        let results = files.map(|(file_name, suffix, text)| {
            let bytes = Vec::from_iter(text.split('@').map(str::as_bytes)).join(name);
            let (root, result_name) = (
                cluster.directory.get_root(),
                format!("{file_name}.{suffix}"),
            );
            std::fs::write(root.join(file_name), bytes).unwrap();
            cluster.run_command(&format!(
                "submit {file_name} --encoding {encoding} --config bank-1/bank.toml"
            ));
            let result = cluster.read_file(&result_name);
            std::fs::remove_file(root.join(result_name)).unwrap();
            result
        });
        assert!(
            (results.iter().zip(statuses)).all(|(result, status)| result.contains(status)),
            "encoding={encoding} statuses={statuses:?} results={results:?}"
        );
    };
    let (name, applied) = (b"\xa3\xf3d\x9f", [",applied,", "ACSC"]);
    check_statuses(name, "windows-1252", applied);
    check_statuses(name, "windows-1250", applied);
    check_statuses("Łódź".as_bytes(), "utf-8", applied);
    check_statuses("Łądź".as_bytes(), "utf-8", ["id_conflict", "RJCT"]);
    expire_records(&cluster);
    check_statuses(name, "windows-1250", applied);
    assert_eq!(cluster.read_balance(2), "1000000009.50");
}
