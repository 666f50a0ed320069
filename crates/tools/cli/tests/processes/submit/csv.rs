//! CSV files that would pay other than they say.

use heronfield_formats::identity::derive_id;

use super::{format_balance, write_file};
use crate::support::TestCluster;

pub(super) const HEADER: &str = "id,created_at,debit_account,credit_account,amount";
pub(super) const TERMS: &str = "2026-12-15,1,2";

#[test]
fn pay_nothing_from_truncated_or_ambiguous_file() {
    let cluster = TestCluster::start_cluster("");
    let submit_text = |text: &str| {
        write_file(&cluster, "transfers.csv", text);
        cluster.run_command("submit transfers.csv --config bank-1/bank.toml")
    };
    submit_text(&format!("{HEADER}\n1001,{TERMS},1250.50\n")).expect_success();
    for (text, expected_message) in [
        (
            format!("{HEADER}\n1001.0,{TERMS},1250.50\n"),
            "\"1001.0\" is a floating-point number",
        ),
        (format!("{HEADER}\na,{TERMS},12"), "may be truncated"),
        (
            format!("{HEADER},Ccy\nb,{TERMS},500,JPY\n"),
            "1 of 1 transfers were rejected",
        ),
        (
            format!("Amounts in JPY\n{HEADER}\nc,{TERMS},500\n"),
            "the title \"Amounts in JPY\"",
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

#[test]
fn report_earlier_payments_of_refused_file() {
    let cluster = TestCluster::start_cluster("");
    // `transfer` takes any id, as earlier releases did in a file.
    let id = derive_id("Jan-27");
    let options = "--created-at 2026-12-15 --config bank-1/bank.toml";
    let arguments =
        format!("transfer --from 1 --to 2 --amount 5.00 --currency EUR --id {id} {options}");
    cluster.run_command(&arguments).expect_success();

    let text = format!("Amounts in £\n{HEADER},Parked\nJan-27,{TERMS},5.00,yes\n");
    let result = cluster.submit_content("paid.csv", &text);
    assert_eq!(result.expect_success()["applied_count"], 1);
    assert!(
        result.stderr.contains("a new file would be refused"),
        "{result:#?}"
    );
    let results = cluster.read_file("paid.csv.results.csv");
    assert!(results.contains(",applied,ok,"), "{results}");

    let applied_message = "has already applied the ids of 1 of its rows (row 3)";
    let conflict_message = "1 of its rows (row 3) have the id of an earlier payment";
    for (changed_text, expected_message) in [
        (format!("{text}new-1,{TERMS},7.00,\n"), applied_message),
        (text.replace("5.00", "6.00"), conflict_message),
        (text.replace("5.00", "5k"), conflict_message),
        (text.replace("12-15", "12-16"), applied_message),
    ] {
        cluster
            .submit_content("paid.csv", &changed_text)
            .expect_failure(expected_message);
    }
    cluster
        .submit_content("paid.csv", &text.replace("Jan", "Feb"))
        .expect_failure("was refused and nothing was sent");
    assert_eq!(cluster.read_file("paid.csv.results.csv"), results);
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn name_the_rows_of_a_refused_file_whose_ids_paid_other_terms() {
    let cluster = TestCluster::start_cluster("");
    let text = format!("{HEADER}\na-1,{TERMS},5.00\na-2,{TERMS},6.00\n");
    cluster.submit_content("rows.csv", &text).expect_success();
    let text = format!("{text}a-3,{TERMS},many\n");
    let result = cluster.submit_content("rows.csv", &text);
    result.expect_failure("(row 2, 3)");
    assert!(!format!("{result:?}").contains("look up"), "{result:#?}");
    let result = cluster.submit_content("rows.csv", &text.replace("6.00", "7.00"));
    result.expect_failure("has already applied the ids of 1 of its rows (row 2)");
    result.expect_failure("1 of its rows (row 3) have the id of an earlier payment");
    let text = format!("{HEADER},reference\na-1,{TERMS},5.00,Rent\na-3,{TERMS},many,Rent\n");
    cluster
        .submit_content("rows.csv", &text)
        .expect_failure("1 of its rows (row 2) have the id of an earlier payment");
}

#[test]
fn report_row_that_was_paid_without_its_currency_column() {
    let cluster = TestCluster::start_cluster("");
    // Release 0.1 ignored the column `Ccy`.
    cluster
        .submit_content("rows.csv", &format!("{HEADER}\na-1,{TERMS},5.00\n"))
        .expect_success();
    cluster
        .submit_content("rows.csv", &format!("{HEADER},Ccy\na-1,{TERMS},5.00,USD\n"))
        .expect_failure("1 of 1 transfers is unknown");
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn report_earlier_outcome_of_refused_group_file() {
    let cluster = TestCluster::start_cluster("");
    let legs = "debit_account,credit_account,amount,currency\n1,2,5.00,EUR\n";
    let send_group = |title: &str, id: &str| {
        write_file(&cluster, "legs.csv", &format!("{title}{legs}"));
        let options = format!("--id {} --created-at 2026-12-15", derive_id(id));
        cluster.run_command(&format!(
            "transfer-group legs.csv {options} --config bank-1/bank.toml"
        ))
    };
    send_group("", "g-1").expect_success();
    send_group("NOT FINAL\n", "g-1")
        .expect_failure("an earlier write with this id has the result ok");
    send_group("NOT FINAL\n", "g-2").expect_failure("error: group file");
    assert_eq!(cluster.read_balance(2), format_balance(500));
    cluster
        .run_command("transfer-group legs.csv --ignore-titles --config bank-1/bank.toml")
        .expect_success();
}
