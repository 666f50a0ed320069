//! The speed of a machine, and the time that the work of a step takes on it.
//!
//! The costs are those of one core of the machine in `docs/performance.md`, rounded. They need only
//! be right in proportion: `journal/decisions/simulated-load.md` compares the results with real processes.

use std::time::Duration;

use heronfield_consensus_stage::{OrderingAction, OrderingInput};
use heronfield_pipeline::StateCommand;
use heronfield_protocol::PeerMessage;
use heronfield_simulated_disk::DiskStatistics;
use heronfield_state::{StateAction, StateInput};

use super::network::count_encoded_bytes;
use super::process::StageOutput;
use super::{LinkConditions, NodeId, Policer, Simulation};

/// One read from or write to a socket, with its TLS record.
const SYSTEM_CALL_NS: usize = 7_000;
/// Encoding or decoding one message.
const MESSAGE_NS: usize = 1_000;
/// The bytes that are copied, encrypted or hashed in a microsecond.
const BYTES_PER_US: usize = 2_500;
/// A signature batch costs the first of these, plus the second per signature.
const SIGNATURE_BATCH_NS: usize = 13_000;
const SIGNATURE_CHECK_NS: usize = 7_000;
const SIGNING_NS: usize = 10_000;
/// What each stage spends on a request, whatever its size.
const REQUEST_NS: usize = 1_500;
const OPERATION_NS: usize = 400;
/// The bytes of new records that the checkpoint or history stage handles in a microsecond.
const RECORD_BYTES_PER_US: usize = 400;
/// The listener's share of one TLS handshake.
pub const HANDSHAKE_TIME: Duration = Duration::from_micros(370);

/// The resources of one machine.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The cores that the replica's threads share. A fraction stands for a contended or slow host.
    pub core_count: f64,
    /// The bandwidth in each direction.
    pub megabits_per_second: f64,
    /// The time of one sync, apart from its bytes.
    pub sync_time: Duration,
    /// The rate at which one stage reads or writes files.
    pub disk_megabytes_per_second: f64,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            core_count: 8.0,
            megabits_per_second: 1_000.0,
            sync_time: Duration::from_micros(500),
            disk_megabytes_per_second: 1_000.0,
        }
    }
}

impl Hardware {
    /// Returns how long a step waits for the disk operations between `before` and `after`.
    pub(super) fn compute_disk_time(
        &self,
        before: DiskStatistics,
        after: DiskStatistics,
    ) -> Duration {
        let byte_count =
            (after.read_bytes - before.read_bytes) + (after.written_bytes - before.written_bytes);
        let transfer_ns = byte_count as f64 * 1_000.0 / self.disk_megabytes_per_second;
        self.sync_time * (after.sync_count - before.sync_count) as u32
            + Duration::from_nanos(transfer_ns as u64)
    }
}

/// The processor time of one step.
pub struct Work {
    peer_count: usize,
    nanoseconds: usize,
    /// The messages to and from peers. Those of one step share a system call per peer and direction.
    sent_count: usize,
    received_count: usize,
}

impl Work {
    pub fn new(replica_count: usize) -> Self {
        Self {
            peer_count: replica_count - 1,
            nanoseconds: 0,
            sent_count: 0,
            received_count: 0,
        }
    }

    pub fn get_cpu_time(&self) -> Duration {
        let call_count =
            self.sent_count.min(self.peer_count) + self.received_count.min(self.peer_count);
        Duration::from_nanos((self.nanoseconds + call_count * SYSTEM_CALL_NS) as u64)
    }

    pub fn add_system_call(&mut self) {
        self.nanoseconds += SYSTEM_CALL_NS;
    }

    pub fn add_request_frame(&mut self, byte_count: usize) {
        self.nanoseconds += REQUEST_NS;
        // It is decrypted and hashed.
        self.add_messages(1, 2 * byte_count);
    }

    pub fn add_signature_batch(&mut self, signature_count: usize) {
        if signature_count > 0 {
            self.nanoseconds += SIGNATURE_BATCH_NS + signature_count * SIGNATURE_CHECK_NS;
        }
    }

