//! A [`Simulation`] of seven replicas in which only messages take time, and the steps that these
//! tests share. Requests go straight to ordering, which never reads their payloads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use heronfield_admin::view_reset::{Plan, PlanError, Report};
use heronfield_consensus_stage::{ConsensusConfig, OrderingAction, OrderingInput};
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::*;
use heronfield_simulator::{Crash, DialTiming, Settings, Simulation};

pub const REPLICA_COUNT: usize = 7;
const ONE_WAY_DELAY: Duration = Duration::from_millis(10);

/// The public fields above `commit_times` take effect in the next [`Cluster::run_for`].
pub struct Cluster {
    pub simulation: Simulation,
    /// The time that a byte takes on a replica's link, which all its connections share.
    pub uplink_byte_time: Duration,
    /// Replaces `uplink_byte_time` for single replicas.
    pub link_megabits_per_second: [Option<f64>; REPLICA_COUNT],
    /// The replicas whose state machine reports no checkpoints.
    pub checkpoint_withholders: Vec<usize>,
    /// The replicas whose state machine matches no certificate, as if it had skipped those roots.
    pub root_skippers: Vec<usize>,
    /// Added to every wall clock.
    pub wall_offset: Duration,
    /// How far each replica's wall clock is behind.
    pub clock_lags: [Duration; REPLICA_COUNT],
    /// Added to the time that a replica takes to load or transfer its state.
    pub transfer_duration: Duration,
    /// How late each replica reports its execution, which so takes `in_flight_bytes` per delay.
    pub execution_delays: [Duration; REPLICA_COUNT],
    /// When each request was first executed anywhere.
    pub commit_times: BTreeMap<Digest, Duration>,
    pub refusals: Vec<RefusalReason>,
    pub time: Duration,
    /// The setting of replicas that start from now on.
    pub catch_up_bytes: usize,
    /// The run-ahead bound of replicas that start later; 0 for the minimum.
    pub run_ahead_bytes: usize,
    /// The time until new requests expire.
    pub request_lifetime: Duration,
    observations: Rc<RefCell<Observations>>,
    request_count: u64,
}

/// What the ordering stages have done during one [`Cluster::run_for`].
#[derive(Default)]
struct Observations {
    executions: Vec<(Block, Duration)>,
    refusals: Vec<RefusalReason>,
}

impl Observations {
    fn record_action(&mut self, time: Duration, action: &OrderingAction) {
        match action {
            OrderingAction::State(StateCommand::Execute { block, .. }) => {
                self.executions.push((block.block.clone(), time));
            }
            OrderingAction::Refuse(refusals) => {
                for refusal in refusals {
                    if let BankMessage::Refusal { reason, .. } = refusal.message {
                        self.refusals.push(reason);
                    }
                }
            }
            _ => {}
        }
    }
}

pub fn build_settings(window_block_count: u64) -> Settings {
    let mut settings = Settings {
        bank_count: 0,
        has_settlement_bank: false,
        parameters: Parameters {
            checkpoint_block_count: 8,
            checkpoint_operation_count: u32::MAX.into(),
            checkpoint_interval_us: 86_400_000_000,
            ..Parameters::default()
        },
        consensus: ConsensusConfig {
            window_block_count,
            run_ahead_bytes: 0,
            tail_bytes: 64 << 10,
            ..ConsensusConfig::default()
        },
        site_round_trips: vec![vec![2 * ONE_WAY_DELAY]],
        packet_bytes: 60_000,
        dial_timing: DialTiming::Immediate,
        jitter: Duration::ZERO,
        max_stage_latency: Duration::ZERO,
        max_sync_latency: Duration::ZERO,
        ..Settings::new(REPLICA_COUNT)
    };
    settings.wal.segment_size = 1 << 20;
    settings
}

impl Cluster {
    /// Starts all replicas and runs until they commit.
    pub fn start_replicas() -> Self {
        Self::start_with_window(32)
    }

    /// Like [`Self::start_replicas`], with `window_block_count` blocks in flight.
    pub fn start_with_window(window_block_count: u64) -> Self {
        Self::start_with_settings(build_settings(window_block_count))
    }

