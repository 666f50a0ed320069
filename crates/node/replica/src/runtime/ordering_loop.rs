//! The ordering stage on the event loop of the consensus connections.
//!
//! A vote goes from the socket into the stage with no queue and no thread switch. The loop reads a
//! bounded amount from each peer per iteration, so TCP holds a flood at its sender.

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_admission::{Charge, can_queue_peer_message};
use heronfield_consensus_stage::{
    OrderingAction, OrderingInput, Persisted, RoleStage, VerificationResult,
};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::encoding::encode_into;
use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Committee, PeerMessage, ReplicaIndex, VerifiedRequest, decode_value};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::busy_polling::BusyPolling;
use super::epochs::EpochFiles;
use super::filtered_io::FilteredIo;
use super::peer_links::{PeerLinks, get_peer_index};
use super::phase_log;
use super::router::Router;
use super::time_slice::shorten_time_slice;
use super::verifier::submit_job;
use crate::Endpoint;
use crate::monitoring::{Histogram, LatencySampler};

/// The longest time between two publications of the status while it changes.
const STATUS_INTERVAL: Duration = Duration::from_millis(20);

pub(super) enum OrderingCommand {
    /// Banks' requests, with the time of their arrival.
    Requests(Vec<VerifiedRequest>, Charge, Instant),
    BankSession(SessionCredential),
    Persisted(Persisted),
    Verified(VerificationResult),
    State(StateEvent),
    Committee(Committee),
    /// A message that a peer has sent on a status connection.
    Peer(ReplicaIndex, PeerMessage),
    Shutdown,
}

pub(super) struct OrderingLoop {
    stage: RoleStage,
    epoch_files: EpochFiles,
    router: Arc<Router>,
    links: PeerLinks,
    io: FilteredIo,
    actions: Vec<OrderingAction>,
    frame: Vec<u8>,
    next_status_at: Instant,
    was_ready: bool,
    was_leader: bool,
    was_catching_up: bool,
    /// Whether the proofs of an epoch could not be stored, so that no further action may be performed.
    has_failed: bool,
    latency_sampler: LatencySampler,
    busy_polling: BusyPolling,
    iteration_seconds: Histogram,
}

impl OrderingLoop {
    pub fn new(
        stage: RoleStage,
        epoch_files: EpochFiles,
        links: PeerLinks,
        busy_polling: BusyPolling,
        router: Arc<Router>,
    ) -> Self {
        Self {
            stage,
            epoch_files,
            has_failed: false,
            links,
            io: FilteredIo::new(router.traffic_filter.clone()),
            actions: Vec::new(),
            frame: Vec::new(),
            next_status_at: Instant::now(),
            was_ready: false,
            was_leader: false,
            was_catching_up: false,
            latency_sampler: LatencySampler::new(router.metrics.request_seconds.clone()),
            busy_polling,
            iteration_seconds: router.metrics.get_stage_histogram("ordering"),
            router,
        }
    }

    fn handle_input(&mut self, input: OrderingInput) {
        self.stage.handle_input(input, self.router.read_clocks());
    }

    /// Encodes `message` once and sends it to those of `peers` that are connected.
    fn send_message(
        &mut self,
        connections: &mut Connections,
        peers: impl IntoIterator<Item = ReplicaIndex>,
        message: &PeerMessage,
    ) {
        self.frame.clear();
        encode_into(message, &mut self.frame);
        if self.frame.len() > MAX_PEER_MESSAGE_BYTES {
            // The peer would close the connection, and lose the messages behind this one too.
            return tracing::error!(
                frame_size = self.frame.len(),
                "dropping an oversized consensus message"
            );
        }
        let can_queue = |queued_size| can_queue_peer_message(message, queued_size);
        for peer in peers {
            if let Some(id) = self.links.get_connection(peer)
                && connections.get_queued_size(id).is_none_or(can_queue)
            {
                self.io
                    .send_frame(connections, id, Endpoint::Consensus(peer), &self.frame);
            }
        }
    }

    fn broadcast_message(&mut self, connections: &mut Connections, message: &PeerMessage) {
        phase_log::log_peer_message(message, true);
        self.send_message(connections, self.links.list_replicas(), message);
    }

    fn perform_action(&mut self, connections: &mut Connections, action: OrderingAction) {
        match action {
            _ if self.has_failed => {}
            OrderingAction::Send { peer, message } => {
                self.send_message(connections, [peer], &message)
            }
            OrderingAction::Broadcast(message) => {
                if matches!(message, PeerMessage::Proposal(_))
                    && let Some(voter) = self.stage.get_voter()
                {
                    let (now, interval) = (connections.get_time(), voter.get_block_interval());
                    self.router.block_schedule.record_proposal(now, interval);
                }
                self.broadcast_message(connections, &message)
            }
            OrderingAction::Refuse(refusals) => self.router.send_to_banks(refusals),
            OrderingAction::NotifyBanks(message) => self.router.broadcast_to_banks(&message),
            OrderingAction::Verify(job) => submit_job(&self.router.verifier_queues, job),
            OrderingAction::Wal(command) => self.router.send_to_wal(*command),
            OrderingAction::State(command) => {
                if let StateCommand::Execute { block, .. } = &command {
                    phase_log::log_commit(block);
                    self.latency_sampler.record_commit(block);
                    self.busy_polling
                        .record_commit(block.block.height, connections.get_time());
                }
                self.router
                    .send_to_state(heronfield_state::route_command(command), None)
            }
            OrderingAction::EnterEpoch(committee) => {
                match self.epoch_files.store_committee(&committee) {
                    Ok(()) => {
                        self.router.peers.set_committee(&committee);
                        self.links.follow_committee(connections);
                        if let Err(error) = committee.get_rules_version().require_support() {
                            self.router.report_outcome(Err(error.into()));
                        }
                    }
                    Err(error) => {
                        self.has_failed = true;
                        self.router.report_outcome(Err(error));
                    }
                }
            }
            OrderingAction::Exit => self.router.report_outcome(Ok(())),
        }
    }