    pub fn add_ordering_input(&mut self, input: &OrderingInput) {
        match input {
            OrderingInput::Requests(requests) => self.nanoseconds += requests.len() * REQUEST_NS,
            OrderingInput::Peer { message, .. } => {
                self.received_count += 1;
                self.add_messages(1, 2 * count_encoded_bytes(message));
                self.nanoseconds += match message {
                    PeerMessage::Prepare(_) | PeerMessage::Checkpoint(_) => SIGNATURE_CHECK_NS,
                    PeerMessage::Proposal(proposal) => {
                        proposal.block.request_digests.len() * REQUEST_NS
                    }
                    PeerMessage::InlineRequests(inline) => inline.requests.len() * REQUEST_NS,
                    PeerMessage::Requests(requests) => requests.len() * REQUEST_NS,
                    PeerMessage::Bodies { requests, .. } => requests.len() * SIGNATURE_CHECK_NS,
                    _ => 0,
                };
            }
            _ => self.nanoseconds += MESSAGE_NS,
        }
    }

    pub fn add_state_input(&mut self, input: &StateInput) {
        match input {
            StateInput::Command(StateCommand::Execute { block, .. }) => {
                for request in &block.requests {
                    self.nanoseconds += REQUEST_NS + request.get_operation_count() * OPERATION_NS;
                }
            }
            StateInput::Internal(message) => {
                self.nanoseconds += message.count_record_bytes() * 1_000 / RECORD_BYTES_PER_US;
            }
            StateInput::Peer { message, .. } => {
                self.add_messages(1, 2 * count_encoded_bytes(message))
            }
            _ => {}
        }
    }

    pub fn add_output(&mut self, output: &StageOutput) {
        match output {
            StageOutput::BankMessage(_, message) => {
                self.add_system_call();
                self.add_messages(1, count_encoded_bytes(message));
            }
            StageOutput::Ordering(OrderingAction::Send { message, .. }) => {
                self.add_send(1, message)
            }
            StageOutput::Ordering(OrderingAction::Broadcast(message)) => {
                self.add_send(self.peer_count, message)
            }
            StageOutput::Wal(persisted) => {
                for message in persisted.get_messages() {
                    self.nanoseconds += SIGNING_NS;
                    self.add_send(self.peer_count, message);
                }
            }
            StageOutput::State(StateAction::Peer { message, .. }) => {
                self.add_messages(1, count_encoded_bytes(message))
            }
            _ => {}
        }
    }

    fn add_send(&mut self, receiver_count: usize, message: &PeerMessage) {
        self.sent_count += receiver_count;
        self.add_messages(receiver_count, count_encoded_bytes(message));
    }

    fn add_messages(&mut self, message_count: usize, byte_count: usize) {
        self.nanoseconds += message_count * (MESSAGE_NS + byte_count * 1_000 / BYTES_PER_US);
    }
}

impl Simulation {
    /// Lets `change` modify the resources of `machine`. Its thread count changes at the next start.
    ///
    /// # Panics
    ///
    /// If the cluster was started without [`super::Settings::hardware`].
    pub fn change_hardware(&mut self, machine: NodeId, change: impl FnOnce(&mut Hardware)) {
        let hardware = self.machines[machine].hardware.as_mut();
        let hardware = hardware.expect("settings.hardware is set");
        change(hardware);
        self.network
            .medium
            .set_bandwidth(machine, Some(hardware.megabits_per_second));
    }

    /// Makes each handshake of a bank wait this long for a core, as on a saturated host. The listener serves
    /// replicas first, so theirs do not wait.
    pub fn set_bank_handshake_wait(&mut self, wait: Duration) {
        self.network.bank_handshake_wait = wait;
    }

    /// Limits what `node` sends to all others, and what it receives from them, or removes the limit.
    pub fn set_bandwidth(&mut self, node: NodeId, megabits_per_second: Option<f64>) {
        self.network.medium.set_bandwidth(node, megabits_per_second);
    }

    /// Drops the input of `node` that exceeds `policer`, or removes its policer.
    pub fn set_policer(&mut self, node: NodeId, policer: Option<Policer>) {
        self.network.medium.set_policer(node, policer);
    }

    /// Replaces the conditions of the (sender, receiver) pairs for which `is_affected` holds.
    pub fn set_link_conditions(
        &mut self,
        is_affected: impl Fn(NodeId, NodeId) -> bool,
        conditions: LinkConditions,
    ) {
        for route in self
            .network
            .list_routes(|route| is_affected(route.sender, route.receiver))
        {
            self.network
                .medium
                .set_conditions((route.sender, route.receiver), conditions);
        }
    }
}
