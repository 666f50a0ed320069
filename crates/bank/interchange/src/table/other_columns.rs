//! Checks that the columns that the reader does not interpret state no term of a payment.
//!
//! The default is refusal. A descriptive name, which [`ColumnKind`] decides, makes a column free text: only a
//! value that is nothing but a term is refused there. Under any other name, only a code or an address passes.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::currency_labels::{find_amount_label, split_affixes};
use super::currency_mentions::{CurrencyMention, is_plain_code};
use super::descriptive_names::ColumnKind;
use super::flags::{
    STATUS_TOPIC, find_scheduling_clause, has_status_clause, is_date_instruction, is_flag,
};
use super::header::Header;
use super::ignored_text::decode_ignored_value;
use super::number::{NumberError, normalize_decimal, split_sign};
use super::record::RecordReader;
use super::vocabulary::{
    AMOUNT_TOPIC, CURRENCY_TOPIC, DATE_TOPIC, PARTY_TOPIC, UNKNOWN_TOPIC, Words, has_amounts,
};
use super::{Column, TableError};
use crate::identity::is_placeholder;
use crate::text::{Quoted, is_currency_sign, split_tokens};
use crate::time::shapes::{DateContext, FutureDateFinder, is_period_text};

pub(super) struct OtherColumns(Vec<OtherColumn>);

struct OtherColumn {
    field_index: usize,
    name: String,
    /// What the name suggests, if that bears on money.
    topic: Option<&'static str>,
    kind: ColumnKind,
    /// Whether each word of the name is descriptive. `Credit note` may name an amount.
    is_listed: bool,
    /// Whether the table holds money, so that the values matter.
    has_amounts: bool,
    /// Whether it has no name and follows a requested column, whose value may overflow into it.
    may_hold_overflow: bool,
    /// Absent for a table without payments.
    date_finder: Option<FutureDateFinder>,
    /// The last value that passed, with its row's currency. Most columns repeat their values.
    last_value: (Vec<u8>, Option<Currency>),
}

impl OtherColumns {
    pub(super) fn new<const N: usize>(
        header: &Header<N>,
        columns: &[Column; N],
        date_finder: Option<FutureDateFinder>,
    ) -> Self {
        let is_requested = |index| header.field_indexes.contains(&Some(index));
        let has_address = header
            .names
            .iter()
            .any(|name| Words::split_text(name).is_address_part());
        let build_column = |(field_index, name): (usize, &String)| {
            let words = Words::split_text(name);
            let (kind, is_listed) = match name.trim() {
                // A data frame gives its row numbers no name.
                "" if field_index == 0 => (ColumnKind::Identifier, false),
                // `find_column_topic` refuses these where they bear on money.
                _ if words.equals_any("state type") => (ColumnKind::Name, true),
                name => ColumnKind::classify_name(name),
            };
            OtherColumn {
                field_index,
                name: match name.as_str() {
                    "" => format!("{} (unnamed)", field_index + 1),
                    name => Quoted(name).to_string(),
                },
                topic: words.find_column_topic(columns, has_address),
                kind,
                is_listed,
                has_amounts: has_amounts(columns),
                may_hold_overflow: name.is_empty()
                    && header.separator == b','
                    && field_index.checked_sub(1).is_some_and(is_requested),
                date_finder,
                last_value: (Vec::new(), None),
            }
        };
        let names = header.names.iter().enumerate();
        Self(
            names
                .filter(|&(index, _)| !is_requested(index))
                .map(build_column)
                .collect(),
        )
    }

    /// Returns whether the field at `field_index` belongs to an ignored column of free text.
    pub(super) fn is_note(&self, field_index: usize) -> bool {
        self.0
            .binary_search_by_key(&field_index, |column| column.field_index)
            .is_ok_and(|index| self.0[index].kind == ColumnKind::Note)
    }

    /// Checks the values of a data row, which states `currency`.
    pub(super) fn check_values(
        &mut self,
        record: &RecordReader<impl BufRead>,
        currency: Option<Currency>,
    ) -> Result<(), TableError> {
        let row_number = record.get_row_number();
        let is_present = |column: &&mut OtherColumn| column.field_index < record.get_field_count();
        for column in self.0.iter_mut().take_while(is_present) {
            let bytes = record.get_field(column.field_index).trim_ascii();
            if bytes.is_empty() || (column.last_value.0 == bytes && column.last_value.1 == currency)
            {
                continue;
            }
            let value = decode_ignored_value(bytes, row_number)?;
            if let Some(topic) = column.find_topic(&value, currency) {
                return Err(TableError::UnsupportedColumn {
                    row_number,
                    name: column.name.clone(),
                    value: Quoted(&value).to_string(),
                    topic,
                });
            }
            column.last_value = (bytes.to_vec(), currency);
        }
        Ok(())
    }
}

