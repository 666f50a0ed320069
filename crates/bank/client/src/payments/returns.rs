//! Returns a payment at most once. [`super::return_search`] has the reason why.

use heronfield_protocol::{
    Amount, Command, Detail, Outcome, Payment, PaymentKey, PaymentReturn, PaymentState, ReasonCode,
    ResultCode, TermsDigest, Timestamp, Transfer,
};

use super::encryption::Binding;
use super::return_search::{ReturnLocation, get_return_key};
use super::{PaymentError, add_call_nonce, hash_message_id};
use crate::{Client, WriteId};

/// How to return a payment.
#[derive(Clone, Copy, Debug)]
pub struct ReturnOptions<'a> {
    /// Why.
    pub reason: ReasonCode,
    /// The part to return, or `None` for all of it. The rest cannot be returned later.
    pub amount: Option<Amount>,
    /// Details for the paying bank.
    pub details: Option<&'a [u8]>,
}

impl From<ReasonCode> for ReturnOptions<'_> {
    fn from(reason: ReasonCode) -> Self {
        Self {
            reason,
            amount: None,
            details: None,
        }
    }
}

/// The one return of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReturnOutcome {
    /// The return, which has settled.
    pub payment: Payment,
    /// Whether another call had made it, with the reason and the details that stand.
    pub is_repeat: bool,
}

impl Client {
    /// Returns a settled payment that has credited this bank, unless it has been returned.
    /// After [`PaymentError::Rejected`], as for a lack of funds, a later call tries again.
    pub async fn return_payment(
        &self,
        key: PaymentKey,
        options: ReturnOptions<'_>,
    ) -> Result<ReturnOutcome, PaymentError> {
        let client = self.with_shared_timeout();
        let original = client.get_payment(key).await?;
        client.return_found_payment(&original, options, None).await
    }

    /// Like [`Self::return_payment`], for a payment that has been looked up.
    ///
    /// `message_id` is the bank's identifier of this return, such as `RtrId`. With it, a return that another message has
    /// made is [`PaymentError::AlreadyReturned`]. Without it, any return of the same amount is a repeat.
    pub async fn return_found_payment(
        &self,
        original: &Payment,
        options: ReturnOptions<'_>,
        message_id: Option<&[u8]>,
    ) -> Result<ReturnOutcome, PaymentError> {
        let client = self.with_shared_timeout();
        let terms_digest = message_id.map(hash_message_id);
        client.require_credited_bank(original)?;
        require_returnable(original)?;
        let amount = options.amount.unwrap_or(original.transfer.amount);
        if !(Amount(1)..=original.transfer.amount).contains(&amount) {
            return Err(PaymentError::ReturnAmount(original.transfer.amount));
        }
        let mut last_result = None;
        loop {
            let search = client.build_reader().search_return(original, true).await;
            // Another call has used the id of the last attempt, perhaps for this very return.
            let search = search.map_err(|error| match last_result {
                Some(_) => self.mark_as_sent(error),
                None => error,
            })?;
            if let Some(location) = search.location {
                let result = client
                    .confirm_repeat(location, amount, options, terms_digest)
                    .await;
                return result.map_err(|error| self.mark_as_sent(error));
            }
            let attempt = match (search.unused_attempt, last_result) {
                (Some(attempt), result) if result != Some(ResultCode::AlreadySettled) => attempt,
                _ => return Err(PaymentError::Rejected(ResultCode::AlreadySettled)),
            };
            let outcome = client
                .send_return(original, attempt, amount, options, terms_digest.clone())
                .await?;
            match (outcome.result, outcome.detail) {
                (ResultCode::Ok, Detail::None) => {
                    let payment = client.get_payment(get_return_key(original, attempt)).await;
                    return Ok(ReturnOutcome {
                        payment: payment.map_err(|error| self.mark_as_sent(error))?,
                        is_repeat: false,
                    });
                }
                (result @ (ResultCode::IdConflict | ResultCode::AlreadySettled), _)
                | (result, Detail::Repeat { .. }) => last_result = Some(result),
                (result, _) => return Err(PaymentError::Rejected(result)),
            }
        }
    }

