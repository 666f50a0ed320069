//! Finds payments and their states: in the ledger's state by their keys, or in the history by their records.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use heronfield_protocol::{
    Detail, Operation, OperationId, Outcome, Payment, PaymentKey, PaymentState, ResultCode,
};

use super::PaymentError;
use super::reader::{FeedEntry, PaymentRecord, get_expired_index};
use crate::Client;

/// The rejected payments whose records are read at once.
const REJECTED_READ_COUNT: usize = 128;

/// Returns the result of the end of a payment in `state`, or `None` if it has not ended.
pub fn get_end_result(state: PaymentState) -> Option<ResultCode> {
    match state {
        PaymentState::Pending { .. } | PaymentState::Queued { .. } => None,
        PaymentState::Settled => Some(ResultCode::Ok),
        PaymentState::Refused(_) => Some(ResultCode::AlreadyRefused),
        PaymentState::Rejected(result) => Some(result),
        PaymentState::Expired => Some(ResultCode::PaymentExpired),
        PaymentState::Cancelled => Some(ResultCode::PaymentCancelled),
    }
}

impl Client {
    /// Returns the present result of the bank's write `id`, to which the ledger has answered `first_result`.
    ///
    /// The ledger repeats `offered` and `queued` after the payment has ended. This replaces them with `ok` if it
    /// has settled, or with the cause of any other end. Any other result is returned without a read.
    pub async fn read_current_result(
        &self,
        id: OperationId,
        first_result: ResultCode,
    ) -> Result<ResultCode, PaymentError> {
        if !first_result.is_pending() {
            return Ok(first_result);
        }
        let debit_bank_id = self.get_bank_id();
        let state = self
            .get_payment_state(PaymentKey { debit_bank_id, id })
            .await
            .map_err(PaymentError::mark_as_recorded)?;
        Ok(get_end_result(state).unwrap_or(first_result))
    }

    /// Returns a payment that this bank has sent or received within the id window, with its current state.
    pub async fn get_payment(&self, key: PaymentKey) -> Result<Payment, PaymentError> {
        self.get_payments(&[key]).await.remove(0)
    }

    /// Like [`Self::get_payment`], for any number of keys. Payments that have left the state share their queries,
    /// and the call continues while it makes progress.
    pub async fn get_payments(&self, keys: &[PaymentKey]) -> Vec<Result<Payment, PaymentError>> {
        let reader = self.build_reader();
        let lookups = Vec::from_iter(keys.iter().copied().map(Operation::GetPayment));
        let answers = reader.execute_lookups(&lookups).await;
        let expired_indexes = answers.iter().filter_map(get_expired_index).collect();
        let entries = reader.read_entries(expired_indexes).await;
        let (mut reads, entries) = (Vec::new(), &entries);
        for (&key, answer) in keys.iter().zip(&answers) {
            if let Some(record_index) = get_expired_index(answer) {
                reads.push(async move {
                    match entries[&record_index].clone()? {
                        FeedEntry::Payment(record) => Ok(record.payment),
                        _ => self.read_unlisted_payment(key, record_index).await,
                    }
                });
            }
        }
        let mut expired = Vec::new();
        let mut reads = stream::iter(reads).buffered(REJECTED_READ_COUNT);
        while let Some(result) = reads.next().await {
            expired.push(result);
        }
        reader.update_states(&mut expired).await;
        let mut expired = expired.into_iter();
        let to_payment = |(&key, answer): (_, &crate::CallResult)| match answer.clone() {
            Ok(Outcome {
                detail: Detail::Payment(payment),
                ..
            }) => Ok(*payment),
            Ok(_) => Err(PaymentError::UnknownPayment(key)),
            Err(error) => get_expired_index(answer)
                .and_then(|_| expired.next())
                .unwrap_or(Err(error.into())),
        };
        keys.iter().zip(&answers).map(to_payment).collect()
    }

    /// A rejected write or a repeat is in no feed, but among its bank's own writes.
    async fn read_unlisted_payment(
        &self,
        key: PaymentKey,
        record_index: u64,
    ) -> Result<Payment, PaymentError> {
        let unknown = PaymentError::UnknownPayment(key);
        if key.debit_bank_id != self.get_bank_id() {
            return Err(unknown);
        }
        let page = self.read_writes(record_index..record_index + 1, 1).await?;
        let mut records = page.entries.iterate_records();
        let record = records.find_map(|(index, record)| PaymentRecord::from_record(index, &record));
        record.map(|record| record.payment).ok_or(unknown)
    }

    /// Like [`Self::get_payment`], but faster for an offer or a queued transfer.
    pub async fn get_payment_state(&self, key: PaymentKey) -> Result<PaymentState, PaymentError> {
        self.get_payment_states(&[key]).await.remove(0)
    }

    /// Like [`Self::get_payment_state`], for any number of keys.
    pub async fn get_payment_states(
        &self,
        keys: &[PaymentKey],
    ) -> Vec<Result<PaymentState, PaymentError>> {
        let lookups = Vec::from_iter(keys.iter().copied().map(Operation::GetPaymentState));
        let answers = self.build_reader().execute_lookups(&lookups).await;
        let (mut states, mut other_keys) = (BTreeMap::new(), Vec::new());
        for (&key, answer) in keys.iter().zip(answers) {
            match answer.map(|outcome| outcome.detail) {
                Ok(Detail::Progress(progress)) => drop(states.insert(key, Ok(progress.state))),
                Ok(_) => other_keys.push(key),
                Err(error) => drop(states.insert(key, Err(error.into()))),
            }
        }
        let payments = self.get_payments(&other_keys).await.into_iter();
        states.extend(
            other_keys
                .iter()
                .copied()
                .zip(payments.map(|payment| Ok(payment?.state))),
        );
        keys.iter().map(|key| states[key].clone()).collect()
    }

    /// Returns the payment of this bank whose write or end is the record at `record_index`, however old
    /// it is. A write that the ledger has rejected is not found.
    pub async fn get_payment_at(&self, mut record_index: u64) -> Result<Payment, PaymentError> {
        let mut end = None;
        let mut payment = loop {
            match self.read_entry(record_index).await? {
                FeedEntry::Payment(record) => break record.payment,
                FeedEntry::End { ended, .. } => {
                    end = Some((ended.end.into(), Some(record_index)));
                    record_index = ended.offer_record_index;
                }
                FeedEntry::Other => return Err(PaymentError::UnknownRecord(record_index)),
            }
        };
        (payment.state, payment.end_record_index) =
            end.unwrap_or((payment.state, payment.end_record_index));
        let mut payments = [Ok(payment)];
        self.build_reader().update_states(&mut payments).await;
        let [payment] = payments;
        payment
    }

    async fn read_entry(&self, record_index: u64) -> Result<FeedEntry, PaymentError> {
        let entries = self
            .build_reader()
            .read_entries([record_index].into())
            .await;
        entries[&record_index].clone()
    }
}
