//! All banks send far more than the replicas' links carry, or hosts are slow while the links are idle.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Crash, Hardware, LoadReport, MONTH_END_EXPONENT, Settings, Simulation};

use crate::scenario::{SECOND, Scenario};

const MILLISECOND: Duration = Duration::from_millis(1);
const HONEST_BANK_COUNT: usize = 300;
const FAULTY_BANK_COUNT: usize = 20;
const LINK_MBIT: f64 = 20.0;
/// What four banks with a backlog get through a link of [`LINK_MBIT`].
const LINK_CALLS_PER_S: f64 = 38_000.0;

fn start_thin_links() -> Simulation {
    start_banks_on_thin_links(HONEST_BANK_COUNT + FAULTY_BANK_COUNT, 3 * SECOND)
}

/// The banks connect within `connect_time`.
fn start_banks_on_thin_links(bank_count: usize, connect_time: Duration) -> Simulation {
    let hardware = Hardware {
        megabits_per_second: LINK_MBIT,
        ..Hardware::default()
    };
    let mut cluster = Simulation::start_cluster(Settings::new_for_load(bank_count, hardware), 1);
    cluster.run_for(connect_time);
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
    assert_throughput(&cluster.measure_load(&end), min_ratio);
    report
}

#[track_caller]
fn assert_throughput(report: &LoadReport, min_ratio: f64) {
    assert!(
        report.answered_per_s >= min_ratio * LINK_CALLS_PER_S,
        "the link is idle: {report}"
    );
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

/// The replicas' notices wait behind the first requests, so only the sessions' own windows stop this load.
fn start_even_overload_of_1800_banks() -> Simulation {
    let mut cluster = start_banks_on_thin_links(1_800, 10 * SECOND);
    cluster.set_total_rate(4.0 * LINK_CALLS_PER_S, 0.0);
    cluster
}

#[test]
fn carry_even_single_calls_of_1800_banks_at_four_times_the_link() {
    assert_link_carried(start_even_overload_of_1800_banks(), 0.8);
}

/// Known issue: that load misses the goal of 90% too.
#[test]
#[should_panic(expected = "the link is idle")]
fn fill_90_percent_of_the_link_with_even_single_calls_of_1800_banks() {
    assert_link_carried(start_even_overload_of_1800_banks(), 0.9);
}

/// Known issue: each small bank sends a request and a demand every 2.5 s, whose headers take the rest of the link.
#[test]
#[should_panic(expected = "the link is idle")]
fn carry_uneven_single_calls_of_1800_banks_at_four_times_the_link() {
    let mut cluster = start_banks_on_thin_links(1_800, 10 * SECOND);
    cluster.set_total_rate(4.0 * LINK_CALLS_PER_S, MONTH_END_EXPONENT);
    cluster.run_for(2 * SECOND);
    let period = cluster.run_period(2 * SECOND);
    assert_throughput(&cluster.measure_load(&period), 0.9);
}

/// Offers `transfers_per_s`, while each of the last ten banks makes only one call, as a controller does.
#[track_caller]
fn assert_single_calls_take_under_a_second(mut cluster: Simulation, transfers_per_s: f64) {
    let bank_count = cluster.get_settings().bank_count;
    let idle_indexes = bank_count - 10..bank_count;
    cluster.set_total_rate(transfers_per_s, MONTH_END_EXPONENT);
    for bank_index in idle_indexes.clone() {
        cluster.set_bank_rate(bank_index, 0.0);
    }
    for bank_index in idle_indexes.clone() {
        cluster.run_for(SECOND / 4);
        cluster.submit_single_call(bank_index);
    }
    cluster.run_for(SECOND + MILLISECOND);
    cluster.assert_no_violations();
    for bank_index in idle_indexes {
        let delay_count = cluster.count_delay_periods(bank_index, SECOND);
        assert_eq!(delay_count, 0, "bank_index={bank_index} waited over 1 s");
    }
}

#[test]
fn answer_a_single_call_within_a_second_at_four_times_the_link() {
    assert_single_calls_take_under_a_second(start_thin_links(), 4.0 * LINK_CALLS_PER_S);
}

/// Known issue: no request can pass those that are being verified, or blocks that await their execution.
#[test]
#[should_panic(expected = "waited over 1 s")]
fn answer_a_single_call_within_a_second_on_overloaded_hosts_with_a_twentieth_of_a_core() {
    let hardware = Hardware {
        core_count: 0.05,
        ..Hardware::default()
    };
    let mut cluster = Simulation::start_cluster(Settings::new_for_load(200, hardware), 1);
    cluster.run_for(5 * SECOND);
    assert_single_calls_take_under_a_second(cluster, 100_000.0);
}

/// Returns the first three seconds of a load of 5,000 transfers/s on idle links, where a call takes 44 ms.
fn measure_load_start() -> LoadReport {
    let mut cluster =
        Simulation::start_cluster(Settings::new_for_load(200, Hardware::default()), 1);
    cluster.run_for(2 * SECOND);
    cluster.set_total_rate(5_000.0, MONTH_END_EXPONENT);
    let period = cluster.run_period(3 * SECOND);
    cluster.run_for(SECOND / 5);
    cluster.assert_no_violations();
    cluster.measure_load(&period)
}

#[test]
fn keep_the_p99_while_a_load_starts() {
    let report = measure_load_start();
    assert!(report.p99_ms < 54.0, "{report}");
}

/// Known issue: a session cannot know that the others do not start at the same time, on a link of 20 Mbit/s.
#[test]
#[should_panic(expected = "a call waited for a grant")]
fn start_a_load_on_idle_links_without_a_grant() {
    let report = measure_load_start();
    assert!(report.max_ms < 60.0, "a call waited for a grant: {report}");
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

/// Checks that commits continue during the next `duration`.
#[track_caller]
fn assert_commits_continue(cluster: &mut Simulation, duration: Duration, case: &str) {
    let period = cluster.run_period(duration);
    cluster.assert_no_violations();
    let report = cluster.measure_load(&period);
    assert!(
        report.max_commit_gap_ms <= 1_000.0,
        "commits stalled {case}: {report}"
    );
}

/// The quorum needs one of the two thin links, so the grants of the four fast replicas must not suffice.
#[test]
fn carry_a_burst_while_one_replica_is_down_and_two_have_thinner_links() {
    for fast_count in [0, 4] {
        let mut cluster = start_thin_links();
        cluster.crash_replica(cluster.get_follower(6), Crash::Kill);
        for offset in 0..fast_count {
            cluster.change_hardware(cluster.get_follower(offset), |hardware| {
                hardware.megabits_per_second = 500.0
            });
        }
        cluster.run_for(SECOND);
        submit_burst(&mut cluster);
        let case = format!("with fast_count={fast_count}");
        assert_commits_continue(&mut cluster, 3 * SECOND, &case);
    }
}

/// Known issue: the banks follow the fastest quorum, which leaves the other replicas no bandwidth to catch up.
#[test]
#[should_panic(expected = "commits stalled")]
fn resume_within_5_s_when_an_overload_needs_a_replica_with_a_thinner_link() {
    let mut cluster = start_banks_on_thin_links(20, SECOND);
    for offset in 1..=2 {
        cluster.change_hardware(cluster.get_follower(offset), |hardware| {
            hardware.megabits_per_second = 0.75 * LINK_MBIT
        });
    }
    cluster.set_total_rate(1.5 * LINK_CALLS_PER_S, 0.0);
    cluster.run_for(15 * SECOND);
    cluster.crash_replica(cluster.get_follower(3), Crash::Kill);
    let period = cluster.run_period(8 * SECOND);
    let report = cluster.measure_load(&period);
    assert!(
        report.max_commit_gap_ms <= 5_000.0,
        "commits stalled: {report}"
    );
}
