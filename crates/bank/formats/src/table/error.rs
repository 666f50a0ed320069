//! Errors of the table reader.

use std::io;

/// Why a table, or one of its rows, was refused.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum TableError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no header row found; expected CSV text with the columns {required_columns}")]
    HeaderNotFound { required_columns: String },
    #[error("row {row_number}: the header lacks the required column(s) {missing_columns}")]
    MissingColumns {
        row_number: u64,
        missing_columns: String,
    },
    #[error("row {row_number}: the header names column {column_name} more than once: {names}")]
    DuplicateColumn {
        row_number: u64,
        column_name: &'static str,
        names: String,
    },
    #[error(
        "row {row_number}: the header lacks the column {column_name}, and {name} may name another \
         column; rename it to {column_name} if it is that column, or else to a name without that word"
    )]
    AmbiguousColumn {
        row_number: u64,
        column_name: &'static str,
        name: String,
    },
    #[error(
        "unconfirmed text: {text}. Such text is never interpreted; if the rows are right without it, \
         delete it or pass {options}"
    )]
    UnconfirmedText { text: String, options: String },
    #[error("row {row_number} holds data but is above the header in row {header_row_number}")]
    DataAboveHeader {
        row_number: u64,
        header_row_number: u64,
    },
    #[error(
        "row {row_number}: the quoted value {value} contains another row; \
         remove the stray quote, or double it and quote the value"
    )]
    RowInsideQuotes { row_number: u64, value: String },
    #[error(
        "row {row_number} has {field_count} fields but the header has {header_field_count}, \
         and no line break follows it; the file may be truncated. If it is complete, end it with a line break"
    )]
    TruncatedRow {
        row_number: u64,
        field_count: usize,
        header_field_count: usize,
    },
    #[error("row {row_number}: a quoted value is never closed")]
    UnclosedQuote { row_number: u64 },
    #[error(
        "row {row_number} exceeds {max_bytes} bytes or {max_field_count} fields; \
         check for an unclosed quote"
    )]
    RowTooLong {
        row_number: u64,
        max_bytes: usize,
        max_field_count: usize,
    },
    #[error(
        "row {row_number} has {field_count} fields but the header has {header_field_count}; \
         a value that contains {separator:?} must be quoted"
    )]
    TooManyFields {
        row_number: u64,
        field_count: usize,
        header_field_count: usize,
        separator: char,
    },
    #[error("{0}")]
    WrongTotal(String),
    #[error("the file has more than {max_row_count} rows; split it")]
    TooManyRows { max_row_count: usize },
    #[error("row {row_number}, column {column_name}: {reason}")]
    InvalidCell {
        row_number: u64,
        column_name: &'static str,
        reason: String,
    },
}

impl TableError {
    /// Whether the rows after this error can still be read.
    pub fn is_confined_to_row(&self) -> bool {
        matches!(self, Self::TooManyFields { .. } | Self::InvalidCell { .. })
    }
}
