//! Encodings, digests, keys, identifiers and time.
//!
//! Everything that is hashed, signed, sent or stored is encoded with borsh, which gives each value
//! exactly one encoding; the values that exist once per transfer use the [`compact`] encoding.
//! This crate performs no I/O, except that [`SigningKey`] can read and write its own file.

pub mod compact;
pub mod digest;
pub mod encoding;
pub mod identifiers;
pub mod json_integer;
pub mod keys;
mod replica_mask;
pub mod time;

pub use compact::{Compact, FormatError};
pub use digest::Digest;
pub use encoding::{DecodeError, decode_value, encode_value};
pub use identifiers::{BankId, ClusterId, Epoch, Height, ReplicaIndex, SessionId, View};
pub use keys::{PublicKey, Signature, SigningKey};
pub use replica_mask::{MAX_REPLICA_COUNT, OBSERVER_INDEXES, ReplicaMask};
pub use time::{Now, Timestamp};
