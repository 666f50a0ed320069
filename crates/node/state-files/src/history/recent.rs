//! The newest records, in memory: all that are not yet written, and a cache of those that are.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use heronfield_protocol::record::split_records;

/// The size of a transfer without a reference, about.
const SHORT_RECORD_BYTES: usize = 48;

/// Consecutive records: those of one block, or of one read.
#[derive(Debug)]
pub struct RecordBatch {
    first_index: u64,
    bytes: Bytes,
    /// The start of each record and the end of the last, computed by the first look-up.
    offsets: OnceLock<Vec<u32>>,
}

impl RecordBatch {
    /// Wraps consecutive encoded records.
    pub fn new(first_index: u64, bytes: Bytes) -> Arc<Self> {
        Arc::new(Self {
            first_index,
            bytes,
            offsets: OnceLock::new(),
        })
    }

    /// Returns the index of the first record.
    pub fn get_first_index(&self) -> u64 {
        self.first_index
    }

    /// Returns the index after the last record.
    pub fn get_end_index(&self) -> u64 {
        self.first_index + self.get_offsets().len() as u64 - 1
    }

    /// Returns the record at `record_index`, if the batch holds it.
    pub fn get_record(&self, record_index: u64) -> Option<&[u8]> {
        self.get_records(record_index..record_index + 1)
    }

    /// Returns the records at `indexes`, if the batch holds them all.
    pub fn get_records(&self, indexes: Range<u64>) -> Option<&[u8]> {
        let get_offset = |index: u64| {
            let offset = self
                .get_offsets()
                .get(index.checked_sub(self.first_index)? as usize);
            offset.map(|&offset| offset as usize)
        };
        self.bytes
            .get(get_offset(indexes.start)?..get_offset(indexes.end)?)
    }

    fn get_offsets(&self) -> &[u32] {
        self.offsets.get_or_init(|| {
            let mut offsets = Vec::with_capacity(self.bytes.len() / SHORT_RECORD_BYTES + 1);
            offsets.push(0);
            for record in split_records(&self.bytes).flatten() {
                offsets.push(offsets[offsets.len() - 1] + record.len() as u32);
            }
            offsets
        })
    }
}

/// Consecutive batches, the oldest first.
#[derive(Debug, Default)]
pub struct RecentRecords {
    batches: VecDeque<Arc<RecordBatch>>,
    byte_count: u64,
}

impl RecentRecords {
    /// Appends the records that start at `first_index`.
    pub fn push_batch(&mut self, first_index: u64, bytes: Bytes) {
        self.byte_count += bytes.len() as u64;
        self.batches.push_back(RecordBatch::new(first_index, bytes));
    }

    /// Returns the index of the oldest record, if there is one.
    pub fn get_first_index(&self) -> Option<u64> {
        self.batches.front().map(|batch| batch.first_index)
    }

    /// Returns the last batch that starts at or before `record_index`.
    pub fn find_batch(&self, record_index: u64) -> Option<Arc<RecordBatch>> {
        let batches = &self.batches;
        let count = batches.partition_point(|batch| batch.first_index <= record_index);
        batches.get(count.checked_sub(1)?).cloned()
    }

    /// Removes the oldest batches while they exceed `max_bytes` and end by `written_count`.
    pub fn remove_batches(&mut self, written_count: u64, max_bytes: u64) -> Vec<Arc<RecordBatch>> {
        let mut removed = Vec::new();
        while self.byte_count > max_bytes
            && self
                .batches
                .get(1)
                .is_some_and(|next| next.first_index <= written_count)
            && let Some(batch) = self.batches.pop_front()
        {
            self.byte_count -= batch.bytes.len() as u64;
            removed.push(batch);
        }
        removed
    }
}
