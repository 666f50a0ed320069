//! A block that exceeds the run-ahead bound cannot prevent the checkpoint that ends its interval.

use std::time::Duration;

use heronfield_protocol::PeerMessage;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency};

/// Returns a cluster that has just executed 900 kB within the first blocks of a checkpoint interval.
/// With a window of two blocks, twice the run-ahead bound is 896 KiB.
fn exceed_run_ahead_bound_within_interval() -> Cluster {
    let mut cluster = Cluster::start_with_window(2);
    let leader = cluster.get_leader();
    let get_stable_checkpoint = |cluster: &Cluster| cluster.get_status(leader).stable_checkpoint;
    let previous_checkpoint = get_stable_checkpoint(&cluster);
    while get_stable_checkpoint(&cluster) == previous_checkpoint {
        cluster.run_for(Duration::from_millis(5));
    }
    let checkpoint = get_stable_checkpoint(&cluster);
    for (bank_id, payload_bytes) in [(1, 380_000), (2, 520_000)] {
        let digest = cluster.submit_sized(bank_id, 1, payload_bytes, &ALL);
        let deadline = cluster.time + SECOND;
        while !cluster.commit_times.contains_key(&digest) {
            assert!(cluster.time < deadline, "payload_bytes={payload_bytes}");
            cluster.run_for(Duration::from_millis(5));
        }
    }
    assert_eq!(get_stable_checkpoint(&cluster), checkpoint);
    cluster
}

#[test]
fn finish_a_checkpoint_interval_that_exceeds_the_run_ahead_bound() {
    let mut cluster = exceed_run_ahead_bound_within_interval();
    let view = cluster.get_view();
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 1000);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn replace_a_leader_that_stops_in_a_checkpoint_interval_that_exceeds_the_run_ahead_bound() {
    let mut cluster = exceed_run_ahead_bound_within_interval();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    cluster.set_link_filter(move |sender, _, message| {
        (sender != leader || !matches!(message, PeerMessage::Proposal(_))).then_some(Duration::ZERO)
    });
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 2000);
    assert_eq!(cluster.get_view(), view.get_next());
}
