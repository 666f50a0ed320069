//! A streaming reader for CSV tables as spreadsheets save them.
//!
//! The header is the first row that names every required column. Empty rows and empty columns are skipped. A title or
//! another filled column refuses the table, unless the options [ignore](IgnoredText) it.
//! Column names match regardless of case, spaces and punctuation.
//!
//! The separator is whichever of `,`, `;`, tab and `|` yields a header. Row numbers are those that
//! a spreadsheet displays. A value that has two plausible readings, or may be truncated, is refused.
//!
//! ```
//! use heronfield_formats::table::{Column, TableOptions, TableReader};
//!
//! const COLUMNS: [Column; 2] = [Column::new_required("account_id"), Column::new_optional("note")];
//! let text = "\nNote;Account ID\nfirst;7\n";
//! let mut reader = TableReader::new(text.as_bytes(), COLUMNS, TableOptions::default())?;
//! while let Some([account_id, note]) = reader.read_row()? {
//!     assert_eq!((account_id.parse_u64()?, note.text), (7, "first"));
//! }
//! # Ok::<(), heronfield_formats::table::TableError>(())
//! ```

mod cell;
mod column;
mod currency_labels;
mod error;
mod header;
mod hidden_rows;
mod number;
mod other_text;
mod readings;
mod record;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{BufRead, BufReader, Chain, Cursor, Read};
use std::path::Path;

pub use cell::Cell;
pub use cell::DEFAULT_DECIMAL_PLACES;
pub use column::Column;
pub use currency_labels::AmountLabel;
use encoding_rs_io::DecodeReaderBytes;
pub use error::TableError;
use header::Header;
use heronfield_protocol::Currency;
use hidden_rows::HiddenRowChecker;
pub use number::remove_trailing_zeros;
pub use number::{DecimalSeparator, is_digits};
pub use other_text::{IgnoredText, MAX_SHOWN_VALUE_COUNT, OtherText};
use readings::ReadingChecker;
use record::RecordReader;

use crate::text::{Encoding, decode_text};
use crate::time::DateOrder;

/// The header must end within this many bytes of the start of the text.
const HEADER_SEARCH_BYTES: u64 = 64 * 1024;
const READ_BUFFER_BYTES: usize = 256 * 1024;

/// The user's statements about a file that is otherwise ambiguous.
#[derive(Clone, Debug, Default)]
pub struct TableOptions {
    /// The encoding of a file without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// Resolves amounts such as `1,250`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// Resolves dates such as `03/04/2027`.
    pub date_order: Option<DateOrder>,
    /// The titles and other columns that do not refuse the table.
    pub ignored_text: IgnoredText,
}

type DecodedInput<R> = BufReader<Chain<Cursor<Vec<u8>>, DecodeReaderBytes<R, Vec<u8>>>>;

/// A value as it reads at face value, and the reason to refuse it, if there is one.
pub type Checked<T> = (T, Result<(), TableError>);

/// Reads the `N` requested columns of each data row, without allocating per row.
pub struct TableReader<R, const N: usize> {
    records: RecordReader<DecodedInput<R>>,
    columns: [Column; N],
    header: Header<N>,
    hidden_row_checker: HiddenRowChecker,
    reading_checker: ReadingChecker,
    other_text: OtherText,
    /// The currency in the name of an amount column. It is the default of the column `currency`.
    header_currency: Option<Currency>,
    /// The number of fields in the header up to its last name.
    named_field_count: usize,
    options: TableOptions,
}

impl<const N: usize> TableReader<File, N> {
    /// Like [`Self::new`] for the file at `path`. Errors do not name the path; the caller adds it.
    pub fn open_file(
        path: &Path,
        columns: [Column; N],
        options: TableOptions,
    ) -> Result<Self, TableError> {
        Self::new(File::open(path)?, columns, options)
    }

    /// Opens the input of a benchmark or a test, which moves no real money. Its titles and the names of its other
    /// columns are logged, and then ignored.
    pub fn open_test_input(path: &Path, columns: [Column; N]) -> Result<Self, TableError> {
        let (mut reader, check) =
            Self::open_leniently(File::open(path)?, columns, TableOptions::default())?;
        let text = std::mem::take(&mut reader.other_text);
        if !text.is_empty() {
            tracing::warn!(path = %path.display(), "{text}");
        }
        check.map(|()| reader)
    }
}

impl<R: Read, const N: usize> TableReader<R, N> {
    /// Reads `input` up to the end of the header.
    pub fn new(input: R, columns: [Column; N], options: TableOptions) -> Result<Self, TableError> {
        let (reader, check) = Self::open_leniently(input, columns, options)?;
        check?;
        reader.other_text.check_ignored()?;
        Ok(reader)
    }

