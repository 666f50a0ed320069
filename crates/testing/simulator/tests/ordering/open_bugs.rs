//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Crash, Hardware, Settings};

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

/// The followers' deadlines take 4.8 s. Before they start, the SDK waits for the first leader and broadcasts
/// the request, and afterwards the replies must arrive.
#[test]
#[should_panic(expected = "a call has waited for over 5 s")]
fn answer_every_call_within_5_s_under_two_censors_at_380_ms() {
    let settings = Settings {
        site_round_trips: vec![vec![Duration::from_millis(380)]],
        ..build_load_settings(7)
    };
    check_wait_under_two_censors(settings, 7 * SECOND);
}

/// Each view's deadline allows five syncs, and its start and end take more.
#[test]
#[should_panic(expected = "a call has waited for over 5 s")]
fn answer_every_call_within_5_s_under_two_censors_with_syncs_of_250_ms() {
    let settings = Settings {
        hardware: Some(Hardware {
            sync_time: Duration::from_millis(250),
            ..Hardware::default()
        }),
        ..build_load_settings(7)
    };
    check_wait_under_two_censors(settings, 12 * SECOND);
}

fn check_wait_under_two_censors(settings: Settings, duration: Duration) {
    let mut simulation = start_load(settings, 50.0);
    simulation.run_for(4 * SECOND);
    let start = simulation.take_snapshot();
    measure_behavior(&mut simulation, ByzantineBehavior::Censor, 0, duration);
    let report = simulation.measure_load(&(start..simulation.take_snapshot()));
    assert_eq!(report.view_changes, 2, "{report}");
    assert!(
        report.max_bank_stall_ms < 5_000.0,
        "a call has waited for over 5 s: {report}"
    );
}

/// The padding looks like overload, under which slowness does not count against a leader. Without it, the
/// same leader is replaced: see `replace_a_leader_that_delays_banks_within_every_deadline`.
#[test]
#[should_panic(expected = "the slow leader has stayed")]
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
