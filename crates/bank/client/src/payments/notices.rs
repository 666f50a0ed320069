//! Recalls and their refusals.

use heronfield_protocol::{
    Command, Detail, Notice, NoticeKind, Outcome, Payment, PaymentKey, ReasonCode, ResultCode,
    Timestamp,
};

use super::encryption::Binding;
use super::returns::require_returnable;
use super::{PaymentError, add_call_nonce, hash_message_id};
use crate::{Client, WriteId};

/// A recall or its refusal.
#[derive(Clone, Copy, Debug)]
pub struct NewNotice<'a> {
    /// Which of the two it is.
    pub kind: NoticeKind,
    /// The settled payment.
    pub key: PaymentKey,
    /// Why.
    pub reason: ReasonCode,
    /// Details for the other bank.
    pub details: Option<&'a [u8]>,
    /// The bank's identifier of this message, such as `CxlId`. A notice is a repeat, and sends nothing, if it has the kind,
    /// the payment, the reason and the identifier of an earlier one.
    pub message_id: Option<&'a [u8]>,
}

impl NewNotice<'_> {
    fn build_notice(&self, original: &Payment) -> Notice {
        Notice {
            kind: self.kind,
            original: original.get_ref(),
            credit_bank_id: original
                .credit_bank_id
                .unwrap_or(original.key.debit_bank_id),
            reason: self.reason,
        }
    }
}

/// A notice that is in the feeds of both banks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoticeOutcome {
    /// Its position in the total order.
    pub sequence: u64,
    /// When an earlier call has sent it, if one has.
    pub repeat_of: Option<Timestamp>,
}

impl From<NoticeOutcome> for Outcome {
    fn from(notice: NoticeOutcome) -> Self {
        let to_detail = |first_created_at| Detail::Repeat { first_created_at };
        Self {
            detail: notice.repeat_of.map_or(Detail::None, to_detail),
            ..Self::new(ResultCode::Ok, notice.sequence)
        }
    }
}

impl Client {
    /// Asks the credited bank to return a settled payment of this bank. A repeat with the same `reason` sends nothing;
    /// [`Self::send_notice`] can send another recall.
    pub async fn recall_payment(
        &self,
        key: PaymentKey,
        reason: ReasonCode,
        details: Option<&[u8]>,
    ) -> Result<Outcome, PaymentError> {
        let (kind, message_id) = (NoticeKind::Recall, None);
        Ok(self
            .send_notice(NewNotice {
                kind,
                key,
                reason,
                details,
                message_id,
            })
            .await?
            .into())
    }

    /// Like [`Self::recall_payment`], but tells the paying bank that this bank will not return a payment.
    pub async fn refuse_recall(
        &self,
        key: PaymentKey,
        reason: ReasonCode,
        details: Option<&[u8]>,
    ) -> Result<Outcome, PaymentError> {
        let (kind, message_id) = (NoticeKind::RecallRefused, None);
        Ok(self
            .send_notice(NewNotice {
                kind,
                key,
                reason,
                details,
                message_id,
            })
            .await?
            .into())
    }

    /// Sends `notice`, unless it is a repeat.
    pub async fn send_notice(&self, notice: NewNotice<'_>) -> Result<NoticeOutcome, PaymentError> {
        let client = self.with_shared_timeout();
        let original = client.get_payment(notice.key).await?;
        client.send_found_notice(&original, notice).await
    }

    /// Returns the outcome and the details of the notice that has the kind and the reason of `notice`, but no `message_id`.
    /// Release 0.4 has stored that identifier only among the details.
    pub async fn find_unidentified_notice(
        &self,
        original: &Payment,
        notice: NewNotice<'_>,
    ) -> Result<Option<(NoticeOutcome, Vec<u8>)>, PaymentError> {
        let client = self.with_shared_timeout();
        let id = notice.build_notice(original).derive_id();
        let lookup = client.build_lookup(id, Some(Timestamp(u64::MAX)));
        let Detail::StoredWrite(write) = client.execute_operation(lookup).await?.detail else {
            return Ok(None);
        };
        let index = write.record_index;
        let page = client
            .build_reader()
            .read_page(index..index.saturating_add(1))
            .await?;
        // A rejected write is in no feed.
        let Some((_, record)) = page.entries.iterate_records().next() else {
            return Ok(None);
        };
        let details = client.read_details(&[(index, &record)]).await.remove(0)?;
        let outcome = NoticeOutcome {
            sequence: write.sequence,
            repeat_of: Some(write.created_at),
        };
        Ok(details.map(|details| (outcome, details)))
    }

    /// Like [`Self::send_notice`], if the payment has been looked up as `original`.
    pub async fn send_found_notice(
        &self,
        original: &Payment,
        new_notice: NewNotice<'_>,
    ) -> Result<NoticeOutcome, PaymentError> {
        let client = self.with_shared_timeout();
        require_returnable(original)?;
        let notice = new_notice.build_notice(original);
        let [sender_id, receiver_id] = notice.get_sender_and_receiver();
        if sender_id != client.get_bank_id() {
            return Err(PaymentError::WrongParty(match notice.kind {
                NoticeKind::Recall => "paying",
                NoticeKind::RecallRefused => "credited",
            }));
        }
        let terms_digest = new_notice.message_id.map(hash_message_id);
        let send_write = async |write_id: WriteId| {
            let binding = Binding::new(sender_id, write_id.id, None);
            let details = client
                .seal_details(receiver_id, binding, new_notice.details)
                .await?;
            let write = write_id.build_write(Command::SendNotice(Box::new(notice)));
            let write = write
                .with_terms_digest(Some(add_call_nonce(terms_digest.clone())))
                .with_details(details);
            client.execute_dependent_write(original, write).await
        };
        let write_id = WriteId {
            id: notice.derive_message_id(terms_digest.as_ref()),
            created_at: Timestamp::read_clock(),
        };
        let answer = send_write(write_id).await?;
        let outcome = match crate::get_result_code(&answer) {
            // Another write has taken the id. A notice moves no money, so it is better delivered twice than never.
            Some(ResultCode::IdConflict | ResultCode::TooOld) => {
                let answer = send_write(WriteId::generate_unique()).await?;
                answer.map_err(|error| self.mark_as_sent(error.into()))?
            }
            _ => answer?,
        };
        match (outcome.result, outcome.detail) {
            (ResultCode::Ok, detail) => Ok(NoticeOutcome {
                sequence: outcome.sequence,
                repeat_of: match detail {
                    Detail::Repeat { first_created_at } => Some(first_created_at),
                    _ => None,
                },
            }),
            (result, _) => Err(PaymentError::Rejected(result)),
        }
    }
}
