//! The kinds of statement that a consensus key signs.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::keys::SignatureClaim;
use crate::{
    BlockRef, Committee, Digest, Epoch, ReplicaIndex, Signature, SigningKey, Slot, Timestamp, View,
};

/// Something that a replica signs.
pub trait Statement: BorshSerialize + Copy + Eq + Debug {
    /// Separates signatures on this kind from all others.
    const DOMAIN: &'static str;

    /// Returns the slot, view or checkpoint number, for which a replica signs at most one statement
    /// of this kind. Positions compare in signing order.
    fn get_position(&self) -> (u64, u64);

    /// Returns the number of signatures in a certificate of this kind.
    fn get_quorum_size(committee: &Committee) -> usize {
        committee.get_quorum_size()
    }
}

/// The signer has stored and validated the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prepare(pub BlockRef);

/// The signer holds a prepare certificate for the block, or for a descendant in the same view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit(pub BlockRef);

/// The signer has prepared the block or a descendant, and reports it until it holds a higher certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FastVote(pub BlockRef);

/// What the signer may have helped to commit up to `view`, in which it has stopped voting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewReport {
    /// The view that the signer has left.
    pub view: View,
    /// The block of its highest prepare certificate.
    pub high_block: BlockRef,
    /// The digest of its last fast vote above that block, or else of that block.
    pub last_digest: Digest,
}

/// The signer would like the view to end. This binds it to nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspect(pub View);

/// The signer has stopped voting in `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The view that the signer leaves.
    pub view: View,
    /// The slot of the signer's highest prepare certificate.
    pub high_slot: Slot,
}

/// The signer has executed the chain up to `block` and holds the resulting state on disk.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// Counts checkpoints from the start height of the epoch. Number 0 is the opening state.
    pub number: u64,
    /// The last executed block.
    pub block: BlockRef,
    /// The timestamp of that block.
    pub timestamp: Timestamp,
    /// The root of the state after that block.
    pub state_root: Digest,
}

impl Checkpoint {
    /// Returns the epoch whose committee signs the checkpoint.
    pub fn get_epoch(&self) -> Epoch {
        self.block.height.get_epoch()
    }
}

impl Statement for Prepare {
    const DOMAIN: &'static str = "heronfield/prepare";

    fn get_position(&self) -> (u64, u64) {
        (self.0.view.0, self.0.height.0)
    }
}

impl Statement for Commit {
    const DOMAIN: &'static str = "heronfield/commit";

    fn get_position(&self) -> (u64, u64) {
        (self.0.view.0, self.0.height.0)
    }
}

impl Statement for FastVote {
    const DOMAIN: &'static str = "heronfield/fast-vote";

    fn get_position(&self) -> (u64, u64) {
        (self.0.view.0, self.0.height.0)
    }

    fn get_quorum_size(committee: &Committee) -> usize {
        committee.get_fast_quorum_size()
    }
}

impl Statement for ViewReport {
    const DOMAIN: &'static str = "heronfield/view-report";

    fn get_position(&self) -> (u64, u64) {
        (self.view.0, 0)
    }
}

impl Statement for Suspect {
    const DOMAIN: &'static str = "heronfield/suspect";

    fn get_position(&self) -> (u64, u64) {
        (self.0.0, 0)
    }
}

impl Statement for Timeout {
    const DOMAIN: &'static str = "heronfield/timeout";

    fn get_position(&self) -> (u64, u64) {
        (self.view.0, 0)
    }
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "heronfield/checkpoint";

    fn get_position(&self) -> (u64, u64) {
        // A view reset that drops committed blocks reuses their checkpoint numbers.
        (self.block.view.get_reset_number(), self.number)
    }
}

/// A statement with one replica's signature, which may be invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<S> {
    /// What was signed.
    pub statement: S,
    /// Who signed it.
    pub signer: ReplicaIndex,
    /// The signature.
    pub signature: Signature,
}

impl<S: Statement> Signed<S> {
    /// Signs `statement` as `signer`. In a replica, only the `safety` crate holds such a key.
    pub fn sign_statement(
        statement: S,
        signer: ReplicaIndex,
        key: &SigningKey,
        committee: &Committee,
    ) -> Self {
        Self {
            statement,
            signer,
            signature: key.sign_message(&committee.build_message(&statement)),
        }
    }

    /// Returns the claim to verify, if the signer is a member.
    pub fn get_claim(&self, committee: &Committee) -> Option<SignatureClaim> {
        let message = committee.build_message(&self.statement);
        committee.build_claim(self.signer, message, self.signature)
    }

    /// Returns whether the signer is a member and the signature is valid.
    pub fn verify_signature(&self, committee: &Committee) -> bool {
        self.get_claim(committee)
            .is_some_and(|claim| claim.verify_signature())
    }

    /// Returns whether one signer made different statements for one position. Signatures are not
    /// verified.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.signer == other.signer
            && self.statement.get_position() == other.statement.get_position()
            && self.statement != other.statement
    }
}

/// A signed statement of any kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SignedStatement {
    /// A proposal or a prepare vote.
    Prepare(Signed<Prepare>),
    /// A commit vote.
    Commit(Signed<Commit>),
    /// A suspect.
    Suspect(Signed<Suspect>),
    /// A timeout.
    Timeout(Signed<Timeout>),
    /// A checkpoint vote.
    Checkpoint(Signed<Checkpoint>),
    /// A fast vote.
    FastVote(Signed<FastVote>),
    /// A report for the next leader.
    ViewReport(Signed<ViewReport>),
}

macro_rules! implement_statement_kinds {
    ($($kind:ident),+) => {
        $(impl From<Signed<$kind>> for SignedStatement {
            fn from(signed: Signed<$kind>) -> Self {
                Self::$kind(signed)
            }
        })+

        impl SignedStatement {
            /// Returns the claimed signer.
            pub fn get_signer(&self) -> ReplicaIndex {
                match self {
                    $(Self::$kind(signed) => signed.signer),+
                }
            }

            /// Returns the [`Statement::DOMAIN`] and the [`Statement::get_position`].
            pub fn get_kind_and_position(&self) -> (&'static str, (u64, u64)) {
                match self {
                    $(Self::$kind(signed) => ($kind::DOMAIN, signed.statement.get_position())),+
                }
            }

            /// Returns the claim to verify, if the signer is a member.
            pub fn get_claim(&self, committee: &Committee) -> Option<SignatureClaim> {
                match self {
                    $(Self::$kind(signed) => signed.get_claim(committee)),+
                }
            }
        }
    };
}

implement_statement_kinds!(
    Prepare, Commit, Suspect, Timeout, Checkpoint, FastVote, ViewReport
);

/// Two different statements that one replica signed for one position: proof that it is faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Equivocation(pub SignedStatement, pub SignedStatement);
