//! Executes committed blocks, replies to banks and decides where checkpoints fall.

mod backlog;
mod epochs;
mod read_meter;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use heronfield_ledger::Executor;
use heronfield_pipeline::{CommittedBlock, StateCommand, StateEvent};
use heronfield_protocol::{Digest, Height, IdImport, Now, Seal, StateSummary, Timestamp};

use self::backlog::{BlockError, Wait};
use self::read_meter::ReadMeter;
use crate::block_reader::{BatchMap, BlockReader};
use crate::context::ExecutionContext;
use crate::expired_ids::ExpiredIds;
use crate::internal::{Batch, ImportRequest, LoadedState, Message, PendingCheckpoint, Suspension};
use crate::prefetch::Prefetcher;
use crate::replies::{FeedInput, build_messages, list_request_contents};
use crate::{BankKeys, StageId, StateAction, StateError, StateInput, StateStage};

/// With more checkpoints on their way to the disk, [`StateEvent::Executed`] is withheld.
const MAX_UNSYNCED_CHECKPOINTS: u64 = 64;
/// A checkpoint also follows this many request bytes, which ordering's run-ahead bound relies on.
const CHECKPOINT_REQUEST_BYTES: usize = 4 << 20;

/// See the module documentation.
pub struct ExecutionStage {
    context: ExecutionContext,
    /// `None` while recovery owns the state.
    loaded: Option<Execution>,
}

#[derive(Default)]
struct ReadProgress {
    /// The fraction of the block that the [`ReadMeter`] has got.
    metered_fraction: f64,
    next_step_at: Duration,
}

struct Execution {
    generation: u64,
    executor: Executor,
    recent_batches: BatchMap,
    prefetcher: Prefetcher,
    read_meter: ReadMeter,
    expired_ids: ExpiredIds,
    height: Height,
    reported_height: Height,
    reported_key_version: Option<u64>,
    synced_number: u64,
    interval: CheckpointInterval,
    /// Present from the block that ends an epoch until the next epoch begins.
    seal: Option<Seal>,
    /// The root of the last stored state with that seal. A view reset after the seal gives another.
    stored_seal_root: Option<Digest>,
    /// The blocks that are not finished. If `height` is that of the first, it lacks only its id index.
    backlog: VecDeque<CommittedBlock>,
    /// Present while the first of `backlog` waits for a file.
    wait: Option<Wait>,
    /// Present while the reads of the first of `backlog` take several steps.
    read_progress: Option<ReadProgress>,
    /// The import that it has accepted, until the index is loaded.
    pending_import: Option<IdImport>,
}

/// The blocks since the last checkpoint.
struct CheckpointInterval {
    /// The number of the checkpoint that will end the interval.
    number: u64,
    start: Timestamp,
    block_count: u64,
    operation_count: u64,
    request_bytes: usize,
    records: Vec<Bytes>,
}

impl CheckpointInterval {
    fn new(number: u64, start: Timestamp) -> Self {
        Self {
            number,
            start,
            block_count: 0,
            operation_count: 0,
            request_bytes: 0,
            records: Vec::new(),
        }
    }
}

impl ExecutionStage {
    pub fn new(context: ExecutionContext) -> Self {
        Self {
            context,
            loaded: None,
        }
    }

    fn resume_execution(&mut self, mut state: LoadedState, actions: &mut Vec<StateAction>) {
        let (tables, index) = state.execution.take().expect("execution is first");
        let details = &self.context.store.details;
        let unverified_numbers =
            details.start_generation(tables.get_record_count(), tables.get_details_indexes());
        actions.push(Message::CheckDetails(unverified_numbers).address_to(StageId::Details));
        let checkpoint = state.certified.checkpoint;
        let cluster_id = self.context.committee.read().get_cluster_id();
        let execution = self.loaded.insert(Execution {
            generation: state.generation,
            executor: Executor::new(tables, index, self.context.parameters, cluster_id)
                .expect("recovery has indexed every retained record")
                .with_genesis_time(self.context.opening.timestamp),
            recent_batches: BatchMap::default(),
            prefetcher: Prefetcher::default(),
            read_meter: ReadMeter::default(),
            read_progress: None,
            expired_ids: ExpiredIds::new(&self.context, &state.certified.summary),
            height: checkpoint.block.height,
            reported_height: checkpoint.block.height,
            reported_key_version: None,
            synced_number: checkpoint.number,
            seal: state.certified.summary.seal,
            stored_seal_root: None,
            backlog: VecDeque::new(),
            wait: None,
            pending_import: None,
            interval: CheckpointInterval::new(checkpoint.number + 1, checkpoint.timestamp),
        });
        execution.report_bank_keys(actions);
        let (committee, certified) = (
            self.context.committee.read().clone(),
            state.certified.clone(),
        );
        if checkpoint.get_epoch() == committee.get_epoch() {
            execution.executor.set_committee(committee);
            actions.push(StateAction::Event(StateEvent::Loaded {
                generation: state.generation,
                checkpoint,
                certificate: state.certified.certificate.clone(),
            }));
        }
        report_loaded(true, actions);
        actions.push(Message::Resume(state).address_to(StageId::Checkpoint));
        self.report_stored_seal(&certified, actions);
        self.follow_committee(actions);
    }

