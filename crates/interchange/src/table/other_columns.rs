//! Checks that the columns that the reader does not interpret state no term of a payment.
//!
//! A column is refused if its name suggests such a term, or if a value has the shape of one: a future
//! date, a flag, a status, an amount or a currency.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::column_profile::ColumnProfile;
use super::currency_labels::{find_amount_label, split_affixes};
use super::currency_mentions::{CurrencyMention, is_plain_code};
use super::flags::{
    FlagShape, STATUS_TOPIC, classify_flag, has_status_beside_name, has_status_clause,
    is_homograph, is_listed, is_status,
};
use super::header::Header;
use super::ignored_text::decode_ignored_value;
use super::number::{NumberError, normalize_decimal, split_sign};
use super::record::RecordReader;
use super::scale::states_scale;
use super::vocabulary::{
    AMOUNT_TOPIC, CURRENCY_TOPIC, DATE_TOPIC, DIRECTION_TERMS, DIRECTION_TOPIC, PARTY_TOPIC, Words,
    has_amounts,
};
use super::{Column, TableError};
use crate::text::{Quoted, is_currency_sign, split_tokens};
use crate::time::shapes::{DateContext, FutureDateFinder, is_whole_period};

pub(super) struct OtherColumns(Vec<OtherColumn>);

/// What the name of a column says about its values.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnKind {
    /// People, organizations, places or their attributes, which may equal any term, as `AMD` and `Held` do.
    Name,
    Text,
    Identifier,
    Date,
    Unknown,
}

struct OtherColumn {
    field_index: usize,
    name: String,
    /// What the name suggests, if that bears on money.
    topic: Option<&'static str>,
    kind: ColumnKind,
    /// Whether its name admits periods, such as `1` and `Jan 27`.
    has_periods: bool,
    /// Whether its name admits the codes of countries or languages, such as `NO`.
    has_locales: bool,
    /// Whether the table holds money, so that the shape of a value matters.
    has_amounts: bool,
    /// Whether it has no name and follows a requested column, whose value may overflow into it.
    may_hold_overflow: bool,
    /// Absent if the dates of this column cannot state when to pay.
    date_finder: Option<FutureDateFinder>,
    has_payments: bool,
    profile: ColumnProfile,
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
        let has_address =
            (header.names.iter()).any(|name| Words::split_text(name).is_address_part());
        let build_column = |(field_index, name): (usize, &String)| {
            let words = Words::split_text(name);
            let kind = ColumnKind::classify_name(name, &words);
            let has_unit = kind == ColumnKind::Unknown && has_amounts(columns) && has_unit(name);
            OtherColumn {
                field_index,
                name: match name.as_str() {
                    "" => format!("{} (unnamed)", field_index + 1),
                    name => Quoted(name).to_string(),
                },
                topic: (words.find_column_topic(columns, has_address))
                    .or(has_unit.then_some(AMOUNT_TOPIC)),
                kind,
                has_periods: words.has_period_suffix(),
                has_locales: words.is_locale_column(),
                has_amounts: has_amounts(columns),
                may_hold_overflow: name.is_empty()
                    && header.separator == b','
                    && field_index.checked_sub(1).is_some_and(is_requested),
                date_finder: date_finder.filter(|_| !words.is_period_column()),
                has_payments: date_finder.is_some(),
                profile: ColumnProfile::default(),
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
                return Err(column.create_error(row_number, &value, topic));
            }
            column.record_value(row_number, &value);
            column.last_value = (bytes.to_vec(), currency);
        }
        Ok(())
    }

    /// Refuses a value such as `1` or `N`, unless its column shows that it is a count or a code.
    pub(super) fn check_flag_columns(&self) -> Result<(), TableError> {
        self.0.iter().try_for_each(|column| {
            (column.profile.find_unexplained_value()).map_or(Ok(()), |value| {
                Err(column.create_error(value.row_number, &value.text, value.topic))
            })
        })
    }
}

