//! What banks see through the SDK under two censoring leaders in a row, with long round trips or syncs.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, LoadReport, Settings};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{
    build_load_settings, measure_behavior, start_load,
};

fn measure_two_censors(round_trip_ms: u64, sync_time: Duration, duration: Duration) -> LoadReport {
    let settings = Settings {
        site_round_trips: vec![vec![Duration::from_millis(round_trip_ms)]],
        hardware: Some(Hardware {
            sync_time,
            ..Hardware::default()
        }),
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 50.0);
    simulation.run_for(4 * SECOND);
    let start = simulation.take_snapshot();
    measure_behavior(&mut simulation, ByzantineBehavior::Censor, 0, duration);
    let period = start..simulation.take_snapshot();
    simulation.run_for(2 * SECOND);
    let report = simulation.measure_load(&period);
    println!("{report}");
    assert_eq!(report.view_changes, 2, "{report}");
    report
}

#[test]
fn answer_every_call_within_5_s_under_two_censors_at_380_ms() {
    let report = measure_two_censors(380, Hardware::default().sync_time, 7 * SECOND);
    assert!(
        report.max_bank_stall_ms.max(report.max_ms) < 5_000.0,
        "{report}"
    );
}

#[test]
fn answer_every_bank_within_5_s_under_two_censors_with_syncs_of_250_and_300_ms() {
    for sync_time_ms in [250, 300] {
        let report = measure_two_censors(20, Duration::from_millis(sync_time_ms), 12 * SECOND);
        assert!(report.max_bank_stall_ms < 5_000.0, "{report}");
    }
}

#[test]
fn answer_every_call_within_5_s_under_two_censors_at_100_ms_with_syncs_of_280_ms() {
    assert_calls_within_5_s(100, 280);
}

#[test]
fn answer_every_call_within_5_s_under_two_censors_at_20_ms_with_syncs_of_300_ms() {
    assert_calls_within_5_s(20, 300);
}

#[test]
fn answer_every_call_within_5_s_under_two_censors_at_200_ms_with_syncs_of_200_ms() {
    assert_calls_within_5_s(200, 200);
}

/// An open bug: two timeouts, two view changes and the commit add up to over 5 s. At round trips of 100 ms that
/// needs the worst phase of the syncs.
#[test]
#[should_panic(expected = "a call has waited for over 5 s")]
fn answer_every_call_within_5_s_under_two_distant_censors_with_syncs_of_300_ms() {
    for round_trip_ms in (90..=180).step_by(10) {
        assert_calls_within_5_s(round_trip_ms, 300);
    }
}

fn assert_calls_within_5_s(round_trip_ms: u64, sync_time_ms: u64) {
    let report = measure_two_censors(
        round_trip_ms,
        Duration::from_millis(sync_time_ms),
        12 * SECOND,
    );
    assert!(
        report.max_ms < 5_000.0,
        "a call has waited for over 5 s: {report}"
    );
}
