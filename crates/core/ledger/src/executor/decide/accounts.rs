//! Opening, blocking and closing accounts.

use heronfield_protocol::{AccountId, Currency, ResultCode};

use super::{Decider, Verdict, require_condition};
use crate::tables::rows::AccountRow;

impl<'a> Decider<'a> {
    pub(super) fn decide_opening(&self, account_id: AccountId, currency: Currency) -> Verdict<()> {
        let bank = self.get_own_bank();
        require_condition(bank.is_suspended == 0, ResultCode::BankSuspended)?;
        require_condition(
            self.find_account(account_id).is_err(),
            ResultCode::AccountExists,
        )?;
        require_condition(
            self.tables.find_issuance(currency).is_some(),
            ResultCode::UnknownCurrency,
        )?;
        require_condition(
            bank.account_count < bank.account_quota,
            ResultCode::QuotaExceeded,
        )
    }

    pub(super) fn decide_closing(&self, account_id: AccountId) -> Verdict<()> {
        let account = self.find_open_account(account_id)?;
        let has_incoming_hold =
            self.rules.counts_incoming_holds && self.tables.has_incoming_hold(account_id);
        require_condition(
            account.balance == 0 && account.held == 0 && !has_incoming_hold,
            ResultCode::AccountNotEmpty,
        )
    }

    /// Returns an account of the sender that is not closed.
    pub(super) fn find_open_account(&self, account_id: AccountId) -> Verdict<&'a AccountRow> {
        let account = self.find_own_account(account_id)?;
        require_condition(account.is_closed == 0, ResultCode::AccountClosed)?;
        Ok(account)
    }
}
