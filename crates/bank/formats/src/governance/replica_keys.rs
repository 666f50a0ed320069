//! The public keys of a replica's descriptor, with the proofs that their private keys are held.
//!
//! A replica that nobody can run counts among the f faults until it is replaced again, and its operator key approves
//! nothing. So operators approve no new key without a proof. Each key signs all three, so that a proof cannot be copied
//! from another's descriptor. The ledger stores no proof.

use heronfield_protocol::keys::{Message, SignatureClaim};
use heronfield_protocol::{ClusterId, Committee, Digest, GenesisReplica, PublicKey, Signature};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const DOMAIN: &str = "heronfield/possession";

/// The public keys in a replica's descriptor file. A key that the network already knows needs no proof.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplicaKeys {
    /// Signs votes.
    #[schema(value_type = String)]
    pub consensus_key: PublicKey,
    /// Authenticates connections.
    #[schema(value_type = String)]
    pub tls_key: PublicKey,
    /// Approves proposals.
    #[schema(value_type = String)]
    pub operator_key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    consensus_proof: Option<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    tls_proof: Option<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    operator_proof: Option<Signature>,
}

/// A new key whose holder has not signed the three keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the new {field} {key} has no valid proof of possession; use an unedited descriptor of `heronfield keys replica`"
)]
pub struct UnprovenKey {
    field: &'static str,
    key: PublicKey,
}

impl ReplicaKeys {
    /// Combines the consensus, TLS and operator key with the signatures that `sign` returns for their positions.
    pub fn sign_keys<E>(
        keys: [PublicKey; 3],
        mut sign: impl FnMut(usize, &Message) -> Result<Option<Signature>, E>,
    ) -> Result<Self, E> {
        let ([consensus_key, tls_key, operator_key], message) = (keys, build_message(keys));
        Ok(Self {
            consensus_key,
            tls_key,
            operator_key,
            consensus_proof: sign(0, &message)?,
            tls_proof: sign(1, &message)?,
            operator_proof: sign(2, &message)?,
        })
    }

    /// Returns the entry of a genesis file, which each operator compares with its own keys.
    pub fn to_genesis_replica(self) -> GenesisReplica {
        GenesisReplica {
            consensus_key: self.consensus_key,
            tls_key: self.tls_key,
            operator_key: self.operator_key,
        }
    }

    /// Fails if a key that no replica has had up to the epoch of `committee` lacks a valid proof.
    pub(super) fn verify_possession(&self, committee: &Committee) -> Result<(), UnprovenKey> {
        let message = build_message([self.consensus_key, self.tls_key, self.operator_key]);
        let used_keys = committee.list_used_keys();
        for (field, key, proof) in [
            ("consensus_key", self.consensus_key, self.consensus_proof),
            ("tls_key", self.tls_key, self.tls_proof),
            ("operator_key", self.operator_key, self.operator_proof),
        ] {
            let is_valid = |signature| {
                SignatureClaim {
                    public_key: key,
                    message,
                    signature,
                }
                .verify_signature()
            };
            if !used_keys.contains(&key) && !proof.is_some_and(is_valid) {
                return Err(UnprovenKey { field, key });
            }
        }
        Ok(())
    }
}

/// The keys are generated before their network is known.
fn build_message(keys: [PublicKey; 3]) -> Message {
    Message::new(
        DOMAIN,
        ClusterId::default(),
        Digest::compute_encoded(DOMAIN, &keys),
    )
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use heronfield_protocol::SigningKey;

    use super::*;

    fn build_key(seed: u8) -> SigningKey {
        SigningKey::from_seed([seed; 32])
    }

    /// The keys with `seeds` are signed by those with `signer_seeds`.
    fn build_keys(seeds: [u8; 3], signer_seeds: [Option<u8>; 3]) -> ReplicaKeys {
        let sign = |role: usize, message: &Message| {
            Ok::<_, Infallible>(
                signer_seeds[role].map(|seed| build_key(seed).sign_message(message)),
            )
        };
        ReplicaKeys::sign_keys(seeds.map(|seed| build_key(seed).get_public_key()), sign).unwrap()
    }

    #[test]
    fn require_a_proof_of_all_three_keys_from_each_new_one() {
        let used_keys = (0..4).map(|seed| build_key(seed).get_public_key());
        let committee = Committee::new(ClusterId::default(), used_keys.collect());
        let proven = build_keys([7, 8, 9], [7, 8, 9].map(Some));
        let copied = ReplicaKeys {
            tls_proof: proven.tls_proof,
            ..build_keys([5, 8, 6], [Some(5), None, Some(6)])
        };
        for (keys, expected_field) in [
            (proven, None),
            (build_keys([0, 1, 2], [None; 3]), None),
            (build_keys([7, 1, 2], [Some(7), None, None]), None),
            (
                build_keys([7, 8, 9], [None, Some(8), Some(9)]),
                Some("consensus_key"),
            ),
            (
                build_keys([7, 8, 9], [7, 8, 7].map(Some)),
                Some("operator_key"),
            ),
            (copied, Some("tls_key")),
        ] {
            let error = keys.verify_possession(&committee).err();
            assert_eq!(error.map(|error| error.field), expected_field, "{keys:?}");
        }
    }
}