    /// Returns the return at `location` if the other arguments ask for that one.
    async fn confirm_repeat(
        &self,
        location: ReturnLocation,
        amount: Amount,
        options: ReturnOptions<'_>,
        terms_digest: Option<TermsDigest>,
    ) -> Result<ReturnOutcome, PaymentError> {
        let payment = self.read_return(location).await?;
        let is_same_message = match terms_digest {
            None => true,
            Some(digest) => match self.read_terms_digest(&payment).await? {
                Some(first_digest) => first_digest.has_same_terms(&digest),
                // Release 0.4 has stored the identifier only among the details.
                None => {
                    options.details.is_some()
                        && self.get_payment_details(&payment).await?.as_deref() == options.details
                }
            },
        };
        match is_same_message && payment.transfer.amount == amount {
            true => Ok(ReturnOutcome {
                payment,
                is_repeat: true,
            }),
            false => Err(PaymentError::AlreadyReturned(payment.transfer.amount)),
        }
    }

    async fn read_return(&self, location: ReturnLocation) -> Result<Payment, PaymentError> {
        // A look-up costs less than a query, but its id may have left the id window meanwhile.
        if let Some(key) = location.key {
            match self.get_payment(key).await {
                Err(PaymentError::UnknownPayment(_)) => {}
                result => return result,
            }
        }
        self.get_payment_at(location.record_index).await
    }

    async fn read_terms_digest(
        &self,
        payment: &Payment,
    ) -> Result<Option<TermsDigest>, PaymentError> {
        let write_id = WriteId {
            id: payment.key.id,
            created_at: payment.timestamp,
        };
        match self
            .execute_operation(write_id.build_lookup())
            .await?
            .detail
        {
            Detail::StoredWrite(write) => {
                Ok(write.terms_digest.filter(TermsDigest::has_message_id))
            }
            _ => Err(PaymentError::Rejected(ResultCode::BeyondIdWindow)),
        }
    }

    async fn send_return(
        &self,
        original: &Payment,
        attempt: u32,
        amount: Amount,
        options: ReturnOptions<'_>,
        terms_digest: Option<TermsDigest>,
    ) -> Result<Outcome, PaymentError> {
        let transfer = Transfer {
            debit_account: original.transfer.credit_account,
            credit_account: original.transfer.debit_account,
            amount,
            ..original.transfer.clone()
        };
        let id = get_return_key(original, attempt).id;
        let binding = Binding::new(self.get_bank_id(), id, Some(&transfer));
        let details = self
            .seal_details(original.key.debit_bank_id, binding, options.details)
            .await?;
        let command = Command::ReturnPayment(Box::new(PaymentReturn {
            transfer,
            original: original.get_ref(),
            attempt,
            reason: options.reason,
        }));
        let write_id = WriteId {
            id,
            created_at: Timestamp::read_clock(),
        };
        let write = write_id.build_write(command).with_details(details);
        let write = write.with_terms_digest(Some(add_call_nonce(terms_digest)));
        // The ledger refuses a return whose id it may have forgotten.
        Ok(self.execute_dependent_write(original, write).await??)
    }

    /// Returns the return of `original`, if there is one. Either bank may ask. If the ledger may have forgotten a return,
    /// the error is [`PaymentError::Rejected`] with `beyond_id_window`.
    pub async fn find_return(&self, original: &Payment) -> Result<Option<Payment>, PaymentError> {
        if original.state != PaymentState::Settled {
            return Ok(None);
        }
        let client = self.with_shared_timeout();
        let reader = client.build_reader();
        let search = reader.search_return(original, false).await?;
        if let Some(location) = search.location {
            let payment = client.read_return(location).await?;
            return Ok(Some(payment).filter(|payment| payment.is_return_of(original)));
        }
        let is_beyond_window = match reader.get_first_link_index() {
            Some(_) => search.is_beyond_window,
            None => reader.may_be_beyond_window(original).await?,
        };
        match is_beyond_window {
            true => Err(PaymentError::Rejected(ResultCode::BeyondIdWindow)),
            false => Ok(None),
        }
    }
}

/// Fails unless `payment` has settled and is no return.
pub(super) fn require_returnable(payment: &Payment) -> Result<(), PaymentError> {
    match (payment.state, payment.original) {
        (PaymentState::Settled, None) => Ok(()),
        (PaymentState::Settled, Some(_)) => Err(PaymentError::IsReturn),
        (state, _) => Err(PaymentError::NotSettled(state)),
    }
}
