//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Crash, Settings};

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

/// Four cores that ran all replicas and banks completed 1,600 handshakes per second, one per 4.4 ms and
/// replica. Each bank dials all replicas at once, so some get their first connections only at the end.
#[test]
#[should_panic(expected = "a bank has waited for over 5 s")]
fn answer_1800_banks_within_5_s_after_a_power_loss_on_a_saturated_host() {
    let settings = Settings {
        bank_count: 1_800,
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 100.0);
    simulation.set_bank_handshake_wait(Duration::from_millis(4));
    (0..7).for_each(|machine| simulation.crash_replica(machine, Crash::PowerLoss));
    simulation.run_for(2 * SECOND);
    (0..7).for_each(|machine| simulation.start_replica(machine));
    let period = simulation.run_period(7 * SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let report = simulation.measure_load(&period);
    assert!(report.max_commit_gap_ms < 5_000.0, "{report}");
    assert!(
        report.max_bank_stall_ms < 5_000.0,
        "a bank has waited for over 5 s: {report}"
    );
}
