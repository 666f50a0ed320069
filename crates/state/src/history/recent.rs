//! The newest records, in memory: all that are not yet written, and a cache of those that are.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use heronfield_protocol::record::split_records;

/// The records of one block.
#[derive(Debug)]
pub struct RecordBatch {
    first_index: u64,
    bytes: Bytes,
    /// The end of each record, computed by the first look-up.
    record_ends: OnceLock<Vec<u32>>,
}

impl RecordBatch {
    /// Returns the record at `record_index`, if the batch holds it.
    pub fn get_record(&self, record_index: u64) -> Option<Bytes> {
        let ends = self.record_ends.get_or_init(|| {
            let records = split_records(&self.bytes).flatten();
            let accumulate = |end: &mut u32, record: &[u8]| {
                *end += record.len() as u32;
                Some(*end)
            };
            records.scan(0, accumulate).collect()
        });
        let offset = record_index.checked_sub(self.first_index)? as usize;
        let end = *ends.get(offset)?;
        let start = offset.checked_sub(1).map_or(0, |previous| ends[previous]);
        Some(self.bytes.slice(start as usize..end as usize))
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
        self.batches.push_back(Arc::new(RecordBatch {
            first_index,
            bytes,
            record_ends: OnceLock::new(),
        }));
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
            && (self.batches.get(1)).is_some_and(|next| next.first_index <= written_count)
            && let Some(batch) = self.batches.pop_front()
        {
            self.byte_count -= batch.bytes.len() as u64;
            removed.push(batch);
        }
        removed
    }
}
