//! Refuses a file that may repeat a payment [under another text id](heronfield_submission::duplicates).

use std::collections::HashMap;
use std::sync::OnceLock;

use heronfield_client::{Client, QueryError};
use heronfield_formats::text::Quoted;
use heronfield_protocol::{AccountId, Amount, Command, OperationId, ResultCode};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, find_duplicates, hash_id_pattern};
use heronfield_submission::execution::{get_result_code, look_up_ids};

use super::file_lock::FileLock;
use super::{SubmissionError, TransferFile, TransferRow};

/// The debited account, the credited account and the amount.
type Movement = (AccountId, AccountId, Amount);

/// The rows of a file by their ids. It is built on first use.
pub(super) struct RowIndex<'a> {
    rows: &'a [TransferRow],
    rows_by_id: OnceLock<HashMap<OperationId, &'a TransferRow>>,
}

impl<'a> RowIndex<'a> {
    pub(super) fn new(rows: &'a [TransferRow]) -> Self {
        Self {
            rows,
            rows_by_id: OnceLock::new(),
        }
    }

    /// Returns whether a row repeats a paid transfer. The `id` alone does not show that: rounding may have given it
    /// to another row.
    pub(super) fn contains_payment(&self, id: OperationId, movement: Movement) -> bool {
        let build_index = || self.rows.iter().map(|row| (row.id, row)).collect();
        let row = self.rows_by_id.get_or_init(build_index).get(&id);
        row.is_some_and(|row| row.get_movement() == movement)
    }
}

impl TransferRow {
    pub(super) fn get_movement(&self) -> Movement {
        (
            self.debit_account,
            self.credit_account,
            self.get_resolved_amount().0,
        )
    }

    pub(super) fn to_new_payment(&self) -> NewPayment {
        NewPayment {
            created_at: self.created_at,
            debit_account: self.debit_account,
            credit_account: self.credit_account,
            amount: self.get_resolved_amount().0,
            id_pattern: hash_id_pattern(&self.source_id),
        }
    }
}

impl TransferFile {
    /// Refuses the file, or else returns the lock on its rows with new text ids, if it has any.
    /// [`Self::submit_file`] starts with this step.
    pub async fn check_duplicates(
        &mut self,
        client: &Client,
        report_progress: impl Fn(Progress),
    ) -> Result<Option<FileLock>, SubmissionError> {
        let rows = &self.rows;
        let mut indexes =
            Vec::from_iter((0..rows.len()).filter(|&index| rows[index].has_text_id()));
        let ids = indexes
            .iter()
            .map(|&index| (rows[index].id, rows[index].created_at));
        // The ledger pays neither a known id nor one that is `too_old`.
        let mut answers = look_up_ids(client, ids).await?.into_iter();
        indexes.retain(|_| {
            answers.next().as_ref().and_then(get_result_code) == Some(ResultCode::NotFound)
        });
        drop(answers);
        let payments = Vec::from_iter(indexes.iter().map(|&index| rows[index].to_new_payment()));
        let Some(&earliest_index) = indexes.iter().min_by_key(|&&index| rows[index].created_at)
        else {
            return Ok(None);
        };
        let row_index = RowIndex::new(rows);
        let duplicates = find_duplicates(client, &payments, None, |recorded| {
            !matches!(&recorded.write.command, Command::Transfer(paid)
                if row_index.contains_payment(recorded.write.id, (paid.debit_account, paid.credit_account, paid.amount)))
        }, report_progress)
        .await;
        drop(row_index);
        match duplicates {
            Ok(duplicates) if duplicates.is_empty() => {
                let lock = FileLock::acquire_lock(client, rows, indexes, &payments).await?;
                if lock.is_some() {
                    return Ok(lock);
                }
                let reason = "a file with the same accounts, amounts and times is being submitted \
                              under other ids, or was interrupted";
                self.refuse_duplicate(earliest_index, reason);
            }
            Ok(duplicates) => {
                for (payment_index, sequence) in duplicates {
                    let reason = format!(
                        "a transfer with its accounts, amount and created_at is already paid \
                         under another id (sequence {sequence})"
                    );
                    self.refuse_duplicate(indexes[payment_index], &reason);
                }
            }
            Err(QueryError::Refused(ResultCode::TooOld)) => {
                let reason =
                    "the replicas no longer have all transfers of the minute of its created_at";
                self.refuse_duplicate(earliest_index, reason);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(None)
    }

    fn refuse_duplicate(&mut self, index: usize, reason: &str) {
        let row = &self.rows[index];
        let message = format!(
            "{} may be a duplicate: {reason}. If a program has rewritten the ids, submit the original \
             file; if these are other payments, pass --new-payments",
            Quoted(&row.source_id)
        );
        self.errors.push_error(row.create_error("id", message));
    }
}
