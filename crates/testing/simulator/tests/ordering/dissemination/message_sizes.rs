//! What one bank or leader can make honest replicas send, hold or verify is bounded in bytes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::{ConsensusConfig, OrderingAction, OrderingInput};
use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;
use heronfield_protocol::*;
use heronfield_simulator::Settings;

use crate::agreement::false_ancestors::{
    build_child_header, build_proposal, deliver_message, wait_for_block,
};
use crate::cluster::{Cluster, REPLICA_COUNT, build_settings};
use crate::{ALL, SECOND, assert_max_latency, get_follower};

#[test]
fn refuse_a_request_with_neither_zero_nor_n_authenticators() {
    let mut cluster = Cluster::start_replicas();
    for authenticator_count in [0, 1, REPLICA_COUNT, REPLICA_COUNT + 1, 255] {
        let route = Route::build_direct([], authenticator_count);
        let [from_bank, from_peer] = [1, 2].map(|bank| cluster.build_request(bank, 1, 100, route));
        cluster.send_request(&from_bank, &ALL);
        let (follower, leader) = (get_follower(&cluster, 1), cluster.get_leader());
        let message = PeerMessage::Requests(vec![(*from_peer).clone()]);
        deliver_message(&mut cluster, follower, leader, message);
        cluster.run_for(SECOND / 2);
        let is_valid = [0, REPLICA_COUNT].contains(&authenticator_count);
        let actual = [from_bank, from_peer]
            .map(|request| cluster.commit_times.contains_key(&request.get_digest()));
        assert_eq!(
            actual, [is_valid; 2],
            "authenticator_count={authenticator_count}"
        );
        let expected = vec![RefusalReason::Unauthorized; REPLICA_COUNT * usize::from(!is_valid)];
        assert_eq!(std::mem::take(&mut cluster.refusals), expected);
    }
}

fn record_max_message_size(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let max_size = Rc::new(Cell::new(0));
    let recorder = Rc::clone(&max_size);
    cluster.set_link_filter(move |_, _, message| {
        recorder.set(recorder.get().max(encode_value(message).len()));
        Some(Duration::ZERO)
    });
    max_size
}

/// Requests that declare many operations fill the lane. Those behind them weigh little against its credit.
fn send_burst(
    cluster: &mut Cluster,
    follower: usize,
    authenticator_count: usize,
    payload_bytes: usize,
) {
    let route = Route::build_direct([], authenticator_count);
    let mut requests =
        Vec::from_iter((0..200).map(|_| cluster.build_request(2, 4096, 2, Route::BROADCAST)));
    for _ in 0..2_600.min(8_000_000 / payload_bytes) {
        requests.push(cluster.build_request(2, 1, payload_bytes, route));
    }
    cluster.schedule_input(Duration::ZERO, follower, OrderingInput::Requests(requests));
}

/// Every running follower is needed for a quorum, so one that its peers disconnect would stop commits.
#[test]
fn serve_other_banks_during_bursts_to_every_follower_of_a_bare_quorum() {
    for authenticator_count in [255, REPLICA_COUNT] {
        let mut cluster = Cluster::start_with_settings(Settings {
            consensus: ConsensusConfig::default(),
            has_exhaustive_checks: false,
            ..build_settings(64)
        });
        cluster.run_for(2 * SECOND);
        for distance in [5, 6] {
            cluster.cut_power(get_follower(&cluster, distance));
        }
        let (max_size, receivers) = (
            record_max_message_size(&mut cluster),
            cluster.list_running(),
        );
        let mut submissions = Vec::new();
        for follower in [1, 2, 3, 4, 1, 2, 3, 4].map(|distance| get_follower(&cluster, distance)) {
            send_burst(&mut cluster, follower, authenticator_count, 2);
            for _ in 0..3 {
                submissions.push((cluster.submit_request(1, &receivers), cluster.time));
                cluster.run_for(SECOND / 2);
            }
        }
        assert_max_latency(&cluster.run_load(2 * SECOND, &receivers), 5000);
        assert_max_latency(&cluster.list_latencies(&submissions), 5000);
        assert!(
            max_size.get() <= MAX_PEER_MESSAGE_BYTES,
            "max_size={max_size:?}"
        );
    }
}

