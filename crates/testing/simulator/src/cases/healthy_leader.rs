//! Loads and faults under which no other leader would do better.

use std::time::Duration;

use super::degraded_leader::list_site_round_trips;
use super::trial::{Trial, build_settings, measure_capacity};
use super::{CaseOptions, SECOND};
use crate::open_load::CALLS_PER_TRANSFER;
use crate::{
    Crash, LinkConditions, LoadReport, MONTH_END_EXPONENT, NodeId, Random, Settings, Simulation,
};

pub(super) fn run_without_fault(options: &CaseOptions, seed: u64) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    let (_, report) = trial.measure_for(4 * SECOND);
    require_full_service(&mut trial, &report, 0.0);
    trial
}

pub(super) fn exceed_capacity(options: &CaseOptions, seed: u64) -> Trial {
    let capacity = measure_capacity(options, seed);
    let mut trial = Trial::start_load(options, seed);
    trial
        .cluster
        .set_total_rate(4.0 * capacity / CALLS_PER_TRANSFER, MONTH_END_EXPONENT);
    require_capacity(trial, capacity)
}

pub(super) fn flood_from_three_banks(options: &CaseOptions, seed: u64) -> Trial {
    let capacity = measure_capacity(options, seed);
    let mut trial = Trial::start_load(options, seed);
    for bank_index in (0..options.banks.into()).rev().take(3) {
        trial
            .cluster
            .set_bank_rate(bank_index, capacity / CALLS_PER_TRANSFER);
    }
    require_capacity(trial, capacity)
}

pub(super) fn saturate_links(options: &CaseOptions, seed: u64) -> Trial {
    let mbit = options.mbit / 4.0;
    let capacity = measure_capacity(
        &CaseOptions {
            mbit,
            capacity: None,
            ..*options
        },
        seed,
    );
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    for machine in 0..cluster.machines.len() {
        cluster.change_hardware(machine, |hardware| hardware.megabits_per_second = mbit);
    }
    cluster.set_total_rate(2.0 * capacity / CALLS_PER_TRANSFER, MONTH_END_EXPONENT);
    require_capacity(trial, capacity)
}

/// The largest banks exceed their links, and the next ones do so only while they broadcast. The period
/// is longer than the timeout of a call.
pub(super) fn saturate_bank_links(options: &CaseOptions, seed: u64) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    let mbit = f64::from(options.rate) / 35_000.0;
    for bank_index in 0..options.banks.into() {
        cluster.set_bandwidth(cluster.get_bank_node(bank_index), Some(mbit));
    }
    cluster.pause_replica(cluster.get_leader(), SECOND / 4);
    let period = cluster.run_period(20 * SECOND);
    let (baseline, report) = trial.measure_now(&period);
    let min_rate = 0.4 * baseline.offered_per_s;
    trial.require_at_most("view_changes", report.view_changes as f64, 1.0);
    trial.require_at_least("answered_per_s", report.answered_per_s, min_rate);
    trial.require_at_most("max_bank_stall_ms", report.max_bank_stall_ms, 5_000.0);
    trial
}

/// A pause of the leader makes every bank fall back to broadcasts once.
pub(super) fn limit_bank_links(options: &CaseOptions, seed: u64) -> Trial {
    let megabits_per_transfer = 0.005;
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    for bank_index in 0..options.banks.into() {
        let mbit = megabits_per_transfer * cluster.get_bank_rate(bank_index).max(10.0);
        cluster.set_bandwidth(cluster.get_bank_node(bank_index), Some(mbit));
    }
    cluster.pause_replica(cluster.get_leader(), SECOND / 4);
    let (_, report) = trial.measure_for(8 * SECOND);
    trial.require_at_most("view_changes", report.view_changes as f64, 1.0);
    trial.require_at_most("p99_ms", report.p99_ms, 5_000.0);
    trial
}

pub(super) fn delay_follower_syncs(options: &CaseOptions, seed: u64) -> Trial {
    let sync_time = Duration::from_millis(300);
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    let [stopped, slow_machines @ ..] = [2, 3, 4].map(|distance| cluster.get_follower(distance));
    cluster.stop_replica(stopped);
    for machine in slow_machines {
        cluster.change_hardware(machine, |hardware| hardware.sync_time = sync_time);
    }
    let (_, report) = trial.measure_for(20 * SECOND);
    trial.require_at_most("view_changes", report.view_changes as f64, 1.0);
    trial.require_at_least("min_bank_share", report.min_bank_share, 0.9);
    trial.require_at_most("p99_ms", report.p99_ms, 6e3 * sync_time.as_secs_f64());
    trial
}

pub(super) fn vary_cpu(options: &CaseOptions, seed: u64) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    redraw_core_counts(&mut trial.cluster, options.cores);
    let (_, report) = trial.measure_for(6 * SECOND);
    require_full_service(&mut trial, &report, 1.0);
    trial
}

