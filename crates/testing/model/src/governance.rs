//! The operators' actions, and the directory that they maintain.

use std::collections::BTreeSet;

use heronfield_protocol::ResultCode::{
    AccountClosed, BankExists, BicInUse, CurrencyMismatch, InsufficientFunds, InvalidAmount,
    NotApproved, ProposalExpired, UnknownAccount, UnknownBank,
};
use heronfield_protocol::operation::Governance;
use heronfield_protocol::{
    AccountAmount, AccountId, AccountState, Approval, BankId, BankName, Bic, ClusterId, Currency,
    DirectoryEntry, GovernanceAction, Proposal, Write,
};

use crate::ledger_state::{Bank, LedgerState, Verdict, require_condition};

impl LedgerState {
    pub fn enact_proposal(
        &mut self,
        cluster_id: ClusterId,
        write: &Write<'_>,
        governance: &Governance,
    ) -> Verdict {
        self.check_approvals(cluster_id, write, governance)?;
        require_condition(self.calendar_time <= governance.expires_at, ProposalExpired)?;
        let is_current = write.created_at >= self.min_grant_time;
        require_condition(
            is_current || !governance.action.may_grant_permission(),
            ProposalExpired,
        )?;
        require_condition(
            !self.carried_proposal_ids.contains(&write.id),
            ProposalExpired,
        )?;
        self.execute_action(governance.action)
    }

    pub fn check_approvals(
        &self,
        cluster_id: ClusterId,
        write: &Write<'_>,
        governance: &Governance,
    ) -> Verdict {
        let &Governance {
            action,
            expires_at,
            ref approvals,
        } = governance;
        let proposal = Proposal {
            id: write.id,
            created_at: write.created_at,
            expires_at,
            action,
        };
        let operator_keys = &self.banks[&BankId::OPERATORS].keys;
        let mut signers = BTreeSet::new();
        let is_valid = |approval: &Approval| {
            operator_keys
                .iter()
                .any(|key| key.public_key == approval.public_key)
                && signers.insert(approval.public_key)
                && proposal.verify_approval(cluster_id, approval)
        };
        let fault_limit = operator_keys.len() / 3;
        require_condition(
            approvals.len() > 2 * fault_limit && approvals.iter().all(is_valid),
            NotApproved,
        )
    }

