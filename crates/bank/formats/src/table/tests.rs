use heronfield_protocol::Currency;

use super::*;
use crate::time::{TimeError, format_time, parse_time};

const COLUMNS: [Column; 3] = [
    Column::new_required("account_id"),
    Column::new_required("amount"),
    Column::new_optional("note"),
];

fn read_rows_with(bytes: &[u8], options: TableOptions) -> Result<Vec<String>, TableError> {
    let mut reader = TableReader::new(bytes, COLUMNS, options)?;
    let mut rows = Vec::new();
    while let Some([account_id, amount, note]) = reader.read_row()? {
        let amount = amount.normalize_amount(Some(Currency::EUR))?;
        rows.push(format!(
            "{}/{amount}/{}",
            account_id.parse_u64()?,
            note.text
        ));
    }
    Ok(rows)
}

fn read_rows(bytes: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    read_rows_with(bytes.as_ref(), TableOptions::default()).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_error(bytes: impl AsRef<[u8]>, expected: &str) {
    let message = read_rows(bytes).unwrap_err();
    assert!(
        message.contains(expected),
        "expected {expected:?} in {message:?}"
    );
}

fn normalize_amount(text: &str, currency_code: &str, separator: char) -> Result<String, String> {
    let table = format!("account_id{separator}amount\n1{separator}\"{text}\"");
    let mut reader = TableReader::new(table.as_bytes(), COLUMNS, TableOptions::default()).unwrap();
    let [_, amount, _] = reader.read_row().unwrap().unwrap();
    amount
        .normalize_amount(currency_code.parse().ok())
        .map(Into::into)
        .map_err(|error| error.to_string())
}

#[test]
fn read_equivalent_layouts() {
    for text in [
        "account_id,amount,note\n7,12.50,é\n",
        "\u{feff}account_id,amount,note\r\n7,12.50,é",
        "account_id,amount,note\r7,12.50,é\r",
        "sep=;\nNote;Account ID;AMOUNT\né;7;12,50\n",
        "\n\t\t\naccountId\tamount\tother\tnote\n\n 7 \t12.5\t\té\n\t\t\n",
        ",account_id,amount,note,\n,7.0,\"€12.50\",\"é\",\n",
        "account_id|amount|note\n7|12.50 EUR|é\n",
    ] {
        assert_eq!(read_rows(text).unwrap(), ["7/12.5/é"], "{text:?}");
    }
}

#[test]
fn decode_utf16_and_declared_encoding() {
    let text = "\u{feff}account_id\tamount\tnote\r\n7\t1\té\r\n";
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_rows(utf16).unwrap(), ["7/1/é"]);

    let latin = b"account_id,amount,note\n7,1,\xe9\n";
    assert_error(latin, "row 2, column note: the value is not UTF-8");
    let options = TableOptions {
        encoding: Some(encoding_rs::WINDOWS_1252),
        ..Default::default()
    };
    assert_eq!(read_rows_with(latin, options).unwrap(), ["7/1/é"]);
}

#[test]
fn number_rows_as_a_spreadsheet_does() {
    for terminator in ["\n", "\r\n", "\r"] {
        let text = [
            "",
            ",,",
            "account_id,amount,note",
            "",
            "1,1,\"a\nb\"",
            "",
            "",
            "x,1,",
        ];
        assert_error(text.join(terminator), "row 8, column account_id: \"x\"");
    }
}

#[test]
fn read_past_the_header_search_window() {
    let rows: String = (0..50_000)
        .map(|index| format!("{index},1.25,\"a,b\"\r\n"))
        .collect();
    let actual = read_rows(format!("account_id,amount,note\r\n{rows}")).unwrap();
    let expected: Vec<_> = (0..50_000)
        .map(|index| format!("{index}/1.25/a,b"))
        .collect();
    assert_eq!(actual, expected);
}

