//! The compact encoding of operations, outcomes and history records.
//!
//! These values exist once per transfer on the wire, in the WAL and in the history, so their size
//! bounds throughput. The encoding differs from borsh in two ways: integers have a variable length,
//! and decoded text borrows from the input. Each value still has exactly one encoding.
//!
//! | Type | Encoding |
//! |---|---|
//! | Unsigned integer below 2^56 | The fewest bytes `n` (1 to 8) that hold `(2 * value + 1) << (n - 1)`, little-endian |
//! | Larger unsigned integer | A zero byte, then 8 bytes, little-endian |
//! | Signed integer | Zigzag, then as unsigned |
//! | 128-bit integer | 16 bytes, little-endian |
//! | Text, list | The length, then the elements |
//! | `Option` | A byte 0, or a byte 1 and the value |
//! | Struct | The fields in order |
//! | Enum | A tag byte, then the fields |

mod integers;
mod list;
mod output;

pub use list::{BoundedList, ListLengthError};
pub use output::Output;
pub use output::SliceOutput;

use crate::{BankId, Digest, Epoch, PublicKey, ReplicaIndex, Signature, Timestamp};

/// Why bytes are not a compact encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The input ends inside a value.
    #[error("the input ends inside a value")]
    Truncated,
    /// An integer is cut off, or longer than its value needs.
    #[error("an integer is truncated or overlong")]
    Integer,
    /// The input continues after the last value.
    #[error("{0} bytes follow the last value")]
    TrailingBytes(usize),
    /// A field has a value outside its domain.
    #[error("invalid {field}: {value}")]
    Invalid {
        /// The name of the field.
        field: &'static str,
        /// The value, or for text and lists its length.
        value: u64,
    },
}

impl FormatError {
    /// Returns [`Self::Invalid`] as an error.
    pub fn reject_value<T>(field: &'static str, value: u64) -> Result<T, Self> {
        Err(Self::Invalid { field, value })
    }
}

/// A value with a compact encoding, which may borrow from input that lives for `'a`.
pub trait Compact<'a>: Sized {
    /// Appends the encoding to `output`.
    fn encode_into(&self, output: &mut impl Output);

    /// Decodes one value from the front of `input` and advances `input` past it.
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError>;

    /// Returns the encoding.
    fn encode_to_vec(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode_into(&mut output);
        output
    }

    /// Decodes a value that occupies all of `input`.
    #[inline(always)]
    fn decode_exact(mut input: &'a [u8]) -> Result<Self, FormatError> {
        let value = Self::decode_from(&mut input)?;
        require_end(input)?;
        Ok(value)
    }
}

/// Fails unless `input` is empty.
#[inline]
pub fn require_end(input: &[u8]) -> Result<(), FormatError> {
    match input.len() {
        0 => Ok(()),
        length => Err(FormatError::TrailingBytes(length)),
    }
}

/// Removes the first `length` bytes from `input` and returns them.
#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], FormatError> {
    input.split_off(..length).ok_or(FormatError::Truncated)
}

/// Decodes the length of a text or list that may be at most `max_length`.
#[inline(always)]
pub fn decode_length(
    input: &mut &[u8],
    field: &'static str,
    max_length: usize,
) -> Result<usize, FormatError> {
    match u64::decode_from(input)? {
        length if length <= max_length as u64 => Ok(length as usize),
        length => FormatError::reject_value(field, length),
    }
}

impl Compact<'_> for u8 {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        output.write_bytes(&[*self]);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let byte = input.split_off_first().ok_or(FormatError::Truncated)?;
        Ok(*byte)
    }
}

impl Compact<'_> for bool {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        output.write_bytes(&[(*self).into()]);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        match u8::decode_from(input)? {
            byte @ 0..=1 => Ok(byte == 1),
            byte => FormatError::reject_value("boolean", byte.into()),
        }
    }
}

impl<const LENGTH: usize> Compact<'_> for [u8; LENGTH] {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        output.write_bytes(self);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let (bytes, rest) = input.split_first_chunk().ok_or(FormatError::Truncated)?;
        *input = rest;
        Ok(*bytes)
    }
}

impl<'a, T: Compact<'a>> Compact<'a> for Option<T> {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        self.is_some().encode_into(output);
        if let Some(value) = self {
            value.encode_into(output);
        }
    }

    #[inline(always)]
    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        bool::decode_from(input)?
            .then(|| T::decode_from(input))
            .transpose()
    }
}

impl<'a, T: Compact<'a>> Compact<'a> for Box<T> {
    fn encode_into(&self, output: &mut impl Output) {
        T::encode_into(self, output);
    }

    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        T::decode_from(input).map(Self::new)
    }
}

/// Implements [`Compact`] for tuple structs with one field.
#[macro_export]
macro_rules! implement_compact_newtypes {
    ($($name:ty),*) => {$(
        impl $crate::compact::Compact<'_> for $name {
            #[inline(always)]
            fn encode_into(&self, output: &mut impl $crate::compact::Output) {
                $crate::compact::Compact::encode_into(&self.0, output);
            }

            #[inline(always)]
            fn decode_from(input: &mut &[u8]) -> Result<Self, $crate::compact::FormatError> {
                $crate::compact::Compact::decode_from(input).map(Self)
            }
        }
    )*};
}

/// Implements [`Compact`] for a struct, given its fields in the order of the encoding.
#[macro_export]
macro_rules! implement_compact_struct {
    (<$input:lifetime> $name:ty { $($field:ident),* $(,)? }) => {
        impl<$input> $crate::compact::Compact<$input> for $name {
            #[inline(always)]
            fn encode_into(&self, output: &mut impl $crate::compact::Output) {
                $($crate::compact::Compact::encode_into(&self.$field, output);)*
            }

            #[inline(always)]
            fn decode_from(input: &mut &$input [u8]) -> Result<Self, $crate::compact::FormatError> {
                Ok(Self { $($field: $crate::compact::Compact::decode_from(input)?),* })
            }
        }
    };
}

/// Implements [`Compact`] for an enum, given each variant's tag and fields.
#[macro_export]
macro_rules! implement_compact_enum {
    (<$input:lifetime> $name:ty {
        $($tag:literal => $variant:ident $(($value:ident))? $({ $($field:ident),* })?),* $(,)?
    }) => {
        impl<$input> $crate::compact::Compact<$input> for $name {
            #[inline(always)]
            fn encode_into(&self, output: &mut impl $crate::compact::Output) {
                match self {$(
                    Self::$variant $(($value))? $({ $($field),* })? => {
                        output.write_bytes(&[$tag]);
                        $($crate::compact::Compact::encode_into($value, output);)?
                        $($($crate::compact::Compact::encode_into($field, output);)*)?
                    }
                )*}
            }

            #[inline(always)]
            fn decode_from(input: &mut &$input [u8]) -> Result<Self, $crate::compact::FormatError> {
                match <u8 as $crate::compact::Compact>::decode_from(input)? {
                    $($tag => {
                        $(let $value = $crate::compact::Compact::decode_from(input)?;)?
                        $($(let $field = $crate::compact::Compact::decode_from(input)?;)*)?
                        Ok(Self::$variant $(($value))? $({ $($field),* })?)
                    })*
                    tag => $crate::compact::FormatError::reject_value(
                        concat!("tag of ", stringify!($name)),
                        tag.into(),
                    ),
                }
            }
        }
    };
}

pub use crate::{implement_compact_enum, implement_compact_newtypes, implement_compact_struct};

implement_compact_newtypes!(
    BankId,
    Digest,
    Epoch,
    ReplicaIndex,
    PublicKey,
    Signature,
    Timestamp
);
