//! A leader that sends several unsigned proposals for one slot.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{Block, BlockHeader, Height, PeerMessage, ReplicaIndex, Timestamp};

use crate::cluster::Cluster;
use crate::{ALL, SECOND, get_follower, list_all_except};

const REQUEST_BYTES: usize = 100 << 10;

/// Sends a follower one proposal per element of `chain_lengths`, each the top of a separate chain from
/// the view's start, and returns how many blocks it logs. Each block is valid, but gets no vote because
/// its timestamp is over 10 s old.
fn count_logged_conflicts(chain_lengths: impl IntoIterator<Item = u64>) -> u64 {
    let mut cluster = Cluster::start_replicas();
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    cluster.run_for(15 * SECOND);
    let first_proposal = Rc::new(RefCell::new(None));
    let captured = first_proposal.clone();
    cluster.set_link_filter(move |_, _, message| match message {
        PeerMessage::Proposal(proposal) => {
            captured.borrow_mut().get_or_insert(proposal.clone());
            None
        }
        _ => Some(Duration::ZERO),
    });
    ALL.into_iter()
        .for_each(|index| cluster.start_replica(index));
    while first_proposal.borrow().is_none() {
        cluster.run_for(Duration::from_millis(1));
    }
    let Proposal {
        block,
        view_proof,
        view_start,
    } = *first_proposal.take().unwrap();
    let (sender, follower) = (
        ReplicaIndex(cluster.get_leader() as u16),
        get_follower(&cluster, 1),
    );
    let digest = cluster.submit_sized(1, 1, REQUEST_BYTES, &[follower]);
    cluster.run_for(Duration::from_millis(30));
    let genesis_time = cluster.simulation.get_genesis().timestamp;
    let wal_bytes = cluster.get_wal_bytes(follower);
    for (branch_index, chain_length) in (0..).zip(chain_lengths) {
        let mut chain: Vec<Block> = Vec::new();
        for offset in 0..chain_length {
            let header = BlockHeader {
                height: Height(block.height.0 + offset),
                parent_digest: chain.first().map_or(block.parent_digest, Block::get_digest),
                timestamp: Timestamp(genesis_time.0 + 2_000_000 + branch_index + offset),
                request_digests: vec![digest],
                ..(*block).clone()
            };
            chain.insert(0, Block::new(header));
        }
        let (block, view_proof) = (chain.remove(0), view_proof.clone());
        let ancestors = PeerMessage::Blocks {
            digest: block.parent_digest,
            blocks: chain,
        };
        let message = PeerMessage::Proposal(Box::new(Proposal {
            block,
            view_proof,
            view_start: view_start.clone(),
        }));
        cluster.schedule_input(
            Duration::ZERO,
            follower,
            OrderingInput::Peer { sender, message },
        );
        for peer in list_all_except(follower) {
            let input = OrderingInput::Peer {
                sender: ReplicaIndex(peer as u16),
                message: ancestors.clone(),
            };
            cluster.schedule_input(Duration::from_millis(2), follower, input);
        }
        cluster.run_for(Duration::from_millis(2));
    }
    (cluster.get_wal_bytes(follower) - wal_bytes) / REQUEST_BYTES as u64
}

#[test]
fn log_one_proposal_per_slot() {
    assert_eq!(count_logged_conflicts([1; 20]), 1);
}

#[test]
fn log_no_uncertified_conflicting_block_as_an_ancestor() {
    assert_eq!(count_logged_conflicts(1..=8), 1);
}
