//! The size, the parameters and the latencies of a simulated cluster.

use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use heronfield_client::Limits;
use heronfield_consensus_stage::ConsensusConfig;
use heronfield_protocol::{Parameters, ReplicaIndex};
use heronfield_state::StateConfig;
use heronfield_storage::WalConfig;
use heronfield_workload::Random;

use super::hardware::Hardware;
use super::network::{DialTiming, ETHERNET_PACKET_BYTES, NodeId};

const MAX_SEGMENTS_PER_SECOND: f64 = 25.0;
const SEGMENT_RECORD_COUNTS: [u64; 4] = [4, 16, 64, 256];

/// The ranges from which a seed draws its settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Profile {
    /// Short delays, and limits so small that truncation, expiry and state transfer happen within seconds.
    #[default]
    SmallLimits,
    /// The product's limits, full blocks, and uneven round trips and syncs that add up to at most 400 ms.
    DefaultLimits,
    /// Like small-limits, with history segments of any size, and a view reset between two periods of faults.
    ViewReset,
    /// Like small-limits, with up to four changes of the replicas during the faults.
    Epochs,
    /// Like epochs, with up to six changes that also resize the cluster and admit, promote and remove observers.
    Membership,
    /// Hundreds of banks overload links that are thin, uneven, policed, lossy or jittery, with up to two replicas down.
    Links,
}

/// Everything about a simulated cluster that is fixed at its start.
#[derive(Clone, Debug)]
pub struct Settings {
    /// n = 3f+1.
    pub replica_count: usize,
    /// The replicas that also run on a second machine with the same keys.
    pub twins: Vec<ReplicaIndex>,
    /// The number of machines after those of the replicas, for observers and added voters. It excludes `twins`.
    pub spare_count: usize,
    /// The number of honest banks.
    pub bank_count: usize,
    /// Whether one more bank sends invalid, partial and replayed requests.
    pub has_byzantine_bank: bool,
    /// Whether the Byzantine bank also sends bursts of requests that fill blocks.
    pub has_full_blocks: bool,
    /// Whether one more bank and the operators send every other kind of operation.
    pub has_settlement_bank: bool,
    /// Whether the honest banks resend transfers under later dates.
    pub has_redated_resends: bool,
    /// Whether the honest banks' transfers have 200 to 484 bytes of details: 342 on average, as in
    /// `bench --profile payments`. The settlement bank then also offers, answers and returns payments.
    pub has_details: bool,
    /// Whether the settlement bank has keys with roles, and the scheme's delegates act on it.
    pub has_controls: bool,
    /// The number of accounts of each bank.
    pub accounts_per_bank: u64,
    /// The mean time between two submissions of one bank.
    pub call_interval: Duration,
    /// The most operations in one submission. With 0, honest banks submit only at their open-loop rate.
    pub max_calls_per_submission: u64,
    /// The time after which the SDK reports an unknown outcome.
    pub call_timeout: Duration,
    /// See [`Limits::max_queued_bytes`].
    pub max_queued_bytes: usize,
    /// How far the genesis file's timestamp is ahead of the true time.
    pub genesis_time_lead: Duration,
    /// The genesis parameters.
    pub parameters: Parameters,
    /// The limits of ordering.
    pub consensus: ConsensusConfig,
    /// The size of the WAL's files.
    pub wal: WalConfig,
    /// The size of the history that stays in memory.
    pub history_cache_bytes: u64,
    /// The rate of the scrubber.
    pub scrub_bytes_per_second: u64,
    /// How long files stay after they leave the state.
    pub removal_delay: Duration,
    /// Whether expired segments are archived rather than deleted.
    pub has_archive: bool,
    /// Each link's one-way delay lies between a quarter of this and this.
    pub max_link_delay: Duration,
    /// The largest random delay that is added to a packet.
    pub jitter: Duration,
    /// The largest time that one step of a stage takes, without its syncs.
    pub max_stage_latency: Duration,
    /// The largest time that one sync takes.
    pub max_sync_latency: Duration,
    /// The resources of each machine. With them, a step also takes the time of its work and a frame
    /// that of its size.
    pub hardware: Option<Hardware>,
    /// The round trips between sites, which replace `max_link_delay` unless empty. Machines and banks
    /// are assigned to the sites in turn.
    pub site_round_trips: Vec<Vec<Duration>>,
    /// The largest payload of a packet, which is the unit of loss.
    pub packet_bytes: usize,
    /// How long connections take to open.
    pub dial_timing: DialTiming,
    /// Whether the checks run that take time in proportion to the state: the model of every outcome,
    /// the read-back of the voting record, and ordering's invariants at every step, not one in 256.
    pub has_exhaustive_checks: bool,
}

