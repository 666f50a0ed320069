//! The quorum is lost while calls queue.

use std::time::Duration;

use super::trial::{POLL_INTERVAL, Trial, build_settings, measure_capacity};
use super::{CaseOptions, SECOND};
use crate::{Crash, MONTH_END_EXPONENT, Settings, Simulation};

const CALL_TIMEOUT: Duration = Duration::from_secs(300);
/// The measurement ends this long after the outage even if a backlog remains.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(60);

pub(super) fn pause_quorum(options: &CaseOptions, seed: u64) -> Trial {
    measure_outage(options, seed, |cluster, duration| {
        let followers = [2, 3, 4].map(|distance| cluster.get_follower(distance));
        followers
            .iter()
            .for_each(|&machine| cluster.pause_replica(machine, duration));
        cluster.run_for(duration);
        followers
            .iter()
            .for_each(|&machine| cluster.resume_replica(machine));
    })
}

pub(super) fn cut_all_power(options: &CaseOptions, seed: u64) -> Trial {
    measure_outage(options, seed, |cluster, duration| {
        let machines = 0..cluster.settings.replica_count;
        machines
            .clone()
            .for_each(|machine| cluster.crash_replica(machine, Crash::PowerLoss));
        cluster.run_for(duration);
        machines.for_each(|machine| cluster.start_replica(machine));
    })
}

/// Measures from the first commit after the outage until the backlog has drained.
fn measure_outage(
    options: &CaseOptions,
    seed: u64,
    run_outage: fn(&mut Simulation, Duration),
) -> Trial {
    let capacity = measure_capacity(options, seed);
    let settings = Settings {
        call_timeout: CALL_TIMEOUT,
        ..build_settings(options)
    };
    let mut trial = Trial::start_with(settings, options.rate.into(), MONTH_END_EXPONENT, seed);
    trial.capacity = Some(capacity);
    let cluster = &mut trial.cluster;
    let outage_start = cluster.take_snapshot();
    run_outage(cluster, SECOND * options.outage_seconds.into());
    let (end_time, distinct_count) = (cluster.now + MAX_DRAIN_TIME, cluster.transfer_heights.len());
    cluster.run_until(MAX_DRAIN_TIME, |cluster| {
        cluster.transfer_heights.len() > distinct_count
    });
    let first_commit = cluster.take_snapshot();
    while cluster.get_longest_wait() > SECOND / 4
        && cluster.now < end_time
        && cluster.get_violations().is_empty()
    {
        cluster.run_for(POLL_INTERVAL);
    }
    // Copies of answered requests may still be waiting in the pool.
    let end = cluster.run_period(SECOND).end;
    let (baseline, report) = trial.measure_period(&(first_commit..end));
    let whole = trial.cluster.measure_load(&(outage_start..end));
    let ideal_drain_ms = 1e3 * report.backlog_count as f64 / (capacity - baseline.offered_per_s);
    trial.require_at_most("max_bank_stall_ms", report.max_bank_stall_ms, 1_000.0);
    trial.require_at_most("drain_ms", report.drain_ms, 1.5 * ideal_drain_ms);
    trial.require_at_most("ordered_twice_ratio", report.ordered_twice_ratio, 0.05);
    trial.require_at_most("total_dropped_count", whole.dropped_count as f64, 0.0);
    trial.require_at_most("total_view_changes", whole.view_changes as f64, 1.0);
    trial
}
