//! Delegates, their writes and their reads, and the restrictions of banks.

use heronfield_protocol::ResultCode::{
    BankExists, BankRestricted, BankSuspended, InvalidAmount, InvalidTimeout, LimitExceeded,
    MissingRole, QuotaExceeded, UnknownBank, UnknownCurrency,
};
use heronfield_protocol::{
    AccountAmount, AccountId, AccountState, ActivityQuery, Amount, BankId, BankPosition,
    BankRestriction, BankStatus, Currency, DelegateRole, DelegateState, Delegation,
    GovernanceAction, ListQuery, PaymentState, Timestamp,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};

const DAY_US: u64 = 86_400_000_000;

#[derive(Clone)]
pub struct Delegate {
    pub delegation: Delegation,
    /// The block time and the amount of each movement under `delegation`.
    fundings: Vec<(Timestamp, i64)>,
}

impl Delegate {
    fn sum_day(&self, now: Timestamp) -> i64 {
        let fundings = self.fundings.iter();
        let todays = fundings.filter(|(time, _)| time.0 / DAY_US == now.0 / DAY_US);
        todays.map(|(_, amount)| amount).sum()
    }
}

impl LedgerState {
    pub fn is_member(&self, bank_id: BankId) -> bool {
        self.banks.contains_key(&bank_id)
            && bank_id != BankId::OPERATORS
            && !self.delegates.contains_key(&bank_id)
    }

    pub fn get_delegate_role(&self, bank_id: BankId) -> Option<DelegateRole> {
        Some(self.delegates.get(&bank_id)?.delegation.role)
    }

    pub fn can_supervise(&self, bank_id: BankId) -> bool {
        let role = self.get_delegate_role(bank_id);
        matches!(
            role,
            Some(DelegateRole::Supervisor | DelegateRole::Controller)
        )
    }

    pub fn get_readable_account(&self, bank_id: BankId, id: AccountId) -> Verdict<AccountState> {
        match self.can_supervise(bank_id) {
            true => Ok(self.get_account(id)?.1),
            false => self.get_own_account(bank_id, id),
        }
    }

    pub fn delegate_role(&mut self, delegation: Delegation) -> Verdict {
        let (id, public_key) = (delegation.delegate_id, delegation.public_key);
        require_condition(self.now < delegation.expires_at, InvalidTimeout)?;
        if let DelegateRole::Funder(limit) = delegation.role {
            require_condition(limit.amount.0 >= 1, InvalidAmount)?;
            require_condition(self.currencies.contains(&limit.currency), UnknownCurrency)?;
        }
        require_condition(id != BankId::OPERATORS && !self.is_member(id), BankExists)?;
        let fundings = Vec::new();
        let previous = self.delegates.insert(
            id,
            Delegate {
                delegation,
                fundings,
            },
        );
        require_condition(self.delegates.len() <= 64, QuotaExceeded)?;
        let mut keys = self.add_bank(id, &[]).keys.iter();
        let valid_key = keys.find(|key| !key.is_ended).map(|key| key.public_key);
        let has_same_role = previous.is_some_and(|previous| {
            std::mem::discriminant(&previous.delegation.role)
                == std::mem::discriminant(&delegation.role)
        });
        if !has_same_role || valid_key != Some(public_key) {
            valid_key.map_or(Ok(()), |key| self.revoke_key(key))?;
            self.add_key(id, public_key)?;
        }
        for key in &mut self.get_bank_mut(id).keys {
            if key.public_key == public_key {
                key.expires_at = Some(delegation.expires_at);
            }
        }
        Ok(())
    }

    /// Returns the ends of the restrictions of debits and credits, each with whether `restriction` names it.
    fn get_restrictions_mut(
        &mut self,
        restriction: BankRestriction,
    ) -> Verdict<[(&mut Option<Timestamp>, bool); 2]> {
        let bank = self.get_member_mut(restriction.bank_id)?;
        Ok([
            (&mut bank.debits_restricted_until, restriction.has_debits),
            (&mut bank.credits_restricted_until, restriction.has_credits),
        ])
    }

    pub fn add_restriction(&mut self, restriction: BankRestriction, is_confirmed: bool) -> Verdict {
        let now = self.now;
        for (end, is_named) in self.get_restrictions_mut(restriction)? {
            if is_named && is_confirmed {
                *end = Some(BankStatus::CONFIRMED);
            } else if is_named {
                *end = end
                    .filter(|&end| now < end)
                    .or(Some(Timestamp(now.0 + DAY_US)));
            }
        }
        Ok(())
    }

    pub fn set_restriction(&mut self, restriction: BankRestriction) -> Verdict {
        for (end, is_named) in self.get_restrictions_mut(restriction)? {
            *end = is_named.then_some(BankStatus::CONFIRMED);
        }
        Ok(())
    }

    pub fn restrict_bank(&mut self, sender_id: BankId, restriction: BankRestriction) -> Verdict {
        let role = self.get_delegate_role(sender_id);
        require_condition(role == Some(DelegateRole::Controller), MissingRole)?;
        self.add_restriction(restriction, false)
    }