impl OtherColumn {
    fn find_topic(&self, value: &str, currency: Option<Currency>) -> Option<&'static str> {
        if self.topic.is_some() {
            self.topic
        } else if self.may_hold_overflow && value.starts_with(|next: char| next.is_ascii_digit()) {
            Some("the digits after an unquoted comma in the previous column")
        } else if !self.has_amounts || value.is_empty() {
            None
        } else if self.is_other_currency(value, currency) {
            Some(CURRENCY_TOPIC)
        } else if self.may_state_date(value) {
            Some(DATE_TOPIC)
        } else if (!self.is_listed && is_flag(value))
            || has_status_clause(value, self.kind == ColumnKind::Name)
        {
            Some(STATUS_TOPIC)
        } else if self.is_amount(value) {
            Some(AMOUNT_TOPIC)
        } else if self.date_finder.is_some() && is_iban(value) {
            Some(PARTY_TOPIC)
        } else {
            let is_own_currency = || currency.is_some_and(|currency| currency.as_str() == value);
            (self.kind == ColumnKind::Unknown && !is_code(value) && !is_own_currency())
                .then_some(UNKNOWN_TOPIC)
        }
    }

    fn may_state_date(&self, value: &str) -> bool {
        let has_future_date = |context| {
            self.date_finder
                .is_some_and(|finder| finder.contains_future_date(value, context))
        };
        match self.kind {
            ColumnKind::Period => !is_period_text(value) && has_future_date(DateContext::Value),
            ColumnKind::Date => {
                // `next Friday` is no past date.
                let is_readable = value.bytes().filter(u8::is_ascii_digit).count() >= 4
                    || value.len() == 1
                    || is_period_text(value)
                    || is_placeholder(value);
                has_future_date(DateContext::Date) || (self.date_finder.is_some() && !is_readable)
            }
            ColumnKind::Unknown if is_code(value) => has_future_date(DateContext::Value),
            ColumnKind::Unknown => has_future_date(DateContext::Date),
            ColumnKind::Identifier => {
                has_future_date(DateContext::Identifier) && is_date_instruction(value)
            }
            ColumnKind::Note | ColumnKind::Name => {
                let is_future_instruction = |text| {
                    self.date_finder
                        .is_some_and(|finder| finder.contains_future_date(text, DateContext::Note))
                        && is_date_instruction(text)
                };
                is_future_instruction(value)
                    || find_scheduling_clause(value).is_some_and(is_future_instruction)
            }
        }
    }

    fn is_other_currency(&self, value: &str, currency: Option<Currency>) -> bool {
        // As in `US$` and `Swiss francs`.
        const MAX_TOKEN_COUNT: usize = 2;
        let is_checked = match self.kind {
            ColumnKind::Name => false,
            ColumnKind::Unknown => true,
            ColumnKind::Note => currency.is_none() || is_plain_code(value),
            _ => currency.is_none(),
        };
        let tokens = Vec::from_iter(split_tokens(value).take(MAX_TOKEN_COUNT + 1));
        is_checked
            && (1..=MAX_TOKEN_COUNT).contains(&tokens.len())
            && !tokens.iter().any(|token| token.is_number())
            && CurrencyMention::parse_token(&tokens, tokens.len() - 1).is_some_and(|mention| {
                mention.is_unit
                    && currency.is_none_or(|currency| !mention.currencies.contains(&currency))
            })
    }

    /// A negative fraction, or a number with a currency or a percent sign, is an amount under any name.
    fn is_amount(&self, value: &str) -> bool {
        let is_digit = |character: char| character.is_ascii_digit();
        let digits = value.trim_matches(|character| !is_digit(character));
        let is_number = matches!(
            normalize_decimal(digits, None),
            Ok(_) | Err(NumberError::Ambiguous(_))
        );
        if !is_number || !digits.contains(|digit| matches!(digit, '1'..='9')) {
            return false;
        }
        let is_unknown = self.kind == ColumnKind::Unknown;
        match split_affixes(value) {
            ["", "" | ",-" | "." | ","] => {
                let is_text = matches!(self.kind, ColumnKind::Note | ColumnKind::Name);
                let may_be_amount = split_sign(value).0 || (is_text && !self.is_listed);
                (is_unknown && digits != "1") || (digits.contains(['.', ',']) && may_be_amount)
            }
            ["", affix] | [affix, ""] if affix.chars().count() <= 4 => {
                let is_code = find_amount_label(value).is_some_and(|(label, _)| label.len() > 1);
                affix.ends_with(|sign| sign == '%' || is_currency_sign(sign))
                    || matches!(affix, "円" | "元" | "원")
                    || (is_unknown && is_code && !value.contains(&format!("{affix}-")))
            }
            _ => false,
        }
    }
}

/// Recognizes a value that only identifies something: an e-mail address, a URL, a UUID, or a code such as
/// `INV-1001`. A status, a unit and a payment term, as `x1000` and `NET30` are, have fewer significant digits.
pub(super) fn is_code(value: &str) -> bool {
    let digits = String::from_iter(value.chars().filter(char::is_ascii_digit));
    let is_serial_number = value.starts_with(|first: char| first.is_ascii_uppercase())
        && value.ends_with(|last: char| last.is_ascii_digit())
        && value
            .chars()
            .all(|next| next.is_ascii_alphanumeric() || "-_/".contains(next))
        && digits.len() >= 3
        && !matches!(digits.trim_end_matches('0'), "" | "1");
    let is_address = value.contains("://") || (value.contains('@') && value.contains('.'));
    is_serial_number
        || (is_address && !value.contains(char::is_whitespace))
        || value.parse::<uuid::fmt::Hyphenated>().is_ok()
}

/// Recognizes an IBAN by its check digits. A creditor reference, which starts with `RF`, has the same.
fn is_iban(value: &str) -> bool {
    let [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..] = value.as_bytes() else {
        return false;
    };
    let text = value.replace(' ', "");
    let (prefix, account) = text.split_at(4);
    let remainder = account
        .chars()
        .chain(prefix.chars())
        .try_fold(0, |remainder, next| {
            let digit = next.to_digit(36)?;
            Some((remainder * if digit < 10 { 10 } else { 100 } + digit) % 97)
        });
    (15..=34).contains(&text.len()) && !text.starts_with("RF") && remainder == Some(1)
}
