//! What banks see while a faulty leader withholds service and keeps its heartbeats on time.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{LinkConditions, LoadReport, Settings, Simulation};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{
    build_load_settings, measure_behavior, start_load,
};

/// A faulty leader may lower a bank's rate for this long.
const ALLOWED_DURATION: Duration = Duration::from_secs(2);

/// Sets each Byzantine behavior at its distance from the leader, and measures one second after `delay`.
fn measure_after_behaviors(
    bank_count: usize,
    behaviors: &[(usize, ByzantineBehavior)],
    delay: Duration,
) -> LoadReport {
    let settings = Settings {
        bank_count,
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 1_000.0);
    simulation.run_for(2 * SECOND);
    for &(distance, behavior) in behaviors {
        simulation.set_behavior(simulation.get_follower(distance), Some(behavior));
    }
    simulation.run_for(delay);
    let period = simulation.run_period(SECOND);
    simulation.run_for(SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    simulation.measure_load(&period)
}

#[track_caller]
fn assert_recovered(report: &LoadReport) {
    assert!(
        report.min_bank_share >= 0.9 && report.p99_ms < 70.0,
        "{report}"
    );
}

#[test]
fn recover_when_the_leader_orders_announced_requests_in_bursts() {
    assert_recovered(&measure_after_behaviors(
        4,
        &[(0, ByzantineBehavior::BurstLanes)],
        ALLOWED_DURATION,
    ));
}

#[test]
fn recover_when_the_leader_directs_banks_to_a_follower() {
    assert_recovered(&measure_after_behaviors(
        4,
        &[(0, ByzantineBehavior::DenyLeadership)],
        ALLOWED_DURATION,
    ));
}

#[test]
fn replace_two_leaders_that_send_only_heartbeats() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::WithholdProposals,
        0,
        2 * SECOND,
    );
    assert!(
        report.view_changes == 2 && report.max_commit_gap_ms < 1_300.0,
        "{report}"
    );
}

#[test]
fn resume_commits_after_two_faulty_leaders_while_an_honest_follower_is_distant() {
    let compute_row = |first| {
        Vec::from_iter((0..7).map(|second| {
            Duration::from_millis(if (first == 6) == (second == 6) {
                20
            } else {
                400
            })
        }))
    };
    let settings = Settings {
        site_round_trips: (0..7).map(compute_row).collect(),
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 100.0);
    simulation.run_for(4 * SECOND);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::WithholdProposals,
        0,
        8 * SECOND,
    );
    assert!(report.max_commit_gap_ms < 5_000.0, "{report}");
}

/// Only 2f followers are honest.
#[test]
fn replace_a_slow_leader_while_two_followers_never_complain() {
    let mut simulation = start_load(build_load_settings(7), 50.0);
    let leader = simulation.get_leader();
    let conditions = LinkConditions {
        extra_delay: Duration::from_millis(60),
        ..LinkConditions::default()
    };
    simulation.set_link_conditions(|sender, _| sender == leader, conditions);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::BurstLanes,
        2,
        5 * SECOND,
    );
    assert!(
        report.view_changes > 0,
        "the slow leader has stayed: {report}"
    );
}

#[test]
fn recover_while_the_leader_and_its_successor_ignore_banks() {
    let behaviors = [0, 1].map(|distance| (distance, ByzantineBehavior::IgnoreBanks));
    assert_recovered(&measure_after_behaviors(4, &behaviors, ALLOWED_DURATION));
}

#[test]
fn replace_two_slow_leaders_in_a_row() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    simulation.run_for(2 * SECOND);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::ThrottleLanes,
        0,
        8 * SECOND,
    );
    assert!(
        report.view_changes >= 2,
        "the second slow leader has stayed: {report}"
    );
}

/// The load has not risen, so overload cannot explain the second slow leader.
#[test]
fn replace_a_leader_that_starts_throttling_2_s_after_a_slow_one_was_replaced() {
    // The control starts after the evaluation period.
    for fast_duration in [3 * SECOND, 2 * SECOND, SECOND / 2] {
        let mut simulation = start_load(build_load_settings(7), 200.0);
        assert!(
            is_throttling_leader_replaced(&mut simulation),
            "the first leader has stayed"
        );
        simulation.run_for(fast_duration);
        assert!(
            is_throttling_leader_replaced(&mut simulation),
            "the throttling leader has stayed, fast_duration={fast_duration:?}"
        );
    }
}

/// Makes the leader throttle the lanes until it is replaced, or for [`ALLOWED_DURATION`].
fn is_throttling_leader_replaced(simulation: &mut Simulation) -> bool {
    let leader = simulation.get_leader();
    simulation.set_behavior(leader, Some(ByzantineBehavior::ThrottleLanes));
    let is_replaced = simulation.run_until(ALLOWED_DURATION, |simulation| {
        simulation.get_leader() != leader
    });
    simulation.set_behavior(leader, None);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    is_replaced
}

#[test]
fn replace_a_leader_that_delays_its_proposals() {
    let behaviors = [(0, ByzantineBehavior::SlowLeader)];
    assert_recovered(&measure_after_behaviors(4, &behaviors, ALLOWED_DURATION));
}

#[test]
fn commit_while_the_leader_and_a_follower_hide_certificates() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::HideCertificates,
        0,
        3 * SECOND,
    );
    assert!(report.max_commit_gap_ms < 250.0, "{report}");
}

#[test]
fn replace_a_leader_that_delays_banks_while_a_follower_pads_the_load() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    simulation.run_for(2 * SECOND);
    let start = simulation.take_snapshot();
    simulation.set_behavior(simulation.get_follower(3), Some(ByzantineBehavior::PadLoad));
    simulation.set_behavior(
        simulation.get_leader(),
        Some(ByzantineBehavior::ThrottleLanes),
    );
    simulation.run_for(3 * SECOND);
    let period = simulation.run_period(SECOND);
    simulation.run_for(SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let view_changes = simulation.measure_load(&(start..period.end)).view_changes;
    let report = simulation.measure_load(&period);
    assert!(
        view_changes > 0 || report.p99_ms < 100.0,
        "the slow leader has stayed: {report}"
    );
}
