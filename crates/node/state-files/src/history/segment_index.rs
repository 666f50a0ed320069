//! The hashes and offsets of one segment's pages.

use std::ops::Range;

use heronfield_protocol::Digest;
use heronfield_protocol::merkle::{compute_subtree_root, hash_leaves, hash_level};
use heronfield_protocol::record::{MAX_RECORD_BYTES, take_record};

use super::Geometry;

/// Records hashed per pass, so that their leaves stay in the CPU cache.
const BATCH_RECORD_COUNT: u64 = 4096;

/// The page hashes and page boundaries of consecutive records that start at a page boundary.
#[derive(Clone, Debug)]
pub struct SegmentIndex {
    geometry: Geometry,
    record_count: u64,
    /// The last page may be partial.
    page_hashes: Vec<Digest>,
    page_ends: Vec<u32>,
    /// The leaves of a partial last page.
    tail_leaves: Vec<Digest>,
}

impl SegmentIndex {
    /// Returns the index of no records.
    pub fn new(geometry: Geometry) -> Self {
        Self {
            geometry,
            record_count: 0,
            page_hashes: Vec::new(),
            page_ends: Vec::new(),
            tail_leaves: Vec::new(),
        }
    }

    /// Indexes up to `max_record_count` records of untrusted `bytes`, or as many as parse.
    pub fn scan_records(geometry: Geometry, mut bytes: &[u8], max_record_count: u64) -> Self {
        let mut index = Self::new(geometry);
        let page_count = max_record_count.div_ceil(geometry.get_page_size()) as usize;
        index.page_hashes.reserve_exact(page_count);
        index.page_ends.reserve_exact(page_count);
        index.append_records(&mut bytes, max_record_count);
        index
    }

    /// Moves records from `input` into the index until it has `max_record_count` or none parses.
    pub fn append_records(&mut self, input: &mut &[u8], max_record_count: u64) {
        while self.record_count < max_record_count {
            let batch_end = max_record_count.min(self.record_count + BATCH_RECORD_COUNT);
            self.append_batch(input, batch_end);
            if self.record_count < batch_end {
                break;
            }
        }
    }

    fn append_batch(&mut self, input: &mut &[u8], batch_end: u64) {
        let page_size = self.geometry.get_page_size();
        let mut byte_count = self.get_byte_count() as u32;
        let full_page_count = (self.record_count / page_size) as usize;
        self.page_hashes.truncate(full_page_count);
        self.page_ends.truncate(full_page_count);

        let mut nodes = std::mem::take(&mut self.tail_leaves);
        let records = std::iter::from_fn(|| {
            if self.record_count == batch_end {
                return None;
            }
            let record = take_record(input).ok()?;
            byte_count += record.len() as u32;
            self.record_count += 1;
            if self.record_count & (page_size - 1) == 0 {
                self.page_ends.push(byte_count);
            }
            Some(record)
        });
        hash_leaves(records, &mut nodes);

        let tail_length = (self.record_count % page_size) as usize;
        if tail_length > 0 {
            self.tail_leaves = nodes[nodes.len() - tail_length..].to_vec();
            self.page_ends.push(byte_count);
        }
        for _ in 0..self.geometry.page_height {
            nodes = hash_level(&nodes);
        }
        self.page_hashes.extend(nodes);
    }

    /// Returns the number of records.
    pub fn get_record_count(&self) -> u64 {
        self.record_count
    }

    /// Returns the total size of the records.
    pub fn get_byte_count(&self) -> usize {
        self.page_ends.last().map_or(0, |&end| end as usize)
    }

    /// Returns whether the segment is full.
    pub fn is_sealed(&self) -> bool {
        self.record_count == self.geometry.get_segment_size()
    }

    /// Returns the hash of each page.
    pub fn get_page_hashes(&self) -> &[Digest] {
        &self.page_hashes
    }

    /// Returns the bytes that `pages`, which must exist, occupy.
    pub fn get_byte_range(&self, pages: Range<usize>) -> Range<usize> {
        let get_start = |page: usize| page.checked_sub(1).map_or(0, |last| self.page_ends[last]);
        get_start(pages.start) as usize..get_start(pages.end) as usize
    }

    /// Returns the index of a sealed segment whose pages end at `page_ends`.
    pub fn from_pages(geometry: Geometry, page_hashes: Vec<Digest>, page_ends: Vec<u32>) -> Self {
        Self {
            record_count: geometry.get_segment_size(),
            page_hashes,
            page_ends,
            ..Self::new(geometry)
        }
    }

    /// Returns the size of a sealed segment's page table.
    pub fn get_page_table_size(geometry: Geometry) -> usize {
        geometry.get_page_count() * (size_of::<Digest>() + size_of::<u32>())
    }

    /// Returns the page hashes followed by the page ends.
    pub fn encode_page_table(&self) -> Vec<u8> {
        let ends = self.page_ends.iter().flat_map(|end| end.to_le_bytes());
        self.page_hashes
            .iter()
            .flat_map(|hash| hash.0)
            .chain(ends)
            .collect()
    }

    /// Decodes the untrusted page table of a sealed segment.
    pub fn decode_page_table(geometry: Geometry, bytes: &[u8]) -> Option<Self> {
        let (hashes, ends) =
            bytes.split_at_checked(geometry.get_page_count() * size_of::<Digest>())?;
        let hashes = hashes.as_chunks().0.iter().copied().map(Digest);
        let ends = ends.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        let index = Self::from_pages(geometry, hashes.collect(), ends.collect());
        let max_byte_count = index.record_count as usize * MAX_RECORD_BYTES;
        (index.page_ends.len() == index.page_hashes.len()
            && index.page_ends.is_sorted()
            && index.get_byte_count() <= max_byte_count)
            .then_some(index)
    }

    /// Returns the root of the segment.
    pub fn compute_root(&self) -> Digest {
        compute_segment_root(self.geometry, &self.page_hashes)
    }
}

/// Returns the root of the segment whose pages have `page_hashes`.
pub fn compute_segment_root(geometry: Geometry, page_hashes: &[Digest]) -> Digest {
    compute_subtree_root(page_hashes, geometry.segment_height - geometry.page_height)
}

/// Returns what follows the first `record_count` records of `bytes`.
pub fn skip_records(mut bytes: &[u8], record_count: u64) -> &[u8] {
    for _ in 0..record_count {
        if take_record(&mut bytes).is_err() {
            return &[];
        }
    }
    bytes
}
