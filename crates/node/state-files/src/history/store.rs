//! Verified reads of the history, shared by all stages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::HistoryReader;
use heronfield_protocol::{BankId, Digest, OperationId};
use parking_lot::{Mutex, RwLock};

use super::recent::{RecentRecords, RecordBatch};
use super::segment_index::skip_records;
use super::{Geometry, SegmentIndex};
use crate::directory::{Directory, LastFile, StateFile};
use crate::spare_files::SpareFiles;

/// About two seconds of history at the highest rate.
const MAX_SPARE_SEGMENT_COUNT: usize = 16;

/// Why records cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The replica has not verified or written these records, or no longer stores them.
    #[error("the records are not in segment {0} of this replica")]
    Missing(u64),
    /// The file cannot be read or does not match the hashes in memory.
    #[error("segment {0} is damaged")]
    Damaged(u64),
    /// A [transient](heronfield_storage::IoError::is_transient) error has prevented the read.
    #[error("segment {0} is temporarily unreadable")]
    Unavailable(u64),
}

/// The hashes of every verified segment, and the newest records.
///
/// No lock is held during I/O or hashing.
#[derive(Debug)]
pub struct HistoryStore {
    geometry: Geometry,
    directory: Directory,
    /// The roots of all sealed segments since genesis, archived ones included.
    sealed_roots: RwLock<Vec<Digest>>,
    segments: RwLock<BTreeMap<u64, Arc<SegmentIndex>>>,
    recent: Mutex<RecentRecords>,
    /// The files that new segments overwrite.
    pub spare_files: SpareFiles,
}

impl HistoryStore {
    /// Returns a store with no verified segment.
    pub fn new(geometry: Geometry, directory: Directory) -> Self {
        Self {
            geometry,
            directory,
            sealed_roots: RwLock::default(),
            segments: RwLock::default(),
            recent: Mutex::default(),
            spare_files: SpareFiles::new(MAX_SPARE_SEGMENT_COUNT),
        }
    }

    /// Returns the roots of the sealed segments in `numbers`, if all are known.
    pub fn get_sealed_roots(&self, numbers: Range<usize>) -> Option<Vec<Digest>> {
        self.sealed_roots.read().get(numbers).map(<[_]>::to_vec)
    }

    /// Returns the known roots from segment `first_number` on.
    pub fn get_sealed_roots_from(&self, first_number: usize) -> Vec<Digest> {
        let sealed_roots = self.sealed_roots.read();
        sealed_roots
            .get(first_number..)
            .unwrap_or_default()
            .to_vec()
    }

    /// Replaces the roots from segment `first_number` on.
    pub fn set_sealed_roots(&self, first_number: usize, roots: &[Digest]) {
        let mut sealed_roots = self.sealed_roots.write();
        sealed_roots.truncate(first_number);
        sealed_roots.extend_from_slice(roots);
    }

    /// Returns the index of segment `number`, if it is verified.
    pub fn get_segment(&self, number: u64) -> Option<Arc<SegmentIndex>> {
        self.segments.read().get(&number).cloned()
    }

    /// Returns the index of segment `number`, if it has at least `record_count` verified records.
    pub fn get_covering_segment(
        &self,
        number: u64,
        record_count: u64,
    ) -> Result<Arc<SegmentIndex>, ReadError> {
        let index = self.get_segment(number);
        let index = index.filter(|index| record_count <= index.get_record_count());
        index.ok_or(ReadError::Missing(number))
    }

    /// Returns the page hashes that segment `number` had when it held `record_count` records.
    pub fn read_page_hashes(
        &self,
        number: u64,
        record_count: u64,
    ) -> Result<Vec<Digest>, ReadError> {
        let geometry = self.geometry;
        let index = self.get_covering_segment(number, record_count)?;
        let full_page_count = (record_count / geometry.get_page_size()) as usize;
        let mut hashes = index.get_page_hashes()[..full_page_count].to_vec();
        let tail_count = record_count % geometry.get_page_size();
        if tail_count > 0 {
            let end = number * geometry.get_segment_size() + record_count;
            let tail = self.read_records(end - tail_count..end)?;
            hashes
                .extend(SegmentIndex::scan_records(geometry, &tail, tail_count).get_page_hashes());
        }
        Ok(hashes)
    }

    /// Returns the number of the first verified segment at or after `number`.
    pub fn find_segment(&self, number: u64) -> Option<u64> {
        let segments = self.segments.read();
        segments.range(number..).next().map(|(&number, _)| number)
    }

    /// Declares that the file of segment `number` holds the records of `index`.
    pub fn publish_segment(&self, number: u64, index: Arc<SegmentIndex>) {
        self.segments.write().insert(number, index);
    }

    /// Forgets the segments for which `should_remove` returns true.
    pub fn remove_segments(&self, should_remove: impl Fn(u64) -> bool) {
        let mut segments = self.segments.write();
        segments.retain(|&number, _| !should_remove(number));
    }

    /// Makes newly executed `records`, which start at `first_index`, readable before they are written.
    pub fn push_recent(&self, first_index: u64, records: Bytes) {
        self.recent.lock().push_batch(first_index, records);
    }

    /// Drops written records, those before `written_count`, beyond `max_bytes`.
    pub fn trim_recent(&self, written_count: u64, max_bytes: u64) {
        // The batches are freed after the lock is released.
        let _batches = self.recent.lock().remove_batches(written_count, max_bytes);
    }

