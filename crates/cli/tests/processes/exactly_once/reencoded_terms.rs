//! A payment whose text is read under another encoding is neither rejected nor confirmed.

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
    let unknown = [",unknown,id_conflict", "PDNG"];
    check_statuses(name, "windows-1252", applied);
    check_statuses(name, "windows-1250", unknown);
    check_statuses("Łódź".as_bytes(), "utf-8", unknown);
    check_statuses(b"Lublin", "utf-8", [",rejected,id_conflict", "RJCT"]);
    check_statuses(
        "Łódź 2".as_bytes(),
        "utf-8",
        [",rejected,id_conflict", "PDNG"],
    );
    expire_records(&cluster);
    check_statuses(name, "windows-1250", unknown);
    check_statuses(name, "windows-1252", applied);
    assert_eq!(cluster.read_balance(2), "1000000009.50");
}

/// A character reference hides the bytes of a name.
#[test]
fn give_no_final_status_to_a_conflict_with_a_character_reference() {
    let cluster = start_cluster("keep");
    let format_payment = |creditor| {
        IsoPayment {
            creditor,
            ..IsoPayment::FIRST
        }
        .format_payment()
    };
    let first = format_payment("£ukasz Mu&#241;oz");
    cluster.expect_status_report(&first, 0, &["ACSC"]);
    cluster.expect_status_report(&format_payment("Łukasz Mu&#241;oz"), 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(&first, 0, &["ACSC"]);
}

/// The wrong decoding is twice as long, so the limit of a reference cuts it after fewer words.
#[test]
fn reject_no_payment_whose_reference_another_encoding_has_truncated() {
    let cluster = start_cluster("keep");
    let remittance = format!(
        "</Cdtr><RmtInf><Ustrd>{}</Ustrd></RmtInf>",
        ["Оплата 17"; 10].join(" ")
    );
    let text = IsoPayment::FIRST
        .format_payment()
        .replace("</Cdtr>", &remittance);
    std::fs::write(cluster.directory.get_root().join("a.xml"), &text).unwrap();
    (cluster.run_command("submit a.xml --encoding windows-1251 --config bank-1/bank.toml"))
        .expect_success();
    cluster.expect_status_report(&text, 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(
        &text.replace("Оплата 17", "Оплата 18"),
        1,
        &["RJCT", "AM05"],
    );
}
