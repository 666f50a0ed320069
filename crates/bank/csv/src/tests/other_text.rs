//! Titles, other columns and total rows.

use heronfield_formats::table::{IgnoredText, MAX_SHOWN_VALUE_COUNT};

use super::*;

const ROWS: &str = "a,2026-12-15,1,2,12.50,EUR,\nb,2026-12-15,1,2,7,EUR,\n";

fn count_rows(text: &str, ignored_text: IgnoredText) -> Result<usize, String> {
    let options = TableOptions {
        ignored_text,
        ..Default::default()
    };
    read_rows(text.as_bytes(), options).map(|rows| rows.len())
}

#[test]
fn quote_all_other_text_and_its_options_in_one_message() {
    let text = build_file("amount,currency,Cost centre,,Empty", "5,EUR,North,hold,");
    assert_eq!(
        read_file(format!("Payroll, January,,\n{text}")).unwrap_err(),
        "unconfirmed text: the title \"Payroll, January\" (row 1), the column \"Cost centre\" \
         (row 3: \"North\"), the column \"column-8\" (row 3: \"hold\"). Such text is never interpreted; \
         if the rows are right without it, delete it or pass --ignore-titles \
         --ignore-column 'Cost centre' --ignore-column column-8"
    );
}

#[test]
fn ignore_only_the_named_text() {
    let ignored = IgnoredText {
        titles: vec!["Payroll".into()],
        column_names: vec!["NOTE".into()],
        ..Default::default()
    };
    let text = format!(
        "Payroll\n{}",
        build_file("amount,currency,Note,Tila", "5,EUR,x,")
    );
    assert_eq!(count_rows(&text, ignored.clone()), Ok(1));
    for (changed_text, expected) in [
        (text.replace("Payroll", "Payroll DRAFT"), "Payroll DRAFT"),
        (text.replace("x,", "x,odottaa"), "--ignore-column Tila"),
    ] {
        let message = count_rows(&changed_text, ignored.clone()).unwrap_err();
        assert!(
            message.contains(expected) && !message.contains("Note"),
            "{message}"
        );
    }
}

#[test]
fn escape_control_characters_in_displayed_text() {
    let rows = build_file(
        "amount,currency,n\x1b[A",
        "5,EUR,\"a\rb\u{202e}\u{9b}\u{2028}\"",
    );
    let text = format!("HOLD\x1b[2K\n{rows}");
    let file = TransferFile::read_file(text.as_bytes(), TableOptions::default()).unwrap();
    let output = format!("{}{}", file.get_other_text(), file.get_errors().unwrap());
    assert!(
        output.contains(r"HOLD\u{1b}[2K") && output.contains(r"a\rb\u{202e}"),
        "{output}"
    );
    assert!(
        output
            .bytes()
            .all(|byte| matches!(byte, b' '..=b'~' | b'\n')),
        "{output:?}"
    );
}

#[test]
fn show_a_rare_value_or_report_that_values_are_omitted() {
    for (distinct_count, is_complete) in [
        (MAX_SHOWN_VALUE_COUNT - 1, true),
        (MAX_SHOWN_VALUE_COUNT, false),
    ] {
        let rows = (0..1000).map(|index| format!("5,EUR,n{}\n", index % distinct_count));
        let text = build_file(
            "amount,currency,note",
            &(String::from_iter(rows) + "5,EUR,do not pay"),
        );
        let file = TransferFile::read_file(text.as_bytes(), TableOptions::default()).unwrap();
        let text = file.find_confirmable_text().unwrap();
        assert_eq!(text.is_complete(), is_complete);
        assert_eq!(
            text.to_string().contains("row 1002: do not pay"),
            is_complete
        );
    }
}

#[test]
fn keep_other_errors_when_text_is_confirmed() {
    let text = format!("Title\n{HEADER}{ROWS}c,2026-12-15,1,2,many,EUR,\n");
    let mut file = TransferFile::read_file(text.as_bytes(), TableOptions::default()).unwrap();
    file.confirm_text();
    assert!(file.get_errors().is_some());
}

#[test]
fn compare_final_total_rows_with_the_transfers() {
    let ignored = IgnoredText {
        has_all_titles: true,
        ..Default::default()
    };
    let read = |end: &str| count_rows(&format!("{HEADER}{ROWS}{end}"), ignored.clone());
    for end in [
        ",,,,19.50,,\n",
        "Summe,,,,19.5,EUR,\n",
        ",,,合計,\"19,50\"",
        "Total,,,,€19.50",
    ] {
        assert_eq!(read(end), Ok(2), "end={end}");
    }
    assert_eq!(
        read("c,2026-12-15,5,6,3,JPY,\n,,,,19.50,EUR,\n,,,,3,JPY,\n"),
        Ok(3)
    );
    for (end, expected) in [
        (
            "Total,,,,20.50,,\n",
            "the total in row 4 is 20.50, but the file's transfers add up to 19.50",
        ),
        (",,,,19.50,USD,\n", "add up to 0.00"),
        (
            ",,,,20.50,,\nc,2026-12-15,1,2,1,EUR,\n",
            "must follow all transfers",
        ),
        (
            "c,2026-12-15,,,19.50,EUR,\n",
            "debit_account: a value is required",
        ),
        (",,,,19.50,,,do not pay\n", "row 4 has 8 fields"),
    ] {
        let message = read(end).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    assert_refusal(
        format!("{HEADER}{ROWS}Unapproved,,,,19.50,,\n"),
        "the title \"Unapproved\" (row 4)",
    );
}
