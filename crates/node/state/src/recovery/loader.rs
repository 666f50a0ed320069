//! Chooses the targets of a load or a state transfer, and decides when it has caught up.
//!
//! Targets come only from certificates and never move behind the replica's own state. The loader
//! stays on one until it is complete, peers no longer have a piece of it, or a view reset may have
//! dropped it. If peers lack the images of their newest states, it takes a state that one of them has stored,
//! but none before its first target. Each complete target is verified and stored. The transfer then continues to the newest
//! checkpoint while that halves the lag and is faster than execution, whose one thread gains little on
//! busy peers. Otherwise the load ends: only ordering knows whether it holds the next block, and it starts
//! another transfer if it does not.
//!
//! Let u be the growth of the history divided by the bandwidth that the banks' broadcasts leave. Each
//! further transfer lasts u times as long as the one before, plus a fixed time c of a few round trips
//! and syncs. So they converge if u < 1 and the blocks of c / (1 - u) fit in `catch_up_bytes`. Peers
//! that discard their archive need u < 1 for the first transfer too, or they delete its segments faster
//! than it fetches them.

use std::sync::Arc;
use std::time::Duration;

use heronfield_pipeline::StateEvent;
use heronfield_protocol::status::{Phase, RecoveryProgress};
use heronfield_protocol::{BlockRef, Checkpoint, Height, ReplicaIndex, Statement, Timestamp};
use heronfield_state_files::certified::{CertifiedState, read_certified_state};
use heronfield_state_files::history::HistoryWriter;
use heronfield_state_files::image::{NewImage, PartialImage};

use super::Resources;
use super::builder::{StateBuilder, Step};
use super::checkpoint_poll::{CheckpointPoll, POLL_REQUEST_ID};
use super::fetched_marker::FetchedMarker;
use super::progress::ProgressMeter;
use super::replay::Replay;
use super::stall_alarm::StallAlarm;
use super::stored_state_poll::StoredStatePoll;
use crate::context::RecoveryContext;
use crate::internal::{LoadedState, Suspension};
use crate::{StateAction, StateCounter, StateError};

/// After this many request timeouts without an honest peer's checkpoint at the required height, the
/// newest known one is loaded: the others may need this replica in order to form the next.
const FIRST_TARGET_TIMEOUT_FACTOR: u32 = 6;
/// A transfer takes at least this long, in round trips and syncs.
const MIN_TRANSFER_DURATION: Duration = Duration::from_millis(100);

/// See the module documentation.
#[derive(Default)]
pub struct Loader {
    /// The certified state that the replica had before this load. Only that can be a fork.
    own_state: Option<Arc<CertifiedState>>,
    /// The newest certified state known.
    candidate: Option<Arc<CertifiedState>>,
    /// The height that the first target should have.
    min_height: Height,
    /// Until when to wait for a suitable first target.
    first_target_deadline: Option<Duration>,
    /// The block time that the first target should have, and until when to wait for that.
    min_timestamp: (Timestamp, Duration),
    /// When the first target was chosen.
    started_at: Duration,
    /// The position of the first target. A faulty peer can supply no older one later.
    min_position: (u64, u64),
    /// The state from execution, until there is a target.
    replay: Option<Replay>,
    builder: Option<StateBuilder>,
    poll: CheckpointPoll,
    stored_state_poll: StoredStatePoll,
    /// Whether a peer has stored the target, and so has one of its images.
    is_target_stored: bool,
    /// Until when refusals are ignored, because peers have lacked both images. The fetcher paces its repeats.
    next_retarget: Duration,
    progress: ProgressMeter,
    /// The size of the last image that was requested, which counts toward the progress.
    fetched_image_bytes: u64,
    stall_alarm: StallAlarm,
    /// Whether local files have proved insufficient.
    needs_peers: bool,
    is_blocked: bool,
    has_just_sent: bool,
    is_forked: bool,
}

