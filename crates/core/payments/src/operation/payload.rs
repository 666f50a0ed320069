//! A request's payload: its operations, one after the other.
//!
//! Each write's `created_at` is XORed with that of the payload's previous write, if there is one.
//! Close times then take one to three bytes instead of eight.

use heronfield_prefetch::{LINE_BYTES, prefetch_address};
use heronfield_primitives::Timestamp;
use heronfield_primitives::compact::{Compact, FormatError, Output, require_end};

use super::Operation;
use crate::RulesVersion;

/// How far decoding prefetches ahead.
const PREFETCH_BYTES: usize = 768;

/// A payload that operations are appended to.
#[derive(Debug, Default)]
pub struct PayloadEncoder {
    bytes: Vec<u8>,
    previous_created_at: Timestamp,
}

impl PayloadEncoder {
    /// Returns an empty payload with room for `byte_count` bytes.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(byte_count),
            ..Self::default()
        }
    }

    /// Appends `operations` and returns true, unless the payload would then exceed `max_bytes`.
    pub fn try_append<'a>(&mut self, operations: &[impl Compact<'a>], max_bytes: usize) -> bool {
        let (length, previous_created_at) = (self.bytes.len(), self.previous_created_at);
        operations
            .iter()
            .for_each(|operation| operation.encode_into(self));
        let has_capacity = self.bytes.len() <= max_bytes;
        if !has_capacity {
            self.bytes.truncate(length);
            self.previous_created_at = previous_created_at;
        }
        has_capacity
    }

    /// Removes all operations and keeps the allocation.
    pub fn clear_operations(&mut self) {
        self.bytes.clear();
        self.previous_created_at = Timestamp::default();
    }

    /// Returns the payload so far.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the payload.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

impl Output for PayloadEncoder {
    #[inline(always)]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.bytes.write_bytes(bytes);
    }

    #[inline(always)]
    fn write_word(&mut self, word: [u8; 8], length: usize) {
        self.bytes.write_word(word, length);
    }

    #[inline(always)]
    fn convert_created_at(&mut self, created_at: Timestamp) -> Timestamp {
        Timestamp(created_at.0 ^ std::mem::replace(&mut self.previous_created_at, created_at).0)
    }
}

/// Returns the payload of a request that holds `operations`.
pub fn encode_operations(operations: &[Operation<'_>]) -> Vec<u8> {
    let mut encoder = PayloadEncoder::default();
    operations
        .iter()
        .for_each(|operation| operation.encode_into(&mut encoder));
    encoder.into_bytes()
}

/// Appends the operations of `payload` to `operations`, which is unchanged on an error.
///
/// The payload must hold exactly `operation_count` operations, and a query must be alone.
pub fn decode_operations<'a>(
    mut payload: &'a [u8],
    operation_count: usize,
    operations: &mut Vec<Operation<'a>>,
) -> Result<(), FormatError> {
    let (original_length, mut previous_created_at) = (operations.len(), 0);
    (0..operation_count)
        .try_for_each(|_| {
            // The request was received on another core, and the output is newly allocated.
            prefetch_address(payload.as_ptr().wrapping_add(PREFETCH_BYTES));
            let output = operations.as_ptr_range().end.cast::<u8>();
            prefetch_address(output.wrapping_add(PREFETCH_BYTES));
            prefetch_address(output.wrapping_add(PREFETCH_BYTES + LINE_BYTES));
            let mut operation = Operation::decode_from(&mut payload)?;
            match &mut operation {
                Operation::Query(_) if operation_count > 1 => {
                    return FormatError::reject_value(
                        "operation_count of a query",
                        operation_count as u64,
                    );
                }
                Operation::Write(write) => {
                    write.created_at.0 ^= previous_created_at;
                    previous_created_at = write.created_at.0;
                }
                _ => {}
            }
            operations.push(operation);
            Ok(())
        })
        .and_then(|()| require_end(payload))
        .inspect_err(|_| operations.truncate(original_length))
}

/// Like [`decode_operations`], but also fails on an operation that `rules` do not have.
pub fn decode_versioned_operations<'a>(
    rules: RulesVersion,
    payload: &'a [u8],
    operation_count: usize,
    operations: &mut Vec<Operation<'a>>,
) -> Result<(), FormatError> {
    let original_length = operations.len();
    decode_operations(payload, operation_count, operations)?;
    let is_newer = |operation: &Operation<'_>| operation.get_min_rules() > rules;
    if rules < RulesVersion::CURRENT && operations[original_length..].iter().any(is_newer) {
        operations.truncate(original_length);
        return FormatError::reject_value("operation for rules version", rules.0.into());
    }
    Ok(())
}
