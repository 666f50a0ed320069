//! Actions approved by a quorum of operators.

use heronfield_protocol::{
    AccountAmount, BankId, BankName, BankRestriction, DirectoryEntry, Event, Governance,
    GovernanceAction, Member, NewMember, OperationId, Proposal, PublicKey, ReplicaChange,
    ResultCode, Timestamp,
};

use super::{Acceptance, Decider, Verdict, require_condition};
use crate::tables::rows::AccountRow;

impl<'a> Decider<'a> {
    /// Returns the proposal of a write, if a quorum has approved it.
    pub(super) fn check_approvals(
        &self,
        id: OperationId,
        created_at: Timestamp,
        governance: &Governance,
    ) -> Verdict<Proposal> {
        let approved = governance.to_approved_proposal(id, created_at);
        let keys = self.tables.iterate_valid_keys(self.sender.bank_index);
        let operator_keys = Vec::from_iter(keys.map(|key| PublicKey(key.public_key)));
        let is_approved = approved.is_approved(*self.cluster_id, &operator_keys);
        require_condition(is_approved, ResultCode::NotApproved).map(|()| approved.proposal)
    }

    pub(super) fn decide_proposal(&self, proposal: &Proposal) -> Verdict<Acceptance<'static>> {
        // A dropped history may have enacted it, and then withdrawn the permission.
        let is_outdated = proposal.action.may_grant_permission()
            && self.tables.precedes_lossy_reset(proposal.created_at);
        // No later reset would repeat it, so it must not take effect again.
        let is_carried = (self.tables.iterate_carried_proposals()).any(|id| id == proposal.id);
        require_condition(
            self.calendar_time <= proposal.expires_at && !is_outdated && !is_carried,
            ResultCode::ProposalExpired,
        )?;
        let bank_id = match proposal.action {
            GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            } => {
                require_condition(
                    self.tables.find_bank(bank_id).is_none(),
                    ResultCode::BankExists,
                )?;
                self.check_new_key(public_key)?;
                bank_id
            }
            GovernanceAction::SetSuspended { bank_id, .. }
            | GovernanceAction::SetRestriction(BankRestriction { bank_id, .. })
            | GovernanceAction::ReleaseHolds(bank_id)
            | GovernanceAction::SetQuotas { bank_id, .. } => {
                self.check_member(bank_id)?;
                bank_id
            }
            GovernanceAction::RevokeKey(public_key) => self
                .tables
                .find_key(public_key)
                .filter(|(_, key)| key.is_valid() || self.rules.revokes_ended_keys)
                .map(|(_, key)| BankId(self.tables.get_bank(key.bank_index).bank_id))
                .filter(|&bank_id| bank_id != BankId::OPERATORS)
                .ok_or(ResultCode::UnknownKey)?,
            GovernanceAction::ReplaceKeys {
                bank_id,
                public_key,
            } => {
                self.check_member(bank_id)?;
                self.check_new_key(public_key)?;
                bank_id
            }
            GovernanceAction::AddCurrency(_) => return Ok(Acceptance::default()),
            GovernanceAction::SetCreditLimit(limit) => {
                BankId(self.find_governed_account(limit, 0)?.bank_id)
            }
            GovernanceAction::Fund(funding) => BankId(self.decide_funding(funding, true)?.bank_id),
            GovernanceAction::Defund(funding) => {
                BankId(self.decide_funding(funding, false)?.bank_id)
            }
            GovernanceAction::Delegate(delegation) => return self.decide_delegation(delegation),
            GovernanceAction::SetDirectoryEntry(entry) => self.decide_directory_entry(entry)?,
            GovernanceAction::ImportIds(import) => {
                let is_expected = Some(import.end_segment) == self.import_end_segment
                    && import.first_segment <= import.end_segment;
                return require_condition(is_expected, ResultCode::WrongImport).map(Into::into);
            }
            GovernanceAction::ChangeReplicas(ref change) => {
                return self.decide_replica_change(change);
            }
        };
        let revoked_keys = match (proposal.action, self.tables.find_bank(bank_id)) {
            (GovernanceAction::RevokeKey(public_key), Some((bank_index, _))) => {
                self.list_revoked_keys(bank_index, [public_key])
            }
            (GovernanceAction::ReplaceKeys { .. }, Some((bank_index, _))) => {
                let keys = self.tables.iterate_valid_keys(bank_index);
                self.list_revoked_keys(bank_index, keys.map(|key| PublicKey(key.public_key)))
            }
            _ => Vec::new(),
        };
        let is_revocation = matches!(
            proposal.action,
            GovernanceAction::RevokeKey(_) | GovernanceAction::ReplaceKeys { .. }
        );
        let expiry = (is_revocation && self.rules.expires_authorizations)
            .then_some(Event::AuthorizationsExpired(bank_id));
        Ok(Acceptance {
            revoked_keys,
            effects: Vec::from_iter(expiry),
            ..bank_id.into()
        })
    }

    fn decide_directory_entry(&self, entry: DirectoryEntry) -> Verdict<BankId> {
        self.check_member(entry.bank_id)?;
        let owner_id = entry.bic.and_then(|bic| self.tables.find_bic_owner(bic));
        require_condition(
            owner_id.is_none_or(|id| id == entry.bank_id),
            ResultCode::BicInUse,
        )?;
        if let Some(account_id) = entry.settlement_account {
            let account = self.find_account(account_id)?;
            require_condition(
                account.bank_id == entry.bank_id.0,
                ResultCode::UnknownAccount,
            )?;
            require_condition(account.is_closed == 0, ResultCode::AccountClosed)?;
        }
        Ok(entry.bank_id)
    }

    fn decide_replica_change(&self, change: &ReplicaChange) -> Verdict<Acceptance<'static>> {
        let committee = self.committee.ok_or(ResultCode::WrongEpoch)?;
        let next_members = committee.apply_change(change)?;
        // A bank may have been given a key of an observer since its admission, so a promotion checks them again.
        let old_keys = Vec::from_iter(committee.get_members().iter().flat_map(Member::list_keys));
        let keys = change.list_all_members().flat_map(NewMember::list_keys);
        for key in keys.filter(|key| !old_keys.contains(key)) {
            self.check_new_key(key)?;
        }
        let is_leaving = |key: &PublicKey| {
            next_members
                .iter()
                .all(|member| member.operator_key != *key)
        };
        let operator_keys = committee
            .get_members()
            .iter()
            .map(|member| member.operator_key);
        Ok(Acceptance {
            revoked_keys: operator_keys.filter(is_leaving).collect(),
            ..Acceptance::default()
        })
    }

    /// Returns the index of the member's row.
    pub(super) fn check_member(&self, bank_id: BankId) -> Verdict<u32> {
        let member = self.tables.find_member(BankName::Id(bank_id));
        Ok(member.ok_or(ResultCode::UnknownBank)?.0)
    }

    /// Checks a movement from the issuance account if `is_credit`, and otherwise to it.
    pub(super) fn decide_funding(
        &self,
        terms: AccountAmount,
        is_credit: bool,
    ) -> Verdict<&'a AccountRow> {
        let (account, amount) = (self.find_governed_account(terms, 1)?, terms.amount.0);
        match is_credit {
            true => require_condition(
                account.balance.checked_add(amount).is_some(),
                ResultCode::BalanceOverflow,
            ),
            false => require_condition(
                account.balance.saturating_sub(account.held) >= amount,
                ResultCode::InsufficientFunds,
            ),
        }?;
        Ok(account)
    }

    /// Blocks and suspensions do not bind the operators.
    fn find_governed_account(
        &self,
        terms: AccountAmount,
        min_amount: i64,
    ) -> Verdict<&'a AccountRow> {
        let account = self.find_account(terms.account_id)?;
        require_condition(terms.amount.0 >= min_amount, ResultCode::InvalidAmount)?;
        require_condition(
            account.currency == terms.currency.to_bytes(),
            ResultCode::CurrencyMismatch,
        )?;
        require_condition(account.is_closed == 0, ResultCode::AccountClosed)?;
        Ok(account)
    }
}
