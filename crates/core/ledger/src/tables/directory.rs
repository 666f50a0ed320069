//! The directory of members: a BIC in a bank's row, and a flag in each settlement account's.

use heronfield_protocol::{AccountId, BankId, BankName, Bic, Currency, DirectoryEntry};

use super::{ApplyError, Tables};

impl Tables {
    /// Returns the entry of the member that has `name`.
    pub(crate) fn find_directory_entry(
        &self,
        name: BankName,
        currency: Currency,
    ) -> Option<DirectoryEntry> {
        let bank_id = match name {
            BankName::Id(bank_id) => bank_id,
            BankName::Account(account_id) => BankId(self.find_account(account_id)?.1.bank_id),
            BankName::Bic(bic) => self
                .find_bic_owner(bic)
                .or_else(|| self.find_bic_owner(bic.to_institution()))?,
        };
        let (_, bank) = self
            .find_bank(bank_id)
            .filter(|_| bank_id != BankId::OPERATORS)?;
        Some(DirectoryEntry {
            bank_id,
            bic: Bic::from_bytes(bank.bic),
            settlement_account: self
                .lookups
                .settlement_accounts
                .get(&(bank_id, currency))
                .copied(),
        })
    }

    pub(crate) fn find_bic_owner(&self, bic: Bic) -> Option<BankId> {
        self.lookups.bic_owners.get(&bic).copied()
    }

    /// Replaces the bank's BIC, and its settlement account in that account's currency.
    pub(super) fn update_directory(&mut self, entry: DirectoryEntry) -> Result<(), ApplyError> {
        let bank_id = entry.bank_id;
        if let Some(bic) = entry.bic {
            if self
                .find_bic_owner(bic)
                .is_some_and(|owner_id| owner_id != bank_id)
            {
                return Err(ApplyError::DuplicateBic(bic));
            }
            let old_bytes = std::mem::replace(&mut self.get_bank_mut(bank_id)?.bic, bic.to_bytes());
            Bic::from_bytes(old_bytes).and_then(|old_bic| self.lookups.bic_owners.remove(&old_bic));
            self.lookups.bic_owners.insert(bic, bank_id);
        }
        entry
            .settlement_account
            .map_or(Ok(()), |account_id| self.set_settlement_account(account_id))
    }

    pub(super) fn set_settlement_account(
        &mut self,
        account_id: AccountId,
    ) -> Result<(), ApplyError> {
        let account = self.get_account_mut(account_id)?;
        account.is_settlement = true.into();
        let key = (BankId(account.bank_id), account.get_currency());
        let old_id = self.lookups.settlement_accounts.insert(key, account_id);
        if let Some(old_id) = old_id.filter(|&old_id| old_id != account_id) {
            self.get_account_mut(old_id)?.is_settlement = false.into();
        }
        Ok(())
    }
}
