//! The ordering stage: consensus, gated by the handshake and by readiness.
//!
//! Ordering follows the committed chain in every phase, whatever the state is doing. The replica
//! becomes ready when the handshake is complete, its voting record covers the current view, its state
//! has matched a stable certificate at least as new as the handshake showed, and execution is close
//! to the head. A handshake that is repeated for a lost voting record asks nothing more of a state
//! that was already ready.

mod catch_up;
mod epoch_stage;
mod first_use;
mod peer_epochs;
mod slow_syncs;
mod status;
mod storage_lag;
mod sync_stall;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_consensus::{
    Consensus, ConsensusConfig, ConsensusSetup, HandshakeEvent, Participation,
};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::status::{Phase, RecoveryProgress};
use heronfield_protocol::{
    BankMessage, BlockRef, Height, Now, PeerMessage, ReplicaIndex, Statement, View,
};

use self::catch_up::CatchUp;
pub use self::epoch_stage::EpochStage;
use self::first_use::FirstUses;
use self::slow_syncs::SlowSyncs;
use self::storage_lag::StorageLag;
use self::sync_stall::SyncStall;
use crate::execution_feed::{ExecutionFeed, report_fork};
use crate::handshake::Handshake;
use crate::{OrderingAction, OrderingInput, RecoveredLog, WalCommand};

/// A stopping leader exits after this long even if its handover has not finished.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const VIEW_CHANGE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// The stage that orders requests. See the module documentation.
#[derive(Debug)]
pub struct OrderingStage {
    index: ReplicaIndex,
    config: ConsensusConfig,
    consensus: Consensus,
    handshake: Handshake,
    first_uses: FirstUses,
    /// `None` while the state is loading or being transferred.
    feed: Option<ExecutionFeed>,
    is_ready: bool,
    /// The position of the newest stable checkpoint that was known when the handshake completed.
    required_position: (u64, u64),
    /// The position of the newest certificate that the state stages have been given.
    announced_position: Option<(u64, u64)>,
    /// The block of the last [`StateCommand::Reset`].
    announced_reset_anchor: Option<BlockRef>,
    /// The block of a durable checkpoint that the WAL has not been truncated to.
    truncation_block: Option<BlockRef>,
    storage_lag: StorageLag,
    sync_stall: SyncStall,
    slow_syncs: SlowSyncs,
    state_progress: RecoveryProgress,
    catch_up: CatchUp,
    alarms: BTreeMap<&'static str, String>,
    next_view_change_request_at: Duration,
    stop_deadline: Option<Duration>,
    /// The view whose leader proposes next, as of the last flush.
    proposing_view: View,
}

impl OrderingStage {
    /// Resumes from what the WAL held. `nonce` is a random number, new at every start.
    pub fn new(setup: ConsensusSetup, log: RecoveredLog, nonce: u64, now: Now) -> Self {
        let (index, config) = (setup.index, setup.config);
        let is_record_lost = log.record.is_lost();
        let mut consensus = Consensus::new(setup, log.record, log.entry, now);
        Self {
            index,
            config,
            handshake: Handshake::new(index, consensus.get_committee(), nonce, is_record_lost),
            first_uses: FirstUses::new(&mut consensus, nonce),
            consensus,
            feed: None,
            is_ready: false,
            required_position: (0, 0),
            announced_position: None,
            announced_reset_anchor: None,
            truncation_block: None,
            storage_lag: StorageLag::default(),
            sync_stall: SyncStall::default(),
            slow_syncs: SlowSyncs::default(),
            state_progress: RecoveryProgress::default(),
            catch_up: CatchUp::default(),
            alarms: BTreeMap::new(),
            next_view_change_request_at: Duration::ZERO,
            stop_deadline: None,
            proposing_view: View::default(),
        }
    }

