//! How record indexes map to segments and pages.

use std::ops::Range;

use heronfield_protocol::Parameters;
use heronfield_protocol::merkle::{FAN_OUT, compute_height};
use heronfield_storage::MAX_CONCURRENT_SYNC_COUNT;

/// 64 records, about 6 kB: the cost of one verified read against 36 bytes of memory.
const MAX_PAGE_HEIGHT: usize = 3;

/// The sizes of a segment and of a page, both complete Merkle subtrees.
///
/// A page is the lowest level whose hashes stay in memory, and so the unit of a verified read.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    /// The levels between a record and its page.
    pub page_height: usize,
    /// The levels between a record and its segment.
    pub segment_height: usize,
}

impl Geometry {
    /// Derives the geometry from validated `parameters`.
    pub fn new(parameters: &Parameters) -> Self {
        let segment_height = compute_height(parameters.segment_record_count);
        Self {
            page_height: MAX_PAGE_HEIGHT.min(segment_height / 2),
            segment_height,
        }
    }

    /// Returns the number of records in a full page.
    pub fn get_page_size(self) -> u64 {
        (FAN_OUT as u64).pow(self.page_height as u32)
    }

    /// Returns the number of records in a sealed segment.
    pub fn get_segment_size(self) -> u64 {
        (FAN_OUT as u64).pow(self.segment_height as u32)
    }

    /// Returns how many segments share a sync or a round trip: together they have at most the records of one
    /// segment of the default size.
    pub fn get_batch_segment_count(self) -> usize {
        let count = Parameters::default().segment_record_count / self.get_segment_size();
        (count as usize).clamp(1, MAX_CONCURRENT_SYNC_COUNT)
    }

    /// Returns the number of pages in a sealed segment.
    pub fn get_page_count(self) -> usize {
        (self.get_segment_size() / self.get_page_size()) as usize
    }

    /// Returns the number of the segment that holds `record_index`. For a record count, that is the
    /// number of sealed segments.
    pub fn get_segment_number(self, record_index: u64) -> u64 {
        record_index / self.get_segment_size()
    }

    /// Returns the offset of `record_index` within its segment, in records.
    pub fn get_record_offset(self, record_index: u64) -> u64 {
        record_index % self.get_segment_size()
    }

    /// Returns the indexes that segment `number` holds in a history of `record_count` records.
    pub fn get_record_range(self, number: u64, record_count: u64) -> Range<u64> {
        let start = number * self.get_segment_size();
        start..record_count.clamp(start, start + self.get_segment_size())
    }
}
