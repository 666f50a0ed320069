mod amounts;
mod columns;
mod ids;
mod other_text;
mod properties;
mod rows;

use heronfield_client::{ClientError, NotSent, OutcomeUnknown};
use heronfield_protocol::{Amount, Currency, Outcome, ResultCode};

use super::*;

const HEADER: &str = "id,created_at,debit_account,credit_account,amount,currency,reference\n";

/// Builds a file with one row for each line of `values`, which are those of the last columns `names`.
fn build_file(names: &str, values: &str) -> String {
    let rows = values
        .lines()
        .enumerate()
        .map(|(index, row)| format!("t{index},2020-12-15,1,2,{row}\n"));
    format!(
        "id,created_at,debit_account,credit_account,{names}\n{}",
        String::from_iter(rows)
    )
}

fn read_text(rows: &str) -> Result<Vec<TransferRow>, String> {
    read_file(format!("{HEADER}{rows}"))
}

fn read_rows(bytes: &[u8], options: TableOptions) -> Result<Vec<TransferRow>, String> {
    let mut file = TransferFile::read_file(bytes, options).map_err(|error| error.to_string())?;
    file.check_totals(ControlTotals::default());
    match file.get_errors() {
        Some(errors) => Err(errors.to_string()),
        None => Ok(file.rows),
    }
}

fn read_file(bytes: impl AsRef<[u8]>) -> Result<Vec<TransferRow>, String> {
    read_rows(bytes.as_ref(), TableOptions::default())
}

#[track_caller]
fn assert_refusal(bytes: impl AsRef<[u8]>, expected: &str) {
    let result = read_file(&bytes);
    assert!(
        result
            .as_ref()
            .is_err_and(|message| message.contains(expected)),
        "expected {expected:?} for {:?}: {result:?}",
        String::from_utf8_lossy(bytes.as_ref())
    );
}

#[track_caller]
fn assert_amount(text: &str, minor_units: i64, currency_code: &str) {
    let expected = RowAmount::Resolved(Amount(minor_units), currency_code.parse().unwrap());
    let amount = read_file(text).map(|rows| rows[0].amount.clone());
    assert_eq!(amount, Ok(expected), "{text:?}");
}

/// Converts the first amount of a file without currencies, for a debit account in `currency_code`.
fn resolve_first_amount(text: &str, currency_code: &str) -> Result<Amount, String> {
    match &read_file(text)?[0].amount {
        RowAmount::Unresolved(amount) => amount.resolve_amount(currency_code.parse().unwrap()),
        amount => panic!("amount={amount:?} has a currency"),
    }
}

#[test]
fn read_complete_row() {
    let expected = TransferRow {
        row_number: 2,
        source_id: "invoice-1".into(),
        id: derive_id("invoice-1"),
        created_at: Timestamp(1_800_000_000_000_000),
        debit_account: AccountId(u64::MAX),
        credit_account: AccountId(2),
        amount: RowAmount::Resolved(Amount(1250), Currency::EUR),
        reference: Reference::new("rent, January").unwrap(),
    };
    let text = "invoice-1,2027-01-15T08:00:00Z,18446744073709551615,2,12.50,eur,\"rent, January\"";
    assert_eq!(read_text(text).unwrap(), [expected]);
}

#[test]
fn read_row_without_optional_columns() {
    let text =
        "ID;Debit account;Credit account;Amount\n01a3185c-5000-7000-8000-000000000001;1;2;12,5\n";
    let rows = read_rows(text.as_bytes(), TableOptions::default()).unwrap();
    assert_eq!(rows[0].created_at, Timestamp(1_800_000_000_000_000));
    assert_eq!(rows[0].amount.format_decimal(), "12.50");
    assert_eq!(rows[0].amount.get_currency(), None);
}

#[test]
fn list_every_invalid_row() {
    let long_reference = format!("h,2027-01-15,1,2,1,EUR,{}", "x".repeat(457));
    let cases = [
        (
            "a,2027-01-15,1,2,5,EUR,",
            "id: \"a\" repeats the id of row 2",
        ),
        (
            "b,,1,2,1,EUR,",
            "created_at: a value is required unless id is a UUIDv7",
        ),
        (
            "c,03/04/2027,1,2,1,EUR,",
            "created_at: \"03/04/2027\" is ambiguous",
        ),
        (
            "d,2027-01-15,1,2,0.00,EUR,",
            "amount: \"0.00\" is not positive",
        ),
        ("e,2027-01-15,1,2,-1,,", "amount: \"-1\" is not positive"),
        (
            "f,2027-01-15,1,2,1.5,JPY,",
            "amount: amount \"1.5\" has more than the 0 decimal places",
        ),
        (
            "g,2027-01-15,1,2,1,EURO,",
            "currency: \"EURO\" is not an ISO 4217",
        ),
        (
            "a\0,2027-01-15,1,2,1,EUR,",
            "id: \"a\\0\" contains an invisible character",
        ),
        (&long_reference, "reference: reference has 457 bytes"),
        (
            "1.23457E+11,2027-01-15,1,2,1,EUR,",
            "id: \"1.23457E+11\" is a floating-point number",
        ),
    ];
    let invalid_rows = cases.map(|(row, _)| row).join("\n");
    let message = read_text(&format!("a,2027-01-15,1,2,1,EUR,\n{invalid_rows}")).unwrap_err();
    for (index, (_, expected)) in cases.iter().enumerate() {
        let expected = format!("row {}, column {expected}", index + 3);
        assert!(
            message.contains(&expected),
            "expected {expected:?} in {message}"
        );
    }
}

#[test]
fn limit_listed_errors() {
    let message = read_text(&"x\n".repeat(1000)).unwrap_err();
    assert!(
        message.starts_with("1000 errors") && message.ends_with("and 980 more"),
        "{message}"
    );
}

#[test]
fn write_results_without_formulas_or_false_rejections() {
    let rows = ["a;=1+1", "b", "c", "d"]
        .map(|id| format!("{id},2027-01-15,1,2,1,,\n"))
        .concat();
    let rows = read_text(&rows).unwrap();
    let answers = [
        Ok(Outcome::new(ResultCode::Ok, 7)),
        Ok(Outcome::new(ResultCode::InsufficientFunds, 8)),
        Err(OutcomeUnknown::Indeterminate(ResultCode::TooOld).into()),
        Err(ClientError::NotSent(NotSent::Closed)),
    ];
    let mut output = Vec::new();
    write_results(
        &mut output,
        &rows,
        &answers.each_ref().map(RowResult::from_answer),
    )
    .unwrap();
    let [a, b, c, d] = [0, 1, 2, 3].map(|index| rows[index].id);
    let expected = format!(
        "row,source_id,id,status,result,sequence\n2,a;'=1+1,{a},applied,ok,7\n\
         3,b,{b},rejected,insufficient_funds,8\n4,c,{c},unknown,too_old,\n5,d,{d},unknown,no_reply,\n"
    );
    assert_eq!(String::from_utf8(output).unwrap(), expected);
}

#[test]
fn escape_formula_after_any_separator() {
    for (text, expected) in [
        ("rent;=1+1;May", "rent;'=1+1;May"),
        ("a\t@b\n +c|\"-d", "a\t'@b\n' +c|'\"-d"),
        ("=1,=2", "'=1,'=2"),
        ("\tx", "'\tx"),
        ("a-1; b = 2", "a-1; b = 2"),
    ] {
        assert_eq!(heronfield_formats::text::escape_formula(text), expected);
    }
}
