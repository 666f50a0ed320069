//! The append-only history: segment files under one Merkle tree with a leaf per record.
//!
//! A segment file holds its records and nothing else. Memory holds one hash and one offset per
//! page, and one root per segment.

mod geometry;
mod page_hasher;
mod recent;
mod segment;
mod segment_index;
mod store;
mod writer;

pub use geometry::Geometry;
pub use page_hasher::PageHasher;
pub use recent::RecordBatch;
pub use segment::{Segment, SegmentTarget, complete_seal};
pub use segment_index::{SegmentIndex, compute_segment_root, skip_records};
pub use store::{HistoryStore, ReadError, read_verified_records};
pub use writer::HistoryWriter;
