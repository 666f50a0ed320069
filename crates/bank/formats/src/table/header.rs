//! Finds the header row and the separator.

use super::column::ColumnName;
use super::record::RecordReader;
use super::{Column, TableError};
use crate::text::Quoted;

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The position and layout of a header row, or of a candidate for one.
pub(super) struct Header<const N: usize> {
    pub(super) separator: u8,
    pub(super) row_number: u64,
    /// The text of each field.
    pub(super) names: Vec<ColumnName>,
    /// The field index of each requested column.
    pub(super) field_indexes: [Option<usize>; N],
    /// The code or symbol in the name of each requested column, as in `amount (EUR)`, or nothing.
    pub(super) units: [String; N],
    /// A requested column and two field indexes that name it.
    duplicate_column: Option<(&'static str, [usize; 2])>,
    /// A required column whose field has further words in another script, and that field's index.
    extended_column: Option<(&'static str, usize)>,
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
                    header.list_missing_columns(columns).count(),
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
        let missing_columns = header.list_missing_columns(columns);
        let missing_columns =
            Vec::from_iter(missing_columns.map(|column| header.describe_missing_column(column)))
                .join(", ");
        if !missing_columns.is_empty() {
            return Err(TableError::MissingColumns {
                row_number,
                missing_columns,
            });
        }
        match header.duplicate_column {
            Some((column_name, indexes)) => Err(TableError::DuplicateColumn {
                row_number,
                column_name,
                names: indexes
                    .map(|index| Quoted(&header.names[index].text).to_string())
                    .join(" and "),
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
            names: Vec::new(),
            field_indexes: [None; N],
            units: [const { String::new() }; N],
            duplicate_column: None,
            extended_column: None,
        };
        for (field_index, field) in record.iterate_fields().enumerate() {
            let name = ColumnName::new(field);
            for (column_index, column) in columns.iter().enumerate() {
                let Some(unit) = column.match_name(&name) else {
                    continue;
                };
                header.units[column_index] = unit;
                if let Some(first_index) = header.field_indexes[column_index].replace(field_index) {
                    header.duplicate_column = Some((column.name, [first_index, field_index]));
                }
            }
            header.names.push(name);
        }
        for (column, field_index) in columns.iter().zip(&mut header.field_indexes) {
            if column.is_required && field_index.is_none() {
                *field_index = header
                    .names
                    .iter()
                    .position(|name| column.is_extended_by(name));
                let extended_column = field_index.map(|index| (column.name, index));
                header.extended_column = header.extended_column.or(extended_column);
            }
        }
        header
    }

    /// Refuses a name such as `顧客ID` in the absence of `id`: it may be that column or another.
    pub(super) fn check_names(&self) -> Result<(), TableError> {
        self.extended_column.map_or(Ok(()), |(column_name, index)| {
            Err(TableError::AmbiguousColumn {
                row_number: self.row_number,
                column_name,
                name: Quoted(&self.names[index].text).to_string(),
            })
        })
    }

    fn list_missing_columns(&self, columns: &[Column; N]) -> impl Iterator<Item = Column> {
        columns
            .iter()
            .zip(self.field_indexes)
            .filter(|(column, field_index)| column.is_required && field_index.is_none())
            .map(|(column, _)| *column)
    }

    /// Adds the field that resembles the column, such as `amount (cents)`.
    fn describe_missing_column(&self, column: Column) -> String {
        match self.names.iter().find(|name| column.is_prefix_of(name)) {
            Some(name) => format!("{} ({} is not supported)", column.name, Quoted(&name.text)),
            None => column.name.to_owned(),
        }
    }
}
