//! Symbols and signs around amounts.

use super::*;

fn build_amount_file(amount: &str, currency_code: &str) -> String {
    format!("{HEADER}a,2026-12-15,1,2,\"{amount}\",{currency_code},\n")
}

#[test]
fn refuse_ambiguous_symbols_and_signs() {
    for (amounts, currency_code, expected) in [
        (
            "Ksh.500|KES.500|Ksh .50|Ksh,50|+Ksh.500",
            "KES",
            "may end an abbreviation",
        ),
        ("kr.500", "DKK", "may end an abbreviation"),
        ("S/.500", "PEN", "may end an abbreviation"),
        ("₹.500", "INR", "may end an abbreviation"),
        ("500K|500 K", "ZMW", "or a multiplier"),
        ("5M", "LSL", "or a multiplier"),
        (
            "++5|+€+5|-€-5|(-5)|5 CR|5 DR|5k|€5€|5,-|(5",
            "EUR",
            "is not a decimal number",
        ),
        (
            "(5)|(€5)|€(5)|(5) €|5-|5- €|\u{2212}5",
            "EUR",
            "is not positive",
        ),
    ] {
        for amount in amounts.split('|') {
            assert_refusal(build_amount_file(amount, currency_code), expected);
        }
    }
}

#[test]
fn read_unambiguous_symbols() {
    for (amount, currency_code) in [
        ("Ksh500", "KES"),
        ("Ksh. 500", "KES"),
        ("kr. 500,00", "DKK"),
        ("Bs.500", "BOB"),
        ("500 лв.", "BGN"),
        ("K500", "ZMW"),
        ("€+500", "EUR"),
    ] {
        assert_amount(
            &build_amount_file(amount, currency_code),
            50_000,
            currency_code,
        );
    }
}

#[test]
fn read_amount_in_currency_of_debit_account() {
    let resolve = |amount, code| resolve_first_amount(&build_file("amount", amount), code);
    for (amount, code, expected) in [
        ("1.250", "KWD", 1250),
        ("\"1250,000\"", "KWD", 1_250_000),
        ("€12.50", "EUR", 1250),
        ("12.50 EUR", "EUR", 1250),
        ("$12.50", "CAD", 1250),
        ("kr. 12.50", "DKK", 1250),
        ("1.250 KWD", "KWD", 1250),
    ] {
        assert_eq!(resolve(amount, code), Ok(Amount(expected)), "{amount}");
    }
    for (amount, code, expected) in [
        ("1.250", "EUR", "is ambiguous"),
        ("\"1250,000\"", "JPY", "is ambiguous"),
        ("€1.000", "EUR", "is ambiguous"),
        ("€12.50", "USD", "the amount names"),
        ("12.50 CHF", "USD", "the amount names"),
    ] {
        let message = resolve(amount, code).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn refuse_amount_that_an_unquoted_comma_may_split() {
    let build_row = |values| build_file("currency,amount,reference,note", values);
    let refused = "EUR,12,50|EUR,12,5|EUR,1250,50|EUR,12,250|EUR,€1,250.50|EUR,1,250.50 €|EUR,EUR 1,250.50|\
        EUR,+1,250.50|EUR,1,250,000.50|EUR,1 250,50|KWD,1,250.500|KWD,1.250,500|JPY,¥1,250|INR,12,34,567.80|\
        ,12,50|EUR,12,50,Rent|EUR,0,99|,33,1415|,12,50 Euro|,1, 250.50|,1,250/-|,1,5 million|,1,250円";
    for values in refused.split('|') {
        assert_refusal(build_row(values), "may continue after the comma");
    }
    for values in [
        "EUR,12.00,50,",
        "EUR,\"12\",50,",
        "EUR,12,\"50\",",
        "EUR,12,Rent 5",
    ] {
        assert_amount(&build_row(values), 1200, "EUR");
    }
    for (values, is_accepted) in [
        ("EUR,12,50", true),
        ("EUR,1,250", false),
        ("INR,12,34,567", false),
    ] {
        let options = TableOptions {
            decimal_separator: Some(heronfield_formats::table::DecimalSeparator::Point),
            ..Default::default()
        };
        let result = read_rows(build_row(values).as_bytes(), options);
        assert_eq!(result.is_ok(), is_accepted, "values={values}");
    }
}
