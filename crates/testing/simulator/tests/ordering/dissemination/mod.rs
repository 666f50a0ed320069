//! The pool, the lanes and flow control.

mod dropped_announcements;
mod joining_replicas;
mod lane_abuse;
mod lane_saturation;
mod message_sizes;
mod relay_budget;
mod saturated_bank_link;
mod saturated_uplink;

use crate::cluster::Cluster;
use crate::{SECOND, assert_max_latency, list_all_except};

#[test]
fn keep_leader_when_bank_withholds_requests_from_it() {
    let mut cluster = Cluster::start_replicas();
    let view = cluster.get_view();
    let followers = list_all_except(cluster.get_leader());
    assert_max_latency(&cluster.run_load(4 * SECOND, &followers), 170);
    assert_max_latency(&cluster.run_load(2 * SECOND, &followers[..1]), 170);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn send_bodies_inline_after_one_fetch() {
    let mut cluster = Cluster::start_replicas();
    let latencies = cluster.run_load(SECOND, &[cluster.get_leader()]);
    assert_max_latency(&latencies, 90);
    assert_max_latency(&latencies[5..], 42);
}
