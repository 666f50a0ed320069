//! The rules that every movement of money between two accounts follows.

use heronfield_protocol::{BankId, ResultCode, Transfer};

use super::{Decider, Verdict, require_condition};
use crate::Tables;
use crate::tables::rows::AccountRow;

/// The results of looking up the debit and the credit account.
type Parties<'a> = [Verdict<&'a AccountRow>; 2];

impl<'a> Decider<'a> {
    /// Looks up the debit and the credit account.
    pub(super) fn find_parties(&self, transfer: &Transfer<'_>) -> Parties<'a> {
        [transfer.debit_account, transfer.credit_account].map(|id| self.find_account(id))
    }

    /// Returns the credited bank.
    #[inline(always)]
    pub fn decide_transfer(
        &self,
        transfer: &mut Transfer<'_>,
        parties: Parties<'a>,
    ) -> Verdict<BankId> {
        let (debit, credit) = self.check_own_transfer(transfer, parties)?;
        check_overflow(debit, credit, transfer.amount.0)?;
        Ok(BankId(credit.bank_id))
    }

    /// Checks a transfer or hold from the sender's account, up to the available funds.
    #[inline(always)]
    pub(super) fn check_own_transfer(
        &self,
        transfer: &mut Transfer<'_>,
        [debit, credit]: Parties<'a>,
    ) -> Verdict<(&'a AccountRow, &'a AccountRow)> {
        let debit = self.check_owner(debit?)?;
        transfer.currency = Some(transfer.currency.unwrap_or_else(|| debit.get_currency()));
        let (debit, credit) = self.check_parties(transfer, [Ok(debit), credit])?;
        check_funds(debit, transfer.amount.0)?;
        Ok((debit, credit))
    }

    /// Checks everything that does not depend on a balance, and returns the two accounts.
    #[inline(always)]
    pub(super) fn check_parties(
        &self,
        transfer: &Transfer<'_>,
        parties: Parties<'a>,
    ) -> Verdict<(&'a AccountRow, &'a AccountRow)> {
        check_parties(self.tables, transfer, parties)
    }
}

/// Checks a transfer whose funds are reserved or have been checked.
pub fn check_reserved_transfer(
    tables: &Tables,
    transfer: &Transfer<'_>,
    accounts: [&AccountRow; 2],
) -> Verdict<()> {
    let (debit, credit) = check_parties(tables, transfer, accounts.map(Ok))?;
    check_overflow(debit, credit, transfer.amount.0)
}

/// Checks everything that does not depend on a balance.
pub fn check_unfunded_transfer(
    tables: &Tables,
    transfer: &Transfer<'_>,
    accounts: [&AccountRow; 2],
) -> Verdict<()> {
    check_parties(tables, transfer, accounts.map(Ok)).map(drop)
}

#[inline(always)]
fn check_parties<'a>(
    tables: &Tables,
    transfer: &Transfer<'_>,
    [debit, credit]: Parties<'a>,
) -> Verdict<(&'a AccountRow, &'a AccountRow)> {
    let debit = debit?;
    require_condition(transfer.amount.0 > 0, ResultCode::InvalidAmount)?;
    require_condition(
        transfer.debit_account != transfer.credit_account,
        ResultCode::SameAccount,
    )?;
    let credit = credit?;
    let currency = transfer.currency.map(|currency| currency.to_bytes());
    require_condition(
        currency == Some(debit.currency) && currency == Some(credit.currency),
        ResultCode::CurrencyMismatch,
    )?;
    require_condition(
        debit.is_closed | credit.is_closed == 0,
        ResultCode::AccountClosed,
    )?;
    require_condition(
        debit.is_debit_blocked | credit.is_credit_blocked == 0,
        ResultCode::AccountBlocked,
    )?;
    if tables.has_stopped_banks() {
        check_statuses(tables, [debit.bank_index, credit.bank_index])?;
    }
    Ok((debit, credit))
}

/// Checks the paying and the receiving bank, given the indexes of their rows.
#[inline(never)]
fn check_statuses(tables: &Tables, bank_indexes: [u32; 2]) -> Verdict<()> {
    let [payer, payee] = bank_indexes.map(|index| tables.get_status(index));
    require_condition(
        !payer.is_suspended && !payee.is_suspended,
        ResultCode::BankSuspended,
    )?;
    require_condition(
        payer.debits_restricted_until.is_none() && payee.credits_restricted_until.is_none(),
        ResultCode::BankRestricted,
    )
}

#[inline]
pub(super) fn check_funds(debit: &AccountRow, amount: i64) -> Verdict<()> {
    require_condition(
        debit.compute_available() >= amount.into(),
        ResultCode::InsufficientFunds,
    )
}

#[inline]
pub(super) fn check_overflow(debit: &AccountRow, credit: &AccountRow, amount: i64) -> Verdict<()> {
    let is_in_range =
        debit.balance.checked_sub(amount).is_some() && credit.balance.checked_add(amount).is_some();
    require_condition(is_in_range, ResultCode::BalanceOverflow)
}