impl Settings {
    /// Returns settings under which checkpoints, truncation and expiry happen several times a second.
    pub fn new(replica_count: usize) -> Self {
        Self {
            replica_count,
            twins: Vec::new(),
            spare_count: 0,
            bank_count: 3,
            has_byzantine_bank: false,
            has_full_blocks: false,
            has_settlement_bank: true,
            has_redated_resends: false,
            has_details: false,
            has_controls: false,
            accounts_per_bank: 4,
            call_interval: Duration::from_millis(60),
            max_calls_per_submission: 12,
            call_timeout: Duration::from_secs(600),
            max_queued_bytes: Limits::default().max_queued_bytes,
            genesis_time_lead: Duration::ZERO,
            parameters: Parameters {
                checkpoint_operation_count: 32,
                checkpoint_interval_us: 1_000_000,
                checkpoint_block_count: 16,
                max_request_lifetime_us: 60_000_000,
                retention_bytes: 48 << 10,
                min_retention_us: 0,
                segment_record_count: 64,
                recent_record_count: 32,
                account_quota: 8,
                hold_quota: 8,
                ..Parameters::default()
            },
            consensus: ConsensusConfig {
                window_block_count: 4,
                min_block_interval_us: 400,
                relay_budget_mbit: ConsensusConfig::default().relay_budget_mbit,
                run_ahead_bytes: 1,
                tail_bytes: 16 << 10,
                catch_up_bytes: 0,
                pool_bytes: 1 << 20,
                in_flight_bytes: 256 << 10,
            },
            wal: WalConfig {
                segment_size: 64 << 10,
                prewritten_segment_count: 1,
            },
            history_cache_bytes: 4 << 10,
            scrub_bytes_per_second: 5_000_000,
            removal_delay: Duration::from_millis(500),
            has_archive: false,
            max_link_delay: Duration::from_millis(10),
            jitter: Duration::from_millis(2),
            max_stage_latency: Duration::from_micros(500),
            max_sync_latency: Duration::from_millis(2),
            hardware: None,
            site_round_trips: Vec::new(),
            packet_bytes: ETHERNET_PACKET_BYTES,
            dial_timing: DialTiming::Random,
            has_exhaustive_checks: true,
        }
    }

    /// Returns the product's default settings for seven replicas on `hardware`, with 20 ms round
    /// trips. The `bank_count` banks are idle until they are given a rate.
    pub fn new_for_load(bank_count: usize, hardware: Hardware) -> Self {
        let state = StateConfig::new(ReplicaIndex(0), PathBuf::new(), None, [0; 32]);
        Self {
            bank_count,
            has_settlement_bank: false,
            // The third account would have another currency.
            accounts_per_bank: 2,
            max_calls_per_submission: 0,
            call_timeout: Limits::default().timeout,
            // The disks are in memory.
            parameters: Parameters {
                retention_bytes: 128 << 20,
                min_retention_us: 0,
                ..Parameters::default()
            },
            consensus: ConsensusConfig::default(),
            wal: WalConfig::default(),
            history_cache_bytes: state.history_cache_bytes,
            scrub_bytes_per_second: state.scrub_bytes_per_second,
            removal_delay: state.removal_delay,
            jitter: Duration::from_micros(500),
            max_stage_latency: Duration::from_micros(50),
            max_sync_latency: Duration::from_micros(500),
            hardware: Some(hardware),
            site_round_trips: vec![vec![Duration::from_millis(20)]],
            dial_timing: DialTiming::Realistic,
            has_exhaustive_checks: false,
            ..Self::new(7)
        }
    }

