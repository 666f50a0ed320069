//! `heronfield submit`.

mod csv;
mod csv_duplicates;
mod csv_text;
mod iso20022;
mod iso_agents;
mod iso_dates;
mod iso_ids;
mod iso_originals;
mod iso_payments;
mod iso_statements;
mod iso_statuses;

use std::fmt::Write;
use std::fs;

use heronfield_protocol::{Amount, Currency};
use rustix::process::Signal;
use serde_json::json;

use crate::membership::enact_action;
use crate::support::{BackgroundCommand, OPENING_BALANCE, TestCluster, run_command, wait_until};

const TRANSFERS: &str = include_str!("../../../../bank/csv/tests/fixtures/transfers.csv");
const PACS_008: &str = include_str!("../../../../bank/iso20022/tests/fixtures/pacs.008.xml");
const PACS_028: &str = include_str!("../../../../bank/iso20022/tests/fixtures/pacs.028.xml");

fn write_file(cluster: &TestCluster, name: &str, content: &str) {
    fs::write(cluster.directory.get_root().join(name), content).unwrap();
}

fn format_balance(change: i64) -> String {
    Amount(OPENING_BALANCE + change).format_decimal(Currency::EUR)
}

/// Returns the text of every element `name` in `document`.
pub fn list_values<'a>(document: &'a str, name: &str) -> Vec<&'a str> {
    let tag = format!("<{name}>");
    let remainders = document.split(&tag).skip(1);
    remainders
        .map(|text| text.split('<').next().unwrap())
        .collect()
}

#[test]
fn parse_without_configuration() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("transfers.csv"), TRANSFERS).unwrap();
    let listing = run_command(directory.path(), "submit transfers.csv --dry-run").expect_success();
    let expected = json!({
        "id": "083f3618-cb13-8850-9ed3-a8de3936ed72", "created_at": "2026-12-15T09:30:00Z",
        "debit_account": 1, "credit_account": 2, "amount": "1250.50", "currency": "EUR", "reference": "Café, thé",
    });
    assert_eq!(listing["transfers"][0], expected);
}

#[test]
fn send_nothing_from_an_invalid_file() {
    let cluster = TestCluster::start_cluster("");
    for (last_row, expected_message) in [
        (
            "b,2026-12-15,1,2,\"1,250\"",
            "row 3, column amount: \"1,250\" is ambiguous",
        ),
        ("b,2026-12-15,1,2,0.001", "row 3, column amount"),
        (
            "b,2026-12-15,2,1,1",
            "row 3, column debit_account: 2 is not an account of this bank",
        ),
        (
            "b,2126-12-15,1,2,1",
            "row 3, column created_at: 2126-12-15T00:00:00Z is in the future",
        ),
    ] {
        let text = format!(
            "id,created_at,debit_account,credit_account,amount\na,2026-12-15,1,2,1\n{last_row}\n"
        );
        write_file(&cluster, "invalid.csv", &text);
        cluster
            .run_command("submit invalid.csv --config bank-1/bank.toml")
            .expect_failure(expected_message);
    }
    assert_eq!(cluster.read_balance(2), format_balance(0));
}

/// Account 1001 starts empty, so every second row needs the one before it. The second file replaces
/// some pairs, which then lie between repeated rows that exhaust the read budget.
#[test]
fn keep_the_order_of_rows_across_requests_in_flight() {
    let cluster = TestCluster::start_cluster("--rtt-ms 10 --parameter read_budget_us=3000");
    let config = "--config bank-1/bank.toml";
    cluster
        .run_command(&format!("account open 1001 --currency EUR {config}"))
        .expect_success();
    for revision in 0..2 {
        let mut text = String::from("id,created_at,debit_account,credit_account,amount\n");
        for index in 0..15_000 {
            let suffix = if index % 500 == 0 { revision } else { 0 };
            writeln!(text, "in-{index}-{suffix},2026-12-15,1,1001,1").unwrap();
            writeln!(text, "out-{index}-{suffix},2026-12-15,1001,2,1").unwrap();
        }
        write_file(&cluster, "chain.csv", &text);
        cluster
            .run_command(&format!("submit chain.csv --new-payments {config}"))
            .expect_success();
        let results = cluster.read_file("chain.csv.results.csv");
        let new_rows = results
            .lines()
            .skip(1)
            .filter(|row| row.contains(&format!("-{revision},")));
        let sequences = new_rows.map(|row| row.rsplit(',').next().unwrap().parse::<u64>().unwrap());
        assert!(sequences.is_sorted(), "revision={revision}");
    }
    assert_eq!(cluster.read_balance(2), format_balance(100 * (15_000 + 30)));
}