impl Loader {
    /// Starts from the stored checkpoint, if there is one.
    pub fn from_disk(resources: &mut Resources) -> Result<Self, StateError> {
        let context = &resources.context;
        context.store.directory.prepare_directory()?;
        context.archive.prepare_directory()?;
        let stored = read_certified_state(
            &context.store.directory,
            &context.get_committee(),
            &context.opening,
        )?;
        resources.fetched_marker =
            FetchedMarker::open_marker(&context.store.directory, stored.is_some())?;
        let Some(stored) = stored else {
            tracing::warn!("the state has no intact checkpoint file; asking peers");
            return Ok(Self::default());
        };
        let record_count = stored.summary.record_count;
        resources.synced_segment_count = context.geometry.get_segment_number(record_count);
        resources.stored_summary = Some(stored.summary);
        let own_state = Some(Arc::new(stored));
        Ok(Self {
            candidate: own_state.clone(),
            own_state,
            ..Self::default()
        })
    }

    /// Starts from what the other stages have handed back, and the `new_image` of their tables that is not yet written.
    pub fn from_suspension(
        context: &RecoveryContext,
        suspension: Suspension,
        new_image: Option<NewImage>,
    ) -> Self {
        let parts = suspension.tables.zip(suspension.index);
        Self {
            own_state: context.store.get_certified(),
            candidate: context.store.get_certified(),
            min_height: suspension.min_height,
            replay: parts
                .map(|(tables, index)| Replay::from_execution(context, tables, index, new_image)),
            ..Self::default()
        }
    }

    /// Considers a peer's answer to a checkpoint poll.
    pub fn handle_checkpoint(
        &mut self,
        resources: &Resources,
        sender: ReplicaIndex,
        payload: Option<&[u8]>,
        reset_anchor: Option<BlockRef>,
    ) {
        let Some(payload) = payload else {
            return self.poll.record_empty_answer(sender);
        };
        let position = self
            .candidate
            .as_ref()
            .map(|state| state.checkpoint.get_position());
        let is_candidate = |checkpoint: &Checkpoint| {
            Some(checkpoint.get_position()) > position
                && !resources.dropped_blocks.contains(&checkpoint.block)
                && reset_anchor.is_none_or(|anchor| !anchor.proves_dropped(&checkpoint.block))
        };
        if let Some(state) =
            self.poll
                .verify_answer(&resources.context, sender, payload, is_candidate)
        {
            self.candidate = Some(Arc::new(state));
            self.is_blocked = false;
        }
    }

    /// Considers a peer's answer to a poll for its stored state.
    pub fn handle_stored_state(
        &mut self,
        context: &RecoveryContext,
        sender: ReplicaIndex,
        payload: &[u8],
    ) {
        self.stored_state_poll
            .handle_answer(context, sender, payload);
    }

    /// Forgets a peer's state that `anchor` proves dropped, as the candidate and as the target.
    pub fn discard_dropped_states(&mut self, resources: &mut Resources, anchor: BlockRef) {
        let is_dropped = |state: &CertifiedState| anchor.proves_dropped(&state.checkpoint.block);
        if self.needs_peers && self.candidate.as_deref().is_some_and(is_dropped) {
            // A target below the replica's own state would be taken for a fork.
            self.candidate = self.own_state.clone().filter(|state| !is_dropped(state));
            // The answers so far have not shown their other checkpoints.
            (self.poll, self.first_target_deadline) = Default::default();
        }
        self.abandon_peer_target(resources, is_dropped);
    }

    /// Starts over from the replica's own state if the target is a peer's and satisfies `should_abandon`.
    fn abandon_peer_target(
        &mut self,
        resources: &mut Resources,
        should_abandon: impl FnOnce(&CertifiedState) -> bool,
    ) {
        if let Some(builder) = &self.builder
            && !self.is_own_state(&builder.target)
            && should_abandon(&builder.target)
        {
            let checkpoint_number = builder.target.checkpoint.number;
            tracing::info!(
                checkpoint_number,
                "abandoning a target from before a view reset"
            );
            resources.downloads.cancel_all();
            resources
                .context
                .store
                .restore_certified(self.own_state.clone());
            (self.builder, self.is_blocked) = (None, false);
        }
    }

