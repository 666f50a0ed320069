//! Encrypts details so that exactly the sender and the receiver can read them.
//!
//! ```text
//! details = 1 ‖ encapsulated key (32) ‖ sender's copy (32) ‖ nonce (12) ‖ ciphertext ‖ tag (16)
//! ```
//!
//! A session is an HPKE context (RFC 9180, base mode, X25519 and HKDF-SHA256) to the receiver's key. It
//! exports the ChaCha20-Poly1305 key of the payments that a client sends to that bank within a few seconds,
//! so a payment costs no curve operation. The sender's copy is that key, XORed with a keyed hash of the
//! encapsulated key under the sender's own secret. A machine without that secret XORs it with the export of a
//! second context, from the same ephemeral key to its bank's public key. The ledger authenticates the sender.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use heronfield_protocol::details::MAX_DETAILS_BYTES;
use heronfield_protocol::{
    AccountId, Amount, BankId, ClusterId, Details, Digest, EncryptionKey, OperationId, Transfer,
    encode_value,
};
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::PaymentError;
use super::keyring::{KeyPair, Keyring};

const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 1 + 32 + 32;
const NONCE_BYTES: usize = 12;
const TAG_BYTES: usize = 16;
/// The largest details before their encryption.
pub const MAX_PLAINTEXT_BYTES: usize = MAX_DETAILS_BYTES - HEADER_BYTES - NONCE_BYTES - TAG_BYTES;
/// HPKE's `info`. The exporter context is the cluster id.
const HPKE_INFO: &[u8] = b"heronfield/details";
/// The `info` of the context that masks the sender's copy.
const SENDER_COPY_INFO: &[u8] = b"heronfield/sender-copy";
/// Above the sessions of one payment from each of 1,800 banks with several gateways.
const MAX_OPENED_SESSION_COUNT: usize = 1 << 14;

type Header = [u8; HEADER_BYTES];

/// The write to which details belong. They cannot be opened as those of any other.
#[derive(Clone, Copy)]
pub(super) struct Binding {
    sender_id: BankId,
    id: OperationId,
    /// Absent in a notice.
    movement: Option<(AccountId, AccountId, Amount)>,
}

impl Binding {
    pub fn new(sender_id: BankId, id: OperationId, transfer: Option<&Transfer<'_>>) -> Self {
        Self {
            sender_id,
            id,
            movement: transfer.map(|transfer| {
                (
                    transfer.debit_account,
                    transfer.credit_account,
                    transfer.amount,
                )
            }),
        }
    }

    fn build_associated_data(self, header: &Header) -> Vec<u8> {
        let movement = self
            .movement
            .map(|(debit, credit, amount)| (debit, credit, amount.0));
        encode_value(&(header, self.sender_id, self.id.0, movement))
    }
}

/// The key with which the sending bank can read what it sends.
pub(super) enum SendingKey {
    /// Release 0.4 reads only such copies.
    Secret(Arc<KeyPair>),
    /// The bank's listed key, whose secret is not on this machine.
    Public(EncryptionKey),
}

/// The key of the details that one client sends to one bank.
pub(super) struct Session {
    header: Header,
    cipher: ChaCha20Poly1305,
    pub created_at: Instant,
}

impl Session {
    pub fn seal_details(&self, binding: Binding, plaintext: &[u8]) -> Details<'static> {
        let nonce: [u8; NONCE_BYTES] = rand::random();
        let aad = &binding.build_associated_data(&self.header);
        let ciphertext = self.cipher.encrypt(
            &nonce.into(),
            Payload {
                msg: plaintext,
                aad,
            },
        );
        let ciphertext = ciphertext.expect("the plaintext is far below the cipher's limit");
        Details::new([&self.header[..], &nonce, &ciphertext].concat())
            .expect("the caller has checked the length")
    }
}

/// A client's keys and sessions.
pub(crate) struct Encryption {
    cluster_id: ClusterId,
    bank_id: BankId,
    pub(super) keyring: Keyring,
    /// By receiver, each with the time at which a call is to replace it.
    pub(super) sessions: Mutex<HashMap<BankId, (Arc<Session>, Instant)>>,
    opened_sessions: Mutex<HashMap<Header, ChaCha20Poly1305>>,
}

impl Encryption {
    pub fn new(cluster_id: ClusterId, bank_id: BankId, keyring: Keyring) -> Self {
        Self {
            cluster_id,
            bank_id,
            keyring,
            sessions: Mutex::default(),
            opened_sessions: Mutex::default(),
        }
    }

