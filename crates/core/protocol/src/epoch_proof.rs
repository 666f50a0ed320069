//! The end of an epoch, and the proof that names the committee of the next.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ApprovedProposal, BlockRef, CertificateError, Compact, Digest, Epoch, ResultCode,
    StableCertificate, StateSummary, Timestamp, View,
};

/// Marks the state after the block that has accepted a change of replicas. Later blocks of its epoch are not executed.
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
