//! An event loop that serves a share of the banks: it admits their requests and routes the replies.
//!
//! The requests of one iteration are one signature batch and one command to ordering.

use std::sync::Arc;
use std::time::Instant;

use heronfield_admission::{
    AdmissionOutput, BankSession, BankStage, InputInterval, OperationLimit,
};
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::Demand;
use heronfield_protocol::encoding::encode_into;
use heronfield_protocol::{BankId, BankMessage, PublicKey};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::block_schedule::LeadTime;
use super::filtered_io::FilteredIo;
use super::ordering_loop::OrderingCommand;
use super::phase_log;
use super::router::Router;
use crate::monitoring::Histogram;
use crate::{Endpoint, ReplicaConfig};

pub(super) enum BankCommand {
    Send(Vec<AddressedMessage>),
    /// Live pages bypass [`BankStage::queue_reply`]. No bank waits for one before it writes again, so only a full
    /// uplink slows the writes that produce them.
    SendLivePages(Vec<AddressedMessage>),
    Broadcast(BankMessage),
    /// Closes the bank's connections whose key is no longer in the directory.
    CheckKeys(BankId),
    /// See [`BankStage::limit_operation_rate`].
    LimitOperations(BankId, OperationLimit),
}

pub(super) struct BankLoop {
    router: Arc<Router>,
    stage: BankStage<ConnectionId>,
    input_interval: InputInterval,
    lead_time: LeadTime,
    /// Whether the last frame was a demand. The request that follows its grant must not wait for a second interval.
    awaits_request: bool,
    io: FilteredIo,
    frame: Vec<u8>,
    batch_seconds: Histogram,
}

impl BankLoop {
    pub fn new(config: &ReplicaConfig, router: Arc<Router>) -> Self {
        Self {
            stage: BankStage::new(router.cluster_id, router.credit_scheduler.clone()),
            input_interval: InputInterval::new(config.max_input_interval_us, Instant::now()),
            lead_time: LeadTime::default(),
            awaits_request: false,
            io: FilteredIo::new(router.traffic_filter.clone()),
            frame: Vec::new(),
            batch_seconds: router.metrics.get_stage_histogram("admission"),
            router,
        }
    }

    fn send_messages(&mut self, connections: &mut Connections, messages: Vec<AddressedMessage>) {
        for addressed in messages {
            let endpoint = Endpoint::Bank(addressed.bank_id, addressed.session_id);
            let send_frame = |connections: &mut Connections, id| {
                if let BankMessage::Refusal { reason, .. } = addressed.message {
                    self.router.metrics.count_refusal(reason);
                }
                phase_log::log_reply(&addressed.message);
                self.frame.clear();
                encode_into(&addressed.message, &mut self.frame);
                self.io.send_frame(connections, id, endpoint, &self.frame);
            };
            self.stage.send_message(connections, &addressed, send_frame);
        }
    }

    fn submit_to_ordering(&mut self, connections: &mut Connections) {
        let (AdmissionOutput { requests, refusals }, charge) = self.stage.flush_batch();
        if let Some(charge) = charge.filter(|_| !requests.is_empty()) {
            let started_at = connections.get_time();
            let request_count = requests.len();
            self.router
                .ordering_loop
                .send_command(OrderingCommand::Requests(requests, charge, started_at));
            self.router
                .metrics
                .admitted_requests
                .inc_by(request_count as u64);
            let batch_time = started_at.elapsed();
            self.batch_seconds.observe(batch_time.as_secs_f64());
            self.lead_time.record_batch(batch_time);
        }
        self.send_messages(connections, refusals);
    }

    fn identify_session(&self, peer: Option<&Peer>) -> Option<BankSession> {
        match self.router.identify_endpoint(peer?)? {
            Endpoint::Bank(bank_id, session_id) => Some(BankSession {
                bank_id,
                session_id,
                public_key: PublicKey(peer?.public_key),
            }),
            _ => None,
        }
    }
}

impl Handler for BankLoop {
    type Command = BankCommand;

    fn handle_command(&mut self, connections: &mut Connections, command: BankCommand) {
        match command {
            BankCommand::Send(messages) => {
                let queue_reply = |addressed| self.stage.queue_reply(addressed);
                let messages = messages.into_iter().filter_map(queue_reply).collect();
                self.send_messages(connections, messages)
            }
            BankCommand::SendLivePages(messages) => self.send_messages(connections, messages),
            BankCommand::Broadcast(message) => {
                self.send_messages(connections, self.stage.address_all_sessions(&message))
            }
            BankCommand::LimitOperations(bank_id, limit) => {
                self.stage.limit_operation_rate(connections, bank_id, limit)
            }
            BankCommand::CheckKeys(bank_id) => {
                let directory = self.router.bank_keys.read();
                self.stage
                    .close_revoked_sessions(connections, bank_id, &directory);
            }
        }
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer) {
        self.router.metrics.bank_connections.inc();
        let Some(session) = self.identify_session(Some(peer)) else {
            return connections.close_connection(id);
        };
        let BankSession {
            bank_id,
            session_id,
            public_key,
        } = session;
        self.stage
            .add_session(connections, id, session, &self.router.bank_keys.read());
        if let Some(proof) = self.router.peers.get_committee().get_opening_proof() {
            let message = BankMessage::EpochProof(Box::new(proof.clone()));
            self.send_messages(
                connections,
                vec![AddressedMessage {
                    bank_id,
                    session_id,
                    message,
                }],
            );
        }
        if let Some(secret) = peer.hello.secret {
            self.router
                .ordering_loop
                .send_command(OrderingCommand::BankSession(SessionCredential {
                    bank_id,
                    session_id,
                    public_key,
                    session_key: SessionKey(secret.0),
                }));
        }
    }

    fn handle_read(&mut self, connections: &mut Connections, id: ConnectionId, byte_count: usize) {
        if let Some(session) = self.identify_session(connections.get_peer(id)) {
            self.stage
                .record_read(connections, id, &session, byte_count);
        }
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        let Some(session) = self.identify_session(connections.get_peer(id)) else {
            return;
        };
        self.stage.limit_request_rate(connections, &session);
        self.awaits_request = Demand::parse_frame(frame).is_some();
        if self
            .io
            .accept_frame(Endpoint::Bank(session.bank_id, session.session_id), frame)
        {
            self.stage.handle_frame(connections, id, &session, frame);
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        let bank_id = BankId(id.get_tag() as u32);
        tracing::debug!(%bank_id, %reason, "bank disconnected");
        self.router.metrics.bank_connections.dec();
        self.stage.remove_session(id, bank_id);
    }

    fn get_input_time(&self, last_input_at: Instant) -> Instant {
        if self.awaits_request {
            return last_input_at;
        }
        let schedule = &self.router.block_schedule;
        let find_read_time =
            || schedule.find_read_time(last_input_at, self.lead_time.get_duration());
        let read_time = self.input_interval.follows_blocks.then(find_read_time);
        read_time
            .flatten()
            .unwrap_or(last_input_at + self.input_interval.duration)
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.submit_to_ordering(connections);
        let credits = self.stage.schedule_credit(connections);
        if !credits.is_empty() {
            self.router.send_to_banks(credits);
        }
        let replies = self.stage.release_replies(connections);
        self.send_messages(connections, replies);
        self.input_interval
            .update_duration(|| self.router.status.get_status(), connections.get_time());
        let deadline = self.stage.resume_connections(connections);
        self.io.send_due_frames(connections, deadline)
    }
}
