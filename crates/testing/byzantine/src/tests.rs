use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{
    Block, BlockHeader, BlockRef, ClusterId, Epoch, RulesVersion, Timestamp,
};

use super::*;

fn create_byzantine_replica(behavior: ByzantineBehavior) -> ByzantineReplica {
    let keys: Vec<_> = (0..4)
        .map(|byte| SigningKey::from_seed([byte; 32]))
        .collect();
    let public_keys = keys.iter().map(SigningKey::get_public_key).collect();
    let committee = Committee::new(ClusterId::default(), public_keys);
    ByzantineReplica::new(behavior, committee, ReplicaIndex(0), keys[0].clone(), 1)
}

/// Passes an honest proposal of a child of `parent` through `byzantine_replica`. Returns the honest block, and
/// the proposal that `receiver` gets.
fn propose_child(
    byzantine_replica: &mut ByzantineReplica,
    parent: BlockRef,
    receiver: u16,
) -> (BlockRef, Proposal) {
    let block = Block::new(BlockHeader {
        rules: RulesVersion::CURRENT,
        epoch: Epoch(0),
        view: parent.view,
        height: parent.height.get_next(),
        parent_digest: parent.digest,
        timestamp: Timestamp(parent.height.0 + 1),
        calendar_time: Timestamp(parent.height.0 + 1),
        request_digests: Vec::new(),
    });
    let block_ref = block.get_ref();
    let message = PeerMessage::Proposal(Box::new(Proposal {
        view_start: None,
        block,
        view_proof: None,
    }));
    match byzantine_replica
        .rewrite_peer_message(ReplicaIndex(receiver), message)
        .pop()
    {
        Some((_, PeerMessage::Proposal(proposal))) => (block_ref, *proposal),
        other => panic!("expected a proposal, got {other:?}"),
    }
}

/// Passes the honest prepare vote for `block` through `byzantine_replica`, and returns what `receiver` gets.
fn vote_for_block(
    byzantine_replica: &mut ByzantineReplica,
    block: BlockRef,
    receiver: u16,
) -> Signed<Prepare> {
    let message = PeerMessage::Prepare(byzantine_replica.signer.sign_statement(Prepare(block)));
    match byzantine_replica
        .rewrite_peer_message(ReplicaIndex(receiver), message)
        .pop()
    {
        Some((_, PeerMessage::Prepare(vote))) => vote,
        other => panic!("expected a prepare vote, got {other:?}"),
    }
}

#[test]
fn propose_two_validly_signed_chains() {
    let mut byzantine_replica = create_byzantine_replica(ByzantineBehavior::Equivocate);
    let committee = byzantine_replica.signer.committee.clone();
    let genesis_block = committee.get_start_block();
    let (honest_block, forked) = propose_child(&mut byzantine_replica, genesis_block, 1);
    let (_, unchanged) = propose_child(&mut byzantine_replica, genesis_block, 3);
    let votes =
        [1, 3].map(|receiver| vote_for_block(&mut byzantine_replica, honest_block, receiver));
    assert_eq!(votes[0].statement.0, forked.block.get_ref());
    assert_eq!(votes[1].statement.0, unchanged.block.get_ref());
    assert!(votes[0].conflicts_with(&votes[1]));
    assert!(votes.iter().all(|vote| vote.verify_signature(&committee)));
    let (_, forked_child) = propose_child(&mut byzantine_replica, honest_block, 2);
    assert!(forked_child.block.is_child_of(&forked.block.get_ref()));
    assert!(forked_child.block.timestamp > forked.block.timestamp);
}

#[test]
fn parse_snake_case_names() {
    assert_eq!("slow_leader".parse(), Ok(ByzantineBehavior::SlowLeader));
    let error = "slow".parse::<ByzantineBehavior>().unwrap_err();
    assert!(error.contains("wrong_reply"), "{error}");
}