    pub fn expire_restrictions(&mut self) {
        for bank in self.banks.values_mut() {
            bank.debits_restricted_until.take_if(|end| *end <= self.now);
            bank.credits_restricted_until
                .take_if(|end| *end <= self.now);
        }
    }

    /// The holds stay reserved until the next block releases them.
    pub fn release_holds(&mut self, bank_id: BankId) -> Verdict {
        for hold in self
            .holds
            .values_mut()
            .filter(|hold| hold.bank_id == bank_id)
        {
            hold.expires_at = self.now;
        }
        self.expire_bank_queue(bank_id);
        self.get_member_mut(bank_id).map(drop)
    }

    pub fn expire_bank_queue(&mut self, bank_id: BankId) {
        for (key, entry) in &mut self.offers {
            if let PaymentState::Queued { expires_at, .. } = &mut entry.state
                && key.debit_bank_id == bank_id
            {
                *expires_at = self.now;
            }
        }
    }

    pub fn execute_funding(
        &mut self,
        funder_id: BankId,
        terms: AccountAmount,
        is_credit: bool,
    ) -> Verdict {
        let Some(DelegateRole::Funder(limit)) = self.get_delegate_role(funder_id) else {
            return Err(MissingRole);
        };
        let funder = self.delegates.get_mut(&funder_id).expect("it has a role");
        let remainder = limit.amount.0 - funder.sum_day(self.now);
        require_condition(
            terms.currency == limit.currency && terms.amount.0 <= remainder,
            LimitExceeded,
        )?;
        funder.fundings.push((self.now, terms.amount.0));
        self.execute_action(match is_credit {
            true => GovernanceAction::Fund(terms),
            false => GovernanceAction::Defund(terms),
        })?;
        let bank = &self.banks[&self.get_account(terms.account_id)?.0];
        require_condition(!bank.is_suspended, BankSuspended)?;
        let end = if is_credit {
            bank.credits_restricted_until
        } else {
            bank.debits_restricted_until
        };
        require_condition(end.is_none(), BankRestricted)
    }

    pub fn get_status(&self, bank_id: BankId) -> Verdict<BankStatus> {
        require_condition(self.is_member(bank_id), UnknownBank)?;
        let bank = &self.banks[&bank_id];
        Ok(BankStatus {
            is_suspended: bank.is_suspended,
            debits_restricted_until: bank.debits_restricted_until,
            credits_restricted_until: bank.credits_restricted_until,
        })
    }

    /// Returns the bank and the list that `query` of `sender_id` reads, if it reads one.
    pub fn resolve_list(
        &self,
        sender_id: BankId,
        query: ActivityQuery,
    ) -> Verdict<Option<(BankId, ListQuery)>> {
        let (bank_id, list) = match query {
            ActivityQuery::List(list) => (sender_id, list),
            ActivityQuery::ListOfBank { bank_id, query } => {
                require_condition(
                    bank_id == sender_id || self.can_supervise(sender_id),
                    MissingRole,
                )?;
                require_condition(self.is_member(bank_id), UnknownBank)?;
                (bank_id, query)
            }
            _ => return Ok(None),
        };
        if let ListQuery::Positions { currency, .. } = list {
            require_condition(
                sender_id == BankId::OPERATORS || self.can_supervise(sender_id),
                MissingRole,
            )?;
            require_condition(self.currencies.contains(&currency), UnknownCurrency)?;
        }
        require_condition(
            list != ListQuery::Delegates || !self.is_member(sender_id),
            MissingRole,
        )?;
        Ok(Some((bank_id, list)))
    }

    /// Returns the members by ascending id.
    pub fn list_positions(&self, currency: Currency) -> Vec<BankPosition> {
        let describe_bank = |&bank_id: &BankId| {
            let sum_field = |get_field: fn(&AccountState) -> Amount| {
                let accounts = self.accounts.values();
                let accounts =
                    accounts.filter(|(id, account)| (*id, account.currency) == (bank_id, currency));
                accounts
                    .map(|(_, account)| i128::from(get_field(account).0))
                    .sum()
            };
            Some(BankPosition {
                bank_id,
                status: self.get_status(bank_id).ok()?,
                balance: sum_field(|account| account.balance),
                held: sum_field(|account| account.held),
                queued: self
                    .list_queue(bank_id, false)
                    .iter()
                    .filter(|entry| entry.terms.currency == currency)
                    .map(|entry| i128::from(entry.terms.amount.0))
                    .sum(),
                credit_limit: sum_field(|account| account.credit_limit),
            })
        };
        self.banks.keys().filter_map(describe_bank).collect()
    }

    /// Returns the delegates with a valid key, by ascending id.
    pub fn list_delegates(&self) -> Vec<DelegateState> {
        let has_key = |id| {
            self.banks[id]
                .keys
                .iter()
                .any(|key| key.is_usable(self.now))
        };
        let delegates = self.delegates.iter().filter(|(id, _)| has_key(*id));
        Vec::from_iter(delegates.map(|(_, delegate)| DelegateState {
            delegation: delegate.delegation,
            daily_total: Amount(delegate.sum_day(self.now)),
        }))
    }
}
