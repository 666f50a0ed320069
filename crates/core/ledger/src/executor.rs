//! Turns a committed block into records and replies, in two phases.
//!
//! 1. [`plan`] decodes the requests and reads every earlier record that they refer to. It changes
//!    nothing, so after a read error the block can be executed again.
//! 2. [`run`] takes the operations in order. It decides each one against the tables, and applies
//!    the resulting record. It reads no history and cannot fail.
//!
//! The output depends only on the tables, the retained history, the ids in the id index and the block.

mod budget;
mod decide;
mod decoded_block;
mod epochs;
mod expired_ids;
mod expiry;
mod genesis_time;
mod id_import;
mod links;
mod offsetting;
mod offsetting_v4;
mod plan;
mod proposals;
mod queue;
mod recorder;
mod repeats;
mod reset;
mod run;

use std::collections::{BTreeMap, BTreeSet};

pub use budget::MAX_RECENT_BYTES;
use heronfield_protocol::{
    ApprovedProposal, BankId, BlockContext, ClusterId, Committee, Digest, FormatError, IdImport,
    OperationId, Parameters, RequestHeader, Timestamp,
};
use plan::BlockPlan;
use recorder::{BlockRecords, Recorder};

use crate::activity::{FeedBlock, FeedBlockBuilder};
use crate::{ApplyError, CoverageError, HistoryIndex, LedgerReply, PageJob, RowChanges, Tables};

/// Access to the retained records of earlier blocks, and to the id index of the expired ones.
///
/// The default methods describe a history without an id index, which awaits an import once a record has expired.
pub trait HistoryReader {
    /// Why a record cannot be read.
    type Error;

    /// Appends the verified bytes of one record, with its length prefix, to `output`.
    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), Self::Error>;

    /// Announces the records that a block is about to read, so that the reads can overlap.
    ///
    /// Banks pay for a record from `first_recent_index` on as if it were in memory, so the reader
    /// must keep what it reads of those. They are at most [`MAX_RECENT_BYTES`].
    fn prefetch_records(&self, _record_indexes: &[u64], _first_recent_index: u64) {}

    /// Returns the index of the oldest record whose id the id index has.
    fn get_first_id_index(&self) -> Option<u64> {
        None
    }

    /// Returns the ascending indexes of those of `ids` that the id index may have, without I/O.
    fn filter_expired_ids(&self, ids: &[(BankId, OperationId)]) -> Vec<usize> {
        (0..ids.len()).collect()
    }

    /// Announces the ids that a block is about to search for, so that the reads can overlap.
    fn prefetch_expired_ids(&self, _ids: &[(BankId, OperationId)]) {}

    /// Returns the index of the oldest write, repeat or link with `id` in the id index.
    fn find_expired_id(&self, _id: (BankId, OperationId)) -> Result<Option<u64>, Self::Error> {
        Ok(None)
    }
}

/// Why a block was not executed.
#[derive(Debug, thiserror::Error)]
pub enum ExecutionError<E> {
    /// A record cannot be read. Nothing has changed.
    #[error("cannot read record {record_index}: {error}")]
    Read {
        /// The index of the record.
        record_index: u64,
        /// The reader's error.
        error: E,
    },
    /// The id index cannot be read, which never counts as an unused id. Nothing has changed.
    #[error("cannot search the id index: {0}")]
    IdIndex(E),
    /// The reader returned bytes that are not a record. Nothing has changed.
    #[error("record {record_index} is malformed: {error}")]
    Format {
        /// The index of the record.
        record_index: u64,
        /// The decoder's error.
        error: FormatError,
    },
    /// The tables refused a record: the block is older than the last record, or memory is
    /// corrupt. The executor must be discarded.
    #[error("the tables refused a new record: {0}")]
    Apply(#[from] ApplyError),
}

/// What execution reads of a request whose signature has been verified.
#[derive(Clone, Copy, Debug)]
pub struct RequestContent<'a> {
    /// The header.
    pub header: &'a RequestHeader,
    /// The digest that the replies name.
    pub digest: Digest,
    /// The encoded operations.
    pub payload: &'a [u8],
    /// Whether this replica sends the outcomes. It sends the pages of a query in any case.
    pub should_reply: bool,
}

/// The details of consecutive writes of one block in one segment.
#[derive(Debug, PartialEq, Eq)]
pub struct DetailsRun {
    /// The index of the record of the first.
    pub first_record_index: u64,
    /// The offset of `bytes` in the segment's details file.
    pub offset: u64,
    /// The details, concatenated.
    pub bytes: Vec<u8>,
}

/// The result of one block.
#[derive(Debug)]
pub struct BlockOutput {
    /// The index of the first of `records`.
    pub first_record_index: u64,
    /// The number of `records`.
    pub record_count: u64,
    /// The encoded records, to be appended to the history.
    pub records: Vec<u8>,
    /// The details to which `records` refer, to be stored with them.
    pub details: Vec<DetailsRun>,
    /// The replies that are owed and need no job, in order.
    pub replies: Vec<LedgerReply>,
    /// The queries to be answered off the execution thread.
    pub page_jobs: Vec<PageJob>,
    /// Present while a subscription may be live.
    pub feed_block: Option<FeedBlock>,
    /// The change of replicas that the block has accepted. No further block of its epoch may be executed.
    pub replica_change: Option<ApprovedProposal>,
    /// The import that the block has accepted. The reader of the next block must have its index.
    pub id_import: Option<IdImport>,
    /// The banks that have exceeded their budget for look-ups. Copies of a request, which any replica can order, do not count.
    pub throttled_bank_ids: BTreeSet<BankId>,
    /// The base price of the old pages that each bank has read, in microseconds. Copies do not count either.
    pub old_read_prices_us: BTreeMap<BankId, u64>,
}

