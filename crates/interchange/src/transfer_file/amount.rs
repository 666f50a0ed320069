//! The amount of a row, whose currency may be known only from its debit account.

use heronfield_protocol::{Amount, Currency};

use crate::table::{Cell, DEFAULT_DECIMAL_PLACES, TRUNCATION_REASON, TableError};

/// The amount of a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowAmount {
    /// Minor units of a known currency.
    Resolved(Amount, Currency),
    /// Major units in the currency of the debit account, which has not been read yet.
    Unresolved(UnresolvedAmount),
}

impl RowAmount {
    /// `title_currencies` are the currency codes above the header.
    pub(super) fn parse_cells(
        amount: Cell,
        currency: Cell,
        title_currencies: &[Currency],
    ) -> Result<Self, TableError> {
        let (row_amount, is_positive) = if let Some(cell) = currency.to_non_empty()? {
            let currency = cell.parse_currency()?;
            let minor_units = amount.parse_amount(currency)?;
            (Self::Resolved(minor_units, currency), minor_units.0 > 0)
        } else if let [first, second, ..] = title_currencies {
            return Err(currency.create_bare_error(format!(
                "a value is required, because the title names both {first} and {second}"
            )));
        } else {
            let decimal = amount.normalize_amount(None)?;
            let is_positive =
                !decimal.starts_with('-') && decimal.contains(|digit| matches!(digit, '1'..='9'));
            let unresolved = UnresolvedAmount {
                decimal: decimal.into(),
                title_currency: title_currencies.first().copied(),
                max_decimal_places: amount.may_be_truncated.then(|| {
                    let digits = amount.text.bytes().rev().take_while(u8::is_ascii_digit);
                    digits.count().try_into().unwrap_or(u8::MAX)
                }),
            };
            (Self::Unresolved(unresolved), is_positive)
        };
        is_positive
            .then_some(row_amount)
            .ok_or_else(|| amount.create_error("is not positive"))
    }

    /// Returns the currency, if it is known.
    pub fn get_currency(&self) -> Option<Currency> {
        match self {
            Self::Resolved(_, currency) => Some(*currency),
            Self::Unresolved(_) => None,
        }
    }

    /// Formats the amount in major units; with at least two decimals if the currency is unknown.
    pub fn format_decimal(&self) -> String {
        match self {
            Self::Resolved(amount, currency) => amount.format_decimal(*currency),
            Self::Unresolved(UnresolvedAmount { decimal, .. }) => {
                let (integer, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
                format!("{integer}.{fraction:0<DEFAULT_DECIMAL_PLACES$}")
            }
        }
    }
}

/// An amount without a currency, and the conditions that the file puts on that currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnresolvedAmount {
    decimal: Box<str>,
    title_currency: Option<Currency>,
    /// In a currency with more decimal places, the amount may be truncated.
    max_decimal_places: Option<u8>,
}

impl UnresolvedAmount {
    /// Converts to minor units of the debit account's `currency`, or returns the reason not to.
    pub fn resolve_amount(&self, currency: Currency) -> Result<Amount, String> {
        if let Some(other) = self.title_currency.filter(|&other| other != currency) {
            return Err(format!(
                "the title names {other}, but the debit account is in {currency}; add a currency column"
            ));
        }
        if (self.max_decimal_places)
            .is_some_and(|count| currency.get_decimal_places() > count.into())
        {
            return Err(format!("{:?} {TRUNCATION_REASON}", self.decimal));
        }
        Amount::parse_decimal(&self.decimal, currency).map_err(|error| error.to_string())
    }
}
