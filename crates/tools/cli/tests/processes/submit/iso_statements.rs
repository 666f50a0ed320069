//! What a receiver reads in its camt.053.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_formats::time::format_time;
use heronfield_protocol::Timestamp;

use super::{list_values, write_file};
use crate::membership::enact_action;
use crate::support::{IsoPayment, TestCluster, wait_until};

fn export_statement(cluster: &TestCluster, period: &str) -> String {
    cluster
        .run_command(&format!(
            "statement 2 --format camt053 --output s.xml --config bank-2/bank.toml {period}"
        ))
        .expect_success();
    cluster.read_file("s.xml")
}

#[test]
fn give_each_entry_its_own_reference_and_transaction_code() {
    let cluster = TestCluster::start_cluster("");
    let text = IsoPayment::FIRST.format_payment();
    cluster.expect_status_report(&text, 0, &["ACSC"]);
    let text = text
        .replace("pacs.008", "pacs.009")
        .replace("FIToFICstmrCdtTrf", "FICdtTrf")
        .replace("<MmbId>1<", "<MmbId>3<");
    write_file(&cluster, "other.xml", &text);
    for command in [
        "submit other.xml --config bank-3/bank.toml",
        "transfer --from 2 --to 1 --amount 1 --config bank-2/bank.toml",
    ] {
        cluster.run_command(command).expect_success();
    }
    for action in ["fund", "defund"] {
        enact_action(
            &cluster,
            action,
            &format!("{action} --account 2 --amount 1 --currency EUR"),
        );
    }
    let statement = export_statement(&cluster, "");
    let ids = list_values(&statement, "TxId");
    let references = BTreeSet::from_iter(list_values(&statement, "AcctSvcrRef"));
    assert_eq!(references.len(), 5, "{statement}");
    assert_eq!(ids[0], ids[1]);
    assert_eq!(
        list_values(&statement, "SubFmlyCd"),
        ["DMCT", "FICT", "OTHR", "TOPG", "SWEP"]
    );
}

#[test]
fn give_each_empty_day_its_own_statement_id() {
    let cluster = TestCluster::start_cluster("");
    let [first, second, repeated] = [1, 2, 1].map(|day| {
        let period = format!("--from 2020-01-0{day} --to 2020-01-0{}", day + 1);
        list_values(&export_statement(&cluster, &period), "Id")[0].to_owned()
    });
    assert_ne!(first, second);
    assert_eq!(first, repeated);
}

#[test]
fn deliver_remittance_information_whole_or_refuse_it() {
    let cluster = TestCluster::start_cluster("");
    let end_to_end_id = "E".repeat(35);
    let format_payment = |id: &str, text: &str| {
        IsoPayment::FIRST
            .format_payment()
            .replace("TILL01", id)
            .replace("E-1", &end_to_end_id)
            .replace(
                "</Cdtr>",
                &format!("</Cdtr><RmtInf><Ustrd>{text}</Ustrd></RmtInf>"),
            )
    };
    let mut expected = String::new();
    for (id, letter, count) in [
        ("T-1", "a", 140),
        ("T-2", "λ", 140),
        ("T-3", "請", 140),
        ("T-5", "b", 4200),
    ] {
        let text = letter.repeat(count);
        cluster.expect_status_report(&format_payment(id, &text), 0, &["ACSC"]);
        expected += &text;
    }
    let text = "a".repeat(8000);
    cluster.expect_status_report(
        &format_payment("T-4", &text),
        1,
        &["PDNG", "as details, the maximum is 8099"],
    );
    let statement = export_statement(&cluster, "");
    assert_eq!(list_values(&statement, "Ustrd").concat(), expected);
    assert_eq!(list_values(&statement, "EndToEndId"), [&end_to_end_id; 4]);
    assert_eq!(
        list_values(&statement, "Nm"),
        ["Customer", "Shop Two"].repeat(4)
    );
}

#[test]
fn give_a_queued_transfer_the_clearing_reference_of_its_write() {
    let cluster = TestCluster::start_cluster("");
    let run_command =
        |command: &str| cluster.run_command(&format!("{command} --config bank-1/bank.toml"));
    run_command("account open 900 --currency EUR").expect_success();
    let expiry = format_time(Timestamp::read_clock().saturating_add(Duration::from_secs(3600)));
    let queued = run_command(&format!(
        "transfer --from 900 --to 2 --amount 1 --queue-until {expiry}"
    ))
    .parse_json();
    run_command("transfer --from 1 --to 900 --amount 1").expect_success();
    let mut statement = String::new();
    wait_until("the queued transfer has settled", || {
        statement = export_statement(&cluster, "");
        statement.contains("ClrSysRef")
    });
    assert_eq!(
        list_values(&statement, "ClrSysRef"),
        [queued["sequence"].to_string()]
    );
}
