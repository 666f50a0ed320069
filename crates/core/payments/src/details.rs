//! The encrypted details of a payment, which the ledger never parses.
//!
//! A write carries the bytes. Its record has a [`DetailsRef`] instead, which locates them in the details
//! file of the record's segment. That file is the details of the segment's writes, concatenated.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;

use heronfield_primitives::Digest;
use heronfield_primitives::compact::{
    Compact, FormatError, Output, decode_length, implement_compact_newtypes,
    implement_compact_struct, take_bytes,
};
use serde::{Deserialize, Serialize};

/// The largest size of [`Details`].
pub const MAX_DETAILS_BYTES: usize = 8 << 10;
/// The largest size of the details in one [`DetailsPage`].
pub const MAX_DETAILS_PAGE_BYTES: usize = 512 << 10;

/// Precedes the [`Details`] of a write. No command has this tag or the next.
const DETAILS_TAG: u8 = 130;
const DETAILS_REF_TAG: u8 = 131;

/// The X25519 public key to which details for a bank are encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptionKey(#[serde(with = "hex")] pub [u8; 32]);

implement_compact_newtypes!(EncryptionKey);

impl EncryptionKey {
    /// Returns whether the order of the point divides 8, on the curve or its twist. Nothing can be encrypted to such a key.
    pub fn has_small_order(self) -> bool {
        let cofactor_bits = [true, false, false, false].into_iter();
        curve25519_dalek::MontgomeryPoint(self.0)
            .mul_bits_be(cofactor_bits)
            .0
            == [0; 32]
    }
}

impl fmt::Display for EncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// Bytes that are too many for [`Details`], or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("details have {0} bytes, expected 1 to {MAX_DETAILS_BYTES}")]
pub struct DetailsLengthError(pub usize);

/// 1 to [`MAX_DETAILS_BYTES`] opaque bytes. They are not terms: those of the first write with an id stay.
///
/// Boxed, so that a write without details stays small.
#[derive(Clone, PartialEq, Eq)]
pub struct Details<'a>(Box<Cow<'a, [u8]>>);

impl<'a> Details<'a> {
    /// Checks the length of `bytes`, which may be borrowed or owned.
    pub fn new(bytes: impl Into<Cow<'a, [u8]>>) -> Result<Self, DetailsLengthError> {
        match bytes.into() {
            bytes if (1..=MAX_DETAILS_BYTES).contains(&bytes.len()) => Ok(Self(Box::new(bytes))),
            bytes => Err(DetailsLengthError(bytes.len())),
        }
    }

    /// Returns the bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Encodes the optional prefix of a command. Absent details take no bytes.
    #[inline(always)]
    pub(crate) fn encode_prefix(details: Option<&Self>, output: &mut impl Output) {
        if let Some(details) = details {
            DETAILS_TAG.encode_into(output);
            details.encode_into(output);
        }
    }

    /// Decodes the output of [`Self::encode_prefix`].
    #[inline(always)]
    pub(crate) fn decode_prefix(input: &mut &'a [u8]) -> Result<Option<Self>, FormatError> {
        decode_tagged(input, DETAILS_TAG)
    }
}

impl<'a> Compact<'a> for Details<'a> {
    fn encode_into(&self, output: &mut impl Output) {
        (self.0.len() as u64).encode_into(output);
        output.write_bytes(&self.0);
    }

    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "details length", MAX_DETAILS_BYTES)?;
        Self::new(take_bytes(input, length)?).or(FormatError::reject_value("details length", 0))
    }
}

impl fmt::Debug for Details<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Details({} bytes)", self.0.len())
    }
}

/// What a record holds of its write's [`Details`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DetailsRef {
    /// The hash of the bytes.
    pub digest: Digest,
    /// Their offset in the details file of the record's segment.
    pub offset: u32,
    /// Their length.
    pub length: u32,
}

implement_compact_struct!(<'a> DetailsRef { digest, offset, length });

impl DetailsRef {
    /// Returns the reference to `details` at `offset`.
    pub fn new(details: &Details<'_>, offset: u32) -> Self {
        Self {
            digest: hash_details(details.as_bytes()),
            offset,
            length: details.as_bytes().len() as u32,
        }
    }

    /// Returns the position of the bytes in the details file.
    pub fn get_byte_range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }

    /// Returns whether `bytes` are these details.
    pub fn verify_bytes(&self, bytes: &[u8]) -> bool {
        hash_details(bytes) == self.digest
    }

    /// Encodes the optional prefix of a recorded command. An absent reference takes no bytes.
    #[inline(always)]
    pub(crate) fn encode_prefix(reference: Option<&Self>, output: &mut impl Output) {
        if let Some(reference) = reference {
            DETAILS_REF_TAG.encode_into(output);
            reference.encode_into(output);
        }
    }

    /// Decodes the output of [`Self::encode_prefix`].
    #[inline(always)]
    pub(crate) fn decode_prefix(input: &mut &[u8]) -> Result<Option<Box<Self>>, FormatError> {
        decode_tagged(input, DETAILS_REF_TAG)
    }
}

fn hash_details(bytes: &[u8]) -> Digest {
    Digest::hash_bytes("heronfield/details", bytes)
}

#[inline(always)]
fn decode_tagged<'a, T: Compact<'a>>(
    input: &mut &'a [u8],
    tag: u8,
) -> Result<Option<T>, FormatError> {
    if input.first() != Some(&tag) {
        return Ok(None);
    }
    *input = &input[1..];
    T::decode_from(input).map(Some)
}

/// The answer to [`ActivityQuery::ReadDetails`](crate::ActivityQuery::ReadDetails).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DetailsPage {
    /// The index after the last record considered.
    pub end_index: u64,
    /// The details that the replica has, each after the index of its record, ascending.
    pub entries: Vec<(u64, Vec<u8>)>,
}

impl Compact<'_> for DetailsPage {
    fn encode_into(&self, output: &mut impl Output) {
        self.end_index.encode_into(output);
        (self.entries.len() as u64).encode_into(output);
        for (record_index, bytes) in &self.entries {
            record_index.encode_into(output);
            (bytes.len() as u64).encode_into(output);
            output.write_bytes(bytes);
        }
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let end_index = Compact::decode_from(input)?;
        let max_count = crate::activity::MAX_PAGE_ENTRIES as usize;
        let entries = (0..decode_length(input, "details count", max_count)?).map(|_| {
            let record_index = Compact::decode_from(input)?;
            Ok((record_index, Details::decode_from(input)?.0.into_owned()))
        });
        Ok(Self {
            end_index,
            entries: entries.collect::<Result<_, FormatError>>()?,
        })
    }
}
