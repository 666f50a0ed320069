//! Finds the accounts of a trace by id.

use hashbrown::HashMap;

use crate::accounts::{AccountReference, AccountTable};

/// An account of `accounts.csv`, and the bank index of its owner if that bank is selected.
pub(super) type OwnedAccount = (AccountReference, Option<u32>);

/// Cache misses bound the rate of a trace, so consecutive ids are found with one instead of two.
pub(super) struct AccountResolver {
    first_id: u64,
    /// The accounts with the ids `first_id`, `first_id + 1` and so on.
    consecutive_accounts: Vec<OwnedAccount>,
    other_accounts: HashMap<u64, OwnedAccount>,
}

impl AccountResolver {
    pub(super) fn new(table: &AccountTable) -> Self {
        let mut accounts = Vec::from_iter(table.iterate_accounts().map(|account| {
            let bank_index = table.get_bank_index(account);
            (account, bank_index.map(|index| index as u32))
        }));
        accounts.sort_unstable_by_key(|(account, _)| account.id);
        let first_id = accounts.first().map_or(0, |(account, _)| account.id);
        let consecutive_count = (0..)
            .zip(&accounts)
            .take_while(|(offset, (account, _))| account.id - first_id == *offset)
            .count();
        let other_accounts = accounts.drain(consecutive_count..);
        Self {
            first_id,
            other_accounts: other_accounts.map(|entry| (entry.0.id, entry)).collect(),
            consecutive_accounts: accounts,
        }
    }

    pub(super) fn find_account(&self, id: u64) -> Option<OwnedAccount> {
        let index = usize::try_from(id.wrapping_sub(self.first_id)).ok();
        let entry = index.and_then(|index| self.consecutive_accounts.get(index));
        entry.or_else(|| self.other_accounts.get(&id)).copied()
    }
}
