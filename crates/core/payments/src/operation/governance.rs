//! Actions that need the approval of 2f+1 operators.
//!
//! Operators sign a [`Proposal`] offline. Any one of them then submits it with the approvals, as a
//! write of [`BankId::OPERATORS`] under the proposal's id, so it takes effect at most once.

use heronfield_primitives::compact::{
    BoundedList, Compact, implement_compact_enum, implement_compact_struct,
};
use heronfield_primitives::keys::{Message, SignatureClaim};
use heronfield_primitives::{
    BankId, ClusterId, Digest, MAX_REPLICA_COUNT, PublicKey, Signature, SigningKey, Timestamp,
};

use super::{AccountId, Command, OperationId, ReplicaChange, Write};
use crate::{Amount, BankRestriction, Currency, Delegation, DirectoryEntry};

/// The largest number of approvals in one write, which is the quorum of the largest cluster.
pub const MAX_APPROVALS: usize = compute_approval_quorum(MAX_REPLICA_COUNT);

const DOMAIN: &str = "heronfield/governance";

/// Returns the number of approvals that an action needs: 2f+1 of 3f+1.
pub const fn compute_approval_quorum(operator_count: usize) -> usize {
    operator_count * 2 / 3 + 1
}

/// What the operators can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a command boxes its action")]
pub enum GovernanceAction {
    /// Admits a member bank, with the quotas of the genesis parameters.
    AdmitBank {
        /// An id that no bank has.
        bank_id: BankId,
        /// The bank's first key.
        public_key: PublicKey,
    },
    /// Suspends or reinstates a bank. While it is suspended, no transfer touches its accounts and
    /// it opens none; it can still read, void holds and change keys.
    SetSuspended {
        /// The bank.
        bank_id: BankId,
        /// Whether it is suspended from now on.
        is_suspended: bool,
    },
    /// Sets a bank's row quotas. Rows beyond a lowered quota stay.
    SetQuotas {
        /// The bank.
        bank_id: BankId,
        /// The largest number of its accounts, closed ones included.
        account_quota: u32,
        /// The largest number of its open holds.
        hold_quota: u32,
    },
    /// Ends the key of a bank or a delegate at once. Like the next action, it has the effect
    /// [`AuthorizationsExpired`](crate::Event::AuthorizationsExpired).
    RevokeKey(PublicKey),
    /// Ends all keys of a bank at once, those that an attacker added included, and gives it a new one.
    ReplaceKeys {
        /// The bank.
        bank_id: BankId,
        /// Its only key from now on.
        public_key: PublicKey,
    },
    /// Creates the issuance account of a currency, if there is none.
    AddCurrency(Currency),
    /// Sets the credit limit of an account, to zero or more.
    SetCreditLimit(AccountAmount),
    /// Moves a positive amount from the issuance account to an account.
    Fund(AccountAmount),
    /// Moves a positive amount from an account to the issuance account, without using credit.
    Defund(AccountAmount),
    /// Replaces a bank's BIC, its settlement account in the currency of that account, or both.
    SetDirectoryEntry(DirectoryEntry),
    /// Adds the ids that expired under earlier rules to the id index.
    ImportIds(IdImport),
    /// Ends the epoch. The block that accepts it is the last that the present replicas execute.
    ChangeReplicas(ReplicaChange),
    /// Gives one key a role of the scheme.
    Delegate(Delegation),
    /// Restricts these directions until the operators lift that, and lifts the others.
    SetRestriction(BankRestriction),
    /// Makes all open holds and queued transfers of a bank expire now. Its offers end within their own timeout.
    ReleaseHolds(BankId),
}

implement_compact_enum!(<'a> GovernanceAction {
    0 => AdmitBank { bank_id, public_key },
    1 => SetSuspended { bank_id, is_suspended },
    2 => SetQuotas { bank_id, account_quota, hold_quota },
    3 => RevokeKey(public_key),
    4 => ReplaceKeys { bank_id, public_key },
    5 => AddCurrency(currency),
    6 => SetCreditLimit(limit),
    7 => Fund(funding),
    8 => Defund(funding),
    9 => SetDirectoryEntry(entry),
    30 => ImportIds(import),
    60 => ChangeReplicas(change),
    80 => Delegate(delegation),
    81 => SetRestriction(restriction),
    82 => ReleaseHolds(bank_id),
});

