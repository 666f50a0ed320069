//! CSV files of transfers: `id,created_at,debit_account,credit_account,amount,currency,reference`.

mod amount;
mod converted_ids;
mod duplicate_check;
mod earlier_submissions;
mod file_lock;
mod results;
mod submission;
#[cfg(test)]
mod tests;
mod text_id;
mod totals;

use std::collections::HashMap;
use std::fmt;
use std::io::Read;

pub use amount::{RowAmount, UnresolvedAmount};
pub use earlier_submissions::{EarlierOutcomes, UsedIds};
pub use file_lock::FileLock;
use heronfield_formats::identity::derive_id;
use heronfield_formats::table::{Cell, Column, OtherText, TableError, TableOptions, TableReader};
use heronfield_protocol::{AccountId, Amount, Currency, OperationId, Reference, Timestamp};
use heronfield_submission::MAX_TRANSFER_COUNT;
pub use results::{RowResult, read_results, write_results};
pub use submission::SubmissionError;
use totals::TotalRow;
pub use totals::{ControlTotals, DecimalSum};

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

impl TransferRow {
    /// Returns whether `id` is the hash of `source_id`.
    fn has_text_id(&self) -> bool {
        self.source_id.parse::<OperationId>().is_err()
    }

    fn get_resolved_amount(&self) -> (Amount, Currency) {
        let RowAmount::Resolved(amount, currency) = self.amount else {
            panic!(
                "row {} has no currency: prepare_rows was not called",
                self.row_number
            );
        };
        (amount, currency)
    }

    fn create_error(&self, column_name: &'static str, reason: String) -> TableError {
        TableError::InvalidCell {
            row_number: self.row_number,
            column_name,
            reason,
        }
    }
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
    /// Whether the file has, or should have, payments that neither list holds.
    has_missing_rows: bool,
    total_rows: Vec<TotalRow>,
    other_text: OtherText,
    errors: FileErrors,
}

impl TransferFile {
    /// Reads and validates a whole file. Fails only if it has no header or too many rows.
    pub fn read_file(input: impl Read, options: TableOptions) -> Result<Self, TableError> {
        let (mut reader, check) = TableReader::open_leniently(input, COLUMNS, options)?;
        let (mut file, mut row_numbers) = (Self::default(), HashMap::new());
        file.errors.add_check(check);
        loop {
            match reader.read_row_leniently() {
                Ok(None) => break,
                Ok(Some((cells, check))) => match TotalRow::parse_cells(cells) {
                    Some((total_row, label)) => {
                        // A truncated total differs from the sum.
                        if !matches!(
                            check,
                            Err(TableError::TruncatedRow { .. } | TableError::InvalidCell { .. })
                        ) {
                            file.errors.add_check(check);
                        }
                        reader.add_title(total_row.row_number, &label);
                        file.total_rows.push(total_row);
                    }
                    None => file.add_row(cells, check, &mut row_numbers),
                },
                Err(error) => {
                    let can_continue = error.is_confined_to_row();
                    file.has_missing_rows = true;
                    file.errors.push_error(error);
                    if !can_continue {
                        break;
                    }
                }
            }
            if file.rows.len() + file.unreadable_rows.len() + file.total_rows.len()
                > MAX_TRANSFER_COUNT
            {
                return Err(TableError::TooManyRows {
                    max_row_count: MAX_TRANSFER_COUNT,
                });
            }
        }
        file.other_text = reader.get_other_text();
        if let Err(error) = file.other_text.check_ignored() {
            file.errors.listed.insert(0, error);
            file.errors.total_count += 1;
        }
        Ok(file)
    }

    /// `row_numbers` maps the ids seen so far to their rows.
    fn add_row(
        &mut self,
        cells: [Cell; 7],
        check: Result<(), TableError>,
        row_numbers: &mut HashMap<OperationId, u64>,
    ) {
        let [id_cell, created_at, ..] = cells;
        let check = check.and_then(|()| text_id::check_id(id_cell));
        let (row, check) = match parse_row(cells) {
            Ok(row) => (Some(row), check),
            Err(error) => (None, check.and(Err(error))),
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
                self.has_missing_rows = true;
            }
            return;
        };
        // The ledger would pay only the first of two rows with one id, even if both were intended.
        let first_row_number = *row_numbers.entry(row.id).or_insert(row.row_number);
        if first_row_number == row.row_number {
            self.errors.add_check(check);
        } else {
            self.has_missing_rows = true;
            let error =
                id_cell.create_error(format_args!("repeats the id of row {first_row_number}"));
            self.errors.add_check(check.and(Err(error)));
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

    /// Returns the titles and the other filled columns, ignored or not.
    pub fn get_other_text(&self) -> &OtherText {
        &self.other_text
    }

    /// Returns the text that a person must confirm, if nothing else refuses the file.
    pub fn find_confirmable_text(&self) -> Option<OtherText> {
        let text = self.other_text.find_unconfirmed();
        text.filter(|_| matches!(self.errors.listed[..], [TableError::UnconfirmedText { .. }]))
    }

    /// Records that a person has seen [that text](Self::find_confirmable_text) and accepted the rows.
    pub fn confirm_text(&mut self) {
        if self.find_confirmable_text().is_some() {
            self.errors = FileErrors::default();
        }
    }

    /// Completes the validation for a caller that cannot read the ledger. Refuses the amounts whose value depends
    /// on the debit account.
    pub fn check_without_ledger(&mut self, control_totals: ControlTotals) {
        for row in &self.rows {
            if let RowAmount::Unresolved(amount) = &row.amount
                && let Err(reason) = amount.check_unambiguous()
            {
                self.errors.push_error(row.create_error("amount", reason));
            }
        }
        self.check_totals(control_totals);
    }

    /// Returns whether the file has rows, and each has the complete terms of a transfer.
    fn has_all_terms(&self) -> bool {
        !self.rows.is_empty()
            && !self.has_missing_rows
            && self.unreadable_rows.is_empty()
            && self
                .rows
                .iter()
                .all(|row| row.amount.get_currency().is_some())
    }
}

fn parse_row(cells: [Cell; 7]) -> Result<TransferRow, TableError> {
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
        created_at: match created_at.to_non_empty() {
            Some(cell) => cell.parse_time()?,
            None => id.get_created_at().ok_or_else(|| {
                created_at.create_bare_error("a value is required unless id is a UUIDv7".into())
            })?,
        },
        debit_account: AccountId(debit_account.parse_u64()?),
        credit_account: AccountId(credit_account.parse_u64()?),
        amount: RowAmount::parse_cells(amount, currency)?,
        reference: Reference::new(reference.text.to_owned())
            .map_err(|error| reference.create_bare_error(error.to_string()))?,
    })
}