    /// Fails if either key is a point of small order.
    pub(super) fn start_session(
        &self,
        own_key: &SendingKey,
        (receiver_id, receiver_key): (BankId, EncryptionKey),
    ) -> Result<Session, PaymentError> {
        let ephemeral_seed = rand::random();
        let (encapsulated_key, key) = self
            .export_as_sender(ephemeral_seed, receiver_key, HPKE_INFO)
            .ok_or(PaymentError::NoEncryptionKey(receiver_id))?;
        let mask = match own_key {
            SendingKey::Secret(key_pair) => derive_secret_mask(key_pair, &encapsulated_key),
            &SendingKey::Public(public_key) => {
                self.export_as_sender(ephemeral_seed, public_key, SENDER_COPY_INFO)
                    .ok_or(PaymentError::NoEncryptionKey(self.bank_id))?
                    .1
            }
        };
        let header = [
            &[FORMAT_VERSION][..],
            &encapsulated_key,
            &mask_key(mask, &key),
        ]
        .concat();
        Ok(Session {
            header: header
                .try_into()
                .expect("the parts have the length of a header"),
            cipher: ChaCha20Poly1305::new(&key.into()),
            created_at: Instant::now(),
        })
    }

    /// Returns the encapsulated key, which depends only on `ephemeral_seed`, and the export of a context to `public_key`.
    fn export_as_sender(
        &self,
        ephemeral_seed: [u8; 32],
        public_key: EncryptionKey,
        info: &[u8],
    ) -> Option<([u8; 32], [u8; 32])> {
        let (encapsulated_key, context) =
            hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(&public_key.0).ok()?,
                info,
                &mut StdRng::from_seed(ephemeral_seed),
            )
            .ok()?;
        let mut export = [0; 32];
        context.export(&self.cluster_id.0.0, &mut export).ok()?;
        Some((encapsulated_key.to_bytes().into(), export))
    }

    /// Decrypts details that this bank has sent or received.
    pub(super) fn open_details(
        &self,
        binding: Binding,
        details: &[u8],
    ) -> Result<Vec<u8>, PaymentError> {
        let (header, rest) = details
            .split_first_chunk::<HEADER_BYTES>()
            .ok_or(PaymentError::Undecryptable)?;
        let (nonce, msg) = rest
            .split_first_chunk::<NONCE_BYTES>()
            .ok_or(PaymentError::Undecryptable)?;
        let aad = &binding.build_associated_data(header);
        let decrypt = |cipher: ChaCha20Poly1305| {
            let plaintext = cipher
                .decrypt(&(*nonce).into(), Payload { msg, aad })
                .ok()?;
            Some((cipher, plaintext))
        };
        let cipher = self.opened_sessions.lock().get(header).cloned();
        if let Some((_, plaintext)) = cipher.and_then(decrypt) {
            return Ok(plaintext);
        }
        let (encapsulated_key, own_copy) = header
            .strip_prefix(&[FORMAT_VERSION])
            .ok_or(PaymentError::Undecryptable)?
            .split_at(32);
        let decrypt_with = |key: [u8; 32]| decrypt(ChaCha20Poly1305::new(&key.into()));
        let try_key = |own_key: &Arc<KeyPair>| {
            let export = |info| self.export_as_receiver(own_key, encapsulated_key, info);
            if binding.sender_id != self.bank_id {
                return decrypt_with(export(HPKE_INFO)?);
            }
            decrypt_with(mask_key(
                derive_secret_mask(own_key, encapsulated_key),
                own_copy,
            ))
            .or_else(|| decrypt_with(mask_key(export(SENDER_COPY_INFO)?, own_copy)))
        };
        // The unreadable file may have the key, so its error is no property of these details.
        let (cipher, plaintext) = self
            .keyring
            .find_key(try_key)
            .map_err(|error| crate::QueryError::UnreadableKeyFile(error.kind()))?
            .ok_or(PaymentError::Undecryptable)?;
        let mut sessions = self.opened_sessions.lock();
        if sessions.len() >= MAX_OPENED_SESSION_COUNT {
            sessions.clear();
        }
        sessions.insert(*header, cipher);
        Ok(plaintext)
    }

    /// Returns the sender's export if its context was to `own_key`, and otherwise another value.
    fn export_as_receiver(
        &self,
        own_key: &KeyPair,
        encapsulated_key: &[u8],
        info: &[u8],
    ) -> Option<[u8; 32]> {
        let encapsulated_key = Deserializable::from_bytes(encapsulated_key).ok()?;
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &own_key.private_key,
            &encapsulated_key,
            info,
        );
        let mut key = [0; 32];
        context.ok()?.export(&self.cluster_id.0.0, &mut key).ok()?;
        Some(key)
    }
}

