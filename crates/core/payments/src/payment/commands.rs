//! The fields of the commands that offer, return and recall a payment.

use std::ops::RangeInclusive;

use heronfield_primitives::compact::{Compact, implement_compact_enum, implement_compact_struct};
use heronfield_primitives::{BankId, Timestamp};

use super::{PaymentRef, ReasonCode};
use crate::operation::Fingerprint;
use crate::{OperationId, TermsDigest, Transfer};

/// The valid timeouts of an [`Offer`]: 1 to 60 s.
pub const OFFER_TIMEOUTS_US: RangeInclusive<u64> = 1_000_000..=60_000_000;
/// The timeout of an [`Offer`] whose sender names none.
pub const DEFAULT_OFFER_TIMEOUT_US: u64 = 20_000_000;
/// The most pending offers of one paying bank.
pub const MAX_BANK_OFFERS: u32 = 200_000;
/// While all banks together have this many pending offers, each is limited to [`RESERVED_BANK_OFFERS`].
pub const MAX_OFFERS: usize = 1 << 21;
/// The pending offers that a bank may have whatever the others do.
pub const RESERVED_BANK_OFFERS: u32 = 1000;

/// A transfer that follows the [mode](super::ReceivingMode) of the credited bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer<'a> {
    /// The transfer.
    pub transfer: Transfer<'a>,
    /// The bank for which the details are encrypted. It must own the credit account.
    pub credit_bank_id: BankId,
    /// The block time that the bank has for its answer, within [`OFFER_TIMEOUTS_US`].
    pub timeout_us: u64,
    /// If given, the offer expires at this block time at the latest. Its record has the shortened timeout.
    /// From then on the write itself is `payment_expired`, whatever the mode.
    pub deadline: Option<Timestamp>,
}

implement_compact_struct!(<'a> Offer<'a> { transfer, credit_bank_id, timeout_us, deadline });

/// A transfer back to the bank that has sent a payment.
///
/// Its id must be [`PaymentRef::derive_return_id`]. A second return of `original` by the same bank is `already_settled`.
/// The ledger does not read the original: both banks compare its accounts and amount with `transfer`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentReturn<'a> {
    /// The transfer.
    pub transfer: Transfer<'a>,
    /// The payment that is returned.
    pub original: PaymentRef,
    /// Selects the id. While the ledger may not know an earlier return, it must be the first whose id is unused.
    pub attempt: u32,
    /// Why it is returned.
    pub reason: ReasonCode,
}

implement_compact_struct!(<'a> PaymentReturn<'a> { transfer, original, attempt, reason });

const CALL_NONCE_TAG: Fingerprint = *b"CALL";

impl TermsDigest {
    /// The value for a return or a notice without a message id, whose digest only carries fingerprints.
    pub const NO_MESSAGE_ID: [u8; 8] = [0; 8];

    /// Returns whether this digest of a return or a notice is that of a message id.
    pub fn has_message_id(&self) -> bool {
        self.to_bytes() != Self::NO_MESSAGE_ID
    }

    /// Replaces the fingerprints with `nonce`, which tells one call for a return or a notice from another.
    pub fn with_call_nonce(self, nonce: [Fingerprint; 2]) -> Self {
        let fingerprints = vec![CALL_NONCE_TAG, nonce[0], nonce[1]].try_into();
        self.with_fingerprints(fingerprints.expect("3 is below MAX_FINGERPRINTS"))
    }

    /// Returns whether the fingerprints are from [`Self::with_call_nonce`], and so describe no attribute.
    pub fn has_call_nonce(&self) -> bool {
        matches!(self.get_fingerprints(), [CALL_NONCE_TAG, _, _])
    }
}

/// What a [`Notice`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoticeKind {
    /// The paying bank asks for a return.
    Recall,
    /// The credited bank declines that.
    RecallRefused,
}

implement_compact_enum!(<'a> NoticeKind { 0 => Recall, 1 => RecallRefused });

impl NoticeKind {
    /// Returns the snake-case name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Recall => "recall",
            Self::RecallRefused => "recall_refused",
        }
    }
}

/// A message between the two banks of a payment. It is in both feeds and changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    /// What it says.
    pub kind: NoticeKind,
    /// The payment. The ledger does not read it.
    pub original: PaymentRef,
    /// The bank that the payment has credited.
    pub credit_bank_id: BankId,
    /// Why.
    pub reason: ReasonCode,
}

implement_compact_struct!(<'a> Notice { kind, original, credit_bank_id, reason });

impl Notice {
    /// Returns the bank that may send the notice, and the bank that gets it.
    pub fn get_sender_and_receiver(&self) -> [BankId; 2] {
        let debit_bank_id = self.original.key.debit_bank_id;
        match self.kind {
            NoticeKind::Recall => [debit_bank_id, self.credit_bank_id],
            NoticeKind::RecallRefused => [self.credit_bank_id, debit_bank_id],
        }
    }

    /// Returns an id under which a repeat of this notice is a duplicate.
    pub fn derive_id(&self) -> OperationId {
        self.original
            .derive_id("heronfield/notice-id", &self.encode_to_vec())
    }

    /// Like [`Self::derive_id`], for a write whose `terms_digest` may tell one message from another.
    pub fn derive_message_id(&self, terms_digest: Option<&TermsDigest>) -> OperationId {
        let terms_digest = terms_digest.filter(|digest| digest.has_message_id());
        terms_digest.map_or(self.derive_id(), |digest| {
            let suffix = [&self.encode_to_vec()[..], &digest.to_bytes()].concat();
            self.original.derive_id("heronfield/message-id", &suffix)
        })
    }
}