    pub fn execute_action(&mut self, action: GovernanceAction) -> Verdict {
        match action {
            GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            } => {
                require_condition(!self.banks.contains_key(&bank_id), BankExists)?;
                self.add_bank(bank_id, &[]);
                self.add_key(bank_id, public_key)?;
            }
            GovernanceAction::SetSuspended {
                bank_id,
                is_suspended,
            } => {
                self.get_member_mut(bank_id)?.is_suspended = is_suspended;
            }
            GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => {
                let bank = self.get_member_mut(bank_id)?;
                (bank.account_quota, bank.hold_quota) =
                    (account_quota as usize, hold_quota as usize);
            }
            GovernanceAction::RevokeKey(public_key) => self.revoke_any_key(public_key)?,
            GovernanceAction::ReplaceKeys {
                bank_id,
                public_key,
            } => {
                let keys = self.get_member_mut(bank_id)?.keys.clone();
                for key in keys.iter().filter(|key| !key.is_ended) {
                    self.revoke_key(key.public_key)?;
                }
                self.add_key(bank_id, public_key)?;
                self.expire_authorizations(bank_id);
            }
            GovernanceAction::AddCurrency(currency) => self.currencies.extend([currency]),
            GovernanceAction::SetCreditLimit(terms) => {
                self.get_governed_account(terms, 0)?.credit_limit = terms.amount;
            }
            GovernanceAction::Fund(terms) => {
                self.get_governed_account(terms, 1)?;
                self.change_balances(&[(terms.account_id, terms.amount.0)])?;
            }
            GovernanceAction::Defund(terms) => {
                let account = self.get_governed_account(terms, 1)?;
                let own_funds = i128::from(account.balance.0) - i128::from(account.held.0);
                require_condition(own_funds >= terms.amount.0.into(), InsufficientFunds)?;
                self.change_balances(&[(terms.account_id, -terms.amount.0)])?;
            }
            GovernanceAction::SetDirectoryEntry(entry) => self.set_directory_entry(entry)?,
            GovernanceAction::ImportIds(import) => {
                let is_expected = self.import_end_segment == Some(import.end_segment)
                    && self.imported_segment.is_none()
                    && import.first_segment <= import.end_segment;
                require_condition(is_expected, heronfield_protocol::ResultCode::WrongImport)?;
                self.imported_segment = Some(import.first_segment);
            }
            GovernanceAction::Delegate(delegation) => self.delegate_role(delegation)?,
            GovernanceAction::SetRestriction(restriction) => self.set_restriction(restriction)?,
            GovernanceAction::ReleaseHolds(bank_id) => self.release_holds(bank_id)?,
            GovernanceAction::ChangeReplicas(change) => self.change_replicas(&change)?,
        }
        Ok(())
    }

    pub fn get_member_mut(&mut self, bank_id: BankId) -> Verdict<&mut Bank> {
        require_condition(self.is_member(bank_id), UnknownBank)?;
        Ok(self.get_bank_mut(bank_id))
    }

    fn get_governed_account(
        &mut self,
        terms: AccountAmount,
        min_amount: i64,
    ) -> Verdict<&mut AccountState> {
        let (_, account) = self.get_account(terms.account_id)?;
        require_condition(terms.amount.0 >= min_amount, InvalidAmount)?;
        require_condition(account.currency == terms.currency, CurrencyMismatch)?;
        require_condition(!account.is_closed, AccountClosed)?;
        Ok(self.get_account_mut(terms.account_id))
    }

    fn set_directory_entry(&mut self, entry: DirectoryEntry) -> Verdict {
        let bank = self.get_member_mut(entry.bank_id)?;
        bank.bic = entry.bic.or(bank.bic);
        let owners = self
            .banks
            .values()
            .filter(|bank| entry.bic.is_some() && bank.bic == entry.bic);
        require_condition(owners.count() <= 1, BicInUse)?;
        if let Some(account_id) = entry.settlement_account {
            let account = self
                .get_own_account(entry.bank_id, account_id)
                .or(Err(UnknownAccount))?;
            require_condition(!account.is_closed, AccountClosed)?;
            self.get_bank_mut(entry.bank_id)
                .settlement_accounts
                .insert(account.currency, account_id);
        }
        Ok(())
    }

    pub fn check_stated_owner(&self, account_id: AccountId, stated: Option<BankName>) -> Verdict {
        let (owner_id, account) = self.get_account(account_id)?;
        let member = stated.and_then(|name| self.find_bank(name, account.currency).ok());
        let is_confirmed = match (stated, member, self.banks[&owner_id].bic) {
            (None, ..) | (Some(BankName::Bic(_)), None, None) => true,
            (Some(BankName::Account(other_id)), ..) => other_id == account_id,
            (Some(BankName::Bic(bic)), None, Some(listed)) => {
                bic.to_institution() == listed.to_institution()
            }
            _ => member.is_some_and(|entry| entry.bank_id == owner_id),
        };
        require_condition(is_confirmed, UnknownBank)
    }

    pub fn find_bank(&self, name: BankName, currency: Currency) -> Verdict<DirectoryEntry> {
        let find_by_bic = |bic: Bic| self.banks.iter().find(|entry| entry.1.bic == Some(bic));
        let entry = match name {
            BankName::Id(bank_id) if !self.is_member(bank_id) => None,
            BankName::Id(bank_id) => self.banks.get_key_value(&bank_id),
            BankName::Account(account_id) => {
                let &(owner_id, _) = self.accounts.get(&account_id).ok_or(UnknownBank)?;
                return self.find_bank(BankName::Id(owner_id), currency);
            }
            BankName::Bic(bic) => find_by_bic(bic).or(find_by_bic(bic.to_institution())),
        };
        let (&bank_id, bank) = entry.ok_or(UnknownBank)?;
        let settlement_account = bank.settlement_accounts.get(&currency).copied();
        Ok(DirectoryEntry {
            bank_id,
            bic: bank.bic,
            settlement_account,
        })
    }
}
