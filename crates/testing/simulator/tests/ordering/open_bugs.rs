//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use heronfield_byzantine::ByzantineBehavior;

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{
    build_load_settings, measure_behavior, start_load,
};

/// No peer can disprove the claim, and a replica that has lost its record votes only in a later view.
#[test]
#[should_panic(expected = "the honest leader was replaced")]
fn keep_the_leader_while_a_follower_claims_a_lost_record() {
    let mut simulation = start_load(build_load_settings(4), 50.0);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::UnderstateHandshake,
        2,
        8 * SECOND,
    );
    assert_eq!(
        report.view_changes, 0,
        "the honest leader was replaced: {report}"
    );
}
