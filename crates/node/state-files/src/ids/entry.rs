//! The hash of an id, and the entry that maps it to a record.

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_protocol::merkle::hash_leaves;
use heronfield_protocol::{BankId, Digest, OperationId};

pub(super) const ENTRY_BYTES: usize = 16;
const OFFSET_BITS: u32 = 32;

/// 96 bits of the hash of a bank and an id, in the high bits. It is long enough to need no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct IdKey(pub(super) u128);

impl IdKey {
    /// Returns the key of each of `ids`: the start of the Merkle leaf of `"heronfield/id" ‖ bank ‖ id`.
    pub fn hash_ids(ids: &[(BankId, OperationId)]) -> Vec<Self> {
        let inputs = Vec::from_iter(ids.iter().map(|(bank_id, id)| {
            let mut input = [0; 33];
            input[..13].copy_from_slice(b"heronfield/id");
            input[13..17].copy_from_slice(&bank_id.0.to_le_bytes());
            input[17..].copy_from_slice(&id.0);
            input
        }));
        let mut digests = Vec::with_capacity(ids.len());
        hash_leaves(inputs.iter().map(|input| &input[..]), &mut digests);
        let truncate = |digest: &Digest| Entry::from_bytes(digest.0.as_chunks().0[0]).get_key();
        digests.iter().map(truncate).collect()
    }

    /// Returns the 64 highest bits.
    pub(super) fn get_prefix(self) -> u64 {
        (self.0 >> 64) as u64
    }

    /// Returns the 32 bits that select a block of a filter, and the 48 that select its bits. The keys of
    /// one partition share neither.
    pub(super) fn get_filter_hashes(self) -> (u32, u64) {
        ((self.0 >> 80) as u32, (self.0 >> OFFSET_BITS) as u64)
    }
}

/// A key with the offset of its record in the span. The entries of one key sort oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(u128);

impl Entry {
    /// Above every entry of a record, because a span has at most 2^30 records.
    pub const MAX: Self = Self(u128::MAX);

    pub fn new(key: IdKey, offset: u32) -> Self {
        Self(key.0 | u128::from(offset))
    }

    pub fn from_bytes(bytes: [u8; ENTRY_BYTES]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; ENTRY_BYTES] {
        self.0.to_le_bytes()
    }

    pub fn get_key(self) -> IdKey {
        IdKey(self.0 >> OFFSET_BITS << OFFSET_BITS)
    }

    pub fn get_offset(self) -> u32 {
        self.0 as u32
    }
}
