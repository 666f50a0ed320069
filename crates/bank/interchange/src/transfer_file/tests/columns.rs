//! Columns and titles beyond the documented ones.

use super::*;

/// Builds a file with one row, whose last columns are `names` with `values`.
fn build_file(names: &str, values: &str) -> String {
    format!("id,created_at,debit_account,credit_account,{names}\na,2026-12-15,1,2,{values}\n")
}

#[test]
fn read_currency_from_synonym_or_unit() {
    for name in [
        "Ccy",
        "CCY",
        "Currency Code",
        "currencyCode",
        "Curr.",
        "Währung",
        "Devise",
    ] {
        assert_amount(
            &build_file(&format!("amount,{name}"), "500,JPY"),
            500,
            "JPY",
        );
    }
    for name in ["amount (JPY)", "Amount in JPY", "amount_jpy", "AmountJPY"] {
        assert_amount(&build_file(name, "500"), 500, "JPY");
    }
    assert_amount(&build_file("Amount INR", "5"), 500, "INR");
    assert_amount(&build_file("Amount (€)", "5"), 500, "EUR");
    assert_amount(&build_file("Amount ($),currency", "5,USD"), 500, "USD");
}

#[test]
fn refuse_conflicting_or_unknown_unit() {
    for (names, values, expected) in [
        (
            "amount,currency,Ccy",
            "5,EUR,JPY",
            "\"currency\" and \"Ccy\"",
        ),
        ("amount,amount_usd", "5,6", "\"amount\" and \"amount_usd\""),
        (
            "amount (JPY),currency",
            "5,EUR",
            "unit \"JPY\", but the currency is EUR",
        ),
        (
            "amount ¥,currency",
            "5,EUR",
            "unit \"¥\", but the currency is EUR",
        ),
        ("amount (¢),currency", "5,USD", "unit \"¢\""),
        ("amount (千円),currency", "5,JPY", "unit \"千円\""),
        (
            "amount (千 JPY),currency",
            "5,JPY",
            "\"amount (千 JPY)\" is not supported",
        ),
        ("amount %,currency", "5,EUR", "unit \"%\""),
        (
            "amount ($)",
            "5",
            "\"$\" in the header identifies no currency",
        ),
        ("amount (cents)", "5", "\"amount (cents)\" is not supported"),
        (
            "amount (EUR '000)",
            "5",
            "\"amount (EUR '000)\" is not supported",
        ),
        (
            "amount,Valuutta",
            "5,JPY",
            "column \"Valuutta\": \"JPY\" may state a currency",
        ),
        ("amount,", "12,50", "column 6 (unnamed): \"50\""),
    ] {
        assert_refusal(build_file(names, values), expected);
    }
}

#[test]
fn refuse_filled_column_that_may_bear_on_money() {
    for (names, topic) in [
        (
            "value_date|Value Date|VALUEDATE|Date of execution|ReqdExctnDt|due_date|pay_on|Valuta|Date",
            "when to pay",
        ),
        ("Payment currency|credit_ccy|currency.1", "a currency"),
        (
            "D/C|Dr/Cr|CdtDbtInd|Debit/Credit|Direction|is_debit",
            "the direction",
        ),
        (
            "amount.1|Amount 2|amount_cents|Net amount|Fee|Unit|FX rate",
            "an amount",
        ),
        (
            "Status|payment_status|Approved?|Cancelled|On hold|is_test|Pending|Storno",
            "whether the row",
        ),
        (
            "Paid|Transaction type|hold_id|Do not send",
            "whether to pay",
        ),
        (
            "credit_account.1|to_account|Beneficiary IBAN|CdtrAcct",
            "who pays",
        ),
    ] {
        for name in names.split('|') {
            let names = format!("amount,currency,{name}");
            assert_refusal(
                build_file(&names, "5,EUR,x"),
                &format!("row 2, column {name:?}: \"x\" may state {topic}"),
            );
            assert_amount(&build_file(&names, "5,EUR,"), 500, "EUR");
        }
    }
}

