//! The delegation of the scheme's roles, the writes of delegates, and who may read other banks' data.

use heronfield_protocol::scheme::MAX_DELEGATES;
use heronfield_protocol::{
    AccountAmount, AccountId, ActivityQuery, BankId, BankRestriction, DelegateRole, Delegation,
    ListQuery, PublicKey, ResultCode,
};

use super::{Acceptance, Decider, Verdict, require_condition};
use crate::tables::rows::AccountRow;

impl<'a> Decider<'a> {
    pub(super) fn decide_delegation(&self, delegation: Delegation) -> Verdict<Acceptance<'static>> {
        let (role, public_key) = (delegation.role, delegation.public_key);
        require_condition(
            delegation.expires_at > self.timestamp,
            ResultCode::InvalidTimeout,
        )?;
        if let Some(limit) = role.get_daily_limit() {
            require_condition(limit.amount.0 > 0, ResultCode::InvalidAmount)?;
            let issuance = self.tables.find_issuance(limit.currency);
            issuance.ok_or(ResultCode::UnknownCurrency)?;
        }
        let mut acceptance = Acceptance::from(delegation.delegate_id);
        let Some((bank_index, _)) = self.tables.find_bank(delegation.delegate_id) else {
            let has_capacity = self.tables.get_delegate_count() < MAX_DELEGATES;
            require_condition(has_capacity, ResultCode::QuotaExceeded)?;
            return self.check_new_key(public_key).map(|()| acceptance);
        };
        let previous = self.tables.find_delegate(bank_index);
        let previous_role = previous.ok_or(ResultCode::BankExists)?.get_role();
        // A key keeps its role, on which its open subscriptions and the plan of this block rely.
        if previous_role.as_str() != role.as_str()
            || !self.tables.has_valid_key(bank_index, public_key)
        {
            self.check_new_key(public_key)?;
            let keys = self.tables.iterate_valid_keys(bank_index);
            acceptance.revoked_keys =
                self.list_revoked_keys(bank_index, keys.map(|key| PublicKey(key.public_key)));
        }
        Ok(acceptance)
    }

    pub(super) fn decide_restriction(&self, restriction: BankRestriction) -> Verdict<BankId> {
        let delegate = self.tables.find_delegate(self.sender.bank_index);
        let is_controller = delegate.is_some_and(|row| row.get_role() == DelegateRole::Controller);
        require_condition(is_controller, ResultCode::MissingRole)?;
        self.check_member(restriction.bank_id)
            .map(|_| restriction.bank_id)
    }

    /// Unlike the operators, a funder is bound by a suspension and by a restriction.
    pub(super) fn decide_delegated_funding(
        &self,
        terms: AccountAmount,
        is_credit: bool,
    ) -> Verdict<BankId> {
        let funder = self.tables.find_delegate(self.sender.bank_index);
        let funder = funder.ok_or(ResultCode::MissingRole)?;
        let limit = funder
            .get_role()
            .get_daily_limit()
            .ok_or(ResultCode::MissingRole)?;
        let total = i128::from(funder.get_daily_total(self.timestamp)) + i128::from(terms.amount.0);
        require_condition(
            limit.permits_amount(total, terms.currency),
            ResultCode::LimitExceeded,
        )?;
        let account = self.decide_funding(terms, is_credit)?;
        let status = self.tables.get_status(account.bank_index);
        require_condition(!status.is_suspended, ResultCode::BankSuspended)?;
        let restriction = match is_credit {
            true => status.credits_restricted_until,
            false => status.debits_restricted_until,
        };
        require_condition(restriction.is_none(), ResultCode::BankRestricted)?;
        Ok(BankId(account.bank_id))
    }

    /// Returns an account of the sender, or any if the sender supervises.
    #[inline]
    pub fn find_readable_account(&self, account_id: AccountId) -> Verdict<&'a AccountRow> {
        let account = self.find_account(account_id)?;
        match self.tables.can_supervise(self.sender.bank_index) {
            true => Ok(account),
            false => self.check_owner(account),
        }
    }

    /// Checks that the sender may read the list that `query` names, if any.
    pub fn check_list_query(&self, query: ActivityQuery) -> Verdict<()> {
        let (sender_id, bank_index) = (self.sender.header.bank_id, self.sender.bank_index);
        let can_supervise = self.tables.can_supervise(bank_index);
        let list = match query {
            ActivityQuery::List(list) => list,
            ActivityQuery::ListOfBank { bank_id, query } => {
                require_condition(
                    can_supervise || bank_id == sender_id,
                    ResultCode::MissingRole,
                )?;
                self.check_member(bank_id)?;
                query
            }
            _ => return Ok(()),
        };
        match list {
            ListQuery::Positions { currency, .. } => {
                let is_permitted = can_supervise || sender_id == BankId::OPERATORS;
                require_condition(is_permitted, ResultCode::MissingRole)?;
                let issuance = self.tables.find_issuance(currency);
                issuance.map(drop).ok_or(ResultCode::UnknownCurrency)
            }
            ListQuery::Delegates => {
                require_condition(!self.tables.is_member(bank_index), ResultCode::MissingRole)
            }
            ListQuery::Accounts { .. }
            | ListQuery::Holds { .. }
            | ListQuery::Keys
            | ListQuery::Queue { .. } => Ok(()),
        }
    }
}
