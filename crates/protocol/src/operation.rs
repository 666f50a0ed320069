//! What a bank asks of the ledger. A request's payload is its operations, one after the other, in
//! the [compact encoding](crate::compact).
//!
//! A decoded operation borrows its text from the payload; one that a client builds is `'static`.

mod command;
mod governance;
mod identifiers;

pub use command::{
    Command, Group, GroupLeg, Hold, MAX_BANK_KEYS, MAX_GROUP_LEGS, MAX_HOLD_TIMEOUT_US, Transfer,
};
pub use governance::{
    AccountAmount, Approval, Governance, GovernanceAction, MAX_APPROVALS, Proposal,
    compute_approval_quorum,
};
pub use identifiers::{AccountId, MAX_REFERENCE_BYTES, OperationId, Reference, ReferenceError};

use crate::compact::{
    Compact, FormatError, implement_compact_enum, implement_compact_struct, require_end,
};
use crate::{ActivityQuery, BankName, Currency, Timestamp};

/// One ordered step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation<'a> {
    /// A change that takes effect at most once.
    Write(Write<'a>),
    /// Reads one of the bank's accounts.
    GetAccount(AccountId),
    /// Looks up the outcome of one of the bank's earlier writes, of any kind.
    GetTransfer {
        /// The id of the write.
        id: OperationId,
        /// Its `created_at`, which tells `not_found` from `too_old`.
        created_at: Timestamp,
    },
    /// Reads the bank's open hold with this id.
    GetHold(OperationId),
    /// Reads the sum of the bank's balances in one currency; for the operators, the balance of the
    /// issuance account.
    GetPosition(Currency),
    /// Reads a statement or the feed. A request with other operations beside it is malformed.
    Query(ActivityQuery),
    /// Reads a member's entry in the directory, or answers `unknown_bank`.
    FindBank {
        /// The member.
        name: BankName,
        /// The currency of the settlement account.
        currency: Currency,
    },
    /// Orders the next operations of this request after a write in another request, so that both
    /// requests can be in flight. It answers `ok` if the write has an outcome. Otherwise they are
    /// not executed, and are answered `throttled`.
    RequireWrite {
        /// The id of one of the bank's retained writes.
        id: OperationId,
        /// How many of the next operations depend on it.
        dependent_count: u32,
    },
}

implement_compact_enum!(<'a> Operation<'a> {
    0 => Write(write),
    1 => GetAccount(account_id),
    2 => GetTransfer { id, created_at },
    3 => GetHold(hold_id),
    4 => GetPosition(currency),
    5 => Query(query),
    6 => FindBank { name, currency },
    7 => RequireWrite { id, dependent_count },
});

impl<'a> Operation<'a> {
    /// Builds a write.
    #[inline]
    pub fn build_write(id: OperationId, created_at: Timestamp, command: Command<'a>) -> Self {
        Self::Write(Write {
            id,
            created_at,
            command,
        })
    }
}

/// A command with the identity that makes it exactly-once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// Unique among the bank's writes.
    pub id: OperationId,
    /// When the id was first used. Every resend must repeat it unchanged.
    pub created_at: Timestamp,
    /// The change.
    pub command: Command<'a>,
}

implement_compact_struct!(<'a> Write<'a> { id, created_at, command });

/// Returns the payload of a request that holds `operations`.
pub fn encode_operations(operations: &[Operation<'_>]) -> Vec<u8> {
    let mut payload = Vec::new();
    for operation in operations {
        operation.encode(&mut payload);
    }
    payload
}

/// Appends the operations of `payload` to `operations`, which is unchanged on an error.
///
/// The payload must hold exactly `operation_count` operations, and a query must be alone.
pub fn decode_operations<'a>(
    mut payload: &'a [u8],
    operation_count: usize,
    operations: &mut Vec<Operation<'a>>,
) -> Result<(), FormatError> {
    let original_length = operations.len();
    (0..operation_count)
        .try_for_each(|_| match Operation::decode(&mut payload)? {
            Operation::Query(_) if operation_count > 1 => {
                FormatError::reject("operation_count of a query", operation_count as u64)
            }
            operation => {
                operations.push(operation);
                Ok(())
            }
        })
        .and_then(|()| require_end(payload))
        .inspect_err(|_| operations.truncate(original_length))
}
