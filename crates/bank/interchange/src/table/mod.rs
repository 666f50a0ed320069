//! A streaming reader for CSV tables as spreadsheets save them.
//!
//! The header is the first row that names every required column. Empty rows, plain titles and
//! descriptive columns are ignored. In a table of money, a column that is not known to be descriptive is refused.
//! Column names match regardless of case, spaces and punctuation.
//!
//! The separator is whichever of `,`, `;`, tab and `|` yields a header. Row numbers are those that
//! a spreadsheet displays. A value that has two plausible readings, or may be truncated, is refused.
//!
//! ```
//! use heronfield_interchange::table::{Column, TableOptions, TableReader};
//!
//! const COLUMNS: [Column; 2] = [Column::new_required("account_id"), Column::new_optional("note")];
//! let text = "Accounts, January\n\nNote;Account ID\nfirst;7\n";
//! let mut reader = TableReader::new(text.as_bytes(), COLUMNS, TableOptions::default())?;
//! while let Some([account_id, note]) = reader.read_row()? {
//!     assert_eq!((account_id.parse_u64()?, note.text), (7, "first"));
//! }
//! # Ok::<(), heronfield_interchange::table::TableError>(())
//! ```

mod amount_notation;
mod cell;
mod currency_labels;
mod currency_mentions;
mod descriptive_names;
mod error;
mod flags;
mod header;
mod ignored_text;
mod number;
mod other_columns;
mod record;
mod scale;
mod split_amount;
mod split_text;
#[cfg(test)]
mod tests;
mod titles;
mod vocabulary;

use std::fs::File;
use std::io::{BufReader, Chain, Cursor, Read};
use std::path::Path;

use amount_notation::AmountNotation;
pub use cell::Cell;
pub(crate) use cell::{DEFAULT_DECIMAL_PLACES, TRUNCATION_REASON};
pub(crate) use currency_mentions::CurrencyMention;
use encoding_rs_io::DecodeReaderBytes;
pub use error::TableError;
pub(crate) use flags::{is_day_prefix, is_listed, is_scheduling_word};
use header::Header;
use heronfield_protocol::{Currency, Timestamp};
use ignored_text::IgnoredText;
pub use number::{DecimalSeparator, is_digits};
pub(crate) use number::{is_leading_group, remove_trailing_zeros};
use other_columns::OtherColumns;
use record::RecordReader;
use split_text::SplitTextChecker;
use titles::Titles;
pub(crate) use titles::{has_subject, is_subject_word};

use crate::text::{Encoding, decode_text};
use crate::time::DateOrder;
use crate::time::shapes::FutureDateFinder;

/// The header must end within this many bytes of the start of the text.
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
const READ_BUFFER_BYTES: usize = 256 * 1024;

/// A column to find by name.
#[derive(Clone, Copy, Debug)]
pub struct Column {
    name: &'static str,
    is_required: bool,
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
}

/// The user's statements about a file that is otherwise ambiguous.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableOptions {
    /// The encoding of a file without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Resolves amounts such as `1,250`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// Resolves dates such as `03/04/2027`.
    pub date_order: Option<DateOrder>,
}

type DecodedInput<R> = BufReader<Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>>;

/// A value as it reads at face value, and the reason to refuse it, if there is one.
pub(crate) type Checked<T> = (T, Result<(), TableError>);

/// Reads the `N` requested columns of each data row, without allocating per row.
pub struct TableReader<R, const N: usize> {
    records: RecordReader<DecodedInput<R>>,
    columns: [Column; N],
    header: Header<N>,
    ignored_text: IgnoredText,
    titles: Titles,
    last_field_notation: AmountNotation,
    other_columns: OtherColumns,
    split_text_checker: SplitTextChecker,
    /// The currency in the name of an amount column. It is the default of the column `currency`.
    header_currency: Option<Currency>,
    /// The fewest fields in a row so far, at most `named_field_count`.
    min_field_count: usize,
    /// The number of fields in the header up to its last name.
    named_field_count: usize,
    options: TableOptions,
}

