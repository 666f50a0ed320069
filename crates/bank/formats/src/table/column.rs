//! The columns that a caller requests, and the names that a header may give them.

use heronfield_protocol::Currency;

use super::currency_labels::CurrencyLabels;
use crate::text::is_invisible;

/// The other names of the column `currency`. A column with an unlisted name is [other text](super::OtherText).
const CURRENCY_NAMES: [&str; 4] = ["ccy", "currencycode", "währung", "devise"];

/// A column to find by name.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    pub(super) name: &'static str,
    pub(super) is_required: bool,
}

/// The type of the values in a column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ValueType {
    Id,
    Time,
    Integer,
    Amount,
    Currency,
    Text,
}

impl Column {
    /// A column that the header must name.
    pub const fn new_required(name: &'static str) -> Self {
        Self {
            name,
            is_required: true,
        }
    }

    /// A column whose cells are empty if the header does not name it.
    pub const fn new_optional(name: &'static str) -> Self {
        Self {
            name,
            is_required: false,
        }
    }

    /// A name has the same type in every table.
    pub(super) fn get_value_type(self) -> ValueType {
        match self.name {
            "id" | "hold_id" => ValueType::Id,
            "created_at" => ValueType::Time,
            "debit_account" | "credit_account" | "account_id" | "bank_id" => ValueType::Integer,
            "amount" | "balance" | "credit_limit" => ValueType::Amount,
            "currency" => ValueType::Currency,
            _ => ValueType::Text,
        }
    }

    /// If `name` in a header is that of this column, returns the unit that it states, as in `amount (EUR)`.
    /// The unit may be empty.
    pub(super) fn match_name(self, name: &ColumnName) -> Option<String> {
        if self.name == "currency" && CURRENCY_NAMES.contains(&name.letters.as_str()) {
            return Some(String::new());
        }
        let suffix = name.letters.strip_prefix(&self.name.replace('_', ""))?;
        if self.get_value_type() != ValueType::Amount {
            return suffix.is_empty().then(String::new);
        }
        // Other letters are a unit, as in `amount (円)`.
        let suffix = String::from_iter(suffix.chars().filter(char::is_ascii));
        let symbol = String::from_iter(name.text.chars().filter(|&character| {
            matches!(character, '$' | '%')
                || !(character.is_ascii() || character.is_whitespace() || is_invisible(character))
        }));
        if suffix.is_empty() || (suffix == "in" && !symbol.is_empty()) {
            return Some(symbol);
        }
        let parse_code = |code: &str| code.parse::<Currency>().ok();
        let currency = parse_code(&suffix).or_else(|| parse_code(suffix.strip_prefix("in")?))?;
        (symbol.is_empty() || CurrencyLabels(Some(currency)).contains_label(&symbol))
            .then(|| currency.to_string())
    }

    /// Returns whether `name` is that of this column beside words in another script, as `顧客ID` is.
    pub(super) fn is_extended_by(self, name: &ColumnName) -> bool {
        let letters = name.letters.chars().filter(char::is_ascii);
        letters.eq(self.name.chars().filter(|&letter| letter != '_'))
    }

    /// Returns whether `name` starts with that of this column, as `amount (cents)` does.
    pub(super) fn is_prefix_of(self, name: &ColumnName) -> bool {
        name.letters.starts_with(&self.name.replace('_', ""))
    }
}

/// One field of a header.
pub(super) struct ColumnName {
    pub(super) text: String,
    /// The letters and digits of `text`, in lower case.
    letters: String,
}

impl ColumnName {
    pub(super) fn new(bytes: &[u8]) -> Self {
        let text = String::from_utf8_lossy(bytes).into_owned();
        let letters = text
            .chars()
            .filter(|&character| character.is_alphanumeric() && !is_invisible(character))
            .flat_map(char::to_lowercase)
            .collect();
        Self { text, letters }
    }
}
