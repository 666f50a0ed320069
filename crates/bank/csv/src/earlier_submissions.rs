//! What the ledger knows about the rows of a file that is refused.
//!
//! An earlier release may have accepted the file. Its refusal must not suggest that those rows are unpaid.

use std::collections::BTreeSet;
use std::fmt;

use heronfield_client::{CallResult, Client, ClientError};
use heronfield_protocol::ResultCode;
use heronfield_submission::execution::{
    get_result_code, get_stored_write, look_up_ids, update_pending_answers,
};

use super::submission::submit_rows;
use super::{RowId, RowResult, TransferFile};

const MAX_LISTED_ROW_COUNT: usize = 20;

/// The outcomes of the ids in a refused file.
#[derive(Debug)]
pub enum EarlierOutcomes {
    /// The ledger has executed exactly these rows, with these results.
    Complete(Vec<RowResult>),
    /// Some rows are new, changed or unreadable.
    Partial(UsedIds),
}

/// The rows whose ids earlier submissions have used.
#[derive(Debug, Default)]
pub struct UsedIds {
    applied_row_numbers: BTreeSet<u64>,
    /// These have the id of a payment, but are not known to have its terms.
    unconfirmed_row_numbers: BTreeSet<u64>,
    /// These have the id of an offer or a queued transfer that may have settled, or still may.
    pending_row_numbers: BTreeSet<u64>,
    /// The ledger no longer knows whether it has executed these.
    expired_count: usize,
}

impl UsedIds {
    /// Returns whether no row has been paid, or may still be.
    pub fn is_empty(&self) -> bool {
        self.applied_row_numbers.is_empty()
            && self.unconfirmed_row_numbers.is_empty()
            && self.pending_row_numbers.is_empty()
            && self.expired_count == 0
    }
}

impl fmt::Display for UsedIds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (applied, unconfirmed) = (&self.applied_row_numbers, &self.unconfirmed_row_numbers);
        let mut sentences = Vec::new();
        if !applied.is_empty() {
            sentences.push(format!(
                "an earlier submission has already applied the ids of {} of its rows (row {}); \
                 under other ids they would be paid again",
                applied.len(),
                format_row_numbers(applied),
            ));
        }
        if !unconfirmed.is_empty() {
            sentences.push(format!(
                "{} of its rows (row {}) have the id of an earlier payment, but other or unreadable terms; \
                 look up that payment before changing the id",
                unconfirmed.len(),
                format_row_numbers(unconfirmed),
            ));
        }
        if !self.pending_row_numbers.is_empty() {
            sentences.push(format!(
                "{} of its rows (row {}) have the id of an offered or queued payment that may have settled, or may still settle",
                self.pending_row_numbers.len(),
                format_row_numbers(&self.pending_row_numbers),
            ));
        }
        if self.expired_count > 0 {
            sentences.push(format!(
                "{} of its rows are too_old to look up and may have been applied; look for them in a statement",
                self.expired_count,
            ));
        }
        formatter.write_str(&sentences.join(". "))
    }
}

fn format_row_numbers(row_numbers: &BTreeSet<u64>) -> String {
    let listed = row_numbers.iter().take(MAX_LISTED_ROW_COUNT);
    let ellipsis = (row_numbers.len() > MAX_LISTED_ROW_COUNT).then(|| "...".into());
    Vec::from_iter(listed.map(u64::to_string).chain(ellipsis)).join(", ")
}

impl TransferFile {
    /// Looks up every id of a refused file. Executes nothing new.
    pub async fn find_earlier_outcomes(
        &self,
        client: &Client,
    ) -> Result<EarlierOutcomes, ClientError> {
        let row_ids = self.rows.iter().map(|row| RowId {
            row_number: row.row_number,
            id: row.id,
            created_at: row.created_at,
        });
        let row_ids = Vec::from_iter(row_ids.chain(self.unreadable_rows.iter().copied()));
        let mut answers =
            look_up_ids(client, row_ids.iter().map(|row| (row.id, row.created_at))).await?;
        let is_executed = |(row, answer): (&RowId, &CallResult)| {
            get_stored_write(answer).is_some_and(|write| write.created_at == row.created_at)
        };
        if self.has_all_terms() && row_ids.iter().zip(&answers).all(is_executed) {
            // Only a repetition compares the terms of a write that has left the ledger's state.
            let answers = submit_rows(client, &self.rows, |_| {}).await;
            let is_conflict = |answer| get_result_code(answer) == Some(ResultCode::IdConflict);
            if !answers.iter().any(is_conflict) {
                return Ok(EarlierOutcomes::Complete(
                    self.rows
                        .iter()
                        .zip(&answers)
                        .map(|(row, answer)| row.build_result(answer))
                        .collect(),
                ));
            }
        }
        update_pending_answers(client, &mut answers, |index| row_ids[index].id).await;
        let mut used_ids = UsedIds::default();
        for (index, (row, answer)) in row_ids.iter().zip(&answers).enumerate() {
            match get_result_code(answer) {
                Some(ResultCode::Ok) => {
                    let transfer =
                        get_stored_write(answer).and_then(|write| write.transfer.as_ref());
                    let row_numbers = match self.rows.get(index).zip(transfer) {
                        Some((row, transfer))
                            if row.has_same_movement(transfer)
                                && row.reference == transfer.reference =>
                        {
                            &mut used_ids.applied_row_numbers
                        }
                        _ => &mut used_ids.unconfirmed_row_numbers,
                    };
                    row_numbers.insert(row.row_number);
                }
                Some(ResultCode::TooOld | ResultCode::IdUsed) => used_ids.expired_count += 1,
                // Every other error is that of the read of a payment's state.
                result if answer.is_err() || result.is_some_and(ResultCode::is_pending) => {
                    used_ids.pending_row_numbers.insert(row.row_number);
                }
                _ => {}
            }
        }
        Ok(EarlierOutcomes::Partial(used_ids))
    }
}
