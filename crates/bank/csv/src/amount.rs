//! The amount of a row, whose currency may be known only from its debit account.

use heronfield_formats::table::{AmountLabel, Cell, DEFAULT_DECIMAL_PLACES, TableError};
use heronfield_protocol::{Amount, Currency};

/// The amount of a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowAmount {
    /// Minor units of a known currency.
    Resolved(Amount, Currency),
    /// Major units in the currency of the debit account, which has not been read yet.
    Unresolved(UnresolvedAmount),
}

impl RowAmount {
    pub(super) fn parse_cells(amount: Cell, currency: Cell) -> Result<Self, TableError> {
        let (row_amount, is_positive) = if let Some(cell) = currency.to_non_empty() {
            let currency = cell.parse_currency()?;
            let minor_units = amount.parse_amount(currency)?;
            (Self::Resolved(minor_units, currency), minor_units.0 > 0)
        } else {
            let (decimal, label, min_decimal_places) = amount.normalize_unresolved_amount()?;
            let is_positive =
                !decimal.starts_with('-') && decimal.contains(|digit| matches!(digit, '1'..='9'));
            let unresolved = UnresolvedAmount {
                decimal: decimal.into(),
                label,
                min_decimal_places,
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
    /// The code or symbol in the amount.
    label: Option<AmountLabel>,
    /// In a currency with fewer decimal places, the point in `1.250` may separate thousands.
    min_decimal_places: u8,
}

impl UnresolvedAmount {
    /// Converts to minor units of the debit account's `currency`, or returns the reason not to.
    pub fn resolve_amount(&self, currency: Currency) -> Result<Amount, String> {
        if let Some(label) = self
            .label
            .filter(|label| !label.currencies.contains(&currency))
        {
            return Err(format!(
                "the amount names {}, but the debit account is in {currency}; add a currency column",
                label.text
            ));
        }
        self.check_decimal_places(&[currency])?;
        self.convert_amount(currency)
    }

    /// Converts to minor units of `currency`, whatever the conditions are.
    pub(super) fn convert_amount(&self, currency: Currency) -> Result<Amount, String> {
        Amount::parse_decimal(&self.decimal, currency).map_err(|error| error.to_string())
    }

    /// Refuses an amount whose value cannot be told without the debit account.
    pub(super) fn check_unambiguous(&self) -> Result<(), String> {
        self.check_decimal_places(
            self.label
                .map_or(&[Currency::EUR], |label| label.currencies),
        )
    }

    fn check_decimal_places(&self, currencies: &[Currency]) -> Result<(), String> {
        let min_count = usize::from(self.min_decimal_places);
        if currencies
            .iter()
            .all(|currency| currency.get_decimal_places() >= min_count)
        {
            return Ok(());
        }
        let (integer, fraction) = self.decimal.split_once('.').unwrap_or((&self.decimal, ""));
        Err(format!(
            "\"{integer}.{fraction:0<min_count$}\" is ambiguous unless the currency has {min_count} decimals: \
             its mark may separate thousands or decimals; add a currency column, or pass --decimal-separator"
        ))
    }
}
