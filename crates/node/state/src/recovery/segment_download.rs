//! Fetches the pages of a segment that are missing or wrong.
//!
//! A segment is assembled in memory and replaces its file as a whole, so a file never holds a
//! mixture that recovery from a crash would have to resolve.

use std::ops::Range;

use bytes::Bytes;
use heronfield_protocol::Digest;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{
    Geometry, Segment, SegmentIndex, SegmentTarget, compute_segment_root,
};
use heronfield_state_files::sync_batch::UnsyncedFile;
use heronfield_storage::{AlignedBuffer, IoError};

use crate::TransferRequest;
use crate::message::{FULL_ANSWER_BYTES, MAX_REQUEST_PAGES};

/// Small segments are still split into this many requests, so that several peers share the work.
const MIN_REQUESTS_PER_SEGMENT: usize = 2;

/// Returns whether one answer has all records of any segment.
pub fn fits_one_answer(geometry: Geometry) -> bool {
    geometry.get_segment_size() as usize * MAX_RECORD_BYTES <= FULL_ANSWER_BYTES
}

/// The download of one segment.
#[derive(Debug)]
pub struct SegmentDownload {
    geometry: Geometry,
    pub target: SegmentTarget,
    /// The local file, until the page hashes show which of its pages are right.
    local: Option<Segment>,
    page_hashes: Vec<Digest>,
    pages: Vec<Option<Bytes>>,
    missing_count: usize,
    /// Every missing page before this one has been requested.
    next_page: usize,
    byte_count: usize,
    needs_whole_request: bool,
}

impl SegmentDownload {
    /// Starts from the `local` file, which does not match `target`.
    pub fn new(geometry: Geometry, target: SegmentTarget, local: Segment) -> Self {
        Self {
            geometry,
            target,
            local: Some(local),
            page_hashes: Vec::new(),
            pages: Vec::new(),
            missing_count: target.record_count.div_ceil(geometry.get_page_size()) as usize,
            next_page: 0,
            byte_count: 0,
            needs_whole_request: false,
        }
    }

    /// Returns the request whose answer goes to [`Self::add_page_hashes`]. With `prefers_one_request`, a small
    /// segment that has no local page needs none: [`Self::take_request`] asks for all of it, which saves a round trip.
    pub fn take_first_request(&mut self, prefers_one_request: bool) -> Option<TransferRequest> {
        let has_local_pages = self
            .local
            .as_ref()
            .is_some_and(|local| !local.bytes.is_empty());
        self.needs_whole_request =
            prefers_one_request && !has_local_pages && fits_one_answer(self.geometry);
        (!self.needs_whole_request).then_some(TransferRequest::PageHashes {
            number: self.target.number,
            record_count: self.target.record_count as u32,
        })
    }

    /// If `payload` holds the page hashes, keeps the local pages that match and returns true.
    pub fn add_page_hashes(&mut self, payload: &[u8]) -> bool {
        self.set_page_hashes(payload.as_chunks().0.iter().copied().map(Digest).collect())
    }

    fn set_page_hashes(&mut self, hashes: Vec<Digest>) -> bool {
        if hashes.len() != self.missing_count
            || compute_segment_root(self.geometry, &hashes) != self.target.root
        {
            return false;
        }
        self.pages = vec![None; hashes.len()];
        self.page_hashes = hashes;
        let Segment { bytes, index } = self.local.take().expect("page hashes arrive once");
        let bytes = Bytes::from_owner(bytes);
        for (page, hash) in index.get_page_hashes().iter().enumerate() {
            if *hash == self.page_hashes[page] {
                self.set_page(page, bytes.slice(index.get_byte_range(page..page + 1)));
            }
        }
        true
    }

