//! A leader that stops, or that withholds service on purpose.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::PeerMessage;

use super::trial::Trial;
use super::{CaseOptions, SECOND};
use crate::{Crash, LoadReport, NodeId, Simulation};

pub(super) fn cut_power(options: &CaseOptions, seed: u64) -> Trial {
    let (mut trial, report, _) = fail_leader(options, seed, |cluster, leader| {
        cluster.crash_replica(leader, Crash::PowerLoss);
    });
    trial.require_at_most("max_commit_gap_ms", report.max_commit_gap_ms, 250.0);
    trial
}

pub(super) fn isolate_leader(options: &CaseOptions, seed: u64) -> Trial {
    let (mut trial, report, _) = fail_leader(options, seed, Simulation::isolate_machine);
    trial.require_at_most("max_commit_gap_ms", report.max_commit_gap_ms, 250.0);
    trial
}

pub(super) fn censor_bank(options: &CaseOptions, seed: u64) -> Trial {
    let (mut trial, _, replaced_after_ms) = fail_leader(options, seed, |cluster, leader| {
        cluster.set_behavior(leader, Some(ByzantineBehavior::Censor));
    });
    trial.require_at_most("replaced_after_ms", replaced_after_ms, 1_000.0);
    trial
}

pub(super) fn silence_two_leaders(options: &CaseOptions, seed: u64) -> Trial {
    let (mut trial, report, _) = fail_leader(options, seed, |cluster, leader| {
        cluster.set_behavior(cluster.get_follower(1), Some(ByzantineBehavior::Silent));
        cluster.set_behavior(leader, Some(ByzantineBehavior::Silent));
    });
    trial.require_at_most("max_commit_gap_ms", report.max_commit_gap_ms, 600.0);
    trial
}

pub(super) fn restart_replicas(options: &CaseOptions, seed: u64) -> Trial {
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    let start = cluster.take_snapshot();
    for (distance, is_killed) in [(3, true), (0, true), (0, false)] {
        let machine = cluster.get_follower(distance);
        match is_killed {
            true => cluster.crash_replica(machine, Crash::Kill),
            false => cluster.stop_replica(machine),
        }
        cluster.run_for(SECOND);
        cluster.start_replica(machine);
        cluster.run_for(5 * SECOND);
    }
    let end = cluster.take_snapshot();
    let (_, report) = trial.measure_period(&(start..end));
    trial.require_at_most("view_changes", report.view_changes as f64, 2.0);
    trial.require_at_most("max_commit_gap_ms", report.max_commit_gap_ms, 250.0);
    trial
}

/// The leader refuses the largest bank's connection and delays the lanes. Its bodies follow its
/// proposals late, so that its followers look congested.
pub(super) fn feign_overload(options: &CaseOptions, seed: u64) -> Trial {
    let (trial, ..) = fail_leader(options, seed, |cluster, leader| {
        cluster.set_behavior(leader, None);
        cluster
            .network
            .set_pair_enabled(leader, cluster.get_bank_node(0), false);
        cluster.hooks.message_delay = Some(Box::new(move |sender, receiver, message| {
            Some(Duration::from_millis(match message {
                PeerMessage::Requests(_) if receiver == leader => 600,
                PeerMessage::InlineRequests(_) | PeerMessage::Bodies { .. } if sender == leader => {
                    100
                }
                _ => 0,
            }))
        }));
    });
    trial
}

/// Requires that every bank has its rate from 2 s after the fault. Also returns the report of the
/// time since the fault, and the milliseconds until another replica led.
fn fail_leader(
    options: &CaseOptions,
    seed: u64,
    inject_fault: fn(&mut Simulation, NodeId),
) -> (Trial, LoadReport, f64) {
    let mut trial = Trial::start_load(options, seed);
    let cluster = &mut trial.cluster;
    let (leader, fault_time) = (cluster.get_leader(), cluster.now);
    inject_fault(cluster, leader);
    let mut replaced_after_ms = f64::INFINITY;
    let [start, allowed_end, end] = [0, 2, 6].map(|seconds| {
        let end_time = fault_time + seconds * SECOND;
        if cluster.run_until(end_time - cluster.now, |cluster| {
            cluster.get_leader() != leader
        }) {
            replaced_after_ms =
                replaced_after_ms.min(1e3 * (cluster.now - fault_time).as_secs_f64());
        }
        cluster.run_period(end_time - cluster.now).end
    });
    let (_, report) = trial.measure_period(&(start..end));
    let share = trial
        .cluster
        .measure_load(&(allowed_end..end))
        .min_bank_share;
    trial.require_at_least("min_bank_share_after_2_s", share, 0.9);
    (trial, report, replaced_after_ms)
}