#[test]
fn ignore_descriptive_columns() {
    let names = "Note|Comment|Description|Department|Cost centre|Invoice date|Invoice number|\
        Beneficiary name|Debit account name|Beneficiary account holder|Designation|Statement text|\
        Payment reference|Prepared by|Approved by|exported_at|Unnamed: 0|Category|備考";
    for name in names.split('|') {
        assert_amount(
            &build_file(&format!("amount,currency,{name}"), "5,EUR,x"),
            500,
            "EUR",
        );
    }
}

#[test]
fn refuse_title_that_changes_rows() {
    let file = build_file("amount", "5");
    for (title, expected) in [
        ("Amounts in thousands", "may state the unit"),
        ("EUR '000", "may state the unit"),
        ("in TEUR", "may state the unit"),
        ("Due date: 2027-02-01", "may state when to pay"),
        ("Value date:,2027-02-01", "may state when to pay"),
        ("EUR and JPY payments", "names both EUR and JPY"),
    ] {
        assert_refusal(format!("{title}\n{file}"), expected);
    }
    let text = format!("ALL PAYMENTS IN JPY\nExported,2026-12-15,09:30\n\n{file}");
    assert_eq!(resolve_first_amount(&text, "JPY"), Ok(Amount(5)));
    let message = resolve_first_amount(&text, "EUR").unwrap_err();
    assert!(message.contains("the title names JPY"), "{message}");
}

#[test]
fn ignore_descriptive_column_that_contains_monetary_term() {
    let names = "Person in charge|Charge code|Sign-off|Approval ID|Approval date|Marital status|\
        Credit account description";
    for name in names.split('|') {
        let text = build_file(&format!("amount,currency,{name}"), "5,EUR,x");
        assert_amount(&text, 500, "EUR");
    }
    let text = build_file("amount,currency,City,State", "5,USD,Austin,TX");
    assert_amount(&text, 500, "USD");
    assert_refusal(build_file("amount,State", "5,draft"), "whether the row");
}

#[test]
fn refuse_currency_in_any_notation_in_unknown_column() {
    for value in ["jpy", "¥", "$", "€", "£"] {
        assert_refusal(
            build_file("amount,Pénznem", &format!("5,{value}")),
            "may state a currency",
        );
    }
    for name in ["通貨", "币种", "Валюта", "Denomination", "curr_code"] {
        let text = build_file(&format!("amount,{name}"), "5,392");
        assert_refusal(text, "may state a currency");
    }
}

#[test]
fn ignore_word_or_name_that_equals_currency_code() {
    for (name, value) in [
        ("Customer name", "AMD"),
        ("Department", "CAD"),
        ("Prepared by", "RON"),
        ("Item", "pen"),
        ("Contact", "Ron"),
    ] {
        let text = build_file(&format!("amount,{name}"), &format!("5,{value}"));
        assert_eq!(resolve_first_amount(&text, "EUR"), Ok(Amount(500)));
    }
    assert_refusal(build_file("amount,Note", "5,JPY"), "may state a currency");
}

#[test]
fn refuse_future_date_under_any_name() {
    let build_dated_file =
        |name, date| build_file(&format!("amount,currency,{name}"), &format!("5,EUR,{date}"));
    let local_time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(13);
    let local_time = local_time.strftime("%F %T").to_string();
    for name in ["Booking date", "Zahlungsdatum", "支払日"] {
        for date in [
            "2999-01-31",
            "31.01.2999 09:00",
            "03/04/2999",
            "Jan 31 2999",
        ] {
            assert_refusal(build_dated_file(name, date), "may state when to pay");
        }
        for value in ["2026-12-15", &local_time, "29990131", "2999-0131"] {
            assert_amount(&build_dated_file(name, value), 500, "EUR");
        }
    }
    assert_amount(&build_dated_file("Period end", "2999-01-31"), 500, "EUR");
}

#[test]
fn refuse_unquoted_comma_in_amount_of_row_without_last_field() {
    for values in ["1,250.50", "5,000", "12,00", "12,250", "12,7"] {
        assert_refusal(
            build_file("amount,reference", values),
            "may continue after the comma",
        );
    }
    for values in ["12,\"250\"", "12,1007", "12,250.1001", "12.00,250.50"] {
        let text = build_file("amount,reference", values);
        assert_eq!(resolve_first_amount(&text, "EUR"), Ok(Amount(1200)));
    }
}
