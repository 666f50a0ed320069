//! The mutable part of the state: accounts, banks, keys, issuance accounts, holds, view resets, the
//! confirmed time, how banks receive payments, the position of the details, delegates, restrictions, the queue and a few counters.
//!
//! Invariants:
//! - After the opening, only applying a record changes a row, so equal histories give equal
//!   bytes, whatever the [`HashSeed`](crate::HashSeed).
//! - In each currency, the balances and the issuance account sum to zero.
//! - The root is the hash of the counters and of each table's size and Merkle root.

mod account_import;
mod account_index;
mod apply;
mod change_log;
mod confirmed_time;
mod delegates;
mod directory;
mod holds;
mod image;
mod keys;
mod listing;
mod lookups;
mod mirror;
mod opening;
mod payments;
mod queue;
mod replay;
mod resets;
mod restrictions;
mod row_memory;
pub(crate) mod rows;
mod table;
mod table_tree;

use std::collections::BTreeMap;

pub use apply::ApplyError;
pub(crate) use apply::get_transfer_accounts;
use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_prefetch::{PREFETCH_BURST_SIZE, prefetch_line};
use heronfield_protocol::{
    AccountId, AccountState, BankId, Currency, Digest, Timestamp, Transfer, encode_value,
};
pub use image::{ChunkSlot, ImageError, ImageImporter, ImageManifest, MAX_CHUNK_HEIGHT, Snapshot};
use lookups::Lookups;
pub use mirror::{Mirror, RowChanges};
pub use opening::{OpeningAccount, OpeningError};
pub(crate) use queue::QueuedRows;
use rows::{
    AccountRow, BankRow, CarriedProposalRow, ConfirmedTimeRow, DelegateRow, DetailsPositionRow,
    HoldRow, IssuanceRow, KeyRow, OffsettingRow, QueueRow, ReceiverRow, ResetRow, RestrictionRow,
};
use table::{RawTable, Table};

use crate::tag_table::{KeyHash, SparseTable};

const TABLE_COUNT: usize = 14;
/// The tables of rules before version 4.
const BASE_TABLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Counters {
    record_count: u64,
    sequence: u64,
    first_retained_index: u64,
    key_version: u64,
    /// The timestamp of the last record.
    timestamp: Timestamp,
    /// The quotas of a newly admitted bank.
    account_quota: u32,
    hold_quota: u32,
}

/// The two sides of one currency, in minor units. They always sum to zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CurrencyTotals {
    /// The sum of the banks' balances.
    pub account_sum: i128,
    /// The balance of the issuance account.
    pub issuance_balance: i128,
}

/// The mutable part of the replicated state.
pub struct Tables {
    counters: Counters,
    accounts: Table<AccountRow>,
    banks: Table<BankRow>,
    keys: Table<KeyRow>,
    issuance: Table<IssuanceRow>,
    holds: Table<HoldRow>,
    resets: Table<ResetRow>,
    confirmed_time: Table<ConfirmedTimeRow>,
    receivers: Table<ReceiverRow>,
    details_position: Table<DetailsPositionRow>,
    restrictions: Table<RestrictionRow>,
    delegates: Table<DelegateRow>,
    queue: Table<QueueRow>,
    offsetting: Table<OffsettingRow>,
    carried_proposals: Table<CarriedProposalRow>,
    lookups: Lookups,
    /// Whether [`Self::replay_records`] is applying changes of balances out of order.
    is_reordering: bool,
}

impl Tables {
    fn assemble_tables(
        counters: Counters,
        raw_tables: [RawTable; TABLE_COUNT],
        lookups: Lookups,
    ) -> Self {
        let [
            accounts,
            banks,
            keys,
            issuance,
            holds,
            resets,
            confirmed_time,
            receivers,
            details_position,
            restrictions,
            delegates,
            queue,
            offsetting,
            carried_proposals,
        ] = raw_tables;
        Self {
            counters,
            accounts: accounts.into(),
            banks: banks.into(),
            keys: keys.into(),
            issuance: issuance.into(),
            holds: holds.into(),
            resets: resets.into(),
            confirmed_time: confirmed_time.into(),
            receivers: receivers.into(),
            details_position: details_position.into(),
            restrictions: restrictions.into(),
            delegates: delegates.into(),
            queue: queue.into(),
            offsetting: offsetting.into(),
            carried_proposals: carried_proposals.into(),
            lookups,
            is_reordering: false,
        }
    }

