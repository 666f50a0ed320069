//! The proofs that end one view and open the next.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::verify_signatures;
use crate::{
    Certificate, CertificateError, Committee, Prepare, ReplicaIndex, Signature, Signed,
    SignedStatement, Slot, Suspect, Timeout, View,
};

/// A reason for every replica to leave a view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Exactly f+1 suspects, in increasing order of signer.
    Suspects(View, Vec<(ReplicaIndex, Signature)>),
    /// The leader's own suspect: a planned handover.
    Handover(Signed<Suspect>),
    /// Two conflicting proposals.
    Equivocation(Box<[Signed<Prepare>; 2]>),
}

impl Evidence {
    /// Returns the view that the evidence is against.
    pub fn get_view(&self) -> View {
        match self {
            Self::Suspects(view, _) => *view,
            Self::Handover(suspect) => suspect.statement.0,
            Self::Equivocation(proposals) => proposals[0].statement.0.view,
        }
    }

    /// Returns the statements that form the evidence.
    pub fn list_statements(&self) -> Vec<SignedStatement> {
        match self {
            Self::Suspects(view, signatures) => signatures
                .iter()
                .map(|&(signer, signature)| {
                    SignedStatement::Suspect(Signed {
                        statement: Suspect(*view),
                        signer,
                        signature,
                    })
                })
                .collect(),
            Self::Handover(suspect) => vec![(*suspect).into()],
            Self::Equivocation(proposals) => proposals.map(Into::into).to_vec(),
        }
    }

    /// Checks the signers and verifies every signature.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), CertificateError> {
        let view = self.get_view();
        let leader = committee.get_leader(view);
        let is_valid = match self {
            Self::Suspects(_, signatures) => {
                let message = committee.build_message(&Suspect(view));
                let signatures = signatures.iter();
                return verify_signatures(
                    committee,
                    committee.get_weak_quorum_size(),
                    signatures.map(|&(signer, signature)| (signer, message, signature)),
                );
            }
            Self::Handover(suspect) => {
                suspect.signer == leader && suspect.verify_signature(committee)
            }
            Self::Equivocation(proposals) => {
                proposals[0].signer == leader
                    && proposals[0].conflicts_with(&proposals[1])
                    && proposals
                        .iter()
                        .all(|proposal| proposal.verify_signature(committee))
            }
        };
        if is_valid {
            Ok(())
        } else {
            Err(CertificateError::Evidence(view))
        }
    }
}

/// Exactly q timeouts of `view`, which open the next view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    /// The view that ended.
    pub view: View,
    /// Each signer, in increasing order, with the slot of its highest prepare certificate.
    pub timeouts: Vec<(ReplicaIndex, Slot, Signature)>,
    /// The prepare certificate for the highest of those slots.
    pub high_certificate: Certificate<Prepare>,
}

impl TimeoutCertificate {
    /// Returns the view that the certificate opens.
    pub fn get_opened_view(&self) -> View {
        self.view.get_next()
    }

    /// Returns the timeouts that form the certificate.
    pub fn list_timeouts(&self) -> impl ExactSizeIterator<Item = Signed<Timeout>> {
        let view = self.view;
        self.timeouts
            .iter()
            .map(move |&(signer, high_slot, signature)| Signed {
                statement: Timeout { view, high_slot },
                signer,
                signature,
            })
    }

    /// Verifies the timeouts and the high certificate.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), CertificateError> {
        let high_slot = self.timeouts.iter().map(|&(_, slot, _)| slot).max();
        let highest = Timeout {
            view: self.view,
            high_slot: high_slot.unwrap_or_default(),
        };
        check_high_slot(&highest, &self.high_certificate)?;
        let signatures = self.list_timeouts().map(|timeout| {
            let message = committee.build_message(&timeout.statement);
            (timeout.signer, message, timeout.signature)
        });
        verify_signatures(committee, committee.get_quorum_size(), signatures)?;
        self.high_certificate.verify_or_genesis(committee)
    }
}

/// Checks that `certificate` is for the slot that `timeout` names, and from no later view.
pub fn check_high_slot(
    timeout: &Timeout,
    certificate: &Certificate<Prepare>,
) -> Result<(), CertificateError> {
    let (view, slot) = (timeout.view, certificate.get_slot());
    if slot == timeout.high_slot && slot.view <= view {
        Ok(())
    } else {
        Err(CertificateError::HighCertificate { view, slot })
    }
}

/// A timeout with everything that a replica in any earlier view needs in order to act on it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutMessage {
    /// The signed timeout.
    pub timeout: Signed<Timeout>,
    /// Why the signer left the view.
    pub evidence: Evidence,
    /// The prepare certificate for the slot that the timeout names.
    pub high_certificate: Certificate<Prepare>,
    /// The certificate that opened the view; `None` for view 0.
    pub view_proof: Option<TimeoutCertificate>,
}
