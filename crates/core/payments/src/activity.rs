//! Statements and the feed: reading a bank's or an account's part of the history.
//!
//! Each [`ActivityQuery`] is ordered like any read, but must be the only operation of its request,
//! because its reply is built later. A [`Page`] holds *every* matching record of an index range, and
//! honest replicas send identical pages, so f+1 matching replies rule out forgery and omission.
//!
//! The feed of a delegate that [supervises](crate::DelegateRole::can_supervise) has the records of every feed.
//!
//! A statement starts with [`ActivityQuery::OpenStatement`], which fixes the index range and gives
//! both balances and the first page. [`ActivityQuery::ReadPage`] reads the rest of that range.

use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_enum, implement_compact_struct,
    take_bytes,
};
use heronfield_primitives::{BankId, ReplicaMask, Timestamp};

use crate::record::MAX_RECORD_BYTES;
use crate::{AccountId, AccountState, Amount, ListQuery, Record, RuleSwitches};

/// The most entries in a page that is read. A page of a subscription is limited only in bytes.
pub const MAX_PAGE_ENTRIES: u32 = 4000;
/// The largest size of the entries of one page.
pub const MAX_PAGE_BYTES: usize = 512 << 10;
/// The longest duration of a subscription.
pub const MAX_SUBSCRIPTION_US: u64 = 300_000_000;
/// Every replica sends a subscription a page, even an empty one, within this much block time.
pub const HEARTBEAT_INTERVAL_US: u64 = 1_000_000;

/// A read of the history. Records before the retained ones come from the archive; a replica that
/// has pruned or discarded them answers `too_old`, and one with a gap `history_unavailable`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivityQuery {
    /// Converts a range of block time to a [`HistoryRange`].
    FindRange {
        /// One of the bank's accounts, to be read at the same position.
        account_id: Option<AccountId>,
        /// The first block time, or `None` to start at the oldest retained record.
        from: Option<Timestamp>,
        /// The block time after the last, or `None` to end at this read.
        to: Option<Timestamp>,
    },
    /// Reads a [`Page`]. It may end before `end_index`, even if it is not full: continue from its end.
    ReadPage {
        /// One of the bank's accounts, for its [movements](Record::get_movement); or `None` for the
        /// [feed](Record::list_parties) of the bank.
        account_id: Option<AccountId>,
        /// The index of the first record to consider.
        start_index: u64,
        /// The index after the last. It is capped at the position of this read.
        end_index: u64,
        /// Capped at [`MAX_PAGE_ENTRIES`]. With 0, the page has only a `net_amount`, which is fast.
        max_entry_count: u32,
    },
    /// Starts the live feed of the bank. The request gets many replies, each with one [`Page`] that
    /// starts where the previous one ended; the first is empty.
    ///
    /// A session has one subscription, which the next replaces without a gap. A replica forgets it on
    /// a restart, so renew it when pages stop. Read any missed range with [`Self::ReadPage`].
    Subscribe {
        /// The least block time between pages, at most [`HEARTBEAT_INTERVAL_US`].
        interval_us: u64,
        /// How long pages are sent, at most [`MAX_SUBSCRIPTION_US`].
        duration_us: u64,
        /// The replicas that send the same pages in batches, at most [`HEARTBEAT_INTERVAL_US`] late.
        /// The last page of a batch is not delayed. The other replicas send each page immediately.
        standby_replicas: ReplicaMask,
    },
    /// Gets the [receipt](crate::EncodedReceipt) of a record that the bank may see; otherwise `not_found`.
    ///
    /// Each replica uses its newest certificate, so their receipts differ. One valid one is enough.
    GetReceipt {
        /// The index of the record, from a look-up or a page.
        record_index: u64,
    },
    /// Does [`Self::FindRange`] and reads the start of that range: a [`StatementStart`].
    OpenStatement {
        /// One of the bank's accounts.
        account_id: AccountId,
        /// The first block time, or `None` to start at the oldest retained record.
        from: Option<Timestamp>,
        /// The block time after the last, or `None` to end at this read.
        to: Option<Timestamp>,
        /// The most entries in the first page, from 1 to [`MAX_PAGE_ENTRIES`].
        max_entry_count: u32,
    },
    /// Reads a [`Page`] of the records that the bank [sent](Record::get_sender): its writes, whatever
    /// their result, and its repeats. It may end before `end_index`, even if it is empty.
    ReadWrites {
        /// The index of the first record to consider.
        start_index: u64,
        /// The index after the last. It is capped at the position of this read.
        end_index: u64,
        /// The most entries in the page, from 1 to [`MAX_PAGE_ENTRIES`].
        max_entry_count: u32,
    },
    /// Reads the [`ResetList`](crate::ResetList).
    ListResets,
    /// Reads a [`DetailsPage`](crate::DetailsPage): the details of the records that [`Self::ReadPage`]
    /// returns for the bank's feed. It may end before `end_index`.
    ///
    /// A replica omits what it lacks, so replies differ. The records have the hashes, so one is enough.
    ReadDetails {
        /// The index of the first record to consider.
        start_index: u64,
        /// The index after the last. It is capped at the position of this read.
        end_index: u64,
        /// Whether the settlement of an offer counts as having the offer's details.
        includes_ends: bool,
        /// The replicas that reply.
        repliers: ReplicaMask,
    },
    /// Reads a [`Listing`](crate::Listing).
    List(ListQuery),
    /// Like [`Self::List`], as a member would get it. Only a delegate that supervises may name another bank.
    ListOfBank {
        /// The member.
        bank_id: BankId,
        /// The list.
        query: ListQuery,
    },
}

