//! Hashes and verifies a sealed segment that arrives in chunks of any size.

use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::{Digest, Parameters};

use super::StoredState;
use crate::history::{Geometry, SegmentIndex, compute_segment_root};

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

    fn from_geometry(geometry: Geometry) -> Self {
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
    pub(crate) fn compute_root(&self) -> Option<Digest> {
        self.index.is_sealed().then(|| self.index.compute_root())
    }

    /// Returns the hashes of the complete pages.
    pub fn get_page_hashes(&self) -> &[Digest] {
        let page_count = self.index.get_record_count() / self.geometry.get_page_size();
        &self.index.get_page_hashes()[..page_count as usize]
    }
}

impl StoredState {
    /// Like [`Self::collect_segment`], for a source that has no page hashes.
    ///
    /// It holds at most `max_unverified_bytes` and one chunk of unverified data. A longer segment is
    /// hashed first, and collected from a second call of `open_chunks`.
    pub fn hash_and_collect_segment<E, I: IntoIterator<Item = Result<Vec<u8>, E>>>(
        &self,
        number: u64,
        max_unverified_bytes: usize,
        mut open_chunks: impl FnMut() -> Result<I, E>,
    ) -> Result<Option<Vec<u8>>, E> {
        let (mut hasher, mut contents) =
            (PageHasher::from_geometry(self.geometry), Some(Vec::new()));
        for chunk in open_chunks()? {
            let chunk = chunk?;
            if !hasher.append_chunk(&chunk) {
                return Ok(None);
            }
            contents.take_if(|contents| contents.len() + chunk.len() > max_unverified_bytes);
            if let Some(contents) = &mut contents {
                contents.extend(chunk);
            }
        }
        if !hasher.index.is_sealed()
            || self.sealed_roots.get(number as usize) != Some(&hasher.index.compute_root())
        {
            return Ok(None);
        }
        match contents {
            None => self.collect_segment(number, hasher.get_page_hashes(), open_chunks()?),
            contents => Ok(contents),
        }
    }

    /// Concatenates `chunks`, and returns them if they are exactly the sealed segment `number`.
    ///
    /// Neither they nor `page_hashes` are trusted. It stops at the first chunk that completes a
    /// wrong page, so it holds at most one chunk and one page beyond the verified records.
    pub fn collect_segment<E>(
        &self,
        number: u64,
        page_hashes: &[Digest],
        chunks: impl IntoIterator<Item = Result<Vec<u8>, E>>,
    ) -> Result<Option<Vec<u8>>, E> {
        if page_hashes.len() != self.geometry.get_page_count()
            || self.sealed_roots.get(number as usize)
                != Some(&compute_segment_root(self.geometry, page_hashes))
        {
            return Ok(None);
        }
        let (mut hasher, mut contents) = (PageHasher::from_geometry(self.geometry), Vec::new());
        for chunk in chunks {
            let chunk = chunk?;
            if !hasher.append_chunk(&chunk) || !page_hashes.starts_with(hasher.get_page_hashes()) {
                return Ok(None);
            }
            contents.extend(chunk);
        }
        Ok(hasher.index.is_sealed().then_some(contents))
    }
}
