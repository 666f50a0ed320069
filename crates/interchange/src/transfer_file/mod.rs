//! CSV files of transfers: `id,created_at,debit_account,credit_account,amount,currency,reference`.

mod amount;
mod submission;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fmt;
use std::io::Read;

pub use amount::{RowAmount, UnresolvedAmount};
use heronfield_protocol::{AccountId, Currency, OperationId, Reference, Timestamp};
pub use submission::{SubmitError, prepare_rows, read_results, submit_rows, write_results};

use crate::identity::{SpellingError, check_spreadsheet_id, derive_id};
use crate::table::{Cell, Column, TableError, TableOptions, TableReader};
use crate::text::Quoted;

/// The largest number of transfers in one file. All of them are held in memory.
pub const MAX_TRANSFER_COUNT: usize = 10_000_000;
const MAX_LISTED_ERRORS: usize = 20;

const COLUMNS: [Column; 7] = [
    Column::new_required("id"),
    Column::new_optional("created_at"),
    Column::new_required("debit_account"),
    Column::new_required("credit_account"),
    Column::new_required("amount"),
    Column::new_optional("currency"),
    Column::new_optional("reference"),
];

/// One validated row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferRow {
    /// The row number that a spreadsheet displays.
    pub row_number: u64,
    /// The `id` column as written.
    pub source_id: Box<str>,
    /// The id on the ledger.
    pub id: OperationId,
    /// The `created_at` column, or else the time inside a UUIDv7.
    pub created_at: Timestamp,
    /// The paying account.
    pub debit_account: AccountId,
    /// The receiving account.
    pub credit_account: AccountId,
    /// The positive amount.
    pub amount: RowAmount,
    /// Text for the receiver.
    pub reference: Reference<'static>,
}

/// The first errors of a file, and the number of all.
#[derive(Debug, Default, thiserror::Error)]
pub struct FileErrors {
    listed: Vec<TableError>,
    total_count: usize,
}

impl FileErrors {
    fn push_error(&mut self, error: TableError) {
        self.total_count += 1;
        if self.listed.len() < MAX_LISTED_ERRORS {
            self.listed.push(error);
        }
    }

    fn into_result(self) -> Result<(), Self> {
        if self.total_count == 0 {
            Ok(())
        } else {
            Err(self)
        }
    }
}

impl From<TableError> for FileErrors {
    fn from(error: TableError) -> Self {
        Self {
            listed: vec![error],
            total_count: 1,
        }
    }
}

impl fmt::Display for FileErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let [error] = &self.listed[..] {
            return error.fmt(formatter);
        }
        write!(formatter, "{} errors", self.total_count)?;
        self.listed
            .iter()
            .try_for_each(|error| write!(formatter, "\n  {error}"))?;
        match self.total_count - self.listed.len() {
            0 => Ok(()),
            unlisted_count => write!(formatter, "\n  and {unlisted_count} more"),
        }
    }
}

/// Reads and validates a whole file. One invalid row refuses all of them.
pub fn read_rows(input: impl Read, options: TableOptions) -> Result<Vec<TransferRow>, FileErrors> {
    let mut reader = TableReader::new(input, COLUMNS, options)?;
    let title_currencies = Vec::from_iter(reader.get_title_currencies().iter().copied());
    let mut rows = Vec::new();
    let mut row_numbers = HashMap::new();
    let mut errors = FileErrors::default();
    loop {
        let result = match reader.read_row() {
            Ok(Some(cells)) => parse_row(cells, &title_currencies, &mut row_numbers),
            Ok(None) => break,
            Err(error) => Err(error),
        };
        match result {
            Ok(_) if rows.len() == MAX_TRANSFER_COUNT => {
                return Err(TableError::TooManyRows {
                    max_row_count: MAX_TRANSFER_COUNT,
                }
                .into());
            }
            Ok(row) => rows.push(row),
            Err(error) if error.is_confined_to_row() => errors.push_error(error),
            Err(error) => {
                errors.push_error(error);
                break;
            }
        }
    }
    if let Some(row) = find_commented_row(&rows) {
        errors.push_error(TableError::InvalidCell {
            row_number: row.row_number,
            column_name: "id",
            reason: format!(
                "{} {}",
                Quoted(&row.source_id),
                SpellingError::CommentMarker
            ),
        });
    }
    errors.into_result().map(|()| rows)
}

/// `#17` is an ordinary id among others of that form, and a disabled row among ids such as `18`.
fn find_commented_row(rows: &[TransferRow]) -> Option<&TransferRow> {
    let has_marker = |row: &TransferRow| row.source_id.starts_with('#');
    (rows.iter().find(|row| has_marker(row))).filter(|_| !rows.iter().all(has_marker))
}

/// `row_numbers` maps the ids seen so far to their rows.
fn parse_row(
    cells: [Cell; 7],
    title_currencies: &[Currency],
    row_numbers: &mut HashMap<OperationId, u64>,
) -> Result<TransferRow, TableError> {
    let [
        id_cell,
        created_at,
        debit_account,
        credit_account,
        amount,
        currency,
        reference,
    ] = cells;
    let id = parse_id(id_cell)?;
    let row = TransferRow {
        row_number: id_cell.row_number,
        source_id: id_cell.text.into(),
        id,
        created_at: match created_at.to_non_empty()? {
            Some(cell) => cell.parse_time()?,
            None => id.get_created_at().ok_or_else(|| {
                created_at.create_bare_error("a value is required unless id is a UUIDv7".into())
            })?,
        },
        debit_account: AccountId(debit_account.parse_u64()?),
        credit_account: AccountId(credit_account.parse_u64()?),
        amount: RowAmount::parse_cells(amount, currency, title_currencies)?,
        reference: Reference::new(reference.text.to_owned())
            .map_err(|error| reference.create_bare_error(error.to_string()))?,
    };
    // The ledger would pay only the first of two rows with one id, even if both were intended.
    match *row_numbers.entry(id).or_insert(row.row_number) {
        first_row_number if first_row_number == row.row_number => Ok(row),
        first_row_number => {
            Err(id_cell.create_error(format_args!("repeats the id of row {first_row_number}")))
        }
    }
}

fn parse_id(cell: Cell) -> Result<OperationId, TableError> {
    let text = cell.require_text()?;
    cell.check_complete(|text| text.parse::<uuid::fmt::Hyphenated>().is_ok())?;
    check_spreadsheet_id(text).map_err(|error| {
        cell.create_error(format_args!(
            "{error}. Another spelling is another id: look this one up before changing it"
        ))
    })?;
    Ok(derive_id(text))
}