    /// Returns the index from which all executed records are in memory.
    pub fn get_first_cached_index(&self) -> u64 {
        self.recent.lock().get_first_index().unwrap_or(u64::MAX)
    }

    /// Drops all recent records.
    pub fn clear_recent(&self) {
        *self.recent.lock() = RecentRecords::default();
    }

    /// Returns a batch that holds the first record of `indexes`: its block if that is in memory, or
    /// else the written pages of its segment that overlap `indexes`.
    pub fn get_batch(&self, indexes: Range<u64>) -> Result<Arc<RecordBatch>, ReadError> {
        let recent = self.recent.lock().find_batch(indexes.start);
        if let Some(batch) = recent.filter(|batch| indexes.start < batch.get_end_index()) {
            return Ok(batch);
        }
        let (geometry, page_size) = (self.geometry, self.geometry.get_page_size());
        let number = geometry.get_segment_number(indexes.start);
        let offset = geometry.get_record_offset(indexes.start);
        let index = self.get_covering_segment(number, offset + 1)?;
        let written_end = indexes.start - offset + index.get_record_count();
        let start = indexes.start - offset % page_size;
        let end = written_end.min(indexes.end.next_multiple_of(page_size));
        let bytes = read_verified_records(&self.directory, geometry, &index, start..end)?;
        Ok(RecordBatch::new(start, bytes))
    }

    /// Like [`Self::read_records`], but also for records that are executed and not yet written.
    pub fn read_executed_records(&self, mut indexes: Range<u64>) -> Result<Bytes, ReadError> {
        let mut bytes = Vec::new();
        while !indexes.is_empty() {
            let batch = self.get_batch(indexes.clone())?;
            let end = indexes.end.min(batch.get_end_index());
            bytes.extend_from_slice(
                batch
                    .get_records(indexes.start..end)
                    .expect("the batch has its start"),
            );
            indexes.start = end;
        }
        Ok(bytes.into())
    }

    /// Reads and verifies the records at `indexes`, which must lie in one segment.
    pub fn read_records(&self, indexes: Range<u64>) -> Result<Bytes, ReadError> {
        self.read_next_records(&mut LastFile::default(), indexes)
    }

    /// Like [`Self::read_records`], for a series of reads that share `last_file`.
    pub fn read_next_records(
        &self,
        last_file: &mut LastFile,
        indexes: Range<u64>,
    ) -> Result<Bytes, ReadError> {
        let number = self.geometry.get_segment_number(indexes.start);
        let index = self.get_segment(number).ok_or(ReadError::Missing(number))?;
        read_next_verified_records(&self.directory, last_file, self.geometry, &index, indexes)
    }
}

/// For a prefill, which uses no id twice and so needs no id index.
impl HistoryReader for HistoryStore {
    type Error = ReadError;

    fn get_first_id_index(&self) -> Option<u64> {
        Some(0)
    }

    fn filter_expired_ids(&self, _ids: &[(BankId, OperationId)]) -> Vec<usize> {
        Vec::new()
    }

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), ReadError> {
        output.extend_from_slice(&self.read_executed_records(record_index..record_index + 1)?);
        Ok(())
    }
}

/// Reads the records at `indexes` from their segment in `directory`, and verifies them by `index`.
pub fn read_verified_records(
    directory: &Directory,
    geometry: Geometry,
    index: &SegmentIndex,
    indexes: Range<u64>,
) -> Result<Bytes, ReadError> {
    read_next_verified_records(
        directory,
        &mut LastFile::default(),
        geometry,
        index,
        indexes,
    )
}

fn read_next_verified_records(
    directory: &Directory,
    last_file: &mut LastFile,
    geometry: Geometry,
    index: &SegmentIndex,
    indexes: Range<u64>,
) -> Result<Bytes, ReadError> {
    let number = geometry.get_segment_number(indexes.start);
    let start = geometry.get_record_offset(indexes.start);
    let end = start.saturating_add(indexes.end.saturating_sub(indexes.start));
    if end > index.get_record_count() || start == end {
        return Err(ReadError::Missing(number));
    }
    let page_size = geometry.get_page_size();
    let pages = (start / page_size) as usize..end.div_ceil(page_size) as usize;
    let bytes = directory
        .read_next_range(
            last_file,
            StateFile::Segment(number),
            index.get_byte_range(pages.clone()),
        )
        .inspect_err(|error| tracing::warn!(%error, "cannot read history"))
        .map_err(|error| match error.is_transient() {
            true => ReadError::Unavailable(number),
            false => ReadError::Damaged(number),
        })?;
    let scanned = SegmentIndex::scan_records(geometry, &bytes, pages.len() as u64 * page_size);
    if *scanned.get_page_hashes() != index.get_page_hashes()[pages.clone()] {
        return Err(ReadError::Damaged(number));
    }
    let get_offset = |record_offset: u64| {
        let page = (record_offset / page_size) as usize - pages.start;
        let rest = &bytes[scanned.get_byte_range(page..page).start..];
        bytes.len() - skip_records(rest, record_offset % page_size).len()
    };
    let range = get_offset(start)..get_offset(end);
    Ok(bytes.slice(range))
}
