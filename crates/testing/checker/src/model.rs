//! The checker's own model of the ledger: accounts, and the rules for transfers and reads.
//!
//! A transfer only moves an amount between two accounts of one currency, so balances that match
//! the model also show that money is conserved. Where several reasons to reject a transfer hold,
//! the model accepts any of them.

use hashbrown::HashMap;

use super::call::{CallResult, Row};
use super::violation::{ViolationKind, Violations};

/// An account before the first call of a history. Amounts are in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpeningAccount {
    /// The id that calls name.
    pub account_id: u64,
    /// The only bank that may debit or read the account.
    pub bank_id: u32,
    /// Any number that identifies the currency, such as its ISO 4217 numeric code.
    pub currency: u16,
    /// The opening balance.
    pub balance: i64,
    /// How far the balance may go below zero.
    pub credit_limit: i64,
}

/// An account whose balance lies in `minimum..=maximum`. The bounds are equal unless an
/// unresolved transfer touches the account.
#[derive(Clone, Copy)]
struct Account {
    opening: OpeningAccount,
    minimum: i128,
    maximum: i128,
    unresolved_debits: i128,
    unresolved_credits: i128,
    /// [`Model::gap_count`] when the bounds were last brought up to date.
    gap_count: u64,
}

pub(super) struct Model {
    /// Indexes from `accounts.len()` on stand for ids that calls named but that do not exist.
    indexes: HashMap<u64, u32>,
    accounts: Vec<Account>,
    /// Number of runs of unclaimed positions replayed so far.
    gap_count: u64,
}

impl Model {
    pub fn new(openings: impl IntoIterator<Item = OpeningAccount>) -> Self {
        let mut model = Self {
            indexes: HashMap::new(),
            accounts: Vec::new(),
            gap_count: 0,
        };
        for opening in openings {
            if model.intern_account(opening.account_id) as usize == model.accounts.len() {
                model.accounts.push(Account {
                    opening,
                    minimum: opening.balance.into(),
                    maximum: opening.balance.into(),
                    unresolved_debits: 0,
                    unresolved_credits: 0,
                    gap_count: 0,
                });
            }
        }
        model
    }

    pub fn intern_account(&mut self, account_id: u64) -> u32 {
        let next_index = self.indexes.len() as u32;
        *self.indexes.entry(account_id).or_insert(next_index)
    }

    /// Notes a transfer that may have been applied at any unclaimed position.
    pub fn register_unresolved(&mut self, row: &Row) {
        let amount = i128::from(row.amount.max(0));
        if let Some(debit) = self.accounts.get_mut(row.debit_index as usize) {
            debit.unresolved_debits += amount;
        }
        if let Some(credit) = self.accounts.get_mut(row.credit_index as usize) {
            credit.unresolved_credits += amount;
        }
    }

    /// Replays a run of positions that no answered call claims.
    pub fn skip_unclaimed_positions(&mut self) {
        self.gap_count += 1;
    }

    /// Checks the result of the transfer `row`, and moves its amount if that result is `Ok`.
    pub fn apply_transfer(&mut self, row: &Row, violations: &mut Violations) {
        let debit = self.get_account(row.debit_index).copied();
        let credit = self.get_account(row.credit_index).copied();
        if !is_transfer_result_possible(row, debit.as_ref(), credit.as_ref()) {
            let (debit, credit) = (describe_account(debit), describe_account(credit));
            let message = format_args!("{row} for amount={} from {debit} to {credit}", row.amount);
            violations.add_violation(ViolationKind::WrongResult, message);
        }
        if row.result == Some(CallResult::Ok) {
            let amount = i128::from(row.amount);
            for (index, change) in [(row.debit_index, -amount), (row.credit_index, amount)] {
                if let Some(account) = self.get_account(index) {
                    account.minimum += change;
                    account.maximum += change;
                }
            }
        }
    }

    /// Checks the result and the balance of the read `row`.
    pub fn check_read(&mut self, row: &Row, violations: &mut Violations) {
        let account = self.get_account(row.debit_index);
        let is_owner = account
            .as_ref()
            .is_some_and(|own| own.opening.bank_id == row.bank_id);
        match (row.result, account) {
            (Some(CallResult::Ok), Some(account)) if is_owner => {
                let balance = i128::from(row.amount);
                if (account.minimum..=account.maximum).contains(&balance) {
                    (account.minimum, account.maximum) = (balance, balance);
                } else {
                    let expected = describe_account(Some(*account));
                    let message = format_args!("{row} read balance={balance} from {expected}");
                    violations.add_violation(ViolationKind::WrongBalance, message);
                }
            }
            (Some(CallResult::UnknownAccount), None) => {}
            (_, account) => {
                let expected = describe_account(account.copied());
                violations.add_violation(
                    ViolationKind::WrongResult,
                    format_args!("{row} on {expected}"),
                );
            }
        }
    }

    /// Returns the account, with bounds that allow for the unclaimed positions replayed so far.
    fn get_account(&mut self, index: u32) -> Option<&mut Account> {
        let account = self.accounts.get_mut(index as usize)?;
        if account.gap_count != self.gap_count {
            account.gap_count = self.gap_count;
            account.minimum -= account.unresolved_debits;
            account.maximum += account.unresolved_credits;
        }
        Some(account)
    }
}

fn is_transfer_result_possible(
    row: &Row,
    debit: Option<&Account>,
    credit: Option<&Account>,
) -> bool {
    let amount = i128::from(row.amount);
    let is_owner = debit.is_some_and(|debit| debit.opening.bank_id == row.bank_id);
    let is_same_account = row.debit_index == row.credit_index;
    let is_covered = |debit: &Account, balance: i128| {
        balance - amount >= -i128::from(debit.opening.credit_limit)
    };
    let is_representable = |balance: i128| balance + amount <= i64::MAX.into();
    let has_one_currency = |a: &Account, b: &Account| a.opening.currency == b.opening.currency;
    match (row.result, debit, credit) {
        (Some(CallResult::InvalidAmount), ..) => amount <= 0,
        (Some(CallResult::SameAccount), ..) => is_same_account,
        (Some(CallResult::UnknownAccount), ..) => debit.is_none() || credit.is_none(),
        (Some(CallResult::CurrencyMismatch), Some(debit), Some(credit)) => {
            !has_one_currency(debit, credit)
        }
        (Some(CallResult::InsufficientFunds), Some(debit), _) => !is_covered(debit, debit.minimum),
        (Some(CallResult::BalanceOverflow), _, Some(credit)) => !is_representable(credit.maximum),
        (Some(CallResult::Ok), Some(debit), Some(credit)) => {
            is_owner
                && !is_same_account
                && amount > 0
                && has_one_currency(debit, credit)
                && is_covered(debit, debit.maximum)
                && is_representable(credit.minimum)
        }
        _ => false,
    }
}

fn describe_account(account: Option<Account>) -> String {
    let Some(Account {
        opening,
        minimum,
        maximum,
        ..
    }) = account
    else {
        return "an account that does not exist".to_owned();
    };
    format!(
        "Account(account_id={}, bank_id={}, balance={minimum}..={maximum}, credit_limit={})",
        opening.account_id, opening.bank_id, opening.credit_limit
    )
}
