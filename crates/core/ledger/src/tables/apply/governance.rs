//! Applies the operators' actions.

use heronfield_protocol::{AccountAmount, BankId, GovernanceAction, PublicKey, ReplicaChange};

use crate::tables::rows::{BankRow, KeyRow};
use crate::{ApplyError, Tables};

impl Tables {
    pub(super) fn apply_governance(&mut self, action: GovernanceAction) -> Result<(), ApplyError> {
        match action {
            GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            } => {
                let row = BankRow::new(
                    bank_id,
                    self.counters.account_quota,
                    self.counters.hold_quota,
                );
                let bank_index = self.insert_bank(row)?;
                self.insert_key(bank_index, public_key)?;
            }
            GovernanceAction::SetSuspended {
                bank_id,
                is_suspended,
            } => {
                let bank = self.get_bank_mut(bank_id)?;
                let was_suspended =
                    std::mem::replace(&mut bank.is_suspended, is_suspended.into()) != 0;
                self.lookups.suspended_bank_count += u32::from(is_suspended);
                self.lookups.suspended_bank_count -= u32::from(was_suspended);
            }
            GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => {
                let bank = self.get_bank_mut(bank_id)?;
                (bank.account_quota, bank.hold_quota) = (account_quota, hold_quota);
            }
            GovernanceAction::RevokeKey(public_key) => self.limit_key(public_key, KeyRow::ENDED)?,
            GovernanceAction::ReplaceKeys {
                bank_id,
                public_key,
            } => self.replace_keys(self.locate_bank(bank_id)?, public_key)?,
            GovernanceAction::AddCurrency(currency) => self.debit_issuance(currency, 0),
            GovernanceAction::SetCreditLimit(limit) => {
                self.set_credit_limit(limit.account_id, limit.amount.0)?
            }
            GovernanceAction::Fund(funding) => self.apply_funding(funding, 1)?,
            GovernanceAction::Defund(funding) => self.apply_funding(funding, -1)?,
            GovernanceAction::SetDirectoryEntry(entry) => self.update_directory(entry)?,
            GovernanceAction::ImportIds(_) => {}
            GovernanceAction::Delegate(delegation) => self.apply_delegation(delegation)?,
            GovernanceAction::SetRestriction(restriction) => {
                self.replace_restriction(restriction)?
            }
            GovernanceAction::ReleaseHolds(bank_id) => self.release_holds(bank_id)?,
            GovernanceAction::ChangeReplicas(change) => self.replace_operator_keys(&change)?,
        }
        Ok(())
    }

    pub(in crate::tables) fn release_holds(&mut self, bank_id: BankId) -> Result<(), ApplyError> {
        self.expire_bank_holds(bank_id, false, |_| true);
        self.expire_bank_queue(bank_id)
    }

    /// The records before this one have marked the keys of the leaving operators as revoked.
    fn replace_operator_keys(&mut self, change: &ReplicaChange) -> Result<(), ApplyError> {
        let bank_index = self.locate_bank(BankId::OPERATORS)?;
        let keys = self
            .iterate_valid_keys(bank_index)
            .filter(|key| key.is_revoked != 0);
        for public_key in Vec::from_iter(keys.map(|key| PublicKey(key.public_key))) {
            self.limit_key(public_key, KeyRow::ENDED)?;
        }
        for member in change.list_members() {
            if self.find_key(member.operator_key).is_none() {
                self.insert_key(bank_index, member.operator_key)?;
            }
        }
        Ok(())
    }

    pub(super) fn apply_funding(
        &mut self,
        funding: AccountAmount,
        sign: i64,
    ) -> Result<(), ApplyError> {
        let AccountAmount {
            account_id,
            amount,
            currency,
        } = funding;
        if amount.0 <= 0 {
            return Err(ApplyError::Amount(account_id, amount.0));
        }
        self.add_to_balance(self.locate_account(account_id)?, currency, sign * amount.0)?;
        self.debit_issuance(currency, sign * amount.0);
        Ok(())
    }
}
