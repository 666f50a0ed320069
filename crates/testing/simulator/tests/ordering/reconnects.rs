//! All banks connect at once.

use std::time::Duration;

use heronfield_simulator::{Crash, Settings};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{build_load_settings, start_load};

/// Four cores that ran all replicas and banks completed 1,600 handshakes per second, one per 4.4 ms and
/// replica. In order of arrival, some banks would get their first connections only at the end.
#[test]
fn answer_1800_banks_within_5_s_after_a_power_loss_on_a_saturated_host() {
    check_reconnects(Duration::from_millis(4));
}

/// Known issue: f+1 connections for each bank are 5,400 handshakes, so below 1,100 per second no order suffices.
#[test]
#[should_panic(expected = "a bank has waited for over 5 s")]
fn answer_1800_banks_within_5_s_after_a_power_loss_at_950_handshakes_per_second() {
    check_reconnects(Duration::from_millis(7));
}

fn check_reconnects(handshake_wait: Duration) {
    let settings = Settings {
        bank_count: 1_800,
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 100.0);
    simulation.set_bank_handshake_wait(handshake_wait);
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
