//! The names of columns.

use super::*;

#[test]
fn read_currency_from_synonym_or_unit() {
    for name in [
        "Ccy",
        "CCY",
        "Currency Code",
        "currencyCode",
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
        ("amount,Valuutta", "5,JPY", "--ignore-column Valuutta"),
        ("amount,", "12,50", "may continue after the comma"),
    ] {
        assert_refusal(build_file(names, values), expected);
    }
}

#[test]
fn match_every_letter_of_column_name() {
    let text = build_file("amount,currency,顧客ID", "5,EUR,C-7");
    assert_refusal(&text, "--ignore-column '顧客ID'");
    assert_refusal(
        text.replacen("id,", "note,", 1),
        "lacks the column id, and \"顧客ID\" may",
    );
}
