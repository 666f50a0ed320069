//! One value of a table, and its conversions.

use std::borrow::Cow;
use std::fmt::Display;

use heronfield_protocol::{Amount, Currency, Timestamp};

use super::number::{self, DecimalSeparator, NumberError, remove_trailing_zeros};
use super::{TableError, TableOptions};
use crate::text::Quoted;
use crate::time;

/// One value of a row. Errors of its conversions name the row, the column and the value.
#[derive(Clone, Copy, Debug)]
pub struct Cell<'a> {
    /// The value without surrounding white space. Empty if the column is absent.
    pub text: &'a str,
    /// The row number that a spreadsheet displays.
    pub row_number: u64,
    pub(super) column_name: &'static str,
    pub(super) separator: u8,
    pub(super) options: &'a TableOptions,
}

impl<'a> Cell<'a> {
    pub(super) fn set_text(&mut self, bytes: &'a [u8]) -> Result<(), TableError> {
        let text = str::from_utf8(bytes).map_err(|_| {
            self.create_bare_error("the value is not UTF-8; save the file as \"CSV UTF-8\"".into())
        })?;
        self.text = text.trim();
        Ok(())
    }

    /// Returns `None` for an empty cell.
    pub fn to_non_empty(self) -> Option<Self> {
        (!self.text.is_empty()).then_some(self)
    }

    /// Returns the text, or an error if the cell is empty.
    pub fn require_text(self) -> Result<&'a str, TableError> {
        match self.text {
            "" => Err(self.create_bare_error("a value is required".into())),
            text => Ok(text),
        }
    }

    /// Returns the error `row R, column C: "value" {predicate}`.
    pub fn create_error(self, predicate: impl Display) -> TableError {
        self.create_bare_error(format!("{} {predicate}", Quoted(self.text)))
    }

    /// Returns the error `row R, column C: {reason}`.
    pub fn create_bare_error(self, reason: String) -> TableError {
        TableError::InvalidCell {
            row_number: self.row_number,
            column_name: self.column_name,
            reason,
        }
    }

    /// Parses an identifier such as `1001`, or `1001.0` as data frame libraries export it.
    pub fn parse_u64(self) -> Result<u64, TableError> {
        let text = self.require_text()?;
        let decimal = number::normalize_decimal(text, self.options.decimal_separator);
        let integer = match &decimal {
            Ok(decimal) => remove_trailing_zeros(decimal).parse().ok(),
            Err(NumberError::Malformed) => None,
            Err(error) => return Err(self.create_error(error)),
        };
        integer.ok_or_else(|| {
            self.create_error(format_args!("is not an integer from 0 to {}", u64::MAX))
        })
    }

    /// Parses a date and time with [`parse_time`](time::parse_time).
    pub fn parse_time(self) -> Result<Timestamp, TableError> {
        time::parse_time(self.require_text()?, self.options.date_order)
            .map_err(|error| self.create_error(error))
    }

    /// Parses an ISO 4217 code in either letter case.
    pub fn parse_currency(self) -> Result<Currency, TableError> {
        (self.require_text()?.parse())
            .map_err(|_| self.create_error("is not an ISO 4217 currency code such as EUR"))
    }

    /// Parses a signed amount in the major units of `currency`.
    pub fn parse_amount(self, currency: Currency) -> Result<Amount, TableError> {
        let decimal = self.normalize_amount(Some(currency))?;
        Amount::parse_decimal(&decimal, currency)
            .map_err(|error| self.create_bare_error(error.to_string()))
    }

    /// Rewrites an amount as `[-]digits[.digits]` without trailing zeros in the fraction.
    ///
    /// The value may carry the code or symbol of `currency`.
    pub fn normalize_amount(self, currency: Option<Currency>) -> Result<Cow<'a, str>, TableError> {
        let currency =
            currency.and_then(|currency| iso_currency::Currency::from_code(currency.as_str()));
        let (is_negative, text) = number::split_sign(self.require_text()?);
        let text = currency.map_or(text, |currency| remove_currency(text, currency));
        let (is_negative, text) = if is_negative {
            (true, text)
        } else {
            number::split_sign(text)
        };

        // `1.250` is the canonical form in a three-decimal currency, and spreadsheets that group
        // thousands with a point do not separate fields with a comma.
        let has_three_decimals = currency.is_some_and(|currency| currency.exponent() >= Some(3));
        let decimal = match number::normalize_decimal(text, self.options.decimal_separator) {
            Err(NumberError::Ambiguous('.')) if has_three_decimals && self.separator == b',' => {
                number::normalize_decimal(text, Some(DecimalSeparator::Point))
            }
            result => result,
        };
        Ok(
            match (
                is_negative,
                decimal.map_err(|error| self.create_error(error))?,
            ) {
                (false, Cow::Borrowed(decimal)) => Cow::Borrowed(remove_trailing_zeros(decimal)),
                (false, decimal) => Cow::Owned(remove_trailing_zeros(&decimal).to_owned()),
                (true, decimal) => Cow::Owned(format!("-{}", remove_trailing_zeros(&decimal))),
            },
        )
    }
}

/// Removes the code or symbol of `currency` from the start or the end of `text`.
fn remove_currency(text: &str, currency: iso_currency::Currency) -> &str {
    let is_digit = |character: char| character.is_ascii_digit();
    if text.starts_with(is_digit) && text.ends_with(is_digit) {
        return text;
    }
    [currency.code(), &currency.symbol().symbol]
        .into_iter()
        .find_map(|label| {
            text.strip_prefix(label)
                .or_else(|| text.strip_suffix(label))
        })
        .map_or(text, str::trim)
}
