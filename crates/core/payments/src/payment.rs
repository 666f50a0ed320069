//! The life of a payment between two banks: its offer, the receiver's answer, its return and its recall.

mod commands;
mod link;
mod reason_code;
mod state;

pub use commands::{
    DEFAULT_OFFER_TIMEOUT_US, MAX_BANK_OFFERS, MAX_OFFERS, Notice, NoticeKind, OFFER_TIMEOUTS_US,
    Offer, PaymentReturn, RESERVED_BANK_OFFERS,
};
use heronfield_primitives::compact::{Compact, implement_compact_enum, implement_compact_struct};
use heronfield_primitives::{BankId, Digest};
pub use link::{LinkKind, PaymentLink};
pub use reason_code::{ReasonCode, ReasonCodeError};
pub use state::{Payment, PaymentEnd, PaymentEndEvent, PaymentState};

use crate::{EncryptionKey, OperationId};

/// Names a payment for both of its banks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PaymentKey {
    /// The paying bank.
    pub debit_bank_id: BankId,
    /// The id of its write.
    pub id: OperationId,
}

implement_compact_struct!(<'a> PaymentKey { debit_bank_id, id });

/// Names a payment for good, even if its id is used again after the id window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PaymentRef {
    /// The payment.
    pub key: PaymentKey,
    /// The index of the record of its write.
    pub record_index: u64,
}

implement_compact_struct!(<'a> PaymentRef { key, record_index });

impl PaymentRef {
    /// Returns the id of a return with this [attempt](PaymentReturn::attempt).
    pub fn derive_return_id(&self, attempt: u32) -> OperationId {
        self.derive_id("heronfield/return-id", &attempt.to_le_bytes())
    }

    fn derive_id(&self, domain: &'static str, suffix: &[u8]) -> OperationId {
        let digest = Digest::hash_bytes(domain, &[&self.encode_to_vec(), suffix].concat());
        let uuid = uuid::Builder::from_custom_bytes(digest.0.as_chunks().0[0]).into_uuid();
        uuid.into()
    }
}

/// What happens to an [`Offer`] for a bank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReceivingMode {
    /// It settles at once.
    #[default]
    Automatic,
    /// It waits for the bank's answer.
    Answer,
    /// It is `receiver_offline`.
    Offline,
}

implement_compact_enum!(<'a> ReceivingMode { 0 => Automatic, 1 => Answer, 2 => Offline });

impl ReceivingMode {
    /// Every mode, in the order of the tags.
    pub const ALL: [Self; 3] = [Self::Automatic, Self::Answer, Self::Offline];

    /// Returns the snake-case name.
    pub fn as_str(self) -> &'static str {
        ["automatic", "answer", "offline"][self as usize]
    }
}

/// What every member may know of a bank that it pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receiver {
    /// The member id.
    pub bank_id: BankId,
    /// What happens to an offer.
    pub mode: ReceivingMode,
    /// The key for details, if the bank has published one.
    pub encryption_key: Option<EncryptionKey>,
}

implement_compact_struct!(<'a> Receiver { bank_id, mode, encryption_key });
