//! Accounts, and the rules of every movement between two of them.

use heronfield_protocol::ResultCode::{
    self, AccountBlocked, AccountClosed, AccountExists, BalanceOverflow, BankRestricted,
    BankSuspended, CurrencyMismatch, InsufficientFunds, InvalidAmount, QuotaExceeded, SameAccount,
    Unauthorized, UnknownCurrency,
};
use heronfield_protocol::{
    AccountId, AccountState, Amount, BankId, Currency, DelegateRole, RulesVersion, Transfer,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};

impl LedgerState {
    pub fn get_account(&self, id: AccountId) -> Verdict<(BankId, AccountState)> {
        self.accounts
            .get(&id)
            .copied()
            .ok_or(ResultCode::UnknownAccount)
    }

    pub fn get_account_mut(&mut self, id: AccountId) -> &mut AccountState {
        &mut self.accounts.get_mut(&id).expect("the account exists").1
    }

    pub fn get_own_account(&self, bank_id: BankId, id: AccountId) -> Verdict<AccountState> {
        let (owner_id, account) = self.get_account(id)?;
        require_condition(owner_id == bank_id, Unauthorized).map(|()| account)
    }

    pub fn get_open_account_mut(
        &mut self,
        bank_id: BankId,
        id: AccountId,
    ) -> Verdict<&mut AccountState> {
        require_condition(!self.get_own_account(bank_id, id)?.is_closed, AccountClosed)?;
        Ok(self.get_account_mut(id))
    }

    pub fn open_account(
        &mut self,
        bank_id: BankId,
        account_id: AccountId,
        currency: Currency,
    ) -> Verdict {
        let bank = &self.banks[&bank_id];
        require_condition(!bank.is_suspended, BankSuspended)?;
        require_condition(!self.accounts.contains_key(&account_id), AccountExists)?;
        require_condition(self.currencies.contains(&currency), UnknownCurrency)?;
        let account_count = self
            .accounts
            .values()
            .filter(|entry| entry.0 == bank_id)
            .count();
        require_condition(account_count < bank.account_quota, QuotaExceeded)?;
        let account = AccountState {
            account_id,
            currency,
            balance: Amount(0),
            credit_limit: Amount(0),
            held: Amount(0),
            is_debit_blocked: false,
            is_credit_blocked: false,
            is_closed: false,
        };
        self.accounts.insert(account_id, (bank_id, account));
        Ok(())
    }

    /// The position of the operators and of a delegate is the issuance account, which makes each currency sum to zero.
    pub fn sum_position(&self, bank_id: BankId, currency: Currency) -> Verdict<i128> {
        require_condition(self.currencies.contains(&currency), UnknownCurrency)?;
        if let Some(DelegateRole::Funder(limit)) = self.get_delegate_role(bank_id) {
            let is_permitted = self.rules < RulesVersion::V5 || limit.currency == currency;
            require_condition(is_permitted, ResultCode::MissingRole)?;
        }
        let accounts = self
            .accounts
            .values()
            .filter(|entry| entry.1.currency == currency);
        let get_share = |&(owner_id, account): &(BankId, AccountState)| match bank_id {
            _ if !self.is_member(bank_id) => -i128::from(account.balance.0),
            _ if bank_id == owner_id => account.balance.0.into(),
            _ => 0,
        };
        Ok(accounts.map(get_share).sum())
    }

    /// Changes nothing if it fails.
    pub fn execute_transfer(&mut self, bank_id: BankId, transfer: &Transfer<'_>) -> Verdict {
        self.get_own_account(bank_id, transfer.debit_account)?;
        self.check_transfer(transfer, false)?;
        self.move_money(transfer)
    }

    /// Checks everything but ownership and overflow. Reserved funds are not checked again.
    pub fn check_transfer(&self, transfer: &Transfer<'_>, is_reserved: bool) -> Verdict {
        require_condition(transfer.amount.0 > 0, InvalidAmount)?;
        require_condition(
            transfer.debit_account != transfer.credit_account,
            SameAccount,
        )?;
        let (debit_bank_id, debit) = self.get_account(transfer.debit_account)?;
        let (credit_bank_id, credit) = self.get_account(transfer.credit_account)?;
        let currency = transfer.currency.unwrap_or(debit.currency);
        require_condition(
            [debit.currency, credit.currency] == [currency; 2],
            CurrencyMismatch,
        )?;
        require_condition(!debit.is_closed && !credit.is_closed, AccountClosed)?;
        require_condition(
            !debit.is_debit_blocked && !credit.is_credit_blocked,
            AccountBlocked,
        )?;
        let is_active = |bank_id| !self.banks[bank_id].is_suspended;
        require_condition(
            [debit_bank_id, credit_bank_id].iter().all(is_active),
            BankSuspended,
        )?;
        require_condition(
            self.banks[&debit_bank_id].debits_restricted_until.is_none()
                && self.banks[&credit_bank_id]
                    .credits_restricted_until
                    .is_none(),
            BankRestricted,
        )?;
        let [balance, held, limit, amount] = [
            debit.balance,
            debit.held,
            debit.credit_limit,
            transfer.amount,
        ]
        .map(|amount| i128::from(amount.0));
        require_condition(
            is_reserved || balance - held - amount >= -limit,
            InsufficientFunds,
        )
    }

    pub fn move_money(&mut self, transfer: &Transfer<'_>) -> Verdict {
        let amount = transfer.amount.0;
        self.change_balances(&[
            (transfer.debit_account, -amount),
            (transfer.credit_account, amount),
        ])
    }

    /// Applies all of `changes` to distinct accounts, or none.
    pub fn change_balances(&mut self, changes: &[(AccountId, i64)]) -> Verdict {
        let is_in_range =
            |&(id, change): &(_, i64)| self.accounts[&id].1.balance.0.checked_add(change).is_some();
        require_condition(changes.iter().all(is_in_range), BalanceOverflow)?;
        for &(id, change) in changes {
            self.get_account_mut(id).balance.0 += change;
        }
        self.changes.extend(changes);
        Ok(())
    }
}