    /// Records `input`. Call [`Self::flush_actions`] after each batch of inputs.
    pub fn handle_input(&mut self, input: OrderingInput, now: Now) {
        match input {
            OrderingInput::Requests(requests) => self.consensus.handle_requests(requests, now),
            OrderingInput::Peer { sender, message } => self.handle_message(sender, message, now),
            OrderingInput::PeerConnected(peer) => {
                self.consensus.handle_connection(peer, now);
                self.handshake.send_request(peer, &mut self.consensus);
                self.first_uses.repeat_claim();
            }
            OrderingInput::PeerDisconnected(peer) => self.consensus.handle_disconnection(peer, now),
            OrderingInput::Persisted(mut persisted) => {
                self.first_uses
                    .record_released(&persisted.messages, now.monotonic);
                persisted.messages.append(&mut persisted.suspects);
                self.consensus
                    .handle_persisted(persisted.messages, persisted.byte_count, now);
            }
            OrderingInput::Verified(result) => self.consensus.handle_verification(result, now),
            OrderingInput::BankSession(credential) => {
                self.consensus.handle_bank_session(credential)
            }
            OrderingInput::LinkFull => self.consensus.handle_full_link(now),
            OrderingInput::State(event) => self.handle_state_event(event, now),
            OrderingInput::Committee(_) => {}
            OrderingInput::Shutdown => {
                self.stop_deadline
                    .get_or_insert(now.monotonic + HANDOVER_TIMEOUT);
            }
        }
    }

    /// Runs the timers, votes, commits, and appends the resulting work to `actions`.
    pub fn flush_actions(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        self.announce_reset(actions);
        self.first_uses
            .flush_messages(&self.consensus, now.monotonic, actions);
        if self
            .first_uses
            .get_unanswered_claim(&self.consensus)
            .is_none()
            && self
                .handshake
                .advance_handshake(&mut self.consensus, now.monotonic)
        {
            self.complete_handshake();
        }
        self.update_readiness(now);
        self.consensus.advance_protocol(now);
        self.feed_state(now, actions);
        self.request_view_change(now);
        self.observe_lag(now);
        self.announce_leader_change(now, actions);
        let sync_time = self.consensus.get_sync_time(now);
        let announcement = self.slow_syncs.take_announcement(sync_time, now.monotonic);
        actions.extend(announcement.map(OrderingAction::NotifyBanks));
        self.flush_outbox(actions);
        if let Some((record, entry, byte_count)) = self
            .consensus
            .take_append(self.truncation_block.is_some(), now)
        {
            let mut feed = self.feed.as_mut().filter(|_| self.is_ready);
            let hints = Vec::from_iter(
                entry
                    .blocks
                    .iter()
                    .filter_map(|full| feed.as_mut()?.build_prefetch(full)),
            );
            actions.push(OrderingAction::Wal(Box::new(WalCommand {
                record,
                entry,
                byte_count,
                truncation_block: self.truncation_block.take(),
            })));
            actions.extend(hints.into_iter().map(OrderingAction::State));
        }
        let is_leading = self.is_ready && self.consensus.is_leader();
        if self
            .stop_deadline
            .is_some_and(|deadline| !is_leading || now.monotonic >= deadline)
        {
            actions.push(OrderingAction::Exit);
        }
    }

    /// Returns the monotonic time at which [`Self::flush_actions`] must run even without an input. It is at
    /// most a few tens of milliseconds away, which also drives the coarse timers of this stage.
    pub fn get_deadline(&self) -> Duration {
        self.consensus.get_deadline()
    }

    /// See [`Consensus::get_block_interval`].
    pub fn get_block_interval(&self) -> Duration {
        self.consensus.get_block_interval()
    }

