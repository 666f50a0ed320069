//! Statements and the feed, as [`heronfield_protocol::activity`] defines them.
//!
//! Execution fixes the position of a query. A [`PageJob`] then answers it from the immutable history
//! on another thread, helped by one [activity index](build_activity_index) per sealed segment. Live
//! feeds are cut from each block's records as they are produced.

mod index;
mod job;
mod pager;
mod subscriptions;

use std::ops::Range;

use bytes::Bytes;
use heronfield_protocol::{AccountId, Amount, BankId, FormatError, Receipt, Record};
pub use index::build_activity_index;
pub use job::PageJob;
pub(crate) use job::ReadPosition;
pub(crate) use subscriptions::Subscriptions;

/// Access to the whole history, for a [`PageJob`].
pub trait PageSource {
    /// Why records cannot be read.
    type Error;

    /// Returns the verified records at `record_indexes`, which lie in one segment, or `None` if this
    /// replica does not store them.
    fn read_records(&self, record_indexes: Range<u64>) -> Result<Option<Bytes>, Self::Error>;

    /// Returns a part of the activity index of a sealed segment. The bytes need not be verified.
    /// Without them the job scans the segment, which gives the same page more slowly.
    fn read_activity_index(&self, segment_number: u64, byte_range: Range<usize>) -> Option<Bytes>;

    /// Reports that an activity index failed its checksum and should be rebuilt.
    fn discard_activity_index(&self, _segment_number: u64) {}

    /// Returns the receipt of a record, or `None` if this replica cannot prove it.
    fn build_receipt(&self, _record_index: u64) -> Result<Option<Receipt>, Self::Error> {
        Ok(None)
    }
}

/// Why this replica cannot answer a query. Others still can.
#[derive(Debug, thiserror::Error)]
pub enum PageError<E> {
    /// The source failed.
    #[error("cannot read the history: {0}")]
    Read(E),
    /// The source lacks the record at this index.
    #[error("record {0} is not stored")]
    Missing(u64),
    /// The source returned bytes that are not the requested records.
    #[error("malformed history: {0}")]
    Format(#[from] FormatError),
}

/// Whose records a page holds.
#[derive(Clone, Copy, Debug)]
enum Subject {
    Account(AccountId),
    Bank(BankId),
}

impl Subject {
    /// Returns the record's part of the net amount, if the record belongs in the page.
    #[inline]
    fn match_record(self, record: &Record<'_>) -> Option<Amount> {
        match self {
            Self::Account(account_id) => record.get_movement()?.get_change(account_id),
            Self::Bank(bank_id) => record
                .list_parties()
                .any(|id| id == bank_id)
                .then_some(Amount(0)),
        }
    }
}
