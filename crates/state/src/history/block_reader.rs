//! The history as the executor reads it during one block.
//!
//! A resent request repeats adjacent records, so the reader keeps every run of records that it has
//! found or read, and reads ahead when the next record is adjacent to one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use heronfield_ledger::HistoryReader;

use super::ReadError;
use super::recent::RecordBatch;
use crate::context::Context;

/// The most records in one read from disk, about 45 kB.
const MAX_RUN_RECORD_COUNT: u64 = 512;

/// See the module documentation.
pub struct BlockReader<'a> {
    context: &'a Context,
    /// By the index of the first record.
    batches: RefCell<BTreeMap<u64, Arc<RecordBatch>>>,
}

impl<'a> BlockReader<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self {
            context,
            batches: RefCell::default(),
        }
    }

    /// Groups `record_indexes` into runs without a gap of a page.
    fn list_runs(&self, record_indexes: &[u64]) -> Vec<Range<u64>> {
        let geometry = self.context.geometry;
        let mut sorted_indexes = record_indexes.to_vec();
        sorted_indexes.sort_unstable();
        let window_size = MAX_RUN_RECORD_COUNT.min(geometry.get_segment_size());
        let runs = sorted_indexes.chunk_by(|previous, next| {
            next - previous <= geometry.get_page_size()
                && previous / window_size == next / window_size
        });
        runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }
}

impl HistoryReader for BlockReader<'_> {
    type Error = ReadError;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), ReadError> {
        let mut batches = self.batches.borrow_mut();
        let previous = batches
            .range(..=record_index)
            .next_back()
            .map(|entry| entry.1);
        if let Some(record) = previous.and_then(|batch| batch.get_record(record_index)) {
            output.extend_from_slice(record);
            return Ok(());
        }
        let is_adjacent = previous.is_some_and(|batch| batch.get_end_index() == record_index);
        let count = if is_adjacent { MAX_RUN_RECORD_COUNT } else { 1 };
        let batch = (self.context.history).get_batch(record_index..record_index + count)?;
        output.extend_from_slice(
            batch
                .get_record(record_index)
                .expect("the batch has its start"),
        );
        batches.insert(batch.get_first_index(), batch);
        Ok(())
    }

    /// Reads the runs in parallel, so that a block waits for the disk about once.
    fn prefetch_records(&self, record_indexes: &[u64]) {
        let history = &self.context.history;
        let results =
            (self.context).map_all(self.list_runs(record_indexes), |run| history.get_batch(run));
        // A failed read is repeated and reported if the record turns out to be needed.
        let batches = results.into_iter().flatten();
        (self.batches.borrow_mut()).extend(batches.map(|batch| (batch.get_first_index(), batch)));
    }
}
