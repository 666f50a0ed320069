//! One value of a table, and its conversions.

use std::borrow::Cow;
use std::fmt::Display;

use heronfield_protocol::{Amount, Currency, Timestamp};

use super::currency_labels::{AmountLabel, CurrencyLabels, find_amount_label};
use super::number::{self, DecimalSeparator, NumberError, remove_trailing_zeros};
use super::{TableError, TableOptions};
use crate::text::Quoted;
use crate::time;

/// The decimal places that are assumed while the currency of an amount is unknown.
pub const DEFAULT_DECIMAL_PLACES: usize = 2;
/// From here on, a 64-bit float does not hold every integer.
const MIN_INEXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

/// One value of a row. Errors of its conversions name the row, the column and the value.
#[derive(Clone, Copy, Debug)]
pub struct Cell<'a> {
    /// The value without surrounding white space. Empty if the column is absent.
    pub text: &'a str,
    /// The row number that a spreadsheet displays.
    pub row_number: u64,
    pub(super) column_name: &'static str,
    /// The currency code or symbol in the name of the column, or nothing.
    pub(super) unit: &'a str,
    pub(super) separator: u8,
    pub(super) options: &'a TableOptions,
}

impl<'a> Cell<'a> {
    pub(super) fn set_text(&mut self, bytes: &'a [u8]) -> Result<(), TableError> {
        let text = str::from_utf8(bytes).map_err(|_| {
            self.create_bare_error(
                "the value is not UTF-8; save the file as \"CSV UTF-8\", or pass --encoding".into(),
            )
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
        if integer >= Some(MIN_INEXACT_INTEGER) && decimal.is_ok_and(|text| text.contains('.')) {
            return Err(self.create_error(
                "is a floating-point number, which may have lost digits; format the column as text",
            ));
        }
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
        self.require_text()?
            .parse()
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
        self.check_unit(currency)?;
        let decimal_places = currency.map_or(DEFAULT_DECIMAL_PLACES, Currency::get_decimal_places);
        self.normalize_number(CurrencyLabels(currency), decimal_places)
    }

    /// Like [`Self::normalize_amount`] for a currency that is not known yet. Also returns the code or
    /// symbol in the value, and the fewest decimal places of a currency in which this reading holds.
    pub fn normalize_unresolved_amount(
        self,
    ) -> Result<(Cow<'a, str>, Option<AmountLabel>, u8), TableError> {
        self.check_unit(None)?;
        let label = find_amount_label(self.text);
        let labels = CurrencyLabels(label.map(|label| label.currencies[0]));
        match self.normalize_number(labels, DEFAULT_DECIMAL_PLACES) {
            Ok(decimal) => Ok((decimal, label, 0)),
            Err(error) => Ok((self.normalize_number(labels, 3).or(Err(error))?, label, 3)),
        }
    }

    /// Returns whether the text is a number with any currency label, even an ambiguous one.
    pub(super) fn has_amount_syntax(self) -> bool {
        if !self
            .text
            .contains(|character: char| character.is_ascii_digit())
        {
            return false;
        }
        let labels = CurrencyLabels(find_amount_label(self.text).map(|label| label.currencies[0]));
        let decimal = labels
            .extract_magnitude(self.text)
            .and_then(|(_, text)| number::normalize_decimal(text, None));
        decimal != Err(NumberError::Malformed)
    }

    fn check_unit(self, currency: Option<Currency>) -> Result<(), TableError> {
        if !self.unit.is_empty() && !CurrencyLabels(currency).contains_label(self.unit) {
            return Err(self.create_bare_error(match currency {
                Some(currency) => format!(
                    "the header states the unit {}, but the currency is {currency}",
                    Quoted(self.unit)
                ),
                None => format!(
                    "the unit {} in the header identifies no currency; add a currency column",
                    Quoted(self.unit)
                ),
            }));
        }
        Ok(())
    }

    fn normalize_number(
        self,
        labels: CurrencyLabels,
        decimal_places: usize,
    ) -> Result<Cow<'a, str>, TableError> {
        let (is_negative, text) = labels
            .extract_magnitude(self.require_text()?)
            .map_err(|error| self.create_error(error))?;

        // `1.250` is the canonical form in a three-decimal currency. Spreadsheets that group thousands with a point
        // do not separate fields with a comma.
        let decimal = match number::normalize_decimal(text, self.options.decimal_separator) {
            Err(NumberError::Ambiguous('.')) if decimal_places >= 3 && self.separator == b',' => {
                number::normalize_decimal(text, Some(DecimalSeparator::Point))
            }
            Ok(decimal) if decimal_places < 3 && self.options.decimal_separator.is_none() => {
                number::find_partial_group_mark(text)
                    .filter(|&mark| (mark, self.separator) != ('.', b','))
                    .map_or(Ok(decimal), |mark| Err(NumberError::Ambiguous(mark)))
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