    /// Returns the tables in the order of the root and of images.
    fn get_raw_tables(&mut self) -> [&mut RawTable; TABLE_COUNT] {
        [
            &mut self.accounts.raw,
            &mut self.banks.raw,
            &mut self.keys.raw,
            &mut self.issuance.raw,
            &mut self.holds.raw,
            &mut self.resets.raw,
            &mut self.confirmed_time.raw,
            &mut self.receivers.raw,
            &mut self.details_position.raw,
            &mut self.restrictions.raw,
            &mut self.delegates.raw,
            &mut self.queue.raw,
            &mut self.offsetting.raw,
            &mut self.carried_proposals.raw,
        ]
    }

    /// Returns an independent copy. It has no Merkle tree.
    pub fn fork_tables(&mut self) -> Self {
        let raw_tables = self.get_raw_tables().map(|table| table.fork_table());
        Self::assemble_tables(self.counters, raw_tables, self.lookups.clone())
    }

    /// Returns the root. The first call hashes every row, later ones only the changed rows.
    pub fn compute_root(&mut self) -> Digest {
        self.compute_root_in_parallel(1)
    }

    /// Like [`Self::compute_root`], on the calling thread and `thread_count - 1` of the rayon pool.
    pub fn compute_root_in_parallel(&mut self, thread_count: usize) -> Digest {
        let counters = self.counters;
        compute_tables_root(&counters, self.get_raw_tables(), thread_count)
    }

    /// Returns the number of records applied since the opening, which is the next record's index.
    pub fn get_record_count(&self) -> u64 {
        self.counters.record_count
    }

    /// Returns the sequence number of the last write, or 0.
    pub fn get_sequence(&self) -> u64 {
        self.counters.sequence
    }

    /// Returns the timestamp of the last record.
    pub(crate) fn get_last_timestamp(&self) -> Timestamp {
        self.counters.timestamp
    }

    /// Returns the index of the oldest record in the state, which is the start of a segment.
    pub fn get_first_retained_index(&self) -> u64 {
        self.counters.first_retained_index
    }

    /// Returns the number of accounts, closed ones included.
    pub fn get_account_count(&self) -> u64 {
        self.accounts.get_row_count().into()
    }

    /// Returns an account and its bank.
    pub fn get_account(&self, account_id: AccountId) -> Option<(BankId, AccountState)> {
        let (_, row) = self.find_account(account_id)?;
        Some((BankId(row.bank_id), row.build_state()))
    }

    /// Returns every account and its bank, in the order of opening.
    pub fn iterate_accounts(&self) -> impl Iterator<Item = (BankId, AccountState)> {
        self.accounts
            .iterate_rows()
            .map(|(_, row)| (BankId(row.bank_id), row.build_state()))
    }

    /// Adds up the rows of each currency, for an audit.
    pub fn compute_currency_totals(&self) -> BTreeMap<Currency, CurrencyTotals> {
        let mut totals = BTreeMap::<_, CurrencyTotals>::new();
        for (_, row) in self.accounts.iterate_rows() {
            totals.entry(row.get_currency()).or_default().account_sum += i128::from(row.balance);
        }
        for (_, row) in self.issuance.iterate_rows() {
            if let Some(currency) = Currency::from_bytes(row.currency) {
                totals.entry(currency).or_default().issuance_balance = row.balance;
            }
        }
        totals
    }

    /// Returns the sum of a bank's balances in `currency`; for the operators, the issuance account.
    pub fn get_position(&self, bank_id: BankId, currency: Currency) -> i128 {
        if bank_id == BankId::OPERATORS {
            return self
                .find_issuance(currency)
                .map_or(0, |(_, row)| row.balance);
        }
        self.find_bank(bank_id).map_or(0, |(bank_index, _)| {
            self.lookups.get_position(bank_index, currency)
        })
    }

    pub(crate) fn find_account(&self, account_id: AccountId) -> Option<(u32, &AccountRow)> {
        let (hash, shard) = self.lookups.locate_account(account_id);
        shard.find_value(hash, |row_index| {
            let row = self.accounts.get_row(row_index);
            (row.account_id == account_id.0).then_some((row_index, row))
        })
    }

