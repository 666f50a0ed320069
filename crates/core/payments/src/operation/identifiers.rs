//! The identifiers and the text inside operations.

use std::borrow::Cow;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::BorshSerialize;
use heronfield_primitives::Timestamp;
use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_newtypes, take_bytes,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The largest size of a [`Reference`]: an ISO 20022 `EndToEndId`, a space, and 140 characters of three bytes.
pub const MAX_REFERENCE_BYTES: usize = 35 + 1 + 140 * 3;
/// The largest size of a [`Reference`] under rules versions 1 to 3.
pub const MAX_V3_REFERENCE_BYTES: usize = 175;

/// An account number. Every value is valid.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    Serialize,
    Deserialize,
)]
pub struct AccountId(#[serde(with = "heronfield_primitives::json_integer")] pub u64);

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for AccountId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// The 128 bits that identify a write within its bank, written in UUID notation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Uuid", into = "Uuid")]
pub struct OperationId(pub [u8; 16]);

implement_compact_newtypes!(AccountId, OperationId);

impl OperationId {
    /// Returns the id whose UUID notation is `value` in hexadecimal.
    pub const fn from_u128(value: u128) -> Self {
        Self(value.to_be_bytes())
    }

    /// Returns the time inside a UUIDv7, or `None` for any other id.
    pub fn get_created_at(self) -> Option<Timestamp> {
        let uuid = Uuid::from(self);
        let is_version_7 = uuid.get_version() == Some(uuid::Version::SortRand)
            && uuid.get_variant() == uuid::Variant::RFC4122;
        is_version_7.then(|| Timestamp((uuid.as_u128() >> 80) as u64 * 1000))
    }
}

impl From<Uuid> for OperationId {
    fn from(uuid: Uuid) -> Self {
        Self(uuid.into_bytes())
    }
}

impl From<OperationId> for Uuid {
    fn from(id: OperationId) -> Self {
        Self::from_bytes(id.0)
    }
}

impl FromStr for OperationId {
    type Err = uuid::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Uuid::parse_str(text).map(Self::from)
    }
}

impl fmt::Display for OperationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from(*self).fmt(formatter)
    }
}

impl fmt::Debug for OperationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Text that is too long for a [`Reference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("reference has {0} bytes, the maximum is {MAX_REFERENCE_BYTES}")]
pub struct ReferenceError(pub usize);

/// Free text of at most [`MAX_REFERENCE_BYTES`]. It comes from a bank: escape it on output.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reference<'a>(Cow<'a, str>);

impl<'a> Reference<'a> {
    /// Checks the length of `text`, which may be borrowed or owned.
    pub fn new(text: impl Into<Cow<'a, str>>) -> Result<Self, ReferenceError> {
        match text.into() {
            text if text.len() <= MAX_REFERENCE_BYTES => Ok(Self(text)),
            text => Err(ReferenceError(text.len())),
        }
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns a copy that borrows the text.
    #[inline(always)]
    pub fn to_borrowed(&self) -> Reference<'_> {
        Reference(Cow::Borrowed(&self.0))
    }

    /// Copies borrowed text.
    pub fn into_owned(self) -> Reference<'static> {
        Reference(Cow::Owned(self.0.into_owned()))
    }
}

impl<'a> Compact<'a> for Reference<'a> {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        (self.0.len() as u64).encode_into(output);
        output.write_bytes(self.0.as_bytes());
    }

    #[inline(always)]
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "reference length", MAX_REFERENCE_BYTES)?;
        let bytes = take_bytes(input, length)?;
        if bytes.is_ascii() {
            // SAFETY: ASCII is valid UTF-8. For short text, this check is much the faster one.
            return Ok(Self(Cow::Borrowed(unsafe {
                str::from_utf8_unchecked(bytes)
            })));
        }
        match str::from_utf8(bytes) {
            Ok(text) => Ok(Self(Cow::Borrowed(text))),
            Err(error) => FormatError::reject_value("UTF-8 at offset", error.valid_up_to() as u64),
        }
    }
}
