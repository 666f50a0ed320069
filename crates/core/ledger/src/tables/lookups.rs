//! Maps from identifiers to row indexes, and running sums. All are derived from the rows.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{AccountId, BankId, Bic, Currency, OperationId, PublicKey, Timestamp};

use super::account_index::AccountIndex;
use super::queue::QueueIndex;
use super::rows::{AccountRow, BankRow, HoldRow, KeyRow};
use crate::hash_seed::{HashSeed, SeededMap};
use crate::tag_table::{KeyHash, SparseTable};

#[derive(Clone)]
pub(crate) struct Lookups {
    pub accounts: AccountIndex,
    pub bank_indexes: SeededMap<BankId, u32>,
    pub key_indexes: SeededMap<PublicKey, u32>,
    pub bic_owners: BTreeMap<Bic, BankId>,
    pub settlement_accounts: BTreeMap<(BankId, Currency), AccountId>,
    /// The keys that are being retired.
    pub key_expiries: BTreeSet<(Timestamp, PublicKey)>,
    pub hold_indexes: BTreeMap<(BankId, OperationId), u32>,
    /// The rows of the holds table that are offers. They are in every other look-up of holds too.
    pub offer_indexes: BTreeMap<(BankId, OperationId), u32>,
    /// The number of each paying bank's entries in `offer_indexes`.
    pub offer_counts: BTreeMap<BankId, u32>,
    pub hold_expiries: BTreeSet<(Timestamp, u32)>,
    /// The row indexes of the credit account and of the hold.
    pub hold_credits: BTreeSet<(u32, u32)>,
    pub free_hold_indexes: BTreeSet<u32>,
    /// By the index of the bank's row: the indexes of its key rows, ascending.
    pub bank_key_indexes: Vec<Vec<u32>>,
    /// By the index of the bank's row: the indexes of its account rows, ascending.
    pub bank_account_indexes: Vec<Vec<u32>>,
    /// Lets a transfer skip the rows of both banks while it is zero.
    pub suspended_bank_count: u32,
    /// The index in `positions` of each bank's row index and currency.
    position_indexes: SeededMap<(u32, Currency), u32>,
    /// The sums of the balances, in the order of each one's first account.
    pub positions: Vec<i128>,
    /// One per entry of `positions`, apart from them because a transfer changes none.
    pub exposures: Vec<Exposure>,
    /// The end, the index of the bank's row and the index in the row's `ends` of every restriction.
    pub restriction_ends: BTreeSet<(Timestamp, u32, usize)>,
    /// By the index of a delegate's row in the banks table: that of its row in the delegates table.
    pub delegate_indexes: BTreeMap<u32, u32>,
    pub queue: QueueIndex,
}

/// The sums of the held amounts, the credit limits and the queued transfers of some accounts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Exposure {
    pub held: i128,
    pub credit_limit: i128,
    pub queued: i128,
}

impl From<&AccountRow> for Exposure {
    fn from(row: &AccountRow) -> Self {
        Self {
            held: row.held.into(),
            credit_limit: row.credit_limit.into(),
            queued: 0,
        }
    }
}

impl std::ops::AddAssign for Exposure {
    fn add_assign(&mut self, other: Self) {
        self.held += other.held;
        self.credit_limit += other.credit_limit;
        self.queued += other.queued;
    }
}

impl Lookups {
    /// Creates empty look-ups for `account_count` accounts, which may grow to `max_account_count`.
    pub fn new(seed: HashSeed, account_count: u64, max_account_count: u64) -> Self {
        Self {
            accounts: AccountIndex::new(seed, account_count, max_account_count),
            bank_indexes: seed.build_map(),
            key_indexes: seed.build_map(),
            bic_owners: BTreeMap::new(),
            settlement_accounts: BTreeMap::new(),
            key_expiries: BTreeSet::new(),
            hold_indexes: BTreeMap::new(),
            offer_indexes: BTreeMap::new(),
            offer_counts: BTreeMap::new(),
            hold_expiries: BTreeSet::new(),
            hold_credits: BTreeSet::new(),
            free_hold_indexes: BTreeSet::new(),
            bank_key_indexes: Vec::new(),
            bank_account_indexes: Vec::new(),
            suspended_bank_count: 0,
            position_indexes: seed.build_map(),
            positions: Vec::new(),
            exposures: Vec::new(),
            restriction_ends: BTreeSet::new(),
            delegate_indexes: BTreeMap::new(),
            queue: QueueIndex::default(),
        }
    }

