//! A censoring leader is replaced however it conceals the omission, and an honest one is not.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::*;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower, list_all_except};

/// The SDK takes up to 500 ms before followers see a request, and two faulty leaders in a row must
/// fit into the five seconds of P5.
const MAX_CENSORED_LATENCY_MS: u64 = 1200;
const STEP: Duration = Duration::from_millis(50);
const CENSORED_BANK_ID: u32 = 1;

fn is_censored_lane_message(message: &PeerMessage) -> bool {
    let is_censored = |request: &Request| request.get_header().bank_id.0 == CENSORED_BANK_ID;
    matches!(message, PeerMessage::Requests(requests) if requests.iter().any(is_censored))
}

/// Sends one request to all replicas except `censors`, calls `conceal_omission` with the leader and the digest
/// before every step, and returns the request's latency.
fn measure_censored_latency(
    cluster: &mut Cluster,
    censors: &[usize],
    mut conceal_omission: impl FnMut(&mut Cluster, usize, Digest),
) -> Duration {
    let receivers = Vec::from_iter(ALL.into_iter().filter(|index| !censors.contains(index)));
    let (digest, sent_at) = (
        cluster.submit_request(CENSORED_BANK_ID, &receivers),
        cluster.time,
    );
    while cluster.time < sent_at + 8 * SECOND {
        if let Some(&commit_time) = cluster.commit_times.get(&digest) {
            return commit_time - sent_at;
        }
        conceal_omission(cluster, cluster.get_leader(), digest);
        cluster.run_for(STEP);
    }
    Duration::MAX
}

/// Checks that a request commits in time although the leader ignores every lane.
#[track_caller]
fn assert_censored_request_commits(conceal_omission: impl FnMut(&mut Cluster, usize, Digest)) {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |_, receiver, message| {
        (receiver != leader || !matches!(message, PeerMessage::Requests(_)))
            .then_some(Duration::ZERO)
    });
    let latency = measure_censored_latency(&mut cluster, &[leader], conceal_omission);
    assert_max_latency(&[latency], MAX_CENSORED_LATENCY_MS);
}

/// Makes `leader` name `digest`, after `delay`, in a block whose parent does not exist.
fn send_spurious_proposal(cluster: &mut Cluster, leader: usize, digest: Digest, delay: Duration) {
    let sender = ReplicaIndex(leader as u16);
    let block = Block::new(BlockHeader {
        rules: heronfield_protocol::RulesVersion::CURRENT,
        epoch: heronfield_protocol::Epoch(0),
        view: cluster.get_view(),
        height: Height(cluster.get_status(leader).height.0 + 60),
        parent_digest: Digest::default(),
        timestamp: Timestamp(0),
        calendar_time: Timestamp(0),
        request_digests: vec![digest],
    });
    let message = PeerMessage::Proposal(Box::new(Proposal {
        block,
        view_proof: None,
        view_start: None,
    }));
    for follower in list_all_except(leader) {
        let message = message.clone();
        cluster.schedule_input(delay, follower, OrderingInput::Peer { sender, message });
    }
}

#[test]
fn replace_leader_that_names_request_in_block_that_never_commits() {
    // The proposal arrives before, and then after, the followers announce the request.
    for delay in [STEP / 2, 6 * STEP] {
        let mut is_sent = false;
        assert_censored_request_commits(|cluster, leader, digest| {
            if !std::mem::replace(&mut is_sent, true) {
                send_spurious_proposal(cluster, leader, digest, delay);
            }
        });
    }
}

/// Each leader names the request in a spurious proposal, and gets near the run-ahead bound while checkpoints take
/// 600 ms. The second also withholds its first block for most of the progress timeout.
/// `throttle_steps` holds the step of each leader's view at which its large blocks start.
fn measure_latency_under_two_censors(throttle_steps: [u32; 2]) -> Duration {
    let mut cluster = Cluster::start_replicas();
    let censors = [cluster.get_leader(), get_follower(&cluster, 1)];
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Checkpoint(_) => Some(12 * STEP),
        PeerMessage::Proposal(proposal)
            if sender == censors[1] && proposal.view_proof.is_some() =>
        {
            Some(9 * STEP)
        }
        _ if censors.contains(&receiver) && is_censored_lane_message(message) => None,
        _ => Some(Duration::ZERO),
    });
    let mut step_counts = [0; 2];
    measure_censored_latency(&mut cluster, &censors, |cluster, leader, digest| {
        let Some(position) = censors.iter().position(|&censor| censor == leader) else {
            return;
        };
        step_counts[position] += 1;
        let (step, throttle_step) = (step_counts[position], throttle_steps[position]);
        if step == 1 {
            send_spurious_proposal(cluster, leader, digest, STEP / 2);
        }
        if (throttle_step..throttle_step + 5).contains(&step) {
            cluster.submit_sized(2, 1, 450 << 10, &ALL);
        }
    })
}

/// `[13, 18]` was the slowest of 153 combinations.
#[test]
fn replace_two_leaders_that_combine_every_timer_exemption() {
    let throttle_steps = [[2, 2], [12, 12], [12, 15], [13, 18]];
    assert_max_latency(&throttle_steps.map(measure_latency_under_two_censors), 3900);
}

/// A colluding bank's requests fill the followers' lanes, and the leader orders each just in time.
#[test]
fn replace_leader_whose_colluding_bank_occupies_the_lanes() {
    let mut cluster = Cluster::start_replicas();
    let leader = cluster.get_leader();
    cluster.set_link_filter(move |_, receiver, message| match message {
        _ if receiver == leader && is_censored_lane_message(message) => None,
        PeerMessage::Requests(_) if receiver == leader => Some(15 * STEP),
        _ => Some(Duration::ZERO),
    });
    for _ in 0..10 {
        cluster.submit_sized(2, 4096, 100, &list_all_except(leader));
    }
    cluster.run_for(2 * STEP);
    let latency = measure_censored_latency(&mut cluster, &[leader], |_, _, _| {});
    assert_max_latency(&[latency], MAX_CENSORED_LATENCY_MS);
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
            cluster.schedule_input(Duration::ZERO, follower, input);
        }
    });
}

#[test]
fn keep_leader_when_withheld_requests_declare_many_operations() {
    let mut cluster = Cluster::start_replicas();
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

/// The leader's backlog limit has grown to the rate of a flood when its commits stop.
#[test]
fn bound_relayed_bodies_ahead_of_lanes_when_commit_rate_collapses() {
    let mut cluster = Cluster::start_replicas();
    cluster.restart_with_run_ahead(256 << 20);
    let leader = cluster.get_leader();
    let flood_leader = |cluster: &mut Cluster, step_count| {
        for _ in 0..step_count {
            for bank_id in 2..16 {
                cluster.submit_sized(bank_id, 1, 450 << 10, &[leader]);
            }
            cluster.run_for(STEP);
        }
    };
    flood_leader(&mut cluster, 8);
    let (follower, body_count) = (get_follower(&cluster, 1), Rc::new(Cell::new(0)));
    let counter = body_count.clone();
    cluster.set_link_filter(move |_, receiver, message| {
        if let PeerMessage::InlineRequests(inline) = message
            && receiver == follower
        {
            counter.set(counter.get() + inline.requests.len());
        }
        (!matches!(message, PeerMessage::Proposal(_) | PeerMessage::Prepare(_)))
            .then_some(Duration::ZERO)
    });
    flood_leader(&mut cluster, 4);
    let body_count = body_count.get();
    assert!((1..=13).contains(&body_count), "body_count={body_count}");
}
