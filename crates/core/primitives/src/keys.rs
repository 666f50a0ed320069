//! Ed25519 keys and signatures under the ZIP-215 validity rule.
//!
//! A signature covers a [`Message`]: `varint(domain length) ‖ domain ‖ cluster id ‖ digest`.

mod batch;

use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::encoding::AsBigEndian as _;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography_curve25519::signing as ed25519;
use heronfield_files::{Access, create_file};
use serde::{Deserialize, Serialize};

pub use self::batch::{BatchBackend, verify_all, verify_each};
use crate::{ClusterId, Digest};

/// Little-endian: 0, 1, the two of order 8, p - 1, and the non-canonical p and p + 1.
const SMALL_ORDER_Y_COORDINATES: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

/// An Ed25519 public key.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Returns whether the point has order 1, 2, 4 or 8, as the all-zero key has. Under ZIP-215
    /// anyone can sign for such a key, so it must never be registered.
    pub fn has_small_order(mut self) -> bool {
        // The top bit is the sign of x.
        self.0[31] &= 0x7f;
        SMALL_ORDER_Y_COORDINATES.contains(&hex::encode(self.0).as_str())
    }

    /// Checks a signature of one's own, for `bytes` that need not be a [`Message`]. The ledger's validity
    /// rule is [`SignatureClaim::verify_signature`].
    pub fn verify_bytes(self, bytes: &[u8], signature: &Signature) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, self.0);
        key.verify(bytes, &signature.0).is_ok()
    }
}

/// An Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

/// What a signature covers.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Message {
    domain: &'static str,
    content: [[u8; 32]; 2],
}

impl Message {
    /// Binds `digest` to one purpose, `domain`, and one cluster.
    pub fn new(domain: &'static str, cluster_id: ClusterId, digest: Digest) -> Self {
        Self {
            domain,
            content: [cluster_id.0.0, digest.0],
        }
    }

    /// Returns the bytes that Ed25519 signs.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let length =
            i8::try_from(self.domain.len()).expect("a domain's length is a varint of one byte");
        [
            &length.to_le_bytes(),
            self.domain.as_bytes(),
            self.content.as_flattened(),
        ]
        .concat()
    }
}

/// An Ed25519 private key. It is zeroized on drop and never printed.
#[derive(Clone)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

impl SigningKey {
    /// Generates a key from a cryptographically secure random source.
    pub fn generate_random() -> Self {
        Self::from_seed(rand::random())
    }

    /// Expands the 32-byte secret of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed);
        Self(Arc::new(key_pair.expect("every 32-byte seed is valid")))
    }

    /// Returns the 32-byte secret of RFC 8032.
    pub fn expose_seed(&self) -> [u8; 32] {
        let seed = self.0.seed().and_then(|seed| seed.as_be_bytes());
        convert_to_array(seed.expect("the key was made from a seed").as_ref())
    }

    /// Reads a key file: the seed in hexadecimal.
    pub fn read_file(path: &Path) -> io::Result<Self> {
        let read_seed = || {
            let text = std::fs::read_to_string(path)?;
            hex::FromHex::from_hex(text.trim())
                .map_err(|_| io::Error::other("expected 64 hexadecimal digits"))
        };
        read_seed()
            .map(Self::from_seed)
            .map_err(|error| describe_file_error("read", path, &error))
    }

    /// Creates a key file that only its owner can read. Fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        create_file(
            path,
            Access::Private,
            hex::encode(self.expose_seed()) + "\n",
        )
        .map_err(|error| describe_file_error("create", path, &error))
    }

    /// Returns the matching public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(convert_to_array(self.0.public_key().as_ref()))
    }

    /// Signs `message`. The same message always gives the same signature.
    pub fn sign_message(&self, message: &Message) -> Signature {
        Signature(convert_to_array(
            self.0.sign(&message.encode_bytes()).as_ref(),
        ))
    }
}

fn describe_file_error(operation: &str, path: &Path, error: &io::Error) -> io::Error {
    let text = format!("cannot {operation} key file {}: {error}", path.display());
    io::Error::new(error.kind(), text)
}

fn convert_to_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    bytes.try_into().expect("Ed25519 values have fixed sizes")
}

/// The claim that `public_key` signed `message`.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct SignatureClaim {
    /// The signer's key.
    pub public_key: PublicKey,
    /// The signed message.
    pub message: Message,
    /// The signature.
    pub signature: Signature,
}

impl SignatureClaim {
    /// Returns whether the signature is valid.
    pub fn verify_signature(&self) -> bool {
        let (public_key, signature) = self.parse_key_and_signature();
        let Message { domain, content } = &self.message;
        public_key.verify(domain.as_bytes(), content.as_flattened(), &signature)
    }

    fn parse_key_and_signature(&self) -> (ed25519::VerifyingKey, ed25519::Signature) {
        (
            ed25519::VerifyingKey::decode(Copying(&self.public_key.0))
                .expect("any 32 bytes decode"),
            ed25519::Signature::decode(Copying(&self.signature.0)).expect("any 64 bytes decode"),
        )
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.12}")
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..6]))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(for {:?})", self.get_public_key())
    }
}
