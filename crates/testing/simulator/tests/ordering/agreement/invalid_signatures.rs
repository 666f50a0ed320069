//! Invalid signatures from a peer cost a replica little work, and never stop commits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::{HandshakeResponse, WitnessedVotes};
use heronfield_protocol::*;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

const INVALID_SIGNATURE: Signature = Signature([1; 64]);

#[test]
fn ban_peer_that_shows_invalid_signature_as_forgotten_vote() {
    let mut cluster = Cluster::start_replicas();
    let [receiver, sender] = [1, 2].map(|distance| get_follower(&cluster, distance));
    let vote = Signed {
        statement: Prepare(BlockRef {
            view: View(100),
            height: Height(100),
            digest: Digest::default(),
        }),
        signer: ReplicaIndex(receiver as u16),
        signature: INVALID_SIGNATURE,
    };
    let response = HandshakeResponse {
        nonce: 0,
        view_proof: None,
        evidence: None,
        witnessed: WitnessedVotes {
            prepare: Some(vote),
            ..WitnessedVotes::default()
        },
        is_record_lost: false,
        certificates: Default::default(),
    };
    let input = OrderingInput::Peer {
        sender: ReplicaIndex(sender as u16),
        message: PeerMessage::HandshakeResponse(Box::new(response)),
    };
    cluster.schedule_input(Duration::ZERO, receiver, input);
    let echo_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&echo_count);
    cluster.set_link_filter(move |from, to, message| {
        if (from, to) == (receiver, sender) && matches!(message, PeerMessage::HeartbeatEcho(_)) {
            counter.set(counter.get() + 1);
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(SECOND / 2);
    assert_eq!(echo_count.get(), 0);
    assert!(cluster.get_status(receiver).is_ready);
}

/// Gives three honest replicas the commit votes of two faulty ones, and then restarts only the five
/// honest replicas. Returns whether a request committed before the restart.
fn commit_with_faulty_votes_and_cut_power(are_signatures_valid: bool) -> bool {
    let mut cluster = Cluster::start_replicas();
    let faulty = [1, 2].map(|distance| get_follower(&cluster, distance));
    let excluded = [3, 4].map(|distance| get_follower(&cluster, distance));
    cluster.checkpoint_withholders = faulty.to_vec();
    let intercepted = Rc::new(RefCell::new(Vec::new()));
    let votes = Rc::clone(&intercepted);
    cluster.set_link_filter(move |sender, receiver, message| match message {
        _ if excluded.contains(&sender) || excluded.contains(&receiver) => None,
        PeerMessage::Commit(vote) if faulty.contains(&sender) => {
            votes.borrow_mut().push((receiver, *vote));
            None
        }
        PeerMessage::Heartbeat(_) if faulty.contains(&sender) => None,
        _ => Some(Duration::ZERO),
    });
    let digest = cluster.submit_request(1, &ALL);
    while !cluster.commit_times.contains_key(&digest) && cluster.time < 2 * SECOND {
        cluster.run_for(Duration::from_millis(1));
        for (receiver, mut vote) in intercepted.take() {
            if !are_signatures_valid {
                vote.signature = INVALID_SIGNATURE;
            }
            let (sender, message) = (vote.signer, PeerMessage::Commit(vote));
            cluster.schedule_input(
                Duration::ZERO,
                receiver,
                OrderingInput::Peer { sender, message },
            );
        }
    }
    let has_committed = cluster.commit_times.contains_key(&digest);
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
    for index in ALL.into_iter().filter(|index| !faulty.contains(index)) {
        cluster.start_replica(index);
    }
    // The simulator checks that every height executes the same block as before.
    cluster.run_for(SECOND);
    assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
    has_committed
}

#[test]
fn keep_blocks_committed_with_faulty_votes_across_power_loss() {
    assert!(commit_with_faulty_votes_and_cut_power(true));
}

#[test]
fn commit_nothing_on_invalid_signatures() {
    assert!(!commit_with_faulty_votes_and_cut_power(false));
}
