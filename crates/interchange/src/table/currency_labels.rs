//! The code or symbol of a currency, and the sign, around the digits of an amount.

use heronfield_protocol::Currency;

use super::number::{NumberError, split_sign};

/// Symbols that mean thousands, millions or an exponent when they follow a number.
const MULTIPLIER_SYMBOLS: [&str; 3] = ["K", "M", "E"];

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
        let entry =
            (self.0).and_then(|currency| iso_currency::Currency::from_code(currency.as_str()));
        let code = self.0.map(|currency| currency.to_string());
        code.into_iter()
            .chain(entry.map(|entry| entry.symbol().symbol))
    }
}
