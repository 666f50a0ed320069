//! Builds the tables of the opening state.

use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::{
    AccountId, Amount, BankId, Currency, DirectoryEntry, GenesisBank, Parameters, PublicKey,
};

use super::lookups::Lookups;
use super::rows::{AccountRow, BankRow};
use super::{ApplyError, Counters, Tables};
use crate::HashSeed;

/// One row of the opening `accounts.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpeningAccount {
    /// The account.
    pub account_id: AccountId,
    /// Its bank.
    pub bank_id: BankId,
    /// Its currency.
    pub currency: Currency,
    /// The opening balance, which is drawn from the issuance account of the currency.
    pub balance: Amount,
    /// How far below zero a debit may take the balance.
    pub credit_limit: Amount,
}

/// Why banks and accounts do not form an opening state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpeningError {
    /// An identifier or key is repeated.
    #[error(transparent)]
    Duplicate(#[from] ApplyError),
    /// An account's bank is not a member.
    #[error("account {0} has bank_id {1}, which is not a member bank")]
    UnknownBank(AccountId, BankId),
    /// A credit limit is negative.
    #[error("account {0} has a negative credit_limit")]
    NegativeCreditLimit(AccountId),
}

impl Tables {
    /// Builds the opening tables. The order of the keys, banks and accounts affects the root.
    pub fn build_opening(
        parameters: &Parameters,
        operator_keys: &[PublicKey],
        banks: &[GenesisBank],
        accounts: impl IntoIterator<Item = OpeningAccount>,
        seed: HashSeed,
    ) -> Result<Self, OpeningError> {
        let mut accounts = accounts.into_iter().fuse();
        let account_count = accounts.size_hint().0 as u64;
        let quota_sum = banks.len() as u64 * u64::from(parameters.account_quota);
        let lookups = Lookups::new(seed, account_count, account_count + quota_sum);
        let counters = Counters {
            account_quota: parameters.account_quota,
            hold_quota: parameters.hold_quota,
            ..Counters::default()
        };
        let mut tables = Self::assemble_tables(counters, Default::default(), lookups);

        let operators_index = tables.insert_bank(BankRow::new(BankId::OPERATORS, 0, 0))?;
        for &public_key in operator_keys {
            tables.insert_key(operators_index, public_key)?;
        }
        for bank in banks {
            let row = BankRow::new(
                bank.bank_id,
                parameters.account_quota,
                parameters.hold_quota,
            );
            let bank_index = tables.insert_bank(row)?;
            tables.insert_key(bank_index, bank.public_key)?;
            if let Some(key) = bank.encryption_key {
                tables.get_receiver_mut(bank_index).encryption_key = key.0;
            }
        }
        let mut burst = Vec::from_iter(accounts.by_ref().take(PREFETCH_BURST_SIZE));
        while !burst.is_empty() {
            for account in &burst {
                let (hash, shard) = tables.lookups.locate_account(account.account_id);
                shard.prefetch_bucket(hash);
            }
            burst
                .drain(..)
                .try_for_each(|account| tables.insert_opening_account(account))?;
            burst.extend(accounts.by_ref().take(PREFETCH_BURST_SIZE));
        }
        for bank in banks {
            tables.update_directory(DirectoryEntry {
                bank_id: bank.bank_id,
                bic: bank.bic,
                settlement_account: None,
            })?;
            for &account_id in bank.settlement_accounts.values() {
                tables.set_settlement_account(account_id)?;
            }
        }
        Ok(tables)
    }

    fn insert_opening_account(&mut self, account: OpeningAccount) -> Result<(), OpeningError> {
        let OpeningAccount {
            account_id,
            bank_id,
            currency,
            balance,
            credit_limit,
        } = account;
        let (bank_index, _) = self
            .find_bank(bank_id)
            .filter(|_| bank_id != BankId::OPERATORS)
            .ok_or(OpeningError::UnknownBank(account_id, bank_id))?;
        if credit_limit.0 < 0 {
            return Err(OpeningError::NegativeCreditLimit(account_id));
        }
        self.insert_account(AccountRow {
            account_id: account_id.0,
            balance: balance.0,
            credit_limit: credit_limit.0,
            bank_id: bank_id.0,
            bank_index,
            currency: currency.to_bytes(),
            ..AccountRow::default()
        })?;
        let bank = self.banks.get_row_mut(bank_index);
        bank.account_quota = bank.account_quota.saturating_add(1);
        self.debit_issuance(currency, balance.0);
        Ok(())
    }
}
