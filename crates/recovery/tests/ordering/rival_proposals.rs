//! A leader that sends several unsigned proposals for one slot.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{Block, BlockHeader, PeerMessage, ReplicaIndex, Timestamp};
use heronfield_recovery::OrderingInput;

use crate::cluster::Cluster;
use crate::{ALL, SECOND, get_follower};

/// Each rival is valid, so it is logged, but gets no vote because its timestamp is over 10 s old.
#[test]
fn log_one_proposal_per_slot() {
    const REQUEST_BYTES: usize = 100 << 10;
    let mut cluster = Cluster::start_replicas();
    ALL.into_iter().for_each(|index| cluster.cut_power(index));
    cluster.run_for(15 * SECOND);
    let first_proposal = Rc::new(RefCell::new(None));
    let captured = first_proposal.clone();
    cluster.link_filter = Box::new(move |_, _, message| match message {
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
    let Proposal { block, view_proof } = *first_proposal.take().unwrap();
    let (sender, follower) = (
        ReplicaIndex(cluster.get_leader() as u16),
        get_follower(&cluster, 1),
    );
    let digest = cluster.submit_sized(1, 1, REQUEST_BYTES, &[follower]);
    cluster.run_for(Duration::from_millis(30));
    let wal_bytes = cluster.get_wal_bytes(follower);
    for rival_index in 0..20 {
        let block = Block::new(BlockHeader {
            timestamp: Timestamp(2_000_000 + rival_index),
            request_digests: vec![digest],
            ..(*block).clone()
        });
        let view_proof = view_proof.clone();
        let message = PeerMessage::Proposal(Box::new(Proposal { block, view_proof }));
        cluster.schedule_input(
            Duration::ZERO,
            follower,
            OrderingInput::Peer { sender, message },
        );
        cluster.run_for(Duration::from_millis(2));
    }
    let logged_count = (cluster.get_wal_bytes(follower) - wal_bytes) / REQUEST_BYTES as u64;
    assert_eq!(logged_count, 1);
}
