//! What banks see through the SDK under two censoring leaders in a row, with long round trips or syncs.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, Settings};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{
    build_load_settings, measure_behavior, start_load,
};

#[test]
fn answer_every_call_within_5_s_under_two_censors_at_380_ms() {
    let settings = Settings {
        site_round_trips: vec![vec![Duration::from_millis(380)]],
        ..build_load_settings(7)
    };
    check_wait_under_two_censors(settings, 7 * SECOND);
}

#[test]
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
