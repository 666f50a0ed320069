//! Splits text into records and numbers them as a spreadsheet does.
//!
//! This drives `csv_core` directly because `csv::Reader` does not count empty lines, has no limit
//! on the record size, and accepts an unclosed quote, which silently discards every later row.

use std::io::{self, BufRead};

use csv_core::{ReadRecordResult, Reader, ReaderBuilder};

use super::TableError;

const MAX_ROW_BYTES: usize = 64 * 1024;
/// The column count of an Excel worksheet.
const MAX_FIELD_COUNT: usize = 16_384;

pub(super) struct RecordReader<R> {
    input: R,
    parser: Reader,
    field_bytes: Vec<u8>,
    field_ends: Vec<usize>,
    /// The record as it is written, with its quotes.
    source_bytes: Vec<u8>,
    field_count: usize,
    row_number: u64,
    is_after_carriage_return: bool,
    has_terminator: bool,
    ends_with_quote: bool,
}

impl<R: BufRead> RecordReader<R> {
    pub(super) fn new(input: R, separator: u8) -> Self {
        Self {
            input,
            parser: ReaderBuilder::new().delimiter(separator).build(),
            field_bytes: vec![0; MAX_ROW_BYTES],
            field_ends: vec![0; MAX_FIELD_COUNT],
            source_bytes: Vec::new(),
            field_count: 0,
            row_number: 0,
            is_after_carriage_return: false,
            has_terminator: false,
            ends_with_quote: false,
        }
    }

    /// Advances to the next record. Returns `false` at the end of the input.
    pub(super) fn read_record(&mut self) -> Result<bool, TableError> {
        if !self.skip_empty_lines()? {
            return Ok(false);
        }
        self.row_number += 1;
        self.field_count = 0;
        self.source_bytes.clear();
        let row_number = self.row_number;
        let mut byte_count = 0;
        loop {
            let buffer = self.input.fill_buf()?;
            let is_at_end = buffer.is_empty();
            // A final line feed ends the record unless a quote is open.
            let input = if is_at_end { b"\n" } else { buffer };
            let (result, read_count, written_count, field_count) = self.parser.read_record(
                input,
                &mut self.field_bytes[byte_count..],
                &mut self.field_ends[self.field_count..],
            );
            self.source_bytes.extend_from_slice(&input[..read_count]);
            byte_count += written_count;
            self.field_count += field_count;
            self.is_after_carriage_return = input[..read_count].last() == Some(&b'\r');
            self.has_terminator = !is_at_end;
            if let Some(&last_byte) = input[..read_count].trim_ascii_end().last() {
                self.ends_with_quote = last_byte == b'"';
            }
            if !is_at_end {
                self.input.consume(read_count);
            }
            match result {
                ReadRecordResult::Record => return Ok(true),
                ReadRecordResult::InputEmpty if !is_at_end => {}
                ReadRecordResult::InputEmpty | ReadRecordResult::End => {
                    return Err(TableError::UnclosedQuote { row_number });
                }
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(TableError::RowTooLong {
                        row_number,
                        max_bytes: MAX_ROW_BYTES,
                        max_field_count: MAX_FIELD_COUNT,
                    });
                }
            }
        }
    }

    /// Consumes and counts line terminators. Returns `false` at the end of the input.
    fn skip_empty_lines(&mut self) -> io::Result<bool> {
        loop {
            let byte = match self.input.fill_buf()?.first() {
                None => return Ok(false),
                Some(&byte @ (b'\r' | b'\n')) => byte,
                Some(_) => return Ok(true),
            };
            if !(byte == b'\n' && self.is_after_carriage_return) {
                self.row_number += 1;
            }
            self.is_after_carriage_return = byte == b'\r';
            self.input.consume(1);
        }
    }

    /// The 1-based number of the current record, empty lines included.
    pub(super) fn get_row_number(&self) -> u64 {
        self.row_number
    }

    pub(super) fn get_field_count(&self) -> usize {
        self.field_count
    }

    /// Returns the unquoted bytes of a field. Fields past the end of a short record are empty.
    pub(super) fn get_field(&self, index: usize) -> &[u8] {
        if index >= self.field_count {
            return &[];
        }
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.field_ends[previous]);
        &self.field_bytes[start..self.field_ends[index]]
    }

    /// Returns the fields without surrounding ASCII white space.
    pub(super) fn iterate_fields(
        &self,
    ) -> impl DoubleEndedIterator<Item = &[u8]> + ExactSizeIterator {
        (0..self.field_count).map(|index| self.get_field(index).trim_ascii())
    }

    /// Whether every field holds only white space.
    pub(super) fn is_blank(&self) -> bool {
        self.iterate_fields().all(<[u8]>::is_empty)
    }

    /// Whether any field contains a line break.
    pub(super) fn contains_line_break(&self) -> bool {
        let byte_count = self.field_ends[..self.field_count].last().copied();
        let bytes = &self.field_bytes[..byte_count.unwrap_or(0)];
        bytes.contains(&b'\n') || bytes.contains(&b'\r')
    }

    /// Returns the indexes of the fields in which text follows the closing quote, as in `"12"50`. The
    /// parser joins both parts.
    pub(super) fn list_misquoted_fields(&self, separator: u8) -> Vec<usize> {
        self.filter_quoted_fields(separator, |suffix| !suffix.trim_ascii().is_empty())
    }

    /// Returns the indexes of the fields that start with a quote, in ascending order.
    pub(super) fn list_quoted_fields(&self, separator: u8) -> Vec<usize> {
        self.filter_quoted_fields(separator, |_| true)
    }

    /// `predicate` receives the text after the closing quote of each quoted field.
    fn filter_quoted_fields(&self, separator: u8, predicate: fn(&[u8]) -> bool) -> Vec<usize> {
        let mut indexes = Vec::new();
        if !self.source_bytes.contains(&b'"') {
            return indexes;
        }
        let mut rest = self.source_bytes.as_slice();
        for index in 0..self.field_count {
            let is_quoted = rest.starts_with(b"\"");
            // A doubled quote ends one quoted part and starts the next.
            while let [b'"', content @ ..] = rest {
                let length = content.iter().position(|&byte| byte == b'"');
                rest = length.map_or(&[], |length| &content[length + 1..]);
            }
            let length = rest.iter().position(|&byte| byte == separator);
            let (text, next) = rest.split_at(length.unwrap_or(rest.len()));
            if is_quoted && predicate(text) {
                indexes.push(index);
            }
            rest = next.get(1..).unwrap_or_default();
        }
        indexes
    }

    /// Whether a line break follows the record.
    pub(super) fn has_terminator(&self) -> bool {
        self.has_terminator
    }

    /// Whether a quote closes the last field.
    pub(super) fn ends_with_quote(&self) -> bool {
        self.ends_with_quote
    }
}
