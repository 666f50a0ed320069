//! Checks that no payment is in the text that the reader does not interpret: title rows and the inside
//! of quoted values.

use std::io::BufRead;

use super::header::Header;
use super::record::RecordReader;
use super::{Column, TableError};
use crate::text::Quoted;
use crate::time::parse_time;

/// A row that moves or holds money has at least this many numbers: an account and an amount.
const MIN_NUMBER_COUNT: usize = 2;

pub(super) struct HiddenRowChecker {
    separator: u8,
    header_row_number: u64,
    required_indexes: Vec<usize>,
    /// Whether every row holds a date or a UUID, so that a list of integers is not a row.
    has_dated_rows: bool,
}

impl HiddenRowChecker {
    pub(super) fn new<const N: usize>(header: &Header<N>, columns: &[Column; N]) -> Self {
        Self {
            separator: header.separator,
            header_row_number: header.row_number,
            required_indexes: columns
                .iter()
                .zip(header.field_indexes)
                .filter_map(|(column, field_index)| field_index.filter(|_| column.is_required))
                .collect(),
            has_dated_rows: columns.iter().any(|column| column.name == "created_at"),
        }
    }

    /// Refuses data above the header, as sorting a sheet together with its header leaves it.
    pub(super) fn check_title_row(
        &self,
        record: &RecordReader<impl BufRead>,
    ) -> Result<(), TableError> {
        let values = self
            .required_indexes
            .iter()
            .map(|&index| record.get_field(index));
        if values.clone().all(|value| !value.is_empty()) && has_numbers_of_row(values) {
            return Err(TableError::DataAboveHeader {
                row_number: record.get_row_number(),
                header_row_number: self.header_row_number,
            });
        }
        Ok(())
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
