//! What execution needs to know about the retained history, derived from its records.
//!
//! The id index maps `(bank, id)` to the low 32 bits of a record index. It answers with
//! *candidates*: it never misses a retained write, and about one probe in 50,000 names a record
//! with another id, so the caller confirms against the record. Expiry only moves
//! `first_retained_index`; probes filter by it, and dead entries go at their shard's next rebuild.

mod segments;

use std::ops::Range;

use heronfield_protocol::prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::record::{RecordHeader, take_record};
use heronfield_protocol::{BankId, FormatError, OperationId, Parameters};
use parking_lot::Mutex;
pub use segments::CoverageError;
pub(crate) use segments::SegmentSummaries;

use crate::counting_sort::sort_by_small_key;
use crate::hash_seed::{HashSeed, IdHasher};
use crate::tag_table::{DenseTable, KeyHash};

/// The most records that 32-bit entries can tell from expired ones. Retention never exceeds it.
pub(crate) const MAX_RETAINED_RECORD_COUNT: u64 = (1 << 31) - (1 << 24);
/// The record size from which the number of shards is estimated.
const TYPICAL_RECORD_BYTES: u64 = 80;

/// The id index and the segment summaries of the retained history.
pub struct HistoryIndex {
    pub(crate) seed: HashSeed,
    hasher: IdHasher,
    first_retained_index: u64,
    /// The locks serve [`Self::add_records`]. The executor has exclusive access and takes none.
    shards: Box<[Mutex<DenseTable>]>,
    summaries: Mutex<SegmentSummaries>,
}

impl HistoryIndex {
    /// Creates an empty index with room for the records in `retained_indexes`.
    ///
    /// The range may be an estimate, but must not start after the first retained record.
    pub fn new(parameters: &Parameters, seed: HashSeed, retained_indexes: Range<u64>) -> Self {
        let record_count = retained_indexes.end.saturating_sub(retained_indexes.start);
        let shards = DenseTable::build_shards(
            record_count.min(MAX_RETAINED_RECORD_COUNT),
            parameters.retention_bytes / TYPICAL_RECORD_BYTES,
        );
        Self {
            seed,
            hasher: seed.build_id_hasher(),
            first_retained_index: retained_indexes.start,
            shards: shards.map(Mutex::new).collect(),
            summaries: SegmentSummaries::new(parameters.segment_record_count, seed).into(),
        }
    }

    /// Adds the verified records of `bytes`, of which the first has `first_record_index`.
    ///
    /// Calls may come in any order and from many threads, but must add each record once. Pieces of
    /// a whole segment are the fastest. On an error the index is unchanged.
    pub fn add_records(
        &self,
        first_record_index: u64,
        mut bytes: &[u8],
    ) -> Result<(), FormatError> {
        let segment_record_count = self.summaries.lock().get_segment_record_count();
        let mut summaries = SegmentSummaries::new(segment_record_count, self.seed);
        let mut entries = Vec::with_capacity(bytes.len() / TYPICAL_RECORD_BYTES as usize);
        let mut record_index = first_record_index;
        while !bytes.is_empty() {
            let encoded = take_record(&mut bytes)?;
            let header = RecordHeader::decode_prefix(encoded)?;
            summaries.add_record(record_index, header, encoded.len());
            if let Some((bank_id, id, _)) = header.write {
                entries.push((self.hash_id(bank_id, id), record_index as u32));
            }
            record_index += 1;
        }
        self.insert_entries(&entries);
        self.summaries.lock().merge_summaries(summaries);
        Ok(())
    }

    /// Inserts `entries` shard by shard, which takes each lock once and allows prefetching.
    fn insert_entries(&self, entries: &[(KeyHash, u32)]) {
        let shard_count = self.shards.len();
        let get_shard_index = |entry: &(KeyHash, u32)| entry.0.get_shard_index(shard_count);
        let sorted_entries = sort_by_small_key(entries, shard_count, get_shard_index);
        let is_live = self.build_live_filter();
        for run in sorted_entries.chunk_by(|a, b| get_shard_index(a) == get_shard_index(b)) {
            let mut shard = self.shards[get_shard_index(&run[0])].lock();
            for batch in run.chunks(PREFETCH_BURST_SIZE) {
                batch
                    .iter()
                    .for_each(|&(hash, _)| shard.prefetch_bucket(hash));
                for &(hash, value) in batch {
                    shard.insert_value(hash, value, is_live);
                }
            }
        }
    }

    /// Returns the heap memory of the index.
    pub fn get_memory_bytes(&self) -> usize {
        let shard_sizes = self
            .shards
            .iter()
            .map(|shard| shard.lock().get_memory_bytes());
        shard_sizes.sum::<usize>() + self.summaries.lock().get_memory_bytes()
    }

    /// Forgets the records before `first_retained_index`, which is the start of a segment.
    pub fn expire_records(&mut self, first_retained_index: u64) {
        self.first_retained_index = first_retained_index;
        self.summaries
            .get_mut()
            .expire_segments(first_retained_index);
    }

    #[inline]
    pub(crate) fn hash_id(&self, bank_id: BankId, id: OperationId) -> KeyHash {
        self.hasher.hash_id(bank_id, id)
    }

    #[inline]
    fn build_live_filter(&self) -> impl Fn(u32) -> bool + Copy + use<> {
        let first_value = self.first_retained_index as u32;
        move |value| value.wrapping_sub(first_value).cast_signed() >= 0
    }

    #[inline]
    fn get_shard(&mut self, hash: KeyHash) -> &mut DenseTable {
        self.shards[hash.get_shard_index(self.shards.len())].get_mut()
    }

    #[inline]
    pub(crate) fn prefetch_id(&mut self, hash: KeyHash) {
        self.get_shard(hash).prefetch_bucket(hash);
    }

    /// Passes each candidate in `record_indexes`, which are retained, to `confirm`.
    #[inline]
    pub(crate) fn find_candidate<T>(
        &mut self,
        hash: KeyHash,
        record_indexes: Range<u64>,
        mut confirm: impl FnMut(u64) -> Option<T>,
    ) -> Option<T> {
        let Range { start, end } = record_indexes;
        self.get_shard(hash).find_value(hash, |value| {
            let record_index = start + u64::from(value.wrapping_sub(start as u32));
            (record_index < end).then(|| confirm(record_index))?
        })
    }

    #[inline]
    pub(crate) fn insert_id(&mut self, hash: KeyHash, record_index: u64) {
        let is_live = self.build_live_filter();
        self.get_shard(hash)
            .insert_value(hash, record_index as u32, is_live);
    }

    #[inline(always)]
    pub(crate) fn add_to_summaries(
        &mut self,
        record_index: u64,
        record: RecordHeader,
        byte_count: usize,
    ) {
        (self.summaries.get_mut()).add_record(record_index, record, byte_count);
    }

    pub(crate) fn get_summaries(&mut self) -> &SegmentSummaries {
        let summaries = self.summaries.get_mut();
        summaries.finish_run();
        summaries
    }
}

#[cfg(test)]
mod tests;
