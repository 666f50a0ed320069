//! Maps from identifiers to row indexes, and running sums. All are derived from the rows.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher as _;

use foldhash::quality::FixedState;
use heronfield_protocol::{AccountId, BankId, Currency, OperationId, PublicKey, Timestamp};

use super::rows::{AccountRow, BankRow, HoldRow, KeyRow};
use crate::hash_seed::{HashSeed, SeededMap};
use crate::tag_table::{KeyHash, TagTable};

#[derive(Clone)]
pub(crate) struct Lookups {
    account_hasher: FixedState,
    account_shards: Box<[TagTable]>,
    pub bank_indexes: SeededMap<BankId, u32>,
    pub key_indexes: SeededMap<PublicKey, u32>,
    /// The keys that are being retired.
    pub key_expiries: BTreeSet<(Timestamp, PublicKey)>,
    pub hold_indexes: BTreeMap<(BankId, OperationId), u32>,
    pub hold_expiries: BTreeSet<(Timestamp, u32)>,
    pub free_hold_indexes: BTreeSet<u32>,
    /// By the index of the bank's row.
    pub banks: Vec<BankLookups>,
}

#[derive(Clone, Default)]
pub(crate) struct BankLookups {
    /// The indexes of the bank's key rows, ascending.
    pub key_indexes: Vec<u32>,
    /// The sum of the bank's balances in each currency that it has accounts in.
    positions: Vec<(Currency, i128)>,
}

impl BankLookups {
    pub fn get_position(&self, currency: Currency) -> i128 {
        let position = self.positions.iter().find(|(other, _)| *other == currency);
        position.map_or(0, |&(_, sum)| sum)
    }

    #[inline]
    pub fn add_to_position(&mut self, currency: Currency, amount: i64) {
        match self
            .positions
            .iter_mut()
            .find(|(other, _)| *other == currency)
        {
            Some((_, sum)) => *sum += i128::from(amount),
            None => self.positions.push((currency, amount.into())),
        }
    }
}

impl Lookups {
    /// Creates empty look-ups for `account_count` accounts, which may grow to `max_account_count`.
    pub fn new(seed: HashSeed, account_count: u64, max_account_count: u64) -> Self {
        Self {
            account_hasher: seed.build_fast_hasher(),
            account_shards: TagTable::build_shards(account_count, max_account_count).collect(),
            bank_indexes: seed.build_map(),
            key_indexes: seed.build_map(),
            key_expiries: BTreeSet::new(),
            hold_indexes: BTreeMap::new(),
            hold_expiries: BTreeSet::new(),
            free_hold_indexes: BTreeSet::new(),
            banks: Vec::new(),
        }
    }

    /// Returns the hash of `account_id` and the shard that holds its row index.
    #[inline]
    pub fn locate_account(&self, account_id: AccountId) -> (KeyHash, &TagTable) {
        let hash = KeyHash(self.account_hasher.hash_one(account_id));
        (
            hash,
            &self.account_shards[hash.get_shard_index(self.account_shards.len())],
        )
    }

    pub fn add_account(&mut self, row_index: u32, row: &AccountRow) {
        let (hash, _) = self.locate_account(AccountId(row.account_id));
        let shard_index = hash.get_shard_index(self.account_shards.len());
        self.account_shards[shard_index].insert_value(hash, row_index, |_| true);
        self.banks[row.bank_index as usize].add_to_position(row.get_currency(), row.balance);
    }

    pub fn add_bank(&mut self, row_index: u32, row: &BankRow) {
        self.bank_indexes.insert(BankId(row.bank_id), row_index);
        self.banks.push(BankLookups::default());
    }

    pub fn add_key(&mut self, row_index: u32, row: &KeyRow) {
        self.key_indexes
            .insert(PublicKey(row.public_key), row_index);
        self.banks[row.bank_index as usize]
            .key_indexes
            .push(row_index);
        self.schedule_key_expiry(row);
    }

    pub fn schedule_key_expiry(&mut self, row: &KeyRow) {
        if row.is_retiring() {
            self.key_expiries
                .insert((Timestamp(row.expires_at), PublicKey(row.public_key)));
        }
    }

    pub fn add_hold(&mut self, row_index: u32, row: &HoldRow) {
        if row.amount == 0 {
            self.free_hold_indexes.insert(row_index);
        } else {
            self.hold_indexes
                .insert((BankId(row.bank_id), OperationId(row.hold_id)), row_index);
            self.hold_expiries
                .insert((Timestamp(row.expires_at), row_index));
        }
    }
}