    /// Like [`Self::start_replicas`], with any `settings` for up to seven replicas.
    pub fn start_with_settings(settings: Settings) -> Self {
        let mut simulation = Simulation::start_cluster(settings, 1);
        let observations = Rc::<RefCell<Observations>>::default();
        let recorder = Rc::clone(&observations);
        simulation.hooks.action_observer = Some(Box::new(move |time, action| {
            recorder.borrow_mut().record_action(time, action);
        }));
        let mut cluster = Self {
            simulation,
            uplink_byte_time: Duration::ZERO,
            link_megabits_per_second: Default::default(),
            checkpoint_withholders: Vec::new(),
            root_skippers: Vec::new(),
            wall_offset: Duration::ZERO,
            clock_lags: Default::default(),
            transfer_duration: Duration::ZERO,
            execution_delays: Default::default(),
            commit_times: BTreeMap::new(),
            refusals: Vec::new(),
            time: Duration::ZERO,
            catch_up_bytes: ConsensusConfig::default().catch_up_bytes,
            run_ahead_bytes: 0,
            request_lifetime: Duration::from_secs(60),
            observations,
            request_count: 0,
        };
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

    /// Sets the function that returns the extra delay of a message, or `None` to drop it.
    pub fn set_link_filter(
        &mut self,
        filter: impl FnMut(usize, usize, &PeerMessage) -> Option<Duration> + 'static,
    ) {
        self.simulation.hooks.message_delay = Some(Box::new(filter));
    }

    pub fn derive_plan(&self, reports: &[Report], number: Option<u32>) -> Result<Plan, PlanError> {
        Plan::derive_plan(
            self.simulation.get_genesis(),
            self.simulation.get_committee(),
            reports,
            number,
            self.read_wall_clock(),
        )
    }

    pub fn start_replica(&mut self, index: usize) {
        self.simulation.set_consensus_config(ConsensusConfig {
            run_ahead_bytes: self.run_ahead_bytes,
            catch_up_bytes: self.catch_up_bytes,
            ..self.simulation.get_settings().consensus
        });
        self.simulation.start_replica(index);
    }

    /// Loses the unsynced writes of a replica. Its peers see its connections close.
    pub fn cut_power(&mut self, index: usize) {
        self.simulation.crash_replica(index, Crash::Kill);
        self.simulation.crash_replica(index, Crash::PowerLoss);
    }

    pub fn list_running(&self) -> Vec<usize> {
        let replica_count = self.simulation.get_settings().replica_count;
        Vec::from_iter((0..replica_count).filter(|&index| self.simulation.is_running(index)))
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.simulation.get_status(index).unwrap()
    }

    pub fn get_wal_bytes(&self, index: usize) -> u64 {
        self.simulation.get_wal_bytes(index).unwrap()
    }

    pub fn get_view(&self) -> View {
        let indexes = self.list_running().into_iter();
        indexes
            .map(|index| self.get_status(index).view)
            .max()
            .unwrap()
    }

    pub fn get_leader(&self) -> usize {
        self.get_view().0 as usize % self.simulation.get_settings().replica_count
    }

    /// Delivers `input` to `receiver` after `delay`, without the link filter.
    pub fn schedule_input(&mut self, delay: Duration, receiver: usize, input: OrderingInput) {
        self.simulation.schedule_input(delay, receiver, input);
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
        let request = self.build_request(bank_id, operation_count, payload_bytes, Route::BROADCAST);
        self.send_request(&request, receivers);
        request.get_digest()
    }

    /// Signs a new request.
    pub fn build_request(
        &mut self,
        bank_id: u32,
        operation_count: u16,
        payload_bytes: usize,
        route: Route,
    ) -> VerifiedRequest {
        let (key, cluster_id) = (
            SigningKey::from_seed([99; 32]),
            self.simulation.get_genesis().compute_cluster_id(),
        );
        self.request_count += 1;
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: key.get_public_key(),
            session_id: SessionId(0),
            route,
            nonce: self.request_count,
            expires_at: self.read_wall_clock().saturating_add(self.request_lifetime),
            operation_count,
        };
        let request =
            Request::build_signed(header, &vec![0; payload_bytes], cluster_id, &key).unwrap();
        let (mut verified, _) = VerifiedRequest::verify_batch(vec![request], cluster_id);
        verified.remove(0)
    }

    /// Sends `request` to `receivers` as its bank would.
    pub fn send_request(&mut self, request: &VerifiedRequest, receivers: &[usize]) {
        for &receiver in receivers {
            self.schedule_input(
                ONE_WAY_DELAY,
                receiver,
                OrderingInput::Requests(vec![request.clone()]),
            );
        }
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

    /// Runs for `duration`, and panics if a check of the simulator fails.
    #[track_caller]
    pub fn run_for(&mut self, duration: Duration) {
        self.apply_faults();
        self.simulation.run_for(duration);
        let violations = self.simulation.get_violations();
        assert!(violations.is_empty(), "{violations}");
        self.time = self.simulation.get_time();
        let observations = self.observations.take();
        self.refusals.extend(observations.refusals);
        for (block, time) in observations.executions {
            for digest in &block.request_digests {
                self.commit_times.entry(*digest).or_insert(time);
            }
        }
    }

    /// Returns the wall clock of a replica without a lag.
    pub fn read_wall_clock(&self) -> Timestamp {
        self.simulation
            .get_genesis()
            .timestamp
            .saturating_add(self.wall_offset + self.time)
    }

    fn apply_faults(&mut self) {
        let byte_ns = self.uplink_byte_time.as_nanos();
        let replica_count = self.simulation.get_settings().replica_count;
        for (index, lag) in self.clock_lags[..replica_count].iter().enumerate() {
            let offset_us = self.wall_offset.as_micros() as i64 - lag.as_micros() as i64;
            self.simulation.set_clock_offset(index, offset_us);
            let bandwidth = (byte_ns > 0).then(|| 8_000.0 / byte_ns as f64);
            self.simulation
                .set_bandwidth(index, self.link_megabits_per_second[index].or(bandwidth));
        }
        let (withholders, skippers) = (
            self.checkpoint_withholders.clone(),
            self.root_skippers.clone(),
        );
        let (transfer_duration, execution_delays) = (self.transfer_duration, self.execution_delays);
        self.simulation.hooks.state_event_delay = Some(Box::new(move |index, event| match event {
            StateEvent::CheckpointReady(_) if withholders.contains(&index) => None,
            StateEvent::Matched(_) | StateEvent::Durable(_) if skippers.contains(&index) => None,
            StateEvent::Loaded { .. } => Some(transfer_duration),
            StateEvent::Executed { .. } => Some(execution_delays[index]),
            _ => Some(Duration::ZERO),
        }));
    }
}
