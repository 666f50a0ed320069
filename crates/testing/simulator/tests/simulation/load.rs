//! Open-loop load: the cases that meet their targets, and that each measurement detects its fault.

use std::time::Duration;

use heronfield_simulator::cases::{Case, CaseOptions, CaseSummary, run_case};
use heronfield_simulator::{
    Crash, Hardware, LinkConditions, LoadReport, MONTH_END_EXPONENT, Settings, Simulation,
};

use crate::scenario::{SECOND, Scenario};

const OPTIONS: CaseOptions = CaseOptions {
    replicas: 7,
    banks: 200,
    rate: 2_000,
    details: false,
    cores: 8.0,
    mbit: 1_000.0,
    packet_bytes: 1_448,
    outage_seconds: 25,
    capacity: None,
};

#[track_caller]
fn assert_targets_met(runs: &[(Case, u64)], options: &CaseOptions) {
    // The WALs of one run take a gigabyte of memory.
    let summary = CaseSummary::run_cases(runs, options, 2, || {});
    assert_eq!(summary.count_failures(), 0, "{summary}");
    assert_eq!(summary.cases.len(), runs.len());
}

#[test]
fn keep_a_healthy_leader_and_serve_every_bank_while_followers_degrade() {
    assert_targets_met(
        &Vec::from_iter((0..10).map(|seed| (Case::Random, seed))),
        &OPTIONS,
    );
}

#[test]
fn serve_1800_banks() {
    assert_targets_met(
        &[(Case::Steady, 1)],
        &CaseOptions {
            banks: 1_800,
            rate: 5_000,
            ..OPTIONS
        },
    );
}

#[test]
fn keep_the_leader_on_contended_hosts() {
    assert_targets_met(&[(Case::ContendedHosts, 1)], &OPTIONS);
}

#[test]
fn answer_every_bank_soon_after_an_outage() {
    let options = CaseOptions {
        capacity: Some(60_000),
        ..OPTIONS
    };
    let report = run_case(Case::PowerOutage, &options, 1);
    let measured = &report.measured;
    assert!(
        report.violations.is_empty()
            && measured.max_bank_stall_ms < 1_000.0
            && measured.drain_ms < 1_500.0
            && measured.ordered_twice_ratio < 0.05
            && measured.dropped_count + measured.failed_count == 0,
        "{report}"
    );
}

#[test]
fn replay_a_case_exactly() {
    let options = CaseOptions {
        banks: 40,
        rate: 400,
        ..OPTIONS
    };
    let [first, second, other] = [1, 1, 2].map(|seed| run_case(Case::Random, &options, seed));
    assert_eq!(
        (first.trace_hash, first.measured),
        (second.trace_hash, second.measured)
    );
    assert_ne!(first.trace_hash, other.trace_hash);
}

/// Starts four replicas and 20 banks, which submit 575 calls per second.
fn start_load(call_timeout: Duration) -> Simulation {
    let settings = Settings {
        replica_count: 4,
        wal: Settings::new(4).wal,
        call_timeout,
        max_queued_bytes: 32 << 20,
        ..Settings::new_for_load(20, Hardware::default())
    };
    let mut cluster = Simulation::start_cluster(settings, 1);
    cluster.run_for(SECOND);
    cluster.set_total_rate(500.0, MONTH_END_EXPONENT);
    cluster.run_for(SECOND);
    cluster
}

/// Measures the time that `inject_fault` takes and the following two seconds.
#[track_caller]
fn measure_fault(inject_fault: impl FnOnce(&mut Simulation)) -> LoadReport {
    let mut cluster = start_load(10 * SECOND);
    let start = cluster.take_snapshot();
    inject_fault(&mut cluster);
    let end = cluster.run_period(2 * SECOND).end;
    cluster.check_history();
    cluster.assert_no_violations();
    cluster.measure_load(&(start..end))
}

fn change_all_hardware(cluster: &mut Simulation, change: fn(&mut Hardware)) {
    cluster
        .list_machines()
        .for_each(|machine| cluster.change_hardware(machine, change));
}

#[test]
fn measure_four_message_delays_without_a_fault() {
    let report = measure_fault(|_| {});
    assert!(
        (40.0..48.0).contains(&report.p50_ms) && report.p99_ms < 55.0,
        "{report}"
    );
    assert!((520.0..630.0).contains(&report.answered_per_s), "{report}");
    assert!(
        report.max_bank_stall_ms < 65.0 && report.min_bank_share > 0.95,
        "{report}"
    );
    assert_eq!((report.drain_ms, report.ordered_twice_ratio), (0.0, 0.0));
    assert_eq!(
        (
            report.dropped_count,
            report.failed_count,
            report.view_changes
        ),
        (0, 0, 0)
    );
}

