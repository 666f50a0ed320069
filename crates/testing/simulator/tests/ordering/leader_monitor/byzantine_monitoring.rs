//! What banks see through the SDK while f replicas misreport delays, complaints and acknowledgements.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{
    Crash, Hardware, LinkConditions, LoadReport, MONTH_END_EXPONENT, Settings, Simulation,
};

use crate::SECOND;
use crate::cluster::build_settings;

pub fn build_load_settings(replica_count: usize) -> Settings {
    Settings {
        replica_count,
        wal: build_settings(64).wal,
        ..Settings::new_for_load(4, Hardware::default())
    }
}

/// Seven sites on a ring, with round trips of 11 to 31 ms.
pub fn build_ring_settings() -> Settings {
    let compute_row = |first: u64| {
        Vec::from_iter((0..7).map(|second| {
            let distance = first.abs_diff(second);
            Duration::from_millis(1 + 10 * distance.min(7 - distance))
        }))
    };
    Settings {
        site_round_trips: (0..7).map(compute_row).collect(),
        ..build_load_settings(7)
    }
}

pub fn start_load(settings: Settings, transfers_per_second: f64) -> Simulation {
    let mut simulation = Simulation::start_cluster(settings, 1);
    simulation.run_for(3 * SECOND);
    simulation.set_total_rate(transfers_per_second, MONTH_END_EXPONENT);
    simulation.run_for(SECOND);
    simulation
}

/// Sets `behavior` on f consecutive replicas, the first at `distance` from the leader, and measures `duration`.
pub fn measure_behavior(
    simulation: &mut Simulation,
    behavior: ByzantineBehavior,
    distance: usize,
    duration: Duration,
) -> LoadReport {
    for offset in 0..simulation.get_settings().get_fault_limit() {
        simulation.set_behavior(simulation.get_follower(distance + offset), Some(behavior));
    }
    let period = simulation.run_period(duration);
    simulation.run_for(SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    simulation.measure_load(&period)
}

#[test]
fn keep_the_leader_and_the_latency_despite_byzantine_followers() {
    for replica_count in [4, 7] {
        for behavior in [
            ByzantineBehavior::AccuseLeader,
            ByzantineBehavior::OverstateDelays,
            ByzantineBehavior::SkewRoundTrips,
            ByzantineBehavior::FloodLanes,
        ] {
            let mut simulation = start_load(build_load_settings(replica_count), 200.0);
            let report = measure_behavior(&mut simulation, behavior, 2, 5 * SECOND);
            assert!(
                report.view_changes == 0 && report.p99_ms < 150.0,
                "{behavior:?}, replica_count={replica_count}: {report}"
            );
        }
    }
}

#[test]
fn keep_the_leader_of_31_replicas_despite_ten_byzantine_followers() {
    let mut simulation = start_load(build_load_settings(31), 10.0);
    for behavior in [
        ByzantineBehavior::AccuseLeader,
        ByzantineBehavior::SkewRoundTrips,
        ByzantineBehavior::FloodLanes,
    ] {
        let report = measure_behavior(&mut simulation, behavior, 2, SECOND);
        assert!(
            report.view_changes == 0 && report.p99_ms < 200.0,
            "{behavior:?}: {report}"
        );
    }
}

#[test]
fn replace_censoring_leaders_that_overstate_delays_and_withhold_acknowledgements() {
    for replica_count in [4, 7] {
        let mut simulation = start_load(build_load_settings(replica_count), 200.0);
        let report = measure_behavior(
            &mut simulation,
            ByzantineBehavior::OverstateDelays,
            0,
            4 * SECOND,
        );
        let fault_limit = replica_count / 3;
        assert_eq!(report.view_changes, fault_limit as u64, "{report}");
        assert!(
            report.max_bank_stall_ms < 1000.0 * fault_limit as f64,
            "{report}"
        );
    }
}

#[test]
fn keep_every_banks_rate_while_the_leader_throttles_the_lanes() {
    let mut simulation = start_load(build_load_settings(7), 5000.0);
    measure_behavior(&mut simulation, ByzantineBehavior::ThrottleLanes, 0, SECOND);
    let period = simulation.run_period(4 * SECOND);
    simulation.run_for(SECOND);
    let report = simulation.measure_load(&period);
    assert!(
        report.min_bank_share >= 0.9 && report.p99_ms < 1000.0,
        "{report}"
    );
}

#[test]
fn replace_a_leader_that_delays_banks_within_every_deadline() {
    for behavior in [
        ByzantineBehavior::IgnoreBanks,
        ByzantineBehavior::ThrottleLanes,
    ] {
        let mut simulation = start_load(build_load_settings(7), 200.0);
        simulation.run_for(2 * SECOND);
        simulation.set_behavior(simulation.get_leader(), Some(behavior));
        simulation.run_for(2 * SECOND);
        let period = simulation.run_period(SECOND);
        simulation.run_for(SECOND);
        let report = simulation.measure_load(&period);
        assert!(report.p99_ms < 70.0, "{behavior:?}: {report}");
    }
}

#[test]
fn keep_the_leader_while_byzantine_replicas_accuse_it_and_one_of_four_banks_avoids_it() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    simulation.run_for(2 * SECOND);
    simulation.cut_direction(simulation.get_bank_node(0), simulation.get_leader());
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::AccuseLeader,
        2,
        4 * SECOND,
    );
    assert!(
        report.view_changes == 0 && report.p99_ms > 100.0,
        "{report}"
    );
}

