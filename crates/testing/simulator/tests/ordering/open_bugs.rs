//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, MONTH_END_EXPONENT, Settings};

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

/// Such followers reply late. A bank names 2f+1 repliers only after that has delayed it once.
#[test]
#[should_panic(expected = "a call has waited for its repliers")]
fn delay_no_call_while_followers_repeat_fetches() {
    let settings = Settings {
        bank_count: 20,
        has_details: true,
        ..build_load_settings(7)
    };
    let mut simulation = start_load(settings, 1_000.0);
    let report = measure_behavior(
        &mut simulation,
        ByzantineBehavior::RepeatFetches,
        2,
        3 * SECOND,
    );
    assert!(
        report.max_ms < 100.0,
        "a call has waited for its repliers: {report}"
    );
}

/// The first leader may fail to order the full lanes within its timeout, but the second one must stay.
#[test]
fn change_the_view_at_most_once_when_overloaded_links_fall_to_a_quarter() {
    for transfers_per_second in [180_000.0, 200_000.0, 220_000.0, 240_000.0] {
        assert_one_view_change(transfers_per_second);
    }
}

fn assert_one_view_change(transfers_per_second: f64) {
    let hardware = Hardware {
        core_count: 1.2,
        megabits_per_second: 250.0,
        ..Hardware::default()
    };
    let mut simulation = start_load(Settings::new_for_load(200, hardware), 3_000.0);
    for machine in 0..7 {
        simulation.change_hardware(machine, |hardware| hardware.megabits_per_second /= 4.0);
    }
    simulation.set_total_rate(transfers_per_second, MONTH_END_EXPONENT);
    let period = simulation.run_period(3 * SECOND);
    let (report, violations) = (
        simulation.measure_load(&period),
        simulation.get_violations(),
    );
    assert!(violations.is_empty(), "{violations}");
    assert!(
        report.view_changes <= 1,
        "the view has changed more than once: {report}"
    );
}
