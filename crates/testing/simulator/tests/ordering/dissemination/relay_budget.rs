//! What banks see through the SDK when the leader cannot relay all of their requests.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{Hardware, LinkConditions, LoadReport, Settings, Simulation};

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::{build_load_settings, start_load};

/// Starts 20 banks, whose requests would take about 14 Mbit/s per 1,000 transfers/s to relay to six followers.
fn start_banks(replica_count: usize, link_mbit: f64, budget_mbit: u64, rate: f64) -> Simulation {
    let mut settings = Settings {
        bank_count: 20,
        has_details: true,
        hardware: Some(Hardware {
            megabits_per_second: link_mbit,
            ..Hardware::default()
        }),
        ..build_load_settings(replica_count)
    };
    settings.consensus.relay_budget_mbit = budget_mbit;
    settings.consensus.min_block_interval_us = 4_000;
    start_load(settings, rate)
}

#[track_caller]
fn assert_latency(simulation: &mut Simulation, max_p99_ms: f64) -> LoadReport {
    simulation.run_for(SECOND);
    let period = simulation.run_period(SECOND);
    simulation.run_for(SECOND / 2);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let report = simulation.measure_load(&period);
    assert!(
        report.p99_ms < max_p99_ms && simulation.get_leader() == 1,
        "{report}"
    );
    report
}

#[test]
fn keep_four_message_delays_when_the_load_exceeds_the_leaders_uplink() {
    assert_latency(&mut start_banks(7, 80.0, 40, 3_000.0), 65.0);
}

#[test]
fn redirect_banks_when_the_link_carries_less_than_the_budget() {
    let mut simulation = start_banks(7, 80.0, 700, 3_000.0);
    simulation.run_for(2 * SECOND);
    assert_latency(&mut simulation, 100.0);
}

#[test]
fn relay_through_followers_for_a_bank_whose_link_is_too_slow_for_copies() {
    let mut simulation = start_banks(7, 1_000.0, 8, 1_000.0);
    simulation.set_bandwidth(simulation.get_bank_node(1), Some(3.0));
    simulation.run_for(4 * SECOND);
    assert_latency(&mut simulation, 100.0);
}

#[test]
fn relay_through_followers_in_a_large_cluster() {
    assert_latency(&mut start_banks(16, 100.0, 40, 1_500.0), 100.0);
}

#[test]
fn keep_the_latency_while_the_leader_redirects_all_banks_and_a_follower_withholds_relays() {
    let mut simulation = start_banks(16, 1_000.0, 700, 300.0);
    for distance in 0..5 {
        simulation.set_behavior(
            simulation.get_follower(distance),
            Some(ByzantineBehavior::WithholdRelays),
        );
    }
    assert_latency(&mut simulation, 120.0);
}

#[test]
fn keep_the_route_while_followers_misdirect_banks() {
    let mut simulation = start_banks(7, 1_000.0, 700, 300.0);
    for distance in [2, 3] {
        simulation.set_behavior(
            simulation.get_follower(distance),
            Some(ByzantineBehavior::WithholdRelays),
        );
    }
    let report = assert_latency(&mut simulation, 200.0);
    assert!(report.p50_ms < 50.0, "{report}");
}

/// The delay fills the leader's uplink window, although its link is almost idle.
#[test]
fn replace_a_leader_that_sends_late_while_it_relays_most_of_its_budget() {
    for delay_ms in [60, 100, 150] {
        let mut simulation = start_banks(7, 1_000.0, 60, 3_000.0);
        let leader = simulation.get_leader();
        let conditions = LinkConditions {
            extra_delay: Duration::from_millis(delay_ms),
            ..LinkConditions::default()
        };
        simulation.set_link_conditions(|sender, _| sender == leader, conditions);
        assert!(
            simulation.run_until(SECOND, |simulation| simulation.get_leader() != leader),
            "the late leader has stayed: delay_ms={delay_ms}"
        );
    }
}
