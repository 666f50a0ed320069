//! Sends the rows of a transfer file.

use std::collections::{BTreeSet, HashMap};

use heronfield_client::{CallResult, Client, ClientError, QueryError};
use heronfield_formats::time::check_not_in_future;
use heronfield_protocol::{
    AccountId, Command, Currency, Detail, Operation, Reference, ResultCode, Timestamp, Transfer,
};
use heronfield_submission::Progress;
use heronfield_submission::execution::get_stored_write;

use super::converted_ids::{hash_text_id, record_convertible_ids};
use super::results::resolve_answers;
use super::{ControlTotals, RowAmount, RowResult, TransferFile, TransferRow};

/// Why a file could not be checked for duplicates. No transfer was sent.
#[derive(Debug, thiserror::Error)]
pub enum SubmissionError {
    /// A look-up or a marker has no answer.
    #[error(transparent)]
    Call(#[from] ClientError),
    /// The bank's earlier writes cannot be read.
    #[error("cannot read the bank's earlier transfers")]
    Query(#[from] QueryError),
    /// The comparison would take too long. [`TransferFile::check_duplicates`] reports that as a refusal of the file.
    #[error(
        "it must be compared with an estimated {max_count} or more writes of the bank, which a file with UUIDs avoids"
    )]
    TooManyWrites {
        /// The most writes that are read.
        max_count: u64,
    },
}

impl TransferFile {
    /// Completes the validation that needs the ledger or the time `now`, and resolves missing currencies.
    ///
    /// Every debit account must be one of the bank's: a file meant for another bank is refused whole.
    pub async fn prepare_rows(
        &mut self,
        client: &Client,
        control_totals: ControlTotals,
        now: Timestamp,
    ) -> Result<(), ClientError> {
        let account_ids: BTreeSet<_> = self.rows.iter().map(|row| row.debit_account).collect();
        let reads: Vec<_> = account_ids.into_iter().map(Operation::GetAccount).collect();
        let mut currencies = HashMap::new();
        for answer in client.execute_in_order(&reads, |_| {}).await {
            match answer.map(|outcome| outcome.detail) {
                Ok(Detail::Account(account)) => {
                    currencies.insert(account.account_id, account.currency);
                }
                Err(error) if error.get_result_code() != Some(ResultCode::Unauthorized) => {
                    return Err(error);
                }
                _ => {}
            }
        }
        for row in &mut self.rows {
            if let Err((column_name, reason)) = prepare_row(row, &currencies, now) {
                self.errors
                    .push_error(row.create_error(column_name, reason));
            }
        }
        self.check_totals(control_totals);
        Ok(())
    }

    /// Checks the file for duplicates, unless `has_only_new_payments`, and executes its rows in order. Returns
    /// `None`, and sends no transfer, if the file [is refused](Self::get_errors).
    ///
    /// # Panics
    /// If a row has no currency because [`Self::prepare_rows`] was not called.
    pub async fn submit_file(
        &mut self,
        client: &Client,
        has_only_new_payments: bool,
        report_progress: impl Fn(Progress),
    ) -> Result<Option<Vec<RowResult>>, SubmissionError> {
        let lock = match has_only_new_payments || self.get_errors().is_some() {
            true => Ok(None),
            false => self.check_duplicates(client, &report_progress).await,
        };
        let lock = match lock {
            Ok(lock) if self.get_errors().is_none() => {
                let new_rows = match &lock {
                    Some(lock) => {
                        Vec::from_iter(lock.row_indexes.iter().map(|&index| &self.rows[index]))
                    }
                    None if has_only_new_payments => Vec::from_iter(&self.rows),
                    None => Vec::new(),
                };
                let result = record_convertible_ids(client, &new_rows).await;
                result.map(|()| lock).map_err(SubmissionError::from)
            }
            lock => lock,
        };
        let answers = match lock {
            Ok(_) if self.get_errors().is_some() => return Ok(None),
            Ok(lock) => {
                let report_count = |count| report_progress(Progress::Submitting(count));
                let answers = submit_rows(client, &self.rows, report_count).await;
                if let Some(lock) = lock {
                    lock.release_if_rejected(client, &answers).await;
                }
                answers
            }
            Err(SubmissionError::Call(error))
                if error.get_result_code() == Some(ResultCode::IndexBehind) =>
            {
                submit_known_rows(client, &self.rows, error).await
            }
            Err(error) => return Err(error),
        };
        Ok(Some(resolve_answers(client, &self.rows, &answers).await))
    }
}

/// An error holds the name of the column and the reason.
fn prepare_row(
    row: &mut TransferRow,
    currencies: &HashMap<AccountId, Currency>,
    now: Timestamp,
) -> Result<(), (&'static str, String)> {
    check_not_in_future(row.created_at, now).map_err(|error| ("created_at", error.to_string()))?;
    let Some(&currency) = currencies.get(&row.debit_account) else {
        return Err((
            "debit_account",
            format!("{} is not an account of this bank", row.debit_account),
        ));
    };
    if let RowAmount::Unresolved(amount) = &row.amount {
        let result = amount.resolve_amount(currency);
        if let Ok(amount) = amount.convert_amount(currency) {
            row.amount = RowAmount::Resolved(amount, currency);
        }
        result.map_err(|reason| ("amount", reason))?;
    }
    Ok(())
}

/// Executes `rows` in order.
pub(super) async fn submit_rows<'a>(
    client: &Client,
    rows: impl IntoIterator<Item = &'a TransferRow>,
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    let operations: Vec<_> = rows.into_iter().map(build_operation).collect();
    client.execute_in_order(&operations, report_progress).await
}

/// Repeats those of `rows` whose ids are known, which gives their outcomes. A new id is answered with `error`.
async fn submit_known_rows(
    client: &Client,
    rows: &[TransferRow],
    error: ClientError,
) -> Vec<CallResult> {
    let lookups = Vec::from_iter(rows.iter().map(|row| Operation::GetTransfer {
        id: row.id,
        created_at: row.created_at,
    }));
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let known_rows = rows
        .iter()
        .zip(&answers)
        .filter_map(|(row, answer)| get_stored_write(answer).map(|_| row));
    let mut outcomes = submit_rows(client, known_rows, |_| {}).await.into_iter();
    let select_answer = |answer: CallResult| match get_stored_write(&answer) {
        Some(_) => outcomes.next().expect("each known row has an answer"),
        None => answer.and(Err(error)),
    };
    Vec::from_iter(answers.into_iter().map(select_answer))
}

fn build_operation(row: &TransferRow) -> Operation<'_> {
    let (amount, currency) = row.get_resolved_amount();
    let transfer = Transfer {
        debit_account: row.debit_account,
        credit_account: row.credit_account,
        amount,
        currency: Some(currency),
        reference: Reference::new(row.reference.as_str()).expect("the length was checked"),
    };
    Operation::build_write(row.id, row.created_at, Command::Transfer(transfer))
        .with_terms_digest(row.has_text_id().then(|| hash_text_id(&row.source_id)))
}
