//! Withholds a new payment that a release before 0.4 may have settled under another text id.
//!
//! Those releases accepted ids in any script, and a program may have converted such an id to ASCII since. So new
//! payments are [compared by content](heronfield_submission::duplicates) with the transfers that have no [origin](super::origin).
//! Under another date, the [markers](heronfield_submission::spelling_markers) of those releases show a conversion.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use heronfield_client::{Client, ClientError, QueryError};
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{Operation, OperationId, ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{
    DuplicateFinder, MINUTE_US, NewPayment, is_row_digest, read_paid_transfers, truncate_time,
};
use heronfield_submission::execution::get_result_code;
use heronfield_submission::spelling_markers::{
    OwnSpellings, derive_spelling_id, has_earlier_releases,
};

use super::decision::{refuse_payment, resolve_transfer};
use super::directory::BankDirectory;
use super::origin::Origin;
use super::passes::Attempt;
use super::{Transaction, TransactionStatus};

/// Maps the index of each payment that equals an earlier transfer to the sequence number of that transfer.
type Duplicates = BTreeMap<usize, u64>;
/// The duplicates of each comparison of a batch, and a value for [`EarlierTransfers::date_limit_us`].
type ReadResult = Result<(Vec<Duplicates>, u64), QueryError>;

/// Returns the content of `transaction`, if it is a payment under a text id.
fn build_new_payment(transaction: &Transaction, directory: &BankDirectory) -> Option<NewPayment> {
    let payment = transaction
        .get_payment()
        .filter(|_| transaction.has_hashed_id())?;
    let transfer = resolve_transfer(payment, directory)?;
    Some(NewPayment {
        created_at: transaction.created_at,
        debit_account: transfer.debit_account,
        credit_account: transfer.credit_account,
        amount: transfer.amount,
        id_pattern: None,
    })
}

/// Returns the text from which the markers of an id are derived.
fn join_id_texts(transaction: &Transaction) -> Option<String> {
    let references = &transaction.references;
    match references.transaction_id.as_deref() {
        Some(text) => Some(text.into()),
        None => Some(format!(
            "{}\0{}",
            transaction.get_message_id()?,
            references.end_to_end_id.as_deref()?
        )),
    }
}

/// Returns the index and the status of each payment that an earlier release may have settled under a richer spelling of its id.
pub(super) async fn find_respelled_payments(
    client: &Client,
    directory: &BankDirectory,
    transactions: &[Transaction],
) -> Result<Vec<(usize, TransactionStatus)>, ClientError> {
    if !has_earlier_releases(client) {
        return Ok(Vec::new());
    }
    let build_lookup = |(index, transaction)| {
        let payment = build_new_payment(transaction, directory)?;
        let id = derive_spelling_id(&join_id_texts(transaction)?, &payment);
        Some((
            index,
            Operation::GetTransfer {
                id,
                created_at: Timestamp(u64::MAX),
            },
        ))
    };
    let (indexes, lookups): (Vec<_>, Vec<_>) = transactions
        .iter()
        .enumerate()
        .filter_map(build_lookup)
        .unzip();
    let own_spellings = OwnSpellings::new(transactions.iter().filter_map(join_id_texts));
    let mut statuses = Vec::new();
    for (index, answer) in indexes
        .into_iter()
        .zip(client.execute_in_order(&lookups, |_| {}).await)
    {
        let reason = "may repeat an id with diacritics; a new payment needs a UETR";
        match (get_result_code(&answer), &answer) {
            _ if own_spellings.is_other_marker(&answer) => {
                statuses.push((index, refuse_payment("AM05", reason)))
            }
            (Some(ResultCode::IndexBehind), _) => {
                statuses.push((index, TransactionStatus::from_answer(&answer)))
            }
            (_, Ok(_)) => {}
            (_, Err(error)) => return Err(*error),
        }
    }
    Ok(statuses)
}

/// The new payments of one document.
#[derive(Debug, Default)]
struct Comparison {
    payments: Vec<NewPayment>,
    /// The start of the minute of the earliest one.
    min_date: Timestamp,
    /// A transfer with one of these ids is another payment of the same document.
    document_ids: HashSet<OperationId>,
    result: OnceLock<Result<Duplicates, QueryError>>,
}

/// What earlier comparisons have shown, so that a gateway reads the history once and not for every document.
#[derive(Debug)]
pub(super) struct EarlierTransfers {
    /// Every transfer of an earlier release is dated before this time, in microseconds.
    date_limit_us: AtomicU64,
    /// Held during a read of the history.
    read_lock: tokio::sync::Mutex<()>,
    waiting: Mutex<Vec<Weak<Comparison>>>,
}

impl Default for EarlierTransfers {
    fn default() -> Self {
        Self {
            date_limit_us: AtomicU64::new(u64::MAX),
            read_lock: Default::default(),
            waiting: Default::default(),
        }
    }
}

impl EarlierTransfers {
    fn may_have_date(&self, created_at: Timestamp) -> bool {
        truncate_time(created_at, MINUTE_US).0 < self.date_limit_us.load(Ordering::Relaxed)
    }

    /// Sets [`Attempt::withheld_status`] of each new payment that equals an earlier transfer, or cannot be compared.
    pub(super) async fn withhold_duplicates(
        &self,
        client: &Client,
        directory: &BankDirectory,
        attempts: &mut [Attempt<'_>],
        report_progress: impl Fn(Progress),
    ) -> Result<(), ClientError> {
        if !has_earlier_releases(client) {
            return Ok(());
        }
        let build_candidate = |(index, attempt): (usize, &Attempt)| {
            let transaction = attempt.transaction;
            let payment = build_new_payment(transaction, directory)
                .filter(|_| self.may_have_date(transaction.created_at))?;
            Some(((index, payment), attempt.build_lookup()))
        };
        let (candidates, lookups): (Vec<_>, Vec<_>) = attempts
            .iter()
            .enumerate()
            .filter_map(build_candidate)
            .unzip();
        let answers = client.execute_in_order(&lookups, |_| {}).await;
        let (mut indexes, mut payments) = (Vec::new(), Vec::new());
        for ((index, payment), answer) in candidates.into_iter().zip(answers) {
            match (get_result_code(&answer), answer) {
                (Some(ResultCode::NotFound), _) => {
                    indexes.push(index);
                    payments.push(payment);
                }
                // The operators may import the expired ids before the payment is sent.
                (Some(ResultCode::IndexBehind), answer) => {
                    attempts[index].withhold_payment(TransactionStatus::from_answer(&answer));
                }
                (Some(ResultCode::TooOld), _) | (_, Ok(_)) => {}
                (_, Err(error)) => return Err(error),
            }
        }
        let Some(min_date) = payments.iter().map(|payment| payment.created_at).min() else {
            return Ok(());
        };
        let comparison = Comparison {
            payments,
            min_date: truncate_time(min_date, MINUTE_US),
            document_ids: attempts.iter().map(|attempt| attempt.id).collect(),
            result: OnceLock::new(),
        };
        match self
            .share_read(comparison, |batch| {
                compare_payments(client, batch, &report_progress)
            })
            .await
        {
            Ok(duplicates) => {
                for (payment_index, sequence) in duplicates {
                    let reason = format!(
                        "may repeat the transfer at sequence {sequence} under another id; a new payment needs a UETR"
                    );
                    attempts[indexes[payment_index]]
                        .withhold_payment(refuse_payment("AM05", &reason));
                }
            }
            Err(error) => {
                let reason = format!("earlier transfers were not compared: {error}");
                for index in indexes {
                    attempts[index].withhold_payment(refuse_payment("NARR", &reason));
                }
            }
        }
        Ok(())
    }

    /// Returns the result of `comparison`, from a call of `read` that starts after this call. Whoever holds the lock
    /// reads for all that wait, so concurrent documents take the bank's read budget once.
    ///
    /// The wait has no timeout of its own: a busy bank's history takes longer than any call, and each page has one.
    async fn share_read<F: Future<Output = ReadResult>>(
        &self,
        comparison: Comparison,
        read: impl Fn(Vec<Arc<Comparison>>) -> F,
    ) -> Result<Duplicates, QueryError> {
        let comparison = Arc::new(comparison);
        self.lock_waiting().push(Arc::downgrade(&comparison));
        let _guard = self.read_lock.lock().await;
        loop {
            if let Some(result) = comparison.result.get() {
                return result.clone();
            }
            if !self.may_have_date(comparison.min_date) {
                return Ok(Duplicates::new());
            }
            let mut batch = Vec::new();
            self.lock_waiting().retain(|waiting| {
                let open = waiting.upgrade().filter(|other| {
                    other.result.get().is_none() && self.may_have_date(other.min_date)
                });
                open.map(|other| batch.push(other)).is_some()
            });
            let min_date = batch.iter().map(|other| other.min_date).min();
            match read(batch.clone()).await {
                Ok((results, date_limit_us)) => {
                    self.date_limit_us
                        .fetch_min(date_limit_us, Ordering::Relaxed);
                    for (other, duplicates) in batch.iter().zip(results) {
                        other.result.get_or_init(|| Ok(duplicates));
                    }
                }
                // The history of a later date may be available.
                Err(error) => {
                    for other in batch.iter().filter(|other| {
                        !error.is_history_lacking() || Some(other.min_date) == min_date
                    }) {
                        other.result.get_or_init(|| Err(error));
                    }
                }
            }
        }
    }

    fn lock_waiting(&self) -> MutexGuard<'_, Vec<Weak<Comparison>>> {
        self.waiting.lock().expect("no holder of the lock panics")
    }
}

/// Compares the payments of `batch` with the bank's transfers from their earliest date on.
async fn compare_payments(
    client: &Client,
    batch: Vec<Arc<Comparison>>,
    report_progress: impl Fn(Progress),
) -> ReadResult {
    let min_date = batch
        .iter()
        .map(|comparison| comparison.min_date)
        .min()
        .unwrap_or_default();
    let mut finders = Vec::from_iter(
        batch
            .iter()
            .map(|comparison| DuplicateFinder::new(&comparison.payments)),
    );
    let mut indexes_by_content = HashMap::<_, BTreeSet<usize>>::new();
    for (index, comparison) in batch.iter().enumerate() {
        for payment in &comparison.payments {
            indexes_by_content
                .entry(payment.get_content_key())
                .or_default()
                .insert(index);
        }
    }
    let mut date_limit_us = min_date.0;
    let compare_transfer = |recorded: &RecordedWrite<'_>, paid: &NewPayment| {
        let digest = recorded.write.terms_digest.as_ref();
        if digest.is_some_and(is_row_digest) || Origin::from_digest(digest).is_some() {
            return;
        }
        date_limit_us = date_limit_us.max(paid.created_at.0.saturating_add(1));
        for &index in indexes_by_content
            .get(&paid.get_content_key())
            .into_iter()
            .flatten()
        {
            if !batch[index].document_ids.contains(&recorded.write.id) {
                finders[index].add_paid_transfer(paid, recorded.sequence);
            }
        }
    };
    read_paid_transfers(client, min_date, None, compare_transfer, report_progress).await?;
    Ok((
        finders
            .iter()
            .map(DuplicateFinder::list_duplicates)
            .collect(),
        date_limit_us,
    ))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Duration;

    use futures_util::future::join_all;

    use super::*;

    const READ_DURATION: Duration = Duration::from_secs(3600);
    const TOO_OLD: QueryError = QueryError::Refused(ResultCode::TooOld);

    /// Runs one comparison for each of `minutes` at once. A read from a minute has the date limit that `find_limit`
    /// gives, and reports each comparison's minute as its duplicate. Also returns the size of each batch.
    async fn run_comparisons(
        minutes: &[u64],
        find_limit: impl Fn(u64) -> Result<u64, QueryError>,
    ) -> (Vec<Result<Option<u64>, QueryError>>, Vec<usize>) {
        let (transfers, batch_sizes) = (EarlierTransfers::default(), RefCell::new(Vec::new()));
        let read = |batch: Vec<Arc<Comparison>>| {
            batch_sizes.borrow_mut().push(batch.len());
            let minutes = Vec::from_iter(
                batch
                    .iter()
                    .map(|comparison| comparison.min_date.0 / MINUTE_US),
            );
            let limit = find_limit(*minutes.iter().min().unwrap());
            async move {
                tokio::time::sleep(READ_DURATION).await;
                Ok((
                    minutes
                        .into_iter()
                        .map(|minute| [(0, minute)].into())
                        .collect(),
                    limit? * MINUTE_US,
                ))
            }
        };
        let comparisons = minutes.iter().map(|minute| Comparison {
            min_date: Timestamp(minute * MINUTE_US),
            ..Comparison::default()
        });
        let results =
            join_all(comparisons.map(|comparison| transfers.share_read(comparison, read))).await;
        (
            results
                .into_iter()
                .map(|result| Ok(result?.remove(&0)))
                .collect(),
            batch_sizes.take(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_a_slow_read_that_excludes_later_dates() {
        let expected = vec![Ok(Some(5)), Ok(None), Ok(None), Ok(Some(4))];
        assert_eq!(
            run_comparisons(&[5, 5, 6, 4], Ok).await,
            (expected, vec![1, 1])
        );
    }

    #[tokio::test(start_paused = true)]
    async fn read_once_for_all_waiting_documents() {
        let minutes = [5, 6, 7, 8];
        assert_eq!(
            run_comparisons(&minutes, |_| Ok(9)).await,
            (minutes.map(|minute| Ok(Some(minute))).into(), vec![1, 3])
        );
        let timeout = QueryError::Timeout(READ_DURATION);
        assert_eq!(
            run_comparisons(&minutes, |_| Err(timeout)).await,
            (vec![Err(timeout); 4], vec![1, 3])
        );
    }

    #[tokio::test(start_paused = true)]
    async fn refuse_only_the_document_whose_history_has_expired() {
        let find_limit = |minute| if minute < 5 { Err(TOO_OLD) } else { Ok(9) };
        assert_eq!(
            run_comparisons(&[5, 6, 1, 7], find_limit).await.0,
            [Ok(Some(5)), Ok(Some(6)), Err(TOO_OLD), Ok(Some(7))]
        );
    }
}
