//! Faulty followers that choose which votes each replica gets.

use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// One honest replica is distant, so the faulty prepares decide which certificates form first: those
/// of even heights at some replicas, and those of odd heights at the others.
#[test]
fn commit_when_honest_replicas_certify_different_heights() {
    let mut cluster = Cluster::start_with_window(64);
    let view = cluster.get_view();
    let distant = get_follower(&cluster, 4);
    let faulty = [5, 6].map(|distance| get_follower(&cluster, distance));
    cluster.set_link_filter(move |sender, receiver, message| match message {
        _ if sender == distant => Some(Duration::from_millis(40)),
        _ if !faulty.contains(&sender) => Some(Duration::ZERO),
        PeerMessage::Prepare(vote) => {
            (vote.statement.0.height.0 % 2 == receiver as u64 % 2).then_some(Duration::ZERO)
        }
        _ => None,
    });
    assert_max_latency(&cluster.run_load(6 * SECOND, &ALL), 150);
    assert_eq!(cluster.get_view(), view);
}