    /// Returns the one-way delay of a new link between two nodes.
    pub(super) fn draw_link_delay(
        &self,
        first: NodeId,
        second: NodeId,
        random: &mut Random,
    ) -> Duration {
        match self.site_round_trips.len() {
            0 => self.max_link_delay / 4 + random.draw_duration(self.max_link_delay * 3 / 4),
            site_count => self.site_round_trips[first % site_count][second % site_count] / 2,
        }
    }

    /// Draws the settings at random, so that seeds differ in kind and not only in timing.
    pub(super) fn draw_settings(profile: Profile, random: &mut Random) -> Self {
        let mut settings = Self::new(random.draw_item(&[4, 4, 7]));
        settings.draw_workload(random);
        match profile {
            Profile::SmallLimits | Profile::ViewReset | Profile::Epochs | Profile::Membership => {
                settings.draw_latencies(random);
                settings.draw_limits(random);
                settings.draw_transfer_limits(random);
            }
            Profile::DefaultLimits | Profile::Links => {
                settings.draw_sites(random);
                settings.draw_default_limits(random);
            }
        }
        if profile == Profile::Membership {
            settings.spare_count = 3;
        }
        if profile == Profile::ViewReset {
            settings.parameters.segment_record_count = random.draw_item(&SEGMENT_RECORD_COUNTS);
        }
        settings
    }

    /// Draws a round trip for each pair of sites, and the time of a sync.
    fn draw_sites(&mut self, random: &mut Random) {
        let (max_round_trip_ms, sync_time_ms) =
            random.draw_item(&[(20, 2), (20, 300), (150, 2), (150, 200), (380, 10)]);
        let site_count = random.draw_item(&[1, 3, self.replica_count]);
        self.site_round_trips = vec![vec![Duration::ZERO; site_count]; site_count];
        for first in 0..site_count {
            for second in 0..=first {
                let divisor = random.draw_item(&[1, 1, 2, 10]);
                let round_trip = Duration::from_millis(max_round_trip_ms) / divisor;
                self.site_round_trips[first][second] = round_trip;
                self.site_round_trips[second][first] = round_trip;
            }
        }
        let sync_time = Duration::from_millis(sync_time_ms);
        self.hardware = Some(Hardware {
            sync_time,
            ..Hardware::default()
        });
        self.max_sync_latency = sync_time / 10;
    }

    fn draw_default_limits(&mut self, random: &mut Random) {
        self.parameters = Parameters {
            account_quota: self.parameters.account_quota,
            hold_quota: self.parameters.hold_quota,
            ..Parameters::default()
        };
        self.consensus = ConsensusConfig::default();
        self.wal = WalConfig::default();
        self.has_full_blocks = random.draw_bool(0.5);
        self.has_byzantine_bank |= self.has_full_blocks;
    }

    /// Returns the longest round trip between sites plus the hardware's sync time. Either may be absent.
    pub fn compute_site_delay(&self) -> Duration {
        let max_round_trip = self.site_round_trips.iter().flatten().copied().max();
        let sync_time = self.hardware.map(|hardware| hardware.sync_time);
        max_round_trip.unwrap_or_default() + sync_time.unwrap_or_default()
    }

    fn draw_workload(&mut self, random: &mut Random) {
        self.bank_count = random.draw_item(&[2, 3]);
        self.has_byzantine_bank = random.draw_bool(0.3);
        self.has_settlement_bank = random.draw_bool(0.5);
        self.has_redated_resends = random.draw_bool(0.5);
        self.accounts_per_bank = random.draw_item(&[3, 4, 20, 300]);
        self.call_interval = Duration::from_millis(random.draw_item(&[50, 150, 150, 1_000]));
        self.max_calls_per_submission = random.draw_item(&[1, 12, 40]);
        self.call_timeout = Duration::from_secs(random.draw_item(&[3, 600, 600]));
    }

