//! The rules of each command. Deciding reads the tables and changes nothing.

use heronfield_protocol::{AccountId, BankId, Command, RequestHeader, ResultCode, Transfer};

use crate::Tables;
use crate::tables::rows::AccountRow;

/// The authorized sender of a request.
#[derive(Clone, Copy)]
pub(super) struct Sender<'a> {
    pub header: &'a RequestHeader,
    /// The index of the bank's row.
    pub bank_index: u32,
}

/// Returns the credited bank, or the rejection. Fills in a currency that `command` leaves out.
#[inline]
pub(super) fn decide_command(
    tables: &Tables,
    sender: Sender<'_>,
    command: &mut Command<'_>,
) -> Result<BankId, ResultCode> {
    match command {
        Command::Transfer(transfer) => decide_transfer(tables, sender, transfer),
    }
}

/// Returns whether `command` repeats the `recorded` one, rather than conflicting with it.
pub(super) fn has_same_terms(recorded: &Command<'_>, command: &Command<'_>) -> bool {
    let (Command::Transfer(recorded), Command::Transfer(transfer)) = (recorded, command);
    let get_terms = |transfer: &Transfer<'_>| {
        (
            transfer.debit_account,
            transfer.credit_account,
            transfer.amount,
        )
    };
    get_terms(recorded) == get_terms(transfer)
        && (recorded.currency.zip(transfer.currency)).is_none_or(|(first, second)| first == second)
}

#[inline]
pub(super) fn find_own_account<'a>(
    tables: &'a Tables,
    sender: Sender<'_>,
    account_id: AccountId,
) -> Result<&'a AccountRow, ResultCode> {
    let (_, account) = tables
        .find_account(account_id)
        .ok_or(ResultCode::UnknownAccount)?;
    require(
        account.bank_index == sender.bank_index,
        ResultCode::Unauthorized,
    )?;
    Ok(account)
}

#[inline]
fn decide_transfer(
    tables: &Tables,
    sender: Sender<'_>,
    transfer: &mut Transfer<'_>,
) -> Result<BankId, ResultCode> {
    let debit = find_own_account(tables, sender, transfer.debit_account)?;
    let currency = transfer
        .currency
        .get_or_insert(debit.get_currency())
        .to_bytes();
    let amount = transfer.amount.0;
    require(amount > 0, ResultCode::InvalidAmount)?;
    require(
        transfer.debit_account != transfer.credit_account,
        ResultCode::SameAccount,
    )?;
    let (_, credit) = tables
        .find_account(transfer.credit_account)
        .ok_or(ResultCode::UnknownAccount)?;
    require(
        debit.currency == currency && credit.currency == currency,
        ResultCode::CurrencyMismatch,
    )?;
    require(
        debit.compute_available() >= amount.into(),
        ResultCode::InsufficientFunds,
    )?;
    require(
        credit.balance.checked_add(amount).is_some(),
        ResultCode::BalanceOverflow,
    )?;
    Ok(BankId(credit.bank_id))
}

#[inline]
fn require(condition: bool, rejection: ResultCode) -> Result<(), ResultCode> {
    if condition { Ok(()) } else { Err(rejection) }
}
