//! The fields that a state root commits to.
//!
//! The history is one Merkle tree over all records ever written, cut into segments of
//! [`Parameters::segment_record_count`](crate::Parameters) records. A full segment is *sealed* and
//! is a complete subtree; the records after the last sealed one form the *open* segment.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// The identity of a base image: the tables as they were after `record_count` records.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ImageRef {
    /// The number of records applied to the tables.
    pub record_count: u64,
    /// The root of the tables at that point.
    pub tables_root: Digest,
}

/// The preimage of a state root. It reveals no balance and no record.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct StateSummary {
    /// The root of the tables after all records.
    pub tables_root: Digest,
    /// The number of records ever written.
    pub record_count: u64,
    /// Their total size.
    pub history_bytes: u64,
    /// The index of the oldest record that duplicate checks and look-ups can see.
    pub first_retained_index: u64,
    /// The root of the tree whose leaves are the roots of the sealed segments.
    pub sealed_root: Digest,
    /// The root of the open segment, at the height of a sealed one. Zero if it is empty.
    pub open_root: Digest,
    /// The last two base images, the newest first. In the opening state they are equal.
    pub images: [ImageRef; 2],
}

impl StateSummary {
    /// Returns the state root.
    pub fn compute_root(&self) -> Digest {
        Digest::compute_encoded("heronfield/state", self)
    }

    /// Returns the index of the oldest record that is retained or follows one of the images.
    pub fn get_first_stored_index(&self) -> u64 {
        self.first_retained_index.min(self.images[1].record_count)
    }
}