    /// Returns the request for the next run of missing pages.
    pub fn take_request(&mut self) -> Option<TransferRequest> {
        let base = self.target.number * self.geometry.get_segment_size();
        if std::mem::take(&mut self.needs_whole_request) {
            return Some(build_request(base..base + self.target.record_count));
        }
        let max_count = MAX_REQUEST_PAGES.min(self.pages.len().div_ceil(MIN_REQUESTS_PER_SEGMENT));
        let start = (self.next_page..self.pages.len()).find(|&page| self.pages[page].is_none())?;
        let run = self.pages[start..].iter().take(max_count);
        self.next_page = start + run.take_while(|page| page.is_none()).count();
        let page_size = self.geometry.get_page_size();
        let end = self
            .target
            .record_count
            .min(self.next_page as u64 * page_size);
        Some(build_request(base + start as u64 * page_size..base + end))
    }

    /// Verifies and keeps the answer to a request for the records at `indexes`. `index` is the
    /// scan of at most that many records of `payload`.
    ///
    /// Returns the request for the rest of a partial answer, or an error for an invalid one.
    pub fn add_records(
        &mut self,
        indexes: Range<u64>,
        payload: &Bytes,
        index: &SegmentIndex,
    ) -> Result<Option<TransferRequest>, InvalidAnswer> {
        let page_size = self.geometry.get_page_size();
        let first_page = (self.geometry.get_record_offset(indexes.start) / page_size) as usize;
        let rest = indexes.start + index.get_record_count()..indexes.end;
        // The answer to a request for the whole segment supplies the page hashes too.
        if index.get_byte_count() != payload.len()
            || (self.local.is_some()
                && !(rest.is_empty() && self.set_page_hashes(index.get_page_hashes().to_vec())))
        {
            return Err(InvalidAnswer);
        }
        if !self.page_hashes[first_page..].starts_with(index.get_page_hashes())
            || !(rest.is_empty() || payload.len() >= FULL_ANSWER_BYTES)
        {
            return Err(InvalidAnswer);
        }
        for page in 0..index.get_page_hashes().len() {
            let bytes = payload.slice(index.get_byte_range(page..page + 1));
            self.set_page(first_page + page, bytes);
        }
        Ok((!rest.is_empty()).then(|| build_request(rest)))
    }

    fn set_page(&mut self, page: usize, bytes: Bytes) {
        self.missing_count -= 1;
        self.byte_count += bytes.len();
        self.pages[page] = Some(bytes);
    }

    /// Returns the size of the pages held.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether every page is there.
    pub fn is_complete(&self) -> bool {
        self.missing_count == 0
    }

    /// Returns whether the complete download starts with the records of `prefix`.
    pub fn starts_with(&self, prefix: SegmentTarget) -> bool {
        Segment::scan_bytes(
            self.geometry,
            prefix,
            self.join_pages(AlignedBuffer::default()),
        )
        .matches_target(prefix)
    }

    fn join_pages(&self, mut bytes: AlignedBuffer) -> AlignedBuffer {
        bytes.set_length(self.byte_count);
        let mut offset = 0;
        for page in self.pages.iter().flatten() {
            bytes[offset..offset + page.len()].copy_from_slice(page);
            offset += page.len();
        }
        bytes
    }

    /// Joins the pages in `bytes`. A sealed segment is written, and replaces its file once that is committed. The
    /// open one is left to its writer.
    pub fn finish_download(
        self,
        directory: &Directory,
        buffer: AlignedBuffer,
    ) -> Result<(Segment, Option<UnsyncedFile>), IoError> {
        let bytes = self.join_pages(buffer);
        let page_ends = Vec::from_iter(self.pages.iter().flatten().scan(0, |end, page| {
            *end += page.len() as u32;
            Some(*end)
        }));
        if self.target.record_count < self.geometry.get_segment_size() {
            return Ok((Segment::scan_bytes(self.geometry, self.target, bytes), None));
        }
        let file = directory.write_replacement(StateFile::Segment(self.target.number), &bytes)?;
        let index = SegmentIndex::from_pages(self.geometry, self.page_hashes, page_ends);
        Ok((Segment { bytes, index }, Some(file)))
    }
}

/// An answer that does not match its certified hashes.
#[derive(Debug)]
pub struct InvalidAnswer;

fn build_request(indexes: Range<u64>) -> TransferRequest {
    TransferRequest::Records {
        first_index: indexes.start,
        record_count: (indexes.end - indexes.start) as u32,
    }
}
