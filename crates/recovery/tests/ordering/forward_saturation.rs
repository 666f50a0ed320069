//! A leader that orders only forwarded requests, which cannot carry the peak load.

use std::ops::Range;
use std::time::Duration;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, list_all_except};

/// Sends the followers alone 200,000 operations per second for two seconds, and returns the number
/// of view changes.
fn count_view_changes(bank_ids: Range<u32>) -> u64 {
    let mut cluster = Cluster::start_replicas();
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    for bank_id in bank_ids.cycle().take(2000) {
        cluster.submit_sized(bank_id, 200, 100, &followers);
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.get_view().0 - view.0
}

#[test]
fn replace_a_leader_that_no_bank_reaches() {
    assert_eq!(count_view_changes(0..100), 1);
}

#[test]
fn keep_the_leader_while_fifteen_banks_withhold_requests_from_it() {
    assert_eq!(count_view_changes(0..15), 0);
}

#[test]
fn forward_one_request_of_each_bank_before_any_backlog() {
    let mut cluster = Cluster::start_replicas();
    let followers = list_all_except(cluster.get_leader());
    let first_digests = Vec::from_iter(
        (0..100).map(|bank_id| [(); 40].map(|()| cluster.submit_request(bank_id, &followers))[0]),
    );
    let sent_at = cluster.time;
    cluster.run_for(SECOND);
    let get_latency = |digest| cluster.commit_times[digest] - sent_at;
    assert_max_latency(&Vec::from_iter(first_digests.iter().map(get_latency)), 250);
}

#[test]
fn admit_requests_on_a_leader_whose_clock_was_set_back() {
    let mut cluster = Cluster::start_replicas();
    cluster.wall_offset = 3600 * SECOND;
    cluster.run_for(2 * SECOND);
    let leader = cluster.get_leader();
    cluster.clock_lags[leader] = cluster.wall_offset;
    let latencies = cluster.run_load(SECOND, &ALL);
    assert_eq!(cluster.refusals, []);
    assert_max_latency(&latencies, 42);
}