    /// Hands the tables and the index to recovery, to be advanced by state transfer.
    fn suspend_for_transfer(&mut self, min_height: Option<Height>, actions: &mut Vec<StateAction>) {
        let mut execution = self.loaded.take().expect("the generation was checked");
        self.context.store.ids.stop_steps();
        let batch = Batch {
            records: execution.interval.records,
            changes: Some(execution.executor.take_changes()),
            checkpoint: None,
        };
        let (tables, index) = execution.executor.into_parts();
        let suspension = Suspension {
            index: Some(index),
            tables: Some(tables),
            min_height: min_height.unwrap_or(execution.height.get_next()),
        };
        actions.push(Message::Batch(batch).address_to(StageId::Checkpoint));
        report_loaded(false, actions);
        actions.push(Message::Suspend(suspension).address_to(StageId::Checkpoint));
    }

    /// Makes recovery rebuild the state from verified files.
    fn discard_state(&mut self, min_height: Height, actions: &mut Vec<StateAction>) {
        self.loaded = None;
        self.context.store.ids.stop_steps();
        let suspension = Suspension {
            index: None,
            tables: None,
            min_height,
        };
        actions.push(StateAction::Event(StateEvent::Unavailable));
        report_loaded(false, actions);
        actions.push(Message::Suspend(suspension).address_to(StageId::Checkpoint));
    }

    fn handle_message(&mut self, message: Message, actions: &mut Vec<StateAction>) {
        match message {
            Message::Resume(state) => self.resume_execution(state, actions),
            Message::Synced { generation, number } => {
                if let Some(execution) = get_current(&mut self.loaded, generation) {
                    // A checkpoint of the previous epoch may be synced late.
                    execution.synced_number = execution.synced_number.max(number);
                    execution.report_height(actions);
                }
            }
            Message::SealStored(certified) => self.report_stored_seal(&certified, actions),
            Message::Diverged { generation, height } => {
                if get_current(&mut self.loaded, generation).is_some() {
                    self.discard_state(height, actions);
                }
            }
            _ => unreachable!("the message is not for the execution stage"),
        }
    }
}

fn get_current(loaded: &mut Option<Execution>, generation: u64) -> Option<&mut Execution> {
    let loaded = loaded.as_mut();
    loaded.filter(|execution| execution.generation == generation)
}

