//! Text ids of ISO 20022 payments: their characters, their reuse, and those that earlier releases have settled.

use std::cell::Cell;

use heronfield_iso20022::{BusinessTimeZone, LedgerCache, process_document, read_document};
use heronfield_submission::Progress;

use super::{format_balance, list_values};
use crate::support::{IsoPayment, TestCluster};

fn build_payment(transaction_id: &'static str) -> IsoPayment {
    IsoPayment {
        identifier: ("TxId", transaction_id),
        ..IsoPayment::FIRST
    }
}

fn format_request(transaction_id: &str) -> String {
    format!(
        "<FIToFIPmtStsReq><TxInf><OrgnlTxId>{transaction_id}</OrgnlTxId></TxInf></FIToFIPmtStsReq>"
    )
}

#[test]
fn settle_only_the_ascii_spelling_of_an_id() {
    let cluster = TestCluster::start_cluster("");
    for id in ["Müller-5", "M?ller-5"] {
        cluster.expect_status_report(
            &build_payment(id).format_payment(),
            1,
            &["PDNG", "NARR", "UETR"],
        );
    }
    let payment = build_payment("Muller-5");
    cluster.expect_status_report(&payment.format_payment(), 0, &["ACSC"]);
    let other = IsoPayment {
        amount: "99.00",
        ..payment
    };
    cluster.expect_status_report(&other.format_payment(), 1, &["RJCT", "AM05"]);
    cluster.expect_status_report(&format_request("Muller-5"), 3, &["PDNG", "AM05"]);
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

#[test]
fn reject_no_settled_payment_whose_text_was_converted() {
    let cluster = TestCluster::start_cluster("");
    let format_payment = |creditor| {
        IsoPayment {
            creditor,
            ..IsoPayment::FIRST
        }
        .format_payment()
    };
    cluster.expect_status_report(&format_payment("Müller"), 0, &["ACSC", "<ClrSysRef>1<"]);
    for creditor in ["Mueller", "M?ller", "MÃ¼ller"] {
        cluster.expect_status_report(
            &format_payment(creditor),
            3,
            &["PDNG", "AM05", "<ClrSysRef>1<"],
        );
        assert!(
            cluster
                .read_file("message.xml.pacs.002.xml")
                .contains("ACSC")
        );
    }
    // One of those may have been another payment.
    cluster.expect_status_report(&format_request("TILL01"), 3, &["PDNG", "AM05"]);
    cluster.expect_status_report(&format_payment("Müller"), 0, &["ACSC"]);
    assert_eq!(cluster.read_balance(2), format_balance(850));
}

#[test]
fn confirm_no_redated_repeat_of_an_id_without_a_digit() {
    let cluster = TestCluster::start_cluster("");
    for id in ["QZXBTRWM", "N/A", "000"] {
        let first = build_payment(id);
        let second = IsoPayment {
            identifier: first.identifier,
            ..IsoPayment::REGENERATED
        };
        cluster.expect_status_report(&first.format_payment(), 0, &["ACSC"]);
        for text in [second.format_payment(), second.format_status_request(true)] {
            cluster.expect_status_report(&text, 3, &["PDNG", "AM05", "ClrSysRef"]);
        }
        cluster.expect_status_report(&first.format_status_request(true), 0, &["ACSC"]);
    }
    assert_eq!(cluster.read_balance(2), format_balance(3 * 850));
}

#[test]
fn give_a_document_of_an_earlier_release_its_first_results() {
    let cluster = TestCluster::start_cluster("");
    for (sequence, (id, remittance_length)) in
        (1..).zip([("T-1", 9), ("Łódź-1", 9), ("T-2", 300), ("T-3", 900)])
    {
        let remittance = format!(
            "</Cdtr><RmtInf><Ustrd>{}</Ustrd></RmtInf>",
            "x".repeat(remittance_length)
        );
        let text = build_payment(id)
            .format_payment()
            .replace("</Cdtr>", &remittance);
        cluster.settle_as_earlier_release(&text);
        cluster.expect_status_report(&text, 0, &["ACSC"]);
        let report = cluster.read_file("message.xml.pacs.002.xml");
        assert_eq!(list_values(&report, "ClrSysRef"), [sequence.to_string()]);
        assert!(!report.contains("duplicate"), "{report}");
        cluster.expect_status_report(&format_request(id), 0, &["ACSC"]);
    }
    assert_eq!(cluster.read_balance(2), format_balance(4 * 850));
}

#[test]
fn withhold_a_converted_id_that_an_earlier_release_has_settled() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    cluster.settle_as_earlier_release(&build_payment("Łódź-1").format_payment());
    cluster.activate_rules(5);
    for id in ["Lodz-1", "£ódŸ-1"] {
        cluster.expect_status_report(
            &build_payment(id).format_payment(),
            3,
            &["PDNG", "AM05", "sequence 1 "],
        );
    }
    assert_eq!(cluster.read_balance(2), format_balance(850));

    let other = IsoPayment {
        amount: "99.00",
        ..build_payment("Lodz-1")
    };
    cluster.expect_status_report(&other.format_payment(), 0, &["ACSC"]);
    cluster.expect_status_report(&format_request("Lodz-1"), 3, &["PDNG", "AM05"]);
    let identifier = ("UETR", "3f1c2a9e-7b4d-4e6a-9c1f-5d8e2b7a4c60");
    cluster.expect_status_report(
        &IsoPayment {
            identifier,
            ..IsoPayment::FIRST
        }
        .format_payment(),
        0,
        &["ACSC"],
    );
}

#[test]
fn compare_only_with_earlier_releases_while_a_gateway_keeps_its_cache() {
    let cluster = TestCluster::start_cluster("--rules-version 4");
    cluster.settle_as_earlier_release(&build_payment("Łódź-1").format_payment());
    let client = cluster.connect_bank(1);
    let (cache, runtime) = (
        LedgerCache::default(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    let (first_date, later_date) = (
        IsoPayment::FIRST.created_at,
        IsoPayment::REGENERATED.created_at,
    );
    for (id, created_at, expected) in [
        ("T-1", later_date, None),
        ("T-2", later_date, None),
        ("Lodz-1", first_date, Some("AM05")),
        ("odz-1", first_date, Some("AM05")),
    ] {
        let text = IsoPayment {
            created_at,
            ..build_payment(id)
        }
        .format_payment();
        let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
        let has_read_records = Cell::new(false);
        let statuses = runtime.block_on(process_document(&client, &cache, &document, |progress| {
            if let Progress::CheckingDuplicates {
                read_count: 1.., ..
            } = progress
            {
                has_read_records.set(true);
            }
        }));
        assert!(expected.is_none() || has_read_records.get(), "id={id}");
        assert_eq!(statuses.unwrap()[0].reason_code, expected, "id={id}");
    }
    assert_eq!(cluster.read_balance(2), format_balance(3 * 850));
}

#[test]
fn read_no_history_on_a_network_that_no_earlier_release_has_used() {
    let cluster = TestCluster::start_cluster("");
    let client = cluster.connect_bank(1);
    let text = build_payment("T-1").format_payment();
    let document = read_document(text.as_bytes(), &BusinessTimeZone::UTC).unwrap();
    let reject_read = |progress| assert!(!matches!(progress, Progress::CheckingDuplicates { .. }));
    let (cache, runtime) = (
        LedgerCache::default(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    for _ in 0..2 {
        let statuses = runtime.block_on(process_document(&client, &cache, &document, reject_read));
        assert_eq!(statuses.unwrap()[0].reason_code, None);
    }
    assert_eq!(cluster.read_balance(2), format_balance(850));
}