    /// Returns the hash of `account_id` and the shard that holds its row index.
    #[inline(always)]
    pub fn locate_account(&self, account_id: AccountId) -> (KeyHash, &SparseTable) {
        self.accounts.locate_account(account_id)
    }

    pub fn get_position(&self, bank_index: u32, currency: Currency) -> i128 {
        let position_index = self.position_indexes.get(&(bank_index, currency));
        position_index.map_or(0, |&index| self.positions[index as usize])
    }

    pub fn get_exposure(&self, bank_index: u32, currency: Currency) -> Exposure {
        let position_index = self.position_indexes.get(&(bank_index, currency));
        position_index.map_or_else(Exposure::default, |&index| self.exposures[index as usize])
    }

    /// Adds the next account and returns its `position_index`.
    pub fn add_account(&mut self, row_index: u32, row: &AccountRow) -> u32 {
        self.accounts
            .insert_account(AccountId(row.account_id), row_index);
        self.bank_account_indexes[row.bank_index as usize].push(row_index);
        self.add_settlement_account(row);
        self.add_to_position(
            (row.bank_index, row.get_currency()),
            row.balance.into(),
            row.into(),
        )
    }

    pub fn add_settlement_account(&mut self, row: &AccountRow) {
        if row.is_settlement != 0 {
            let key = (BankId(row.bank_id), row.get_currency());
            self.settlement_accounts
                .insert(key, AccountId(row.account_id));
        }
    }

    /// Adds `amount` and `exposure` to the position of a bank's row index and a currency, and returns its index.
    pub fn add_to_position(
        &mut self,
        key: (u32, Currency),
        amount: i128,
        exposure: Exposure,
    ) -> u32 {
        let position_index = *self.position_indexes.entry(key).or_insert_with(|| {
            self.positions.push(0);
            self.exposures.push(Exposure::default());
            self.positions.len() as u32 - 1
        });
        self.positions[position_index as usize] += amount;
        self.exposures[position_index as usize] += exposure;
        position_index
    }

    pub fn add_bank(&mut self, row_index: u32, row: &BankRow) {
        self.bank_indexes.insert(BankId(row.bank_id), row_index);
        self.bic_owners
            .extend(Bic::from_bytes(row.bic).map(|bic| (bic, BankId(row.bank_id))));
        self.bank_key_indexes.push(Vec::new());
        self.bank_account_indexes.push(Vec::new());
        self.suspended_bank_count += u32::from(row.is_suspended != 0);
    }

    pub fn add_key(&mut self, row_index: u32, row: &KeyRow) {
        self.key_indexes
            .insert(PublicKey(row.public_key), row_index);
        self.bank_key_indexes[row.bank_index as usize].push(row_index);
        self.schedule_key_expiry(row);
    }

    pub fn schedule_key_expiry(&mut self, row: &KeyRow) {
        if row.is_retiring() {
            self.key_expiries
                .insert((Timestamp(row.expires_at), PublicKey(row.public_key)));
        }
    }

    pub fn get_hold_indexes_mut(
        &mut self,
        is_offer: bool,
    ) -> &mut BTreeMap<(BankId, OperationId), u32> {
        match is_offer {
            true => &mut self.offer_indexes,
            false => &mut self.hold_indexes,
        }
    }

    pub fn add_hold(&mut self, row_index: u32, row: &HoldRow) {
        if row.amount == 0 {
            self.free_hold_indexes.insert(row_index);
        } else {
            let key = (BankId(row.bank_id), OperationId(row.hold_id));
            self.get_hold_indexes_mut(row.is_offer != 0)
                .insert(key, row_index);
            if row.is_offer != 0 {
                *self.offer_counts.entry(key.0).or_default() += 1;
            }
            self.hold_expiries
                .insert((Timestamp(row.expires_at), row_index));
            self.hold_credits
                .insert((row.account_indexes[1], row_index));
        }
    }
}
