//! What the ledger knows about the rows of a file that is refused, or that is read with another
//! encoding than before.
//!
//! An earlier release may have accepted the file. Its refusal must not suggest that those rows are unpaid.

use std::collections::BTreeSet;
use std::fmt;

use heronfield_client::{CallResult, ClientError, OutcomeUnknown};
use heronfield_protocol::{ResultCode, Transfer};

use super::{RowAmount, RowId, TransferFile, TransferRow, submit_rows};
use crate::execution::{get_result_code, get_stored_write};
use crate::id_index::IndexedClient;
use crate::reencoded_ids::{TextId, find_reencoded_ids, look_up_ids};
use crate::reencoded_terms::find_reencoded_transfer;
use crate::table::TableError;
use crate::text::{Encoding, Quoted};

const MAX_LISTED_ROW_COUNT: usize = 20;

/// The outcomes of the ids in a refused file.
#[derive(Debug)]
pub enum EarlierOutcomes {
    /// The ledger has executed exactly these rows, with these answers.
    Complete(Vec<CallResult>),
    /// Some rows are new, changed or unreadable.
    Partial(UsedIds),
}

/// The rows whose ids earlier submissions have used.
#[derive(Debug, Default)]
pub struct UsedIds {
    applied_row_numbers: BTreeSet<u64>,
    /// These have the id of a payment, but are not known to have its terms.
    unconfirmed_row_numbers: BTreeSet<u64>,
    /// The ledger no longer knows whether it has executed these.
    expired_count: usize,
}

impl UsedIds {
    /// Returns whether no row has been paid.
    pub fn is_empty(&self) -> bool {
        self.applied_row_numbers.is_empty()
            && self.unconfirmed_row_numbers.is_empty()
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

impl TransferRow {
    fn has_same_movement(&self, transfer: &Transfer<'_>) -> bool {
        (self.debit_account, self.credit_account)
            == (transfer.debit_account, transfer.credit_account)
            && matches!(self.amount, RowAmount::Resolved(amount, currency)
                if amount == transfer.amount && transfer.currency.is_none_or(|other| other == currency))
    }
}

impl TransferFile {
    /// Makes each `id_conflict` among the `answers` to all rows unknown if its only cause may be the encoding of a reference.
    pub async fn resolve_reencoded_conflicts(
        &self,
        client: &IndexedClient,
        answers: &mut [CallResult],
    ) {
        let conflicts = Vec::from_iter(self.rows.iter().zip(answers).filter(|(row, answer)| {
            get_result_code(answer) == Some(ResultCode::IdConflict)
                && !row.reference.as_str().is_ascii()
        }));
        let ids = Vec::from_iter(conflicts.iter().map(|(row, _)| (row.id, row.created_at)));
        let lookups = look_up_ids(client, ids).await;
        for (index, (row, answer)) in conflicts.into_iter().enumerate() {
            let is_reencoded = |lookup| {
                get_stored_write(lookup)
                    .and_then(|write| {
                        find_reencoded_transfer(write, row.created_at, row.reference.as_str())
                    })
                    .is_some_and(|stored| row.has_same_movement(stored))
            };
            match &lookups {
                Ok(lookups) if is_reencoded(&lookups[index]) => {
                    *answer = Err(OutcomeUnknown::Indeterminate(ResultCode::IdConflict).into());
                }
                Ok(_) => {}
                Err(error) => *answer = Err(*error),
            }
        }
    }

    /// Refuses the file if it may have been submitted under another encoding than `encoding`, with which it
    /// was decoded. `None` is UTF-8.
    pub async fn check_other_encodings(
        &mut self,
        client: &IndexedClient,
        encoding: Option<&'static Encoding>,
    ) -> Result<(), ClientError> {
        let rows = self
            .non_ascii_id_indexes
            .iter()
            .map(|&index| (index, &self.rows[index]));
        let payments = Vec::from_iter(rows.map(|(index, row)| TextId {
            index,
            message_id: None,
            text: &row.source_id,
            created_at: row.created_at,
            accounts: Some((row.debit_account, row.credit_account)),
            amount: match row.amount {
                RowAmount::Resolved(amount, _) => Some(amount),
                RowAmount::Unresolved(_) => None,
            },
            reference: row.reference.as_str(),
            digest_fields: None,
        }));
        let file_ids = self.rows.iter().map(|row| row.id);
        let spellings = find_reencoded_ids(client, encoding, payments, file_ids).await?;
        for (index, (text, other_encoding)) in spellings {
            let row = &self.rows[index];
            self.errors.push_error(TableError::InvalidCell {
                row_number: row.row_number,
                column_name: "id",
                reason: format!(
                    "{} may repeat a payment with equal terms that was applied as {}, or rejected; if so, submit the original file \
                     with --encoding {} to get its results; if it is another payment, give it another id",
                    Quoted(&row.source_id),
                    Quoted(&text),
                    other_encoding.name()
                ),
            });
        }
        Ok(())
    }

    /// Refuses the file if a row was applied while its currency column was ignored. The ledger would
    /// answer `id_conflict`, which suggests that the row is unpaid.
    pub async fn check_ignored_currencies(
        &mut self,
        client: &IndexedClient,
    ) -> Result<(), ClientError> {
        let rows = Vec::from_iter(
            self.foreign_currency_indexes
                .iter()
                .map(|&index| &self.rows[index]),
        );
        let ids = Vec::from_iter(rows.iter().map(|row| (row.id, row.created_at)));
        for (row, answer) in rows.into_iter().zip(look_up_ids(client, ids).await?) {
            if get_result_code(&answer) == Some(ResultCode::Ok) {
                self.errors.push_error(TableError::InvalidCell {
                    row_number: row.row_number,
                    column_name: "currency",
                    reason:
                        "the id was applied in another currency; release 0.1 ignored this column"
                            .into(),
                });
            }
        }
        Ok(())
    }

    /// Looks up every id of a refused file. Executes nothing new.
    pub async fn find_earlier_outcomes(
        &self,
        client: &IndexedClient,
    ) -> Result<EarlierOutcomes, ClientError> {
        let row_ids = self.rows.iter().map(|row| RowId {
            row_number: row.row_number,
            id: row.id,
            created_at: row.created_at,
        });
        let row_ids = Vec::from_iter(row_ids.chain(self.unreadable_rows.iter().copied()));
        let answers =
            look_up_ids(client, row_ids.iter().map(|row| (row.id, row.created_at))).await?;
        let is_executed = |(row, answer): (&RowId, &CallResult)| {
            get_stored_write(answer).is_some_and(|write| write.created_at == row.created_at)
        };
        if self.has_all_terms() && row_ids.iter().zip(&answers).all(is_executed) {
            // Only a repetition compares the terms of a write that has left the ledger's state.
            let answers = submit_rows(client, &self.rows, |_| {}).await;
            let is_conflict = |answer| get_result_code(answer) == Some(ResultCode::IdConflict);
            if !answers.iter().any(is_conflict) {
                return Ok(EarlierOutcomes::Complete(answers));
            }
        }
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
                Some(ResultCode::TooOld) => used_ids.expired_count += 1,
                _ => {}
            }
        }
        Ok(EarlierOutcomes::Partial(used_ids))
    }
}