impl ColumnKind {
    fn classify_name(name: &str, words: &Words) -> Self {
        if name.trim_end().ends_with(['?', '？']) {
            Self::Unknown
        } else if words.is_name_column() {
            Self::Name
        } else if words.is_text_column() {
            Self::Text
        } else if words.is_identifier_column() && !words.has_period_suffix() {
            Self::Identifier
        } else if words.is_date_column() {
            Self::Date
        } else {
            Self::Unknown
        }
    }
}

impl OtherColumn {
    fn find_topic(&self, value: &str, currency: Option<Currency>) -> Option<&'static str> {
        let date_context = match self.kind {
            ColumnKind::Identifier => DateContext::Identifier,
            ColumnKind::Date => DateContext::Date,
            _ => DateContext::Value,
        };
        if self.topic.is_some() {
            self.topic
        } else if self.may_hold_overflow && value.starts_with(|next: char| next.is_ascii_digit()) {
            Some("the digits after an unquoted comma in the previous column")
        } else if !self.has_amounts || self.is_period(value) {
            None
        } else if self.is_other_currency(value, currency) {
            Some(CURRENCY_TOPIC)
        } else if (self.date_finder)
            .is_some_and(|finder| finder.contains_future_date(value, date_context))
        {
            Some(DATE_TOPIC)
        } else if self.is_flag_or_status(value) {
            Some(STATUS_TOPIC)
        } else if self.is_amount(value) {
            Some(AMOUNT_TOPIC)
        } else if self.has_payments && is_iban(value) {
            Some(PARTY_TOPIC)
        } else {
            self.find_term_topic(value)
        }
    }

    fn is_period(&self, value: &str) -> bool {
        self.has_periods && is_whole_period(value)
    }

    /// Recognizes a short value that would be a scale or a direction in a title.
    fn find_term_topic(&self, value: &str) -> Option<&'static str> {
        const MAX_TOKEN_COUNT: usize = 3;
        let is_checked = matches!(self.kind, ColumnKind::Unknown | ColumnKind::Identifier);
        if !is_checked || !value.contains(|next: char| !next.is_ascii_digit()) {
            return None;
        }
        let tokens = Vec::from_iter(split_tokens(value).take(MAX_TOKEN_COUNT + 1));
        // Codes such as `INV-000` are the most common values.
        let is_code = tokens.iter().any(|token| {
            token.is_number() && (token.gap == "-" || token.text.contains(|digit| digit > '1'))
        });
        if tokens.len() > MAX_TOKEN_COUNT || is_code {
            return None;
        }
        let words = Words::split_text(value);
        if self.kind == ColumnKind::Unknown && states_scale(&tokens, &words) {
            Some(AMOUNT_TOPIC)
        } else {
            (self.has_payments && words.contains_any(DIRECTION_TERMS)).then_some(DIRECTION_TOPIC)
        }
    }

    fn is_other_currency(&self, value: &str, currency: Option<Currency>) -> bool {
        // As in `US$` and `Swiss francs`.
        const MAX_TOKEN_COUNT: usize = 2;
        let tokens = Vec::from_iter(split_tokens(value).take(MAX_TOKEN_COUNT + 1));
        let is_checked = match self.kind {
            ColumnKind::Name => false,
            ColumnKind::Unknown => true,
            _ => currency.is_none() || is_plain_code(value),
        };
        is_checked
            && (1..=MAX_TOKEN_COUNT).contains(&tokens.len())
            && !tokens.iter().any(|token| token.is_number())
            && CurrencyMention::parse_token(&tokens, tokens.len() - 1).is_some_and(|mention| {
                mention.is_unit
                    && currency.is_none_or(|currency| !mention.currencies.contains(&currency))
            })
    }

    fn is_flag_or_status(&self, value: &str) -> bool {
        let is_flag = match classify_flag(value) {
            // The last word of `Released by branch` says little about its values.
            Some(FlagShape::Boolean | FlagShape::Mark) if self.kind == ColumnKind::Name => {
                self.name.contains([' ', '_'])
                    && !self.has_locales
                    && !Words::split_text(&self.name).ends_with_any("*name by")
            }
            Some(FlagShape::Boolean) => self.kind != ColumnKind::Text,
            Some(FlagShape::Mark) => self.kind == ColumnKind::Unknown,
            _ => false,
        };
        if is_homograph(value) || !value.contains(char::is_alphabetic) {
            return is_flag && !is_homograph(value);
        }
        is_flag
            || match self.kind {
                ColumnKind::Name => has_status_beside_name(value),
                _ => is_status(&Words::split_text(value)) || has_status_clause(value),
            }
    }

    /// A negative fraction, or a number with a currency or a percent sign, is an amount under any name. Under an unknown name,
    /// so is one with decimals, groups or a minus sign.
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
                // Data frame libraries write the integer 7 as `7.0`.
                let has_marks = digits.trim_end_matches(".0").contains(['.', ',']);
                let is_negative = split_sign(value).0;
                (has_marks && is_negative) || (is_unknown && (has_marks || is_negative))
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

    fn record_value(&mut self, row_number: u64, value: &str) {
        /// A serial number further ahead is more likely to be any number.
        const MAX_FUTURE_DAYS: i32 = 180;
        const MAX_PAST_DAYS: i32 = 800;
        if !self.has_amounts || (self.kind == ColumnKind::Name && self.has_locales) {
            return;
        }
        if self.is_period(value) {
            return self.profile.add_value(row_number, value, None);
        }
        if self.kind == ColumnKind::Name {
            // `F` and `1` may be attributes, but they explain no other flag.
            let topic = match classify_flag(value) {
                None => None,
                Some(FlagShape::Short) if !is_listed("0 n no", &value.to_lowercase()) => return,
                Some(shape) if shape == FlagShape::Mark || is_homograph(value) => return,
                Some(_) => Some(STATUS_TOPIC),
            };
            return self.profile.add_value(row_number, value, topic);
        }
        let is_unknown = self.kind == ColumnKind::Unknown;
        let day_count = (self.date_finder.filter(|_| is_unknown))
            .and_then(|finder| finder.count_days_to_serial_number(value));
        let topic = match day_count {
            Some(1..=MAX_FUTURE_DAYS) => Some(DATE_TOPIC),
            Some(day_count) if (-MAX_PAST_DAYS..=0).contains(&day_count) => return,
            _ => match classify_flag(value) {
                Some(_) if is_unknown => Some(STATUS_TOPIC),
                Some(_) if self.kind == ColumnKind::Text => None,
                _ => (is_homograph(value) || ["Y", "N"].contains(&value)).then_some(STATUS_TOPIC),
            },
        };
        self.profile.add_value(row_number, value, topic);
    }

    fn create_error(&self, row_number: u64, value: &str, topic: &'static str) -> TableError {
        TableError::UnsupportedColumn {
            row_number,
            name: self.name.clone(),
            value: Quoted(value).to_string(),
            topic,
        }
    }
}

/// Returns whether a column name ends in a unit, as `Abzug (EUR)` and `Skonto %` do.
fn has_unit(name: &str) -> bool {
    let tokens = Vec::from_iter(split_tokens(name));
    name.contains('%')
        || (tokens.len().checked_sub(1))
            .is_some_and(|index| CurrencyMention::parse_token(&tokens, index).is_some())
}

/// Recognizes an IBAN by its check digits. A creditor reference, which starts with `RF`, has the same.
fn is_iban(value: &str) -> bool {
    let [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..] = value.as_bytes() else {
        return false;
    };
    let text = value.replace(' ', "");
    let (prefix, account) = text.split_at(4);
    let remainder = (account.chars().chain(prefix.chars())).try_fold(0, |remainder, next| {
        let digit = next.to_digit(36)?;
        Some((remainder * if digit < 10 { 10 } else { 100 } + digit) % 97)
    });
    (15..=34).contains(&text.len()) && !text.starts_with("RF") && remainder == Some(1)
}
