//! The id index: the ids of the records that have left the retention, in immutable files.
//!
//! The index is a function of the history. The expiry of a segment is one *step*, which
//!
//! 1. adds a *run* of level 0: one entry per id of the segment, sorted by the id's hash;
//! 2. at each level, writes one more *partition* of the run that merges four runs of the level below;
//! 3. drops the oldest *span*, the segments of one run of the top level, if it is old enough.
//!
//! So a step does a bounded amount of work, no file is ever rewritten, and no merge outlives a crash
//! unfinished. The summary's `ids_root` is the hash of the manifest, which has the digest of each
//! partition, which covers the digest of each of its pages.
//!
//! A partition has 2^20 entries by default. It is cut by count, so chosen ids cannot enlarge it. A span has
//! `id_span_segment_count` segments, and is dropped once its last record is `id_retention_us` older than the
//! expiring segment.
//!
//! Each id is written once for each of up to seven levels. A new id costs execution about 25 ns per run, and
//! one page read for about 0.2% of the ids per run. Seven days at 25,000 transfers/s have about 27 runs.

mod entry;
mod filter;
mod index;
mod manifest;
mod partition;
mod step;
mod store;

pub use entry::IdKey;
pub use index::IdIndex;
pub use manifest::{IdManifest, PartitionName, PartitionRef};
pub use partition::{PAGE_BYTES, Partition, PartitionError};
pub use step::{IdGeometry, SegmentIds};
pub use store::{BuildError, IdStore};
