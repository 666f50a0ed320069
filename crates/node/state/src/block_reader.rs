//! The history and the id index as the executor reads it during one block.
//!
//! The executor announces the block's reads, and those that need the disk run in parallel, unless they have
//! [started at the block's proposal](crate::prefetch). Old records stay until the block ends. Recent records, for which banks pay as if they were in memory, stay
//! while they are recent, so each is read from the disk once after a load.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use heronfield_ledger::HistoryReader;
use heronfield_protocol::{BankId, Digest, OperationId};
use heronfield_state_files::block_read_pool::PendingReads;
use heronfield_state_files::directory::LastFile;
use heronfield_state_files::history::{ReadError, RecordBatch};
use heronfield_state_files::ids::{IdIndex, IdKey, PartitionError};

use crate::context::ExecutionContext;

/// The most records in one read from disk, about 45 kB.
const MAX_RUN_RECORD_COUNT: u64 = 512;
/// About the most pages for which one step of execution waits. They take 90 ms on a disk of 20 MB/s.
const MAX_STEP_PAGE_COUNT: usize = 128;

/// Why a block cannot be executed from the replica's files.
#[derive(Debug, thiserror::Error)]
pub enum BlockReadError {
    #[error(transparent)]
    History(#[from] ReadError),
    #[error(transparent)]
    IdIndex(#[from] PartitionError),
    #[error("the block has over {MAX_STEP_PAGE_COUNT} pages whose reads have not started")]
    TooManyReads,
}

/// What the reader of a proposed block has started. It saves time, and changes no result.
#[derive(Default)]
pub struct EarlyReads {
    batches: Option<PendingReads<Range<u64>, BatchResult>>,
    /// The pages of those runs. A search reads one.
    batch_page_count: usize,
    /// The other fields hold only for the index with this root.
    ids_root: Option<Digest>,
    /// The ids of the block, and the indexes of those that pass the filters.
    filtered_ids: Option<(Vec<Id>, Vec<usize>)>,
    expired_records: Option<PendingReads<Id, Result<Option<u64>, PartitionError>>>,
}

impl EarlyReads {
    /// Returns the number of runs of records and of searches.
    pub fn count_reads(&self) -> usize {
        self.batches
            .as_ref()
            .map_or(0, |reads| reads.get_items().len())
            + self
                .expired_records
                .as_ref()
                .map_or(0, |reads| reads.get_items().len())
    }

    /// Unless one step can finish the reads, does those of one step. Returns their fraction of all.
    pub fn advance_reads(&self) -> Option<f64> {
        let advance_batches = |reads: &PendingReads<Range<u64>, BatchResult>| {
            let run_count = reads.get_items().len() * MAX_STEP_PAGE_COUNT / self.batch_page_count;
            reads.advance_reads(run_count.max(1))
        };
        let read_count = match self.batches.as_ref().map_or(0, advance_batches) {
            0 => (self.expired_records.as_ref()?).advance_reads(MAX_STEP_PAGE_COUNT),
            count => count,
        };
        (read_count > 0).then(|| read_count as f64 / self.count_reads() as f64)
    }
}

type Id = (BankId, OperationId);
type BatchResult = Result<Arc<RecordBatch>, ReadError>;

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
    expired_records: RefCell<BTreeMap<Id, Option<u64>>>,
    early_reads: RefCell<EarlyReads>,
    /// For a proposed block: how many more reads may start. Its reader waits for none.
    max_early_count: Option<Cell<usize>>,
    /// Whether an announced record was not in memory, or an announced id passed a filter.
    has_read_files: Cell<bool>,
    /// See [`Self::with_read_limit`].
    has_read_limit: bool,
    has_exceeded_limit: Cell<bool>,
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
            early_reads: RefCell::default(),
            max_early_count: None,
            has_read_files: Cell::new(false),
            has_read_limit: false,
            has_exceeded_limit: Cell::new(false),
        }
    }

    /// With `has_read_limit`, returns a reader that fails with [`BlockReadError::TooManyReads`] instead of doing more
    /// announced reads than one step may.
    pub fn with_read_limit(self, has_read_limit: bool) -> Self {
        Self {
            has_read_limit,
            ..self
        }
    }

    fn check_read_limit(&self) -> Result<(), BlockReadError> {
        match self.has_exceeded_limit.get() {
            true => Err(BlockReadError::TooManyReads),
            false => Ok(()),
        }
    }

    /// Returns a reader that only starts up to `max_count` announced reads, for [`Self::into_early_reads`].
    pub fn for_proposal(self, max_count: usize) -> Self {
        self.early_reads.borrow_mut().ids_root = self.id_index.get_root();
        Self {
            max_early_count: Some(Cell::new(max_count)),
            ..self
        }
    }

    /// Returns what the reader of a proposal has started.
    pub fn into_early_reads(self) -> EarlyReads {
        self.early_reads.into_inner()
    }

    /// Returns a reader that continues `early_reads`.
    pub fn with_early_reads(self, mut early_reads: EarlyReads) -> Self {
        if early_reads.ids_root != self.id_index.get_root() {
            (early_reads.filtered_ids, early_reads.expired_records) = (None, None);
        }
        self.has_read_files.set(early_reads.count_reads() > 0);
        Self {
            early_reads: early_reads.into(),
            ..self
        }
    }

    /// Returns whether the block needed more than the replica's memory.
    pub fn has_read_files(&self) -> bool {
        self.has_read_files.get()
    }

    /// Starts the reads of `items` if the block is only proposed, and otherwise leaves that to their finishing.
    fn prepare_reads<T: Send + Sync + 'static, R: Send + 'static>(
        &self,
        mut items: Vec<T>,
        page_count: usize,
        read_item: impl Fn(&mut LastFile, &T) -> R + Send + Sync + 'static,
    ) -> Option<PendingReads<T, R>> {
        if items.is_empty() {
            return None;
        }
        self.has_read_files.set(true);
        if self.has_read_limit && page_count > MAX_STEP_PAGE_COUNT {
            self.has_exceeded_limit.set(true);
            return None;
        }
        let pool = &self.context.block_read_pool;
        let Some(max_count) = &self.max_early_count else {
            return Some(pool.build_reads(items, read_item));
        };
        items.truncate(max_count.get());
        max_count.set(max_count.get() - items.len());
        Some(pool.start_reads(items, read_item))
    }

    /// A failed read is repeated and reported if the record turns out to be needed.
    fn finish_batches(&self, recent_start: u64) {
        let reads = self.early_reads.borrow_mut().batches.take();
        let results = reads
            .iter()
            .flat_map(|reads| self.context.block_read_pool.finish_reads(reads));
        for batch in results.flatten() {
            match batch.get_first_index() >= recent_start {
                true => self.recent_batches.insert_batch(batch),
                false => self.batches.insert_batch(batch),
            }
        }
    }

    /// A failed search is repeated and reported if the id turns out to be needed.
    fn finish_searches(&self) {
        if let Some(reads) = self.early_reads.borrow_mut().expired_records.take() {
            let results = reads
                .get_items()
                .iter()
                .zip(self.context.block_read_pool.finish_reads(&reads));
            self.expired_records
                .borrow_mut()
                .extend(results.filter_map(|(&id, result)| Some((id, result.ok()?))));
        }
    }

    fn find_batch(&self, record_index: u64) -> Option<Arc<RecordBatch>> {
        self.batches
            .find_batch(record_index)
            .or_else(|| self.recent_batches.find_batch(record_index))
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
        let batch = match self.find_batch(record_index) {
            Some(batch) => batch,
            None => {
                self.check_read_limit()?;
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
        if self.max_early_count.is_none() {
            self.recent_batches.remove_batches_before(recent_start);
            self.finish_batches(recent_start);
        }
        let first_cached_index = history.get_first_cached_index();
        let mut missing_indexes = record_indexes.to_vec();
        missing_indexes
            .retain(|&index| index < first_cached_index && self.find_batch(index).is_none());
        missing_indexes.sort_unstable();
        let runs = self.list_runs(&missing_indexes, recent_start);
        let page_size = self.context.geometry.get_page_size();
        let count_pages =
            |run: &Range<u64>| (run.end.div_ceil(page_size) - run.start / page_size) as usize;
        let page_count = runs.iter().map(count_pages).sum();
        self.early_reads.borrow_mut().batch_page_count = page_count;
        let history = Arc::clone(history);
        self.early_reads.borrow_mut().batches =
            self.prepare_reads(runs, page_count, move |last_file, run| {
                let batch = match run.start < recent_start {
                    // The copy lets this thread free the pages, and reuse them while they are in its cache.
                    true => RecordBatch::new(
                        run.start,
                        Bytes::copy_from_slice(&history.read_next_records(last_file, run.clone())?),
                    ),
                    false => history.get_batch(run.clone())?,
                };
                // That splits the batch into records, on the thread that has just read it.
                batch.get_end_index();
                Ok(batch)
            });
        if self.max_early_count.is_none() {
            self.finish_batches(recent_start);
        }
    }

    fn get_first_id_index(&self) -> Option<u64> {
        self.id_index
            .get_root()
            .map(|_| self.id_index.get_first_record_index())
    }

    fn filter_expired_ids(&self, ids: &[Id]) -> Vec<usize> {
        let filtered_ids = &mut self.early_reads.borrow_mut().filtered_ids;
        let indexes = match filtered_ids.take() {
            Some((early_ids, indexes)) if early_ids == ids => indexes,
            _ => self.id_index.filter_keys(&IdKey::hash_ids(ids)),
        };
        if self.max_early_count.is_some() {
            *filtered_ids = Some((ids.to_vec(), indexes.clone()));
        }
        indexes
    }

    fn prefetch_expired_ids(&self, ids: &[Id]) {
        self.finish_searches();
        let (index, mut ids) = (Arc::clone(self.id_index), ids.to_vec());
        ids.retain(|id| !self.expired_records.borrow().contains_key(id));
        let page_count = ids.len();
        self.early_reads.borrow_mut().expired_records =
            self.prepare_reads(ids, page_count, move |_, &id| {
                index.find_record_index(IdKey::hash_ids(&[id])[0])
            });
        if self.max_early_count.is_none() {
            self.finish_searches();
        }
    }

    fn find_expired_id(&self, id: Id) -> Result<Option<u64>, BlockReadError> {
        match self.expired_records.borrow().get(&id) {
            Some(&record_index) => Ok(record_index),
            None => {
                self.check_read_limit()?;
                Ok(self.id_index.find_record_index(IdKey::hash_ids(&[id])[0])?)
            }
        }
    }
}
