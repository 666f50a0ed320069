//! Votes that remember whether their signature is valid, so that a certificate verifies only the rest.

use heronfield_protocol::keys::verify_each;
use heronfield_protocol::{Committee, Signed, Statement};

/// A signed statement, and whether its signature is known to be valid.
#[derive(Clone, Copy, Debug)]
pub struct Vote<S> {
    signed: Signed<S>,
    is_verified: bool,
}

impl<S: Statement> Vote<S> {
    /// Wraps a statement that [`crate::PendingRecord::persist_and_sign`] has returned in this process,
    /// and which is therefore valid. `signed` must not come from a peer or a file.
    pub fn from_own_signature(signed: Signed<S>) -> Self {
        Self {
            signed,
            is_verified: true,
        }
    }

    /// Returns whether the signature is known to be valid.
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Verifies `votes` as one batch, and marks the valid ones.
    pub fn verify_batch(votes: &mut [&mut Self], committee: &Committee) {
        let (claims, votes): (Vec<_>, Vec<_>) = votes
            .iter_mut()
            .filter_map(|vote| Some((vote.get_claim(committee)?, vote)))
            .unzip();
        for (vote, is_valid) in votes.into_iter().zip(verify_each(&claims)) {
            vote.is_verified = is_valid;
        }
    }
}

impl<S> From<Signed<S>> for Vote<S> {
    fn from(signed: Signed<S>) -> Self {
        Self {
            signed,
            is_verified: false,
        }
    }
}

impl<S> std::ops::Deref for Vote<S> {
    type Target = Signed<S>;

    fn deref(&self) -> &Signed<S> {
        &self.signed
    }
}