    /// Returns whether the replica votes and answers banks.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Panics if the stage or consensus contradicts itself. Call it after [`Self::flush_actions`].
    /// See [`Consensus::check_invariants`] for its cost.
    pub fn check_invariants(&self) {
        self.consensus.check_invariants();
        self.feed.iter().for_each(ExecutionFeed::check_invariants);
        if self.is_ready {
            assert!(self.handshake.is_complete(), "ready during the handshake");
            assert!(
                !self.consensus.get_record().is_fenced(),
                "ready below the fence"
            );
            let matched = self.feed.as_ref().and_then(ExecutionFeed::get_matched);
            assert!(
                matched.is_some_and(|matched| matched.get_position() >= self.required_position),
                "ready at {matched:?}, below required_position={:?}",
                self.required_position
            );
        }
    }

    fn handle_message(&mut self, sender: ReplicaIndex, message: PeerMessage, now: Now) {
        match message {
            PeerMessage::FirstUseClaim { nonce, .. } => {
                self.first_uses
                    .handle_claim(sender, nonce, &mut self.consensus)
            }
            PeerMessage::FirstUse(answer) => {
                if self
                    .first_uses
                    .handle_answer(sender, answer, &mut self.consensus)
                {
                    tracing::info!(
                        "the witnesses have recorded the first use of the consensus key"
                    );
                    self.restart_handshake();
                }
            }
            message => self.handle_consensus_message(sender, message, now),
        }
    }

    /// Asks the peers again, because what their answers must show depends on whether the record is lost.
    fn restart_handshake(&mut self) {
        let (nonce, consensus) = (self.handshake.get_nonce().wrapping_add(1), &self.consensus);
        let is_record_lost = consensus.get_record().is_lost();
        self.handshake =
            Handshake::new(self.index, consensus.get_committee(), nonce, is_record_lost);
    }

    fn handle_consensus_message(&mut self, sender: ReplicaIndex, message: PeerMessage, now: Now) {
        match self.consensus.handle_message(sender, message, now) {
            Some(HandshakeEvent::Answered {
                nonce,
                is_record_lost,
            }) => self.handshake.record_answer(sender, nonce, is_record_lost),
            Some(HandshakeEvent::LossDetected) => {
                tracing::warn!(peer = %sender, "a peer holds a signature that the voting record lacks");
                // The fence must cover this process's own signatures, so earlier answers do not count.
                self.restart_handshake();
                self.first_uses.discard_withheld_answers();
                self.update_readiness(now);
            }
            None => {}
        }
    }

    fn flush_outbox(&mut self, actions: &mut Vec<OrderingAction>) {
        let outbox = self.consensus.take_outbox();
        let messages = outbox.messages.into_iter();
        actions.extend(messages.map(|(peer, message)| match peer {
            Some(peer) => OrderingAction::Send { peer, message },
            None => OrderingAction::Broadcast(message),
        }));
        let jobs = outbox.verification_jobs.into_iter();
        actions.extend(jobs.map(OrderingAction::Verify));
        if !outbox.refusals.is_empty() {
            actions.push(OrderingAction::Refuse(outbox.refusals));
        }
    }

    fn complete_handshake(&mut self) {
        let fence = self.consensus.compute_fence();
        tracing::info!(%fence, "completed the start-up handshake");
        self.consensus.complete_handshake(fence);
        // A state that was ready has met the requirement of an earlier handshake and has executed
        // every block since. The next certificate that it can match may need this replica's votes.
        if !self
            .feed
            .as_ref()
            .is_some_and(ExecutionFeed::may_skip_roots)
        {
            let stable = self.consensus.get_stable_certificate();
            self.required_position =
                stable.map_or((0, 0), |stable| stable.statement.get_position());
        }
    }

