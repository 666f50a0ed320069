use std::fs;

use super::*;
use crate::files::{parse_amount, read_history};

const ACCOUNTS: &str = "account_id,bank_id,currency,balance,credit_limit
1,1,EUR,10.00,0
2,2,EUR,-0.5,1
";
const HEADER: &str = "invoke_us,complete_us,bank_id,operation,id,debit_account,credit_account,amount,result,sequence,balance";

fn read_rows(rows: &str) -> anyhow::Result<HistoryReport> {
    let directory = tempfile::tempdir()?;
    let [accounts_path, history_path] = ["a.csv", "h.csv"].map(|name| directory.path().join(name));
    fs::write(&accounts_path, ACCOUNTS)?;
    fs::write(&history_path, format!("{HEADER}\n{rows}"))?;
    Ok(read_history(&accounts_path, &history_path)?.check_calls(&LivenessOptions::default()))
}

#[test]
fn read_every_kind_of_row() {
    let id = uuid::Uuid::from_u128(7);
    for (balance, is_correct) in [("2.00", true), ("2.01", false)] {
        let rows = format!(
            "0,,1,transfer,{id},1,2,2.5,,,\n1,2,1,transfer,{id},1,2,2.50,ok,1,\n\
             3,4,1,get_transfer,{id},1,,,ok,1,\n5,6,2,get_account,,2,,,ok,1,{balance}\n"
        );
        let report = read_rows(&rows).unwrap();
        assert_eq!((report.calls_checked, report.saved_transfer_count), (4, 1));
        assert_eq!(
            report.violations.is_empty(),
            is_correct,
            "{}",
            report.violations
        );
    }
}

#[test]
fn explain_only_its_own_position_by_an_operators_write() {
    let [first_id, second_id, proposal_id] = [1, 2, 3].map(uuid::Uuid::from_u128);
    for (proposal_sequence, second_sequence, expected_kind) in [
        (2, 3, None),
        (2, 4, Some(ViolationKind::UnexplainedWrites)),
        (2, 2, Some(ViolationKind::SequenceReused)),
        (3, 3, Some(ViolationKind::SequenceReused)),
        (3, 2, Some(ViolationKind::RealTimeOrder)),
    ] {
        let rows = format!(
            "1,2,1,transfer,{first_id},1,2,1,ok,1,\n3,4,0,govern,{proposal_id},,,,ok,{proposal_sequence},\n\
             5,6,1,transfer,{second_id},1,2,1,ok,{second_sequence},\n"
        );
        let violations = read_rows(&rows).unwrap().violations;
        let is_expected =
            expected_kind.map_or(violations.is_empty(), |kind| violations.contains_kind(kind));
        assert!(is_expected, "expected {expected_kind:?}, got {violations}");
    }
}

#[test]
fn detect_an_operators_write_that_executes_twice() {
    let id = uuid::Uuid::from_u128(1);
    for (second_sequence, is_duplicate) in [(1, false), (2, true)] {
        let rows =
            format!("1,2,0,govern,{id},,,,ok,1,\n3,4,0,govern,{id},,,,ok,{second_sequence},\n");
        let violations = read_rows(&rows).unwrap().violations;
        assert_eq!(violations.is_empty(), !is_duplicate, "{violations}");
        assert_eq!(
            violations.contains_kind(ViolationKind::DuplicateExecution),
            is_duplicate
        );
    }
}

#[test]
fn name_line_of_malformed_row() {
    let error = format!(
        "{:#}",
        read_rows("5,6,2,get_account,,2,,,ok,,1.00\n").unwrap_err()
    );
    assert!(
        error.ends_with("h.csv, line 2: sequence is empty"),
        "{error}"
    );
}

#[test]
fn parse_amounts_exactly() {
    assert_eq!(parse_amount("-92233720368547758.08", 2).unwrap(), i64::MIN);
    assert_eq!(parse_amount("100", 0).unwrap(), 100);
    assert_eq!(parse_amount("1.0", 3).unwrap(), 1000);
    for text in [
        "",
        "-",
        ".5",
        "1.001",
        "1,250",
        "1e3",
        "92233720368547758.08",
    ] {
        assert!(parse_amount(text, 2).is_err(), "text={text:?}");
    }
}