    pub(crate) fn find_bank(&self, bank_id: BankId) -> Option<(u32, &BankRow)> {
        let row_index = *self.lookups.bank_indexes.get(&bank_id)?;
        Some((row_index, self.banks.get_row(row_index)))
    }

    pub(crate) fn find_issuance(&self, currency: Currency) -> Option<(u32, &IssuanceRow)> {
        self.issuance
            .iterate_rows()
            .find(|(_, row)| row.currency == currency.to_bytes())
    }

    #[inline]
    pub(crate) fn get_bank(&self, bank_index: u32) -> &BankRow {
        self.banks.get_row(bank_index)
    }

    /// Appends one entry to `hints` for each of up to [`PREFETCH_BURST_SIZE`] `items`.
    #[inline(always)]
    pub(crate) fn append_row_hints<T>(
        &self,
        items: &[T],
        get_accounts: impl Fn(&T) -> Option<[AccountId; 2]>,
        hints: &mut Vec<RowHints>,
    ) {
        let mut entries = [[None; 2]; PREFETCH_BURST_SIZE];
        for (item, entries) in items.iter().zip(&mut entries) {
            let Some(account_ids) = get_accounts(item) else {
                continue;
            };
            for (account_id, entry) in account_ids.into_iter().zip(entries) {
                let (hash, shard) = self.lookups.locate_account(account_id);
                shard.prefetch_bucket(hash);
                *entry = Some((hash, shard));
            }
        }
        let find_hint = |entry: Option<(KeyHash, &SparseTable)>| {
            let row_index = entry.and_then(|(hash, shard)| shard.find_value(hash, Some));
            row_index.unwrap_or(u32::MAX)
        };
        for &[debit, credit] in &entries[..items.len()] {
            hints.push(RowHints([find_hint(debit), find_hint(credit)]));
        }
    }

    #[inline(always)]
    pub(crate) fn prefetch_rows(&self, hints: RowHints) {
        for row_index in hints.0 {
            if row_index < self.accounts.get_row_count() {
                prefetch_line(self.accounts.get_row(row_index));
            }
        }
    }

    /// Returns the debit and the credit account of `transfer`, if they are at `hints`.
    #[inline(always)]
    pub(crate) fn find_hinted_accounts(
        &self,
        transfer: &Transfer<'_>,
        RowHints([debit_index, credit_index]): RowHints,
    ) -> Option<[&AccountRow; 2]> {
        if debit_index.max(credit_index) >= self.accounts.get_row_count() {
            return None;
        }
        let (debit, credit) = (
            self.accounts.get_row(debit_index),
            self.accounts.get_row(credit_index),
        );
        (debit.account_id == transfer.debit_account.0
            && credit.account_id == transfer.credit_account.0)
            .then_some([debit, credit])
    }
}

/// The likely row indexes of a transfer's debit and credit account. Any value is harmless.
#[derive(Clone, Copy, Default)]
pub(crate) struct RowHints([u32; 2]);

fn compute_tables_root(
    counters: &Counters,
    tables: [&mut RawTable; TABLE_COUNT],
    thread_count: usize,
) -> Digest {
    let roots = tables.map(|table| {
        (
            table.byte_count as u64,
            table.update_tree(thread_count).get_root(),
        )
    });
    hash_roots(counters, roots)
}

/// Returns the root of the tables, given each one's size in bytes and Merkle root.
fn hash_roots(counters: &Counters, roots: [(u64, Digest); TABLE_COUNT]) -> Digest {
    let encoded_count = count_encoded_tables(roots.map(|(byte_count, _)| byte_count));
    let mut bytes = encode_value(counters);
    bytes.extend(roots[..encoded_count].iter().flat_map(encode_value));
    Digest::hash_bytes("heronfield/tables", &bytes)
}

/// Returns how many tables a root and a manifest include. Added tables count only up to the last that has
/// a row, so a state keeps the root and the images that it had under earlier rules.
fn count_encoded_tables(byte_counts: [u64; TABLE_COUNT]) -> usize {
    let last_index = byte_counts.iter().rposition(|&byte_count| byte_count > 0);
    last_index
        .map_or(0, |index| index + 1)
        .max(BASE_TABLE_COUNT)
}