/// The banks send every request of the pause to the followers too, some after it has committed.
#[test]
fn order_overdue_direct_requests_once() {
    let report = measure_fault(|cluster| cluster.pause_replica(cluster.get_leader(), SECOND / 4));
    assert!(
        report.max_ms > 200.0 && report.ordered_twice_ratio < 0.002,
        "{report}"
    );
}

#[test]
fn measure_the_latency_of_slow_disks_processors_and_links() {
    let changes: [fn(&mut Hardware); 4] = [
        |hardware| hardware.sync_time = Duration::from_millis(10),
        |hardware| hardware.disk_megabytes_per_second = 0.5,
        |hardware| hardware.core_count = 0.02,
        |hardware| hardware.megabits_per_second = 4.0,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let report = measure_fault(|cluster| change_all_hardware(cluster, change));
        assert!(report.p50_ms > 70.0, "index={index}: {report}");
    }
}

#[test]
fn measure_the_commit_gap_and_the_drain_time_of_an_outage() {
    let report = measure_fault(|cluster| {
        cluster
            .list_machines()
            .for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
        cluster.run_for(2 * SECOND);
        cluster.end_faults();
    });
    assert!(
        (2_000.0..3_000.0).contains(&report.max_commit_gap_ms),
        "{report}"
    );
    assert!(
        (report.max_commit_gap_ms..4_000.0).contains(&report.drain_ms),
        "{report}"
    );
    assert!(
        report.view_changes > 0 && report.p99_ms > 2_000.0,
        "{report}"
    );
}

#[test]
fn measure_the_stall_and_the_share_of_one_bank() {
    let report = measure_fault(|cluster| {
        let node = cluster.get_bank_node(0);
        cluster.isolate_machine(node);
        cluster.schedule_action(2 * SECOND, move |cluster| cluster.resume_replica(node));
    });
    assert!(
        report.max_bank_stall_ms > 1_990.0 && report.max_commit_gap_ms < 100.0,
        "{report}"
    );
    assert!(
        report.min_bank_share < 0.1 && report.min_fair_share < 0.1,
        "{report}"
    );
}

/// A replica replies once, so a bank whose replies are lost has its transfers ordered again.
#[test]
fn count_transfers_that_are_ordered_twice() {
    let report = measure_fault(|cluster| {
        for node in cluster.get_bank_node(0)..cluster.get_bank_node(20) {
            cluster
                .list_machines()
                .for_each(|machine| cluster.cut_direction(machine, node));
        }
        cluster.run_for(SECOND);
        cluster.end_faults();
    });
    assert!(
        (0.05..0.5).contains(&report.ordered_twice_ratio),
        "{report}"
    );
}

#[test]
fn count_timeouts_apart_from_calls_that_the_sdk_drops() {
    let mut cluster = start_load(SECOND);
    let conditions = LinkConditions {
        extra_delay: 60 * SECOND,
        ..LinkConditions::default()
    };
    let node = cluster.get_bank_node(0);
    cluster.set_link_conditions(|sender, _| sender == node, conditions);
    let period = cluster.run_period(SECOND * 11 / 10);
    let report = cluster.measure_load(&period);
    assert!(
        report.failed_count > 0 && report.p99_ms.is_infinite(),
        "{report}"
    );

    // The SDK's queue holds about 660,000 of these 920,000 calls.
    cluster.set_bank_rate(0, 8_000_000.0);
    let period = cluster.run_period(SECOND / 10);
    let report = cluster.measure_load(&period);
    assert!(
        report.dropped_count > 200_000 && report.failed_count < 100,
        "{report}"
    );
}

/// `bank_count` banks submit 90,000 transfers within 10 ms, which take over 2 s on the replicas' links.
#[track_caller]
fn assert_commits_during_burst(bank_count: usize) {
    let hardware = Hardware {
        megabits_per_second: 20.0,
        ..Hardware::default()
    };
    let mut cluster = Simulation::start_cluster(Settings::new_for_load(bank_count, hardware), 1);
    cluster.run_for(2 * SECOND);
    cluster.set_total_rate(9_000_000.0, 0.0);
    cluster.run_for(SECOND / 100);
    cluster.set_total_rate(500.0, 0.0);
    let period = cluster.run_period(2 * SECOND);
    cluster.assert_no_violations();
    let report = cluster.measure_load(&period);
    assert!(
        report.max_commit_gap_ms <= 1_000.0,
        "commits stalled: {report}"
    );
}

#[test]
fn keep_committing_during_a_burst_of_4_banks() {
    assert_commits_during_burst(4);
}

#[test]
fn keep_committing_during_a_burst_of_300_banks() {
    assert_commits_during_burst(300);
}
