//! The end of an epoch, and the proof that names the committee of the next.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ApprovedProposal, BlockContext, BlockHeader, BlockRef, CertificateError, Compact, Digest,
    Epoch, ResultCode, StableCertificate, StateSummary, Timestamp, View,
};

/// Marks the state after the block that has accepted a change of replicas. Later blocks of its epoch are not executed,
/// except that of a view reset.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// That block.
    pub block: BlockRef,
    /// Its block time.
    pub timestamp: Timestamp,
    /// Its calendar time.
    pub calendar_time: Timestamp,
    /// The [digest](crate::Proposal::compute_digest) of the accepted proposal.
    pub proposal_digest: Digest,
}

impl Seal {
    /// Returns the context in which the later `block` of the sealed epoch is executed, if it is. Only the block of a view
    /// reset is, so that its restrictions precede the next epoch. It keeps the time from which that epoch starts.
    pub fn find_execution_context(&self, block: &BlockHeader) -> Option<BlockContext> {
        let context = block.get_context();
        context.reset_number.map(|_| BlockContext {
            timestamp: self.timestamp,
            calendar_time: self.calendar_time,
            ..context
        })
    }
}

/// Shows that one committee has ended its epoch, and which committee follows.
///
/// Every stable certificate of the sealed state gives a proof, so replicas may hold different ones. The next committee
/// depends on nothing of the certificate but its view reset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochProof {
    /// A certificate of the committee that ends.
    pub certificate: StableCertificate,
    /// The certified summary, which has a [`Seal`].
    pub summary: StateSummary,
    /// The compact encoding of the [`ApprovedProposal`] that the seal names.
    #[serde(with = "hex")]
    pub proposal: Vec<u8>,
}

/// Why an [`EpochProof`] does not follow a committee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochProofError {
    /// The proof ends another epoch.
    #[error("the proof ends epoch {epoch}, expected {expected_epoch}")]
    Epoch {
        /// The epoch of the certificate.
        epoch: Epoch,
        /// The epoch of the committee.
        expected_epoch: Epoch,
    },
    /// A quorum of the committee did not sign the checkpoint.
    #[error("the proof's certificate is invalid: {0}")]
    Certificate(#[from] CertificateError),
    /// The summary is not the certified one, or has no seal of this epoch for the proposal.
    #[error("the proof's summary is not that of a certified state that its proposal has sealed")]
    Seal,
    /// The proposal is malformed, changes no replicas, or lacks the approval of 2f+1 operators.
    #[error("the proof's proposal is not a change of replicas that 2f+1 operators have approved")]
    Proposal,
    /// The ledger would have rejected the change.
    #[error("the proof's change of replicas is {0}")]
    Change(ResultCode),
}

/// Two valid proofs that give one epoch different fingerprints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "two valid proofs give epoch {epoch} the fingerprints {own_fingerprint} (trusted here) and {other_fingerprint}: \
     2f+1 operators' keys of the epoch before have leaked, or a view reset has replaced the first proof; compare both with \
     the fingerprint that the operators publish"
)]
pub struct EpochConflict {
    /// The first epoch in which the two chains differ.
    pub epoch: Epoch,
    /// Its fingerprint in the verifier's chain.
    pub own_fingerprint: Digest,
    /// Its fingerprint in the other.
    pub other_fingerprint: Digest,
}

impl From<EpochProofError> for io::Error {
    fn from(error: EpochProofError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

impl EpochProof {
    /// Combines the parts of a proof.
    pub fn new(
        certificate: StableCertificate,
        summary: StateSummary,
        proposal: &ApprovedProposal,
    ) -> Self {
        Self {
            certificate,
            summary,
            proposal: proposal.encode_to_vec(),
        }
    }

    /// Returns the epoch that the proof claims to end.
    pub fn get_epoch(&self) -> Epoch {
        self.certificate.statement.get_epoch()
    }

    /// Returns the view in which the next epoch starts: that of `seal`, unless a view reset lies between the seal and
    /// the certificate. It is never a reset's own view, whose blocks the ledger executes differently.
    pub(crate) fn compute_first_view(&self, seal: &Seal) -> View {
        let certified_view = self.certificate.statement.block.view;
        match seal.block.view.precedes_reset_of(certified_view) {
            true => certified_view.get_reset_view().get_next(),
            false => seal.block.view,
        }
    }
}
