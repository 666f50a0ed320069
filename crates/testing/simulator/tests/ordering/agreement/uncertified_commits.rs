//! Two faulty replicas exclude two honest ones, and give the other three commit votes that are
//! invalid or that they evict at once.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::{ConsensusConfig, OrderingInput};
use heronfield_protocol::*;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// Returns the latency of three requests submitted once per 10 s, after 12 s of load.
/// No message between two honest replicas is dropped or delayed.
fn measure_latencies(
    should_evict_votes: bool,
    should_invalidate_signatures: bool,
) -> Vec<Duration> {
    let config = ConsensusConfig::default();
    let mut cluster = Cluster::start_with_window(config.window_block_count);
    cluster.restart_with_run_ahead(config.run_ahead_bytes);
    let faulty = [cluster.get_leader(), get_follower(&cluster, 1)];
    let excluded = [2, 3].map(|distance| get_follower(&cluster, distance));
    let included = [4, 5, 6].map(|distance| get_follower(&cluster, distance));
    cluster.checkpoint_withholders = faulty.to_vec();
    let intercepted = Rc::new(RefCell::new(Vec::new()));
    let votes = Rc::clone(&intercepted);
    cluster.set_link_filter(move |sender, receiver, message| match message {
        _ if !faulty.contains(&sender) || faulty.contains(&receiver) => Some(Duration::ZERO),
        _ if excluded.contains(&receiver) => None,
        PeerMessage::Commit(vote) if sender == faulty[1] => {
            votes.borrow_mut().push((receiver, *vote));
            None
        }
        PeerMessage::Heartbeat(_) | PeerMessage::Suspect(_) | PeerMessage::Timeout(_) => None,
        _ => Some(Duration::ZERO),
    });
    let sender = ReplicaIndex(faulty[1] as u16);
    let send_vote = |cluster: &mut Cluster, receiver, vote| {
        let message = PeerMessage::Commit(vote);
        let input = OrderingInput::Peer { sender, message };
        cluster.schedule_input(Duration::from_millis(15), receiver, input);
    };
    let build_padding_vote = |view, height| Signed {
        statement: Commit(BlockRef {
            view,
            height,
            digest: Digest::default(),
        }),
        signer: sender,
        signature: Signature([1; 64]),
    };
    // Leaves one free entry in the sender's `VoteLog`, whose capacity is 4 * window_block_count.
    for height in (1..4 * config.window_block_count).filter(|_| should_evict_votes) {
        for receiver in included {
            let vote = build_padding_vote(View(1_000_000), Height(height));
            send_vote(&mut cluster, receiver, vote);
        }
    }
    let run_for = |cluster: &mut Cluster, duration: Duration| {
        for _ in 0..duration.as_millis() {
            cluster.run_for(Duration::from_millis(1));
            for (receiver, mut vote) in intercepted.take() {
                if should_invalidate_signatures {
                    vote.signature = Signature([1; 64]);
                }
                let block: BlockRef = vote.statement.0;
                if block.height.0.is_multiple_of(2) {
                    send_vote(cluster, receiver, vote);
                    if should_evict_votes {
                        let vote = build_padding_vote(block.view, block.height.get_next());
                        send_vote(cluster, receiver, vote);
                    }
                }
            }
        }
    };
    for _ in 0..600 {
        cluster.submit_sized(1, 1400, 110_000, &ALL);
        run_for(&mut cluster, Duration::from_millis(20));
    }
    let mut submissions = Vec::new();
    for _ in 0..3 {
        submissions.push((cluster.submit_request(2, &ALL), cluster.time));
        run_for(&mut cluster, 10 * SECOND);
    }
    cluster.list_latencies(&submissions)
}

#[test]
fn commit_when_two_faulty_replicas_exclude_two_honest_ones() {
    assert_max_latency(&measure_latencies(false, false), 5000);
}

#[test]
fn commit_when_a_faulty_replica_evicts_its_commit_votes() {
    assert_max_latency(&measure_latencies(true, false), 5000);
}

#[test]
fn commit_when_a_faulty_replica_invalidates_its_commit_signatures() {
    assert_max_latency(&measure_latencies(false, true), 5000);
}
