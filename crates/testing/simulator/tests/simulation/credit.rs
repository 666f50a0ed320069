//! All banks send far more than the replicas' links carry.

use std::time::Duration;

use heronfield_simulator::{Hardware, LoadReport, Settings, Simulation};

use crate::scenario::{SECOND, Scenario};

const HONEST_BANK_COUNT: usize = 300;
const FAULTY_BANK_COUNT: usize = 20;
const LINK_MBIT: f64 = 20.0;
/// The mean encoded size of a call of the open-loop load.
const CALL_BYTES: f64 = 57.0;
const LINK_CALLS_PER_S: f64 = LINK_MBIT * 1e6 / 8.0 / CALL_BYTES;

fn build_settings() -> Settings {
    let hardware = Hardware {
        megabits_per_second: LINK_MBIT,
        ..Hardware::default()
    };
    Settings::new_for_load(HONEST_BANK_COUNT + FAULTY_BANK_COUNT, hardware)
}

/// Each honest bank submits its share of six seconds of the link within 10 ms. Measures the next four seconds.
fn measure_burst(settings: Settings, corrupt_bank: impl Fn(&mut Simulation, usize)) -> LoadReport {
    let mut cluster = Simulation::start_cluster(settings, 1);
    cluster.run_for(2 * SECOND);
    (0..FAULTY_BANK_COUNT)
        .for_each(|offset| corrupt_bank(&mut cluster, HONEST_BANK_COUNT + offset));
    let start = cluster.take_snapshot();
    for rate in [600.0 * LINK_CALLS_PER_S / HONEST_BANK_COUNT as f64, 0.0] {
        (0..HONEST_BANK_COUNT).for_each(|bank_index| cluster.set_bank_rate(bank_index, rate));
        cluster.run_for(SECOND / 100);
    }
    let end = cluster.run_period(4 * SECOND).end;
    cluster.assert_no_violations();
    cluster.measure_load(&(start..end))
}

#[track_caller]
fn assert_link_carried(report: &LoadReport, min_ratio: f64) {
    assert!(
        report.max_commit_gap_ms <= 1_000.0
            && report.view_changes <= 1
            && report.answered_per_s >= min_ratio * LINK_CALLS_PER_S
            && report.min_fair_share >= 0.5,
        "{report}"
    );
}

#[test]
fn carry_a_burst_of_all_banks_without_a_stall() {
    assert_link_carried(&measure_burst(build_settings(), |_, _| {}), 0.5);
}

/// Known issue: each small request gets a block of its own, whose votes take the rest of the link.
#[test]
#[should_panic(expected = "calls/s")]
fn fill_nine_tenths_of_a_slow_link_with_operations() {
    assert_link_carried(&measure_burst(build_settings(), |_, _| {}), 0.9);
}

/// The replicas receive the demands in different orders.
#[test]
fn carry_a_burst_of_banks_in_distant_sites() {
    let list_round_trips = |row: u64| {
        Vec::from_iter((0..7).map(|column| Duration::from_millis(2 + 15 * row.abs_diff(column))))
    };
    let settings = Settings {
        site_round_trips: (0..7).map(list_round_trips).collect(),
        ..build_settings()
    };
    assert_link_carried(&measure_burst(settings, |_, _| {}), 0.5);
}

#[test]
fn carry_a_burst_while_banks_hoard_credit() {
    for interval in [30, 200, 1_000].map(Duration::from_millis) {
        let report = measure_burst(build_settings(), |cluster, bank_index| {
            cluster.hoard_credit(bank_index, interval)
        });
        assert_link_carried(&report, 0.3);
    }
}

#[test]
fn share_the_link_although_banks_ignore_credit() {
    let report = measure_burst(build_settings(), |cluster, bank_index| {
        if bank_index < HONEST_BANK_COUNT + 2 {
            cluster.ignore_credit(bank_index);
            cluster.set_bank_rate(bank_index, LINK_CALLS_PER_S);
        }
    });
    assert_link_carried(&report, 0.45);
}

#[test]
fn carry_a_steady_load_of_four_times_the_link() {
    let mut cluster = Simulation::start_cluster(build_settings(), 1);
    cluster.run_for(2 * SECOND);
    cluster.set_total_rate(4.0 * LINK_CALLS_PER_S, 0.0);
    let period = cluster.run_period(4 * SECOND);
    cluster.assert_no_violations();
    assert_link_carried(&cluster.measure_load(&period), 0.5);
}