#[test]
fn keep_the_leader_while_no_quorum_runs() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    for machine in [2, 3, 4].map(|distance| simulation.get_follower(distance)) {
        simulation.pause_replica(machine, 8 * SECOND);
        simulation.schedule_action(8 * SECOND, move |cluster| cluster.resume_replica(machine));
    }
    let period = simulation.run_period(11 * SECOND);
    let report = simulation.measure_load(&period);
    assert!(
        report.view_changes == 0 && (7_900.0..9_000.0).contains(&report.max_commit_gap_ms),
        "{report}"
    );
}

/// The proposals of the outage's first seconds are too old for a vote when it ends.
#[test]
fn keep_the_leader_while_no_quorum_runs_for_25_s() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    for machine in [2, 3, 4].map(|distance| simulation.get_follower(distance)) {
        simulation.pause_replica(machine, 25 * SECOND);
        simulation.schedule_action(25 * SECOND, move |cluster| cluster.resume_replica(machine));
    }
    let period = simulation.run_period(28 * SECOND);
    let report = simulation.measure_load(&period);
    assert!(
        report.view_changes == 0 && (24_900.0..26_000.0).contains(&report.max_commit_gap_ms),
        "the outage has ended the view: {report}"
    );
}

#[test]
fn keep_the_latency_while_followers_skew_round_trips_between_unequal_sites() {
    let report = measure_behavior(
        &mut start_load(build_ring_settings(), 100.0),
        ByzantineBehavior::SkewRoundTrips,
        5,
        12 * SECOND,
    );
    assert!(
        report.min_bank_share >= 0.9 && report.max_bank_stall_ms < 250.0,
        "{report}"
    );
}

#[test]
fn answer_banks_while_byzantine_replicas_hide_that_the_quorum_needs_slow_disks() {
    let mut simulation = start_load(build_load_settings(7), 100.0);
    simulation.change_hardware(simulation.get_follower(4), |hardware| {
        hardware.sync_time = Duration::from_millis(600)
    });
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::AccuseLeader,
        5,
        20 * SECOND,
    );
    assert!(report.max_commit_gap_ms < 5000.0, "{report}");
}

/// What the followers have measured before its restart must not count in its view.
#[test]
fn keep_a_leader_that_was_slow_until_it_restarted() {
    let mut simulation = start_load(build_load_settings(4), 200.0);
    let (leader, successor) = (simulation.get_leader(), simulation.get_follower(1));
    let conditions = LinkConditions {
        extra_delay: Duration::from_millis(40),
        ..LinkConditions::default()
    };
    simulation.set_link_conditions(|sender, _| sender == successor, conditions);
    simulation.run_for(2 * SECOND);
    simulation.crash_replica(successor, Crash::Kill);
    simulation.start_replica(successor);
    assert!(simulation.run_until(5 * SECOND, |simulation| simulation.is_ready(successor)));
    simulation.run_for(SECOND / 10);
    simulation.stop_replica(leader);
    assert!(simulation.run_until(SECOND, |simulation| simulation.get_leader() == successor));
    simulation.run_for(SECOND / 4);
    simulation.set_link_conditions(|sender, _| sender == successor, LinkConditions::default());
    simulation.run_for(2 * SECOND);
    assert_eq!(simulation.get_leader(), successor);
}

/// More than f short views in a row start the back-off, which disables the silence timeout.
#[test]
fn replace_a_silent_leader_quickly_after_a_rolling_restart() {
    let mut simulation = start_load(build_load_settings(7), 100.0);
    for _ in 0..4 {
        let leader = simulation.get_leader();
        simulation.stop_replica(leader);
        assert!(simulation.run_until(5 * SECOND, |simulation| !simulation.is_running(leader)));
        simulation.start_replica(leader);
        simulation.check_replicas_recover();
    }
    simulation.run_for(2 * SECOND);
    simulation.crash_replica(simulation.get_leader(), Crash::PowerLoss);
    let period = simulation.run_period(SECOND);
    let report = simulation.measure_load(&period);
    assert!(report.max_commit_gap_ms <= 250.0, "{report}");
}
