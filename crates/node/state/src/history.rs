//! The append-only history: segment files under one Merkle tree with a leaf per record.
//!
//! A segment file holds its records and nothing else. Memory holds one hash and one offset per
//! page, and one root per segment.

mod block_reader;
mod geometry;
mod recent;
mod segment;
mod segment_index;
mod store;
mod writer;

pub use block_reader::{BatchMap, BlockReader};
pub use geometry::Geometry;
pub use segment::{Segment, SegmentTarget};
pub use segment_index::{SegmentIndex, compute_segment_root, skip_records};
pub use store::{HistoryStore, ReadError, read_verified_records};
pub use writer::HistoryWriter;
