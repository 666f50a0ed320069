//! Promises that do not hold yet. Each test is expected to fail until its bug is fixed.

use heronfield_byzantine::ByzantineBehavior;
use heronfield_checker::CallOperation;
use heronfield_protocol::Parameters;
use heronfield_simulator::{Hardware, MONTH_END_EXPONENT, Settings, Simulation};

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

/// The read budget refills with block time however slow execution is, and flow control gives an old read
/// the weight of a new transfer.
#[test]
#[should_panic(expected = "a call of bank 2 has waited for over 5 s")]
fn answer_other_banks_within_5_s_while_one_reads_old_pages_faster_than_the_disk() {
    let default_cost_us = Parameters::default().old_read_cost_us;
    // The control has the price of format 3, at which the budget allows 40 MB/s.
    for (old_read_cost_us, max_latency_s) in [(8 * default_cost_us, 1), (default_cost_us, 5)] {
        let simulation = run_old_lookups(old_read_cost_us);
        assert!(
            simulation.count_delay_periods(1, max_latency_s * SECOND) == 0,
            "a call of bank 2 has waited for over {max_latency_s} s, old_read_cost_us={old_read_cost_us}"
        );
    }
}

/// For 5 s, bank 1 looks up 20,000 old pages of 14 kB a second on disks of 50 MB/s, while bank 2 sends transfers.
fn run_old_lookups(old_read_cost_us: u64) -> Simulation {
    const PAGE_COUNT: usize = 1_000;
    const PAGE_RECORD_COUNT: usize = 64;
    const REFERENCE_LENGTH: u128 = 175;
    let mut settings = build_load_settings(4);
    settings.history_cache_bytes = 0;
    settings.parameters.recent_record_count = 0;
    settings.parameters.old_read_cost_us = old_read_cost_us;
    let [debit_account, credit_account] = [0, 1].map(|index| settings.get_account_id(0, index));
    let mut simulation = Simulation::start_cluster(settings, 1);
    simulation.run_for(3 * SECOND);

    // The upper half of an id is its `created_at`, and its lowest byte is the length of its reference.
    let first_id = u128::from(simulation.read_wall_clock(0).0) << 64 | REFERENCE_LENGTH;
    let ids = (0..PAGE_COUNT * PAGE_RECORD_COUNT).map(|index| first_id | (index as u128) << 8);
    let transfers = ids.clone().map(|id| CallOperation::Transfer {
        id,
        debit_account,
        credit_account,
        amount: 1,
    });
    simulation.submit_calls(0, transfers);
    simulation.run_for(2 * SECOND);
    assert_eq!(simulation.count_answered_calls(), ids.len());

    for machine in 0..4 {
        simulation.change_hardware(machine, |hardware| {
            hardware.disk_megabytes_per_second = 50.0
        });
    }
    simulation.set_bank_rate(1, 10.0);
    let lookups = ids
        .step_by(PAGE_RECORD_COUNT)
        .map(|id| CallOperation::GetTransfer { id });
    for _ in 0..100 {
        simulation.submit_calls(0, lookups.clone());
        simulation.run_for(SECOND / 20);
    }
    simulation.run_for(6 * SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    simulation
}
