//! Checks that no payment, and no term of one, is in the text that the reader does not interpret:
//! title rows, other columns and the inside of quoted values.

use std::collections::BTreeSet;
use std::io::BufRead;
use std::time::Duration;

use heronfield_protocol::{Currency, Timestamp};

use super::header::Header;
use super::record::RecordReader;
use super::vocabulary::{Words, is_currency_label};
use super::{Column, TableError};
use crate::text::Quoted;
use crate::time::{DateOrder, parse_time};

/// A row that moves or holds money has at least this many numbers: an account and an amount.
const MIN_NUMBER_COUNT: usize = 2;
/// A local time without an offset is read as UTC, and can then be this far in the future.
const MAX_UTC_OFFSET: Duration = Duration::from_secs(14 * 3600);

pub(super) struct IgnoredText {
    separator: u8,
    header_row_number: u64,
    required_indexes: Vec<usize>,
    /// Whether every row holds a date or a UUID, so that a list of integers is not a row.
    has_dated_rows: bool,
    columns: Vec<IgnoredColumn>,
    title_currencies: BTreeSet<Currency>,
}

struct IgnoredColumn {
    field_index: usize,
    name: String,
    /// What the name suggests, if that bears on money.
    topic: Option<&'static str>,
    /// Whether its values are names, which may equal a currency code, as `AMD` does.
    has_names: bool,
    /// Whether it has no name and follows a requested column, whose value may overflow into it.
    may_hold_overflow: bool,
    /// A later value may state when to pay, whatever the language of the name is.
    max_time: Option<Timestamp>,
}

impl IgnoredText {
    pub(super) fn new<const N: usize>(header: &Header<N>, columns: &[Column; N]) -> Self {
        let is_requested = |index| header.field_indexes.contains(&Some(index));
        let has_address =
            (header.names.iter()).any(|name| Words::split_text(name).is_address_part());
        let max_time = (columns.iter().any(|column| column.name == "amount"))
            .then(|| Timestamp::read_clock().saturating_add(MAX_UTC_OFFSET));
        let ignored_columns = (header.names.iter().enumerate())
            .filter(|&(field_index, _)| !is_requested(field_index))
            .map(|(field_index, name)| IgnoredColumn {
                field_index,
                name: match name.as_str() {
                    "" => format!("{} (unnamed)", field_index + 1),
                    name => Quoted(name).to_string(),
                },
                topic: Words::split_text(name).find_column_topic(columns, has_address),
                has_names: Words::split_text(name).is_name_column(),
                may_hold_overflow: name.is_empty()
                    && header.separator == b','
                    && field_index.checked_sub(1).is_some_and(is_requested),
                max_time: max_time.filter(|_| !Words::split_text(name).is_period_column()),
            });
        Self {
            separator: header.separator,
            header_row_number: header.row_number,
            required_indexes: (columns.iter().zip(header.field_indexes))
                .filter_map(|(column, field_index)| field_index.filter(|_| column.is_required))
                .collect(),
            has_dated_rows: columns.iter().any(|column| column.name == "created_at"),
            columns: ignored_columns.collect(),
            title_currencies: BTreeSet::new(),
        }
    }

    /// Returns the currency codes in the title rows.
    pub(super) fn get_title_currencies(&self) -> &BTreeSet<Currency> {
        &self.title_currencies
    }

    /// Checks a row above the header, and collects its currency codes.
    pub(super) fn read_title(
        &mut self,
        record: &RecordReader<impl BufRead>,
        columns: &[Column],
    ) -> Result<(), TableError> {
        let row_number = record.get_row_number();
        // Sorting a sheet together with its header moves rows above the header.
        let values = (self.required_indexes.iter()).map(|&index| record.get_field(index));
        if values.clone().all(|value| !value.is_empty()) && has_numbers_of_row(values) {
            return Err(TableError::DataAboveHeader {
                row_number,
                header_row_number: self.header_row_number,
            });
        }
        let title = Vec::from_iter(record.iterate_fields()).join(&b' ');
        let title = String::from_utf8_lossy(title.trim_ascii());
        let words = Words::split_text(&title);
        self.title_currencies.extend(words.list_currencies());
        words.find_title_topic(columns).map_or(Ok(()), |topic| {
            Err(TableError::UnsupportedTitle {
                row_number,
                title: Quoted(&title).to_string(),
                topic,
            })
        })
    }