fn redraw_core_counts(cluster: &mut Simulation, max_core_count: f64) {
    for machine in 0..cluster.machines.len() {
        let core_count = max_core_count / cluster.random.draw_item(&[1.0, 2.0, 8.0, 64.0]);
        cluster.change_hardware(machine, |hardware| hardware.core_count = core_count);
    }
    cluster.schedule_action(SECOND / 10, move |cluster| {
        redraw_core_counts(cluster, max_core_count)
    });
}

pub(super) fn lose_packets_everywhere(options: &CaseOptions, seed: u64) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    let conditions = LinkConditions {
        loss_probability: 0.01,
        ..LinkConditions::default()
    };
    trial.cluster.set_link_conditions(|_, _| true, conditions);
    let (baseline, report) = trial.measure_for(4 * SECOND);
    require_full_service(&mut trial, &report, 1.0);
    trial.require_at_most("p50_ms", report.p50_ms, 1.15 * baseline.p50_ms);
    trial.require_at_most("p99_ms", report.p99_ms, 1.4 * baseline.p99_ms);
    trial
}

/// The options are upper limits of the bank count and the rate.
pub(super) fn inject_random_follower_faults(options: &CaseOptions, seed: u64) -> Trial {
    let mut random = Random::new(seed);
    let settings = Settings {
        replica_count: random.draw_item(&[4, 7]),
        bank_count: usize::from(options.banks).div_ceil(random.draw_item(&[1, 4, 32])),
        site_round_trips: match random.draw_item(&[Some(5), Some(20), Some(70), None]) {
            Some(round_trip_ms) => vec![vec![Duration::from_millis(round_trip_ms)]],
            None => list_site_round_trips(),
        },
        ..build_settings(options)
    };
    let rate = f64::from(options.rate) / random.draw_item(&[1.0, 2.0, 8.0]);
    let exponent = random.draw_item(&[0.0, MONTH_END_EXPONENT, 2.0]);
    tracing::info!(?settings, rate, exponent);
    let mut trial = Trial::start_with(settings, rate, exponent, seed);
    let cluster = &mut trial.cluster;
    for _ in 0..cluster.settings.get_fault_limit() {
        let follower = cluster.get_follower(1 + random.draw_index(cluster.machines.len() - 1));
        cluster.schedule_action(random.draw_duration(SECOND), move |cluster| {
            degrade_follower(cluster, follower)
        });
    }
    let (_, report) = trial.measure_for(4 * SECOND);
    require_full_service(&mut trial, &report, 0.0);
    trial
}

fn degrade_follower(cluster: &mut Simulation, follower: NodeId) {
    let (kind, duration) = (
        cluster.random.draw_index(8),
        cluster.random.draw_duration(2 * SECOND),
    );
    let divisor = cluster.random.draw_item(&[10.0, 100.0, 1_000.0]);
    tracing::info!(time = ?cluster.now, follower, kind, ?duration, divisor, "degrading");
    let is_adjacent = move |sender, receiver| sender == follower || receiver == follower;
    let normal = LinkConditions::default();
    match kind {
        0 => cluster.change_hardware(follower, |hardware| hardware.core_count /= divisor),
        1 => cluster.change_hardware(follower, |hardware| hardware.megabits_per_second /= divisor),
        2 => cluster.change_hardware(follower, |hardware| hardware.sync_time = duration / 4),
        3 => cluster.set_link_conditions(
            is_adjacent,
            LinkConditions {
                extra_delay: duration / 4,
                ..normal
            },
        ),
        4 => cluster.set_link_conditions(
            is_adjacent,
            LinkConditions {
                loss_probability: 2.0 / divisor,
                ..normal
            },
        ),
        5 => cluster.pause_replica(follower, duration),
        6 => cluster.isolate_machine(follower),
        _ => cluster.crash_replica(follower, Crash::PowerLoss),
    }
    cluster.schedule_action(duration, move |cluster| {
        cluster.resume_replica(follower);
        cluster.start_replica(follower);
    });
}

/// Requires that every bank gets its rate, and that none waits for a second without an answer.
fn require_full_service(trial: &mut Trial, report: &LoadReport, max_view_changes: f64) {
    trial.require_at_most("view_changes", report.view_changes as f64, max_view_changes);
    trial.require_at_least("min_bank_share", report.min_bank_share, 0.9);
    trial.require_at_most("max_bank_stall_ms", report.max_bank_stall_ms, 1_000.0);
}

/// Requires that an overloaded cluster divides nearly all of its `capacity` fairly.
fn require_capacity(mut trial: Trial, capacity: f64) -> Trial {
    trial.capacity = Some(capacity);
    let start = trial.cluster.run_period(2 * SECOND).start;
    let period = trial.cluster.run_period(3 * SECOND);
    let (_, report) = trial.measure_now(&period);
    let view_changes = trial
        .cluster
        .measure_load(&(start..period.end))
        .view_changes;
    trial.require_at_most("total_view_changes", view_changes as f64, 1.0);
    trial.require_at_least("answered_per_s", report.answered_per_s, 0.9 * capacity);
    trial.require_at_least("min_fair_share", report.min_fair_share, 0.5);
    trial
}
