//! Overloads links that are thin, uneven, policed, lossy or jittery, and checks that commits continue at their rate.

use std::time::Duration;

use heronfield_checker::ViolationKind;
use heronfield_workload::Random;

use crate::{Crash, Hardware, LinkConditions, LoadReport, Policer, Settings, Simulation};

/// What four banks with a backlog get through a link, for each Mbit/s.
const CALLS_PER_MEGABIT: f64 = 1_900.0;
const FAST_MEGABITS_PER_SECOND: f64 = 500.0;
const MAX_COMMIT_GAP_MS: f64 = 1_000.0;
const WARM_UP_TIME: Duration = Duration::from_secs(3);
const MEASUREMENT_TIME: Duration = Duration::from_secs(4);

/// The links of seven replicas, and a load that exceeds those of every quorum.
#[derive(Clone, Copy, Debug)]
pub struct LinkOverload {
    /// The number of banks, which all send the same.
    pub bank_count: usize,
    /// The rate of the thin links.
    pub megabits_per_second: f64,
    /// The replicas that are down, and the running ones with fast links. At most four are fast.
    pub down_count: usize,
    /// See `down_count`.
    pub fast_count: usize,
    /// With this, the thin links are policers whose buckets hold the rate of this time. Otherwise they are queues.
    pub policer_burst_time: Option<Duration>,
    /// The probability that a packet to a replica is lost.
    pub loss_probability: f64,
    /// The most delay that is added between the replicas, from one second into the load.
    pub jitter: Duration,
    /// Whether the banks' connections to one replica are reset, one second into the load.
    pub has_reconnections: bool,
    /// Whether all calls are submitted at once, instead of at four times the rate of the links.
    pub is_burst: bool,
    /// The fraction of a thin link that the answered calls must fill.
    pub min_throughput_ratio: f64,
}

impl Default for LinkOverload {
    fn default() -> Self {
        Self {
            bank_count: 300,
            megabits_per_second: 20.0,
            down_count: 0,
            fast_count: 0,
            policer_burst_time: None,
            loss_probability: 0.0,
            jitter: Duration::ZERO,
            has_reconnections: false,
            is_burst: true,
            min_throughput_ratio: 0.8,
        }
    }
}

impl LinkOverload {
    pub(crate) fn draw_overload(random: &mut Random) -> Self {
        Self {
            bank_count: random.draw_item(&[50, 300, 800]),
            megabits_per_second: random.draw_item(&[20.0, 20.0, 30.0, 50.0]),
            down_count: random.draw_index(3),
            fast_count: random.draw_item(&[0, 0, 2, 4]),
            policer_burst_time: (random.draw_item(&[None, None, Some(100), Some(1_000)]))
                .map(Duration::from_millis),
            loss_probability: random.draw_item(&[0.0, 0.0, 0.001, 0.01]),
            jitter: Duration::from_millis(random.draw_item(&[0, 0, 20, 60])),
            has_reconnections: random.draw_bool(0.3),
            is_burst: random.draw_bool(0.5),
            min_throughput_ratio: 0.5,
        }
    }

    /// Runs the load, and records a violation if commits stall or the thin links stay idle.
    pub fn run_overload(self, seed: u64) -> Simulation {
        let settings = Settings::new_for_load(self.bank_count, Hardware::default());
        let mut cluster = Simulation::start_cluster(settings, seed);
        cluster.run_for(Duration::from_secs(2));
        self.limit_links(&mut cluster, &mut Random::new(seed));
        cluster.run_for(Duration::from_secs(1));

        let start = cluster.take_snapshot();
        let link_rate = CALLS_PER_MEGABIT * self.megabits_per_second;
        if self.is_burst {
            let burst_time = Duration::from_millis(10);
            let load_time = 2 * WARM_UP_TIME + MEASUREMENT_TIME;
            cluster.set_total_rate(link_rate * load_time.div_duration_f64(burst_time), 0.0);
            cluster.run_for(burst_time);
        }
        cluster.set_total_rate(if self.is_burst { 0.0 } else { 4.0 * link_rate }, 0.0);
        cluster.run_for(Duration::from_secs(1));
        self.disturb_links(&mut cluster);
        cluster.run_for(WARM_UP_TIME - Duration::from_secs(1));
        let end = cluster.run_period(MEASUREMENT_TIME);

        let report = cluster.measure_load(&(start..end.end));
        let describe_problem = |report: &LoadReport| format!("{self:?}: {report}");
        let has_committed = report.max_commit_gap_ms <= MAX_COMMIT_GAP_MS;
        let problem = describe_problem(&report);
        cluster.require_progress(has_committed, ViolationKind::CommitStall, &problem);
        let report = cluster.measure_load(&end);
        let is_link_used = report.answered_per_s >= self.min_throughput_ratio * link_rate;
        let problem = describe_problem(&report);
        tracing::info!(problem);
        cluster.require_progress(is_link_used, ViolationKind::ThroughputCollapse, &problem);
        cluster
    }

    fn limit_links(self, cluster: &mut Simulation, random: &mut Random) {
        let mut machines = Vec::from_iter(0..cluster.machines.len());
        let first_index = random.draw_index(machines.len());
        machines.rotate_left(first_index);
        for &machine in &machines[..self.down_count] {
            cluster.crash_replica(machine, Crash::Kill);
        }
        for (index, &machine) in machines[self.down_count..].iter().enumerate() {
            let megabits_per_second = self.megabits_per_second;
            let queue_rate = match self.policer_burst_time {
                _ if index < self.fast_count => FAST_MEGABITS_PER_SECOND,
                None => megabits_per_second,
                Some(burst_time) => {
                    let policer = Policer {
                        megabits_per_second,
                        burst_time,
                    };
                    cluster.set_policer(machine, Some(policer));
                    FAST_MEGABITS_PER_SECOND
                }
            };
            cluster.change_hardware(machine, |hardware| {
                hardware.megabits_per_second = queue_rate
            });
        }
        let conditions = LinkConditions {
            loss_probability: self.loss_probability,
            ..LinkConditions::default()
        };
        cluster.set_link_conditions(|_, receiver| receiver < machines.len(), conditions);
    }

    fn disturb_links(self, cluster: &mut Simulation) {
        let conditions = LinkConditions {
            loss_probability: self.loss_probability,
            jitter: self.jitter,
            ..LinkConditions::default()
        };
        let machine_count = cluster.machines.len();
        cluster.set_link_conditions(
            |sender, receiver| sender.max(receiver) < machine_count,
            conditions,
        );
        if self.has_reconnections {
            let machine = cluster.get_leader();
            for bank_index in 0..self.bank_count {
                let node = cluster.get_bank_node(bank_index);
                cluster.network.reset_connections(machine, node);
            }
        }
    }
}