impl<const N: usize> TableReader<File, N> {
    /// Opens `path` with the default options. Errors do not name the path; the caller adds it.
    pub fn open_file(path: &Path, columns: [Column; N]) -> Result<Self, TableError> {
        Self::new(File::open(path)?, columns, TableOptions::default())
    }
}

impl<R: Read, const N: usize> TableReader<R, N> {
    /// Reads `input` up to the end of the header.
    pub fn new(input: R, columns: [Column; N], options: TableOptions) -> Result<Self, TableError> {
        let (reader, check) = Self::open_leniently(input, columns, options)?;
        check.map(|()| reader)
    }

    /// Like [`Self::new`], but also returns a reader if the titles or the header are ambiguous.
    pub(crate) fn open_leniently(
        input: R,
        columns: [Column; N],
        options: TableOptions,
    ) -> Result<Checked<Self>, TableError> {
        let mut decoder = decode_text(input, options.encoding);
        let mut prefix = Vec::new();
        (&mut decoder)
            .take(HEADER_SEARCH_BYTES)
            .read_to_end(&mut prefix)?;
        let header = Header::find_in_text(&prefix, &columns)?;

        let text = BufReader::with_capacity(READ_BUFFER_BYTES, Cursor::new(prefix).chain(decoder));
        let mut records = RecordReader::new(text, header.separator);
        let ignored_text = IgnoredText::new(&header, &columns);
        let date_finder = columns
            .iter()
            .any(|column| column.name == "amount")
            .then(|| FutureDateFinder::new(Timestamp::read_clock(), options.date_order));
        let (mut titles, mut check) = (Titles::new(date_finder), Ok(()));
        while records.get_row_number() < header.row_number && records.read_record()? {
            check = check.and(ignored_text.check_quoted_values(&records));
            if records.get_row_number() < header.row_number {
                check = check
                    .and(ignored_text.check_title_row(&records))
                    .and(titles.read_title(&records, &columns));
            }
        }
        check = check.and(header.check_names());
        let last_named_index = header.names.iter().rposition(|name| !name.is_empty());
        let named_field_count = last_named_index.map_or(0, |index| index + 1);
        let reader = Self {
            records,
            titles,
            last_field_notation: AmountNotation::default(),
            other_columns: OtherColumns::new(&header, &columns, date_finder),
            split_text_checker: SplitTextChecker::default(),
            columns,
            header_currency: header
                .units
                .iter()
                .find_map(|unit| vocabulary::find_unit_currency(unit)),
            header,
            ignored_text,
            min_field_count: named_field_count,
            named_field_count,
            options,
        };
        Ok((reader, check))
    }

    /// Returns the currencies that the rows above the header name. They may apply to any amount that
    /// has no currency.
    pub(crate) fn get_title_currencies(&self) -> &[CurrencyMention] {
        self.titles.get_currencies()
    }

    /// Returns whether the currency is read from a column such as `Ccy`, which release 0.1 ignored.
    pub(crate) fn has_currency_synonym(&self) -> bool {
        self.columns
            .iter()
            .zip(self.header.field_indexes)
            .any(|(column, index)| {
                column.name == "currency"
                    && index.is_some_and(|index| {
                        !self.header.names[index].eq_ignore_ascii_case(column.name)
                    })
            })
    }

    /// Returns the cells of the next non-empty row in the order of the requested columns, or
    /// `None` at the end. Reading may continue after an error for which
    /// [`TableError::is_confined_to_row`] holds.
    pub fn read_row(&mut self) -> Result<Option<[Cell<'_>; N]>, TableError> {
        if !self.advance_to_row()? {
            return Ok(None);
        }
        let (cells, check) = self.read_cells_leniently()?;
        check.map(|()| Some(cells))
    }

