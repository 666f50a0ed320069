//! The fields that a state root commits to.
//!
//! The history is one Merkle tree over all records ever written, cut into segments of
//! [`Parameters::segment_record_count`](crate::Parameters) records. A full segment is *sealed* and
//! is a complete subtree; the records after the last sealed one form the *open* segment.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Seal};

/// The bit of an encoded `record_count` that announces `ids_root` and `seal`. Without them a summary has the encoding
/// that every release has stored and hashed.
const EXTENSION_FLAG: u64 = 1 << 63;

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The root of the index of expired ids, if that has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids_root: Option<Digest>,
    /// Present from the block that ends an epoch until the first block of the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
}

impl BorshSerialize for StateSummary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let is_extended = self.ids_root.is_some() || self.seal.is_some();
        let flagged_count = self.record_count | if is_extended { EXTENSION_FLAG } else { 0 };
        let counters = (flagged_count, self.history_bytes, self.first_retained_index);
        let fields = (
            self.tables_root,
            counters,
            self.sealed_root,
            self.open_root,
            self.images,
        );
        BorshSerialize::serialize(&fields, writer)?;
        if is_extended {
            BorshSerialize::serialize(&(self.ids_root, self.seal), writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for StateSummary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (tables_root, counters, sealed_root, open_root, images) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (flagged_count, history_bytes, first_retained_index): (u64, _, _) = counters;
        let (ids_root, seal) = match flagged_count & EXTENSION_FLAG {
            0 => (None, None),
            _ => match BorshDeserialize::deserialize_reader(reader)? {
                (None, None) => {
                    return Err(io::Error::other(
                        "an extended summary has neither ids_root nor seal",
                    ));
                }
                extension => extension,
            },
        };
        let record_count = flagged_count & !EXTENSION_FLAG;
        Ok(Self {
            tables_root,
            record_count,
            history_bytes,
            first_retained_index,
            sealed_root,
            open_root,
            images,
            ids_root,
            seal,
        })
    }
}

impl StateSummary {
    /// Returns the state root.
    pub fn compute_root(&self) -> Digest {
        // A count that JSON has supplied may have the flag set, and must not hash like the count without it.
        match self.record_count & EXTENSION_FLAG {
            0 => Digest::compute_encoded("heronfield/state", self),
            _ => Digest::compute_encoded("heronfield/invalid-state", self),
        }
    }

    /// Returns the index of the oldest record that is retained or follows one of the images.
    pub fn get_first_stored_index(&self) -> u64 {
        self.first_retained_index.min(self.images[1].record_count)
    }
}
