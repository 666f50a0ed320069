//! Decimal parsing and formatting.

use heronfield_payments::money::MoneyError;
use heronfield_payments::{Amount, Currency};
use heronfield_primitives::Digest;

fn parse_amount(text: &str, code: &str) -> Result<i64, MoneyError> {
    Amount::parse_decimal(text, code.parse()?).map(|amount| amount.0)
}

#[test]
fn parse_exact_decimals() {
    for (text, code, expected) in [
        ("12.50", "EUR", 1250),
        ("12.5", "eur", 1250),
        ("12", "USD", 1200),
        ("12.", "USD", 1200),
        (".05", "USD", 5),
        ("+007.10", "USD", 710),
        ("-0.01", "USD", -1),
        ("12.50000", "EUR", 1250),
        ("0.250", "EUR", 25),
        ("1250.250", "EUR", 125_025),
        ("1250.00", "JPY", 1250),
        ("1.250", "KWD", 1250),
        ("92233720368547758.07", "EUR", i64::MAX),
        ("-92233720368547758.08", "EUR", i64::MIN),
    ] {
        assert_eq!(parse_amount(text, code), Ok(expected), "{text} {code}");
    }
}

#[test]
fn refuse_ambiguous_and_inexact_amounts() {
    for text in [
        "", ".", "-", "1,250", "1 250", " 1", "1e3", "1.2.3", "--1", "€5", "١٢",
    ] {
        let result = parse_amount(text, "EUR");
        assert!(matches!(result, Err(MoneyError::Syntax(_))), "{text}");
    }
    for (text, code) in [
        ("0.001", "EUR"),
        ("1.250", "EUR"),
        ("1.000", "JPY"),
        ("1.5", "JPY"),
    ] {
        let result = parse_amount(text, code);
        assert!(
            matches!(result, Err(MoneyError::Precision { .. })),
            "{text}"
        );
    }
    let result = parse_amount("92233720368547758.08", "EUR");
    assert!(matches!(result, Err(MoneyError::Range(_))));
}

#[test]
fn refuse_currencies_without_a_minor_unit() {
    for code in ["", "EU", "EURO", "ZZZ", "XAU", "€"] {
        assert!(code.parse::<Currency>().is_err(), "{code}");
    }
}

#[test]
fn parse_every_formatted_amount() {
    assert_eq!(Amount(-5).format_decimal(Currency::EUR), "-0.05");
    for code in ["JPY", "EUR", "KWD", "CLF"] {
        for value in (-2000..2000).chain([i64::MIN, i64::MAX]) {
            let text = Amount(value).format_decimal(code.parse().unwrap());
            assert_eq!(parse_amount(&text, code), Ok(value), "{text} {code}");
        }
    }
}

#[test]
fn keep_exponent_of_every_released_currency() {
    let mut table = String::new();
    for index in 0..26_u32.pow(3) {
        let code = [676, 26, 1].map(|weight| char::from(b'A' + (index / weight % 26) as u8));
        if let Ok(currency) = String::from_iter(code).parse::<Currency>() {
            table += &format!("{currency}{}", currency.get_decimal_places());
        }
    }
    // Computed with version 0.1.0. Leave a code that was added since then out of `table`.
    assert_eq!(
        Digest::hash_bytes("currency-exponents", table.as_bytes()).to_string(),
        "d15978c296c625810f8298185ae5ed07fda196b5c532459a253e60f169a9fa38"
    );
    assert_eq!(parse_amount("1200", "XAD"), Ok(120_000));
}

#[test]
fn take_no_exponent_from_a_dependency() {
    assert!(!include_str!("../Cargo.toml").contains("iso_currency"));
}
