//! A whole segment in memory.

use heronfield_protocol::Digest;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_storage::{AlignedBuffer, IoError};

use super::{Geometry, SegmentIndex};
use crate::directory::{Directory, StateFile};

/// The certified content of a segment.
#[derive(Clone, Copy, Debug)]
pub struct SegmentTarget {
    pub number: u64,
    /// Less than a full segment's only for the open one.
    pub record_count: u64,
    pub root: Digest,
}

/// Records with their index.
#[derive(Debug)]
pub struct Segment {
    pub bytes: AlignedBuffer,
    pub index: SegmentIndex,
}

impl Segment {
    /// Reads as many of the records of `target` as the file holds. They are not yet verified.
    pub fn read_file(
        directory: &Directory,
        geometry: Geometry,
        target: SegmentTarget,
    ) -> Result<Self, IoError> {
        Self::read_file_into(directory, geometry, target, AlignedBuffer::default())
    }

    /// Like [`Self::read_file`], reusing the memory of `bytes`.
    pub fn read_file_into(
        directory: &Directory,
        geometry: Geometry,
        target: SegmentTarget,
        mut bytes: AlignedBuffer,
    ) -> Result<Self, IoError> {
        let max_length = target.record_count * MAX_RECORD_BYTES as u64;
        directory.read_file(StateFile::Segment(target.number), max_length, &mut bytes)?;
        let index = SegmentIndex::scan(geometry, &bytes, target.record_count);
        bytes.set_length(index.get_byte_count());
        Ok(Self { bytes, index })
    }

    /// Returns whether these are exactly the records of `target`.
    pub fn matches(&self, target: SegmentTarget) -> bool {
        self.index.get_record_count() == target.record_count
            && self.index.compute_root() == target.root
    }
}