    /// Advances to the next non-empty row. Returns `false` at the end of the input.
    pub(crate) fn advance_to_row(&mut self) -> Result<bool, TableError> {
        while self.records.read_record()? {
            if !self.records.is_blank() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the cells of the current row, even if the row is ambiguous.
    pub(crate) fn read_cells_leniently(&mut self) -> Result<Checked<[Cell<'_>; N]>, TableError> {
        let check = self.ignored_text.check_quoted_values(&self.records);
        let (open_field_index, check) = match self.check_field_count() {
            Ok(index) => (index, check),
            Err(error) => (None, check.and(Err(error))),
        };
        let last_field = self
            .records
            .get_field(self.min_field_count.saturating_sub(1));
        let has_known_notation = self.last_field_notation.add_value(last_field);
        let mut cells = std::array::from_fn(|index| Cell {
            text: "",
            row_number: self.records.get_row_number(),
            column_name: self.columns[index].name,
            unit: &self.header.units[index],
            may_be_truncated: false,
            is_unterminated: false,
            is_ascii: true,
            separator: self.header.separator,
            options: &self.options,
        });
        for (cell, field_index) in cells.iter_mut().zip(self.header.field_indexes) {
            if let Some(index) = field_index {
                cell.set_text(self.records.get_field(index))?;
                cell.may_be_truncated = field_index == open_field_index;
                cell.is_unterminated =
                    cell.may_be_truncated && !self.records.has_terminator() && !has_known_notation;
            }
        }
        let misquoted_indexes = self.records.list_misquoted_fields(self.header.separator);
        let misquoted = cells
            .iter()
            .zip(self.header.field_indexes)
            .find(|(_, index)| index.is_some_and(|index| misquoted_indexes.contains(&index)));
        let check = check.and(misquoted.map_or(Ok(()), |(cell, _)| {
            Err(cell.create_error(
                "has text after its closing quote; remove the stray quote, or double it and quote the value",
            ))
        }));
        let (mut currency, mut title_check) = (None, Ok(()));
        if let Some(cell) = cells.iter_mut().find(|cell| cell.column_name == "currency") {
            if let ("", Some(currency)) = (cell.text, &self.header_currency) {
                cell.text = currency.as_str();
            }
            currency = cell.text.parse().ok();
            title_check = currency.map_or(Ok(()), |currency| {
                self.titles.check_currency(*cell, currency)
            });
        }
        let check = check
            .and_then(|()| self.other_columns.check_values(&self.records, currency))
            .and_then(|()| {
                let field_indexes = &self.header.field_indexes;
                split_amount::check_amounts(&self.records, &cells, field_indexes, currency)?;
                self.split_text_checker.check_row(
                    &self.records,
                    &cells,
                    field_indexes,
                    &self.other_columns,
                    self.min_field_count,
                )
            })
            .and(title_check);
        Ok((cells, check))
    }

    /// Returns the index of the last field if the layout does not show that it is complete.
    fn check_field_count(&mut self) -> Result<Option<usize>, TableError> {
        let record = &self.records;
        let (row_number, field_count) = (record.get_row_number(), record.get_field_count());
        let header_field_count = self.header.names.len();
        // An unquoted separator inside a value shifts every later value into the wrong column.
        if field_count > header_field_count {
            return Err(TableError::TooManyFields {
                row_number,
                field_count,
                header_field_count,
                separator: char::from(self.header.separator),
            });
        }
        let is_full_row = record.has_terminator() && field_count >= self.named_field_count;
        if is_full_row || !vocabulary::has_amounts(&self.columns) {
            return Ok(None);
        }
        if !record.has_terminator() && field_count < self.min_field_count {
            return Err(TableError::TruncatedRow {
                row_number,
                field_count,
                header_field_count,
            });
        }
        self.min_field_count = self.min_field_count.min(field_count);
        Ok((!record.ends_with_quote()).then(|| field_count - 1))
    }
}
