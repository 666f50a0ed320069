//! Hash-chained blocks of request digests.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Epoch, Height, RulesVersion, Timestamp, View, compat};

/// The largest number of operations in one block.
pub const MAX_BLOCK_OPERATIONS: usize = 8192;
/// The largest total size of the requests of one block.
pub const MAX_BLOCK_BYTES: usize = 2 << 20;

/// The position of a vote. Certificates rank by slot.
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
    BorshDeserialize,
)]
pub struct Slot {
    /// The view; the more significant field.
    pub view: View,
    /// The height within the chain.
    pub height: Height,
}

/// The identity of a block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlockRef {
    /// The view in which the block was proposed.
    pub view: View,
    /// The height of the block.
    pub height: Height,
    /// The digest of the block's header.
    pub digest: Digest,
}

impl BlockRef {
    /// Returns the child in the same view that has `contents_digest`.
    pub fn derive_child(self, contents_digest: Digest) -> Self {
        let (view, height) = (self.view, self.height.get_next());
        let digest = compute_link_digest(Slot { view, height }, self.digest, contents_digest);
        Self {
            view,
            height,
            digest,
        }
    }

    /// Returns whether this block, which is certified, shows that a view reset has dropped `other`: it is
    /// from a later reset, and is too low to extend `other`.
    pub fn proves_dropped(&self, other: &Self) -> bool {
        other.view.precedes_reset_of(self.view) && self.height <= other.height
    }

    /// Returns the slot of the block.
    pub fn get_slot(&self) -> Slot {
        Slot {
            view: self.view,
            height: self.height,
        }
    }
}

/// Returns the digest of a block. Its form lets 32 bytes per block prove a descent.
fn compute_link_digest(slot: Slot, parent_digest: Digest, contents_digest: Digest) -> Digest {
    Digest::compute_encoded(
        "heronfield/block-link",
        &(slot, parent_digest, contents_digest),
    )
}

/// The content of a block.
///
/// The encoding is the fields in order, with `rules` as a `u32`. That of
/// [`RulesVersion::V1`] is in the `compat` module.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockHeader {
    /// The rules under which the block is executed.
    pub rules: RulesVersion,
    /// The epoch of the committee that orders the block.
    pub epoch: Epoch,
    /// The view in which the block was proposed.
    pub view: View,
    /// The parent's height plus one.
    pub height: Height,
    /// The digest of the parent block.
    pub parent_digest: Digest,
    /// Block time, strictly later than the parent's.
    pub timestamp: Timestamp,
    /// The time that requests are checked against. It is earlier than the parent's only after a long
    /// backward step of the clocks, or under rules before version 3.
    pub calendar_time: Timestamp,
    /// The requests, in execution order.
    pub request_digests: Vec<Digest>,
}

impl BlockHeader {
    /// Returns what execution reads of the header.
    pub fn get_context(&self) -> BlockContext {
        BlockContext {
            rules: self.rules,
            timestamp: self.timestamp,
            calendar_time: self.calendar_time,
            reset_number: self.view.to_reset_number(),
        }
    }
}

impl BorshSerialize for BlockHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.rules == RulesVersion::V1 {
            return compat::serialize_v1_header(self, writer);
        }
        let position = (self.epoch, self.view, self.height, self.parent_digest);
        (self.rules, position, self.timestamp, self.calendar_time).serialize(writer)?;
        self.request_digests.serialize(writer)
    }
}

impl BorshDeserialize for BlockHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let rules = match u32::deserialize_reader(reader)? {
            compat::V1_HEADER_PREFIX => return compat::deserialize_v1_header(reader),
            number @ 2.. if RulesVersion(number).require_support().is_ok() => RulesVersion(number),
            other => return Err(io::Error::other(format!("unknown rules version {other}"))),
        };
        let (epoch, view, height, parent_digest, timestamp, calendar_time) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            rules,
            epoch: Epoch(epoch),
            view,
            height,
            parent_digest,
            timestamp,
            calendar_time,
            request_digests: Vec::deserialize_reader(reader)?,
        })
    }
}

/// The fields of a [`BlockHeader`] that the outcomes of its requests depend on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockContext {
    /// See [`BlockHeader::rules`].
    pub rules: RulesVersion,
    /// See [`BlockHeader::timestamp`].
    pub timestamp: Timestamp,
    /// See [`BlockHeader::calendar_time`].
    pub calendar_time: Timestamp,
    /// Set for the block that the operators approve in a view reset.
    pub reset_number: Option<u32>,
}

/// The context of a new block whose two times agree.
impl From<Timestamp> for BlockContext {
    fn from(timestamp: Timestamp) -> Self {
        Self {
            rules: RulesVersion::CURRENT,
            timestamp,
            calendar_time: timestamp,
            reset_number: None,
        }
    }
}

/// A [`BlockHeader`] with its digest. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    header: Arc<BlockHeader>,
    contents_digest: Digest,
    digest: Digest,
}

impl Block {
    /// Computes the digest of `header`.
    pub fn new(header: BlockHeader) -> Self {
        let contents_digest = Digest::compute_encoded("heronfield/block", &header);
        let slot = Slot {
            view: header.view,
            height: header.height,
        };
        Self {
            contents_digest,
            digest: match header.rules {
                RulesVersion::V1 => contents_digest,
                _ => compute_link_digest(slot, header.parent_digest, contents_digest),
            },
            header: Arc::new(header),
        }
    }

    /// Returns the hash of the encoded header.
    pub fn get_contents_digest(&self) -> Digest {
        self.contents_digest
    }

    /// Returns the digest that identifies the block.
    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    /// Returns the identity of the block.
    pub fn get_ref(&self) -> BlockRef {
        BlockRef {
            view: self.view,
            height: self.height,
            digest: self.digest,
        }
    }

    /// Returns whether this block directly follows `parent`.
    pub fn is_child_of(&self, parent: &BlockRef) -> bool {
        self.parent_digest == parent.digest
            && self.height == parent.height.get_next()
            && self.view >= parent.view
    }
}

impl std::ops::Deref for Block {
    type Target = BlockHeader;

    fn deref(&self) -> &BlockHeader {
        &self.header
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.header.serialize(writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = BlockHeader::deserialize_reader(reader)?;
        let request_count = header.request_digests.len();
        if request_count > MAX_BLOCK_OPERATIONS {
            return Err(io::Error::other(format!(
                "request_count {request_count} exceeds {MAX_BLOCK_OPERATIONS}"
            )));
        }
        Ok(Self::new(header))
    }
}
