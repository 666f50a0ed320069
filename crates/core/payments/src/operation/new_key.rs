//! The proof that the holder of a key agrees to its registration by one bank.

use heronfield_primitives::compact::implement_compact_struct;
use heronfield_primitives::keys::{Message, SignatureClaim};
use heronfield_primitives::{BankId, ClusterId, Digest, PublicKey, Signature, SigningKey};

use crate::{Command, Permissions};

const DOMAIN: &str = "heronfield/new-key";

/// A key with its proof of possession.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct NewKey {
    /// The key.
    pub public_key: PublicKey,
    /// Its own signature of the cluster id, the bank id and `public_key`.
    pub proof: Signature,
}

implement_compact_struct!(<'a> NewKey { public_key, proof });

impl NewKey {
    /// Lets `bank_id` register `key` in one cluster.
    pub fn sign_proof(cluster_id: ClusterId, bank_id: BankId, key: &SigningKey) -> Self {
        let public_key = key.get_public_key();
        Self {
            public_key,
            proof: key.sign_message(&Self::build_message(cluster_id, bank_id, public_key)),
        }
    }

    /// Returns whether the proof is valid for `cluster_id` and `bank_id`.
    pub fn verify_proof(&self, cluster_id: ClusterId, bank_id: BankId) -> bool {
        let claim = SignatureClaim {
            public_key: self.public_key,
            message: Self::build_message(cluster_id, bank_id, self.public_key),
            signature: self.proof,
        };
        claim.verify_signature()
    }

    /// Returns what the proof signs.
    pub fn build_message(cluster_id: ClusterId, bank_id: BankId, public_key: PublicKey) -> Message {
        Message::new(
            DOMAIN,
            cluster_id,
            Digest::compute_encoded(DOMAIN, &(bank_id, public_key)),
        )
    }
}

/// A new key with what it may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyGrant {
    /// The key.
    pub new_key: NewKey,
    /// They must be among those of the key that adds it.
    pub permissions: Permissions,
}

implement_compact_struct!(<'a> KeyGrant { new_key, permissions });

impl From<KeyGrant> for Command<'_> {
    fn from(grant: KeyGrant) -> Self {
        match grant.permissions {
            Permissions::UNRESTRICTED => Self::AddKey(grant.new_key.into()),
            _ => Self::AddKeyWithPermissions(grant.into()),
        }
    }
}
