//! Symbols and signs around amounts.

use super::*;

fn build_file(amount: &str, currency_code: &str) -> String {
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
            assert_refusal(build_file(amount, currency_code), expected);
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
        assert_amount(&build_file(amount, currency_code), 50_000, currency_code);
    }
}