#[test]
fn pay_once_after_an_interruption() {
    const ROW_COUNT: i64 = 30_000;
    let cluster = TestCluster::start_cluster("--rtt-ms 40");
    let mut text = String::from("id,created_at,debit_account,credit_account,amount\n");
    (0..ROW_COUNT).for_each(|index| writeln!(text, "row-{index},2026-12-15,1,2,0.01").unwrap());
    write_file(&cluster, "large.csv", &text);

    let arguments = "submit large.csv --config bank-1/bank.toml";
    let interrupted = BackgroundCommand::start_program(cluster.directory.get_root(), arguments);
    wait_until("some rows are applied", || {
        cluster.read_balance(2) != format_balance(0)
    });
    interrupted.send_signal(Signal::KILL);

    let mut result_files = Vec::new();
    for _ in 0..2 {
        assert_eq!(
            cluster.run_command(arguments).expect_success()["applied_count"],
            ROW_COUNT
        );
        assert_eq!(cluster.read_balance(2), format_balance(ROW_COUNT));
        result_files.push(cluster.read_file("large.csv.results.csv"));
    }
    assert_eq!(result_files[0], result_files[1]);
    let sequences = result_files[0]
        .lines()
        .skip(1)
        .map(|line| line.rsplit(',').next().unwrap().parse::<u64>().unwrap());
    assert!(
        sequences.is_sorted(),
        "the rows were not applied in file order"
    );
}

#[test]
fn answer_payments_and_status_requests() {
    let cluster = TestCluster::start_cluster("");
    write_file(&cluster, "payments.xml", PACS_008);
    for _ in 0..2 {
        cluster
            .run_command("submit payments.xml --config bank-1/bank.toml")
            .expect_failure("2 of 4 transfers were rejected");
        let report = cluster.read_file("payments.xml.pacs.002.xml");
        assert_eq!(
            list_values(&report, "TxSts"),
            ["ACSC", "ACSC", "RJCT", "RJCT"]
        );
        assert_eq!(list_values(&report, "Cd"), ["AM04", "CNOR"]);
        assert_eq!(
            [2, 5].map(|account_id| cluster.read_balance(account_id)),
            [125_050, 1225].map(format_balance)
        );
    }
    let unknown_payment = "<TxInf><OrgnlEndToEndId>E-5</OrgnlEndToEndId></TxInf></FIToFIPmtStsReq>";
    write_file(
        &cluster,
        "request.xml",
        &PACS_028.replace("</FIToFIPmtStsReq>", unknown_payment),
    );
    cluster
        .run_command("submit request.xml --config bank-1/bank.toml --results report.xml")
        .expect_failure("is unknown");
    assert_eq!(
        list_values(&cluster.read_file("report.xml"), "TxSts"),
        ["ACSC", "ACSC", "RJCT", "RJCT", "PDNG"]
    );
}

#[test]
fn keep_iso_statuses_final_across_directory_changes() {
    let cluster = TestCluster::start_cluster("");
    write_file(&cluster, "payments.xml", PACS_008);
    let check_submission = |expected: [&str; 4]| {
        let result = cluster.run_command("submit payments.xml --config bank-1/bank.toml");
        let report = cluster.read_file(result.parse_json()["result_file"].as_str().unwrap());
        assert_eq!(list_values(&report, "TxSts"), expected);
        assert_eq!(
            [2, 5].map(|account_id| cluster.read_balance(account_id)),
            [125_050, 1225].map(format_balance)
        );
    };
    check_submission(["ACSC", "ACSC", "RJCT", "RJCT"]);
    // The first payment now resolves to another account, and the last to a member.
    cluster
        .run_command("account open 9000 --currency EUR --config bank-2/bank.toml")
        .expect_success();
    let action = "set-directory-entry --bank-id 2 --bic ZZZZGB2L --settlement-account 9000";
    enact_action(&cluster, "listing", action);
    check_submission(["ACSC", "ACSC", "RJCT", "RJCT"]);
}

#[test]
fn report_pending_without_a_quorum() {
    let cluster = TestCluster::init_cluster("");
    write_file(&cluster, "payments.xml", PACS_008);
    cluster
        .run_command("submit payments.xml --config bank-1/bank.toml --timeout 0.2")
        .expect_failure("4 of 4 transfers is unknown");
    let report = cluster.read_file("payments.xml.pacs.002.xml");
    // Without the directory, even the payment to a bank that is no member cannot be rejected.
    assert_eq!(list_values(&report, "TxSts"), ["PDNG"; 4]);
}
