//! Refuses a file that may repeat a payment [under another text id](heronfield_submission::duplicates).

use std::collections::{BTreeMap, HashMap};
use std::sync::OnceLock;

use heronfield_client::{Client, QueryError};
use heronfield_formats::text::Quoted;
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{AccountId, Amount, Command, OperationId, ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{NewPayment, WriteLimit, find_duplicates, hash_id_pattern};
use heronfield_submission::execution::{get_result_code, look_up_ids};
use heronfield_submission::spelling_markers::{
    OwnSpellings, derive_spelling_id, has_earlier_releases,
};

use super::converted_ids::{WRITE_LIMIT, find_converted_rows, index_earlier_rows};
use super::file_lock::FileLock;
use super::{SubmissionError, TransferFile, TransferRow};

/// How often the writes are indexed before a file is refused. Each round reads those that were made during the one before.
const MAX_INDEXING_ROUND_COUNT: usize = 3;

/// The debited account, the credited account and the amount.
pub(super) type Movement = (AccountId, AccountId, Amount);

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
        self.check_duplicates_with_limit(client, WRITE_LIMIT, report_progress)
            .await
    }

    /// Like [`Self::check_duplicates`], for tests with a small `limit`.
    #[doc(hidden)]
    pub async fn check_duplicates_with_limit(
        &mut self,
        client: &Client,
        limit: WriteLimit,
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
        let new_rows = Vec::from_iter(indexes.iter().map(|&index| &rows[index]));
        match explain_duplicates(client, rows, &new_rows, &payments, limit, report_progress).await {
            Ok(reasons) if reasons.is_empty() => {
                let lock = FileLock::acquire_lock(client, rows, indexes, &payments).await?;
                if lock.is_some() {
                    return Ok(lock);
                }
                let reason = "a file with the same accounts, amounts and times is being submitted \
                              under other ids, or was interrupted";
                self.refuse_duplicate(earliest_index, reason);
            }
            Ok(reasons) => {
                for (payment_index, reason) in reasons {
                    self.refuse_duplicate(indexes[payment_index], &reason);
                }
            }
            Err(SubmissionError::Query(QueryError::Refused(ResultCode::TooOld))) => {
                let reason =
                    "the replicas no longer have all transfers with which it must be compared";
                self.refuse_duplicate(earliest_index, reason);
            }
            Err(error @ SubmissionError::TooManyWrites { .. }) => {
                self.refuse_duplicate(earliest_index, &error.to_string());
            }
            Err(error) => return Err(error),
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

/// Maps the index of each of `new_rows` that may be paid already to the reason. `payments` has their content, and `rows`
/// is the whole file.
async fn explain_duplicates(
    client: &Client,
    rows: &[TransferRow],
    new_rows: &[&TransferRow],
    payments: &[NewPayment],
    limit: WriteLimit,
    report_progress: impl Fn(Progress),
) -> Result<BTreeMap<usize, String>, SubmissionError> {
    let row_index = RowIndex::new(rows);
    let is_compared = |recorded: &RecordedWrite<'_>| {
        !matches!(&recorded.write.command, Command::Transfer(paid)
            if row_index.contains_payment(recorded.write.id, (paid.debit_account, paid.credit_account, paid.amount)))
    };
    let mut round_count = 0;
    // Indexing may take hours, so both comparisons follow it.
    let (content, duplicates) = loop {
        let duplicates =
            find_duplicates(client, payments, None, is_compared, &report_progress).await?;
        if !duplicates.is_empty() {
            break ("accounts, amount and created_at", duplicates);
        }
        match find_converted_rows(client, new_rows, &row_index, limit, &report_progress).await {
            Err(SubmissionError::TooManyWrites { .. })
                if round_count < MAX_INDEXING_ROUND_COUNT
                    && index_earlier_rows(client, new_rows, &row_index, &report_progress)
                        .await? =>
            {
                round_count += 1
            }
            result => break ("accounts and amount", result?),
        }
    };
    let describe_transfer = |(index, sequence)| {
        let reason = format!(
            "a transfer with its {content} is already paid under another id (sequence {sequence})"
        );
        (index, reason)
    };
    if !duplicates.is_empty() || !has_earlier_releases(client) {
        return Ok(duplicates.into_iter().map(describe_transfer).collect());
    }
    let marker_ids = new_rows.iter().zip(payments).map(|(row, payment)| {
        (
            derive_spelling_id(&row.source_id, payment),
            Timestamp(u64::MAX),
        )
    });
    let markers = look_up_ids(client, Vec::from_iter(marker_ids)).await?;
    let own_spellings = OwnSpellings::new(rows.iter().map(|row| &row.source_id));
    let indexes =
        (0..markers.len()).filter(|&index| own_spellings.is_other_marker(&markers[index]));
    let reason =
        "its accounts and amount were submitted under an id that differs only in diacritics";
    Ok(indexes.map(|index| (index, reason.into())).collect())
}
