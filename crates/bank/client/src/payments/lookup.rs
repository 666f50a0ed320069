//! Finds a payment and its state: in the ledger's state by its key, or in the history by its record.

use heronfield_protocol::activity::MAX_PAGE_ENTRIES;
use heronfield_protocol::{
    Detail, Event, Operation, OperationId, Outcome, Payment, PaymentKey, PaymentState, Record,
    ResultCode,
};

use super::PaymentError;
use crate::{Client, ClientError, OutcomeUnknown};

/// What the ledger knows of a key.
pub(super) enum Lookup {
    Found(Box<Payment>),
    /// The id is used, but not by a payment that this bank may read.
    Hidden,
    Absent,
}

/// Returns the result of the end of a payment in `state`, or `None` if it has not ended.
fn get_end_result(state: PaymentState) -> Option<ResultCode> {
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
            .await?;
        Ok(get_end_result(state).unwrap_or(first_result))
    }

    /// Returns a payment that this bank has sent or received within the id window, with its current state.
    pub async fn get_payment(&self, key: PaymentKey) -> Result<Payment, PaymentError> {
        match self.look_up_payment(key).await? {
            Lookup::Found(payment) => Ok(*payment),
            Lookup::Hidden | Lookup::Absent => Err(PaymentError::UnknownPayment(key)),
        }
    }

    /// Like [`Self::get_payment`], but faster for an offer or a queued transfer.
    pub async fn get_payment_state(&self, key: PaymentKey) -> Result<PaymentState, PaymentError> {
        match self
            .execute_operation(Operation::GetPaymentState(key))
            .await?
            .detail
        {
            Detail::Progress(progress) => Ok(progress.state),
            _ => Ok(self.get_payment(key).await?.state),
        }
    }

    /// Like [`Self::get_payment`], for a payment that credits this bank.
    pub(super) async fn get_incoming_payment(
        &self,
        key: PaymentKey,
    ) -> Result<Payment, PaymentError> {
        let payment = self.get_payment(key).await?;
        match payment.credit_bank_id == Some(self.get_bank_id()) {
            true => Ok(payment),
            false => Err(PaymentError::WrongParty("credited")),
        }
    }

    pub(super) async fn look_up_payment(&self, key: PaymentKey) -> Result<Lookup, PaymentError> {
        let outcome = match self.execute_operation(Operation::GetPayment(key)).await {
            Err(ClientError::OutcomeUnknown(OutcomeUnknown::IdUsed { record_index })) => {
                return match self.get_payment_at(record_index).await {
                    Ok(payment) => Ok(Lookup::Found(Box::new(payment))),
                    Err(PaymentError::UnknownRecord(_))
                        if key.debit_bank_id == self.get_bank_id() =>
                    {
                        self.look_up_rejected_payment(record_index).await
                    }
                    Err(PaymentError::UnknownRecord(_)) => Ok(Lookup::Hidden),
                    Err(error) => Err(error),
                };
            }
            result => result?,
        };
        Ok(match (outcome.result, outcome.detail) {
            (_, Detail::Payment(payment)) => Lookup::Found(payment),
            (ResultCode::ReturnRejected, _) => Lookup::Hidden,
            _ => Lookup::Absent,
        })
    }

    /// A rejected write is in no feed, but among its bank's own writes.
    async fn look_up_rejected_payment(&self, record_index: u64) -> Result<Lookup, PaymentError> {
        let page = self.read_writes(record_index..record_index + 1, 1).await?;
        let payment = page
            .entries
            .iterate_records()
            .find_map(|(index, record)| record.into_recorded_write(index)?.to_payment());
        Ok(payment.map_or(Lookup::Hidden, |payment| Lookup::Found(Box::new(payment))))
    }

    /// Returns the payment of this bank whose write or end is the record at `record_index`, however old
    /// it is. A write that the ledger has rejected is not found.
    pub async fn get_payment_at(&self, mut record_index: u64) -> Result<Payment, PaymentError> {
        let mut payment = loop {
            let page = self
                .read_page(None, record_index..record_index.saturating_add(1), 1)
                .await?;
            let record = page.entries.iterate_records().next().map(|entry| entry.1);
            match record {
                Some(Record {
                    event: Event::PaymentEnded(ended),
                    ..
                }) => record_index = ended.offer_record_index,
                record => {
                    let write = record.and_then(|record| record.into_recorded_write(record_index));
                    break write
                        .and_then(|write| write.to_payment())
                        .ok_or(PaymentError::UnknownRecord(record_index))?;
                }
            }
        };
        if !payment.state.is_final() {
            match self
                .execute_operation(Operation::GetPaymentState(payment.key))
                .await
            {
                Ok(Outcome {
                    detail: Detail::Progress(current),
                    ..
                }) if current.record_index == record_index => {
                    (payment.state, payment.end_record_index) =
                        (current.state, current.end_record_index)
                }
                Err(error)
                    if error
                        .get_result_code()
                        .is_none_or(|result| result == ResultCode::Throttled) =>
                {
                    return Err(error.into());
                }
                _ => self.find_end_in_history(&mut payment).await?,
            }
        }
        Ok(payment)
    }

    /// Reads the bank's feed from the write to its end, which follows by its expiry or little later.
    async fn find_end_in_history(&self, payment: &mut Payment) -> Result<(), PaymentError> {
        let end_index = self.find_range(None, None, None).await?.record_count;
        let mut start_index = payment.record_index + 1;
        while start_index < end_index {
            let page = self
                .read_page(None, start_index..end_index, MAX_PAGE_ENTRIES)
                .await?;
            for (record_index, record) in page.entries.iterate_records() {
                if let Event::PaymentEnded(ended) = record.event
                    && ended.offer_record_index == payment.record_index
                {
                    (payment.state, payment.end_record_index) =
                        (ended.end.into(), Some(record_index));
                    return Ok(());
                }
            }
            start_index = page.end_index;
        }
        Ok(())
    }
}
