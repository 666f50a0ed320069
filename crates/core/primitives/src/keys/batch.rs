//! Verifies many signatures at once.
//!
//! Both libraries implement ZIP-215, whose verdict is the same alone and in any batch. Execution
//! verifies signatures one by one, so replicated state never depends on the processor.

use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing as ed25519;
use rand::SeedableRng as _;

use super::SignatureClaim;
use crate::Digest;

/// An implementation of batch verification.
#[derive(Clone, Copy, Debug)]
pub enum BatchBackend {
    /// The faster one with AVX-512 IFMA.
    Commonware,
    /// Nearly twice as fast as the other on x86-64 without AVX-512 IFMA.
    Zebra,
}

impl BatchBackend {
    /// Returns the backend for this processor, or `None` if separate verification is faster.
    fn select_backend(claim_count: usize) -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return (claim_count >= 2).then_some(Self::Zebra);
        }
        (claim_count >= 7).then_some(Self::Commonware)
    }

    /// Returns whether every one of `claims`, of which there is at least one, is valid.
    pub fn verify_batch(self, claims: &[SignatureClaim]) -> bool {
        // The coefficients come from a hash of the whole batch (Fiat-Shamir), so whoever chooses the
        // batch cannot choose them, and verification needs no random source.
        let seed = Digest::compute_encoded("heronfield/batch", &claims);
        let mut generator = chacha20::ChaCha20Rng::from_seed(seed.0);
        match self {
            Self::Commonware => ed25519::VerifyingKey::verify_batch(
                &mut generator,
                &Vec::from_iter(claims.iter().map(SignatureClaim::parse_key_and_signature)),
                |index, (public_key, signature)| BatchEntry {
                    namespace: claims[index].message.domain.as_bytes(),
                    message: claims[index].message.content.as_flattened(),
                    public_key,
                    signature,
                },
                &commonware_parallel::Sequential,
            ),
            Self::Zebra => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                for claim in claims {
                    verifier.queue((
                        claim.public_key.0.into(),
                        claim.signature.0.into(),
                        &claim.message.encode_bytes(),
                    ));
                }
                verifier.verify(generator).is_ok()
            }
        }
    }
}

/// Returns whether every claim is valid, with the same verdict as [`SignatureClaim::verify_signature`].
pub fn verify_all(claims: &[SignatureClaim]) -> bool {
    match BatchBackend::select_backend(claims.len()) {
        Some(backend) => backend.verify_batch(claims),
        None => claims.iter().all(SignatureClaim::verify_signature),
    }
}

/// Returns the validity of each claim. A batch without invalid claims is verified only once.
pub fn verify_each(claims: &[SignatureClaim]) -> Vec<bool> {
    if BatchBackend::select_backend(claims.len())
        .is_some_and(|backend| backend.verify_batch(claims))
    {
        return vec![true; claims.len()];
    }
    claims
        .iter()
        .map(SignatureClaim::verify_signature)
        .collect()
}
