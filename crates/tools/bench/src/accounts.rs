//! The accounts of the network, and the banks that this process acts for.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use heronfield_formats::table::TableOptions;
use heronfield_protocol::Currency;
use heronfield_setup::accounts_file::read_accounts;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::BankRange;

const UNKNOWN_INDEX: u32 = u32::MAX;

/// An account id with what `bench` needs to know about it, so that no hot path looks it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct AccountReference {
    pub id: u64,
    index: u32,
    pub currency_index: u16,
}

impl AccountReference {
    /// Refers to an account that `accounts.csv` does not list.
    pub(super) fn build_unlisted(id: u64) -> Self {
        Self {
            id,
            index: UNKNOWN_INDEX,
            currency_index: 0,
        }
    }

    /// Returns the index in the table, or `None` for an account that `accounts.csv` does not list.
    pub(super) fn get_index(self) -> Option<usize> {
        (self.index != UNKNOWN_INDEX).then_some(self.index as usize)
    }
}

/// Every account of `accounts.csv`, in an order drawn from the seed. An account's index is its
/// popularity rank, so busy accounts are not neighbours in the ledger's tables.
pub(super) struct AccountTable {
    /// Pairs of account and bank id.
    accounts: Vec<(AccountReference, u32)>,
    currencies: Vec<Currency>,
    /// Every member bank that has an account, in ascending order.
    network_bank_ids: Vec<u32>,
    selected_bank_ranks: Range<usize>,
}

impl AccountTable {
    /// Reads `path` and selects the banks in `bank_range`.
    pub(super) fn read_file(path: &Path, bank_range: Option<BankRange>, seed: u64) -> Result<Self> {
        let rows = read_accounts(path, TableOptions::default())?
            .into_iter()
            .map(|row| (row.account_id.0, row.bank_id.0, row.currency))
            .collect();
        Self::from_rows(rows, bank_range, seed)
    }

    /// Builds the table from triples of account id, bank id and currency.
    pub(super) fn from_rows(
        mut rows: Vec<(u64, u32, Currency)>,
        bank_range: Option<BankRange>,
        seed: u64,
    ) -> Result<Self> {
        rows.shuffle(&mut SmallRng::seed_from_u64(seed));
        let currencies = Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| row.2)));
        let network_bank_ids = Vec::from_iter(BTreeSet::from_iter(
            rows.iter().map(|row| row.1).filter(|&bank_id| bank_id > 0),
        ));
        let BankRange { first, last } = bank_range.unwrap_or(BankRange {
            first: 1,
            last: u32::MAX,
        });
        let selected_bank_ranks = network_bank_ids.partition_point(|&id| id < first)
            ..network_bank_ids.partition_point(|&id| id <= last);
        ensure!(
            !selected_bank_ranks.is_empty(),
            "no bank with an id from {first} to {last} has an account in accounts.csv"
        );
        let build_entry = |(index, (id, bank_id, currency))| {
            let currency_index = currencies.partition_point(|&other| other < currency) as u16;
            (
                AccountReference {
                    id,
                    index,
                    currency_index,
                },
                bank_id,
            )
        };
        let accounts = (0..).zip(rows).map(build_entry).collect();
        Ok(Self {
            accounts,
            currencies,
            network_bank_ids,
            selected_bank_ranks,
        })
    }

    /// Builds a table like that of `cluster init`, in which every third account is in yen.
    #[cfg(test)]
    pub(super) fn generate_table(
        bank_count: u32,
        account_count: u32,
        bank_range: Option<BankRange>,
    ) -> Self {
        let get_currency = |id: u32| {
            if id.is_multiple_of(3) {
                "JPY".parse().unwrap()
            } else {
                Currency::EUR
            }
        };
        let rows =
            (1..=account_count).map(|id| (id.into(), (id - 1) % bank_count + 1, get_currency(id)));
        Self::from_rows(rows.collect(), bank_range, 0).unwrap()
    }

    /// Returns the selected banks. A *bank index* is an index into this list.
    pub(super) fn get_bank_ids(&self) -> &[u32] {
        &self.network_bank_ids[self.get_selected_bank_ranks()]
    }

    /// Returns the positions of the selected banks among all banks.
    pub(super) fn get_selected_bank_ranks(&self) -> Range<usize> {
        self.selected_bank_ranks.clone()
    }

    pub(super) fn get_network_bank_count(&self) -> usize {
        self.network_bank_ids.len()
    }

    pub(super) fn get_account_count(&self) -> usize {
        self.accounts.len()
    }

    pub(super) fn get_currency_count(&self) -> usize {
        self.currencies.len()
    }

    pub(super) fn get_currency(&self, account: AccountReference) -> Currency {
        self.currencies[usize::from(account.currency_index)]
    }

    /// Returns the bank index of the owner of `account`, if that bank is selected.
    pub(super) fn get_bank_index(&self, account: AccountReference) -> Option<usize> {
        self.get_bank_ids()
            .binary_search(&self.accounts[account.get_index()?].1)
            .ok()
    }

    /// Returns the selected banks' accounts with their bank indexes, most popular first.
    pub(super) fn iterate_selected_accounts(
        &self,
    ) -> impl Iterator<Item = (AccountReference, usize)> {
        self.iterate_accounts()
            .filter_map(|account| Some((account, self.get_bank_index(account)?)))
    }

    /// Returns every account, most popular first.
    pub(super) fn iterate_accounts(&self) -> impl Iterator<Item = AccountReference> {
        self.accounts.iter().map(|&(account, _)| account)
    }
}
