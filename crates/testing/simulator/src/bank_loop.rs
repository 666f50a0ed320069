//! Runs the replica's [`BankStage`] on simulated connections, as a bank loop of the runtime does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use heronfield_admission::{
    BankSession, BankStage, ConnectionTable, InputInterval, KeyDirectory, OperationLimit,
    SharedCreditScheduler,
};
use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankId, BankMessage, ClusterId};
use heronfield_transport::MAX_CLIENT_READ_SIZE;

use super::hardware::Work;
use super::invariants::ReadShareChecker;
use super::network::{Frame, NodeConnections, NodeId};
use super::process::StageOutput;

pub enum BankLoopInput {
    Opened(NodeId, SessionCredential),
    Readable(NodeId),
    Closed(NodeId),
    Send(AddressedMessage),
    Broadcast(BankMessage),
    CheckKeys(BankId),
    LimitOperations(BankId, OperationLimit),
}

pub struct BankLoop {
    stage: BankStage<NodeId>,
    credit_scheduler: SharedCreditScheduler,
    share_checker: ReadShareChecker,
    sessions: BTreeMap<NodeId, BankSession>,
    inputs: Vec<BankLoopInput>,
    /// The banks whose connection has unread frames.
    readable_nodes: BTreeSet<NodeId>,
    pub input_interval: InputInterval,
    next_read_time: Duration,
    next_resume_time: Duration,
}

impl BankLoop {
    pub fn new(
        cluster_id: ClusterId,
        credit_scheduler: SharedCreditScheduler,
        now: Instant,
    ) -> Self {
        Self {
            stage: BankStage::new(cluster_id, credit_scheduler.clone()),
            credit_scheduler,
            share_checker: ReadShareChecker::default(),
            sessions: BTreeMap::new(),
            inputs: Vec::new(),
            readable_nodes: BTreeSet::new(),
            input_interval: InputInterval::new(None, now),
            next_read_time: Duration::ZERO,
            next_resume_time: Duration::MAX,
        }
    }

    /// Queues `input`. Frames wait for the input interval, and everything else is handled at once.
    pub fn push_input(&mut self, input: BankLoopInput) {
        match input {
            BankLoopInput::Readable(node) => drop(self.readable_nodes.insert(node)),
            _ => self.inputs.push(input),
        }
    }

    /// Returns the simulated time from which the loop has work, or `Duration::MAX`.
    pub fn get_due_time(&self) -> Duration {
        if !self.inputs.is_empty() {
            Duration::ZERO
        } else if self.readable_nodes.is_empty() {
            self.next_resume_time
        } else {
            self.next_read_time.min(self.next_resume_time)
        }
    }

    pub fn run_iteration(
        &mut self,
        connections: &mut NodeConnections<'_>,
        directory: &KeyDirectory,
        work: &mut Work,
    ) -> Vec<StageOutput> {
        let mut outputs = Vec::new();
        for input in std::mem::take(&mut self.inputs) {
            match input {
                BankLoopInput::Opened(node, credential) => {
                    outputs.extend(self.open_session(connections, node, credential, directory));
                }
                BankLoopInput::Readable(_) => unreachable!("push_input does not queue it"),
                BankLoopInput::Closed(node) => self.close_session(node),
                BankLoopInput::Send(message) => {
                    if let Some(message) = self.stage.queue_reply(message) {
                        outputs.extend(self.send_message(connections, message))
                    }
                }
                BankLoopInput::Broadcast(message) => {
                    for addressed in self.stage.address_all_sessions(&message) {
                        outputs.extend(self.send_message(connections, addressed));
                    }
                }
                BankLoopInput::LimitOperations(bank_id, limit) => {
                    self.stage.limit_operation_rate(connections, bank_id, limit)
                }
                BankLoopInput::CheckKeys(bank_id) => {
                    self.stage
                        .close_revoked_sessions(connections, bank_id, directory);
                }
            }
        }
        self.read_connections(connections, work);
        let (batch, charge) = self.stage.flush_batch();
        work.add_signature_batch(batch.requests.len());
        outputs.extend(charge.map(|charge| StageOutput::Requests(batch.requests, charge)));
        let replies = self.stage.release_replies(connections);
        for message in batch.refusals.into_iter().chain(replies) {
            outputs.extend(self.send_message(connections, message));
        }
        let credits = self.stage.schedule_credit(connections);
        outputs.extend((!credits.is_empty()).then_some(StageOutput::Credits(credits)));
        let now = connections.get_time();
        let is_limiting = self.credit_scheduler.lock().is_limiting(now);
        self.share_checker
            .check_shares(is_limiting, connections.convert_time(now));
        let resume_at = self.stage.resume_connections(connections);
        self.next_resume_time =
            resume_at.map_or(Duration::MAX, |time| connections.convert_time(time));
        outputs
    }

