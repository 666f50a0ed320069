//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use std::time::Duration;

use heronfield_testkit::lies::Lie;
use heronfield_testkit::simulation::LinkConditions;

use crate::SECOND;
use crate::monitor_lies::{build_load_settings, measure_lie, start_load};

/// No peer can disprove the claim, and a replica that has lost its record votes only in a later view.
#[test]
#[should_panic(expected = "the honest leader was replaced")]
fn keep_the_leader_while_a_follower_claims_a_lost_record() {
    let mut simulation = start_load(build_load_settings(4), 50.0);
    let report = measure_lie(&mut simulation, Lie::UnderstateHandshake, 2, 8 * SECOND);
    assert_eq!(
        report.view_changes, 0,
        "the honest leader was replaced: {report}"
    );
}

/// It takes 2f+1 complaints, and only 2f followers are honest.
#[test]
#[should_panic(expected = "the slow leader has stayed")]
fn replace_a_slow_leader_while_two_followers_never_complain() {
    let mut simulation = start_load(build_load_settings(7), 50.0);
    let leader = simulation.get_leader();
    let conditions = LinkConditions {
        extra_delay: Duration::from_millis(60),
        ..LinkConditions::default()
    };
    simulation.set_link_conditions(|sender, _| sender == leader, conditions);
    let report = measure_lie(&mut simulation, Lie::BurstLanes, 2, 5 * SECOND);
    assert!(
        report.view_changes > 0,
        "the slow leader has stayed: {report}"
    );
}

/// After a slow leader, its successor is bound only by the deadlines.
#[test]
#[should_panic(expected = "the second slow leader has stayed")]
fn replace_two_slow_leaders_in_a_row() {
    let mut simulation = start_load(build_load_settings(7), 200.0);
    simulation.run_for(2 * SECOND);
    let report = measure_lie(&mut simulation, Lie::IgnoreBanks, 0, 8 * SECOND);
    assert!(
        report.view_changes >= 2,
        "the second slow leader has stayed: {report}"
    );
}
