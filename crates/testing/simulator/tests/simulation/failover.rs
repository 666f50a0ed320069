//! How long calls wait when the leader changes.

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{
    Crash, Hardware, LoadReport, MONTH_END_EXPONENT, NodeId, Settings, Simulation,
};

use crate::scenario::{SECOND, Scenario};

/// Requires that no call waits longer than the commit gap plus `max_extra_ms`. A call normally takes
/// 55 ms. Returns the report of the calls that start from 400 ms after the fault.
#[track_caller]
fn assert_max_wait(
    max_extra_ms: f64,
    fail_leader: impl FnOnce(&mut Simulation, NodeId),
) -> LoadReport {
    let mut cluster =
        Simulation::start_cluster(Settings::new_for_load(200, Hardware::default()), 1);
    cluster.run_for(SECOND);
    cluster.set_total_rate(2_000.0, MONTH_END_EXPONENT);
    cluster.run_for(SECOND);
    let (start, leader) = (cluster.run_period(SECOND / 10).start, cluster.get_leader());
    fail_leader(&mut cluster, leader);
    cluster.run_for(SECOND * 2 / 5);
    let later_period = cluster.run_period(SECOND / 2);
    cluster.run_for(SECOND / 2);
    cluster.assert_no_violations();
    let report = cluster.measure_load(&(start..later_period.end));
    assert!(
        report.view_changes > 0 && report.max_ms <= report.max_commit_gap_ms + max_extra_ms,
        "{report}"
    );
    cluster.measure_load(&later_period)
}

#[test]
fn answer_every_call_soon_after_the_leader_is_killed() {
    assert_max_wait(60.0, |cluster, leader| {
        cluster.crash_replica(leader, Crash::Kill)
    });
}

#[test]
fn answer_every_call_soon_after_the_leader_stops() {
    assert_max_wait(60.0, Simulation::stop_replica);
}

/// Most banks are idle during the view change, and so get no reply that names the new view.
#[test]
fn answer_every_call_soon_after_the_leader_pauses() {
    let later_report = assert_max_wait(60.0, |cluster, leader| {
        cluster.pause_replica(leader, 10 * SECOND)
    });
    assert!(later_report.max_ms < 100.0, "{later_report}");
}

#[test]
fn answer_every_call_soon_after_two_silent_leaders() {
    assert_max_wait(200.0, |cluster, leader| {
        cluster.set_behavior(cluster.get_follower(1), Some(ByzantineBehavior::Silent));
        cluster.set_behavior(leader, Some(ByzantineBehavior::Silent));
    });
}
