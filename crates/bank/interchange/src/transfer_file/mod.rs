//! CSV files of transfers: `id,created_at,debit_account,credit_account,amount,currency,reference`.

mod amount;
mod earlier_submissions;
mod month_ids;
mod simplified_ids;
mod submission;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fmt;
use std::io::Read;

pub use amount::{RowAmount, UnresolvedAmount};
use amount::{TitleCurrency, combine_mentions};
pub use earlier_submissions::{EarlierOutcomes, UsedIds};
use heronfield_client::ClientError;
use heronfield_protocol::{AccountId, OperationId, Reference, Timestamp};
pub use submission::{read_results, submit_rows, write_results};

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

    fn add_check(&mut self, check: Result<(), TableError>) {
        if let Err(error) = check {
            self.push_error(error);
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

/// The identity of a row.
#[derive(Clone, Copy, Debug)]
struct RowId {
    row_number: u64,
    id: OperationId,
    created_at: Timestamp,
}

/// A file as it reads at face value, and the reasons to refuse it. One reason refuses all rows.
#[derive(Debug, Default)]
pub struct TransferFile {
    rows: Vec<TransferRow>,
    /// The rows that have an id, but no valid terms.
    unreadable_rows: Vec<RowId>,
    /// Whether a part of the file has no id and date of its own.
    has_unreadable_text: bool,
    has_currency_synonym: bool,
    /// The indexes of the rows in which such a column differs from the currency of the debit account.
    foreign_currency_indexes: Vec<usize>,
    /// The indexes of the rows whose id depends on the encoding. A trimmed space may be a letter in another.
    non_ascii_id_indexes: Vec<usize>,
    /// The answer to each new id, if the id index could not answer [`Self::check_simplified_ids`].
    new_id_error: Option<ClientError>,
    errors: FileErrors,
}

impl TransferFile {
    /// Reads and validates a whole file. Fails only if it has no header or too many rows.
    pub fn read_file(input: impl Read, options: TableOptions) -> Result<Self, TableError> {
        let (mut reader, check) = TableReader::open_leniently(input, COLUMNS, options)?;
        let title_currency = combine_mentions(reader.get_title_currencies());
        let (mut file, mut row_numbers) = (Self::default(), HashMap::new());
        file.has_currency_synonym = reader.has_currency_synonym();
        file.errors.add_check(check);
        loop {
            let result = match reader.advance_to_row() {
                Ok(false) => break,
                Ok(true) => reader.read_cells_leniently(),
                Err(error) => Err(error),
            };
            match result {
                Ok((cells, check)) => file.add_row(cells, check, &title_currency, &mut row_numbers),
                Err(error) => {
                    let can_continue = error.is_confined_to_row();
                    file.has_unreadable_text = true;
                    file.errors.push_error(error);
                    if !can_continue {
                        break;
                    }
                }
            }
            if file.rows.len() + file.unreadable_rows.len() > MAX_TRANSFER_COUNT {
                return Err(TableError::TooManyRows {
                    max_row_count: MAX_TRANSFER_COUNT,
                });
            }
        }
        if let Some(row) = find_commented_row(&file.rows) {
            file.errors.push_error(TableError::InvalidCell {
                row_number: row.row_number,
                column_name: "id",
                reason: format!(
                    "{} {}",
                    Quoted(&row.source_id),
                    SpellingError::CommentMarker
                ),
            });
        }
        Ok(file)
    }

    /// `row_numbers` maps the ids seen so far to their rows.
    fn add_row(
        &mut self,
        cells: [Cell; 7],
        check: Result<(), TableError>,
        title_currency: &TitleCurrency,
        row_numbers: &mut HashMap<OperationId, u64>,
    ) {
        let [id_cell, created_at, ..] = cells;
        let check = check.and_then(|()| check_id(id_cell));
        let (row, check) = match parse_row(cells, title_currency) {
            Ok(row) => (Some(row), check),
            Err(error) => {
                let row = parse_row(cells.map(Cell::assume_complete), &Ok(None));
                (row.ok(), check.and(Err(error)))
            }
        };
        let Some(row) = row else {
            self.errors.add_check(check);
            let id = derive_id(id_cell.text);
            if let Some(created_at) = created_at.parse_time().ok().or(id.get_created_at()) {
                self.unreadable_rows.push(RowId {
                    row_number: id_cell.row_number,
                    id,
                    created_at,
                });
            } else {
                self.has_unreadable_text = true;
            }
            return;
        };
        // The ledger would pay only the first of two rows with one id, even if both were intended.
        let first_row_number = *row_numbers.entry(row.id).or_insert(row.row_number);
        if first_row_number == row.row_number {
            self.errors.add_check(check);
        } else {
            self.has_unreadable_text = true;
            let error =
                id_cell.create_error(format_args!("repeats the id of row {first_row_number}"));
            self.errors.add_check(check.and(Err(error)));
        }
        if !id_cell.is_ascii {
            self.non_ascii_id_indexes.push(self.rows.len());
        }
        self.rows.push(row);
    }

    /// Returns the rows as they read at face value, even if the file is refused.
    pub fn get_rows(&self) -> &[TransferRow] {
        &self.rows
    }

    /// Returns the reasons to refuse the file, if there are any.
    pub fn get_errors(&self) -> Option<&FileErrors> {
        (self.errors.total_count > 0).then_some(&self.errors)
    }

    /// Refuses the amounts whose value depends on the debit account, for a caller that cannot read it.
    pub fn check_without_ledger(&mut self) {
        for row in &self.rows {
            if let RowAmount::Unresolved(amount) = &row.amount {
                self.errors
                    .add_check(amount.check_unambiguous().map_err(|reason| {
                        TableError::InvalidCell {
                            row_number: row.row_number,
                            column_name: "amount",
                            reason,
                        }
                    }));
            }
        }
    }

    /// Returns whether the file has rows, and each has the complete terms of a transfer.
    fn has_all_terms(&self) -> bool {
        !self.rows.is_empty()
            && !self.has_unreadable_text
            && self.unreadable_rows.is_empty()
            && self
                .rows
                .iter()
                .all(|row| row.amount.get_currency().is_some())
    }
}

/// `#17` is an ordinary id among others of that form, and a disabled row among ids such as `18`.
fn find_commented_row(rows: &[TransferRow]) -> Option<&TransferRow> {
    let has_marker = |row: &TransferRow| row.source_id.starts_with('#');
    rows.iter()
        .find(|row| has_marker(row))
        .filter(|_| !rows.iter().all(has_marker))
}

fn parse_row(cells: [Cell; 7], title_currency: &TitleCurrency) -> Result<TransferRow, TableError> {
    let [
        id_cell,
        created_at,
        debit_account,
        credit_account,
        amount,
        currency,
        reference,
    ] = cells;
    let id = derive_id(id_cell.require_text()?);
    Ok(TransferRow {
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
        amount: RowAmount::parse_cells(amount, currency, title_currency)?,
        reference: Reference::new(reference.text.to_owned())
            .map_err(|error| reference.create_bare_error(error.to_string()))?,
    })
}

fn check_id(cell: Cell) -> Result<(), TableError> {
    let text = cell.require_text()?;
    cell.check_complete(|text| text.parse::<uuid::fmt::Hyphenated>().is_ok())?;
    check_spreadsheet_id(text).map_err(|error| {
        cell.create_error(format_args!(
            "{error}. Another spelling is another id: look this one up before changing it"
        ))
    })
}
