//! The canonical binary encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("invalid encoding of {type_name}: {source}")]
pub struct DecodeError {
    type_name: &'static str,
    source: std::io::Error,
}

/// Returns the canonical encoding of `value`.
pub fn encode_value<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(256);
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the canonical encoding of `value` to `buffer`.
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    value
        .serialize(buffer)
        .expect("collection lengths fit in u32 and a Vec accepts every write");
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|source| DecodeError {
        type_name: std::any::type_name::<T>(),
        source,
    })
}
