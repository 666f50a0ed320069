//! Proofs whose signatures have been verified.

use std::collections::BTreeMap;

use heronfield_protocol::view_start::ViewStart;
use heronfield_protocol::{
    Certificate, CertificateError, Checkpoint, Commit, Committee, Evidence, FastVote, Prepare,
    Signed, Statement, TimeoutCertificate,
};

use crate::Vote;

/// A collection of signatures that can be checked against the committee.
pub trait Proof {
    /// Checks the signers and verifies every signature.
    fn verify_proof(&self, committee: &Committee) -> Result<(), CertificateError>;
}

macro_rules! implement_proof {
    ($($proof:ty => $method:ident),+ $(,)?) => {
        $(impl Proof for $proof {
            fn verify_proof(&self, committee: &Committee) -> Result<(), CertificateError> {
                self.$method(committee)
            }
        })+
    };
}

implement_proof!(
    Certificate<Prepare> => verify_or_genesis,
    Certificate<Commit> => verify_signatures,
    Certificate<Checkpoint> => verify_signatures,
    Certificate<FastVote> => verify_signatures,
    TimeoutCertificate => verify_signatures,
    ViewStart => verify_signatures,
    Evidence => verify_signatures,
);

impl<S: Statement> Proof for Signed<S> {
    fn verify_proof(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.verify_signature(committee)
            .then_some(())
            .ok_or(CertificateError::Signature)
    }
}

/// A valid proof. The voting rules accept no other kind.
#[derive(Clone, Debug)]
pub struct Verified<T>(T);

impl<T: Proof> Verified<T> {
    /// Verifies `proof`.
    pub fn new(proof: T, committee: &Committee) -> Result<Self, CertificateError> {
        proof.verify_proof(committee)?;
        Ok(Self(proof))
    }
}

impl<S: Statement> Verified<Certificate<S>> {
    /// Builds the certificate of `statement` from the verified votes for it among `votes`. Returns
    /// `None` if those have fewer than q distinct signers.
    pub fn from_votes<'a>(
        statement: S,
        votes: impl IntoIterator<Item = &'a Vote<S>>,
        committee: &Committee,
    ) -> Option<Self>
    where
        S: 'a,
    {
        let signatures: BTreeMap<_, _> = votes
            .into_iter()
            .filter(|vote| vote.is_verified() && vote.statement == statement)
            .map(|vote| (vote.signer, vote.signature))
            .collect();
        let signatures = Vec::from_iter(signatures.into_iter().take(S::get_quorum_size(committee)));
        (signatures.len() == S::get_quorum_size(committee)).then_some(Self(Certificate {
            statement,
            signatures,
        }))
    }
}

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
