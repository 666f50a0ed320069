//! Returns and recalls.
//!
//! Attempt n of a return has an id that derives from the original and n. Every client sends attempt n only
//! after it has seen each earlier one rejected, which is final. The ledger executes an id once, so at most
//! one attempt moves money, whatever the number of clients.

use heronfield_protocol::{
    Amount, Command, Detail, Notice, NoticeKind, Outcome, Payment, PaymentKey, PaymentReturn,
    PaymentState, ReasonCode, ResultCode, Timestamp, Transfer,
};

use super::PaymentError;
use super::encryption::Binding;
use super::lookup::Lookup;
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
        let original = require_settled(client.get_incoming_payment(key).await?)?;
        let amount = options.amount.unwrap_or(original.transfer.amount);
        if !(Amount(1)..=original.transfer.amount).contains(&amount) {
            return Err(PaymentError::ReturnAmount(original.transfer.amount));
        }
        let mut attempt = 0;
        let outcome = loop {
            match client
                .try_return(&original, attempt, amount, options)
                .await?
            {
                Some(outcome) => break outcome,
                None => attempt += 1,
            }
        };
        match outcome.payment.transfer.amount {
            returned_amount if returned_amount != amount => {
                Err(PaymentError::AlreadyReturned(returned_amount))
            }
            _ => Ok(outcome),
        }
    }

    /// Returns `None` only if the ledger has shown that the id of `attempt` is used and has returned nothing.
    async fn try_return(
        &self,
        original: &Payment,
        attempt: u32,
        amount: Amount,
        options: ReturnOptions<'_>,
    ) -> Result<Option<ReturnOutcome>, PaymentError> {
        let key = get_return_key(original, attempt);
        if let Lookup::Found(payment) = self.look_up_payment(key).await? {
            return Ok(
                (payment.state == PaymentState::Settled).then_some(ReturnOutcome {
                    payment: *payment,
                    is_repeat: true,
                }),
            );
        }
        let outcome = self.send_return(original, attempt, amount, options).await?;
        let is_repeat = outcome.result == ResultCode::IdConflict || outcome.detail != Detail::None;
        if is_repeat {
            let lookup = WriteId {
                id: key.id,
                created_at: Timestamp::read_clock(),
            }
            .build_lookup();
            let first = self.execute_operation(lookup).await?;
            if matches!(first.detail, Detail::StoredWrite(write) if !write.has_moved_money) {
                return Ok(None);
            }
        } else if outcome.result != ResultCode::Ok {
            return Err(PaymentError::Rejected(outcome.result));
        }
        Ok(Some(ReturnOutcome {
            payment: self.get_payment(key).await?,
            is_repeat,
        }))
    }

    async fn send_return(
        &self,
        original: &Payment,
        attempt: u32,
        amount: Amount,
        options: ReturnOptions<'_>,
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
        // The ledger refuses a return whose id it may have forgotten.
        Ok(self
            .execute_operation(write_id.build_write(command).with_details(details))
            .await?)
    }

    /// Returns the return of `original`, if there is one within the id window. Either bank may ask.
    pub async fn find_return(&self, original: &Payment) -> Result<Option<Payment>, PaymentError> {
        if original.state != PaymentState::Settled {
            return Ok(None);
        }
        for attempt in 0..=u32::MAX {
            match self
                .look_up_payment(get_return_key(original, attempt))
                .await?
            {
                Lookup::Absent => break,
                Lookup::Found(payment) if payment.state == PaymentState::Settled => {
                    return Ok(Some(*payment).filter(|payment| payment.is_return_of(original)));
                }
                Lookup::Found(_) | Lookup::Hidden => {}
            }
        }
        Ok(None)
    }

    /// Asks the credited bank to return a settled payment of this bank. A repeat with the same `reason`
    /// sends nothing.
    pub async fn recall_payment(
        &self,
        key: PaymentKey,
        reason: ReasonCode,
        details: Option<&[u8]>,
    ) -> Result<Outcome, PaymentError> {
        self.send_notice(NoticeKind::Recall, key, reason, details)
            .await
    }

    /// Tells the paying bank that this bank will not return a payment. A repeat with the same `reason`
    /// sends nothing.
    pub async fn refuse_recall(
        &self,
        key: PaymentKey,
        reason: ReasonCode,
        details: Option<&[u8]>,
    ) -> Result<Outcome, PaymentError> {
        self.send_notice(NoticeKind::RecallRefused, key, reason, details)
            .await
    }

    async fn send_notice(
        &self,
        kind: NoticeKind,
        key: PaymentKey,
        reason: ReasonCode,
        details: Option<&[u8]>,
    ) -> Result<Outcome, PaymentError> {
        let client = self.with_shared_timeout();
        let original = require_settled(client.get_payment(key).await?)?;
        let notice = Notice {
            kind,
            original: original.get_ref(),
            credit_bank_id: original.credit_bank_id.unwrap_or(key.debit_bank_id),
            reason,
        };
        let [sender_id, receiver_id] = notice.get_sender_and_receiver();
        if sender_id != client.get_bank_id() {
            return Err(PaymentError::WrongParty(if kind == NoticeKind::Recall {
                "paying"
            } else {
                "credited"
            }));
        }
        let write_id = WriteId {
            id: notice.derive_id(),
            created_at: Timestamp::read_clock(),
        };
        let details = client
            .seal_details(
                receiver_id,
                Binding::new(sender_id, write_id.id, None),
                details,
            )
            .await?;
        let write = write_id.build_write(Command::SendNotice(Box::new(notice)));
        match client
            .execute_operation(write.with_details(details))
            .await?
        {
            outcome if outcome.result == ResultCode::Ok => Ok(outcome),
            outcome => Err(PaymentError::Rejected(outcome.result)),
        }
    }
}

fn require_settled(payment: Payment) -> Result<Payment, PaymentError> {
    match payment.state {
        PaymentState::Settled => Ok(payment),
        state => Err(PaymentError::NotSettled(state)),
    }
}

/// `original` must have settled.
fn get_return_key(original: &Payment, attempt: u32) -> PaymentKey {
    PaymentKey {
        debit_bank_id: original
            .credit_bank_id
            .unwrap_or(original.key.debit_bank_id),
        id: original.get_ref().derive_return_id(attempt),
    }
}
