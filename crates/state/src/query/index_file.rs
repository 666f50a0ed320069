//! The derived index file of a sealed segment: `page hashes ‖ page ends (u32) ‖ activity index`.
//!
//! The page table spares a full scan before a verified read of an archived segment. It is checked
//! against the segment's root, and the activity index has its own checksums. A missing or damaged
//! file is rebuilt from the segment.

use std::ops::Range;

use heronfield_ledger::build_activity_index;
use heronfield_protocol::Digest;

use crate::StateError;
use crate::directory::{Directory, StateFile};
use crate::history::{Geometry, SegmentIndex};

/// Writes the index file of segment `number` from its verified `records` and their `index`.
pub fn write_index_file(
    directory: &Directory,
    number: u64,
    index: &SegmentIndex,
    records: &[u8],
) -> Result<(), StateError> {
    let activity = build_activity_index(number, index.get_record_count(), records);
    let mut contents = index.encode_page_table();
    contents.extend(activity.map_err(heronfield_ledger::ApplyError::from)?);
    directory.replace_file(StateFile::Index(number), &contents)?;
    Ok(())
}

/// Reads the page table of segment `number`, if the file has one that hashes to `root`.
pub fn read_page_table(
    directory: &Directory,
    geometry: Geometry,
    number: u64,
    root: Digest,
) -> Option<SegmentIndex> {
    let range = 0..SegmentIndex::get_page_table_size(geometry);
    let bytes = directory.read_range(StateFile::Index(number), range).ok()?;
    SegmentIndex::decode_page_table(geometry, &bytes).filter(|index| index.compute_root() == root)
}

/// Returns where `range` of the activity index lies in the file.
pub fn locate_activity(geometry: Geometry, range: Range<usize>) -> Range<usize> {
    let offset = SegmentIndex::get_page_table_size(geometry);
    offset + range.start..offset + range.end
}
