//! Transfers that wait for funds or for a date. They reserve nothing, and end like an offer, with one
//! [`PaymentEndEvent`](crate::PaymentEndEvent).

use heronfield_primitives::Timestamp;
use heronfield_primitives::compact::implement_compact_struct;

use crate::scheme::DAY_US;
use crate::{HoldState, PaymentState, Transfer};

/// The longest block time from a [`QueuedTransfer`] to its expiry: 5 days.
pub const MAX_QUEUE_TIME_US: u64 = 5 * DAY_US;
/// The most queued transfers of one paying bank.
pub const MAX_BANK_QUEUED: u32 = 10_000;
/// While all banks together have this many, each is limited to [`RESERVED_BANK_QUEUED`].
pub const MAX_QUEUED: usize = 1 << 20;
/// The queued transfers that a bank may have whatever the others do.
pub const RESERVED_BANK_QUEUED: u32 = 100;

/// A transfer that waits instead of being rejected for its funds. Only `transfer` counts as its terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct QueuedTransfer<'a> {
    /// The transfer.
    pub transfer: Transfer<'a>,
    /// An account's urgent transfers settle in the order of arrival, and block its other queued ones.
    /// Those settle smallest first.
    pub is_urgent: bool,
    /// The first block time at which it may settle. Its record has none if that has passed.
    pub not_before: Option<Timestamp>,
    /// The first block time at which it no longer can.
    pub expires_at: Timestamp,
}

implement_compact_struct!(<'a> QueuedTransfer<'a> { transfer, is_urgent, not_before, expires_at });

/// A queued transfer, in a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueEntry {
    /// Its terms, whose `hold_id` is the id of its write. Nothing is held.
    pub terms: HoldState,
    /// Whether it is urgent now.
    pub is_urgent: bool,
    /// Set until the ledger has reached that time.
    pub not_before: Option<Timestamp>,
}

implement_compact_struct!(<'a> QueueEntry { terms, is_urgent, not_before });

/// The answer to [`Operation::GetPaymentState`](crate::Operation::GetPaymentState).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentProgress {
    /// The index of the record of the write.
    pub record_index: u64,
    /// Where it stands.
    pub state: PaymentState,
    /// The index of the record of its end, if there is one.
    pub end_record_index: Option<u64>,
}

implement_compact_struct!(<'a> PaymentProgress { record_index, state, end_record_index });
