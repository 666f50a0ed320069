//! Domain-separated BLAKE3 digests.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A BLAKE3 digest.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(transparent)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    /// Hashes `bytes` in keyed mode. The key is `domain` (at most 32 bytes), padded with zeros.
    pub fn hash_bytes(domain: &'static str, bytes: &[u8]) -> Self {
        let mut key = [0; 32];
        key[..domain.len()].copy_from_slice(domain.as_bytes());
        Self(blake3::keyed_hash(&key, bytes).into())
    }

    /// Hashes the canonical encoding of `value`.
    pub fn compute_encoded(domain: &'static str, value: &impl BorshSerialize) -> Self {
        Self::hash_bytes(domain, &crate::encode_value(value))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.12}")
    }
}
