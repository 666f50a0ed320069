//! The directory of members: a BIC in a bank's row, and a flag in each settlement account's.

use heronfield_protocol::{AccountId, BankId, BankName, Bic, Currency, DirectoryEntry, ResultCode};

use super::rows::BankRow;
use super::{ApplyError, Tables};

impl Tables {
    /// Returns the row of the member that has `name`, with its index.
    pub(crate) fn find_member(&self, name: BankName) -> Option<(u32, &BankRow)> {
        let bank_id = match name {
            BankName::Id(bank_id) => bank_id,
            BankName::Account(account_id) => BankId(self.find_account(account_id)?.1.bank_id),
            BankName::Bic(bic) => self.resolve_bic(bic)?,
        };
        self.find_bank(bank_id)
            .filter(|&(bank_index, _)| self.is_member(bank_index))
    }

    /// Returns the entry of the member that has `name`.
    pub(crate) fn find_directory_entry(
        &self,
        name: BankName,
        currency: Currency,
    ) -> Option<DirectoryEntry> {
        let (_, bank) = self.find_member(name)?;
        let bank_id = BankId(bank.bank_id);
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

    /// Answers [`Operation::CheckOwner`](heronfield_protocol::Operation::CheckOwner).
    pub(crate) fn check_stated_owner(
        &self,
        account_id: AccountId,
        owner: Option<BankName>,
    ) -> Result<(), ResultCode> {
        let (_, account) = self
            .find_account(account_id)
            .ok_or(ResultCode::UnknownAccount)?;
        let is_confirmed = owner.is_none_or(|name| match name {
            BankName::Id(bank_id) => bank_id.0 == account.bank_id,
            BankName::Bic(bic) => match self.resolve_bic(bic) {
                Some(bank_id) => bank_id.0 == account.bank_id,
                None => Bic::from_bytes(self.get_bank(account.bank_index).bic)
                    .is_none_or(|listed| listed.to_institution() == bic.to_institution()),
            },
            BankName::Account(other_id) => other_id == account_id,
        });
        is_confirmed.then_some(()).ok_or(ResultCode::UnknownBank)
    }

    /// Returns whether the answer of [`Self::check_stated_owner`] excludes a member as the owner.
    pub(crate) fn is_wrong_owner(&self, account_id: AccountId, owner: Option<BankName>) -> bool {
        !matches!(owner, Some(BankName::Id(bank_id)) if self.find_bank(bank_id).is_none())
            && self.check_stated_owner(account_id, owner) == Err(ResultCode::UnknownBank)
    }

    fn resolve_bic(&self, bic: Bic) -> Option<BankId> {
        self.find_bic_owner(bic)
            .or_else(|| self.find_bic_owner(bic.to_institution()))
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