    fn is_own_state(&self, state: &CertifiedState) -> bool {
        self.own_state
            .as_ref()
            .is_some_and(|own| own.checkpoint == state.checkpoint)
    }

    /// Returns whether the loaded tables list a view reset that has kept fewer records than the replica's own state has.
    /// That shows a fork in a segment that the target has expired, and that is therefore never compared.
    fn has_dropped_state(&self) -> bool {
        let replay = self
            .builder
            .as_ref()
            .and_then(|builder| builder.replay.as_ref());
        replay
            .zip(self.own_state.as_ref())
            .is_some_and(|(replay, own)| {
                replay.tables.list_resets().resets.iter().any(|reset| {
                    u64::from(reset.reset_number) > own.get_reset_number()
                        && reset.record_index < own.summary.record_count
                })
            })
    }

    /// Returns whether the load has ended because the replica's state is not part of the history.
    pub fn is_forked(&self) -> bool {
        self.is_forked
    }

    /// Notes that a download has received an answer.
    pub fn unblock_downloads(&mut self) {
        self.is_blocked = false;
    }

    /// Returns when [`Self::advance_load`] must next run, apart from the downloads' deadline.
    pub fn get_deadline(&self) -> Duration {
        if self.is_blocked {
            self.poll.get_deadline()
        } else {
            Duration::ZERO
        }
    }

