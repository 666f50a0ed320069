//! The amount of a row, whose currency may be known only from its debit account.

use std::sync::Arc;

use heronfield_protocol::{Amount, Currency};

use crate::table::{Cell, CurrencyMention, DEFAULT_DECIMAL_PLACES, TRUNCATION_REASON, TableError};

/// The currency that the titles name, if any, or else the labels of two that differ.
pub(super) type TitleCurrency = Result<Option<Arc<CurrencyMention>>, String>;

/// Returns the currencies that agree with all `mentions`.
pub(super) fn combine_mentions(mentions: &[CurrencyMention]) -> TitleCurrency {
    let Some(mut combined) = mentions.first().cloned() else {
        return Ok(None);
    };
    for mention in mentions {
        combined
            .currencies
            .retain(|currency| mention.currencies.contains(currency));
        if combined.currencies.is_empty() {
            return Err(format!("{} and {}", combined.label, mention.label));
        }
    }
    Ok(Some(Arc::new(combined)))
}

/// The amount of a row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RowAmount {
    /// Minor units of a known currency.
    Resolved(Amount, Currency),
    /// Major units in the currency of the debit account, which has not been read yet.
    Unresolved(UnresolvedAmount),
}

impl RowAmount {
    /// `title_currency` is what the rows above the header say about a missing currency.
    pub(super) fn parse_cells(
        amount: Cell,
        currency: Cell,
        title_currency: &TitleCurrency,
    ) -> Result<Self, TableError> {
        let (row_amount, is_positive) = if let Some(cell) = currency.to_non_empty()? {
            let currency = cell.parse_currency()?;
            let minor_units = amount.parse_amount(currency)?;
            (Self::Resolved(minor_units, currency), minor_units.0 > 0)
        } else {
            let title_currency = title_currency.clone().map_err(|labels| {
                currency.create_bare_error(format!(
                    "a value is required, because the title names both {labels}"
                ))
            })?;
            let (decimal, label, min_decimal_places) = amount.normalize_unresolved_amount()?;
            let is_positive =
                !decimal.starts_with('-') && decimal.contains(|digit| matches!(digit, '1'..='9'));
            let unresolved = UnresolvedAmount {
                decimal: decimal.into(),
                title_currency,
                label: label.map(Box::new),
                min_decimal_places,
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
    title_currency: Option<Arc<CurrencyMention>>,
    /// The code or symbol in the amount.
    label: Option<Box<CurrencyMention>>,
    /// In a currency with fewer decimal places, the point in `1.250` may separate thousands.
    min_decimal_places: u8,
    /// In a currency with more decimal places, the amount may be truncated.
    max_decimal_places: Option<u8>,
}

impl UnresolvedAmount {
    /// Converts to minor units of the debit account's `currency`, or returns the reason not to.
    pub fn resolve_amount(&self, currency: Currency) -> Result<Amount, String> {
        for (source, mention) in self.list_mentions() {
            if !mention.currencies.contains(&currency) {
                return Err(format!(
                    "the {source} names {}, but the debit account is in {currency}; add a currency column",
                    mention.label
                ));
            }
        }
        self.check_decimal_places(&[currency])?;
        if self
            .max_decimal_places
            .is_some_and(|count| currency.get_decimal_places() > count.into())
        {
            return Err(format!("{:?} {TRUNCATION_REASON}", self.decimal));
        }
        self.convert_amount(currency)
    }

    /// Converts to minor units of `currency`, whatever the conditions are.
    pub(super) fn convert_amount(&self, currency: Currency) -> Result<Amount, String> {
        Amount::parse_decimal(&self.decimal, currency).map_err(|error| error.to_string())
    }

    /// Refuses an amount whose value cannot be told without the debit account.
    pub(super) fn check_unambiguous(&self) -> Result<(), String> {
        let mention = self.list_mentions().next();
        self.check_decimal_places(
            mention.map_or(&[Currency::EUR], |(_, mention)| &mention.currencies),
        )
    }

    fn list_mentions(&self) -> impl Iterator<Item = (&'static str, &CurrencyMention)> {
        [
            ("amount", self.label.as_deref()),
            ("title", self.title_currency.as_deref()),
        ]
        .into_iter()
        .filter_map(|(source, mention)| Some((source, mention?)))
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
             '.' may separate thousands or decimals; add a currency column, or pass --decimal-separator"
        ))
    }
}
