//! Withholds a new payment that a release before 0.4 may have settled under another text id.
//!
//! Those releases accepted ids in any script, and a program may have converted such an id to ASCII since. So new
//! payments are [compared by content](heronfield_submission::duplicates) with the transfers that have no [origin](super::origin).

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

use heronfield_client::{Client, ClientError, QueryError};
use heronfield_protocol::record::RecordedWrite;
use heronfield_protocol::{OperationId, ResultCode, Timestamp};
use heronfield_submission::Progress;
use heronfield_submission::duplicates::{
    MINUTE_US, NewPayment, find_duplicates, is_row_digest, truncate_time,
};
use heronfield_submission::execution::get_result_code;
use tokio::time::Instant;

use super::TransactionStatus;
use super::decision::{refuse_payment, resolve_transfer};
use super::directory::BankDirectory;
use super::origin::Origin;
use super::passes::Attempt;

/// What earlier comparisons have shown, so that a gateway reads the history once and not for every document.
#[derive(Debug)]
pub(super) struct EarlierTransfers {
    /// Every transfer of an earlier release is dated before this time, in microseconds.
    date_limit_us: AtomicU64,
    /// Held during the first read of the history, whose result may save the waiting documents theirs. It has the
    /// time and the error of the last such read that timed out.
    read_lock: tokio::sync::Mutex<Option<(Instant, QueryError)>>,
}

impl Default for EarlierTransfers {
    fn default() -> Self {
        Self {
            date_limit_us: AtomicU64::new(u64::MAX),
            read_lock: Default::default(),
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
        let build_candidate = |(index, attempt): (usize, &Attempt)| {
            let transaction = attempt.transaction;
            let payment = transaction.get_payment().filter(|_| {
                transaction.has_hashed_id() && self.may_have_date(transaction.created_at)
            })?;
            let transfer = resolve_transfer(payment, directory)?;
            let payment = NewPayment {
                created_at: transaction.created_at,
                debit_account: transfer.debit_account,
                credit_account: transfer.credit_account,
                amount: transfer.amount,
                id_pattern: None,
            };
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
                // The index may catch up before the payment is sent.
                (Some(ResultCode::IndexBehind), answer) => {
                    attempts[index].withhold_payment(TransactionStatus::from_answer(&answer));
                }
                (Some(ResultCode::TooOld), _) | (_, Ok(_)) => {}
                (_, Err(error)) => return Err(error),
            }
        }
        if payments.is_empty() {
            return Ok(());
        }
        let document_ids = HashSet::from_iter(attempts.iter().map(|attempt| attempt.id));
        match self
            .compare_payments(client, &payments, &document_ids, report_progress)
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

    /// Maps the index of each of `payments` that equals an earlier transfer to the sequence number of that transfer.
    async fn compare_payments(
        &self,
        client: &Client,
        payments: &[NewPayment],
        document_ids: &HashSet<OperationId>,
        report_progress: impl Fn(Progress),
    ) -> Result<BTreeMap<usize, u64>, QueryError> {
        let Some(min_date) = payments.iter().map(|payment| payment.created_at).min() else {
            return Ok(BTreeMap::new());
        };
        let date_limit_us = AtomicU64::new(truncate_time(min_date, MINUTE_US).0);
        let is_compared = |recorded: &RecordedWrite<'_>| {
            let digest = recorded.write.terms_digest.as_ref();
            if digest.is_some_and(is_row_digest) || Origin::from_digest(digest).is_some() {
                return false;
            }
            let next_date_us = recorded.get_created_at().0.saturating_add(1);
            date_limit_us.fetch_max(next_date_us, Ordering::Relaxed);
            !document_ids.contains(&recorded.write.id)
        };
        let read = async {
            let duplicates =
                find_duplicates(client, payments, None, is_compared, report_progress).await?;
            Ok((duplicates, date_limit_us.load(Ordering::Relaxed)))
        };
        self.share_first_read(min_date, read).await
    }

    /// Runs `read`, which returns the duplicates and a date limit, unless the first read excludes `min_date`.
    ///
    /// The wait for that read has no timeout of its own: a busy bank's history takes longer than any call, and each
    /// page has one. If a page times out, so do all waiting documents, instead of one after the other.
    async fn share_first_read(
        &self,
        min_date: Timestamp,
        read: impl Future<Output = Result<(BTreeMap<usize, u64>, u64), QueryError>>,
    ) -> Result<BTreeMap<usize, u64>, QueryError> {
        let started_at = Instant::now();
        let last_timeout = self.read_lock.lock().await;
        if !self.may_have_date(min_date) {
            return Ok(BTreeMap::new());
        }
        if let Some((failed_at, error)) = &*last_timeout
            && *failed_at > started_at
        {
            return Err(*error);
        }
        let is_first_read = self.date_limit_us.load(Ordering::Relaxed) == u64::MAX;
        let mut guard = is_first_read.then_some(last_timeout);
        let result = read.await;
        if let (Some(last_timeout), Err(error @ QueryError::Timeout(_))) = (&mut guard, &result) {
            **last_timeout = Some((Instant::now(), *error));
        }
        let (duplicates, date_limit_us) = result?;
        self.date_limit_us
            .fetch_min(date_limit_us, Ordering::Relaxed);
        Ok(duplicates)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const DATE: Timestamp = Timestamp(MINUTE_US);
    const READ_DURATION: Duration = Duration::from_secs(3600);

    #[tokio::test(start_paused = true)]
    async fn wait_for_a_slow_first_read_and_share_only_its_timeout() {
        let timeout = QueryError::Timeout(Duration::from_secs(5));
        let too_old = QueryError::Refused(ResultCode::TooOld);
        let own_result = BTreeMap::from([(0, 7)]);
        for (first_result, expected) in [
            (Ok((BTreeMap::new(), DATE.0)), Ok(BTreeMap::new())),
            (Ok((BTreeMap::new(), DATE.0 + 1)), Ok(own_result.clone())),
            (Err(timeout), Err(timeout)),
            (Err(too_old), Ok(own_result.clone())),
        ] {
            let transfers = EarlierTransfers::default();
            let first_read = async {
                tokio::time::sleep(READ_DURATION).await;
                first_result
            };
            let read_again = || async { Ok((own_result.clone(), DATE.0 + 1)) };
            let (_, actual) = tokio::join!(
                biased;
                transfers.share_first_read(DATE, first_read),
                transfers.share_first_read(DATE, read_again()),
            );
            assert_eq!(actual, expected);
            assert!(transfers.share_first_read(DATE, read_again()).await.is_ok());
        }
    }
}
