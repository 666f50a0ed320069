//! Honest replicas that their peers can reach and the banks cannot, while the load rises.

use std::ops::Range;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::{BankId, PublicKey, SessionId};
use heronfield_simulator::{MONTH_END_EXPONENT, Settings, Simulation};

use crate::cluster::Cluster;
use crate::leader_monitor::byzantine_monitoring::build_load_settings;
use crate::{ALL, SECOND, list_all_except};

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

#[track_caller]
fn check_rising_load(
    mut simulation: Simulation,
    transfers_per_second: f64,
    expected_view_changes: u64,
) {
    simulation.set_total_rate(transfers_per_second, MONTH_END_EXPONENT);
    let start = simulation.run_period(8 * SECOND).start;
    let period = simulation.run_period(SECOND);
    simulation.run_for(SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    let view_changes = simulation.measure_load(&(start..period.end)).view_changes;
    let report = simulation.measure_load(&period);
    assert!(
        view_changes == expected_view_changes && report.p99_ms < 600.0,
        "view_changes={view_changes}, expected_view_changes={expected_view_changes}: {report}"
    );
}

#[test]
fn replace_two_leaders_that_no_bank_reaches_while_the_load_rises() {
    check_rising_load(start_idle_cluster(&[1, 2]), 40_000.0, 2);
}

#[test]
fn replace_a_leader_that_loses_its_banks_as_the_load_rises() {
    let mut simulation = start_idle_cluster(&[]);
    cut_banks(&mut simulation, 1);
    check_rising_load(simulation, 20_000.0, 1);
}

#[test]
fn keep_the_leader_while_no_bank_reaches_two_followers_and_the_load_rises() {
    check_rising_load(start_idle_cluster(&[5, 6]), 20_000.0, 0);
}

/// A replica closes a silent bank connection only after 45 s. The simulator does so within a
/// second, so the test announces the sessions again.
#[test]
fn replace_a_leader_whose_bank_connections_are_silent_but_open() {
    let mut simulation = start_idle_cluster(&[]);
    cut_banks(&mut simulation, 1);
    for bank_id in 1..=simulation.get_settings().bank_count as u32 {
        simulation.schedule_input(SECOND, 1, build_session_input(bank_id));
    }
    check_rising_load(simulation, 20_000.0, 1);
}

/// An open bug: the delayed banks are compared with all that have connected since the replica's start.
#[test]
#[should_panic(expected = "view_changes=0, expected_view_changes=1")]
fn replace_an_unreachable_leader_after_most_banks_have_disconnected() {
    let mut simulation = start_idle_cluster(&[]);
    let bank_count = simulation.get_settings().bank_count as u32;
    for machine in 0..7 {
        for bank_id in bank_count + 1..=4 * bank_count {
            simulation.schedule_input(Duration::ZERO, machine, build_session_input(bank_id));
            simulation.schedule_input(
                SECOND / 10,
                machine,
                OrderingInput::BankDisconnected(BankId(bank_id)),
            );
        }
    }
    cut_banks(&mut simulation, 1);
    check_rising_load(simulation, 20_000.0, 1);
}

/// Of 30 banks that have connected to every replica, those from `leader_bank_ids` stay connected to the leader and
/// the first `follower_bank_count` to the followers. The first `delayed_bank_count` send to the followers alone.
fn count_view_changes(
    leader_bank_ids: Range<u32>,
    follower_bank_count: u32,
    delayed_bank_count: u32,
) -> u64 {
    let mut cluster = Cluster::start_replicas();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    for machine in ALL {
        let connected_bank_ids = match machine == leader {
            true => leader_bank_ids.clone(),
            false => 0..follower_bank_count,
        };
        for bank_id in 0..30 {
            cluster.schedule_input(Duration::ZERO, machine, build_session_input(bank_id));
            if !connected_bank_ids.contains(&bank_id) {
                let input = OrderingInput::BankDisconnected(BankId(bank_id));
                cluster.schedule_input(SECOND / 10, machine, input);
            }
        }
    }
    for _ in 0..40 {
        if cluster.get_view() == view {
            for bank_id in 0..delayed_bank_count {
                cluster.submit_request(bank_id, &list_all_except(leader));
            }
        }
        cluster.run_for(SECOND / 10);
    }
    cluster.get_view().0 - view.0
}

#[test]
fn replace_the_leader_only_if_over_a_third_of_all_banks_cannot_reach_it() {
    assert_eq!(count_view_changes(1..2, 2, 1), 0);
    assert_eq!(count_view_changes(4..9, 9, 4), 0);
    assert_eq!(count_view_changes(11..30, 30, 11), 1);
}

#[test]
fn keep_the_leader_while_the_only_connected_bank_withholds_requests_from_it() {
    assert_eq!(count_view_changes(0..1, 1, 1), 0);
}

#[test]
fn keep_the_leader_while_only_disconnected_banks_are_delayed() {
    assert_eq!(count_view_changes(0..0, 0, 9), 0);
}

fn build_session_input(bank_id: u32) -> OrderingInput {
    OrderingInput::BankSession(SessionCredential {
        bank_id: BankId(bank_id),
        session_id: SessionId::default(),
        public_key: PublicKey([0; 32]),
        session_key: SessionKey([0; 32]),
    })
}
