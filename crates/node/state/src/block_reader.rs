//! The history and the id index as the executor reads it during one block.
//!
//! The executor announces the block's reads, and those that need the disk run in parallel. An old
//! page stays until the block ends. Recent records, for which banks pay as if they were in memory, stay
//! while they are recent, so each is read from the disk once after a load.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use heronfield_ledger::HistoryReader;
use heronfield_protocol::{BankId, OperationId};
use heronfield_state_files::history::{ReadError, RecordBatch};
use heronfield_state_files::ids::{DamagedPartition, IdIndex, IdKey};

use crate::context::ExecutionContext;

/// The most records in one read from disk, about 45 kB.
const MAX_RUN_RECORD_COUNT: u64 = 512;

/// Why a block cannot be executed from the replica's files.
#[derive(Debug, thiserror::Error)]
pub enum BlockReadError {
    #[error(transparent)]
    History(#[from] ReadError),
    #[error(transparent)]
    IdIndex(#[from] DamagedPartition),
}

/// Runs of records, by the index of the first.
#[derive(Default)]
pub struct BatchMap(RefCell<BTreeMap<u64, Arc<RecordBatch>>>);

impl BatchMap {
    fn find_batch(&self, record_index: u64) -> Option<Arc<RecordBatch>> {
        let batches = self.0.borrow();
        let (_, batch) = batches.range(..=record_index).next_back()?;
        (record_index < batch.get_end_index()).then(|| Arc::clone(batch))
    }

    fn insert_batch(&self, batch: Arc<RecordBatch>) {
        self.0.borrow_mut().insert(batch.get_first_index(), batch);
    }

    fn remove_batches_before(&self, record_index: u64) {
        let mut batches = self.0.borrow_mut();
        *batches = batches.split_off(&record_index);
    }
}

/// See the module documentation.
pub struct BlockReader<'a> {
    context: &'a ExecutionContext,
    /// The aligned runs of recent records that this and earlier blocks have read from the disk.
    recent_batches: &'a BatchMap,
    batches: BatchMap,
    id_index: &'a Arc<IdIndex>,
    /// The results of the announced searches in `id_index`.
    expired_records: RefCell<BTreeMap<(BankId, OperationId), Option<u64>>>,
}

impl<'a> BlockReader<'a> {
    /// `recent_batches` must be empty after each load of the state.
    pub fn new(
        context: &'a ExecutionContext,
        recent_batches: &'a BatchMap,
        id_index: &'a Arc<IdIndex>,
    ) -> Self {
        Self {
            context,
            recent_batches,
            batches: BatchMap::default(),
            id_index,
            expired_records: RefCell::default(),
        }
    }

    fn get_window_size(&self) -> u64 {
        MAX_RUN_RECORD_COUNT.min(self.context.geometry.get_segment_size())
    }

    /// Groups `sorted_indexes` into runs: whole windows from `recent_start` on, and before it runs
    /// without an unused page.
    fn list_runs(&self, sorted_indexes: &[u64], recent_start: u64) -> Vec<Range<u64>> {
        let (page_size, window_size) = (
            self.context.geometry.get_page_size(),
            self.get_window_size(),
        );
        let runs = sorted_indexes.chunk_by(|&previous, &next| {
            previous / window_size == next / window_size
                && (previous >= recent_start || next / page_size - previous / page_size <= 1)
        });
        let get_range = |run: &[u64]| match run[0] - run[0] % window_size {
            start if start >= recent_start => start..start + window_size,
            _ => run[0]..run[run.len() - 1] + 1,
        };
        runs.map(get_range).collect()
    }
}

impl HistoryReader for BlockReader<'_> {
    type Error = BlockReadError;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), BlockReadError> {
        let found = self
            .batches
            .find_batch(record_index)
            .or_else(|| self.recent_batches.find_batch(record_index));
        let batch = match found {
            Some(batch) => batch,
            None => {
                let batch = self
                    .context
                    .history
                    .get_batch(record_index..record_index + 1)?;
                self.batches.insert_batch(Arc::clone(&batch));
                batch
            }
        };
        let record = batch.get_record(record_index);
        output.extend_from_slice(record.expect("the batch has record_index"));
        Ok(())
    }

    /// Reads the runs in parallel, so that a block waits for the disk about once.
    fn prefetch_records(&self, record_indexes: &[u64], first_recent_index: u64) {
        let history = &self.context.history;
        let recent_start = first_recent_index - first_recent_index % self.get_window_size();
        self.recent_batches.remove_batches_before(recent_start);
        let first_cached_index = history.get_first_cached_index();
        let mut missing_indexes = record_indexes.to_vec();
        missing_indexes.retain(|&index| {
            index < first_cached_index && self.recent_batches.find_batch(index).is_none()
        });
        missing_indexes.sort_unstable();
        let runs = self.list_runs(&missing_indexes, recent_start);
        let history = Arc::clone(history);
        let results = self.context.block_read_pool.read_all(runs, move |run| {
            // That splits the batch into records, on the thread that has just read it.
            history
                .get_batch(run.clone())
                .inspect(|batch| _ = batch.get_end_index())
        });
        // A failed read is repeated and reported if the record turns out to be needed.
        for batch in results.into_iter().flatten() {
            match batch.get_first_index() >= recent_start {
                true => self.recent_batches.insert_batch(batch),
                false => self.batches.insert_batch(batch),
            }
        }
    }

    fn get_first_id_index(&self) -> Option<u64> {
        self.id_index
            .get_root()
            .map(|_| self.id_index.get_first_record_index())
    }

    fn filter_expired_ids(&self, ids: &[(BankId, OperationId)]) -> Vec<usize> {
        self.id_index.filter_keys(&IdKey::hash_ids(ids))
    }

    fn prefetch_expired_ids(&self, ids: &[(BankId, OperationId)]) {
        let (index, pool) = (Arc::clone(self.id_index), &self.context.block_read_pool);
        let results = pool.read_all(IdKey::hash_ids(ids), move |&key| {
            index.find_record_index(key)
        });
        let results = ids.iter().zip(results);
        // A failed read is repeated and reported if the id turns out to be needed.
        self.expired_records
            .borrow_mut()
            .extend(results.filter_map(|(&id, result)| Some((id, result.ok()?))));
    }

    fn find_expired_id(&self, id: (BankId, OperationId)) -> Result<Option<u64>, BlockReadError> {
        match self.expired_records.borrow().get(&id) {
            Some(&record_index) => Ok(record_index),
            None => Ok(self.id_index.find_record_index(IdKey::hash_ids(&[id])[0])?),
        }
    }
}