#[test]
fn refuse_malformed_tables() {
    assert_error("", "no header row found");
    assert_error(
        "x\naccount_id;total\n",
        "row 2: the header lacks the required column(s) amount",
    );
    assert_error("account_id,amount,Amount\n", "column amount more than once");
    assert_error("account_id,amount,note\n1,12,50,\n", "row 2 has 4 fields");
    assert_error(
        "account_id,amount,note\n1,1,\"a\n2,2,b\n",
        "row 2: a quoted value is never",
    );
    assert_error(
        format!("account_id,amount\n1,{}", "9".repeat(70_000)),
        "row 2 exceeds",
    );
    assert_error(
        "account_id,amount\n1,\n",
        "row 2, column amount: a value is required",
    );
    assert_error("account_id,amount\n1.23457E+18,1\n", "scientific notation");
    assert_error("account_id,amount\n1.5,1\n", "is not an integer");
}

#[test]
fn normalize_formatted_amounts() {
    for (text, expected) in [
        ("1250", "1250"),
        ("1,250.00", "1250"),
        ("1.250,75", "1250.75"),
        ("1\u{202f}250,75 €", "1250.75"),
        ("1'250.75", "1250.75"),
        ("1,250,000", "1250000"),
        ("1.250.000", "1250000"),
        ("12,34,567.80", "1234567.8"),
        ("1,25,000", "125000"),
        ("0,250", "0.25"),
        ("1250.000", "1250"),
        ("1250,0000", "1250"),
        ("1.250,000", "1250"),
        (".5", "0.5"),
        ("(12.50)", "-12.5"),
        ("-€12.50", "-12.5"),
        ("EUR -12.50", "-12.5"),
    ] {
        assert_eq!(
            normalize_amount(text, "EUR", ',').as_deref(),
            Ok(expected),
            "{text}"
        );
    }
    assert_eq!(normalize_amount("1.250", "KWD", ',').as_deref(), Ok("1.25"));
    assert_eq!(
        normalize_amount("1250,500", "KWD", ';').as_deref(),
        Ok("1250.5")
    );
}

#[test]
fn refuse_ambiguous_and_malformed_amounts() {
    for (text, currency_code, separator) in [
        ("1,250", "EUR", ','),
        ("1.250", "EUR", ','),
        ("001,250", "EUR", ';'),
        ("0001.250", "EUR", ','),
        ("000,250", "EUR", ';'),
        ("1,250", "KWD", ','),
        ("1.250", "KWD", ';'),
        ("1250,000", "JPY", ','),
        ("1250,500", "EUR", ';'),
        ("1250.000", "EUR", ';'),
    ] {
        let message = normalize_amount(text, currency_code, separator).unwrap_err();
        assert!(message.contains("is ambiguous"), "{message}");
    }
    for text in [
        "$12.50",
        "1,25,0",
        "1.2.3",
        "1.25.000",
        "12 50",
        "--1",
        "-",
        ".",
        "€",
        "1e3",
        "1,250.0,0",
    ] {
        assert!(normalize_amount(text, "EUR", ',').is_err(), "{text}");
    }
}

#[test]
fn resolve_ambiguous_amount_by_option() {
    for (separator, expected) in [
        (DecimalSeparator::Point, "1/1250/"),
        (DecimalSeparator::Comma, "1/1.25/"),
    ] {
        let options = TableOptions {
            decimal_separator: Some(separator),
            ..Default::default()
        };
        assert_eq!(
            read_rows_with(b"account_id;amount\n1;1,250\n", options).unwrap(),
            [expected]
        );
    }
}

#[test]
fn parse_equivalent_times() {
    let expected: jiff::Timestamp = "2027-01-31T14:30:00Z".parse().unwrap();
    for text in [
        "2027-01-31T15:30:00+01:00",
        "2027-01-31 14:30:00",
        "2027-01-31 14:30:00 UTC",
        "2027-01-31 09:30:00 -0500",
        "2027/01/31 14:30",
        "31.01.2027 14:30",
        "31/01/2027 14:30:00",
        "1/31/2027 2:30 PM",
        "31-Jan-2027 14:30",
        "January 31, 2027, 2:30:00 PM",
    ] {
        assert_eq!(
            parse_time(text, None).map(format_time),
            Ok(expected),
            "{text}"
        );
    }
}