    /// Like [`Self::new`], but also returns a reader if the header is ambiguous. The caller must check
    /// [`Self::get_other_text`] after the last row.
    pub fn open_leniently(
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
        let hidden_row_checker = HiddenRowChecker::new(&header, &columns);
        let mut other_text = OtherText::new(&header, &options.ignored_text);
        let mut check = Ok(());
        while records.get_row_number() < header.row_number && records.read_record()? {
            check = check.and(hidden_row_checker.check_quoted_values(&records));
            if records.get_row_number() < header.row_number {
                check = check.and(hidden_row_checker.check_title_row(&records));
                let title = read_title(&records, header.separator);
                other_text.add_title(records.get_row_number(), &title, &options.ignored_text);
            }
        }
        check = check.and(header.check_names());
        let last_named_index = header.names.iter().rposition(|name| !name.text.is_empty());
        let named_field_count = last_named_index.map_or(0, |index| index + 1);
        let reader = Self {
            records,
            hidden_row_checker,
            reading_checker: ReadingChecker::new(&columns, &header.field_indexes),
            other_text,
            columns,
            header_currency: header
                .units
                .iter()
                .find_map(|unit| currency_labels::find_unit_currency(unit)),
            header,
            named_field_count,
            options,
        };
        Ok((reader, check))
    }

    /// Returns the titles, and the other columns that are filled in the rows so far.
    pub fn get_other_text(&self) -> OtherText {
        self.other_text.filter_text(|_| true)
    }

    /// Treats `text`, which the caller does not interpret, as a title.
    pub fn add_title(&mut self, row_number: u64, text: &str) {
        self.other_text
            .add_title(row_number, text, &self.options.ignored_text);
    }

    /// Returns the cells of the next non-empty row in the order of the requested columns, or
    /// `None` at the end. Reading may continue after an error for which
    /// [`TableError::is_confined_to_row`] holds.
    pub fn read_row(&mut self) -> Result<Option<[Cell<'_>; N]>, TableError> {
        if !self.skip_blank_rows()? {
            return Ok(None);
        }
        if self.other_text.add_values(&self.records) {
            self.other_text.check_ignored()?;
        }
        let (cells, check) = self.read_cells()?;
        check.map(|()| Some(cells))
    }

    /// Like [`Self::read_row`], but also returns the cells of an ambiguous row, and only collects other text.
    pub fn read_row_leniently(&mut self) -> Result<Option<Checked<[Cell<'_>; N]>>, TableError> {
        if !self.skip_blank_rows()? {
            return Ok(None);
        }
        self.other_text.add_values(&self.records);
        self.read_cells().map(Some)
    }

    /// Advances to the next non-empty row. Returns `false` at the end of the input.
    fn skip_blank_rows(&mut self) -> Result<bool, TableError> {
        while self.records.read_record()? {
            if !self.records.is_blank() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the cells of the current row, even if the row is ambiguous.
    fn read_cells(&self) -> Result<Checked<[Cell<'_>; N]>, TableError> {
        let check = self.hidden_row_checker.check_quoted_values(&self.records);
        let check = check.and(self.check_field_count());
        let mut cells = std::array::from_fn(|index| Cell {
            text: "",
            row_number: self.records.get_row_number(),
            column_name: self.columns[index].name,
            unit: &self.header.units[index],
            separator: self.header.separator,
            options: &self.options,
        });
        for (cell, field_index) in cells.iter_mut().zip(self.header.field_indexes) {
            if let Some(index) = field_index {
                cell.set_text(self.records.get_field(index))?;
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
        let checker = &self.reading_checker;
        let check = check
            .and_then(|()| checker.check_end(&self.records, &cells, self.named_field_count))
            .and_then(|()| checker.check_separators(&self.records, &cells));
        if let Some(currency) = &self.header_currency
            && let Some(cell) = cells.iter_mut().find(|cell| cell.column_name == "currency")
            && cell.text.is_empty()
        {
            cell.text = currency.as_str();
        }
        Ok((cells, check))
    }

    /// An unquoted separator inside a value shifts every later value into the wrong column.
    fn check_field_count(&self) -> Result<(), TableError> {
        let field_count = self.records.get_field_count();
        let header_field_count = self.header.names.len();
        if field_count > header_field_count {
            return Err(TableError::TooManyFields {
                row_number: self.records.get_row_number(),
                field_count,
                header_field_count,
                separator: char::from(self.header.separator),
            });
        }
        Ok(())
    }
}

/// Returns the text of a row above the header, without its empty outer fields. Excel's `sep=;` has none.
fn read_title(record: &RecordReader<impl BufRead>, separator: u8) -> String {
    let fields = (0..record.get_field_count()).map(|index| record.get_field(index));
    let bytes = Vec::from_iter(fields).join(&separator);
    if bytes.strip_prefix(b"sep=") == Some(&[separator]) {
        return String::new();
    }
    let is_padding = |next: char| next.is_whitespace() || next == char::from(separator);
    String::from_utf8_lossy(&bytes)
        .trim_matches(is_padding)
        .to_owned()
}
