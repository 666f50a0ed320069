//! One call of a client history, and the packed form in which the checker sorts it.

use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use serde::de::value;
use uuid::Uuid;

/// One call as the client saw it. Times are microseconds on one monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// A time no later than the first send.
    pub invoke_us: u64,
    /// The bank that made the call.
    pub bank_id: u32,
    /// What the bank asked for.
    pub operation: CallOperation,
    /// The reply that reached a quorum, if any did.
    pub answer: Option<Answer>,
}

/// The operation of a call. Amounts are in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are the columns of history.csv")]
pub enum CallOperation {
    /// Moves `amount` between two accounts, at most once per bank and `id`.
    Transfer {
        id: u128,
        debit_account: u64,
        credit_account: u64,
        amount: i64,
    },
    /// Reads a balance.
    GetAccount { account_id: u64 },
    /// Looks up the outcome of the bank's transfer `id`.
    GetTransfer { id: u128 },
}

/// The reply to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Answer {
    /// A time no earlier than the last reply of the quorum.
    pub complete_us: u64,
    /// The result; for `GetTransfer`, the stored one.
    pub result: CallResult,
    /// A write's position in the total order; for a read, that of the last write before it.
    /// Ignored for a transfer whose result is not recorded.
    pub sequence: u64,
    /// The balance, for a `GetAccount` with the result `Ok`.
    pub balance: i64,
}

/// The `result` column of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallResult {
    /// The transfer moved money, or the account was read.
    Ok,
    /// The debit would exceed the credit limit.
    InsufficientFunds,
    /// An account does not exist.
    UnknownAccount,
    /// The two accounts have different currencies.
    CurrencyMismatch,
    /// The debit and credit accounts are the same.
    SameAccount,
    /// The amount is not positive.
    InvalidAmount,
    /// The credit would overflow the balance.
    BalanceOverflow,
    /// The id belongs to a transfer with other parties or another amount.
    IdConflict,
    /// The id is older than the bank's horizon.
    TooOld,
    /// The record of the id has left the retention.
    IdUsed,
    /// The id is dated after its request's expiry.
    TooNew,
    /// The key or the account is not the bank's.
    Unauthorized,
    /// The bank has used up its budget of history reads.
    Throttled,
    /// The request cannot be decoded.
    Malformed,
    /// No transfer with this id is recorded.
    NotFound,
}

impl CallResult {
    /// Returns whether the result says nothing about the state of the ledger.
    pub fn is_inconclusive(self) -> bool {
        matches!(
            self,
            Self::TooOld
                | Self::IdUsed
                | Self::TooNew
                | Self::Unauthorized
                | Self::Throttled
                | Self::Malformed
        )
    }

    /// Returns whether a transfer with this result has its own position in the total order.
    pub fn is_recorded(self) -> bool {
        !self.is_inconclusive() && self != Self::IdConflict
    }
}

impl FromStr for CallResult {
    type Err = value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(value::StrDeserializer::new(name))
    }
}

/// The operation of a [`Row`]. Transfers sort before the look-ups of their id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowKind {
    Transfer,
    GetTransfer,
    GetAccount,
    /// A write of the operators that changes no account.
    Govern,
}

/// A call packed into one cache line, with accounts as indexes into the model.
#[derive(Clone, Copy, Debug)]
pub(super) struct Row {
    pub id: u128,
    pub invoke_us: u64,
    /// `u64::MAX` without an answer.
    pub complete_us: u64,
    pub sequence: u64,
    /// The amount of a transfer, or the balance that `GetAccount` returned.
    pub amount: i64,
    pub bank_id: u32,
    /// The debit account, or the account that was read.
    pub debit_index: u32,
    pub credit_index: u32,
    pub kind: RowKind,
    pub result: Option<CallResult>,
}

const _: () = assert!(size_of::<Row>() == 64);

impl Row {
    /// Creates a row without an id or accounts.
    pub fn new(kind: RowKind, bank_id: u32, invoke_us: u64, answer: Option<Answer>) -> Self {
        Self {
            id: 0,
            invoke_us,
            complete_us: answer.map_or(u64::MAX, |answer| answer.complete_us),
            sequence: answer.map_or(0, |answer| answer.sequence),
            amount: answer.map_or(0, |answer| answer.balance),
            bank_id,
            debit_index: 0,
            credit_index: 0,
            kind,
            result: answer.map(|answer| answer.result),
        }
    }

    pub fn pack_call(call: &Call, mut intern_account: impl FnMut(u64) -> u32) -> Self {
        let mut row = Self::new(RowKind::Transfer, call.bank_id, call.invoke_us, call.answer);
        match call.operation {
            CallOperation::Transfer {
                id,
                debit_account,
                credit_account,
                amount,
            } => {
                (row.id, row.amount) = (id, amount);
                row.debit_index = intern_account(debit_account);
                row.credit_index = intern_account(credit_account);
            }
            CallOperation::GetAccount { account_id } => {
                (row.kind, row.debit_index) = (RowKind::GetAccount, intern_account(account_id));
            }
            CallOperation::GetTransfer { id } => (row.kind, row.id) = (RowKind::GetTransfer, id),
        }
        row
    }

    /// Returns whether the row claims a position in the total order.
    pub fn has_position(&self) -> bool {
        self.result.is_some_and(CallResult::is_recorded)
    }

    pub fn is_write(&self) -> bool {
        matches!(self.kind, RowKind::Transfer | RowKind::Govern)
    }

    pub fn has_same_parameters(&self, other: &Self) -> bool {
        (self.debit_index, self.credit_index, self.amount)
            == (other.debit_index, other.credit_index, other.amount)
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}(bank_id={}", self.kind, self.bank_id)?;
        if self.kind != RowKind::GetAccount {
            write!(formatter, ", id={}", Uuid::from_u128(self.id))?;
        }
        write!(formatter, ", invoke_us={}", self.invoke_us)?;
        if let Some(result) = self.result {
            write!(
                formatter,
                ", complete_us={}, result={result:?}",
                self.complete_us
            )?;
            write!(formatter, ", sequence={}", self.sequence)?;
        }
        write!(formatter, ")")
    }
}
