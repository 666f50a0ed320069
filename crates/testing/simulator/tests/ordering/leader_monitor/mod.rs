//! Which leaders are replaced, and how soon.

pub mod byzantine_monitoring;
mod censorship;
mod disruptive_followers;
pub mod long_delays;
mod single_stalls;
mod throttling_leaders;
mod timer_exemptions;
mod two_censors;
mod unreachable_leaders;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{PeerMessage, ReplicaIndex};

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

#[test]
fn skip_two_crashed_leaders_without_timeout() {
    let mut cluster = Cluster::start_replicas();
    let next_leader = get_follower(&cluster, 1);
    cluster.cut_power(cluster.get_leader());
    cluster.cut_power(next_leader);
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 100);
}

/// The leader's links return 350 ms after the others, and its first proposals are lost for 150 ms more.
#[test]
fn keep_a_leader_that_is_the_last_to_return_after_an_outage() {
    let mut cluster = Cluster::start_replicas();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    cluster.set_link_filter(|_, _, _| None);
    cluster.run_for(SECOND / 2);
    cluster.set_link_filter(move |sender, receiver, _| {
        (sender != leader && receiver != leader).then_some(Duration::ZERO)
    });
    cluster.run_for(Duration::from_millis(350));
    cluster.set_link_filter(|_, _, message| {
        (!matches!(message, PeerMessage::Proposal(_))).then_some(Duration::ZERO)
    });
    cluster.run_for(Duration::from_millis(150));
    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view, "the leader was replaced");
    assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
}

#[test]
fn replace_two_leaders_that_withhold_proposals() {
    let mut cluster = Cluster::start_replicas();
    let faulty = [cluster.get_leader(), get_follower(&cluster, 1)];
    cluster.set_link_filter(move |sender, _, message| {
        (!faulty.contains(&sender) || !matches!(message, PeerMessage::Proposal(_)))
            .then_some(Duration::ZERO)
    });
    assert_max_latency(&cluster.run_load(2 * SECOND, &ALL), 1300);
}

#[test]
fn replace_censoring_leader() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |_, receiver, message| {
        (receiver != leader || !matches!(message, PeerMessage::Requests(_)))
            .then_some(Duration::ZERO)
    });
    assert_max_latency(
        &cluster.run_load(2 * SECOND, &list_all_except(leader)),
        1500,
    );
}

#[test]
fn replace_slow_leader() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |sender, _, _| {
        Some(Duration::from_millis(if sender == leader {
            300
        } else {
            0
        }))
    });
    let latencies = cluster.run_load(3 * SECOND, &ALL);
    assert_max_latency(&latencies[100..], 42);
}

/// Release 0.4 dates its blocks by its own clock. This leader does the same, because its peers' reports are falsified.
#[test]
fn replace_a_leader_whose_block_time_delays_each_vote_by_less_than_the_timeout() {
    const LEAD: Duration = Duration::from_millis(650);
    let mut cluster = Cluster::start_replicas();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let heartbeats = Rc::new(RefCell::new(Vec::new()));
    let recorder = Rc::clone(&heartbeats);
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Heartbeat(heartbeat) if receiver == leader => {
            recorder.borrow_mut().push((sender, heartbeat.clone()));
            None
        }
        _ => Some(Duration::ZERO),
    });
    let mut submissions = Vec::new();
    for step in 0..400 {
        for (sender, mut heartbeat) in heartbeats.take() {
            let clocks = &mut heartbeat.clocks;
            clocks.wall = clocks.wall.saturating_add(LEAD);
            clocks.filtered = clocks.filtered.saturating_add(LEAD);
            let input = OrderingInput::Peer {
                sender: ReplicaIndex(sender as u16),
                message: PeerMessage::Heartbeat(heartbeat),
            };
            cluster.schedule_input(Duration::ZERO, leader, input);
        }
        if step < 350 {
            submissions.push((cluster.submit_request(1, &ALL), cluster.time));
        }
        cluster.run_for(Duration::from_millis(10));
    }
    assert_max_latency(&cluster.list_latencies(&submissions[300..]), 42);
    assert_eq!(cluster.get_view().0, view.0 + 1);
}
