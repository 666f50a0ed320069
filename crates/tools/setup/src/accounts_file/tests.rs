use super::*;

const HEADER: &str = "account_id,bank_id,currency,balance,credit_limit\n";

fn parse_text(text: &str) -> Result<Vec<OpeningAccount>> {
    parse_accounts(text.as_bytes(), TableOptions::default())
}

#[test]
fn assign_generated_accounts_to_banks_in_rotation() {
    let owners = generate_accounts(5, 3)
        .into_iter()
        .map(|account| (account.account_id.0, account.bank_id.0));
    assert_eq!(
        Vec::from_iter(owners),
        [(1, 1), (2, 2), (3, 3), (4, 1), (5, 2)]
    );
}

#[test]
fn write_what_was_read() {
    let text = format!(
        "{HEADER}18446744073709551615,2,EUR,-12.50,100.00\n0,1,JPY,1250,0\n7,1,KWD,1.250,0.000\n"
    );
    let accounts = parse_text(&text).unwrap();
    let balances = Vec::from_iter(accounts.iter().map(|account| account.balance.0));
    assert_eq!(balances, [-1250, 1250, 1250]);
    let file = tempfile::NamedTempFile::new().unwrap();
    write_accounts(file.path(), &accounts).unwrap();
    assert_eq!(std::fs::read_to_string(file.path()).unwrap(), text);
}

#[test]
fn read_spreadsheet_export_like_canonical_file() {
    let exported = "\u{feff};;;;\r\n\r\nBank ID;Account ID;Currency;Credit Limit;Balance\r\n\
                    2;9;eur;0,5;1.234,56\r\n;;;;\r\n";
    let canonical = format!("{HEADER}9,2,EUR,1234.56,0.50\n");
    assert_eq!(
        parse_text(exported).unwrap(),
        parse_text(&canonical).unwrap()
    );
}

#[test]
fn ignore_only_the_named_text() {
    let text = format!("Opening balances\nStatus,{HEADER}open,1,1,EUR,1,0");
    let mut options = TableOptions::default();
    let read_error = |options: &TableOptions| {
        parse_accounts(text.as_bytes(), options.clone())
            .unwrap_err()
            .to_string()
    };
    assert!(read_error(&options).contains("--ignore-titles"));
    options.ignored_text.has_all_titles = true;
    assert!(read_error(&options).contains("--ignore-column Status"));
    options.ignored_text.column_names.push("status".into());
    assert_eq!(parse_accounts(text.as_bytes(), options).unwrap().len(), 1);
}

#[test]
fn name_row_and_column_of_invalid_value() {
    for (rows, expected_message) in [
        (
            "1,1,EUR,1,0\n2,1,EUR,1,0\n1,2,EUR,1,0\n",
            "row 4, column account_id: 1 is already in row 2",
        ),
        ("1,0,EUR,1,0\n", "row 2, column bank_id"),
        ("1,4294967296,EUR,1,0\n", "row 2, column bank_id"),
        ("1,1,EURO,1,0\n", "row 2, column currency"),
        ("1,1,EUR,\"1,250\",0\n", "row 2, column balance"),
        ("1,1,JPY,0.5,0\n", "row 2, column balance"),
        ("1,1,EUR,,0\n", "row 2, column balance"),
        ("1,1,EUR,1,-5\n", "row 2, column credit_limit"),
        (
            "1,1,EUR,1,50",
            "column credit_limit: \"50\" may be truncated",
        ),
        ("9007199254740992.0,1,EUR,1,0\n", "may have lost digits"),
        ("", "no row below the header"),
    ] {
        let message = parse_text(&format!("{HEADER}{rows}"))
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(expected_message),
            "rows={rows:?}, message={message:?}"
        );
    }
}

#[test]
fn refuse_balance_or_limit_that_an_unquoted_comma_may_split() {
    let header = HEADER.replace('\n', ",note\n");
    let mut options = TableOptions::default();
    options.ignored_text.column_names.push("note".into());
    let parse_text = |text: &str| parse_accounts(text.as_bytes(), options.clone());
    for (row, column_name) in [
        ("1,1,EUR,1,250.50,0.00", "balance"),
        ("1,1,EUR,-1,250.50,0.00", "balance"),
        ("1,1,EUR,5.00,1,250.50", "credit_limit"),
    ] {
        let message = parse_text(&format!("{header}{row}\n"))
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(&format!("column {column_name}")) && message.contains("may continue"),
            "{message}"
        );
    }
    assert!(parse_text(&format!("{header}1,1,EUR,1,250.50,new\n2,1,EUR,100,50,\n")).is_ok());
    assert!(parse_text(&format!("Balances in €'000\n{HEADER}1,1,EUR,5,0\n")).is_err());
}
