//! An event loop that serves a share of the banks: it admits their requests and routes the replies.
//!
//! The requests of one iteration are one signature batch and one command to ordering. A connection
//! that causes refusals, or whose bank exceeds its request rate, is not read for a while, so a flood
//! waits in its own TCP window.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::encoding::encode_into;
use heronfield_protocol::request::MAX_BANK_SESSION_COUNT;
use heronfield_protocol::{BankId, BankMessage, PublicKey, RefusalReason, SessionId};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::budget::ByteBudget;
use super::filtered_io::FilteredIo;
use super::input_interval::InputInterval;
use super::ordering_loop::OrderingCommand;
use super::pause_schedule::PauseSchedule;
use super::reply_backlog::ReplyBacklog;
use super::request_limiter::RequestLimiter;
use super::router::Router;
use crate::monitoring::{Histogram, LatencySampler};
use crate::{AdmissionOutput, AdmissionStage, Endpoint, ReplicaConfig};

/// The most memory in requests that one loop may have queued for ordering.
const ORDERING_BUDGET_SIZE: usize = 32 << 20;
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// An invalid signature fails the batch for every bank in it, so it causes a long pause.
const UNAUTHORIZED_PAUSE: Duration = Duration::from_secs(1);

pub(super) enum BankCommand {
    Send(Vec<AddressedMessage>),
    /// Closes the bank's connections whose key is no longer in the directory.
    CheckKeys(BankId),
}

#[derive(Default)]
struct Bank {
    /// Oldest first.
    sessions: Vec<(SessionId, ConnectionId)>,
    limiter: RequestLimiter,
}

pub(super) struct BankLoop {
    router: Arc<Router>,
    admission: AdmissionStage,
    /// An entry outlives the bank's connections, so reconnecting does not reset its limiter.
    banks: HashMap<BankId, Bank>,
    ordering_budget: ByteBudget,
    pauses: PauseSchedule,
    reply_backlog: ReplyBacklog,
    input_interval: InputInterval,
    io: FilteredIo,
    frame: Vec<u8>,
    latency_sampler: LatencySampler,
    batch_seconds: Histogram,
}

impl BankLoop {
    pub fn new(config: &ReplicaConfig, router: Arc<Router>) -> Self {
        Self {
            admission: AdmissionStage::new(router.cluster_id),
            banks: HashMap::new(),
            ordering_budget: ByteBudget::new(ORDERING_BUDGET_SIZE),
            pauses: PauseSchedule::default(),
            reply_backlog: ReplyBacklog::default(),
            input_interval: InputInterval::new(config),
            io: FilteredIo::new(router.traffic_filter.clone()),
            frame: Vec::new(),
            latency_sampler: LatencySampler::new(router.metrics.request_seconds.clone()),
            batch_seconds: router.metrics.get_stage_histogram("admission"),
            router,
        }
    }

    fn send_messages(&mut self, connections: &mut Connections, messages: Vec<AddressedMessage>) {
        for AddressedMessage {
            bank_id,
            session_id,
            message,
        } in messages
        {
            let sessions = self.get_sessions(bank_id);
            let Some(&(_, id)) = sessions.iter().find(|(other, _)| *other == session_id) else {
                continue;
            };
            match &message {
                BankMessage::Reply(reply) => self
                    .latency_sampler
                    .record_reply(&reply.request_digest, connections.get_time()),
                BankMessage::Refusal { reason, .. } => {
                    self.record_refusal(connections, id, *reason)
                }
            }
            self.frame.clear();
            encode_into(&message, &mut self.frame);
            self.io.send_frame(
                connections,
                id,
                Endpoint::Bank(bank_id, session_id),
                &self.frame,
            );
            self.reply_backlog.record_send(connections, id);
        }
    }

    fn record_refusal(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: RefusalReason,
    ) {
        self.router.metrics.count_refusal(reason);
        match reason {
            RefusalReason::Busy | RefusalReason::InvalidExpiry => {
                self.pauses.pause_connection(connections, id, BUSY_PAUSE)
            }
            RefusalReason::Unauthorized => {
                self.pauses
                    .pause_connection(connections, id, UNAUTHORIZED_PAUSE)
            }
            RefusalReason::NotReady | RefusalReason::NotLeader => {}
        }
    }

    fn check_keys(&self, connections: &mut Connections, bank_id: BankId) {
        let directory = self.router.bank_keys.read();
        for &(_, id) in self.get_sessions(bank_id) {
            if connections
                .get_peer(id)
                .is_some_and(|peer| !directory.is_bank_key(bank_id, &PublicKey(peer.public_key)))
            {
                connections.close_connection(id);
            }
        }
    }

