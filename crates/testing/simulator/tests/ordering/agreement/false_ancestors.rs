//! A faulty leader that proposes blocks which can never commit, and serves their ancestors.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::*;

use crate::cluster::Cluster;
use crate::{SECOND, assert_max_latency, get_follower, list_all_except};

const STEP: Duration = Duration::from_millis(1);

pub fn deliver_message(
    cluster: &mut Cluster,
    sender: usize,
    receiver: usize,
    message: PeerMessage,
) {
    let sender = ReplicaIndex(sender as u16);
    let input = OrderingInput::Peer { sender, message };
    cluster.schedule_input(Duration::ZERO, receiver, input);
}

/// Runs until the leader's next block has committed, and returns it.
pub fn wait_for_block(cluster: &mut Cluster) -> Block {
    let block = Rc::new(RefCell::new(None));
    let captured = Rc::clone(&block);
    cluster.set_link_filter(move |_, _, message| {
        if let PeerMessage::Proposal(proposal) = message {
            captured.replace(Some(proposal.block.clone()));
        }
        Some(Duration::ZERO)
    });
    while block.borrow().is_none() {
        cluster.run_for(STEP);
    }
    cluster.run_for(40 * STEP);
    block.take().unwrap()
}

pub fn build_child_header(parent: &Block) -> BlockHeader {
    let mut header = BlockHeader::clone(parent);
    header.height = parent.height.get_next();
    header.parent_digest = parent.get_digest();
    header.timestamp = Timestamp(parent.timestamp.0 + 1);
    header
}

pub fn build_proposal(header: BlockHeader) -> PeerMessage {
    PeerMessage::Proposal(Box::new(Proposal {
        block: Block::new(header),
        view_proof: None,
        view_start: None,
    }))
}

/// Returns how many headers `replica` serves for the chains that end at `digests`.
fn count_served_headers(cluster: &mut Cluster, replica: usize, digests: Vec<Digest>) -> usize {
    for &digest in &digests {
        let min_height = Height(0);
        let request = PeerMessage::GetBlocks { digest, min_height };
        deliver_message(cluster, cluster.get_leader(), replica, request);
    }
    let header_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&header_count);
    cluster.set_link_filter(move |_, _, message| {
        if let PeerMessage::Blocks { digest, blocks } = message
            && digests.contains(digest)
        {
            counter.set(counter.get() + blocks.len());
        }
        Some(Duration::ZERO)
    });
    cluster.run_for(STEP);
    header_count.get()
}

/// Each follower gets an ancestor that names the request and the next view that this follower leads.
#[test]
fn propose_request_that_an_ancestor_from_a_future_view_names() {
    let mut cluster = Cluster::start_replicas();
    let (leader, tip) = (cluster.get_leader(), wait_for_block(&mut cluster));
    cluster.set_link_filter(move |sender, _, message| {
        let is_dropped = matches!(
            message,
            PeerMessage::Proposal(_) | PeerMessage::Blocks { .. }
        );
        (sender != leader || !is_dropped).then_some(Duration::ZERO)
    });
    let request_digest = cluster.submit_request(1, &list_all_except(leader));
    let submission = (request_digest, cluster.time);
    cluster.run_for(20 * STEP);
    for _ in 0..300 {
        for distance in 1..7 {
            let ancestor = Block::new(BlockHeader {
                view: View(tip.view.0 + distance as u64),
                request_digests: vec![request_digest],
                ..build_child_header(&tip)
            });
            let proposal = build_proposal(BlockHeader {
                view: tip.view,
                ..build_child_header(&ancestor)
            });
            let (digest, blocks) = (ancestor.get_digest(), vec![ancestor]);
            let follower = get_follower(&cluster, distance);
            for message in [proposal, PeerMessage::Blocks { digest, blocks }] {
                deliver_message(&mut cluster, leader, follower, message);
            }
        }
        cluster.run_for(STEP);
    }
    cluster.run_for(10 * SECOND);
    assert_max_latency(&cluster.list_latencies(&[submission]), 700);
    assert_eq!(cluster.get_view(), tip.view.get_next());
}

