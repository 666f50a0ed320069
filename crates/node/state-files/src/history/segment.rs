//! A whole segment in memory.

use heronfield_protocol::Digest;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_storage::{AlignedBuffer, IoError};

use super::{Geometry, SegmentIndex};
use crate::directory::{Directory, StateFile};
use crate::sync_batch::UnsyncedFile;

/// The certified content of a segment.
#[derive(Clone, Copy, Debug)]
pub struct SegmentTarget {
    /// The number of the segment.
    pub number: u64,
    /// Less than a full segment's only for the open one.
    pub record_count: u64,
    /// The Merkle root of those records.
    pub root: Digest,
}

impl SegmentTarget {
    /// Reads the file of this segment into `bytes`, up to the largest size that it can have.
    pub fn read_bytes(
        self,
        directory: &Directory,
        bytes: &mut AlignedBuffer,
    ) -> Result<(), IoError> {
        directory.read_file(
            StateFile::Segment(self.number),
            self.get_max_length(),
            bytes,
        )
    }

    /// Returns the most bytes that the records can have.
    pub fn get_max_length(self) -> u64 {
        self.record_count * MAX_RECORD_BYTES as u64
    }
}

/// Records with their index.
#[derive(Debug)]
pub struct Segment {
    /// The encoded records.
    pub bytes: AlignedBuffer,
    /// The page table of `bytes`.
    pub index: SegmentIndex,
}

impl Segment {
    /// Reads as many of the records of `target` as the file holds. They are not yet verified.
    pub fn read_file(
        directory: &Directory,
        geometry: Geometry,
        target: SegmentTarget,
    ) -> Result<Self, IoError> {
        let mut bytes = AlignedBuffer::default();
        target.read_bytes(directory, &mut bytes)?;
        Ok(Self::scan_bytes(geometry, target, bytes))
    }

    /// Indexes as many of the records of `target` as `bytes` hold, and drops the rest of `bytes`.
    pub fn scan_bytes(geometry: Geometry, target: SegmentTarget, mut bytes: AlignedBuffer) -> Self {
        let index = SegmentIndex::scan_records(geometry, &bytes, target.record_count);
        bytes.set_length(index.get_byte_count());
        Self { bytes, index }
    }

    /// Returns whether these are exactly the records of `target`.
    pub fn matches_target(&self, target: SegmentTarget) -> bool {
        self.index.get_record_count() == target.record_count
            && self.index.compute_root() == target.root
    }
}

/// A killed process may have left a full segment unsynced, or with the padding of its last write.
/// The seal is complete once the result is [committed](Directory::commit_files).
pub fn complete_seal(
    directory: &Directory,
    number: u64,
    segment: &Segment,
) -> Result<UnsyncedFile, IoError> {
    let name = StateFile::Segment(number);
    match directory.open_file(name)? {
        Some(file) if file.get_length()? == segment.bytes.len() as u64 => {
            Ok(UnsyncedFile::new_in_place(file))
        }
        _ => directory.write_replacement(name, &segment.bytes),
    }
}
