//! The replicas, the links between them, and the checks across them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use arbitrary::Arbitrary;
use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{
    Block, Digest, Genesis, GenesisReplica, Height, Now, Parameters, PeerMessage, ReplicaIndex,
    SignedStatement, SigningKey, Timestamp,
};

use crate::TICK;
use crate::banks::{Banks, RequestOptions};
use crate::faulty_message::{FaultyMessage, FaultySender};
use crate::replica::{ClusterKeys, Replica, RoundOutput};
use crate::state_model::CHECKPOINT_BLOCK_COUNT;
use crate::traffic_log::TrafficLog;

const GENESIS_TIME: Timestamp = Timestamp(1_800_000_000_000_000);
const MESSAGE_DELAY: Duration = Duration::from_millis(2);
/// How long honest replicas may take to commit after the faults end.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(30);

/// One bit per replica.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct ReplicaMask(u8);

impl ReplicaMask {
    const NONE: Self = Self(0);
    const ALL: Self = Self(u8::MAX);

    fn contains_replica(self, index: ReplicaIndex) -> bool {
        self.0 >> index.0 & 1 == 1
    }
}

/// A signer, and the kind and position of a statement.
type StatementKey = (ReplicaIndex, (&'static str, (u64, u64)));

pub struct Cluster {
    /// The replicas that get what the faulty ones send by themselves.
    pub faulty_receivers: ReplicaMask,
    /// The senders and the receivers between which messages wait.
    pub delayed_links: (ReplicaMask, ReplicaMask),
    keys: ClusterKeys,
    banks: Banks,
    replicas: Vec<Replica>,
    faulty_indexes: Range<usize>,
    /// The messages in flight, by sender and receiver.
    links: BTreeMap<(ReplicaIndex, ReplicaIndex), Vec<PeerMessage>>,
    log: TrafficLog,
    now: Now,
    executed_blocks: BTreeMap<Height, Block>,
    honest_statements: BTreeMap<StatementKey, SignedStatement>,
}

impl Cluster {
    pub fn new(fault_limit: usize, first_faulty_index: usize) -> Self {
        let keys = build_keys(3 * fault_limit + 1);
        let now = Now {
            monotonic: Duration::ZERO,
            wall: GENESIS_TIME,
        };
        let indexes = keys.committee.list_replicas();
        let mut cluster = Self {
            faulty_receivers: ReplicaMask::ALL,
            delayed_links: (ReplicaMask::NONE, ReplicaMask::NONE),
            replicas: indexes
                .map(|index| Replica::new(&keys, index, now))
                .collect(),
            keys,
            banks: Banks::new(),
            faulty_indexes: first_faulty_index..first_faulty_index + fault_limit,
            links: BTreeMap::new(),
            log: TrafficLog::default(),
            now,
            executed_blocks: BTreeMap::new(),
            honest_statements: BTreeMap::new(),
        };
        for index in cluster.keys.committee.list_replicas() {
            for peer in cluster.list_peers(index) {
                cluster.queue_input(index, OrderingInput::PeerConnected(peer));
            }
        }
        cluster
    }

    pub fn run_rounds(&mut self, round_count: u8) {
        (0..round_count).for_each(|_| self.run_round(MESSAGE_DELAY));
    }

    pub fn run_ticks(&mut self, tick_count: u8) {
        (0..tick_count).for_each(|_| self.run_round(TICK));
    }

    /// Advances the time by `duration`, delivers the messages in flight and runs every replica once.
    pub fn run_round(&mut self, duration: Duration) {
        self.now.monotonic += duration;
        self.now.wall = GENESIS_TIME.saturating_add(self.now.monotonic);
        let (delayed_senders, delayed_receivers) = self.delayed_links;
        for (&(sender, receiver), messages) in &mut self.links {
            if !(delayed_senders.contains_replica(sender)
                && delayed_receivers.contains_replica(receiver))
            {
                let inputs = messages
                    .drain(..)
                    .map(|message| OrderingInput::Peer { sender, message });
                self.replicas[usize::from(receiver)].inputs.extend(inputs);
            }
        }
        for index in self.keys.committee.list_replicas() {
            let output = self.replicas[usize::from(index)].run_round(self.now);
            let mut receivers = self.faulty_receivers;
            if !self.faulty_indexes.contains(&index.into()) {
                self.check_honest_output(index, &output);
                receivers = ReplicaMask::ALL;
            }
            for (receiver, message) in output.messages {
                let bits = receiver.map_or(u8::MAX, |receiver| 1 << receiver.0);
                self.send_message(index, ReplicaMask(receivers.0 & bits), &message);
            }
            if output.has_exited {
                self.restart_replica(index.0 as u8);
            }
        }
    }

    /// Signs a request, gives it to `receivers` and returns its digest.
    pub fn submit_request(&mut self, options: RequestOptions, receivers: ReplicaMask) -> Digest {
        let (request, credentials) =
            self.banks
                .sign_request(options, &self.keys.committee, self.now.wall);
        for (index, credential) in self.keys.committee.list_replicas().zip(credentials) {
            self.queue_input(index, OrderingInput::BankSession(credential));
            if receivers.contains_replica(index) {
                self.queue_input(index, OrderingInput::Requests(vec![request.clone()]));
            }
        }
        self.log.requests.push(request.clone().into_request());
        request.get_digest()
    }

    /// Returns the kind of `message` if it could be built.
    pub fn send_faulty_message(
        &mut self,
        sender_selector: u8,
        receivers: ReplicaMask,
        message: FaultyMessage,
    ) -> Option<u8> {
        let index =
            self.faulty_indexes.start + usize::from(sender_selector) % self.faulty_indexes.len();
        let sender = FaultySender {
            index: ReplicaIndex(index as u16),
            view: self.replicas[index].stage.get_status(self.now).view,
            wall_time: self.now.wall,
            keys: &self.keys,
            log: &self.log,
        };
        let message = sender.build_message(message)?;
        Some(self.send_message(sender.index, receivers, &message))
    }

    /// Asks a replica to stop. It starts again once it has exited.
    pub fn stop_replica(&mut self, selector: u8) {
        self.queue_input(self.select_replica(selector), OrderingInput::Shutdown);
    }

    pub fn restart_replica(&mut self, selector: u8) {
        let index = self.select_replica(selector);
        self.replicas[usize::from(index)].restart_process(&self.keys, self.now);
        self.reconnect_replica(selector);
    }

    pub fn reconnect_replica(&mut self, selector: u8) {
        let index = self.select_replica(selector);
        for (sender, receiver) in self
            .list_peers(index)
            .flat_map(|peer| [(index, peer), (peer, index)])
        {
            self.links.remove(&(sender, receiver));
            self.queue_input(receiver, OrderingInput::PeerDisconnected(sender));
            self.queue_input(receiver, OrderingInput::PeerConnected(sender));
        }
    }

    /// Ends the delays and silences the faulty replicas. Panics unless every honest replica then
    /// executes a new request.
    pub fn check_liveness(&mut self) {
        self.faulty_receivers = ReplicaMask::NONE;
        self.delayed_links = (ReplicaMask::NONE, ReplicaMask::NONE);
        let (deadline, mut digests) = (self.now.monotonic + LIVENESS_TIMEOUT, BTreeSet::new());
        loop {
            digests.insert(self.submit_request(RequestOptions::default(), ReplicaMask::ALL));
            self.run_ticks(10);
            let has_new_request = |block: &&Block| {
                block
                    .request_digests
                    .iter()
                    .any(|digest| digests.contains(digest))
            };
            let block = self.executed_blocks.values().find(has_new_request);
            let statuses = Vec::from_iter(
                self.replicas
                    .iter()
                    .map(|replica| replica.stage.get_status(self.now))
                    .filter(|status| !self.faulty_indexes.contains(&status.index.into())),
            );
            if block.is_some_and(|block| {
                statuses
                    .iter()
                    .all(|status| status.executed_height >= block.height)
            }) {
                return;
            }
            assert!(
                self.now.monotonic < deadline,
                "no request has committed within {LIVENESS_TIMEOUT:?}: {statuses:#?}"
            );
        }
    }

    fn check_honest_output(&mut self, index: ReplicaIndex, output: &RoundOutput) {
        for block in &output.executed_blocks {
            let expected = self
                .executed_blocks
                .entry(block.height)
                .or_insert_with(|| block.clone());
            assert_eq!(
                block, expected,
                "replica {index} has executed another block"
            );
        }
        for statement in output
            .messages
            .iter()
            .filter_map(|(_, message)| message.get_statement())
        {
            let key = (index, statement.get_kind_and_position());
            let expected = *self.honest_statements.entry(key).or_insert(statement);
            assert_eq!(
                statement, expected,
                "replica {index} has signed conflicting statements"
            );
        }
        let alarms = self.replicas[usize::from(index)]
            .stage
            .get_status(self.now)
            .alarms;
        assert!(
            !alarms.contains_key("fork") && !alarms.contains_key("voting_record_lost"),
            "replica {index} has alarms={alarms:?}"
        );
    }

    fn send_message(
        &mut self,
        sender: ReplicaIndex,
        receivers: ReplicaMask,
        message: &PeerMessage,
    ) -> u8 {
        for receiver in self
            .list_peers(sender)
            .filter(|&peer| receivers.contains_replica(peer))
        {
            self.links
                .entry((sender, receiver))
                .or_default()
                .push(message.clone());
        }
        self.log.record_message(message)
    }

    fn queue_input(&mut self, index: ReplicaIndex, input: OrderingInput) {
        self.replicas[usize::from(index)].inputs.push(input);
    }

    fn select_replica(&self, selector: u8) -> ReplicaIndex {
        ReplicaIndex(u16::from(selector) % self.replicas.len() as u16)
    }

    fn list_peers(&self, index: ReplicaIndex) -> impl Iterator<Item = ReplicaIndex> + use<> {
        self.keys
            .committee
            .list_replicas()
            .filter(move |&peer| peer != index)
    }
}

fn build_keys(replica_count: usize) -> ClusterKeys {
    let consensus_keys =
        Vec::from_iter((0..replica_count as u8).map(|seed| SigningKey::from_seed([seed; 32])));
    // Ordering uses no other key of a replica.
    let replicas = consensus_keys
        .iter()
        .map(SigningKey::get_public_key)
        .map(|key| GenesisReplica {
            consensus_key: key,
            tls_key: key,
            operator_key: key,
        });
    let parameters = Parameters {
        checkpoint_block_count: CHECKPOINT_BLOCK_COUNT,
        ..Parameters::default()
    };
    let genesis = Genesis::new(GENESIS_TIME, parameters, replicas.collect(), Vec::new());
    ClusterKeys {
        committee: genesis.build_committee(),
        genesis,
        consensus_keys,
    }
}
