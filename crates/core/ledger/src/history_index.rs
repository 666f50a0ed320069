//! What execution needs to know about the retained history, derived from its records.
//!
//! The index maps `(bank, id)` to the low 32 bits of a record index. It answers with
//! *candidates*: it never misses a retained write, and about one probe in 50,000 at 60 GB names a
//! record with another id, so the caller confirms against the record. Expiry only moves
//! `first_retained_index`; probes filter by it, and dead entries go at their shard's next rebuild.
//!
//! A repeat supersedes the earlier records of its id and takes over their entry, so no number of
//! repeats lengthens a probe. Loading may leave a superseded entry, so the newest candidate counts.
//!
//! An [end record](RecordHeader::ended_write) has an entry of its own, under a second hash of the id. So has a
//! [link record](RecordHeader::link_id).

mod charged_requests;
mod loading;
mod segments;

use std::cmp::Reverse;
use std::convert::Infallible;
use std::ops::Range;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, OperationId, Parameters};
pub use segments::CoverageError;
pub(crate) use segments::{PAGE_RECORD_COUNT, SegmentSummaries};

use crate::hash_seed::{HashSeed, IdHasher, SeededMap};
use crate::tag_table::{DenseTable, FreeSlot, KeyHash, ProbeEnd};

/// The most records that 32-bit entries can tell from expired ones. Retention never exceeds it.
pub(crate) const MAX_RETAINED_RECORD_COUNT: u64 = (1 << 31) - (1 << 24);
/// The record size from which the number of shards is estimated.
const TYPICAL_RECORD_BYTES: u64 = 80;
/// A probe meets a false candidate, which costs a disk read, with a probability of this over 2^32.
const SHARD_SIZE: u64 = 1 << 14;

