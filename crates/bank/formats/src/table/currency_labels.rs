//! The code or symbol of a currency, and the sign, around the digits of an amount.

use std::collections::HashMap;
use std::sync::LazyLock;

use heronfield_protocol::Currency;
use iso_currency::IntoEnumIterator;

use super::number::{NumberError, split_sign};

/// Symbols that mean thousands, millions or an exponent when they follow a number.
const MULTIPLIER_SYMBOLS: [&str; 3] = ["K", "M", "E"];

/// The currencies that have each code or symbol.
static CURRENCIES_BY_LABEL: LazyLock<HashMap<String, Vec<Currency>>> = LazyLock::new(|| {
    let mut currencies = HashMap::<_, Vec<_>>::new();
    for currency in list_currencies() {
        for label in CurrencyLabels(Some(currency)).list_labels() {
            currencies.entry(label).or_default().push(currency);
        }
    }
    currencies
});

fn list_currencies() -> impl Iterator<Item = Currency> {
    iso_currency::Currency::iter().filter_map(|entry| entry.code().parse().ok())
}

/// Returns the text before and after the digits of `amount`, without signs.
fn split_affixes(amount: &str) -> [&str; 2] {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_sign = |character: char| character.is_whitespace() || "+-\u{2212}()".contains(character);
    [
        amount.split(is_digit).next(),
        amount.rsplit(is_digit).next(),
    ]
    .map(|affix| affix.unwrap_or_default().trim_matches(is_sign))
}

/// Returns the currency that the unit in a column name identifies. Most symbols identify none.
pub(super) fn find_unit_currency(unit: &str) -> Option<Currency> {
    (unit == "€").then_some(Currency::EUR).or(unit.parse().ok())
}

/// The code or symbol in an amount, and the currencies that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AmountLabel {
    /// The label as it is written in a cell.
    pub text: &'static str,
    /// The currencies that the label can denote.
    pub currencies: &'static [Currency],
}

/// Returns the code or symbol that `amount` carries. One letter after
/// the digits is more likely to be a multiplier or a direction.
pub(super) fn find_amount_label(amount: &str) -> Option<AmountLabel> {
    let [prefix, suffix] = split_affixes(amount);
    let is_letter = suffix.len() == 1 && suffix != "$";
    let labels = [
        prefix,
        prefix.trim_end_matches('.'),
        if is_letter { "" } else { suffix },
    ];
    labels
        .into_iter()
        .find_map(|label| CURRENCIES_BY_LABEL.get_key_value(label))
        .map(|(text, currencies)| AmountLabel { text, currencies })
}

/// The labels that an amount in a currency may carry. An unknown currency has none.
#[derive(Clone, Copy)]
pub(super) struct CurrencyLabels(pub Option<Currency>);

impl CurrencyLabels {
    pub(super) fn contains_label(self, text: &str) -> bool {
        self.list_labels().any(|label| label == text)
    }

    /// Removes one sign and one label, in either order. Returns whether the amount is negative,
    /// and the remaining text.
    pub(super) fn extract_magnitude(self, text: &str) -> Result<(bool, &str), NumberError> {
        match split_sign(text) {
            (_, unsigned) if unsigned.len() == text.len() => {
                Ok(split_sign(self.remove_label(text)?))
            }
            (is_negative, unsigned) => Ok((is_negative, self.remove_label(unsigned)?)),
        }
    }

    fn remove_label(self, text: &str) -> Result<&str, NumberError> {
        let is_digit = |character: char| character.is_ascii_digit();
        if text.starts_with(is_digit) && text.ends_with(is_digit) {
            return Ok(text);
        }
        for label in self.list_labels() {
            if let Some(rest) = text.strip_prefix(&label) {
                // In `Ksh. 500` the point ends an abbreviation. In `Ksh.500` it may do so too.
                let rest = rest.strip_prefix(". ").unwrap_or(rest).trim();
                return match rest.starts_with(['.', ',']) {
                    true => Err(NumberError::MarkAfterLabel),
                    false => Ok(rest),
                };
            }
            if let Some(rest) = text.strip_suffix(&label) {
                return match MULTIPLIER_SYMBOLS.contains(&label.as_str()) {
                    true => Err(NumberError::Multiplier),
                    false => Ok(rest.trim()),
                };
            }
        }
        Ok(text)
    }

    fn list_labels(self) -> impl Iterator<Item = String> {
        let entry = self
            .0
            .and_then(|currency| iso_currency::Currency::from_code(currency.as_str()));
        let code = self.0.map(|currency| currency.to_string());
        code.into_iter()
            .chain(entry.map(|entry| entry.symbol().symbol))
    }
}
