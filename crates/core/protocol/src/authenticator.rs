//! MACs that let a follower accept a direct request without verifying its signature.
//!
//! A session gives each replica a different secret key, over the TLS connection that proves the
//! bank's public key. A valid MAC therefore shows that replica, and nobody else, what the signature
//! would: the holder of that public key made the request. A replica that has no key, or finds the MAC
//! invalid, verifies the signature instead. The leader always verifies it.

use crate::{BankId, ClusterId, Digest, PublicKey, ReplicaIndex, SessionId, SigningKey};

/// The size of one MAC. A forgery can only be tried online, against one replica.
pub const AUTHENTICATOR_BYTES: usize = 12;

/// The secret that one session shares with one replica.
#[derive(Clone, Copy)]
pub struct SessionKey(pub [u8; 32]);

impl SessionKey {
    /// Derives the key from the bank's private key, so that a session needs no random source.
    pub fn derive_from_bank_key(
        key: &SigningKey,
        cluster_id: ClusterId,
        session_id: SessionId,
        replica: ReplicaIndex,
    ) -> Self {
        let material = crate::encode_value(&(key.expose_seed(), cluster_id, session_id, replica));
        Self(blake3::derive_key(
            "heronfield 2027-01-06 session key",
            &material,
        ))
    }

    /// Returns the MAC of a request digest: keyed BLAKE3, truncated.
    pub fn compute_authenticator(&self, digest: &Digest) -> [u8; AUTHENTICATOR_BYTES] {
        let hash = blake3::keyed_hash(&self.0, &digest.0);
        hash.as_bytes().as_chunks().0[0]
    }
}

impl std::fmt::Debug for SessionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SessionKey")
    }
}

/// What an authenticated bank connection tells one replica.
#[derive(Clone, Copy, Debug)]
pub struct SessionCredential {
    /// The bank.
    pub bank_id: BankId,
    /// The session.
    pub session_id: SessionId,
    /// The key that the TLS handshake proved.
    pub public_key: PublicKey,
    /// The secret for this replica's MACs.
    pub session_key: SessionKey,
}
