//! What a bank asks of the ledger. A request's payload is its operations, one after the other, in
//! the [compact encoding](heronfield_primitives::compact).
//!
//! A decoded operation borrows its text from the payload; one that a client builds is `'static`.

mod command;
mod governance;
mod identifiers;
mod new_key;
mod payload;
mod replica_change;
mod terms;
mod write_kind;

pub use command::{
    Command, Group, GroupLeg, Hold, HoldPosting, MAX_BANK_KEYS, MAX_GROUP_LEGS,
    MAX_HOLD_TIMEOUT_US, MAX_V3_BANK_KEYS, Transfer,
};
pub use governance::{
    AccountAmount, Approval, ApprovedProposal, Governance, GovernanceAction, IdImport,
    MAX_APPROVALS, Proposal, compute_approval_quorum,
};
pub use identifiers::{
    AccountId, MAX_REFERENCE_BYTES, MAX_V3_REFERENCE_BYTES, OperationId, Reference, ReferenceError,
};
pub use new_key::{KeyGrant, NewKey};
pub use payload::{
    PayloadEncoder, decode_operations, decode_versioned_operations, encode_operations,
};
pub use replica_change::{
    HostAddress, HostAddressError, MAX_CHANGED_MEMBER_COUNT, NewMember, ReplicaChange,
};
pub use terms::{Fingerprint, MAX_FINGERPRINTS, TermsDigest};
pub use write_kind::WriteKind;

use heronfield_primitives::compact::{Compact, FormatError, Output, implement_compact_enum};
use heronfield_primitives::{BankId, Timestamp};

use crate::{ActivityQuery, BankName, Currency, Details, PaymentKey, PaymentLink, RulesVersion};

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
    /// Reads the bank's hold with this id. The result is `ok` while it is open, and then says how it
    /// ended. It is `too_old` if the end may have left the retained history.
    GetHold(OperationId),
    /// Reads the sum of the bank's balances in one currency; for the operators and delegates, the balance of the
    /// issuance account. A funder gets `missing_role` for a currency that it cannot fund.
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
    /// States that the bank found none of the ids of the next operations among its own records
    /// before `end_index`. It answers `ok` if `end_index` is in the retained history or at its end,
    /// so that the two checks leave no gap. Otherwise it answers `index_behind`, and so does each
    /// dependent write or look-up whose id is not retained.
    RequireIndex {
        /// The record index up to which the bank has read [its writes](ActivityQuery::ReadWrites).
        end_index: u64,
        /// How many of the next operations depend on it.
        dependent_count: u32,
    },
    /// Answers `ok` if the block's calendar time has reached this time, and `throttled` before. After
    /// an `ok`, no request that was signed before it and expires earlier can write.
    CheckTime(Timestamp),
    /// Confirms the stated owner of any account: `ok`, `unknown_account`, or `unknown_bank` if another
    /// bank owns it. A wrong owner costs one query of the read budget.
    CheckOwner {
        /// The account.
        account_id: AccountId,
        /// With `None`, any owner is confirmed. A BIC that resolves to no member is confirmed for an
        /// owner that lists no BIC, or one of the same institution.
        owner: Option<BankName>,
    },
    /// Reads a [`Payment`](crate::Payment) of which the bank is a party. Any other key, and one whose
    /// id has left the id window, is `unknown_payment`. Any expired id within that window is `id_used`.
    GetPayment(PaymentKey),
    /// Reads a member's [`Receiver`](crate::Receiver), or answers `unknown_bank`. The name resolves as
    /// in [`Self::FindBank`].
    GetReceiver(BankName),
    /// Reads a member's [`BankStatus`](crate::BankStatus), or answers `unknown_bank`.
    GetStatus(BankId),
    /// Reads the [state](crate::PaymentProgress) of an offer or a queued transfer of which the bank is a party,
    /// without its write, which may have left the state. It is `unknown_payment` once its end has left too.
    GetPaymentState(PaymentKey),
    /// Answers `ok`, and keeps the next writes from overtaking each other: after one of them has a result that
    /// [defers it](crate::ResultCode::is_deferral), each later one with an unused id is `skipped`.
    RequireOrder {
        /// Whether a write of an earlier request was deferred, so that every unused id is `skipped`.
        follows_deferral: bool,
        /// How many of the next operations it covers.
        dependent_count: u32,
    },
    /// Reads the [index](crate::Detail::RecordIndex) of the record that ends or returns a payment of which the bank is a
    /// party. Without one it is `not_found`, or `beyond_id_window` if the ledger may have forgotten it. Records from
    /// before rules version 5 are not found.
    FindLink(PaymentLink),
    /// Binds the next operations to the history that the bank has read, because a view reset may drop a record that
    /// they name. It answers `ok` unless a reset after `reset_number` is recorded. Then it answers `not_found`, and
    /// they are not executed, and are answered `throttled`.
    RequireHistory {
        /// The number of the last reset before that read, or 0.
        reset_number: u64,
        /// How many of the next operations depend on it.
        dependent_count: u32,
    },
    /// Like [`Self::RequireHistory`], for a bank that knows only when a record was written at the earliest. It fails
    /// if a lossy reset under rules version 5 or later may have dropped a record from `since` on.
    RequireNoLoss {
        /// It is compared with the time of each such reset's reports.
        since: Timestamp,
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
    8 => RequireIndex { end_index, dependent_count },
    9 => CheckTime(time),
    10 => CheckOwner { account_id, owner },
    11 => RequireOrder { follows_deferral, dependent_count },
    12 => RequireHistory { reset_number, dependent_count },
    13 => RequireNoLoss { since, dependent_count },
    40 => GetPayment(key),
    41 => GetReceiver(name),
    42 => FindLink(link),
    80 => GetStatus(bank_id),
    95 => GetPaymentState(key),
});

