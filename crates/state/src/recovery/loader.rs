//! Chooses the targets of a load or a state transfer, and decides when it has caught up.
//!
//! Targets come only from certificates and never move backwards. The loader stays on one until it
//! is complete or peers no longer have a piece of it. A target that took longer than a request
//! timeout is followed by the newest one, so the load ends within the peers' log.

use std::sync::Arc;
use std::time::Duration;

use heronfield_pipeline::StateEvent;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Height, ReplicaIndex};

use super::Resources;
use super::builder::{StateBuilder, Step};
use super::checkpoint_poll::CheckpointPoll;
use super::progress::ProgressMeter;
use super::replay::Replay;
use crate::certified::{CertifiedState, read_certified_state};
use crate::context::Context;
use crate::history::HistoryWriter;
use crate::image::NewImage;
use crate::internal::{LoadedState, Suspension};
use crate::{StateAction, StateCounter, StateError};

/// After this many request timeouts without a checkpoint at the required height, the newest known
/// one is loaded: the others may need this replica in order to form the next.
const MIN_HEIGHT_TIMEOUT_FACTOR: u32 = 6;

/// See the module documentation.
#[derive(Default)]
pub struct Loader {
    /// The newest certified state known.
    candidate: Option<Arc<CertifiedState>>,
    /// The height that the first target should have, and until when to wait for it.
    min_height: Option<(Height, Duration)>,
    /// The state from execution, until there is a target.
    replay: Option<Replay>,
    builder: Option<StateBuilder>,
    target_started_at: Duration,
    poll: CheckpointPoll,
    progress: ProgressMeter,
    /// Whether local files have proved insufficient.
    needs_peers: bool,
    is_blocked: bool,
    has_just_sent: bool,
}

impl Loader {
    /// Starts from the stored checkpoint, if there is one.
    pub fn from_disk(resources: &mut Resources) -> Result<Self, StateError> {
        let context = &resources.context;
        context.directory.prepare_directory()?;
        if let Some(archive) = &context.archive {
            archive.prepare_directory()?;
        }
        let Some(stored) =
            read_certified_state(&context.directory, &context.committee, &context.opening)?
        else {
            tracing::warn!("the state has no intact checkpoint file; asking peers");
            return Ok(Self::default());
        };
        let record_count = stored.summary.record_count;
        resources.synced_segment_count = context.geometry.get_segment_number(record_count);
        Ok(Self {
            candidate: Some(Arc::new(stored)),
            ..Self::default()
        })
    }

    /// Starts from what the other stages have handed back.
    pub fn from_suspension(context: &Context, suspension: Suspension, now: Duration) -> Self {
        let deadline = now + context.config.request_timeout * MIN_HEIGHT_TIMEOUT_FACTOR;
        let parts = suspension.tables.zip(suspension.index);
        Self {
            candidate: context.get_certified(),
            min_height: Some((suspension.min_height, deadline)),
            replay: parts.map(|(tables, index)| Replay::from_execution(context, tables, index)),
            ..Self::default()
        }
    }

    /// Considers a peer's answer to a checkpoint poll.
    pub fn handle_checkpoint(&mut self, context: &Context, sender: ReplicaIndex, payload: &[u8]) {
        let min_number = (self.candidate.as_ref()).map_or(0, |state| state.checkpoint.number + 1);
        if let Some(state) = self
            .poll
            .verify_answer(context, sender, payload, min_number)
        {
            self.candidate = Some(Arc::new(state));
            self.is_blocked = false;
        }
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
            self.poll.send_poll(&resources.context, now, actions);
        }
        self.report_progress(&resources.context, now, actions);
        // Requests leave only when this call returns, so they never share one with disk work.
        self.has_just_sent = !self.has_just_sent && resources.downloads.send_requests(now, actions);
        if self.has_just_sent {
            return Ok(None);
        }
        resources.downloads.verify_answers(now, actions)?;
        let step = match &mut self.builder {
            Some(builder) => builder.advance_build(resources, actions)?,
            None => Step::Blocked,
        };
        self.is_blocked = matches!(step, Step::Blocked) && self.needs_peers;
        let Step::Finished(writer) = step else {
            return Ok(None);
        };
        let was_slow = now - self.target_started_at > resources.context.config.request_timeout;
        if was_slow && self.move_to_candidate(resources, now)? {
            return Ok(None);
        }
        Ok(Some(self.finish_load(*writer, generation, actions)))
    }

    fn update_target(
        &mut self,
        resources: &mut Resources,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let Some(builder) = &mut self.builder else {
            self.min_height
                .take_if(|&mut (_, deadline)| deadline <= now);
            let min_height = self.min_height.map_or(Height(0), |(height, _)| height);
            let candidate = self.candidate.clone();
            if let Some(target) =
                candidate.filter(|state| state.checkpoint.block.height >= min_height)
            {
                self.builder = Some(StateBuilder::new(resources, target, self.replay.take())?);
                self.target_started_at = now;
            }
            return Ok(());
        };
        if let Some(request) = resources.downloads.take_unavailable_request(now) {
            if request.is_for_image() {
                builder.switch_image(resources);
            }
            if self.move_to_candidate(resources, now)? {
                actions.push(StateAction::Count(StateCounter::Retargeted));
            }
            self.is_blocked = false;
        }
        Ok(())
    }

    /// Moves to the candidate if it is newer than the target, and returns whether it was.
    fn move_to_candidate(
        &mut self,
        resources: &mut Resources,
        now: Duration,
    ) -> Result<bool, StateError> {
        let (Some(builder), Some(candidate)) = (&mut self.builder, &self.candidate) else {
            return Ok(false);
        };
        let is_newer = candidate.checkpoint.number > builder.target.checkpoint.number;
        if is_newer {
            builder.set_target(resources, Arc::clone(candidate))?;
            self.target_started_at = now;
        }
        Ok(is_newer)
    }

    fn report_progress(
        &mut self,
        context: &Context,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        let (completed, total) = self.builder.as_ref().map_or((0, 0), |builder| {
            let summary = &builder.target.summary;
            let record_size = summary.history_bytes as f64 / summary.record_count.max(1) as f64;
            let (completed, total) = builder.count_records(context);
            [completed, total]
                .map(|count| (count as f64 * record_size) as u64)
                .into()
        });
        let phase = if self.needs_peers {
            Phase::Transferring
        } else {
            Phase::Verifying
        };
        let report = self.progress.update_progress(phase, completed, total, now);
        actions.extend(report.map(|report| StateAction::Event(StateEvent::Progress(report))));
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
