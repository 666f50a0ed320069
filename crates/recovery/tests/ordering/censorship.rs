//! A censoring leader is replaced however it disguises the omission, and an honest one is not.

use std::time::Duration;

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::*;
use heronfield_recovery::OrderingInput;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, list_all_except};

/// Two faulty leaders in a row must fit into the five seconds of P5.
const MAX_CENSORED_LATENCY_MS: u64 = 2300;
const STEP: Duration = Duration::from_millis(50);

/// Keeps one request from the leader, calls `disguise` with its digest before every step, and checks
/// that the request commits in time.
#[track_caller]
fn assert_censored_request_commits(mut disguise: impl FnMut(&mut Cluster, usize, Digest)) {
    let mut cluster = Cluster::start();
    let leader = cluster.get_leader();
    cluster.link_filter = Box::new(move |_, receiver, message| {
        (receiver != leader || !matches!(message, PeerMessage::Requests(_)))
            .then_some(Duration::ZERO)
    });
    let (digest, sent_at) = (cluster.submit(1, &list_all_except(leader)), cluster.time);
    while cluster.time < sent_at + 5 * SECOND {
        disguise(&mut cluster, leader, digest);
        cluster.run_for(STEP);
    }
    let commit_time = cluster.commit_times.get(&digest);
    let latency = commit_time.map_or(Duration::MAX, |&time| time - sent_at);
    assert_max_latency(&[latency], MAX_CENSORED_LATENCY_MS);
}

#[test]
fn replace_leader_that_names_request_in_block_that_never_commits() {
    // The proposal arrives before, and then after, the followers forward the request.
    for delay in [STEP / 2, 6 * STEP] {
        let mut is_sent = false;
        assert_censored_request_commits(|cluster, leader, digest| {
            if std::mem::replace(&mut is_sent, true) {
                return;
            }
            let sender = ReplicaIndex(leader as u16);
            let block = Block::new(BlockHeader {
                epoch: committee::EPOCH,
                view: cluster.get_view(),
                height: Height(cluster.get_status(leader).height.0 + 60),
                parent_digest: Digest::default(),
                timestamp: Timestamp(0),
                request_digests: vec![digest],
            });
            let message = PeerMessage::Proposal(Box::new(Proposal {
                block,
                view_proof: None,
            }));
            for follower in list_all_except(leader) {
                let message = message.clone();
                cluster.schedule(delay, follower, OrderingInput::Peer { sender, message });
            }
        });
    }
}

#[test]
fn replace_leader_that_commits_few_but_full_blocks() {
    assert_censored_request_commits(|cluster, _, _| {
        cluster.submit_sized(2, 4096, 100, &ALL);
        cluster.submit_sized(2, 4096, 100, &ALL);
    });
}

#[test]
fn replace_leader_that_keeps_itself_near_run_ahead_bound() {
    assert_censored_request_commits(|cluster, _, _| {
        cluster.submit_sized(2, 1, 450 << 10, &ALL);
    });
}

#[test]
fn replace_leader_that_keeps_replacing_its_connections() {
    assert_censored_request_commits(|cluster, leader, _| {
        for follower in list_all_except(leader) {
            let input = OrderingInput::PeerConnected(ReplicaIndex(leader as u16));
            cluster.schedule(Duration::ZERO, follower, input);
        }
    });
}

#[test]
fn keep_leader_when_withheld_requests_declare_many_operations() {
    let mut cluster = Cluster::start();
    let view = cluster.get_view();
    for follower in list_all_except(cluster.get_leader()) {
        for _ in 0..300 {
            cluster.submit_sized(2, 4096, 100, &[follower]);
        }
    }
    let latencies = cluster.run_load(2 * SECOND, &ALL);
    assert_eq!(cluster.get_view(), view);
    assert_max_latency(&latencies, 100);
}
