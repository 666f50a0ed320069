//! Hashes a segment that arrives in chunks of any size.

use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::{Digest, Parameters};

use super::{Geometry, SegmentIndex};

/// Computes the page hashes of a segment. It keeps no more than one incomplete record.
#[derive(Debug)]
pub struct PageHasher {
    geometry: Geometry,
    index: SegmentIndex,
    unparsed_bytes: Vec<u8>,
}

impl PageHasher {
    /// Starts before the first record.
    pub fn new(parameters: &Parameters) -> Self {
        Self::from_geometry(Geometry::new(parameters))
    }

    /// Like [`Self::new`], for the segments of `geometry`.
    pub fn from_geometry(geometry: Geometry) -> Self {
        Self {
            geometry,
            index: SegmentIndex::new(geometry),
            unparsed_bytes: Vec::new(),
        }
    }

    /// Appends `chunk`, and returns whether the bytes so far can be the prefix of a segment.
    pub fn append_chunk(&mut self, chunk: &[u8]) -> bool {
        self.unparsed_bytes.extend_from_slice(chunk);
        let mut input = &self.unparsed_bytes[..];
        self.index
            .append_records(&mut input, self.geometry.get_segment_size());
        self.unparsed_bytes = input.to_vec();
        self.unparsed_bytes.is_empty()
            || (!self.index.is_sealed() && self.unparsed_bytes.len() <= MAX_RECORD_BYTES)
    }

    /// Returns the root of the segment, if it is complete.
    pub fn compute_root(&self) -> Option<Digest> {
        self.index.is_sealed().then(|| self.index.compute_root())
    }

    /// Returns the hashes of the complete pages.
    pub fn get_page_hashes(&self) -> &[Digest] {
        let page_count = self.index.get_record_count() / self.geometry.get_page_size();
        &self.index.get_page_hashes()[..page_count as usize]
    }
}