    fn handle_state_event(&mut self, event: StateEvent, now: Now) {
        self.storage_lag.record_event(&event, now.monotonic);
        self.sync_stall.record_event(&event);
        match (event, &mut self.feed) {
            (
                StateEvent::Loaded {
                    generation,
                    checkpoint,
                    certificate,
                },
                feed,
            ) => {
                *feed = Some(ExecutionFeed::new(
                    generation,
                    checkpoint,
                    certificate.is_some(),
                ));
                self.is_ready = false;
                self.alarms.remove("fork");
                self.catch_up.finish_transfer(now.monotonic);
                self.consensus.resume_catch_up();
                match certificate {
                    // The feed reports the fork.
                    _ if self.consensus.is_dropped(&checkpoint.block) => {}
                    Some(certificate) => {
                        self.consensus.handle_stored_certificate(certificate, now);
                        self.consensus.skip_to_checkpoint(&checkpoint);
                        self.truncation_block = Some(checkpoint.block);
                    }
                    None => self.consensus.handle_local_checkpoint(checkpoint),
                }
            }
            (StateEvent::Executed { generation, height }, Some(feed)) => {
                feed.record_execution(generation, height);
                self.consensus
                    .record_execution(feed.get_executed_height(), now);
            }
            (StateEvent::Matched(checkpoint), Some(feed)) => feed.record_match(checkpoint),
            (StateEvent::Executed { .. } | StateEvent::Matched(_), None)
            | (
                StateEvent::Sealed(_) | StateEvent::Fetched { .. } | StateEvent::NextCommittee(_),
                _,
            ) => {}
            (StateEvent::CheckpointReady(checkpoint), _) => {
                self.consensus.handle_local_checkpoint(checkpoint);
            }
            (StateEvent::Durable(checkpoint), _) => self.truncation_block = Some(checkpoint.block),
            (StateEvent::Unavailable, _) => self.close_feed(now),
            (StateEvent::Progress(progress), _) => self.state_progress = progress,
            (StateEvent::Alarm { kind, text }, _) => match text {
                Some(text) => drop(self.alarms.insert(kind, text)),
                None => drop(self.alarms.remove(kind)),
            },
        }
    }

    fn close_feed(&mut self, now: Now) {
        self.feed = None;
        self.state_progress = RecoveryProgress {
            phase: Phase::Transferring,
            ..RecoveryProgress::default()
        };
        self.update_readiness(now);
    }

    /// Tells the state stages of a view reset, which may have dropped the required checkpoint.
    fn announce_reset(&mut self, actions: &mut Vec<OrderingAction>) {
        if let Some(anchor) = self.consensus.get_reset_anchor()
            && self.announced_reset_anchor.replace(anchor) != Some(anchor)
        {
            if self.consensus.get_stable_certificate().is_none() {
                (self.required_position, self.announced_position) = ((0, 0), None);
            }
            actions.push(OrderingAction::State(StateCommand::Reset(anchor)));
        }
    }

    fn feed_state(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        if let Some(stable) = self.consensus.get_stable_certificate()
            && self.announced_position < Some(stable.statement.get_position())
        {
            self.announced_position = Some(stable.statement.get_position());
            self.sync_stall
                .record_stable_checkpoint(stable.statement.number, now.monotonic);
            actions.push(OrderingAction::State(StateCommand::Stable(stable.clone())));
        }
        let mut fed_height = Height(0);
        if let Some(feed) = &mut self.feed {
            let byte_limit = self.config.in_flight_bytes;
            let replier = self.is_ready.then_some(self.index);
            while let Some(command) = feed.take_command(&mut self.consensus, byte_limit, replier) {
                actions.push(OrderingAction::State(command));
            }
            fed_height = feed.get_executed_height();
            if feed.is_forked() {
                self.alarms.insert("fork", report_fork(fed_height));
                let generation = feed.get_generation();
                actions.push(OrderingAction::State(StateCommand::Refetch { generation }));
                self.close_feed(now);
                self.state_progress.phase = Phase::NotExecuting;
            } else if feed.get_next_height() < self.consensus.get_tail_start_height() {
                tracing::info!(height = %feed.get_next_height(), "the next block is gone; transferring state");
                if self.catch_up.start_transfer(now.monotonic) {
                    self.consensus.pause_catch_up();
                }
                self.request_transfer(now, actions);
            } else {
                let backlog = self
                    .consensus
                    .find_skippable_backlog(fed_height, byte_limit);
                if self.catch_up.skip_backlog(backlog, now.monotonic) {
                    tracing::info!(height = %fed_height, "execution gains too slowly; transferring state");
                    self.request_transfer(now, actions);
                }
            }
        }
        self.consensus
            .evict_committed_blocks(fed_height, self.is_ready);
    }

