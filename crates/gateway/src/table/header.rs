//! Finds the header row and the separator.

use super::record::RecordReader;
use super::{Column, TableError};

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The position and layout of a header row, or of a candidate for one.
pub(super) struct Header<const N: usize> {
    pub(super) separator: u8,
    pub(super) row_number: u64,
    pub(super) field_count: usize,
    /// The field index of each requested column.
    pub(super) field_indexes: [Option<usize>; N],
    duplicate_column_name: Option<&'static str>,
}

impl<const N: usize> Header<N> {
    /// Returns the first row of `text` that names every required column. If there is none, the
    /// error describes the row that names the most columns.
    pub(super) fn find_in_text(text: &[u8], columns: &[Column; N]) -> Result<Self, TableError> {
        let candidate = SEPARATORS
            .into_iter()
            .flat_map(|separator| Self::list_candidates(text, separator, columns))
            .filter(|header| header.field_indexes.iter().any(Option::is_some))
            .min_by_key(|header| {
                (
                    header.list_missing_columns(columns).len(),
                    header.row_number,
                )
            });
        let Some(header) = candidate else {
            let required = columns.iter().filter(|column| column.is_required);
            let names: Vec<_> = required.map(|column| column.name).collect();
            return Err(TableError::HeaderNotFound {
                required_columns: names.join(", "),
            });
        };
        let row_number = header.row_number;
        let missing_columns = header.list_missing_columns(columns).join(", ");
        if !missing_columns.is_empty() {
            return Err(TableError::MissingColumns {
                row_number,
                missing_columns,
            });
        }
        match header.duplicate_column_name {
            Some(column_name) => Err(TableError::DuplicateColumn {
                row_number,
                column_name,
            }),
            None => Ok(header),
        }
    }

    /// Interprets each row of `text` as a header, up to the first malformed one.
    fn list_candidates(
        text: &[u8],
        separator: u8,
        columns: &[Column; N],
    ) -> impl Iterator<Item = Self> {
        let mut records = RecordReader::new(text, separator);
        std::iter::from_fn(move || {
            records
                .read_record()
                .ok()?
                .then(|| Self::match_columns(&records, separator, columns))
        })
    }

    fn match_columns(record: &RecordReader<&[u8]>, separator: u8, columns: &[Column; N]) -> Self {
        let mut header = Self {
            separator,
            row_number: record.get_row_number(),
            field_count: record.get_field_count(),
            field_indexes: [None; N],
            duplicate_column_name: None,
        };
        for field_index in 0..record.get_field_count() {
            let field = record.get_field(field_index);
            for (column, column_field_index) in columns.iter().zip(&mut header.field_indexes) {
                if normalize_name(field).eq(normalize_name(column.name.as_bytes()))
                    && column_field_index.replace(field_index).is_some()
                {
                    header.duplicate_column_name = Some(column.name);
                }
            }
        }
        header
    }

    fn list_missing_columns(&self, columns: &[Column; N]) -> Vec<&'static str> {
        (columns.iter().zip(self.field_indexes))
            .filter(|(column, field_index)| column.is_required && field_index.is_none())
            .map(|(column, _)| column.name)
            .collect()
    }
}

/// Reduces `Debit Account`, `debit-account` and `debitAccount` to `debitaccount`.
fn normalize_name(name: &[u8]) -> impl Iterator<Item = u8> {
    name.iter()
        .filter(|byte| byte.is_ascii_alphanumeric())
        .map(u8::to_ascii_lowercase)
}
