//! Statements and the feed, as [`heronfield_protocol::activity`] defines them.
//!
//! Execution fixes the position of a query. A [`PageJob`] then answers it from the immutable history
//! on another thread. Every sealed segment has an activity index, and so has every complete [`Span`]
//! of 16, 256, ... segments, so a page costs reads in proportion to its entries and a balance in
//! proportion to the logarithm of the history. Live feeds are cut from each block's records.

mod collector;
mod details;
mod feed_block;
mod index;
mod job;
mod merge;
mod pager;
mod search;
mod span;
mod subscriptions;

use std::ops::Range;

use bytes::Bytes;
pub use collector::{ActivityCollector, build_activity_index};
pub use feed_block::FeedBlock;
pub(crate) use feed_block::{FeedBlockBuilder, FeedPosition};
use heronfield_protocol::{
    AccountId, Amount, BankId, DetailsRef, Digest, FormatError, Receipt, Record,
};
pub use index::{Activity, has_activity_index};
pub use job::PageJob;
pub(crate) use job::ReadPosition;
pub use merge::merge_activity_indexes;
pub use span::Span;
pub(crate) use subscriptions::Subscription;
pub use subscriptions::Subscriptions;

/// Access to the stored activity indexes.
pub trait IndexSource {
    /// Returns the part of `byte_range` that the index of `span` has, unverified, or `None` if there
    /// is no such index. A job then gives the same page more slowly.
    fn read_activity_index(&self, span: Span, byte_range: Range<usize>) -> Option<Bytes>;

    /// Returns the Merkle root of the records of `span`, or `None` unless all its segments are
    /// sealed. No index is used without it.
    fn get_span_root(&self, _span: Span) -> Option<Digest> {
        None
    }

    /// Returns whether the page hashes in the index file of a segment have the segment's root.
    fn has_matching_page_table(&self, _segment_number: u64) -> bool {
        false
    }

    /// Returns whether an index of `span`, above level 0, may be used although it covers no root.
    fn can_use_rootless_index(&self, _span: Span) -> bool {
        false
    }

    /// Reports that the index of `span` is damaged or outdated, and should be rebuilt.
    fn discard_activity_index(&self, span: Span);
}

/// Access to the whole history, for a [`PageJob`].
pub trait PageSource: IndexSource + Sync {
    /// Why records cannot be read.
    type Error: Send;

    /// Returns the verified records at `record_indexes`, which lie in one segment, or `None` if this
    /// replica does not store them.
    fn read_records(&self, record_indexes: Range<u64>) -> Result<Option<Bytes>, Self::Error>;

    /// Returns why this replica cannot read the expired record at `record_index`.
    fn classify_absence(&self, _record_index: u64) -> Absence {
        Absence::Discarded
    }

    /// Returns the activity of `subject` in the segment's [`ActivityCollector`], if it has one, and
    /// the index after the last record that the collector covers.
    fn find_collected_activity(
        &self,
        _segment_number: u64,
        _subject: Subject,
    ) -> Option<(Activity, u64)> {
        None
    }

    /// Builds the missing index of a segment, if that is sealed and stored.
    fn build_activity_index(&self, _segment_number: u64) {}

    /// Returns the receipt of a record, or `None` if this replica cannot prove it.
    fn build_receipt(&self, _record_index: u64) -> Result<Option<Receipt>, Self::Error> {
        Ok(None)
    }

    /// Returns the verified details of each record index, or `None` where this replica lacks them.
    fn read_details(&self, references: &[(u64, DetailsRef)]) -> Vec<Option<Vec<u8>>> {
        vec![None; references.len()]
    }

    /// Maps `items` in order. `function` reads from the source, so the calls should overlap.
    fn map_all<T: Sync, R: Send>(&self, items: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
        items.iter().map(function).collect()
    }
}

/// Why a replica cannot read an expired record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Absence {
    /// The replica keeps no archive.
    Discarded,
    /// Its operator has pruned the segment.
    Pruned,
    /// The segment may be about to arrive from a peer.
    Refilling,
    /// The replica should have the segment, but cannot obtain it now.
    Unavailable,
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
pub enum Subject {
    /// The movements of an account.
    Account(AccountId),
    /// The feed of a bank.
    Bank(BankId),
    /// The records that a bank sent.
    Sender(BankId),
    /// The records that are in any feed. No index lists them.
    AllBanks,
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
            Self::AllBanks => record.list_parties().next().map(|_| Amount(0)),
            Self::Sender(bank_id) => (record.get_sender() == Some(bank_id)).then_some(Amount(0)),
        }
    }

    /// Returns the bank of a subject that has one. An index has one entry per bank, which
    /// lists every record that is visible to it.
    #[inline]
    fn get_bank_id(self) -> Option<BankId> {
        match self {
            Self::Account(_) | Self::AllBanks => None,
            Self::Bank(bank_id) | Self::Sender(bank_id) => Some(bank_id),
        }
    }
}