    fn draw_latencies(&mut self, random: &mut Random) {
        self.max_link_delay = Duration::from_micros(random.draw_item(&[200, 5_000, 35_000]));
        self.jitter = Duration::from_micros(random.draw_item(&[100, 5_000, 20_000]));
        self.max_stage_latency = Duration::from_micros(random.draw_item(&[50, 500, 4_000]));
        self.max_sync_latency = Duration::from_micros(random.draw_item(&[200, 2_000, 10_000]));
    }

    fn draw_limits(&mut self, random: &mut Random) {
        let parameters = &mut self.parameters;
        parameters.checkpoint_operation_count = random.draw_item(&[1, 32, 128, 4096]);
        parameters.checkpoint_interval_us = random.draw_item(&[200_000, 1_000_000]);
        parameters.checkpoint_block_count = random.draw_item(&[4, 16, 64]);
        parameters.retention_bytes = random.draw_item(&[4 << 10, 16 << 10, 48 << 10, 256 << 10]);
        parameters.min_retention_us = random.draw_item(&[0, 0, 2_000_000]);
        self.consensus.window_block_count = random.draw_item(&[2, 4, 16]);
        self.consensus.in_flight_bytes = random.draw_item(&[40 << 10, 1 << 20]);
        // The banks with the most calls exceed this budget.
        if self.max_calls_per_submission > 12 {
            self.consensus.relay_budget_mbit = 1;
        }
        self.wal.segment_size = random.draw_item(&[16 << 10, 128 << 10]);
        self.history_cache_bytes = random.draw_item(&[0, 4 << 10, 1 << 20]);
        self.scrub_bytes_per_second = random.draw_item(&[0, 10_000_000, 50_000_000]);
        self.removal_delay = Duration::from_millis(random.draw_item(&[100, 2_000]));
        self.parameters.read_budget_us = random.draw_item(&[50_000, 500_000]);
        // A re-dated id is a new write once the id index has dropped it, which the history checker cannot know.
        if !self.has_redated_resends {
            self.parameters.id_retention_us = 10 * self.parameters.checkpoint_interval_us;
            self.parameters.id_span_segment_count = self.parameters.checkpoint_block_count / 4;
        }
        self.has_archive = random.draw_bool(0.5);
    }

    /// Draws the two sizes below which no state transfer can catch up with the load.
    fn draw_transfer_limits(&mut self, random: &mut Random) {
        let extra_count =
            usize::from(self.has_byzantine_bank) + usize::from(self.has_settlement_bank);
        let request_rate =
            (self.bank_count + extra_count) as f64 / self.call_interval.as_secs_f64();
        let call_rate = request_rate * self.max_calls_per_submission.div_ceil(2) as f64;
        // A transfer fetches a bounded number of segments per round trip.
        let mut segment_sizes = Vec::from(SEGMENT_RECORD_COUNTS);
        segment_sizes.retain(|&size| call_rate / size as f64 <= MAX_SEGMENTS_PER_SECOND);
        self.parameters.segment_record_count = random.draw_item(&segment_sizes);
        // The tail must hold the blocks that commit during the last round of a transfer.
        let block_byte_rate = 3_000.0 + 700.0 * request_rate + 140.0 * call_rate;
        let step_time = self.max_link_delay + self.max_stage_latency + self.max_sync_latency;
        let tail_time = (Duration::from_millis(50) + 8 * step_time) * random.draw_item(&[1, 3, 50]);
        self.consensus.tail_bytes = (block_byte_rate * tail_time.as_secs_f64()) as usize;
    }

    /// Returns f.
    pub fn get_fault_limit(&self) -> usize {
        self.replica_count / 3
    }

    /// Returns the id of the account `account_index` of the bank `bank_index`, both from 0.
    pub fn get_account_id(&self, bank_index: usize, account_index: u64) -> u64 {
        bank_index as u64 * self.accounts_per_bank + account_index + 1
    }
}