/// The state of execution.
pub struct Executor {
    tables: Tables,
    index: HistoryIndex,
    parameters: Parameters,
    cluster_id: ClusterId,
    genesis_time: Timestamp,
    committee: Option<Committee>,
    feed_builder: FeedBlockBuilder,
    records: BlockRecords,
}

impl Executor {
    /// Creates an executor. `index` must hold exactly the records that `tables` retain, or more
    /// whole segments before them.
    pub fn new(
        mut tables: Tables,
        mut index: HistoryIndex,
        parameters: Parameters,
        cluster_id: ClusterId,
    ) -> Result<Self, CoverageError> {
        let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
        tables.mark_all_queues();
        index.finish_loading();
        index.expire_records(retained_indexes.start);
        index.get_summaries().check_coverage(retained_indexes)?;
        Ok(Self {
            feed_builder: FeedBlockBuilder::default(),
            records: BlockRecords::default(),
            tables,
            index,
            parameters,
            cluster_id,
            genesis_time: Timestamp(0),
            committee: None,
        })
    }

    /// Makes an unknown id that is dated before `genesis_time` `too_old`. While that is in the future,
    /// the limit is one request lifetime before the calendar time instead.
    pub fn with_genesis_time(self, genesis_time: Timestamp) -> Self {
        Self {
            genesis_time,
            ..self
        }
    }

    /// Returns the tables after the last block.
    pub fn get_tables(&self) -> &Tables {
        &self.tables
    }

    /// Returns what the [mirror](Tables::split_mirror) of the tables lacks.
    ///
    /// # Panics
    ///
    /// If the tables have no mirror.
    pub fn take_changes(&mut self) -> RowChanges {
        self.tables.take_changes()
    }

    /// Returns the index of the retained history.
    pub fn get_index(&self) -> &HistoryIndex {
        &self.index
    }

    /// Returns the tables and the index, so that fetched records can be added to both.
    pub fn into_parts(self) -> (Tables, HistoryIndex) {
        (self.tables, self.index)
    }

    /// Executes `requests` as one block.
    pub fn execute_requests<R: HistoryReader>(
        &mut self,
        context: impl Into<BlockContext>,
        requests: &[RequestContent<'_>],
        reader: &R,
    ) -> Result<BlockOutput, ExecutionError<R::Error>> {
        let mut context = context.into();
        let records_resets = context.rules.get_switches().records_resets;
        context.reset_number = context.reset_number.filter(|_| records_resets);
        let reset_request_count = context.reset_number.map_or(0, |_| requests.len());
        let (reset_requests, requests) = requests.split_at(reset_request_count);
        self.index.finish_summaries();
        let plan = BlockPlan::build_plan(self, context, requests, reader)?;
        Ok(self.run_plan(plan, context, reset_requests)?)
    }

    /// Announces to `reader` the reads that `requests` would need as the next block. It reads and changes nothing.
    /// Returns [`BlockOutput::old_read_prices_us`] as it would be if every candidate were a hit.
    pub fn announce_reads(
        &mut self,
        context: BlockContext,
        requests: &[RequestContent<'_>],
        reader: &impl HistoryReader,
    ) -> BTreeMap<BankId, u64> {
        self.index.finish_summaries();
        BlockPlan::announce_reads(self, context, requests, reader).old_read_prices_us
    }

    /// The second phase, which does not depend on the type of the reader.
    fn run_plan(
        &mut self,
        mut plan: BlockPlan<'_>,
        context: BlockContext,
        reset_requests: &[RequestContent<'_>],
    ) -> Result<BlockOutput, ApplyError> {
        let (parameters, cluster_id, genesis_time) =
            (self.parameters, self.cluster_id, self.genesis_time);
        let expiry_start = expiry::ExpiryClock::before_block(&self.tables, context);
        let mut recorder = Recorder::new(self, context.timestamp, &plan);
        if let Some(reset_number) = context.reset_number {
            let rules = context.rules.get_switches();
            reset::record_reset(&mut recorder, reset_number, reset_requests, rules)?;
        }
        expiry::expire_holds_and_keys(&mut recorder)?;
        queue::advance_queue_time(&mut recorder)?;
        plan.budgets.record_charges(&mut recorder)?;
        let genesis_time =
            genesis_time::resolve_genesis_time(&mut recorder, &plan, genesis_time, &parameters)?;
        let throttled_bank_ids = std::mem::take(&mut plan.throttled_bank_ids);
        let old_read_prices_us = std::mem::take(&mut plan.old_read_prices_us);
        run::run_requests(plan, &mut recorder, &cluster_id, genesis_time)?;
        queue::settle_queued_transfers(&mut recorder, context.rules.get_switches())?;
        expiry::expire_segments(&mut recorder, &parameters, context, expiry_start)?;
        Ok(recorder.finish_block(throttled_bank_ids, old_read_prices_us))
    }
}
