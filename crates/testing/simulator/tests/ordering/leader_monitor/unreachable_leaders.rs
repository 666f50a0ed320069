//! Honest replicas that their peers can reach and the banks cannot, while the load rises.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_simulator::{LinkConditions, MONTH_END_EXPONENT, Settings, Simulation};

use crate::cluster::Cluster;
use crate::leader_monitor::byzantine_monitoring::build_load_settings;
use crate::{SECOND, assert_max_latency, list_all_except};

fn cut_banks(simulation: &mut Simulation, machine: usize) {
    for bank_index in 0..simulation.get_settings().bank_count {
        let bank_node = simulation.get_bank_node(bank_index);
        simulation.cut_direction(bank_node, machine);
        simulation.cut_direction(machine, bank_node);
    }
}

/// Starts a cluster in which no bank can connect to `unreachable_machines`. Machine 1 leads.
fn start_idle_cluster(unreachable_machines: &[usize]) -> Simulation {
    let settings = Settings {
        site_round_trips: vec![vec![Duration::from_millis(150)]],
        ..build_load_settings(7)
    };
    let mut simulation = Simulation::start_cluster(settings, 1);
    for &machine in unreachable_machines {
        cut_banks(&mut simulation, machine);
    }
    simulation.run_for(4 * SECOND);
    assert_eq!(simulation.get_leader(), 1);
    simulation
}

/// Checks that the leader stays, and that calls take about five message delays of 75 ms.
#[track_caller]
fn check_rising_load(mut simulation: Simulation, transfers_per_second: f64) {
    simulation.set_total_rate(transfers_per_second, MONTH_END_EXPONENT);
    let start = simulation.run_period(8 * SECOND).start;
    let period = simulation.run_period(SECOND);
    simulation.run_for(SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let view_changes = simulation.measure_load(&(start..period.end)).view_changes;
    let report = simulation.measure_load(&period);
    assert!(
        view_changes == 0 && report.p99_ms < 600.0,
        "view_changes={view_changes}: {report}"
    );
}

#[test]
fn serve_banks_that_reach_neither_the_leader_nor_its_successor_while_the_load_rises() {
    check_rising_load(start_idle_cluster(&[1, 2]), 40_000.0);
}

#[test]
fn serve_banks_that_lose_the_leader_as_the_load_rises() {
    let mut simulation = start_idle_cluster(&[]);
    cut_banks(&mut simulation, 1);
    check_rising_load(simulation, 20_000.0);
}

#[test]
fn keep_the_leader_while_no_bank_reaches_two_followers_and_the_load_rises() {
    check_rising_load(start_idle_cluster(&[5, 6]), 20_000.0);
}

#[test]
fn serve_banks_whose_connections_to_the_leader_are_silent_but_open() {
    let mut simulation = start_idle_cluster(&[]);
    let first_bank = simulation.get_bank_node(0);
    simulation.set_link_conditions(
        |sender, receiver| sender.min(receiver) == 1 && sender.max(receiver) >= first_bank,
        LinkConditions {
            extra_delay: 60 * SECOND,
            ..LinkConditions::default()
        },
    );
    check_rising_load(simulation, 20_000.0);
}

#[test]
fn serve_banks_while_the_leader_and_a_follower_ignore_them() {
    let mut simulation = start_idle_cluster(&[]);
    for machine in [1, 4] {
        simulation.set_behavior(machine, Some(ByzantineBehavior::IgnoreBanks));
    }
    check_rising_load(simulation, 20_000.0);
}

/// No rule counts banks, so they cannot replace a leader however many they are.
#[test]
fn keep_the_leader_while_all_banks_withhold_their_requests_from_it() {
    let mut cluster = Cluster::start_replicas();
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    let mut submissions = Vec::new();
    for _ in 0..40 {
        for bank_id in 0..30 {
            submissions.push((cluster.submit_request(bank_id, &followers), cluster.time));
        }
        cluster.run_for(SECOND / 10);
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&submissions), 170);
}
