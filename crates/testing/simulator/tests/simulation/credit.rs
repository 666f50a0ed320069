//! All banks send far more than the replicas' links carry, or hosts are slow while the links are idle.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, LoadReport, MONTH_END_EXPONENT, Settings, Simulation};

use crate::scenario::{SECOND, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const HONEST_BANK_COUNT: usize = 300;
const FAULTY_BANK_COUNT: usize = 20;
const LINK_MBIT: f64 = 20.0;
/// What four banks with a backlog get through a link of [`LINK_MBIT`].
const LINK_CALLS_PER_S: f64 = 38_000.0;

fn start_thin_links() -> Simulation {
    let hardware = Hardware {
        megabits_per_second: LINK_MBIT,
        ..Hardware::default()
    };
    let settings = Settings::new_for_load(HONEST_BANK_COUNT + FAULTY_BANK_COUNT, hardware);
    let mut cluster = Simulation::start_cluster(settings, 1);
    cluster.run_for(3 * SECOND);
    cluster
}

/// The honest banks submit five seconds of the link within 10 ms.
fn submit_burst(cluster: &mut Simulation) {
    for rate in [500.0 * LINK_CALLS_PER_S / HONEST_BANK_COUNT as f64, 0.0] {
        (0..HONEST_BANK_COUNT).for_each(|bank_index| cluster.set_bank_rate(bank_index, rate));
        cluster.run_for(10 * MILLISECOND);
    }
}

/// Checks and returns the next four seconds, of which the last two must carry `min_ratio` of the link.
#[track_caller]
fn assert_link_carried(mut cluster: Simulation, min_ratio: f64) -> LoadReport {
    let [start, end] = [(); 2].map(|()| cluster.run_period(2 * SECOND));
    cluster.assert_no_violations();
    let report = cluster.measure_load(&(start.start..end.end));
    assert!(
        report.max_commit_gap_ms <= 1_000.0 && report.view_changes <= 1,
        "commits stalled: {report}"
    );
    assert!(cluster.has_reported_congestion());
    let last = cluster.measure_load(&end);
    assert!(
        last.answered_per_s >= min_ratio * LINK_CALLS_PER_S,
        "the link is idle: {last}"
    );
    report
}

#[test]
fn carry_a_burst_of_all_banks_without_a_stall() {
    let mut cluster = start_thin_links();
    submit_burst(&mut cluster);
    assert_link_carried(cluster, 0.9);
}

#[test]
fn carry_a_steady_load_of_four_times_the_link() {
    let mut cluster = start_thin_links();
    cluster.set_total_rate(4.0 * LINK_CALLS_PER_S, 0.0);
    assert_link_carried(cluster, 0.8);
}

#[test]
fn carry_uneven_single_calls_at_four_times_the_link() {
    let mut cluster = start_thin_links();
    cluster.set_total_rate(4.0 * LINK_CALLS_PER_S, MONTH_END_EXPONENT);
    assert_link_carried(cluster, 0.9);
}

#[test]
fn carry_a_burst_while_two_replicas_inflate_their_credit() {
    let mut cluster = start_thin_links();
    for offset in 1..=2 {
        let follower = cluster.get_follower(offset);
        cluster.set_behavior(follower, Some(ByzantineBehavior::InflateCredit));
    }
    submit_burst(&mut cluster);
    assert_link_carried(cluster, 0.9);
}

#[test]
fn carry_a_burst_while_banks_hoard_credit() {
    let mut cluster = start_thin_links();
    for (offset, interval_ms) in (0..FAULTY_BANK_COUNT).zip([30, 200, 1_000].into_iter().cycle()) {
        cluster.hoard_credit(HONEST_BANK_COUNT + offset, interval_ms * MILLISECOND);
    }
    submit_burst(&mut cluster);
    assert_link_carried(cluster, 0.85);
}

#[test]
fn serve_the_other_banks_while_some_ignore_their_credit() {
    let mut cluster = start_thin_links();
    submit_burst(&mut cluster);
    for bank_index in HONEST_BANK_COUNT..HONEST_BANK_COUNT + 6 {
        cluster.ignore_credit(bank_index);
        cluster.set_bank_rate(bank_index, LINK_CALLS_PER_S);
    }
    let report = assert_link_carried(cluster, 0.7);
    assert!(
        report.max_bank_stall_ms < 2_900.0,
        "honest banks starve: {report}"
    );
}

/// Known issue: each connection's receive window admits a bank's whole burst, before the replica can see an excess.
#[test]
#[should_panic(expected = "commits stalled")]
fn carry_a_burst_of_300_banks_that_ignore_their_credit() {
    let mut cluster = start_thin_links();
    (0..HONEST_BANK_COUNT).for_each(|bank_index| cluster.ignore_credit(bank_index));
    submit_burst(&mut cluster);
    assert_link_carried(cluster, 0.7);
}

/// A window that takes the waits of threads or jitter for a full link answers 15% and 65% of this load. The first
/// case saturates the hosts themselves, which then answer 55 to 100% even without credit.
#[test]
fn carry_the_load_while_every_step_or_packet_is_delayed() {
    for (max_stage_latency, jitter, min_ratio) in [(30, 0, 0.7), (3, 30, 0.9)] {
        let settings = Settings {
            site_round_trips: vec![vec![MILLISECOND / 10]],
            max_stage_latency: max_stage_latency * MILLISECOND,
            jitter: jitter * MILLISECOND,
            ..Settings::new_for_load(1_800, Hardware::default())
        };
        let mut cluster = Simulation::start_cluster(settings, 1);
        cluster.run_for(3 * SECOND);
        cluster.set_total_rate(20_000.0, MONTH_END_EXPONENT);
        cluster.run_for(SECOND);
        let period = cluster.run_period(2 * SECOND);
        assert!(jitter > 0 || !cluster.has_reported_congestion());
        let report = cluster.measure_load(&period);
        assert!(
            report.answered_per_s > min_ratio * report.offered_per_s,
            "max_stage_latency={max_stage_latency}, jitter={jitter}: {report}"
        );
    }
}

#[test]
fn answer_every_call_of_busy_banks_when_syncs_start_to_take_over_a_second() {
    let mut cluster = Simulation::start_cluster(
        Settings {
            call_timeout: 10 * SECOND,
            ..Settings::new_for_load(4, Hardware::default())
        },
        1,
    );
    cluster.run_for(2 * SECOND);
    cluster.set_total_rate(8_000.0, 0.0);
    cluster.run_for(3 * SECOND);
    for machine in cluster.list_machines() {
        cluster.change_hardware(machine, |hardware| hardware.sync_time = 1_100 * MILLISECOND);
    }
    let period = cluster.run_period(20 * SECOND);
    let report = cluster.measure_load(&period);
    assert!(
        report.p50_ms > 3_000.0 && report.failed_count + report.dropped_count == 0,
        "{report}"
    );
}
