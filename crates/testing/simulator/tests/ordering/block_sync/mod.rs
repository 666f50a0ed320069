//! Fetching blocks, and catching up.

mod catch_up;
mod distant_catch_up;
mod header_fetch;
mod slow_execution;
mod slow_link_catch_up;
mod unresponsive_holders;

use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// More blocks lack bodies than a follower fetches at one time.
#[test]
fn fetch_bodies_of_a_full_window_in_parallel() {
    let mut cluster = Cluster::start_with_window(64);
    cluster.set_link_filter(|_, _, message| match message {
        PeerMessage::InlineRequests(_) => None,
        PeerMessage::Bodies { .. } => Some(Duration::from_millis(90)),
        _ => Some(Duration::ZERO),
    });
    let (leader, started_at) = (cluster.get_leader(), cluster.time);
    let mut digest = None;
    for _ in 0..60 {
        digest = Some(cluster.submit_request(1, &[leader]));
        cluster.run_for(Duration::from_millis(2));
    }
    cluster.run_for(5 * SECOND);
    assert_max_latency(&[cluster.commit_times[&digest.unwrap()] - started_at], 450);
}

#[test]
fn follow_chain_without_proposals() {
    let mut cluster = Cluster::start_replicas();
    let follower = get_follower(&cluster, 3);
    cluster.set_link_filter(move |_, receiver, message| {
        (receiver != follower || !matches!(message, PeerMessage::Proposal(_)))
            .then_some(Duration::ZERO)
    });
    cluster.run_load(SECOND, &ALL);
    let lag = cluster
        .get_status(cluster.get_leader())
        .height
        .count_since(cluster.get_status(follower).executed_height);
    assert!(lag <= 1, "lag={lag}");
}