    /// Does a bounded amount of work. At the end, returns the state and an image left to write.
    pub fn advance_load(
        &mut self,
        resources: &mut Resources,
        generation: u64,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<Option<(LoadedState, Option<NewImage>)>, StateError> {
        self.update_target(resources, now, actions)?;
        self.needs_peers |= self.builder.is_none() || resources.downloads.is_active();
        if self.needs_peers {
            let context = &resources.context;
            self.poll.send_poll(context, POLL_REQUEST_ID, now, actions);
            if (self.builder.as_ref()).is_some_and(StateBuilder::lacks_both_images) {
                self.stored_state_poll.send_poll(context, now, actions);
            }
            let progress = self
                .builder
                .as_ref()
                .map(|builder| builder.count_bytes(resources));
            let remaining_bytes = progress
                .and_then(|((completed, total), is_final)| is_final.then_some(total - completed));
            self.stall_alarm
                .update_alarm(resources, remaining_bytes, now, actions);
        }
        self.report_progress(resources, now, actions);
        // Requests leave only when this call returns, so they never share one with disk work.
        self.has_just_sent = !self.has_just_sent && resources.downloads.send_requests(now, actions);
        if self.has_just_sent {
            return Ok(None);
        }
        resources.downloads.verify_answers(now, actions)?;
        let has_dropped_state = self.has_dropped_state();
        let step = match &mut self.builder {
            Some(_) if has_dropped_state => Step::Forked,
            Some(builder) => builder.advance_build(resources, now, actions)?,
            None => Step::Blocked,
        };
        self.is_blocked = matches!(step, Step::Blocked) && self.needs_peers;
        if matches!(step, Step::Forked) && resources.fetched_marker.is_present() {
            self.stall_alarm.clear_alarm(actions);
            resources.discard_fetched_state()?;
            *self = Self::default();
        } else if matches!(step, Step::Forked) {
            resources
                .context
                .store
                .restore_certified(self.own_state.clone());
            self.report_fork(actions);
        }
        let Step::Finished(writer) = step else {
            return Ok(None);
        };
        self.stall_alarm.clear_alarm(actions);
        if self.should_continue(&resources.context, now) {
            self.continue_transfer(&resources.context, now, actions);
            return Ok(None);
        }
        Ok(Some(self.finish_load(*writer, generation, actions)))
    }

    /// Returns whether the records after the finished target are better transferred than executed.
    fn should_continue(&self, context: &RecoveryContext, now: Duration) -> bool {
        let (Some(builder), Some(candidate)) = (&self.builder, &self.candidate) else {
            return false;
        };
        let summary = &builder.target.summary;
        let own_count = self.own_state.as_ref().map(|own| own.summary.record_count);
        let first_index = summary.get_first_stored_index().max(own_count.unwrap_or(0));
        let fetched_count = summary.record_count.saturating_sub(first_index) as f64;
        // The candidate shows the load, but its answer may have waited behind the records.
        let newer_count = (candidate.summary.record_count).saturating_sub(summary.record_count);
        let newer_span =
            (candidate.checkpoint.timestamp).duration_since(builder.target.checkpoint.timestamp);
        let duration = now - self.started_at;
        let missed_count = match newer_span.is_zero() {
            true => 0.0,
            false => newer_count as f64 * duration.div_duration_f64(newer_span).max(1.0),
        };
        let seconds_per_record = context.config.execution_time_per_record.as_secs_f64();
        missed_count <= fetched_count / 2.0
            && missed_count * seconds_per_record >= MIN_TRANSFER_DURATION.as_secs_f64()
            && fetched_count * seconds_per_record >= duration.as_secs_f64()
    }

    /// Starts another transfer from the finished target, without the cost of a mirror of the tables.
    fn continue_transfer(
        &mut self,
        context: &RecoveryContext,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        let builder = self.builder.take().expect("the builder has finished");
        let replay = builder.replay.expect("the builder has finished");
        tracing::info!(
            record_count = builder.target.summary.record_count,
            "reached the target; transferring what has committed since"
        );
        actions.push(StateAction::Count(StateCounter::TransferContinued));
        let suspension = Suspension {
            index: Some(replay.index),
            tables: Some(replay.tables),
            min_height: builder.target.checkpoint.block.height.get_next(),
        };
        // Outdated answers to earlier polls may still be on the link.
        let min_progress = (now - self.started_at) / 2;
        *self = Self {
            min_timestamp: (
                builder
                    .target
                    .checkpoint
                    .timestamp
                    .saturating_add(min_progress),
                now + context.config.request_timeout / 2,
            ),
            ..Self::from_suspension(context, suspension, replay.new_image)
        };
    }

    fn update_target(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        // A state of a later reset need not extend the target.
        let reset_number = self
            .candidate
            .as_deref()
            .map(CertifiedState::get_reset_number);
        self.abandon_peer_target(resources, |target| {
            Some(target.get_reset_number()) < reset_number
        });
        let Some(builder) = &mut self.builder else {
            if let Some(target) = self.choose_first_target(&resources.context, now) {
                self.started_at = now;
                self.min_position = target.checkpoint.get_position();
                self.is_target_stored = false;
                self.builder = Some(StateBuilder::new(resources, target, self.replay.take())?);
            }
            return Ok(());
        };
        if now < self.next_retarget {
            return Ok(());
        }
        let Some(request) = resources.downloads.take_unavailable_request() else {
            return Ok(());
        };
        if builder.is_inherited_request(request) {
            return Ok(());
        }
        self.stall_alarm.record_retarget();
        self.is_blocked = false;
        if request.is_for_image() {
            builder.switch_image(resources);
            if builder.has_tried_both_images() {
                self.next_retarget = self.poll.get_deadline();
            }
            if self.is_target_stored && builder.replay.is_none() && !builder.lacks_both_images() {
                return Ok(());
            }
        }
        let Some(candidate) = self.candidate.clone() else {
            return Ok(());
        };
        let position = builder.target.checkpoint.get_position();
        let stored_state = (builder.lacks_both_images())
            .then(|| (self.stored_state_poll).take_state(self.min_position, &candidate))
            .flatten()
            .filter(|state| state.checkpoint.get_position() != position);
        self.is_target_stored = stored_state.is_some();
        if let Some(state) = stored_state {
            self.next_retarget = now;
            resources.downloads.cancel_all();
            if state.checkpoint.get_position() < position {
                let store = &resources.context.store;
                store.restore_certified(self.own_state.clone());
            }
            *builder = StateBuilder::new(resources, state, None)?;
        } else if candidate.checkpoint.get_position() > position {
            builder.set_target(resources, candidate)?;
        } else {
            return Ok(());
        }
        actions.push(StateAction::Count(StateCounter::Retargeted));
        Ok(())
    }

    /// A faulty peer that answers first could otherwise supply an outdated target to every transfer,
    /// and one that has missed a view reset a dropped one.
    fn choose_first_target(
        &mut self,
        context: &RecoveryContext,
        now: Duration,
    ) -> Option<Arc<CertifiedState>> {
        let timeout = context.config.request_timeout * FIRST_TARGET_TIMEOUT_FACTOR;
        let deadline = *self.first_target_deadline.get_or_insert(now + timeout);
        let is_trusted = !self.needs_peers || self.poll.has_honest_answer(context);
        let (min_timestamp, timestamp_deadline) = self.min_timestamp;
        self.candidate
            .clone()
            .filter(|state| {
                state.checkpoint.timestamp >= min_timestamp || timestamp_deadline <= now
            })
            .filter(|state| match deadline <= now {
                true => self.poll.has_reset_witness(context) || self.is_own_state(state),
                false => is_trusted && state.checkpoint.block.height >= self.min_height,
            })
    }

    fn report_progress(
        &mut self,
        resources: &Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        let (completed, total) = self
            .builder
            .as_ref()
            .map_or((0, 0), |builder| builder.count_bytes(resources).0);
        if let Some(partial) = resources.downloads.get_partial_image() {
            self.fetched_image_bytes = partial.layout.get_file_length() as u64;
        }
        let missing_bytes = resources
            .downloads
            .get_partial_image()
            .map_or(0, PartialImage::count_missing_bytes);
        let completed = completed + self.fetched_image_bytes - missing_bytes as u64;
        let total = total + self.fetched_image_bytes;
        let phase = if self.needs_peers {
            Phase::Transferring
        } else {
            Phase::Verifying
        };
        let report = self.progress.update_progress(phase, completed, total, now);
        actions.extend(report.map(|report| StateAction::Event(StateEvent::Progress(report))));
    }

    fn report_fork(&mut self, actions: &mut Vec<StateAction>) {
        let builder = self.builder.take().expect("the builder has found the fork");
        let text = format!(
            "the state has records that are not in the history of checkpoint {}; \
             if a view reset dropped them, restart with an empty data directory",
            builder.target.checkpoint.number
        );
        tracing::error!("{text}");
        self.is_forked = true;
        self.stall_alarm.clear_alarm(actions);
        actions.push(StateAction::Event(StateEvent::Alarm {
            kind: "fork",
            text: Some(text),
        }));
        actions.push(StateAction::Event(StateEvent::Progress(RecoveryProgress {
            phase: Phase::NotExecuting,
            ..RecoveryProgress::default()
        })));
    }

    fn finish_load(
        &mut self,
        writer: HistoryWriter,
        generation: u64,
        actions: &mut Vec<StateAction>,
    ) -> (LoadedState, Option<NewImage>) {
        let builder = self.builder.take().expect("the builder has finished");
        let mut replay = builder.replay.expect("the builder has finished");
        if replay.is_from_execution {
            actions.push(StateAction::Count(StateCounter::SynchronizedInMemory));
        }
        tracing::info!(
            checkpoint_number = builder.target.checkpoint.number,
            record_count = builder.target.summary.record_count,
            used_peers = self.needs_peers,
            "the state is verified"
        );
        let state = LoadedState {
            generation,
            certified: builder.target,
            mirror: Some(replay.tables.split_mirror()),
            execution: Some((replay.tables, replay.index)),
            writer,
        };
        (state, replay.new_image)
    }
}
