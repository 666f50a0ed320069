//! Checks that the columns that the reader does not interpret state no term of a payment.
//!
//! A column is refused if its name suggests such a term, or if a value has the shape of one: a future
//! date, a flag, a status, an amount or a currency.

use std::io::BufRead;

use heronfield_protocol::Currency;

use super::currency_labels::{find_amount_label, split_affixes};
use super::currency_mentions::CurrencyMention;
use super::flags::{FlagShape, STATUS_TOPIC, classify_flag, is_status};
use super::header::Header;
use super::ignored_text::decode_ignored_value;
use super::number::{NumberError, normalize_decimal, split_sign};
use super::record::RecordReader;
use super::vocabulary::{AMOUNT_TOPIC, CURRENCY_TOPIC, DATE_TOPIC, Words, has_amounts};
use super::{Column, TableError};
use crate::text::{Quoted, is_currency_sign, split_tokens};
use crate::time::shapes::{DateContext, FutureDateFinder};

pub(super) struct OtherColumns(Vec<OtherColumn>);

/// What the name of a column says about its values.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ColumnKind {
    /// People or organizations, whose names may equal a currency code, as `AMD` does.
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
    /// Whether the table holds money, so that the shape of a value matters.
    has_amounts: bool,
    /// Whether it has no name and follows a requested column, whose value may overflow into it.
    may_hold_overflow: bool,
    /// Absent if the dates of this column cannot state when to pay.
    date_finder: Option<FutureDateFinder>,
    /// The row number and the text of the first value, while all values are short flags.
    first_flag: Option<(u64, String)>,
    has_other_values: bool,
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
                has_amounts: has_amounts(columns),
                may_hold_overflow: name.is_empty()
                    && header.separator == b','
                    && field_index.checked_sub(1).is_some_and(is_requested),
                date_finder: date_finder.filter(|_| !words.is_period_column()),
                first_flag: None,
                has_other_values: false,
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
            column.record_flag(row_number, &value);
            column.last_value = (bytes.to_vec(), currency);
        }
        Ok(())
    }

    /// Refuses a column whose values are all flags such as `0` and `1`. Among other values they are
    /// counts or codes.
    pub(super) fn check_flag_columns(&self) -> Result<(), TableError> {
        self.0
            .iter()
            .try_for_each(|column| match &column.first_flag {
                Some((row_number, value)) => {
                    Err(column.create_error(*row_number, value, STATUS_TOPIC))
                }
                None => Ok(()),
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
        } else if words.is_identifier_column() {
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
        } else if !self.has_amounts {
            None
        } else if self.is_other_currency(value, currency) {
            Some(CURRENCY_TOPIC)
        } else if (self.date_finder)
            .is_some_and(|finder| finder.contains_future_date(value, date_context))
        {
            Some(DATE_TOPIC)
        } else if self.is_flag_or_status(value) {
            Some(STATUS_TOPIC)
        } else {
            self.is_amount(value).then_some(AMOUNT_TOPIC)
        }
    }

    fn is_other_currency(&self, value: &str, currency: Option<Currency>) -> bool {
        // As in `US$` and `Swiss francs`.
        const MAX_TOKEN_COUNT: usize = 2;
        let tokens = Vec::from_iter(split_tokens(value).take(MAX_TOKEN_COUNT + 1));
        let is_checked = match currency {
            Some(_) => self.kind == ColumnKind::Unknown,
            None => self.kind != ColumnKind::Name,
        };
        is_checked
            && (1..=MAX_TOKEN_COUNT).contains(&tokens.len())
            && !tokens.iter().any(|token| token.is_number())
            && CurrencyMention::parse_token(&tokens, tokens.len() - 1).is_some_and(|mention| {
                currency.is_none_or(|currency| !mention.currencies.contains(&currency))
            })
    }

    fn is_flag_or_status(&self, value: &str) -> bool {
        let is_flag = match classify_flag(value) {
            Some(FlagShape::Boolean) => !matches!(self.kind, ColumnKind::Name | ColumnKind::Text),
            Some(FlagShape::Mark) => self.kind == ColumnKind::Unknown,
            _ => false,
        };
        // `Void Ltd` is a name.
        let may_be_status = value.contains(char::is_alphabetic)
            && (self.kind != ColumnKind::Name || !value.contains(' '));
        is_flag || (may_be_status && is_status(&Words::split_text(value)))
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

    fn record_flag(&mut self, row_number: u64, value: &str) {
        self.has_other_values |=
            self.kind != ColumnKind::Unknown || !self.has_amounts || classify_flag(value).is_none();
        if self.has_other_values {
            self.first_flag = None;
        } else {
            self.first_flag
                .get_or_insert_with(|| (row_number, value.to_owned()));
        }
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