/// Each encapsulated key is used once, and so is each mask.
fn derive_secret_mask(own_key: &KeyPair, encapsulated_key: &[u8]) -> [u8; 32] {
    let bytes = [&own_key.seed, encapsulated_key].concat();
    Digest::hash_bytes("heronfield/sender-copy", &bytes).0
}

/// Turns a session's key into the sender's copy, and back.
fn mask_key(mask: [u8; 32], key: &[u8]) -> [u8; 32] {
    std::array::from_fn(|index| key[index] ^ mask[index])
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use heronfield_protocol::SigningKey;

    use super::*;

    const PLAINTEXT: &[u8] = b"DE89370400440532013000";

    fn build_encryption(directory: &Path, bank_id: u32, signing_seed: u8) -> Encryption {
        let signing_key = SigningKey::from_seed([signing_seed; 32]);
        let keyring = Keyring::new(&directory.join("bank.key"), BankId(bank_id), &signing_key);
        Encryption::new(ClusterId::default(), BankId(bank_id), keyring)
    }

    fn build_binding(amount: i64) -> Binding {
        Binding {
            sender_id: BankId(1),
            id: OperationId::from_u128(7),
            movement: Some((AccountId(1), AccountId(2), Amount(amount))),
        }
    }

    fn seal_details(sender: &Encryption, receiver_key: EncryptionKey, plaintext: &[u8]) -> Vec<u8> {
        let own_key = SendingKey::Secret(sender.keyring.derive_first_key());
        let session = sender.start_session(&own_key, (BankId(2), receiver_key));
        session
            .unwrap()
            .seal_details(build_binding(5), plaintext)
            .as_bytes()
            .to_vec()
    }

    #[test]
    fn open_only_unchanged_details_of_the_same_write_and_only_at_its_two_banks() {
        let directory = tempfile::tempdir().unwrap();
        let [sender, receiver, other] =
            [1, 2, 3].map(|id| build_encryption(directory.path(), id, id as u8));
        let receiver_key = receiver.keyring.save_first_key().unwrap();
        let details = seal_details(&sender, receiver_key, PLAINTEXT);
        assert!(
            !details
                .windows(PLAINTEXT.len())
                .any(|window| window == PLAINTEXT)
        );
        let refusal = Err(PaymentError::Undecryptable);
        assert_eq!(other.open_details(build_binding(5), &details), refusal);
        for party in [&sender, &receiver] {
            assert_eq!(
                party.open_details(build_binding(5), &details).unwrap(),
                PLAINTEXT
            );
            assert_eq!(party.open_details(build_binding(6), &details), refusal);
            for index in 0..details.len() {
                let mut changed = details.clone();
                changed[index] ^= 1;
                assert_eq!(party.open_details(build_binding(5), &changed), refusal);
                assert_eq!(
                    party.open_details(build_binding(5), &details[..index]),
                    refusal
                );
            }
        }
        let largest = seal_details(&sender, receiver_key, &[0; MAX_PLAINTEXT_BYTES]);
        assert_eq!(largest.len(), MAX_DETAILS_BYTES);
        assert!(
            sender
                .start_session(
                    &SendingKey::Public(receiver_key),
                    (BankId(2), EncryptionKey([0; 32]))
                )
                .is_err()
        );
    }

    #[test]
    #[should_panic(expected = "is_readable")]
    fn open_no_details_with_only_the_signing_key() {
        let [directory, thief_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [sender, receiver] = [1, 2].map(|id| build_encryption(directory.path(), id, id as u8));
        let details = seal_details(
            &sender,
            receiver.keyring.save_first_key().unwrap(),
            PLAINTEXT,
        );
        let thief = build_encryption(thief_directory.path(), 2, 2);
        let is_readable = thief.open_details(build_binding(5), &details).is_ok();
        assert!(!is_readable);
    }

    #[test]
    fn open_details_under_every_saved_key_after_the_signing_key_has_changed() {
        let directory = tempfile::tempdir().unwrap();
        let [sender, receiver] = [1, 2].map(|id| build_encryption(directory.path(), id, id as u8));
        let first_details = seal_details(
            &sender,
            receiver.keyring.save_first_key().unwrap(),
            PLAINTEXT,
        );
        let successor = build_encryption(directory.path(), 2, 9);
        assert_eq!(
            successor
                .open_details(build_binding(5), &first_details)
                .unwrap(),
            PLAINTEXT
        );
        // Another process rotates the key after `successor` has read the files.
        let second_details =
            seal_details(&sender, receiver.keyring.generate_key().unwrap(), PLAINTEXT);
        std::fs::write(directory.path().join("encryption-2-damaged.key"), "x").unwrap();
        assert_eq!(
            successor
                .open_details(build_binding(5), &second_details)
                .unwrap(),
            PLAINTEXT
        );
    }
}