impl<'a> Operation<'a> {
    /// Returns how many of the next operations depend on this one.
    pub fn get_dependent_count(&self) -> usize {
        match *self {
            Self::RequireWrite {
                dependent_count, ..
            }
            | Self::RequireIndex {
                dependent_count, ..
            }
            | Self::RequireOrder {
                dependent_count, ..
            }
            | Self::RequireHistory {
                dependent_count, ..
            }
            | Self::RequireNoLoss {
                dependent_count, ..
            } => dependent_count as usize,
            _ => 0,
        }
    }

    /// Builds a write.
    #[inline]
    pub fn build_write(id: OperationId, created_at: Timestamp, command: Command<'a>) -> Self {
        Self::Write(Write {
            id,
            created_at,
            terms_digest: None,
            details: None,
            command,
        })
    }

    /// Returns the first rules that have this operation. Under earlier ones its request is malformed.
    pub fn get_min_rules(&self) -> RulesVersion {
        let is_long = |reference: &Reference| reference.as_str().len() > MAX_V3_REFERENCE_BYTES;
        match self {
            Self::FindLink(_) | Self::RequireHistory { .. } | Self::RequireNoLoss { .. } => {
                RulesVersion::V5
            }
            Self::Write(
                Write {
                    details: Some(_), ..
                }
                | Write {
                    command:
                        Command::OfferPayment(_)
                        | Command::AnswerPayment { .. }
                        | Command::ReturnPayment(_)
                        | Command::SendNotice(_)
                        | Command::SetEncryptionKey(_)
                        | Command::SetReceiving(_)
                        | Command::AddKeyWithPermissions(_)
                        | Command::Restrict(_)
                        | Command::Fund(_)
                        | Command::Defund(_)
                        | Command::QueueTransfer(_)
                        | Command::CancelQueued(_)
                        | Command::SetUrgent { .. },
                    ..
                },
            )
            | Self::GetPayment(_)
            | Self::GetReceiver(_)
            | Self::GetStatus(_)
            | Self::GetPaymentState(_)
            | Self::RequireOrder { .. }
            | Self::Query(ActivityQuery::ListOfBank { .. })
            | Self::Query(ActivityQuery::ReadDetails { .. }) => RulesVersion::V4,
            Self::Write(write) if write.command.get_reference().is_some_and(is_long) => {
                RulesVersion::V4
            }
            Self::Write(Write {
                command: Command::Govern(governance),
                ..
            }) if matches!(
                governance.action,
                GovernanceAction::ChangeReplicas(_)
                    | GovernanceAction::ImportIds(_)
                    | GovernanceAction::Delegate(_)
                    | GovernanceAction::SetRestriction(_)
                    | GovernanceAction::ReleaseHolds(_)
            ) =>
            {
                RulesVersion::V4
            }
            Self::Write(Write {
                command: Command::PostHoldInCurrency(_),
                ..
            }) => RulesVersion::V3,
            Self::Write(
                Write {
                    terms_digest: Some(_),
                    ..
                }
                | Write {
                    command: Command::Tombstone,
                    ..
                },
            )
            | Self::RequireIndex { .. }
            | Self::Query(ActivityQuery::ReadWrites { .. }) => RulesVersion::V2,
            Self::CheckTime(_)
            | Self::FindBank {
                name: BankName::Account(_),
                ..
            } => RulesVersion::V3,
            Self::Query(ActivityQuery::ListResets | ActivityQuery::List(_))
            | Self::CheckOwner { .. } => RulesVersion::V4,
            _ => RulesVersion::V1,
        }
    }

    /// Sets [`Write::details`]. An operation that is not a write is returned unchanged.
    pub fn with_details(mut self, details: Option<Details<'a>>) -> Self {
        if let Self::Write(write) = &mut self {
            write.details = details;
        }
        self
    }

    /// Sets [`Write::terms_digest`]. An operation that is not a write is returned unchanged.
    pub fn with_terms_digest(mut self, terms_digest: Option<TermsDigest>) -> Self {
        if let Self::Write(write) = &mut self {
            write.terms_digest = terms_digest;
        }
        self
    }
}

/// A command with the identity that makes it exactly-once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// Unique among the bank's writes.
    pub id: OperationId,
    /// When the id was first used. Every resend must repeat it unchanged.
    pub created_at: Timestamp,
    /// Terms that `command` does not carry. Two writes with one id and different digests conflict.
    pub terms_digest: Option<TermsDigest>,
    /// Bytes for the other bank. Only a payment or a notice may have them; any other write is malformed.
    pub details: Option<Details<'a>>,
    /// The change.
    pub command: Command<'a>,
}

impl<'a> Compact<'a> for Write<'a> {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        self.id.encode_into(output);
        output
            .convert_created_at(self.created_at)
            .encode_into(output);
        TermsDigest::encode_prefix(self.terms_digest.as_ref(), output);
        Details::encode_prefix(self.details.as_ref(), output);
        self.command.encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let write = Self {
            id: Compact::decode_from(input)?,
            created_at: Compact::decode_from(input)?,
            terms_digest: TermsDigest::decode_prefix(input)?,
            details: Details::decode_prefix(input)?,
            command: Compact::decode_from(input)?,
        };
        if write.details.is_some() && !write.command.can_have_details() {
            let kind = write.command.get_kind();
            return FormatError::reject_value("kind of a write with details", kind as u64);
        }
        Ok(write)
    }
}
