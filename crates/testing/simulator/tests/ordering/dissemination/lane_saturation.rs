//! A leader that gets banks' requests only through lanes.

use std::time::Duration;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, list_all_except};

/// Sends the followers alone 200,000 operations per second for three seconds, from `bank_count` banks.
#[track_caller]
fn assert_lanes_carry_peak_load(bank_count: u32) {
    let mut cluster = Cluster::start_replicas();
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    let mut submissions = Vec::new();
    for bank_id in (0..bank_count).cycle().take(3000) {
        submissions.push((
            cluster.submit_sized(bank_id, 200, 100, &followers),
            cluster.time,
        ));
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&submissions), 250);
}

#[test]
fn announce_the_peak_load_of_one_bank() {
    assert_lanes_carry_peak_load(1);
}

#[test]
fn keep_the_leader_while_fifteen_banks_withhold_requests_from_it() {
    assert_lanes_carry_peak_load(15);
}

#[test]
fn keep_the_leader_while_a_hundred_banks_withhold_the_peak_load_from_it() {
    assert_lanes_carry_peak_load(100);
}

/// Each follower gets other requests, and together they are far more than the leader can relay.
#[test]
fn keep_the_leader_while_colluding_banks_saturate_the_lanes() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    cluster.uplink_byte_time = Duration::from_nanos(8);
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    for bank_id in (0..100).cycle().take(1000) {
        for &follower in &followers {
            cluster.submit_sized(bank_id, 1, 30_000, &[follower]);
        }
        cluster.run_for(Duration::from_millis(4));
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn serve_a_bank_through_the_lanes_while_blocks_are_full() {
    let mut cluster = Cluster::start_replicas();
    let (view, followers) = (cluster.get_view(), list_all_except(cluster.get_leader()));
    let mut submissions = Vec::new();
    for _ in 0..1000 {
        submissions.push((cluster.submit_sized(1, 256, 100, &followers), cluster.time));
        cluster.submit_sized(2, 4096, 100, &ALL);
        submissions.push((cluster.submit_request(3, &ALL), cluster.time));
        cluster.run_for(Duration::from_millis(1));
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&cluster.list_latencies(&submissions), 250);
}

#[test]
fn announce_one_request_of_each_bank_before_any_backlog() {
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

/// The requests that wait for an announcement are older than most of the leader's delay.
#[test]
fn replace_a_slow_leader_while_lanes_are_saturated() {
    let mut cluster = Cluster::start_replicas();
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    cluster.set_link_filter(move |sender, _, _| {
        Some(Duration::from_millis(400) * u32::from(sender == leader))
    });
    for index in 0..1000 {
        cluster.submit_sized(index % 8, 400, 100, &ALL);
        if index % 20 == 0 {
            cluster.submit_request(8 + index / 20 % 4, &ALL);
        }
        cluster.run_for(Duration::from_millis(2));
    }
    assert!(cluster.get_view() > view);
}