    /// Refuses a value with line breaks that has the separators and the numbers of a row. Two stray
    /// quotes make one such value of everything between them.
    pub(super) fn check_quoted_values(
        &self,
        record: &RecordReader<impl BufRead>,
    ) -> Result<(), TableError> {
        if !record.contains_line_break() || !self.has_row_after_first_line(record) {
            return Ok(());
        }
        let contains_row = |value: &&[u8]| {
            let parts = value.split(|byte| *byte == self.separator || is_line_break(byte));
            let field_count = value.split(|byte| *byte == self.separator).count();
            self.required_indexes
                .iter()
                .all(|&index| index < field_count)
                && has_numbers_of_row(parts)
        };
        let mut values = (0..record.get_field_count())
            .map(|index| record.get_field(index))
            .filter(|value| value.iter().any(is_line_break));
        values.find(contains_row).map_or(Ok(()), |value| {
            Err(TableError::RowInsideQuotes {
                row_number: record.get_row_number(),
                value: quote_bytes(value),
            })
        })
    }

    /// Returns whether a later line of `record` could be a row if quotes had no meaning.
    fn has_row_after_first_line(&self, record: &RecordReader<impl BufRead>) -> bool {
        let fields = (0..record.get_field_count()).map(|index| record.get_field(index));
        let text = Vec::from_iter(fields).join(&self.separator);
        text.split(is_line_break).skip(1).any(|line| {
            let mut values = line.split(|byte| *byte == self.separator);
            let field_count = values.clone().count();
            self.required_indexes
                .iter()
                .all(|&index| index < field_count)
                && !(self.has_dated_rows && values.all(is_undated_integer))
        })
    }

    /// Checks the values in the other columns of a data row.
    pub(super) fn check_columns(
        &self,
        record: &RecordReader<impl BufRead>,
        has_currency: bool,
    ) -> Result<(), TableError> {
        let is_present = |column: &&IgnoredColumn| column.field_index < record.get_field_count();
        for column in self.columns.iter().take_while(is_present) {
            let value = record.get_field(column.field_index).trim_ascii();
            let topic = match (value.first(), column.topic) {
                (Some(_), Some(topic)) => topic,
                (Some(b'0'..=b'9'), _) if column.may_hold_overflow => {
                    "the digits after an unquoted comma in the previous column"
                }
                _ if !has_currency && !column.has_names && is_currency_label(value) => "a currency",
                _ if column
                    .max_time
                    .is_some_and(|time| is_time_after(value, time)) =>
                {
                    "when to pay"
                }
                _ => continue,
            };
            return Err(TableError::UnsupportedColumn {
                row_number: record.get_row_number(),
                name: column.name.clone(),
                value: quote_bytes(value),
                topic,
            });
        }
        Ok(())
    }
}

/// Returns whether `value` is a date, and after `time` in every reading. Bare digits are no date here,
/// since an invoice number can look like one.
fn is_time_after(value: &[u8], time: Timestamp) -> bool {
    let mut numbers = value.split(|byte| !byte.is_ascii_digit());
    if !numbers.any(|number| matches!(number, [b'2', _, _, _])) {
        return false;
    }
    let text = String::from_utf8_lossy(value);
    let readings =
        [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| parse_time(&text, Some(order)));
    readings.into_iter().flatten().min() > Some(time)
}

/// Returns whether `value` has only digits, and is not a date such as `20261215`.
fn is_undated_integer(value: &[u8]) -> bool {
    let value = value.trim_ascii();
    value.iter().all(u8::is_ascii_digit)
        && parse_time(&String::from_utf8_lossy(value), None).is_err()
}

fn is_line_break(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

fn has_numbers_of_row<'a>(values: impl Iterator<Item = &'a [u8]>) -> bool {
    let is_number = |value: &&[u8]| {
        value.iter().any(u8::is_ascii_digit) && !value.iter().any(u8::is_ascii_alphabetic)
    };
    values.filter(is_number).count() >= MIN_NUMBER_COUNT
}

fn quote_bytes(value: &[u8]) -> String {
    Quoted(&String::from_utf8_lossy(value)).to_string()
}