#[test]
fn keep_lane_messages_within_the_frame_limit() {
    for (replica_count, authenticator_count, payload_bytes) in
        [(7, 255, 2), (7, 7, 2), (4, 4, 2), (4, 0, 500_000)]
    {
        let mut cluster = Cluster::start_with_settings(Settings {
            replica_count,
            consensus: ConsensusConfig::default(),
            has_exhaustive_checks: false,
            ..build_settings(64)
        });
        cluster.run_for(2 * SECOND);
        let max_size = record_max_message_size(&mut cluster);
        let follower = (cluster.get_leader() + 1) % replica_count;
        send_burst(&mut cluster, follower, authenticator_count, payload_bytes);
        let latencies = cluster.run_load(4 * SECOND, &ALL[..replica_count]);
        assert!(
            max_size.get() <= MAX_PEER_MESSAGE_BYTES,
            "max_size={max_size:?}"
        );
        assert_max_latency(&latencies, 500);
    }
}

/// The leader proposes a block of `named`, and answers a follower's fetch with `served`. Returns how many
/// signatures the follower passes to its verifier threads, and how many bytes of the block it then holds.
fn serve_fetched_bodies(
    cluster: &mut Cluster,
    named: &[Request],
    served: &[Request],
) -> [usize; 2] {
    let (leader, follower) = (cluster.get_leader(), get_follower(cluster, 1));
    let header = BlockHeader {
        request_digests: named.iter().map(Request::get_digest).collect(),
        ..build_child_header(&wait_for_block(cluster))
    };
    let block = Block::new(header.clone());
    cluster.simulation.record_block(&block);
    cluster.set_link_filter(|_, _, message| {
        let is_dropped = matches!(
            message,
            PeerMessage::Proposal(_) | PeerMessage::GetBodies { .. }
        );
        (!is_dropped).then_some(Duration::ZERO)
    });
    let counts = Rc::new([Cell::new(0), Cell::new(0)]);
    let recorder = Rc::clone(&counts);
    cluster.simulation.hooks.action_observer = Some(Box::new(move |_, action| match action {
        OrderingAction::Verify(job) => recorder[0].update(|count| count + job.get_request_count()),
        OrderingAction::Send {
            message: PeerMessage::Bodies { requests, .. },
            ..
        } => recorder[1].update(|count| {
            requests
                .iter()
                .fold(count, |count, request| count + request.as_bytes().len())
        }),
        _ => {}
    }));
    deliver_message(cluster, leader, follower, build_proposal(header));
    cluster.run_for(Duration::from_millis(30));
    let (block_digest, requests) = (block.get_digest(), served.to_vec());
    deliver_message(
        cluster,
        leader,
        follower,
        PeerMessage::Bodies {
            block_digest,
            requests,
        },
    );
    cluster.run_for(Duration::from_millis(1));
    for index in 0..named.len() as u16 {
        let indexes = vec![index];
        deliver_message(
            cluster,
            leader,
            follower,
            PeerMessage::GetBodies {
                block_digest,
                indexes,
            },
        );
    }
    cluster.run_for(Duration::from_millis(1));
    counts.each_ref().map(Cell::get)
}

fn build_requests(cluster: &mut Cluster, count: usize, payload_bytes: usize) -> Vec<Request> {
    let build_request = |_| cluster.build_request(2, 1, payload_bytes, Route::BROADCAST);
    Vec::from_iter(
        (0..count)
            .map(build_request)
            .map(VerifiedRequest::into_request),
    )
}

/// Verification on the ordering thread would stop its heartbeats, and with them its timers.
#[test]
fn verify_only_the_missing_bodies_and_not_on_the_ordering_thread() {
    let mut cluster = Cluster::start_replicas();
    let requests = build_requests(&mut cluster, 400, 100);
    let served = [&requests[200..], &requests[200..]].concat();
    let actual = serve_fetched_bodies(&mut cluster, &requests[..300], &served);
    assert_eq!(actual, [100, 100 * requests[0].as_bytes().len()]);
}

#[test]
fn hold_no_more_fetched_bodies_than_fit_in_a_block() {
    let mut cluster = Cluster::start_replicas();
    let requests = build_requests(&mut cluster, 8, 500_000);
    let [_, held_bytes] = serve_fetched_bodies(&mut cluster, &requests, &requests);
    assert!(
        (1..=MAX_BLOCK_BYTES).contains(&held_bytes),
        "held_bytes={held_bytes}"
    );
}
