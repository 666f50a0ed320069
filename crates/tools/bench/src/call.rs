//! The calls that `bench` makes, and their answers.

use heronfield_client::{CallResult, ClientError};
use heronfield_protocol::{
    AccountId, Amount, Command, Detail, Operation, OperationId, Reference, ResultCode, Timestamp,
};
use smallvec::SmallVec;

use super::accounts::AccountReference;

/// The terms of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Transfer {
    pub id: u128,
    /// `created_at`, relative to the start of the run.
    pub created_offset_us: u64,
    pub debit: AccountReference,
    pub credit: AccountReference,
    /// In minor units.
    pub amount: i64,
}

impl Transfer {
    pub(super) fn build_lookup(self) -> Call {
        Call::GetTransfer {
            id: self.id,
            created_offset_us: self.created_offset_us,
        }
    }
}

/// One operation of one bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Call {
    /// The first use of an id.
    Transfer {
        transfer: Transfer,
        may_be_retried: bool,
    },
    /// A later use of an id.
    Retry(Transfer),
    GetAccount(AccountReference),
    GetTransfer {
        id: u128,
        created_offset_us: u64,
    },
}

impl Call {
    pub(super) fn get_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer { transfer, .. } | Self::Retry(transfer) => Some(transfer),
            Self::GetAccount(_) | Self::GetTransfer { .. } => None,
        }
    }

    /// Builds the operation for a run that started at `start_time`.
    pub(super) fn build_operation<'a>(
        &self,
        start_time: Timestamp,
        reference: &Reference<'a>,
    ) -> Operation<'a> {
        match *self {
            Self::Transfer { transfer, .. } | Self::Retry(transfer) => Operation::build_write(
                OperationId::from_u128(transfer.id),
                Timestamp(start_time.0 + transfer.created_offset_us),
                Command::Transfer(heronfield_protocol::Transfer {
                    debit_account: AccountId(transfer.debit.id),
                    credit_account: AccountId(transfer.credit.id),
                    amount: Amount(transfer.amount),
                    currency: None,
                    reference: reference.clone(),
                }),
            ),
            Self::GetAccount(account) => Operation::GetAccount(AccountId(account.id)),
            Self::GetTransfer {
                id,
                created_offset_us,
            } => Operation::GetTransfer {
                id: OperationId::from_u128(id),
                created_at: Timestamp(start_time.0 + created_offset_us),
            },
        }
    }
}

/// Calls that one bank submits together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Arrival {
    pub scheduled_us: u64,
    /// An index into [`AccountTable::get_bank_ids`](super::accounts::AccountTable::get_bank_ids).
    pub bank_index: usize,
    pub calls: SmallVec<[Call; 1]>,
}

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// It never left the process.
    NotSent,
    /// It timed out or was throttled.
    Unknown,
    /// f+1 replicas agree on `result`. `balance` is 0 unless an account was read.
    Result {
        result: ResultCode,
        sequence: u64,
        balance: i64,
    },
}

impl From<&CallResult> for Answer {
    fn from(result: &CallResult) -> Self {
        match result {
            Ok(outcome) => {
                let balance = if let Detail::Account(account) = &outcome.detail {
                    account.balance.0
                } else {
                    0
                };
                Self::Result {
                    result: outcome.result,
                    sequence: outcome.sequence,
                    balance,
                }
            }
            Err(ClientError::NotSent(_)) => Self::NotSent,
            Err(error) => match error.get_result_code() {
                Some(
                    result @ (ResultCode::TooOld | ResultCode::IdUsed | ResultCode::Unauthorized),
                ) => Self::Result {
                    result,
                    sequence: 0,
                    balance: 0,
                },
                _ => Self::Unknown,
            },
        }
    }
}

/// An arrival with its answers. Times are relative to the start of the run.
pub(super) struct CompletedArrival {
    pub arrival: Arrival,
    pub invoke_us: u64,
    pub complete_us: u64,
    pub answers: SmallVec<[Answer; 1]>,
}

impl CompletedArrival {
    pub(super) fn iterate_calls(&self) -> impl Iterator<Item = (&Call, Answer)> {
        self.arrival.calls.iter().zip(self.answers.iter().copied())
    }
}