    fn open_session(
        &mut self,
        connections: &mut NodeConnections<'_>,
        node: NodeId,
        credential: SessionCredential,
        directory: &KeyDirectory,
    ) -> Option<StageOutput> {
        // A node's connections share one id, so the stage must not close the earlier one.
        self.close_session(node);
        let session = BankSession {
            bank_id: credential.bank_id,
            session_id: credential.session_id,
            public_key: credential.public_key,
        };
        if !directory.is_bank_key(session.bank_id, &session.public_key) {
            connections.close_connection(node);
            return None;
        }
        self.sessions.insert(node, session);
        self.stage
            .add_session(connections, node, session, directory);
        Some(StageOutput::BankSession(credential))
    }

    fn close_session(&mut self, node: NodeId) {
        self.share_checker.end_wait(node);
        if let Some(session) = self.sessions.remove(&node) {
            self.stage.remove_session(node, session.bank_id);
        }
    }

    fn send_message(
        &mut self,
        connections: &mut NodeConnections<'_>,
        addressed: AddressedMessage,
    ) -> Option<StageOutput> {
        let mut receiver = None;
        self.stage
            .send_message(connections, &addressed, |_, node| receiver = Some(node));
        if let BankMessage::Grant(_) = addressed.message {
            self.share_checker.end_wait(receiver?);
        }
        Some(StageOutput::BankMessage(receiver?, addressed.message))
    }

    fn read_connections(&mut self, connections: &mut NodeConnections<'_>, work: &mut Work) {
        let now = connections.convert_time(connections.get_time());
        if self.readable_nodes.is_empty() || now < self.next_read_time {
            return;
        }
        self.readable_nodes.retain(|&node| {
            work.add_system_call();
            let mut read_bytes = 0;
            while read_bytes < MAX_CLIENT_READ_SIZE {
                let Some(Frame::Request(frame)) = connections.read_frame(node) else {
                    if let Some(session) = self.sessions.get(&node).filter(|_| read_bytes == 0) {
                        // The bytes of an incomplete frame are charged with the rest.
                        self.stage.record_read(connections, node, session, 0);
                    }
                    return false;
                };
                read_bytes += frame.len();
                work.add_request_frame(frame.len());
                self.share_checker.record_frame(node, &frame);
                if let Some(session) = self.sessions.get(&node) {
                    self.stage
                        .record_read(connections, node, session, frame.len());
                    self.stage.limit_request_rate(connections, session);
                    self.stage.handle_frame(connections, node, session, &frame);
                }
            }
            true
        });
        if self.readable_nodes.is_empty() {
            self.next_read_time = now + self.input_interval.duration;
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Request, RequestHeader, Route, Timestamp};
    use heronfield_state::BankKeys;

    use super::*;
    use crate::bank::{SESSION_ID, get_bank_id};
    use crate::{Hardware, Settings, Simulation};

    const SECOND: Duration = Duration::from_secs(1);

    fn start_cluster() -> Simulation {
        let mut cluster =
            Simulation::start_cluster(Settings::new_for_load(1, Hardware::default()), 1);
        cluster.run_for(SECOND);
        cluster
    }

    #[test]
    fn disconnect_a_bank_while_its_key_is_revoked() {
        let mut cluster = start_cluster();
        cluster.set_bank_rate(0, 100.0);
        for keys in [Vec::new(), vec![cluster.keys.bank_keys[0].get_public_key()]] {
            let update = BankKeys {
                bank_id: get_bank_id(0),
                keys,
            };
            for machine in 0..cluster.machines.len() {
                cluster.update_bank_keys(machine, vec![update.clone()]);
            }
            cluster.run_for(2 * SECOND);
            assert_eq!(cluster.count_answered_calls() == 0, update.keys.is_empty());
        }
    }

    /// A bank may send 10,000 requests per second, after a burst of 1,000.
    #[test]
    fn leave_a_flood_of_refused_requests_in_its_connection() {
        let mut cluster = start_cluster();
        let key = &cluster.keys.bank_keys[0];
        let header = RequestHeader {
            bank_id: get_bank_id(0),
            public_key: key.get_public_key(),
            session_id: SESSION_ID,
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(1),
            operation_count: 1,
        };
        let cluster_id = cluster.keys.committee.get_cluster_id();
        let request = Request::build_signed(header, &[], cluster_id, key).unwrap();
        for _ in 0..20_000 {
            let frame = Frame::Request(request.as_bytes().to_vec());
            cluster
                .network
                .send_frame(cluster.get_bank_node(0), 0, frame, Duration::ZERO);
        }
        cluster.run_for(SECOND);
        let refusal_count = cluster.coverage.get_count("other_refusal");
        assert!(
            (5_000..11_500).contains(&refusal_count),
            "refusal_count={refusal_count}"
        );
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.coverage.get_count("other_refusal"), 20_000);
    }
}
