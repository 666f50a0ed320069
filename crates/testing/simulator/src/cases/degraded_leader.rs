//! A leader that works, but worse than another replica would.

use std::time::Duration;

use super::trial::{Trial, build_settings};
use super::{CaseOptions, SECOND};
use crate::{LinkConditions, MONTH_END_EXPONENT, NodeId, Settings, Simulation};

/// The round trips in milliseconds between seven sites on one continent.
const SITE_ROUND_TRIPS_MS: [[u64; 7]; 7] = [
    [1, 10, 16, 24, 32, 44, 50],
    [10, 1, 12, 22, 30, 50, 46],
    [16, 12, 1, 30, 26, 56, 40],
    [24, 22, 30, 1, 52, 54, 62],
    [32, 30, 26, 52, 1, 60, 34],
    [44, 50, 56, 54, 60, 1, 70],
    [50, 46, 40, 62, 34, 70, 1],
];
const WORST_SITE: NodeId = 5;

/// Returns the round trips between seven unequal sites, of 1 to 70 ms.
pub fn list_site_round_trips() -> Vec<Vec<Duration>> {
    Vec::from(SITE_ROUND_TRIPS_MS.map(|row| row.map(Duration::from_millis).into()))
}

pub(super) fn delay_packets(options: &CaseOptions, seed: u64) -> Trial {
    degrade_leader(options, seed, |cluster, leader| {
        let conditions = LinkConditions {
            extra_delay: Duration::from_millis(60),
            ..LinkConditions::default()
        };
        cluster.set_link_conditions(|sender, _| sender == leader, conditions);
    })
}

pub(super) fn lose_packets(options: &CaseOptions, seed: u64) -> Trial {
    degrade_leader(options, seed, |cluster, leader| {
        let conditions = LinkConditions {
            loss_probability: 0.05,
            ..LinkConditions::default()
        };
        cluster.set_link_conditions(|sender, _| sender == leader, conditions);
    })
}

pub(super) fn delay_syncs(options: &CaseOptions, seed: u64) -> Trial {
    degrade_leader(options, seed, |cluster, leader| {
        let sync_time = Duration::from_millis([50, 80, 200][seed as usize % 3]);
        cluster.change_hardware(leader, |hardware| hardware.sync_time = sync_time);
    })
}

pub(super) fn limit_cpu(options: &CaseOptions, seed: u64) -> Trial {
    degrade_leader(options, seed, |cluster, leader| {
        cluster.change_hardware(leader, |hardware| hardware.core_count /= 16.0);
    })
}

pub(super) fn pause_repeatedly(options: &CaseOptions, seed: u64) -> Trial {
    degrade_leader(options, seed, pause_every_second)
}

fn pause_every_second(cluster: &mut Simulation, machine: NodeId) {
    let duration = Duration::from_millis(300);
    cluster.pause_replica(machine, duration);
    cluster.schedule_action(duration, move |cluster| cluster.resume_replica(machine));
    cluster.schedule_action(SECOND, move |cluster| pause_every_second(cluster, machine));
}

/// Restarts one leader after another, until the replica at the worst site leads.
pub(super) fn move_to_worst_site(options: &CaseOptions, seed: u64) -> Trial {
    let settings = Settings {
        site_round_trips: list_site_round_trips(),
        ..build_settings(options)
    };
    let mut trial = Trial::start_with(settings, options.rate.into(), MONTH_END_EXPONENT, seed);
    let cluster = &mut trial.cluster;
    for machine in cluster.get_leader()..WORST_SITE {
        cluster.stop_replica(machine);
        cluster.run_until(5 * SECOND, |cluster| !cluster.is_running(machine));
        cluster.start_replica(machine);
        cluster.check_replicas_recover();
    }
    require_recovery(trial, 30 * SECOND)
}

fn degrade_leader(
    options: &CaseOptions,
    seed: u64,
    inject_fault: impl FnOnce(&mut Simulation, NodeId),
) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    let leader = trial.cluster.get_leader();
    inject_fault(&mut trial.cluster, leader);
    require_recovery(trial, 2 * SECOND)
}

/// Requires the latency of the baseline, under one leader, once `allowed_time` has passed.
fn require_recovery(mut trial: Trial, allowed_time: Duration) -> Trial {
    trial.cluster.run_for(allowed_time);
    let (baseline, report) = trial.measure_for(4 * SECOND);
    trial.require_at_most("p99_ms", report.p99_ms, 1.25 * baseline.p99_ms);
    trial.require_at_most("view_changes", report.view_changes as f64, 0.0);
    trial
}