/// The ids and the segment summaries of the retained history.
pub struct HistoryIndex {
    pub(crate) seed: HashSeed,
    hasher: IdHasher,
    first_retained_index: u64,
    shards: Box<[DenseTable]>,
    summaries: SegmentSummaries,
    /// The index of the newest loaded repeat of each id. It is empty during execution.
    loaded_repeats: SeededMap<(BankId, OperationId), u64>,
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
            SHARD_SIZE,
        );
        Self {
            seed,
            hasher: seed.build_id_hasher(),
            first_retained_index: retained_indexes.start,
            shards: shards.collect(),
            summaries: SegmentSummaries::new(parameters.segment_record_count, seed),
            loaded_repeats: seed.build_map(),
        }
    }

    /// Returns the heap memory of the index.
    pub fn get_memory_bytes(&self) -> usize {
        let shard_sizes = self.shards.iter().map(DenseTable::get_memory_bytes);
        shard_sizes.sum::<usize>() + self.summaries.get_memory_bytes()
    }

    /// Returns the size of the retained records, apart from a few of the newest.
    pub fn get_retained_bytes(&self) -> u64 {
        self.summaries.get_byte_count()
    }

    /// Returns the size of the payment details of the retained records.
    pub fn get_retained_details_bytes(&self) -> u64 {
        self.summaries.get_details_bytes()
    }

    /// Forgets the records before `first_retained_index`, which is the start of a segment.
    pub fn expire_records(&mut self, first_retained_index: u64) {
        self.first_retained_index = first_retained_index;
        self.summaries.expire_segments(first_retained_index);
    }

    #[inline]
    pub(crate) fn hash_id(&self, bank_id: BankId, id: OperationId) -> KeyHash {
        self.hasher.hash_id(bank_id, id)
    }

    /// Returns the key of the end records of a write. The complement separates it from the write's key.
    pub(crate) fn hash_end(&self, bank_id: BankId, id: OperationId) -> KeyHash {
        self.hasher.hash_id(BankId(!bank_id.0), id)
    }

    #[inline]
    fn build_live_filter(&self) -> impl Fn(u32) -> bool + Copy + use<> {
        let first_value = self.first_retained_index as u32;
        move |value| value.wrapping_sub(first_value).cast_signed() >= 0
    }

    #[inline]
    fn get_shard(&self, hash: KeyHash) -> &DenseTable {
        &self.shards[hash.get_shard_index(self.shards.len())]
    }

    #[inline]
    fn get_shard_mut(&mut self, hash: KeyHash) -> &mut DenseTable {
        &mut self.shards[hash.get_shard_index(self.shards.len())]
    }

    #[inline]
    pub(crate) fn prefetch_id(&self, hash: KeyHash) {
        self.get_shard(hash).prefetch_tags(hash);
    }

    #[inline]
    pub(crate) fn prefetch_insertion(&self, hash: KeyHash, end: ProbeEnd) {
        self.get_shard(hash).prefetch_end(end);
    }

    /// Passes each candidate in `record_indexes`, which are retained, to `confirm`, until that
    /// returns `Some`.
    #[inline]
    pub(crate) fn find_candidate<T>(
        &self,
        hash: KeyHash,
        record_indexes: Range<u64>,
        mut confirm: impl FnMut(u64) -> Option<T>,
    ) -> Result<T, ProbeEnd> {
        let Range { start, end } = record_indexes;
        self.get_shard(hash).probe_buckets(hash, |value| {
            let record_index = start + u64::from(value.wrapping_sub(start as u32));
            (record_index < end).then(|| confirm(record_index))?
        })
    }

    /// Returns the candidates in `record_indexes` for the end records of a write, newest first.
    pub(crate) fn list_end_candidates(
        &self,
        bank_id: BankId,
        id: OperationId,
        record_indexes: Range<u64>,
    ) -> Vec<u64> {
        let mut candidates = Vec::new();
        let Err(_) = self.find_candidate(self.hash_end(bank_id, id), record_indexes, |index| {
            candidates.push(index);
            None::<Infallible>
        });
        candidates.sort_unstable_by_key(|&index| Reverse(index));
        candidates
    }

    /// Returns a slot for `hash` only if no id with that hash was inserted since the probe to `end`.
    #[inline(always)]
    pub(crate) fn find_free_slot(&self, hash: KeyHash, end: ProbeEnd) -> Option<FreeSlot> {
        self.get_shard(hash).find_free_slot(hash, end)
    }

    #[inline(always)]
    pub(crate) fn fill_slot(&mut self, slot: FreeSlot, record_index: u64) {
        self.get_shard_mut(slot.get_hash())
            .fill_slot(slot, record_index as u32);
    }

    #[inline]
    pub(crate) fn insert_id(&mut self, hash: KeyHash, record_index: u64) {
        let is_live = self.build_live_filter();
        self.get_shard_mut(hash)
            .insert_value(hash, record_index as u32, is_live);
    }

    /// Makes the entry of the record at `old_index` name `new_index`, or adds an entry if it has none.
    pub(crate) fn supersede_id(&mut self, hash: KeyHash, old_index: u64, new_index: u64) {
        let shard = self.get_shard_mut(hash);
        if !shard.replace_value(hash, old_index as u32, new_index as u32) {
            self.insert_id(hash, new_index);
        }
    }

    #[inline(always)]
    pub(crate) fn add_to_summaries(
        &mut self,
        record_index: u64,
        record: RecordHeader,
        encoded: &[u8],
    ) {
        self.summaries.add_record(record_index, record, encoded);
    }

    pub(crate) fn finish_summaries(&mut self) {
        self.summaries.finish_run();
    }

    /// The summaries lack the records since the last [`Self::finish_summaries`].
    pub(crate) fn get_finished_summaries(&self) -> &SegmentSummaries {
        &self.summaries
    }

    pub(crate) fn get_summaries(&mut self) -> &SegmentSummaries {
        self.finish_summaries();
        &self.summaries
    }
}

#[cfg(test)]
mod tests;
