//! What is known of a payment that a message may name.

use heronfield_client::payments::PaymentRecord;
use heronfield_protocol::operation::Fingerprint;
use heronfield_protocol::{BankId, PaymentKey, PaymentState, StoredWrite, Timestamp, WriteKind};

use super::content::Content;

#[derive(Debug)]
pub(crate) struct Candidate {
    pub(crate) key: PaymentKey,
    pub(crate) write: StoredWrite,
    pub(crate) credit_bank_id: Option<BankId>,
    /// The fingerprints of the payment in the named message, if that has repeated it.
    pub(crate) repeat_fingerprints: Option<Vec<Fingerprint>>,
    /// Whether the payment may have been repeated under the named date.
    pub(crate) allows_other_date: bool,
    /// Only the paying bank knows of them.
    pub(crate) rivals: Vec<Rival>,
    /// Its record id, and that of the stated recall if that recalls it. They are read only if the message states one.
    pub(super) record_ids: Option<Vec<u64>>,
    /// It takes a query, so it is read only if `write` does not confirm the message.
    pub(super) content: Option<Content>,
    /// Likewise, for an offer or a queued transfer.
    pub(super) end: Option<End>,
}

/// Another payment that was sent under the id of a candidate, and has not settled.
#[derive(Debug, Default)]
pub(crate) struct Rival {
    /// Those of its elements, its amount and its date, or `None` if its marker has none.
    pub(crate) fingerprints: Option<Vec<Fingerprint>>,
    /// Whether its status was `RJCT`.
    pub(crate) is_rejected: bool,
}

/// The record that has ended an offer or a queued transfer.
#[derive(Clone, Copy, Debug)]
pub(super) struct End {
    pub(super) sequence: u64,
    pub(super) timestamp: Timestamp,
    pub(super) is_settled: bool,
}

impl Candidate {
    pub(crate) fn from_record(record: PaymentRecord) -> Self {
        let payment = record.payment;
        let write = StoredWrite {
            record_index: payment.record_index,
            sequence: record.sequence,
            timestamp: payment.timestamp,
            created_at: record.created_at,
            kind: match payment.state {
                PaymentState::Pending { .. } => WriteKind::OfferPayment,
                PaymentState::Queued { .. } => WriteKind::QueueTransfer,
                _ => WriteKind::Transfer,
            },
            terms_digest: record.terms_digest,
            has_moved_money: payment.state == PaymentState::Settled,
            transfer: Some(payment.transfer),
            held_transfer: None,
        };
        Self::new(payment.key, write, payment.credit_bank_id)
    }

    pub(super) fn has_record_id(&self, record_id: u64) -> bool {
        let record_ids = self.record_ids.as_ref();
        record_ids.is_none_or(|ids| ids.contains(&record_id))
    }

    pub(crate) fn has_unreadable_details(&self) -> bool {
        self.content
            .as_ref()
            .is_some_and(|content| content.has_unreadable_details)
    }

    pub(crate) fn new(key: PaymentKey, write: StoredWrite, credit_bank_id: Option<BankId>) -> Self {
        Self {
            key,
            write,
            credit_bank_id,
            repeat_fingerprints: None,
            allows_other_date: false,
            rivals: Vec::new(),
            record_ids: None,
            content: None,
            end: None,
        }
    }
}