#[test]
fn keep_one_fetched_conflicting_block_per_height() {
    let mut cluster = Cluster::start_replicas();
    let (leader, tip) = (cluster.get_leader(), wait_for_block(&mut cluster));
    let follower = get_follower(&cluster, 1);
    let mut digests = Vec::new();
    for chain_length in 40..60 {
        let first = Block::new(BlockHeader {
            parent_digest: Digest([chain_length; 32]),
            ..build_child_header(&tip)
        });
        let build_child = |parent: &Block| Some(Block::new(build_child_header(parent)));
        let chain = std::iter::successors(Some(first), build_child);
        let mut blocks = Vec::from_iter(chain.take(chain_length.into()));
        blocks.reverse();
        let proposal = build_proposal(build_child_header(&blocks[0]));
        deliver_message(&mut cluster, leader, follower, proposal);
        let digest = blocks[0].get_digest();
        cluster.run_for(STEP);
        // This saves the round trips until the fetch reaches a faulty peer.
        for peer in list_all_except(follower) {
            let blocks = blocks.clone();
            let response = PeerMessage::Blocks { digest, blocks };
            deliver_message(&mut cluster, peer, follower, response);
        }
        cluster.run_for(STEP);
        digests.push(digest);
    }
    let header_count = count_served_headers(&mut cluster, follower, digests);
    assert!(
        (1..60).contains(&header_count),
        "header_count={header_count}"
    );
}

/// A leader can get a long chain certified and keep it from committing.
#[test]
fn ignore_proposal_over_two_windows_above_the_last_commit() {
    let mut cluster = Cluster::start_with_window(32);
    let (leader, tip) = (cluster.get_leader(), wait_for_block(&mut cluster));
    let follower = get_follower(&cluster, 1);
    let header_counts = [60, 120].map(|distance| {
        let header = BlockHeader {
            height: Height(tip.height.0 + distance),
            parent_digest: Digest::default(),
            ..build_child_header(&tip)
        };
        let block = Block::new(header.clone()).get_ref();
        deliver_message(&mut cluster, leader, follower, build_proposal(header));
        for signer in list_all_except(follower) {
            let vote =
                PeerMessage::Prepare(cluster.simulation.sign_statement(signer, Prepare(block)));
            deliver_message(&mut cluster, signer, follower, vote);
        }
        count_served_headers(&mut cluster, follower, vec![block.digest])
    });
    assert_eq!(header_counts, [1, 0]);
}

fn count_view_changes(timestamp_step_us: u64) -> u64 {
    use heronfield_protocol::view_start::*;
    let mut cluster = Cluster::start_replicas();
    let (leader, tip) = (cluster.get_leader(), wait_for_block(&mut cluster));
    let [next_leader, faulty, first_late, second_late] =
        [1, 4, 5, 6].map(|distance| get_follower(&cluster, distance));
    cluster.set_link_filter(move |sender, _, message| match message {
        PeerMessage::Proposal(_) | PeerMessage::Prepare(_) if sender == leader => None,
        PeerMessage::Report(_) if sender == leader || sender == faulty => None,
        PeerMessage::Report(_) if sender == first_late || sender == second_late => Some(30 * STEP),
        _ => Some(Duration::ZERO),
    });
    let header = BlockHeader {
        timestamp: Timestamp(tip.timestamp.0 + timestamp_step_us),
        ..build_child_header(&tip)
    };
    let block = Block::new(header.clone());
    deliver_message(&mut cluster, leader, next_leader, build_proposal(header));
    let statement = Prepare(tip.get_ref());
    let signatures = Vec::from_iter((0..5).map(|signer| {
        (
            ReplicaIndex(signer as u16),
            cluster
                .simulation
                .sign_statement(signer, statement)
                .signature,
        )
    }));
    let chain = FastChain {
        contents_digests: vec![block.get_contents_digest()],
        leader_signature: Some(
            cluster
                .simulation
                .sign_statement(leader, Prepare(block.get_ref()))
                .signature,
        ),
    };
    for signer in [leader, faulty] {
        let report = cluster.simulation.sign_statement(
            signer,
            ViewReport {
                view: tip.view,
                high_block: tip.get_ref(),
                last_digest: block.get_digest(),
            },
        );
        let message = ReportMessage {
            chain_report: ChainReport {
                report,
                chain: chain.clone(),
            },
            high_certificate: Certificate {
                statement,
                signatures: signatures.clone(),
            },
        };
        deliver_message(
            &mut cluster,
            signer,
            next_leader,
            PeerMessage::Report(Box::new(message)),
        );
    }
    for _ in 0..6000 {
        deliver_message(
            &mut cluster,
            leader,
            next_leader,
            PeerMessage::ReportedBlock {
                block: block.clone(),
                requests: vec![],
            },
        );
        cluster.run_for(STEP);
    }
    cluster.get_view().0 - tip.view.0
}

#[test]
fn start_view_after_report_with_small_timestamp_step() {
    assert_eq!(count_view_changes(100_000), 1);
}

#[test]
fn start_view_after_report_with_large_timestamp_step() {
    assert_eq!(count_view_changes(400_000), 1);
}