    fn request_transfer(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        let generation = self.feed.as_ref().map(ExecutionFeed::get_generation);
        let command = generation.map(|generation| StateCommand::Synchronize { generation });
        actions.extend(command.map(OrderingAction::State));
        self.close_feed(now);
    }

    fn observe_lag(&mut self, now: Now) {
        let Some(feed) = self.feed.as_ref().filter(|_| self.handshake.is_complete()) else {
            return;
        };
        let lag = self
            .consensus
            .get_commit_target_height()
            .count_since(feed.get_executed_height());
        let is_catching_up = lag > self.config.window_block_count
            && (!self.is_ready || self.consensus.find_impairment(now) == Some(Phase::CatchingUp));
        self.catch_up
            .record_lag(is_catching_up.then_some(lag), now.monotonic);
    }

    fn update_readiness(&mut self, now: Now) {
        let was_ready = self.is_ready;
        self.is_ready = self.handshake.is_complete()
            && !self.consensus.get_record().is_fenced()
            && self.feed.is_some()
            && (was_ready || self.is_caught_up());
        if self.is_ready != was_ready {
            tracing::info!(is_ready = self.is_ready, "readiness changed");
        }
        if self.is_ready && !was_ready {
            self.catch_up = CatchUp::default();
        }
        let participation = match (self.is_ready, self.stop_deadline) {
            (false, _) if self.has_matched_state() && !self.consensus.is_far_behind() => {
                Participation::Joining
            }
            (false, _) => Participation::Following,
            (true, None) => Participation::Voting,
            (true, Some(_)) => Participation::Stopping,
        };
        self.consensus.set_participation(participation, now);
    }

    /// Returns whether the state has matched the required checkpoint, and can continue from the tail.
    fn has_matched_state(&self) -> bool {
        self.feed.as_ref().is_some_and(|feed| {
            let matched = feed.get_matched();
            matched.is_some_and(|matched| matched.get_position() >= self.required_position)
                && feed.get_next_height() >= self.consensus.get_tail_start_height()
        })
    }

    fn is_caught_up(&self) -> bool {
        let target_height = self.consensus.get_commit_target_height();
        self.has_matched_state()
            && self.feed.as_ref().is_some_and(|feed| {
                target_height.count_since(feed.get_executed_height())
                    <= self.config.window_block_count
            })
    }

    /// Tells the banks when this replica stops being the next to propose, or succeeds a leader whose failure
    /// they cannot see. A message per bank delays the first proposal, so it sends none otherwise.
    fn announce_leader_change(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        let is_leader = |view| self.consensus.get_committee().get_leader(view) == self.index;
        let view = match self.consensus.compute_fence() {
            view if is_leader(view) && self.stop_deadline.is_some() => view.get_next(),
            view => view,
        };
        let previous_view = std::mem::replace(&mut self.proposing_view, view);
        let must_claim = || is_leader(view) && !self.consensus.has_leader_left(previous_view, now);
        if view != previous_view && (is_leader(previous_view) || must_claim()) {
            actions.push(OrderingAction::NotifyBanks(BankMessage::LeaderChange(view)));
        }
    }

    /// Asks for the view to end if only the fence keeps this replica from voting.
    fn request_view_change(&mut self, now: Now) {
        if self.handshake.is_complete()
            && self.consensus.get_record().is_fenced()
            && now.monotonic >= self.next_view_change_request_at
            && self.is_caught_up()
        {
            self.next_view_change_request_at = now.monotonic + VIEW_CHANGE_REQUEST_INTERVAL;
            self.consensus.request_view_change();
        }
    }
}
