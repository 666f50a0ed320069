//! The rules that every movement of money between two accounts follows.

use heronfield_protocol::{BankId, ResultCode, Transfer};

use super::{Decider, Verdict, require};
use crate::tables::rows::AccountRow;

impl<'a> Decider<'a> {
    /// Returns the credited bank.
    #[inline]
    pub(super) fn decide_transfer(&self, transfer: &mut Transfer<'_>) -> Verdict<BankId> {
        let (debit, credit) = self.check_own_transfer(transfer)?;
        check_overflow(debit, credit, transfer.amount.0)?;
        Ok(BankId(credit.bank_id))
    }

    /// Checks a transfer or hold from the sender's account, up to the available funds.
    #[inline]
    pub(super) fn check_own_transfer(
        &self,
        transfer: &mut Transfer<'_>,
    ) -> Verdict<(&'a AccountRow, &'a AccountRow)> {
        let debit = self.find_own_account(transfer.debit_account)?;
        transfer
            .currency
            .get_or_insert_with(|| debit.get_currency());
        let credit = self.check_parties(debit, transfer)?;
        check_funds(debit, transfer.amount.0)?;
        Ok((debit, credit))
    }

    /// Checks everything that does not depend on a balance, and returns the credit account.
    #[inline]
    pub(super) fn check_parties(
        &self,
        debit: &AccountRow,
        transfer: &Transfer<'_>,
    ) -> Verdict<&'a AccountRow> {
        require(transfer.amount.0 > 0, ResultCode::InvalidAmount)?;
        require(
            transfer.debit_account != transfer.credit_account,
            ResultCode::SameAccount,
        )?;
        let credit = self.find_account(transfer.credit_account)?;
        let currency = transfer.currency.map(|currency| currency.to_bytes());
        require(
            currency == Some(debit.currency) && currency == Some(credit.currency),
            ResultCode::CurrencyMismatch,
        )?;
        require(
            debit.is_closed | credit.is_closed == 0,
            ResultCode::AccountClosed,
        )?;
        require(
            debit.is_debit_blocked | credit.is_credit_blocked == 0,
            ResultCode::AccountBlocked,
        )?;
        let is_active = |account: &AccountRow| !self.tables.is_suspended(account.bank_index);
        require(
            is_active(debit) && is_active(credit),
            ResultCode::BankSuspended,
        )?;
        Ok(credit)
    }
}

#[inline]
pub(super) fn check_funds(debit: &AccountRow, amount: i64) -> Verdict<()> {
    require(
        debit.compute_available() >= amount.into(),
        ResultCode::InsufficientFunds,
    )
}

#[inline]
pub(super) fn check_overflow(debit: &AccountRow, credit: &AccountRow, amount: i64) -> Verdict<()> {
    let is_in_range =
        debit.balance.checked_sub(amount).is_some() && credit.balance.checked_add(amount).is_some();
    require(is_in_range, ResultCode::BalanceOverflow)
}
