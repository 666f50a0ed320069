//! Seven ordering stages on a virtual clock, with a state machine that only records blocks.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use heronfield_protocol::*;
use heronfield_recovery::view_reset::{Plan, PlanError, Report, StoppedReplica};
use heronfield_recovery::*;
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_storage::WalConfig;

pub const REPLICA_COUNT: usize = 7;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);
const WAL_CONFIG: WalConfig = WalConfig {
    segment_size: 1 << 20,
    prewritten_segment_count: 1,
};

/// Returns the extra delay of a message from one replica to another, or `None` to drop it.
pub type LinkFilter = Box<dyn FnMut(usize, usize, &PeerMessage) -> Option<Duration>>;

type KindAndPosition = (&'static str, (u64, u64));

pub struct Cluster {
    pub disks: Vec<SimulatedDisk>,
    pub link_filter: LinkFilter,
    /// The time that a byte takes on a replica's uplink, which is one queue for all its peers.
    pub uplink_byte_time: Duration,
    uplink_idle_times: [Duration; REPLICA_COUNT],
    /// The replicas whose state machine reports no checkpoints.
    pub checkpoint_withholders: Vec<usize>,
    /// The replicas whose state machine matches no certificate, as if it had skipped those roots.
    pub root_skippers: Vec<usize>,
    /// When each request was first executed anywhere.
    pub commit_times: BTreeMap<Digest, Duration>,
    pub refusals: Vec<RefusalReason>,
    pub time: Duration,
    /// Added to every wall clock.
    pub wall_offset: Duration,
    /// How far each replica's wall clock is behind.
    pub clock_lags: [Duration; REPLICA_COUNT],
    window_block_count: u64,
    /// The time from choosing the target of a state transfer to its end.
    pub transfer_duration: Duration,
    /// The setting of replicas that start from now on.
    pub catch_up_bytes: usize,
    /// The run-ahead bound of replicas that start later; 0 for the minimum.
    pub run_ahead_bytes: usize,
    genesis: Genesis,
    processes: Vec<Option<(OrderingStage, WalStage)>>,
    events: BTreeMap<(Duration, u64), (usize, OrderingInput)>,
    event_count: u64,
    chain: BTreeMap<Height, Digest>,
    stable: Vec<Option<StableCertificate>>,
    executed_heights: Vec<Height>,
    signed: BTreeMap<(usize, KindAndPosition), SignedStatement>,
}

fn build_key(number: usize) -> SigningKey {
    SigningKey::from_seed([number as u8; 32])
}

impl Cluster {
    /// Starts all replicas and runs until they commit.
    pub fn start_replicas() -> Self {
        Self::start_with_window(32)
    }

    /// Like [`Self::start_replicas`], with `window_block_count` blocks in flight.
    pub fn start_with_window(window_block_count: u64) -> Self {
        let replicas = (0..REPLICA_COUNT).map(|index| GenesisReplica {
            consensus_key: build_key(index).get_public_key(),
            tls_key: build_key(index + 10).get_public_key(),
            operator_key: build_key(index + 20).get_public_key(),
        });
        let genesis = Genesis::new(
            Timestamp(0),
            Parameters {
                checkpoint_block_count: 8,
                ..Parameters::default()
            },
            replicas.collect(),
            Vec::new(),
        );
        let mut cluster = Self {
            disks: (0..REPLICA_COUNT as u64).map(SimulatedDisk::new).collect(),
            link_filter: Box::new(|_, _, _| Some(Duration::ZERO)),
            uplink_byte_time: Duration::ZERO,
            uplink_idle_times: Default::default(),
            checkpoint_withholders: Vec::new(),
            root_skippers: Vec::new(),
            commit_times: BTreeMap::new(),
            refusals: Vec::new(),
            time: Duration::ZERO,
            wall_offset: Duration::ZERO,
            clock_lags: Default::default(),
            window_block_count,
            transfer_duration: Duration::ZERO,
            catch_up_bytes: ConsensusConfig::default().catch_up_bytes,
            run_ahead_bytes: 0,
            genesis,
            processes: (0..REPLICA_COUNT).map(|_| None).collect(),
            events: BTreeMap::new(),
            event_count: 0,
            chain: BTreeMap::new(),
            stable: vec![None; REPLICA_COUNT],
            executed_heights: vec![Height(0); REPLICA_COUNT],
            signed: BTreeMap::new(),
        };
        for index in 0..REPLICA_COUNT {
            let committee = cluster.genesis.build_committee();
            create_voting_record(
                cluster.disks[index].mount_file_system(),
                Path::new("/wal"),
                WAL_CONFIG,
                &committee,
            )
            .unwrap();
            cluster.start_replica(index);
        }
        cluster.run_for(Duration::from_secs(1));
        cluster
    }

    /// Restarts all replicas with `run_ahead_bytes`, and runs until they commit.
    pub fn restart_with_run_ahead(&mut self, run_ahead_bytes: usize) {
        self.run_ahead_bytes = run_ahead_bytes;
        for index in 0..REPLICA_COUNT {
            self.cut_power(index);
            self.start_replica(index);
        }
        self.run_for(Duration::from_secs(2));
    }

    fn open_wal(&self, index: usize) -> (WalStage, RecoveredLog) {
        let (disk, committee) = (
            self.disks[index].mount_file_system(),
            self.genesis.build_committee(),
        );
        WalStage::open_log(disk, Path::new("/wal"), WAL_CONFIG, &committee).unwrap()
    }

    pub fn open_stopped(&self, index: usize) -> StoppedReplica {
        let (key, wal) = (build_key(index), self.open_wal(index));
        StoppedReplica::new(&self.genesis, ReplicaIndex(index as u16), key, wal)
    }

    /// Returns the report of a stopped replica, after a round trip through its file format.
    pub fn create_report(&mut self, index: usize) -> Report {
        self.event_count += 1;
        let stored = self.stable[index].clone();
        let stored =
            stored.filter(|stored| stored.statement.block.height <= self.executed_heights[index]);
        let report =
            (self.open_stopped(index)).create_report(stored, self.event_count, self.get_now().wall);
        let contents = report
            .unwrap()
            .sign_report(&self.genesis, &build_key(index + 10));
        Report::verify_report(&contents, &self.genesis).unwrap()
    }

    pub fn derive_plan(&self, reports: &[Report], number: Option<u32>) -> Result<Plan, PlanError> {
        Plan::derive_plan(&self.genesis, reports, number, self.get_now().wall)
    }

    /// Erases the WAL and the state of a stopped replica.
    pub fn lose_disk(&mut self, index: usize) {
        self.disks[index].wipe_contents();
        self.stable[index] = None;
    }

    /// Makes a running replica load the state that `certificate` certifies.
    pub fn replace_state(&mut self, index: usize, certificate: StableCertificate) {
        self.stable[index] = Some(certificate);
        self.load_state(index, Duration::ZERO);
    }

    /// Allows other blocks above `height` than those that were executed.
    pub fn forget_blocks_above(&mut self, height: Height) {
        self.chain.retain(|other, _| *other <= height);
    }

    pub fn start_replica(&mut self, index: usize) {
        let (wal, log) = self.open_wal(index);
        let setup = OrderingSetup {
            genesis: &self.genesis,
            index: ReplicaIndex(index as u16),
            consensus_key: build_key(index),
            config: ConsensusConfig {
                window_block_count: self.window_block_count,
                run_ahead_bytes: self.run_ahead_bytes,
                tail_bytes: 64 << 10,
                catch_up_bytes: self.catch_up_bytes,
                ..ConsensusConfig::default()
            },
            nonce: self.event_count << 8,
        };
        self.processes[index] = Some((OrderingStage::new(setup, log, self.get_now()), wal));
        self.load_state(index, Duration::ZERO);
        for peer in self
            .list_running()
            .into_iter()
            .filter(|&peer| peer != index)
        {
            self.schedule_input(
                ONE_WAY_DELAY,
                peer,
                OrderingInput::PeerConnected(ReplicaIndex(index as u16)),
            );
            self.schedule_input(
                ONE_WAY_DELAY,
                index,
                OrderingInput::PeerConnected(ReplicaIndex(peer as u16)),
            );
        }
    }

    /// Signs `statement` with the key of replica `index`, bypassing its voting record.
    pub fn sign_statement<S: Statement>(&self, index: usize, statement: S) -> Signed<S> {
        let (signer, committee) = (ReplicaIndex(index as u16), self.genesis.build_committee());
        Signed::sign_statement(statement, signer, &build_key(index), &committee)
    }

    pub fn cut_power(&mut self, index: usize) {
        self.processes[index] = None;
        self.disks[index].lose_power();
        self.events.retain(|_, (receiver, _)| *receiver != index);
        for peer in self.list_running() {
            self.schedule_input(
                ONE_WAY_DELAY,
                peer,
                OrderingInput::PeerDisconnected(ReplicaIndex(index as u16)),
            );
        }
    }

    pub fn stop_replica(&mut self, index: usize) {
        self.schedule_input(Duration::ZERO, index, OrderingInput::Shutdown);
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..REPLICA_COUNT)
            .filter(|&index| self.processes[index].is_some())
            .collect()
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.processes[index]
            .as_ref()
            .unwrap()
            .0
            .get_status(self.get_now())
    }

    pub fn get_wal_bytes(&self, index: usize) -> u64 {
        self.processes[index].as_ref().unwrap().1.get_size_bytes()
    }

    pub fn get_view(&self) -> View {
        self.list_running()
            .into_iter()
            .map(|index| self.get_status(index).view)
            .max()
            .unwrap()
    }

    pub fn get_leader(&self) -> usize {
        self.get_view().0 as usize % REPLICA_COUNT
    }

    /// Sends a new request of `bank_id` to `receivers`.
    pub fn submit_request(&mut self, bank_id: u32, receivers: &[usize]) -> Digest {
        self.submit_sized(bank_id, 1, 100, receivers)
    }

    /// Like [`Self::submit_request`], with a payload of `payload_bytes` that declares `operation_count`.
    pub fn submit_sized(
        &mut self,
        bank_id: u32,
        operation_count: u16,
        payload_bytes: usize,
        receivers: &[usize],
    ) -> Digest {
        let (key, cluster_id) = (build_key(99), self.genesis.compute_cluster_id());
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route: Route::BROADCAST,
            nonce: self.event_count,
            expires_at: self.get_now().wall.saturating_add(Duration::from_secs(60)),
            operation_count,
        };
        let request =
            Request::build_signed(header, &vec![0; payload_bytes], cluster_id, &key).unwrap();
        let (verified, _) = VerifiedRequest::verify_batch(vec![request.clone()], cluster_id);
        for &receiver in receivers {
            self.schedule_input(
                ONE_WAY_DELAY,
                receiver,
                OrderingInput::Requests(verified.clone()),
            );
        }
        request.get_digest()
    }

    /// Sends a request to `receivers` every 20 ms for `duration`, and returns each one's latency.
    pub fn run_load(&mut self, duration: Duration, receivers: &[usize]) -> Vec<Duration> {
        let mut submissions = Vec::new();
        for _ in 0..duration.as_millis() / 20 {
            submissions.push((self.submit_request(1, receivers), self.time));
            self.run_for(Duration::from_millis(20));
        }
        self.run_for(Duration::from_secs(1));
        self.list_latencies(&submissions)
    }

    /// Returns the latency of each `(digest, sent_at)`; `Duration::MAX` if it has not committed.
    pub fn list_latencies(&self, submissions: &[(Digest, Duration)]) -> Vec<Duration> {
        let get_latency = |&(digest, sent_at)| {
            self.commit_times
                .get(&digest)
                .map_or(Duration::MAX, |&time| time - sent_at)
        };
        submissions.iter().map(get_latency).collect()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.time < end {
            self.time += Duration::from_millis(1);
            let now = self.get_now();
            let clocks = self.clock_lags.map(|lag| Now {
                wall: now.wall.saturating_sub(lag),
                ..now
            });
            while let Some(event) = self
                .events
                .first_entry()
                .filter(|event| event.key().0 <= now.monotonic)
            {
                let (receiver, input) = event.remove();
                if let Some((ordering, _)) = &mut self.processes[receiver] {
                    ordering.handle_input(input, clocks[receiver]);
                }
            }
            for index in self.list_running() {
                let mut actions = Vec::new();
                self.processes[index]
                    .as_mut()
                    .unwrap()
                    .0
                    .flush_actions(clocks[index], &mut actions);
                for action in actions {
                    self.perform_action(index, action);
                }
            }
        }
    }

    fn get_now(&self) -> Now {
        Now {
            monotonic: self.time,
            wall: Timestamp(1).saturating_add(self.wall_offset + self.time),
        }
    }

    /// Delivers `input` to `receiver` after `delay`, without the link filter.
    pub fn schedule_input(&mut self, delay: Duration, receiver: usize, input: OrderingInput) {
        self.event_count += 1;
        self.events
            .insert((self.time + delay, self.event_count), (receiver, input));
    }

    fn send_message(&mut self, sender: usize, receivers: &[usize], message: &PeerMessage) {
        for &receiver in receivers.iter().filter(|&&receiver| receiver != sender) {
            if let Some(delay) = (self.link_filter)(sender, receiver, message) {
                let input = OrderingInput::Peer {
                    sender: ReplicaIndex(sender as u16),
                    message: message.clone(),
                };
                let uplink_delay = self.reserve_uplink(sender, message);
                self.schedule_input(uplink_delay + ONE_WAY_DELAY + delay, receiver, input);
            }
        }
    }

    /// Returns the time until `message` has left the uplink of `sender`.
    fn reserve_uplink(&mut self, sender: usize, message: &PeerMessage) -> Duration {
        if self.uplink_byte_time.is_zero() {
            return Duration::ZERO;
        }
        let idle_at = &mut self.uplink_idle_times[sender];
        *idle_at =
            self.time.max(*idle_at) + self.uplink_byte_time * encode_value(message).len() as u32;
        *idle_at - self.time
    }

    fn perform_action(&mut self, index: usize, action: OrderingAction) {
        match action {
            OrderingAction::Send { peer, message } => {
                self.send_message(index, &[peer.into()], &message)
            }
            OrderingAction::Broadcast(message) => {
                self.send_message(index, &self.list_running(), &message)
            }
            OrderingAction::Refuse(refusals) => {
                self.refusals
                    .extend(refusals.iter().filter_map(|refusal| match refusal.message {
                        BankMessage::Refusal { reason, .. } => Some(reason),
                        _ => None,
                    }));
            }
            OrderingAction::Wal(command) => {
                let persisted = self.processes[index]
                    .as_mut()
                    .unwrap()
                    .1
                    .handle_commands(vec![*command])
                    .unwrap();
                for message in persisted.get_messages() {
                    let statement = message.get_statement().unwrap();
                    let first = self
                        .signed
                        .entry((index, statement.get_kind_and_position()))
                        .or_insert(statement);
                    assert_eq!(*first, statement, "replica {index} signed twice");
                    self.send_message(index, &self.list_running(), message);
                }
                self.schedule_input(Duration::ZERO, index, OrderingInput::Persisted(persisted));
            }
            OrderingAction::Verify(job) => self.schedule_input(
                Duration::ZERO,
                index,
                OrderingInput::Verified(job.verify_signatures()),
            ),
            OrderingAction::State(command) => self.run_state_command(index, command),
            OrderingAction::Exit => self.cut_power(index),
        }
    }

    fn run_state_command(&mut self, index: usize, command: StateCommand) {
        match command {
            StateCommand::Execute {
                generation,
                block: CommittedBlock { block, .. },
            } => {
                assert_eq!(block.height, self.executed_heights[index].get_next());
                self.executed_heights[index] = block.height;
                assert_eq!(
                    *self.chain.entry(block.height).or_insert(block.get_digest()),
                    block.get_digest()
                );
                for digest in &block.request_digests {
                    self.commit_times.entry(*digest).or_insert(self.time);
                }
                self.report_state(
                    index,
                    StateEvent::Executed {
                        generation,
                        height: block.height,
                    },
                );
                if block.height.0 % 8 == 0 && !self.checkpoint_withholders.contains(&index) {
                    let checkpoint = Checkpoint {
                        number: block.height.0 / 8,
                        block: block.get_ref(),
                        timestamp: block.timestamp,
                        state_root: Digest::default(),
                    };
                    self.report_state(index, StateEvent::CheckpointReady(checkpoint));
                }
            }
            StateCommand::Stable(certificate) => {
                let checkpoint = certificate.statement;
                self.stable[index] = Some(certificate);
                if checkpoint.block.height <= self.executed_heights[index]
                    && !self.root_skippers.contains(&index)
                {
                    self.report_state(index, StateEvent::Matched(checkpoint));
                    self.report_state(index, StateEvent::Durable(checkpoint));
                }
            }
            StateCommand::Synchronize { .. } => self.load_state(index, self.transfer_duration),
        }
    }

    /// Reports the state as loaded, after `delay`, at the newest certificate that the replica has seen.
    fn load_state(&mut self, index: usize, delay: Duration) {
        let certificate = self.stable[index].clone();
        let checkpoint = certificate
            .as_ref()
            .map_or(self.genesis.build_checkpoint(), |stable| stable.statement);
        self.executed_heights[index] = checkpoint.block.height;
        let event = StateEvent::Loaded {
            generation: self.event_count,
            checkpoint,
            certificate,
        };
        self.schedule_input(delay, index, OrderingInput::State(event));
    }

    fn report_state(&mut self, index: usize, event: StateEvent) {
        self.schedule_input(Duration::ZERO, index, OrderingInput::State(event));
    }
}