implement_compact_enum!(<'a> ActivityQuery {
    0 => FindRange { account_id, from, to },
    1 => ReadPage { account_id, start_index, end_index, max_entry_count },
    2 => Subscribe { interval_us, duration_us, standby_replicas },
    3 => GetReceipt { record_index },
    4 => OpenStatement { account_id, from, to, max_entry_count },
    5 => ReadWrites { start_index, end_index, max_entry_count },
    10 => ListResets,
    11 => List(query),
    40 => ReadDetails { start_index, end_index, includes_ends, repliers },
    80 => ListOfBank { bank_id, query },
});

impl ActivityQuery {
    /// The longest range of a [short read](Self::is_short_read).
    pub const SHORT_READ_RECORD_COUNT: u64 = 64;

    /// Returns whether this reads at most two pages of records, which under `rules` costs less than another query.
    pub fn is_short_read(&self, rules: RuleSwitches) -> bool {
        let (start_index, end_index, is_discounted) = match *self {
            Self::ReadWrites {
                start_index,
                end_index,
                ..
            } => (start_index, end_index, rules.discounts_old_pages),
            Self::ReadPage {
                start_index,
                end_index,
                ..
            }
            | Self::ReadDetails {
                start_index,
                end_index,
                ..
            } => (start_index, end_index, rules.discounts_short_pages),
            _ => return false,
        };
        is_discounted && end_index.saturating_sub(start_index) <= Self::SHORT_READ_RECORD_COUNT
    }

    /// Returns the account that the query names.
    pub fn get_account_id(&self) -> Option<AccountId> {
        match *self {
            Self::FindRange { account_id, .. } | Self::ReadPage { account_id, .. } => account_id,
            Self::OpenStatement { account_id, .. } => Some(account_id),
            Self::Subscribe { .. }
            | Self::GetReceipt { .. }
            | Self::ReadWrites { .. }
            | Self::ReadDetails { .. }
            | Self::List(_)
            | Self::ListOfBank { .. }
            | Self::ListResets => None,
        }
    }
}

/// The answer to [`ActivityQuery::FindRange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryRange {
    /// The index of the first record in the range.
    pub start_index: u64,
    /// The index after the last; at least `start_index`, and at most `record_count`.
    pub end_index: u64,
    /// The number of records before the read.
    pub record_count: u64,
    /// The block time of the read.
    pub timestamp: Timestamp,
    /// The account after `record_count` records, if the query named one.
    pub account: Option<AccountState>,
}

implement_compact_struct!(<'a> HistoryRange { start_index, end_index, record_count, timestamp, account });

/// The answer to [`ActivityQuery::OpenStatement`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementStart {
    /// The records that the statement covers.
    pub range: HistoryRange,
    /// The balance before them.
    pub opening_balance: Amount,
    /// The balance after them.
    pub closing_balance: Amount,
    /// The page at the start of `range`.
    pub first_page: Page,
}

implement_compact_struct!(<'a> StatementStart { range, opening_balance, closing_balance, first_page });

/// Every matching record in `start_index..end_index`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// The index of the first record considered.
    pub start_index: u64,
    /// The index after the last, where the next page starts.
    pub end_index: u64,
    /// For an account, its credits less its debits in the range, modulo 2^64. Otherwise 0.
    pub net_amount: Amount,
    /// The records.
    pub entries: PageEntries,
}

implement_compact_struct!(<'a> Page { start_index, end_index, net_amount, entries });

impl Page {
    /// Builds the page that covers no records, at `record_index`.
    pub fn build_empty(record_index: u64) -> Self {
        Self {
            start_index: record_index,
            end_index: record_index,
            ..Self::default()
        }
    }
}

/// Records with their indexes, kept encoded: `byte count ‖ (index ‖ record)*`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageEntries(Vec<u8>);

impl PageEntries {
    /// Appends the encoding of a valid record. The entries must not be [full](Self::is_full).
    pub fn push_record(&mut self, record_index: u64, encoded_record: &[u8]) {
        // Most pages of a live feed have one or two entries, which then need one allocation.
        self.0
            .reserve(2 * (size_of::<u64>() + encoded_record.len()));
        record_index.encode_into(&mut self.0);
        self.0.extend_from_slice(encoded_record);
    }

    /// Returns the encoded size of the records and their indexes.
    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns whether there are no records.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether another record might exceed [`MAX_PAGE_BYTES`].
    pub fn is_full(&self) -> bool {
        self.0.len() + 2 * size_of::<u64>() + MAX_RECORD_BYTES > MAX_PAGE_BYTES
    }

    /// Returns each record with its index, in order.
    pub fn iterate_records(&self) -> impl Iterator<Item = (u64, Record<'_>)> {
        let mut input = self.0.as_slice();
        std::iter::from_fn(move || decode_entry(&mut input).ok())
    }
}

fn decode_entry<'a>(input: &mut &'a [u8]) -> Result<(u64, Record<'a>), FormatError> {
    Ok((Compact::decode_from(input)?, Compact::decode_from(input)?))
}

impl Compact<'_> for PageEntries {
    fn encode_into(&self, output: &mut impl Output) {
        (self.0.len() as u64).encode_into(output);
        output.write_bytes(&self.0);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "page size", MAX_PAGE_BYTES)?;
        let bytes = take_bytes(input, length)?;
        let mut rest = bytes;
        while !rest.is_empty() {
            decode_entry(&mut rest)?;
        }
        Ok(Self(bytes.to_vec()))
    }
}