    fn publish_status(&mut self, now: Instant) {
        if now >= self.next_status_at || self.was_ready != self.stage.is_ready() {
            (self.next_status_at, self.was_ready) = (now + STATUS_INTERVAL, self.stage.is_ready());
            let mut status = self.stage.get_status(self.router.read_clocks());
            self.was_catching_up = status.progress.phase == Phase::CatchingUp;
            self.was_leader = status.is_ready && status.is_leader;
            status.request_latency = self.latency_sampler.update_percentiles(now);
            self.router.status.publish_status(status);
        }
    }
}

impl Handler for OrderingLoop {
    type Command = OrderingCommand;

    fn handle_start(&mut self) {
        shorten_time_slice();
    }

    fn handle_command(&mut self, connections: &mut Connections, command: OrderingCommand) {
        match command {
            OrderingCommand::Requests(requests, _charge, arrived_at) => {
                phase_log::log_admission(&requests, arrived_at);
                if self.was_leader {
                    self.latency_sampler.record_requests(&requests, arrived_at);
                }
                self.handle_input(OrderingInput::Requests(requests))
            }
            OrderingCommand::Persisted(persisted) => {
                // The loop writes these before it reads a socket or flushes the stage.
                for message in persisted.get_messages() {
                    if let PeerMessage::Prepare(vote) = message {
                        self.busy_polling
                            .record_prepare_vote(vote.statement.0.height, connections.get_time());
                    }
                    if let PeerMessage::FirstUse(answer) = *message {
                        self.router
                            .status
                            .first_uses
                            .lock()
                            .insert(answer.replica, answer);
                    }
                    self.broadcast_message(connections, message);
                }
                self.handle_input(OrderingInput::Persisted(persisted));
            }
            OrderingCommand::Verified(result) => self.handle_input(OrderingInput::Verified(result)),
            OrderingCommand::BankSession(credential) => {
                self.handle_input(OrderingInput::BankSession(credential))
            }
            OrderingCommand::State(event) => {
                if let StateEvent::Executed { height, .. } = event {
                    self.latency_sampler
                        .record_execution(height, connections.get_time());
                }
                self.handle_input(OrderingInput::State(event))
            }
            OrderingCommand::Committee(committee) => {
                self.handle_input(OrderingInput::Committee(committee))
            }
            OrderingCommand::Peer(sender, message) => {
                self.handle_input(OrderingInput::Peer { sender, message })
            }
            OrderingCommand::Shutdown => self.handle_input(OrderingInput::Shutdown),
        }
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer) {
        self.router.record_peer_process(connections, id, peer);
        if self.links.record_connect(connections, id) {
            self.handle_input(OrderingInput::PeerConnected(get_peer_index(id)));
        }
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        let sender = get_peer_index(id);
        if !self.io.accept_frame(Endpoint::Consensus(sender), frame) {
            return;
        }
        match decode_value(frame) {
            Ok(message) => {
                phase_log::log_peer_message(&message, false);
                self.handle_input(OrderingInput::Peer { sender, message })
            }
            Err(error) => {
                tracing::warn!(%sender, %error, "malformed consensus message");
                connections.close_connection(id);
            }
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.links.record_disconnect(id, reason);
        self.handle_input(OrderingInput::PeerDisconnected(get_peer_index(id)));
    }

    fn handle_dial_failed(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.links.record_dial_failure(id, reason);
    }

    fn get_busy_poll_duration(&self, now: Instant) -> Duration {
        self.busy_polling.get_duration(now)
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.links.update_connections(connections);
        let mut actions = std::mem::take(&mut self.actions);
        self.stage
            .flush_actions(self.router.read_clocks(), &mut actions);
        for action in actions.drain(..) {
            self.perform_action(connections, action);
        }
        self.actions = actions;
        let now = Instant::now();
        self.publish_status(now);
        if self
            .links
            .report_queueing_delays(connections, self.was_catching_up)
        {
            self.handle_input(OrderingInput::LinkFull);
        }
        self.iteration_seconds
            .observe((now - connections.get_time()).as_secs_f64());
        let deadline = self.router.origin.checked_add(self.stage.get_deadline());
        self.io.send_due_frames(connections, deadline)
    }
}
