//! One value of a table, and its conversions.

use std::borrow::Cow;
use std::fmt::Display;

use heronfield_protocol::{Amount, Currency, Timestamp};

use super::currency_labels::{CurrencyLabels, find_amount_label};
use super::currency_mentions::CurrencyMention;
use super::number::{self, DecimalSeparator, NumberError, remove_trailing_zeros};
use super::{TableError, TableOptions};
use crate::text::Quoted;
use crate::time;

/// Follows a value in an error message.
pub(crate) const TRUNCATION_REASON: &str =
    "may be truncated; if the row is complete, give it every field and end it with a line break";
/// The decimal places that are assumed while the currency of an amount is unknown.
pub(crate) const DEFAULT_DECIMAL_PLACES: usize = 2;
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
    /// Whether the value ends a row that lacks fields or a line break.
    pub(crate) may_be_truncated: bool,
    /// Whether no quote or line break follows the value, and no earlier row shows how such a value ends.
    pub(super) is_unterminated: bool,
    /// Whether the value is ASCII together with its surrounding white space.
    pub(crate) is_ascii: bool,
    pub(super) separator: u8,
    pub(super) options: &'a TableOptions,
}

impl<'a> Cell<'a> {
    pub(super) fn set_text(&mut self, bytes: &'a [u8]) -> Result<(), TableError> {
        let text = str::from_utf8(bytes).map_err(|_| {
            self.create_bare_error("the value is not UTF-8; save the file as \"CSV UTF-8\"".into())
        })?;
        self.text = text.trim();
        self.is_ascii = text.is_ascii();
        Ok(())
    }

    /// Returns `None` for an empty cell, or an error if its value may be lost to truncation.
    pub fn to_non_empty(self) -> Result<Option<Self>, TableError> {
        self.check_complete(|text| !text.is_empty())?;
        Ok((!self.text.is_empty()).then_some(self))
    }

    /// Refuses a value that may be truncated, unless `is_complete` holds for its text.
    pub fn check_complete(self, is_complete: impl FnOnce(&str) -> bool) -> Result<(), TableError> {
        match self.may_be_truncated && !is_complete(self.text) {
            true => Err(self.create_error(TRUNCATION_REASON)),
            false => Ok(()),
        }
    }

    /// Returns the cell as it is read if its row is complete.
    pub(crate) fn assume_complete(self) -> Self {
        Self {
            may_be_truncated: false,
            is_unterminated: false,
            ..self
        }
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
        self.check_complete(|_| false)?;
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

    /// Parses a date and time with [`parse_time`](time::parse_time). It may be truncated, because no
    /// table has a time that is a term of a payment.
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
    pub(crate) fn normalize_unresolved_amount(
        self,
    ) -> Result<(Cow<'a, str>, Option<CurrencyMention>, u8), TableError> {
        self.check_unit(None)?;
        let label = find_amount_label(self.text);
        let labels = CurrencyLabels(label.map(|(_, currencies)| currencies[0]));
        let mention =
            label.map(|(label, currencies)| CurrencyMention::new(label, currencies.to_vec()));
        match self.normalize_number(labels, DEFAULT_DECIMAL_PLACES) {
            Ok(decimal) => Ok((decimal, mention, 0)),
            Err(error) => Ok((self.normalize_number(labels, 3).or(Err(error))?, mention, 3)),
        }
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
        self.check_complete(|whole_text| {
            !self.is_unterminated
                && (!whole_text.ends_with(text) || self.has_complete_fraction(text, decimal_places))
        })?;

        // `1.250` is the canonical form in a three-decimal currency.
        let decimal = match number::normalize_decimal(text, self.options.decimal_separator) {
            Err(NumberError::Ambiguous(mark))
                if decimal_places >= 3 && self.is_decimal_mark(mark) =>
            {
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

    /// Spreadsheets that group thousands with a point do not separate fields with a comma.
    fn is_decimal_mark(self, mark: char) -> bool {
        mark == '.' && self.separator == b','
    }

    /// Returns whether no further digit could turn `magnitude` into another valid amount.
    fn has_complete_fraction(self, magnitude: &str, decimal_places: usize) -> bool {
        let Some((_, fraction)) = magnitude.rsplit_once(['.', ',']) else {
            return false;
        };
        // With three digits after it, the mark may turn out to separate thousands.
        let extended = format!(
            "{magnitude}{}",
            "0".repeat(3_usize.saturating_sub(fraction.len()))
        );
        fraction.len() >= decimal_places.max(1)
            && match number::normalize_decimal(&extended, self.options.decimal_separator) {
                Ok(decimal) => decimal.contains('.'),
                // Spreadsheets separate fields with a semicolon where the comma is the decimal mark.
                Err(NumberError::Ambiguous(',')) => self.separator == b';',
                Err(NumberError::Ambiguous(mark)) => self.is_decimal_mark(mark),
                Err(_) => false,
            }
    }
}