#[test]
fn refuse_ambiguous_and_malformed_times() {
    assert!(matches!(
        parse_time("03/04/2027", None),
        Err(TimeError::Ambiguous(..))
    ));
    assert_eq!(
        parse_time("03/04/2027", Some(DateOrder::DayFirst)),
        parse_time("2027-04-03", None)
    );
    for text in [
        "03/04",
        "03/04/27",
        "31.01.27",
        "46418.5",
        "2027-02-30",
        "2027-01-31 14:30 CET",
    ] {
        assert_eq!(parse_time(text, None), Err(TimeError::Malformed), "{text}");
    }
}

/// Reads `NAMES=ROWS`, in which `^` separates the rows.
fn read_payment_table(case: &str) -> Result<(), TableError> {
    let columns = [
        Column::new_required("amount"),
        Column::new_required("reference"),
        Column::new_optional("id"),
        Column::new_optional("created_at"),
        Column::new_optional("credit_account"),
        Column::new_optional("currency"),
    ];
    let text = case.replace(['=', '^'], "\n") + "\n";
    let mut options = TableOptions::default();
    options.ignored_text.column_names = case.split([',', ';', '=']).map(String::from).collect();
    let mut reader = TableReader::new(text.as_bytes(), columns, options)?;
    while reader.read_row()?.is_some() {}
    Ok(())
}

#[test]
fn refuse_text_whose_separator_may_shift_later_columns() {
    for case in [
        "reference,amount,note=Rent January 1, 2027,12.50",
        "reference,amount,note=Rent January 1, 2027,1234",
        "reference,amount,note=Rent January 1, 2027, 12.50",
        "reference,amount,note=Invoices 1001,1002,12.5",
        "reference,amount,note=Flat,12,1850.00",
        "reference,amount,note=Part of 1,200.00,12.50",
        "reference,amount,note=5\" pipes, 20,\"1,250.00\"",
        "reference,amount,note=Deposit,10.00^Invoices 1001,1002,1234",
        "reference,amount,note,memo=Invoices 1001, 1002, 1003,1234",
        "reference,invoice,amount,note=Rent, January,1001,1234",
        "address,amount,reference=Main Street, 12,1234",
        "id,amount,reference=rent, 12,1234",
        "amount,reference,credit_account,note=12.50,Flat, 3,2",
        "amount,reference,id,note=12.50,Rent, January,invoice-1",
        "reference,amount,cost centre=Invoices 1001,1002,1234",
        "reference;amount;note=Rent; 2027;12,50",
    ] {
        let result = read_payment_table(case).map_err(|error| error.to_string());
        let is_refused = result
            .as_ref()
            .is_err_and(|text| text.contains("two readings"));
        assert!(is_refused, "case={case:?} result={result:?}");
    }
}

#[test]
fn accept_ordinary_text_before_amount() {
    for case in [
        "reference,amount,note=\"Rent January 1, 2027\",12.50",
        "reference,amount,note=Rent January 1,\"2027\",12.50",
        "reference,amount,note=Rent January 1,2027.00,3 rooms",
        "reference,amount,note=Invoice 1,250,chairs^Invoice 2,250,^Deposit,10.00",
        "reference,amount,currency,note=Week 1, 800,EUR,overtime",
        "name,credit_account,amount,reference=Shop 24,2,12.50,1001",
        "id,created_at,credit_account,amount,currency,reference=a1, 2020-12-15,2,100,EUR,1001",
        "amount,created_at,credit_account,currency,id,reference=100,2020-12-15,2,EUR,a1,Rent",
    ] {
        let result = read_payment_table(case);
        assert!(result.is_ok(), "case={case:?} result={result:?}");
    }
}

#[test]
fn refuse_a_title_or_a_value_in_another_column() {
    assert_error("In thousands\naccount_id,amount\n1,5\n", "--ignore-titles");
    assert_error("account_id,amount,x\n1,5,\n2,5,held\n", "(row 3: \"held\")");
}