/// An id index that the operators have built from their archives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdImport {
    /// The oldest segment whose ids it has.
    pub first_segment: u64,
    /// Must be the oldest retained segment.
    pub end_segment: u64,
    /// The hash of its manifest, which becomes the state's `ids_root`.
    pub root: Digest,
}

implement_compact_struct!(<'a> IdImport { first_segment, end_segment, root });

/// An amount for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountAmount {
    /// The account.
    pub account_id: AccountId,
    /// Minor units.
    pub amount: Amount,
    /// Must be the currency of the account.
    pub currency: Currency,
}

implement_compact_struct!(<'a> AccountAmount { account_id, amount, currency });

/// What each operator signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The id of the write.
    pub id: OperationId,
    /// The `created_at` of the write.
    pub created_at: Timestamp,
    /// The last block time at which the action may take effect.
    pub expires_at: Timestamp,
    /// The action.
    pub action: GovernanceAction,
}

implement_compact_struct!(<'a> Proposal { id, created_at, expires_at, action });

impl Proposal {
    /// Approves the proposal for one cluster.
    pub fn sign_approval(&self, cluster_id: ClusterId, operator_key: &SigningKey) -> Approval {
        Approval {
            public_key: operator_key.get_public_key(),
            signature: operator_key.sign_message(&self.build_message(cluster_id)),
        }
    }

    /// Returns whether `approval` is a valid signature. The ledger checks whose key it is.
    pub fn verify_approval(&self, cluster_id: ClusterId, approval: &Approval) -> bool {
        let claim = SignatureClaim {
            public_key: approval.public_key,
            message: self.build_message(cluster_id),
            signature: approval.signature,
        };
        claim.verify_signature()
    }

    /// Builds the write that enacts the proposal.
    pub fn build_write(&self, approvals: BoundedList<Approval, MAX_APPROVALS>) -> Write<'static> {
        let governance = Governance {
            action: self.action,
            expires_at: self.expires_at,
            approvals,
        };
        Write {
            id: self.id,
            created_at: self.created_at,
            terms_digest: None,
            details: None,
            command: Command::Govern(Box::new(governance)),
        }
    }

    /// Returns the digest that approvals sign.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_bytes(DOMAIN, &self.encode_to_vec())
    }

    /// Returns what an approval signs.
    pub fn build_message(&self, cluster_id: ClusterId) -> Message {
        Message::new(DOMAIN, cluster_id, self.compute_digest())
    }
}

/// One operator's signature of a [`Proposal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The key of a present operator.
    pub public_key: PublicKey,
    /// The signature.
    pub signature: Signature,
}

implement_compact_struct!(<'a> Approval { public_key, signature });

/// An approved proposal, without the fields that its write holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Governance {
    /// The action.
    pub action: GovernanceAction,
    /// The last block time at which the action may take effect.
    pub expires_at: Timestamp,
    /// At least a quorum, all valid and from different operators. The record keeps them.
    pub approvals: BoundedList<Approval, MAX_APPROVALS>,
}

implement_compact_struct!(<'a> Governance { action, expires_at, approvals });

/// A proposal with the approvals that have enacted it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApprovedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// Its approvals.
    pub approvals: BoundedList<Approval, MAX_APPROVALS>,
}

implement_compact_struct!(<'a> ApprovedProposal { proposal, approvals });

impl ApprovedProposal {
    /// Returns whether a quorum of `operator_keys` has approved, and nobody else or twice.
    /// It verifies signatures last, and only as many as there are operators.
    pub fn is_approved(&self, cluster_id: ClusterId, operator_keys: &[PublicKey]) -> bool {
        let has_approved = |key: &&PublicKey| {
            self.approvals
                .iter()
                .any(|approval| approval.public_key == **key)
        };
        let approver_count = operator_keys.iter().filter(has_approved).count();
        approver_count == self.approvals.len()
            && approver_count >= compute_approval_quorum(operator_keys.len())
            && self
                .approvals
                .iter()
                .all(|approval| self.proposal.verify_approval(cluster_id, approval))
    }
}

impl Governance {
    /// Returns the proposal of the write that has this command, `id` and `created_at`.
    pub fn to_approved_proposal(&self, id: OperationId, created_at: Timestamp) -> ApprovedProposal {
        let proposal = Proposal {
            id,
            created_at,
            expires_at: self.expires_at,
            action: self.action,
        };
        ApprovedProposal {
            proposal,
            approvals: self.approvals.clone(),
        }
    }
}
