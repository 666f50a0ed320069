//! The state-transfer protocol.
//!
//! Every request but `Checkpoint` and `StoredSegments` names content that is the same on all honest replicas, whatever
//! checkpoint they are at, so any peer can answer and an answer outlives a change of target. Each
//! answer is verified against a hash from an earlier one:
//!
//! ```text
//! certificate ─► summary ─┬─► segment roots ─► page hashes ─► records ─► details
//!                         ├─► image manifest ─► image chunks
//!                         └─► id manifest ─► page digests of a partition ─► its pages
//! certificate ─► block ─► its ancestors, for an observer
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use heronfield_protocol::merkle::{FAN_OUT, MerklePath, compute_height};
use heronfield_protocol::{Digest, Epoch, Height, ImageRef};
use heronfield_state_files::history::Geometry;
use heronfield_state_files::ids::{PAGE_BYTES, PartitionName};

/// The largest encoding of a [`TransferMessage`].
pub const MAX_TRANSFER_MESSAGE_BYTES: usize = heronfield_state_files::image::MAX_MANIFEST_BYTES;
/// The most requests of the full size that a replica has outstanding at one peer.
pub const MAX_REQUESTS_IN_FLIGHT: usize = 24;
/// With this many small requests in place of each, a link of 380 ms carries 1,000 segments a second.
const MAX_REQUEST_FACTOR: u64 = 16;
/// The size of a segment whose halves are requests of the full size.
const FULL_REQUEST_SEGMENT_SIZE: u64 = 1 << 14;
/// The most pages in one [`TransferRequest::Records`].
pub const MAX_REQUEST_PAGES: usize = 128;
/// An answer with records may end at the first page boundary past this size.
pub const FULL_ANSWER_BYTES: usize = 1 << 20;
/// The pages in one [`IdRequest::Pages`], unless the partition ends before.
pub const ID_CHUNK_PAGE_COUNT: usize = FULL_ANSWER_BYTES / PAGE_BYTES;
/// 1,024 segment roots per answer.
const MAX_ROOT_GROUP_HEIGHT: usize = 5;

/// A [`TransferRequest::Checkpoint`] with this id asks for the peer's stored state. Release 0.4 answers with its newest
/// one, whereas it would close the connection on an unknown request.
pub const STORED_STATE_REQUEST_ID: u64 = u64::MAX - 1;

/// Returns how many requests count as one of the full size, because segments, image chunks and partitions are small.
pub fn get_request_factor(geometry: Geometry) -> usize {
    let factor = FULL_REQUEST_SEGMENT_SIZE / geometry.get_segment_size();
    factor.clamp(1, MAX_REQUEST_FACTOR) as usize
}

/// A message on the transfer connection between two replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TransferMessage {
    /// Asks for one piece of the state.
    Request {
        /// Chosen by the sender.
        request_id: u64,
        /// The piece.
        request: TransferRequest,
    },
    /// Answers a request.
    Response {
        /// The id of the request.
        request_id: u64,
        /// The piece, or `None` if the sender does not have it.
        payload: Option<Bytes>,
    },
}

/// A piece of the state. The order is the fetch priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TransferRequest {
    /// The peer's newest stable certificate with its summary, or with a reserved request id its stored one.
    Checkpoint,
    /// One subtree of sealed segment roots, with its path.
    SegmentRoots {
        /// The number of leaves in the tree of sealed roots.
        sealed_count: u64,
        /// The index of the subtree.
        group: u64,
    },
    /// The manifest of a base image.
    ImageManifest(ImageRef),
    /// One chunk of a base image.
    ImageChunk(ImageRef, u32),
    /// The concatenated page hashes of the start of a segment.
    PageHashes {
        /// The segment.
        number: u64,
        /// The number of its records to cover.
        record_count: u32,
    },
    /// Records of one segment.
    Records {
        /// The index of the first, at a page boundary.
        first_index: u64,
        /// The number of records.
        record_count: u32,
    },
    /// The ranges of segment numbers that the peer claims to store. The answer is only a hint.
    StoredSegments,
    /// A part of a details file, unverified. The sender's records have the hashes.
    Details {
        /// The segment.
        number: u64,
        /// The offset of the part.
        offset: u32,
        /// Its length, at most [`MAX_SPAN_BYTES`](heronfield_state_files::details::MAX_SPAN_BYTES).
        length: u32,
    },
    /// A piece of the id index.
    Ids(IdRequest),
    /// A recently executed block and its ancestors, with their requests, the newest first. The answer may end early.
    Blocks {
        /// The height of that block.
        height: Height,
        /// Its digest.
        digest: Digest,
        /// The height of the oldest needed ancestor.
        min_height: Height,
    },
    /// The proof that ends this epoch.
    EpochProof(Epoch),
}

/// A piece of the id index. Each names its hash, so a peer with other content refuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum IdRequest {
    /// A manifest.
    Manifest {
        /// The oldest retained segment of its state.
        end_segment: u64,
        /// The `ids_root` of its state.
        root: Digest,
    },
    /// The page digests of the partition with this name and digest.
    PageDigests(PartitionName, Digest),
    /// The pages of the chunk with this index, of the partition with this name and digest.
    Pages(PartitionName, Digest, u32),
}

impl TransferRequest {
    pub(crate) fn is_for_image(&self) -> bool {
        matches!(self, Self::ImageManifest(_) | Self::ImageChunk(..))
    }
}

/// The answer to [`TransferRequest::SegmentRoots`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct RootGroup {
    /// The leaves of the subtree.
    pub roots: Vec<Digest>,
    /// From the subtree to the summary's `sealed_root`.
    pub path: MerklePath,
}

impl RootGroup {
    /// Returns the height and the leaf count of a full group in a tree of `sealed_count` roots.
    pub fn get_dimensions(sealed_count: u64) -> (usize, u64) {
        let height = MAX_ROOT_GROUP_HEIGHT.min(compute_height(sealed_count));
        (height, (FAN_OUT as u64).pow(height as u32))
    }
}
