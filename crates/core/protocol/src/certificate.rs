//! Quorum certificates: q signatures on one statement.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::keys::{self, Message};
use crate::{
    Checkpoint, Committee, Prepare, ReplicaIndex, Signature, Signed, Slot, Statement, View,
};

/// Why a certificate or a piece of evidence is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The number of signatures is wrong.
    #[error("signature_count is {signature_count}, expected {expected_count}")]
    SignatureCount {
        /// The number of signatures present.
        signature_count: usize,
        /// The number required.
        expected_count: usize,
    },
    /// A signer is repeated, out of order or not a member.
    #[error("signer {0} is repeated, out of order or not a member")]
    Signer(ReplicaIndex),
    /// A signature does not verify.
    #[error("a signature is invalid")]
    Signature,
    /// The attached prepare certificate is not the one that the timeouts name.
    #[error("high certificate at {slot:?} does not match the timeouts of view {view}")]
    HighCertificate {
        /// The view of the timeouts.
        view: View,
        /// The slot of the attached certificate.
        slot: Slot,
    },
    /// The statements are not evidence against the view.
    #[error("the statements are not evidence against view {0}")]
    Evidence(View),
    /// A chain of fast votes does not match its report, is too long, or lacks the leader's signature.
    #[error("the fast votes that replica {0} reports are invalid")]
    FastChain(ReplicaIndex),
    /// A report is not of the view before the one that starts.
    #[error("the report of replica {0} is of another view")]
    ReportView(ReplicaIndex),
    /// The reports include that of a leader that they prove faulty.
    #[error("the reports include replica {0}, which has signed two branches")]
    Equivocator(ReplicaIndex),
}

/// Exactly [`Statement::get_quorum_size`] signatures on `statement`, in increasing order of signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate<S> {
    /// What the quorum signed.
    pub statement: S,
    /// The signers and their signatures.
    pub signatures: Vec<(ReplicaIndex, Signature)>,
}

/// The certificate that makes a checkpoint stable.
pub type StableCertificate = Certificate<Checkpoint>;

impl<S: Statement> Certificate<S> {
    /// Checks the signers and verifies every signature.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), CertificateError> {
        let message = committee.build_message(&self.statement);
        let signatures = self.signatures.iter();
        verify_signatures(
            committee,
            S::get_quorum_size(committee),
            signatures.map(|&(signer, signature)| (signer, message, signature)),
        )
    }

    /// Returns the votes that form the certificate.
    pub fn list_votes(&self) -> impl Iterator<Item = Signed<S>> {
        self.signatures.iter().map(|&(signer, signature)| Signed {
            statement: self.statement,
            signer,
            signature,
        })
    }
}

impl Certificate<Prepare> {
    /// Returns the certificate of the genesis block, which needs no signatures.
    pub fn for_genesis(committee: &Committee) -> Self {
        Self {
            statement: Prepare(committee.get_start_block()),
            signatures: Vec::new(),
        }
    }

    /// Returns the slot by which the certificate ranks.
    pub fn get_slot(&self) -> Slot {
        self.statement.0.get_slot()
    }

    /// Like [`Self::verify_signatures`], but also accepts [`Self::for_genesis`].
    pub fn verify_or_genesis(&self, committee: &Committee) -> Result<(), CertificateError> {
        if *self == Self::for_genesis(committee) {
            return Ok(());
        }
        self.verify_signatures(committee)
    }
}

/// Verifies exactly `expected_count` signatures by members in increasing order.
pub(crate) fn verify_signatures(
    committee: &Committee,
    expected_count: usize,
    signatures: impl ExactSizeIterator<Item = (ReplicaIndex, Message, Signature)>,
) -> Result<(), CertificateError> {
    if signatures.len() != expected_count {
        return Err(CertificateError::SignatureCount {
            signature_count: signatures.len(),
            expected_count,
        });
    }
    let mut claims = Vec::with_capacity(expected_count);
    let mut previous_signer = None;
    for (signer, message, signature) in signatures {
        let claim = committee
            .build_claim(signer, message, signature)
            .filter(|_| previous_signer < Some(signer));
        claims.push(claim.ok_or(CertificateError::Signer(signer))?);
        previous_signer = Some(signer);
    }
    if keys::verify_all(&claims) {
        Ok(())
    } else {
        Err(CertificateError::Signature)
    }
}
