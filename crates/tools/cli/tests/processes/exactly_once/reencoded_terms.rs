//! A payment whose text is read under another encoding is neither rejected nor confirmed.

use std::time::Duration;

use heronfield_interchange::id_index::IndexedClient;
use heronfield_interchange::iso20022::{
    BusinessTimeZone, DirectoryCache, process_document, read_document,
};
use rustix::time::{ClockId, clock_gettime};

use super::expired_ids::{FIRST_DATE, expire_records, start_cluster};
use crate::support::{CSV_HEADER, IsoPayment};

#[test]
fn reject_no_paid_transfer_under_a_corrected_encoding() {
    let cluster = start_cluster("keep");
    // Submits both files with `name` and `amount`, and expects an exit code and a status from each.
    let check_statuses = |name: &[u8], amount, encoding: &str, expected: [(i32, &str); 2]| {
        let payment = IsoPayment {
            creditor: "@",
            amount,
            ..IsoPayment::FIRST
        };
        let table = format!("{CSV_HEADER}invoice-1,{FIRST_DATE},1,2,{amount},Czynsz @\n");
        let files = [
            ("a.csv", "results.csv", table),
            ("a.xml", "pacs.002.xml", payment.format_payment()),
        ];
        for ((file_name, suffix, text), (exit_code, status)) in files.into_iter().zip(expected) {
            let bytes = Vec::from_iter(text.split('@').map(str::as_bytes)).join(name);
            let (root, result_name) = (
                cluster.directory.get_root(),
                format!("{file_name}.{suffix}"),
            );
            std::fs::write(root.join(file_name), bytes).unwrap();
            let command = cluster.run_command(&format!(
                "submit {file_name} --encoding {encoding} --config bank-1/bank.toml"
            ));
            let result = cluster.read_file(&result_name);
            std::fs::remove_file(root.join(result_name)).unwrap();
            assert!(
                command.exit_code == Some(exit_code)
                    && result.contains(status)
                    && result.contains("AM05") == matches!(status, "PDNG" | "RJCT"),
                "name={name:?} encoding={encoding} expected={expected:?} result={result} {command:?}"
            );
        }
    };
    let (name, applied) = (b"\xa3\xf3d\x9f", [(0, ",applied,"), (0, "ACSC")]);
    let unknown = [(3, ",unknown,id_conflict"), (3, "PDNG")];
    let rejected = [(1, ",rejected,id_conflict"), (1, "RJCT")];
    let check_repetitions = || {
        check_statuses(name, "1", "windows-1250", unknown);
        check_statuses("Łódź".as_bytes(), "1", "utf-8", unknown);
        // This name is no decoding of the first, but non-ASCII words are not compared.
        check_statuses("Łądź".as_bytes(), "1", "utf-8", unknown);
        check_statuses("Łódź".as_bytes(), "2", "utf-8", rejected);
        check_statuses(b"Lublin", "1", "utf-8", rejected);
        check_statuses("Łódź 2".as_bytes(), "1", "utf-8", [rejected[0], unknown[1]]);
        check_statuses(name, "1", "windows-1252", applied);
    };
    check_statuses(name, "1", "windows-1252", applied);
    check_repetitions();
    expire_records(&cluster);
    check_repetitions();
    assert_eq!(cluster.read_balance(2), "1000000002.00");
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
    cluster
        .run_command("submit a.xml --encoding windows-1251 --config bank-1/bank.toml")
        .expect_success();
    cluster.expect_status_report(&text, 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(
        &text.replace("Оплата 17", "Оплата 18"),
        1,
        &["RJCT", "AM05"],
    );
}

/// A gateway processes a document on a worker thread that other calls share. The test compares that thread's CPU
/// time, which waits and other processes do not add to.
#[test]
fn answer_copies_with_non_ascii_text_without_blocking_the_thread() {
    const MAX_CPU_TIME_RATIO: u32 = 8;
    let cluster = crate::support::TestCluster::start_cluster("");
    let index_directory = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let directories = vec![index_directory.path().into()];
    let client = IndexedClient::new(cluster.connect_bank(1), directories, || false);
    let cache = DirectoryCache::default();
    let measure_cpu_time = |text: String| {
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let statuses = runtime.block_on(process_document(&client, &cache, &document, |_| {}));
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap();
        assert!(
            statuses
                .unwrap()
                .iter()
                .all(|status| status.reason_code.is_none())
        );
        cpu_time
    };
    let [ascii_time, cyrillic_time] =
        [("A", "Payment "), ("B", "Оплата ")].map(|(prefix, word)| {
            let remittance = format!("</Cdtr><RmtInf><Ustrd>{}</Ustrd></RmtInf>", word.repeat(10));
            let message = IsoPayment::FIRST
                .format_payment()
                .replace("</Cdtr>", &remittance);
            let messages =
                (0..2000).map(|index| message.replace("TILL01", &format!("{prefix}-{index}")));
            let messages = Vec::from_iter(messages);
            measure_cpu_time(format!("<E>{}</E>", messages.concat()));
            let header = "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>";
            measure_cpu_time(format!("<E>{header}{}</E>", messages.join(header)))
        });
    assert!(
        cyrillic_time < MAX_CPU_TIME_RATIO * ascii_time,
        "ascii_time={ascii_time:?} cyrillic_time={cyrillic_time:?}"
    );
}
