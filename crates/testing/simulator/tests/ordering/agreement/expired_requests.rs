//! Blocks whose calendar time is earlier than their parent's, and which contain an expired request.

use std::time::Duration;

use heronfield_consensus::FullBlock;
use heronfield_protocol::*;

use crate::agreement::false_ancestors::{
    build_child_header, build_proposal, deliver_message, wait_for_block,
};
use crate::agreement::view_reset::complete_reset;
use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

/// Returns a request that no replica receives, `age` after its expiry.
fn build_expired_request(cluster: &mut Cluster, age: Duration) -> Request {
    let default_lifetime = std::mem::replace(&mut cluster.request_lifetime, SECOND);
    let request = cluster.build_request(1, 1, 100, Route::BROADCAST);
    cluster.request_lifetime = default_lifetime;
    cluster.run_for(SECOND + age);
    request.into_request()
}

/// Makes the leader propose `request` in a block that is not later than its expiry, below `descendant_count` blocks that have the parent's
/// calendar time. Returns whether the request is executed.
fn propose_request(
    cluster: &mut Cluster,
    parent: &Block,
    request: Request,
    descendant_count: usize,
) -> bool {
    let (leader, digest) = (cluster.get_leader(), request.get_digest());
    cluster.cut_power(leader);
    let mut header = BlockHeader {
        calendar_time: request.get_header().expires_at.min(parent.calendar_time),
        request_digests: vec![digest],
        ..build_child_header(parent)
    };
    let mut messages = vec![PeerMessage::Requests(vec![request])];
    for _ in 0..=descendant_count {
        let block = Block::new(header.clone());
        cluster.simulation.record_block(&block);
        messages.push(build_proposal(header));
        header = BlockHeader {
            calendar_time: parent.calendar_time,
            request_digests: Vec::new(),
            ..build_child_header(&block)
        };
    }
    for follower in list_all_except(leader) {
        for message in &messages {
            deliver_message(cluster, leader, follower, message.clone());
        }
    }
    cluster.run_for(2 * SECOND);
    cluster.commit_times.contains_key(&digest)
}

/// All clocks are correct.
#[test]
fn execute_no_request_after_a_block_that_is_later_than_its_expiry() {
    for (age_ms, descendant_count) in [(1, 0), (8_000, 0), (8_000, 1)] {
        let mut cluster = Cluster::start_replicas();
        let request = build_expired_request(&mut cluster, Duration::from_millis(age_ms));
        let parent = wait_for_block(&mut cluster);
        assert!(parent.calendar_time > request.get_header().expires_at);
        let is_executed = propose_request(&mut cluster, &parent, request, descendant_count);
        assert!(
            !is_executed,
            "age_ms={age_ms}, descendant_count={descendant_count}"
        );
    }
}

/// Shows that only the expiry keeps the requests of the other tests from executing.
#[test]
fn execute_an_unexpired_request_that_a_scripted_leader_proposes() {
    let mut cluster = Cluster::start_replicas();
    let request = cluster
        .build_request(1, 1, 100, Route::BROADCAST)
        .into_request();
    let parent = wait_for_block(&mut cluster);
    assert!(propose_request(&mut cluster, &parent, request, 1));
}

/// The simulator checks that no request executes after a block that is later than its expiry.
#[test]
fn keep_calendar_time_when_the_next_leader_has_a_slow_clock() {
    let mut cluster = Cluster::start_replicas();
    let (leader, next_leader) = (cluster.get_leader(), get_follower(&cluster, 1));
    cluster.clock_lags[next_leader] = 8 * SECOND;
    let request = build_expired_request(&mut cluster, 2 * SECOND);
    let digest = request.get_digest();
    cluster.cut_power(leader);
    cluster.run_for(SECOND / 2);
    deliver_message(
        &mut cluster,
        (next_leader + 1) % ALL.len(),
        next_leader,
        PeerMessage::Requests(vec![request]),
    );
    assert_max_latency(&cluster.run_load(SECOND, &ALL), 100);
    assert_eq!(cluster.get_leader(), next_leader);
    assert!(!cluster.commit_times.contains_key(&digest));
    let calendar_time = wait_for_block(&mut cluster).calendar_time;
    assert!(cluster.read_wall_clock().duration_since(calendar_time) < SECOND / 5);
}

/// Calendar time waits for the clocks after a short step, and follows them after a long one.
#[test]
fn serve_requests_after_all_clocks_have_stepped_back() {
    for step_s in [5, 15, 22, 29, 31, 39, 45, 600] {
        let mut cluster = Cluster::start_replicas();
        cluster.wall_offset = step_s * SECOND;
        cluster.run_for(SECOND);
        cluster.wall_offset = Duration::ZERO;
        cluster.request_lifetime = 30 * SECOND;
        cluster.run_for(SECOND / 2);
        let view = cluster.get_view();
        let latencies = cluster.run_load(2 * SECOND, &ALL);
        assert!(
            latencies.iter().all(|&latency| latency < SECOND / 10),
            "step_s={step_s}"
        );
        assert_eq!(cluster.get_view(), view, "step_s={step_s}");
    }
}

#[test]
fn execute_no_expired_request_that_a_reset_report_appends() {
    let mut cluster = Cluster::start_replicas();
    let request = build_expired_request(&mut cluster, 120 * SECOND);
    let (digest, expires_at) = (request.get_digest(), request.get_header().expires_at);
    let parent = wait_for_block(&mut cluster);
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    (0..3).for_each(|index| cluster.simulation.wipe_disk(index));
    let mut reports =
        Vec::from_iter(ALL.map(|index| cluster.simulation.create_reset_report(index)));
    let block = Block::new(BlockHeader {
        calendar_time: expires_at,
        request_digests: vec![digest],
        ..build_child_header(&parent)
    });
    cluster.simulation.record_block(&block);
    let requests = [request].into();
    reports[0].blocks = vec![FullBlock { block, requests }];
    let plan = cluster.derive_plan(&reports, None).unwrap();
    complete_reset(&mut cluster, &plan, &ALL);
    assert!(
        !cluster.commit_times.contains_key(&digest),
        "a request was executed 120 s after its expires_at, is_lossless={}",
        plan.is_lossless
    );
}