impl Execution {
    /// After an error from a read, nothing has changed.
    fn execute_block(
        &mut self,
        context: &ExecutionContext,
        committed: &CommittedBlock,
        is_retry: bool,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), BlockError> {
        let block = &committed.block;
        assert_eq!(block.height, self.height.get_next(), "heights have a gap");
        tracing::trace!(target: heronfield_protocol::phase_log::TARGET, height = block.height.0, "executing");
        let block_context = match self.seal {
            Some(seal) => seal.find_execution_context(block),
            None => Some(block.get_context()),
        };
        let Some(block_context) = block_context else {
            // The block only yields checkpoints, of which any can prove the seal.
            self.height = block.height;
            return Ok(());
        };
        let sizes = committed
            .requests
            .iter()
            .map(|request| (request.get_header().bank_id, request.get_operation_count()));
        let (progress, is_metered) = (self.read_progress.take(), committed.replier.is_some());
        let metered_fraction = progress
            .as_ref()
            .map_or(0.0, |progress| progress.metered_fraction);
        let build_progress = |step_fraction| ReadProgress {
            metered_fraction: metered_fraction + step_fraction,
            next_step_at: now + Duration::from_nanos(1),
        };
        // Actions leave only at the end of a step, and a measured cost must not wait for more reads.
        if progress.is_some() && !actions.is_empty() {
            self.read_progress = Some(build_progress(0.0));
            return Err(BlockError::PendingReads);
        }
        if is_metered && let Some((fraction, prices_us)) = self.prefetcher.advance_reads(block) {
            self.read_meter
                .record_block(prices_us, sizes, fraction, now);
            self.read_progress = Some(build_progress(fraction));
            return Err(BlockError::PendingReads);
        }
        let requests = list_request_contents(&committed.requests, committed.replier);
        let build_reader =
            || BlockReader::new(context, &self.recent_batches, &self.expired_ids.index);
        let early_reads = self.prefetcher.take_reads(block);
        let is_unprepared = progress.is_none() && !is_retry && early_reads.count_reads() == 0;
        let reader = build_reader()
            .with_early_reads(early_reads)
            .with_read_limit(is_metered && is_unprepared);
        let result = self
            .executor
            .execute_requests(block_context, &requests, &reader);
        let result = result.map_err(BlockError::from);
        if matches!(result, Err(BlockError::PendingReads)) {
            self.prefetcher.start_next_block(
                &mut self.executor,
                build_reader(),
                (block, block_context),
                &committed.requests,
            );
            self.read_progress = Some(build_progress(0.0));
        }
        let output = result?;
        self.prefetcher.finish_block(block, &reader);
        self.height = block.height;
        let new_seal = output.replica_change.as_ref().map(|change| Seal {
            block: block.get_ref(),
            timestamp: block.timestamp,
            calendar_time: block.calendar_time,
            proposal_digest: change.proposal.compute_digest(),
        });
        self.seal = self.seal.or(new_seal);
        // A bank that has seen the reply to a key change may connect with the new key at once.
        self.report_bank_keys(actions);
        if !output.replies.is_empty() {
            actions.push(StateAction::Replies(build_messages(
                output.replies,
                block.view,
            )));
        }
        if is_metered {
            let bank_ids = output.throttled_bank_ids.into_iter();
            actions.extend(bank_ids.map(StateAction::LookupsThrottled));
            self.read_meter.record_block(
                &output.old_read_prices_us,
                sizes,
                1.0 - metered_fraction,
                now,
            );
        }
        let records = Bytes::from(output.records.into_boxed_slice());
        if let Some(feed_block) = output.feed_block {
            let input = FeedInput::new(committed, feed_block, records.clone());
            actions.push(StateAction::Publish(input));
        }
        if !records.is_empty() {
            context
                .history
                .push_recent(output.first_record_index, records.clone());
            self.interval.records.push(records);
        }
        if context.store.details.push_runs(output.details) {
            actions.push(Message::CheckDetails(0..0).address_to(StageId::Details));
        }
        let mut page_jobs = output.page_jobs;
        page_jobs.retain(|job| {
            committed
                .replier
                .is_some_and(|index| job.is_for_replica(index))
        });
        if !page_jobs.is_empty() {
            actions.push(Message::Queries(block.view, page_jobs).address_to(StageId::Query));
        }
        if let Some(import) = output.id_import {
            let request = ImportRequest {
                generation: self.generation,
                height: self.height,
                import,
            };
            self.pending_import = Some(import);
            actions.push(Message::LoadImport(request).address_to(StageId::Recovery));
        }
        Ok(())
    }

    /// Brings the id index up to the executed block, and counts that toward a checkpoint. It can be repeated after an error.
    fn finish_block(
        &mut self,
        context: &ExecutionContext,
        committed: &CommittedBlock,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), BlockError> {
        if let Some(import) = self.pending_import
            && !self.expired_ids.import_index(context, import)
        {
            return Err(BlockError::PendingImport);
        }
        self.pending_import = None;
        self.expired_ids
            .follow_block(context, &self.executor, committed.block.rules, actions)?;
        self.advance_interval(context, committed, actions);
        self.report_height(actions);
        Ok(())
    }