    fn forward_requests(&mut self, connections: &mut Connections) {
        let AdmissionOutput { requests, refusals } = match self.ordering_budget.is_exhausted() {
            true => self.admission.refuse_all(RefusalReason::Busy),
            false => self.admission.flush_batch(),
        };
        if let Some(first_request) = requests.first() {
            let started_at = connections.get_time();
            self.latency_sampler
                .record_request(first_request.get_digest(), started_at);
            let (request_count, size) = (
                requests.len(),
                requests
                    .iter()
                    .map(|request| request.get_memory_bytes())
                    .sum(),
            );
            self.router
                .ordering_loop
                .send_command(OrderingCommand::Requests(
                    requests,
                    self.ordering_budget.charge_bytes(size),
                ));
            self.router
                .metrics
                .admitted_requests
                .inc_by(request_count as u64);
            self.batch_seconds
                .observe(started_at.elapsed().as_secs_f64());
        }
        self.send_messages(connections, refusals);
    }

    fn get_sessions(&self, bank_id: BankId) -> &[(SessionId, ConnectionId)] {
        self.banks.get(&bank_id).map_or(&[], |bank| &bank.sessions)
    }

    fn limit_request_rate(&mut self, connections: &mut Connections, bank_id: BankId) {
        let (bank, now) = (
            self.banks.entry(bank_id).or_default(),
            connections.get_time(),
        );
        bank.limiter.record_request(now);
        if let Some(duration) = bank.limiter.get_required_pause(now) {
            for &(_, id) in &bank.sessions {
                self.pauses.pause_connection(connections, id, duration);
            }
        }
    }

    fn identify_session(&self, peer: Option<&Peer>) -> Option<(BankId, SessionId)> {
        match self.router.identify_endpoint(peer?)? {
            Endpoint::Bank(bank_id, session_id) => Some((bank_id, session_id)),
            _ => None,
        }
    }
}

impl Handler for BankLoop {
    type Command = BankCommand;

    fn handle_command(&mut self, connections: &mut Connections, command: BankCommand) {
        match command {
            BankCommand::Send(messages) => self.send_messages(connections, messages),
            BankCommand::CheckKeys(bank_id) => self.check_keys(connections, bank_id),
        }
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer) {
        self.router.metrics.bank_connections.inc();
        let Some((bank_id, session_id)) = self.identify_session(Some(peer)) else {
            return connections.close_connection(id);
        };
        let Bank { sessions, limiter } = self.banks.entry(bank_id).or_default();
        if let Some(duration) = limiter.get_required_pause(connections.get_time()) {
            self.pauses.pause_connection(connections, id, duration);
        }
        let replaced_index = sessions.iter().position(|(other, _)| *other == session_id);
        if let Some(index) =
            replaced_index.or((sessions.len() >= MAX_BANK_SESSION_COUNT).then_some(0))
        {
            connections.close_connection(sessions.remove(index).1);
        }
        sessions.push((session_id, id));
        if let Some(secret) = peer.hello.secret {
            self.router
                .ordering_loop
                .send_command(OrderingCommand::BankSession(SessionCredential {
                    bank_id,
                    session_id,
                    public_key: PublicKey(peer.public_key),
                    session_key: SessionKey(secret.0),
                }));
        }
        // The key may have been revoked since the handshake.
        self.check_keys(connections, bank_id);
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        let Some((bank_id, session_id)) = self.identify_session(connections.get_peer(id)) else {
            return;
        };
        self.limit_request_rate(connections, bank_id);
        if self
            .io
            .accept_frame(Endpoint::Bank(bank_id, session_id), frame)
            && let Err(error) = self.admission.handle_frame(bank_id, session_id, frame)
        {
            tracing::debug!(%bank_id, %error, "malformed request");
            connections.close_connection(id);
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        let bank_id = BankId(id.get_tag() as u32);
        tracing::debug!(%bank_id, %reason, "bank disconnected");
        self.router.metrics.bank_connections.dec();
        if let Some(bank) = self.banks.get_mut(&bank_id) {
            bank.sessions.retain(|(_, other)| *other != id);
        }
    }

    fn get_input_interval(&self) -> Duration {
        self.input_interval.duration
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.forward_requests(connections);
        self.input_interval
            .update_duration(&self.router.status, connections.get_time());
        let deadline = self.pauses.resume_connections(connections);
        self.io.send_due_frames(connections, deadline)
    }
}
