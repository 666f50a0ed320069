//! CSV files that would pay other than they say.

use super::{format_balance, write_file};
use crate::support::TestCluster;

const HEADER: &str = "id,created_at,debit_account,credit_account,amount";
const TERMS: &str = "2026-12-15,1,2";

#[test]
fn pay_nothing_from_truncated_or_ambiguous_file() {
    let cluster = TestCluster::start_cluster("");
    let submit_text = |text: &str| {
        write_file(&cluster, "transfers.csv", text);
        cluster.run_command("submit transfers.csv --config bank-1/bank.toml")
    };
    submit_text(&format!("{HEADER}\n1001,{TERMS},1250.50")).expect_success();
    for (text, expected_message) in [
        (
            format!("{HEADER}\n1001.0,{TERMS},1250.50"),
            "\"1001.0\" is an integer with",
        ),
        (format!("{HEADER}\na,{TERMS},12"), "may be truncated"),
        (
            format!("{HEADER},Ccy\nb,{TERMS},500,JPY\n"),
            "1 of 1 transfers were rejected",
        ),
        (
            format!("Amounts in JPY\n{HEADER}\nc,{TERMS},500\n"),
            "the title names JPY",
        ),
        (
            format!("{HEADER},Status\nd,{TERMS},5,cancelled\n"),
            "column \"Status\"",
        ),
        (
            format!("{HEADER},reference\ne,{TERMS},5,\"x\nf,{TERMS},6,\"y\"\n"),
            "contains another row",
        ),
    ] {
        submit_text(&text).expect_failure(expected_message);
    }
    assert_eq!(cluster.read_balance(2), format_balance(125_050));
}
