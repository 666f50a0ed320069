//! Drives the replicas in simulated time, and checks every event against replica 0.
//!
//! Ordering is modelled: each connected replica gets the blocks of one chain, or `Synchronize` if it
//! is further behind than `log_length`. A checkpoint is stable as soon as replica 0 offers it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::*;
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::*;

use crate::replica::{Behavior, Replica};
use crate::workload::{Chain, build_key, build_parameters, write_opening_state};

const STEP: Duration = Duration::from_micros(500);
/// The id of the periodic [`TransferRequest::StoredSegments`], which transfers no state.
const INVENTORY_REQUEST_ID: u64 = u64::MAX;
const STEPS_PER_BLOCK: u64 = 20;
const TIMEOUT: Duration = Duration::from_secs(20);

pub struct Cluster {
    pub genesis: Genesis,
    pub replicas: Vec<Replica>,
    pub chain: Chain,
    /// The number of newest blocks that a lagging replica can fetch.
    pub log_length: u64,
    /// Whether a block is committed every 10 ms.
    pub has_load: bool,
    pub now: Now,
    pub stable: StableCertificate,
    pub committee: Committee,
    step_count: u64,
    /// By arrival time and send order.
    network: BTreeMap<(Duration, u64), (ReplicaIndex, ReplicaIndex, Vec<u8>)>,
    message_count: u64,
    replayed_payload: Option<Bytes>,
    /// Every request, by its id.
    requests: BTreeMap<u64, TransferRequest>,
    state_roots: BTreeMap<u64, Digest>,
    replies: BTreeMap<Digest, Bytes>,
}

impl Cluster {
    pub fn start_replicas(replica_count: usize) -> Self {
        Self::start_with(replica_count, build_parameters(), 0)
    }

    pub fn start_with(replica_count: usize, parameters: Parameters, history_bytes: u64) -> Self {
        let template = SimulatedDisk::new(0);
        let genesis = write_opening_state(&template, replica_count, parameters, history_bytes);
        let start_replica = |index| {
            let mut replica = Replica::new(index, SimulatedDisk::new(index as u64));
            replica.disk.restore_snapshot(&template.take_snapshot());
            replica.start_process(&genesis);
            replica
        };
        let committee = genesis.build_committee();
        Self {
            replicas: (0..replica_count).map(start_replica).collect(),
            chain: Chain::new(&genesis),
            log_length: 30,
            has_load: true,
            now: Now::default(),
            stable: certify_checkpoint(&committee, genesis.build_checkpoint(&committee)),
            committee,
            genesis,
            step_count: 0,
            network: BTreeMap::new(),
            message_count: 0,
            replayed_payload: None,
            requests: BTreeMap::new(),
            state_roots: BTreeMap::new(),
            replies: BTreeMap::new(),
        }
    }

    pub fn start_replica(&mut self, index: usize) {
        self.replicas[index].start_process(&self.genesis);
    }

    pub fn run_blocks(&mut self, block_count: u64) {
        (0..block_count * STEPS_PER_BLOCK).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        self.run_with_timeout(TIMEOUT, is_done);
    }

    #[track_caller]
    pub fn run_with_timeout(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.now.monotonic + timeout;
        while !is_done(self) {
            let errors = self.replicas.iter().map(|replica| &replica.error);
            assert!(
                self.now.monotonic < deadline,
                "timeout; errors: {:?}",
                Vec::from_iter(errors)
            );
            self.run_step();
        }
    }

    /// Runs until the replica has loaded, executed to the head and stored a matching certificate.
    #[track_caller]
    pub fn wait_until_caught_up(&mut self, index: usize) {
        self.run_until(|cluster| {
            let replica = &cluster.replicas[index];
            let next_height = cluster.chain.blocks.len() as u64 + 1;
            replica
                .feed
                .is_some_and(|(_, height)| height == next_height)
        });
        let number = Some(self.stable.statement.number + u64::from(self.has_load));
        self.run_until(|cluster| cluster.replicas[index].durable_number >= number);
    }

