//! Truncated files, and rows that a quote or a misplaced header would hide.

use super::*;

#[test]
fn refuse_row_truncated_inside_amount() {
    assert_refusal(
        format!("{HEADER}t1,2026-12-15,1,2,12"),
        "row 2 has 5 fields but the header has 7",
    );
    assert_refusal(
        format!("{HEADER}t1,2026-12-15,1,2,12\n"),
        "row 2, column amount: \"12\" may be truncated",
    );
}

#[test]
fn read_no_other_payment_from_any_prefix_of_file() {
    for (separator, amount, currency) in [
        (",", "1250.55", "EUR"),
        (",", "\"1,250.55\"", "EUR"),
        (",", "1250", "JPY"),
        (",", "1.255", "KWD"),
        (";", "1.250,55", "EUR"),
        (";", "1 250,55 €", "EUR"),
        ("\t", "1,250,000.55", "USD"),
    ] {
        let mut rows = [
            Vec::from_iter(HEADER.trim().split(',')),
            vec![
                "t12",
                "2026-12-15T09:30:15.25+05:30",
                "123",
                "456",
                amount,
                currency,
                "Rent",
            ],
            vec![
                "t34",
                "2026-12-15 09:30",
                "78",
                "90",
                amount,
                currency,
                "\"a, b\"",
            ],
        ];
        // Each column is the last one once.
        for _ in 0..COLUMNS.len() {
            rows.iter_mut().for_each(|row| row.rotate_left(1));
            let text = String::from_iter(rows.iter().map(|row| row.join(separator) + "\r\n"));
            let complete_rows = read_file(&text).unwrap();
            for length in 0..text.len() {
                let prefix_rows = read_file(&text.as_bytes()[..length]).unwrap_or_default();
                for (mut row, expected) in prefix_rows.into_iter().zip(&complete_rows) {
                    // Nothing shows where an unquoted reference ends.
                    row.reference = expected.reference.clone();
                    assert_eq!(row, *expected, "length={length} of {text:?}");
                }
            }
        }
    }
}

#[test]
fn read_complete_last_value_without_line_break() {
    for (columns, values) in [
        (
            "id,created_at,amount,currency,reference",
            "a,2026-12-15,12.5,EUR,Rent",
        ),
        (
            "id,created_at,amount,currency,reference",
            "a,2026-12-15,12.5,EUR,",
        ),
        ("id,created_at,amount,currency,", "a,2026-12-15,12.5,EUR"),
        ("id,created_at,currency,amount", "a,2026-12-15,EUR,\"12.5\""),
    ] {
        let rows = format!("\n{values}").replace('\n', "\n1,2,");
        assert_amount(
            &format!("debit_account,credit_account,{columns}{rows}"),
            1250,
            "EUR",
        );
    }
}

#[test]
fn refuse_rows_between_stray_quotes() {
    for references in [
        ["\"Big deal", "x", "\"Rent\""],
        ["\"Big deal", "x", "Pipe 5\""],
        ["Rent", "\"", "\""],
    ] {
        for terminator in ["\n", "\r\n", "\r"] {
            let rows = references
                .iter()
                .enumerate()
                .map(|(index, text)| format!("t{index},2026-12-15,1,2,5,EUR,{text}{terminator}"));
            assert_refusal(
                format!("{HEADER}{}", String::from_iter(rows)),
                "contains another row",
            );
        }
    }
    for text in [
        "note,id,debit_account,credit_account,amount\n\"x,a,1,2,5\n\"y\",b,1,2,6\n",
        "id,debit_account,credit_account,amount,\"note\na,1,2,5,x\"\nb,1,2,6,y\n",
    ] {
        assert_refusal(text, "contains another row");
    }
}

#[test]
fn keep_quotes_and_line_breaks_in_reference() {
    for (field, expected) in [
        ("Pipe 5\"", "Pipe 5\""),
        ("\"a \"\"b\"\"\"", "a \"b\""),
        (
            "\"Rent, May\nFlat 3, 12 High St, Bath, UK\"",
            "Rent, May\nFlat 3, 12 High St, Bath, UK",
        ),
        ("\"Invoices\n1, 2, 3, 4\"", "Invoices\n1, 2, 3, 4"),
    ] {
        let rows = read_text(&format!("a,2026-12-15,1,2,5,EUR,{field}\n")).unwrap();
        assert_eq!(rows[0].reference.as_str(), expected);
    }
}

#[test]
fn refuse_row_above_header() {
    assert_refusal(
        format!("a,2026-12-15,1,2,5,EUR,\n{HEADER}z,2026-12-15,1,2,5,EUR,\n"),
        "row 1 holds data but is above the header in row 2",
    );
}

#[test]
fn keep_lists_of_numbers_in_multi_line_reference() {
    for reference in [
        "Invoices\n1001, 1002, 1003, 1004, 1005, 1006",
        "1001, 2026-12-01, 1,250.00\n1002, 2026-12-02, 2,300.00",
    ] {
        let rows = read_text(&format!("a,2026-12-15,1,2,5,EUR,\"{reference}\"\n")).unwrap();
        assert_eq!(rows[0].reference.as_str(), reference);
    }
    assert_refusal(
        format!("{HEADER}1,20261215,1,2,5,,\"Big\n2,20261215,1,2,5,,5\"\n"),
        "contains another row",
    );
    assert_refusal(
        format!("{HEADER}a, 2026-12-15, 1, 2, 5, EUR,\"Big\nb, 2026-12-15, 1, 2, 5, EUR, 5\"\n"),
        "contains another row",
    );
    assert_refusal(
        format!("{HEADER}a,2026-12-15,1,2,5,EUR,\"Big\nb, 2026-12-15, 1, 2, 5, EUR, 5\"\n"),
        "contains another row",
    );
}

#[test]
fn refuse_text_after_closing_quote() {
    for (row, column_name) in [
        ("a,2026-12-15,1,2,\"12\"50,EUR,", "amount"),
        ("a,2026-12-15,1,2,\"\"2.50,EUR,", "amount"),
        (
            "\"a,\"\"b\",2026-12-15,1,\"2\" 400,5,EUR,",
            "credit_account",
        ),
        ("\"a\"b,2026-12-15,1,2,5,EUR,", "id"),
    ] {
        let message = read_text(&format!("{row}\n")).unwrap_err();
        assert!(
            message.contains(&format!("column {column_name}")) && message.contains("closing quote"),
            "{message}"
        );
    }
    assert_amount(
        &format!("{HEADER}a,2026-12-15,1,2,\"12.50\" ,\"EUR\",\"\"\r\n"),
        1250,
        "EUR",
    );
}
