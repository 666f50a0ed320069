//! Proofs whose signatures have been verified.

use heronfield_protocol::{
    Certificate, CertificateError, Checkpoint, Commit, Committee, Evidence, Prepare,
    TimeoutCertificate,
};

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
    TimeoutCertificate => verify_signatures,
    Evidence => verify_signatures,
);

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

impl<T> std::ops::Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