    pub fn run_step(&mut self) {
        self.step_count += 1;
        self.now.monotonic += STEP;
        if self.has_load && self.step_count.is_multiple_of(STEPS_PER_BLOCK) {
            self.chain.append_block();
        }
        let later_messages = self.network.split_off(&(self.now.monotonic, 0));
        for (sender, receiver, frame) in
            std::mem::replace(&mut self.network, later_messages).into_values()
        {
            let replica = &mut self.replicas[usize::from(receiver)];
            let (TransferMessage::Request { request_id, .. }
            | TransferMessage::Response { request_id, .. }) = decode_value(&frame).unwrap();
            if request_id != INVENTORY_REQUEST_ID {
                replica.received_bytes += frame.len();
            }
            replica.queue_input(route_peer_message(sender, &frame).unwrap());
        }
        for index in 0..self.replicas.len() {
            self.feed_replica(index);
            let mut actions = Vec::new();
            self.replicas[index].run_stages(self.now, &mut actions);
            actions
                .into_iter()
                .for_each(|action| self.perform_action(index, action));
        }
    }

    fn feed_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        if !replica.is_running() || !replica.is_connected {
            return;
        }
        let number = Some(self.stable.statement.number);
        if std::mem::replace(&mut replica.last_stable_number, number) < number {
            replica.queue_input(route_command(StateCommand::Stable(self.stable.clone())));
        }
        let Some((generation, height)) = replica.feed else {
            return;
        };
        let head_height = self.chain.blocks.len() as u64;
        if index > 0 && height + self.log_length <= head_height {
            replica.feed = None;
            replica.queue_input(route_command(StateCommand::Synchronize { generation }));
        } else if height <= head_height {
            let mut block = self.chain.blocks[height as usize - 1].clone();
            if replica
                .corrupted_height
                .take_if(|&mut value| value == height)
                .is_some()
            {
                block = self.chain.corrupt_block(block);
                replica.may_diverge = true;
            }
            replica.feed = Some((generation, height + 1));
            replica.queue_input(route_command(StateCommand::Execute { generation, block }));
        }
    }

    fn perform_action(&mut self, index: usize, action: StateAction) {
        let replica = &mut self.replicas[index];
        match action {
            StateAction::Stage(stage_id, input) => replica.queue_input((stage_id, input)),
            StateAction::Event(event) => self.handle_event(index, event),
            StateAction::Peer { receiver, message } => self.send_message(index, receiver, message),
            StateAction::Count(counter) => *replica.counters.entry(counter).or_default() += 1,
            StateAction::BankKeys(banks) => assert!(banks.iter().any(|bank| bank.keys.len() == 1)),
            StateAction::Archive(status) => replica.archive = status,
            StateAction::Details(status) => replica.details = status,
            StateAction::Publish(..)
            | StateAction::LookupsThrottled(_)
            | StateAction::OperationCost(..) => {}
            StateAction::Replies(_) if replica.may_diverge => {}
            StateAction::Replies(replies) => {
                for addressed in replies {
                    let BankMessage::Reply(reply) = addressed.message else {
                        panic!("execution refused a request");
                    };
                    replica
                        .replies
                        .insert(reply.request_digest, reply.payload.clone());
                    let outcomes = outcome::decode_outcomes(&reply.payload, 1).unwrap_or_default();
                    // Receipts depend on the newest certificate, and missing history on the archive.
                    if outcomes.iter().any(|outcome| {
                        matches!(outcome.detail, Detail::Receipt(_) | Detail::Details(_))
                            || matches!(
                                outcome.result,
                                ResultCode::TooOld | ResultCode::HistoryUnavailable
                            )
                    }) {
                        continue;
                    }
                    let entry = self.replies.entry(reply.request_digest);
                    assert_eq!(*entry.or_insert(reply.payload.clone()), reply.payload);
                }
            }
        }
    }

    fn handle_event(&mut self, index: usize, event: StateEvent) {
        let replica = &mut self.replicas[index];
        match event {
            StateEvent::Sealed(_) | StateEvent::Fetched { .. } | StateEvent::NextCommittee(_) => {
                unreachable!("no block changes the replicas")
            }
            StateEvent::Loaded {
                generation,
                checkpoint,
                ..
            } => {
                let number = Some(checkpoint.number);
                assert!(
                    number >= replica.durable_number,
                    "a durable checkpoint was lost"
                );
                replica.feed = Some((generation, checkpoint.block.height.0 + 1));
                replica.durable_number = number;
                replica.may_diverge = false;
            }
            StateEvent::CheckpointReady(checkpoint) if !replica.may_diverge => {
                let entry = self.state_roots.entry(checkpoint.number);
                assert_eq!(
                    *entry.or_insert(checkpoint.state_root),
                    checkpoint.state_root
                );
                if index == 0 && checkpoint.number > self.stable.statement.number {
                    self.stable = certify_checkpoint(&self.committee, checkpoint);
                }
            }
            StateEvent::Matched(checkpoint) => assert_eq!(
                checkpoint.state_root,
                self.state_roots
                    .get(&checkpoint.number)
                    .copied()
                    .unwrap_or(self.genesis.state_root)
            ),
            StateEvent::Durable(checkpoint) => replica.durable_number = Some(checkpoint.number),
            StateEvent::Unavailable => replica.feed = None,
            StateEvent::Progress(progress) => {
                assert!(progress.completed <= progress.total);
                replica.total_load_bytes = progress.total;
            }
            StateEvent::Alarm {
                kind,
                text: Some(text),
            } => _ = replica.alarms.insert(kind, text),
            StateEvent::Alarm { kind, text: None } => _ = replica.alarms.remove(kind),
            StateEvent::CheckpointReady(_) | StateEvent::Executed { .. } => {}
        }
    }

    fn send_message(&mut self, index: usize, receiver: ReplicaIndex, mut message: TransferMessage) {
        let receiver_delay = self.replicas[usize::from(receiver)].network_delay;
        let mut delay = self.replicas[index].network_delay.max(receiver_delay);
        if let TransferMessage::Request {
            request_id,
            request,
        } = message
        {
            self.requests.insert(request_id, request);
        }
        if let TransferMessage::Response {
            request_id,
            payload,
        } = &mut message
            && let Some(bytes) = payload.clone().filter(|bytes| !bytes.is_empty())
        {
            match self.replicas[index].behavior {
                Behavior::Honest => {}
                Behavior::ClaimingEverySegment => {
                    *payload = (*request_id == u64::MAX)
                        .then(|| encode_value(&vec![(0_u64, u64::MAX)]).into())
                }
                Behavior::Outdated if *request_id == 0 => {
                    *payload = Some(self.replayed_payload.get_or_insert(bytes).clone())
                }
                Behavior::Outdated => {}
                Behavior::Silent => return,
                Behavior::Slow => delay = Duration::from_millis(400),
                Behavior::Refusing => *payload = None,
                Behavior::Truncating => *payload = Some(bytes.slice(..bytes.len() / 2)),
                Behavior::Replaying => {
                    *payload = Some(self.replayed_payload.get_or_insert(bytes).clone())
                }
                Behavior::CorruptingRecords
                    if !matches!(self.requests[request_id], TransferRequest::Records { .. }) => {}
                Behavior::CorruptingIds(is_selected) if !matches!(self.requests[request_id], TransferRequest::Ids(request) if is_selected(request)) =>
                    {}
                Behavior::Corrupting | Behavior::CorruptingRecords | Behavior::CorruptingIds(_) => {
                    let mut bytes = bytes.to_vec();
                    let offset = self.message_count as usize * 37 % bytes.len();
                    bytes[offset] ^= 1 << (self.message_count % 8);
                    *payload = Some(bytes.into());
                }
            }
        }
        self.message_count += 1;
        let frame = encode_value(&message);
        assert!(frame.len() <= MAX_TRANSFER_MESSAGE_BYTES);
        let replica = &mut self.replicas[usize::from(receiver)];
        if let Some(rate) = replica.downlink_bytes_per_second {
            let start = replica.downlink_busy_until.max(self.now.monotonic);
            replica.downlink_busy_until = start + Duration::from_secs(frame.len() as u64) / rate;
            delay += replica.downlink_busy_until - self.now.monotonic;
        }
        let key = (self.now.monotonic + delay, self.message_count);
        self.network
            .insert(key, (ReplicaIndex(index as u16), receiver, frame));
    }
}

pub fn certify_checkpoint(committee: &Committee, statement: Checkpoint) -> StableCertificate {
    let sign = |signer: ReplicaIndex| {
        let key = build_key(1, signer.into());
        (
            signer,
            Signed::sign_statement(statement, signer, &key, committee).signature,
        )
    };
    let signers = committee.list_replicas().take(committee.get_quorum_size());
    Certificate {
        statement,
        signatures: signers.map(sign).collect(),
    }
}