    fn advance_interval(
        &mut self,
        context: &ExecutionContext,
        committed: &CommittedBlock,
        actions: &mut Vec<StateAction>,
    ) {
        let (interval, parameters) = (&mut self.interval, &context.parameters);
        let timestamp = committed.block.timestamp;
        interval.block_count += 1;
        for request in &committed.requests {
            interval.operation_count += request.get_operation_count() as u64;
            interval.request_bytes += request.as_bytes().len();
        }
        if self
            .seal
            .is_none_or(|seal| seal.block.height != self.height)
            && interval.operation_count < parameters.checkpoint_operation_count
            && interval.request_bytes < CHECKPOINT_REQUEST_BYTES
            && interval.block_count < parameters.checkpoint_block_count
            && timestamp.0.saturating_sub(interval.start.0) < parameters.checkpoint_interval_us
        {
            return;
        }
        let next_interval = CheckpointInterval::new(interval.number + 1, timestamp);
        let finished = std::mem::replace(interval, next_interval);
        let batch = Batch {
            records: finished.records,
            changes: Some(self.executor.take_changes()),
            checkpoint: Some(PendingCheckpoint {
                number: finished.number,
                block: committed.block.get_ref(),
                timestamp,
                summary: StateSummary {
                    ids_root: self.expired_ids.index.get_root(),
                    seal: self.seal,
                    ..StateSummary::default()
                },
                tables_checksum: self.executor.get_tables().compute_checksum(finished.number),
                is_corrupt: false,
                is_skippable: committed.replier.is_some() && self.seal.is_none(),
                has_large_details: committed
                    .block
                    .rules
                    .get_switches()
                    .counts_details_in_retention
                    && self.executor.get_index().get_retained_details_bytes()
                        >= parameters.retention_bytes / 2,
                image: None,
            }),
        };
        actions.push(Message::Batch(batch).address_to(StageId::Checkpoint));
    }

    fn report_height(&mut self, actions: &mut Vec<StateAction>) {
        let has_backlog = self.interval.number - self.synced_number > MAX_UNSYNCED_CHECKPOINTS;
        if self.reported_height < self.height && !has_backlog && self.wait.is_none() {
            self.reported_height = self.height;
            actions.push(StateAction::Event(StateEvent::Executed {
                generation: self.generation,
                height: self.height,
            }));
        }
    }

    fn report_bank_keys(&mut self, actions: &mut Vec<StateAction>) {
        let tables = self.executor.get_tables();
        let version = Some(tables.get_key_version());
        if std::mem::replace(&mut self.reported_key_version, version) != version {
            let banks = tables
                .list_bank_keys()
                .into_iter()
                .map(|(bank_id, keys)| BankKeys { bank_id, keys });
            actions.push(StateAction::BankKeys(banks.collect()));
        }
    }
}

impl StateStage for ExecutionStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if let Some(execution) = &mut self.loaded {
            execution.read_meter.start_step(now.monotonic, actions);
        }
        match input {
            StateInput::Command(StateCommand::Execute { generation, block }) => {
                match get_current(&mut self.loaded, generation) {
                    Some(execution) => execution.backlog.push_back(block),
                    None => backlog::record_block(&self.context, block, None),
                }
                self.execute_backlog(now.monotonic, actions)?;
            }
            StateInput::Command(StateCommand::Prefetch { block, requests }) => {
                if let Some(execution) = &mut self.loaded {
                    let reader = BlockReader::new(
                        &self.context,
                        &execution.recent_batches,
                        &execution.expired_ids.index,
                    );
                    execution.prefetcher.start_block(
                        &mut execution.executor,
                        reader,
                        &block,
                        &requests,
                    );
                }
            }
            StateInput::Command(StateCommand::Synchronize { generation })
                if get_current(&mut self.loaded, generation).is_some() =>
            {
                self.suspend_for_transfer(None, actions);
            }
            StateInput::Command(StateCommand::EnterEpoch(committee)) => {
                self.enter_epoch(committee, actions)
            }
            StateInput::Timer => self.execute_backlog(now.monotonic, actions)?,
            StateInput::Internal(message) => self.handle_message(*message.0, actions),
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let execution = self.loaded.as_ref()?;
        let retry_at = execution.wait.as_ref().map(|wait| wait.retry_at);
        let next_step_at = (execution.read_progress.as_ref()).map(|progress| progress.next_step_at);
        execution
            .read_meter
            .get_deadline()
            .or(next_step_at)
            .or(retry_at)
    }
}

/// Tells the stages that read the history whether the state is loaded.
fn report_loaded(is_loaded: bool, actions: &mut Vec<StateAction>) {
    let stage_ids = [StageId::Query, StageId::Index, StageId::Details];
    actions.extend(stage_ids.map(|stage_id| Message::SetLoaded(is_loaded).address_to(stage_id)));
}
