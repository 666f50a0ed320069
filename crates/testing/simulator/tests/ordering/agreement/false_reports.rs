//! A faulty leader and a faulty follower report fast votes for blocks that no honest replica has seen.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::view_start::*;
use heronfield_protocol::*;
use heronfield_simulator::{LinkConditions, Settings};

use crate::agreement::false_ancestors::{build_child_header, deliver_message, wait_for_block};
use crate::cluster::{Cluster, build_settings};
use crate::leader_monitor::byzantine_monitoring::{build_load_settings, start_load};
use crate::{ALL, SECOND, assert_max_latency, get_follower};

/// Two honest reports arrive this late, so the first five include both faulty ones.
const REPORT_DELAY: Duration = Duration::from_millis(150);
const MAX_TIMESTAMP_STEP: Duration = Duration::from_millis(125);
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, Debug, PartialEq)]
enum ReportedChain {
    Valid,
    /// The longest chain, with the largest timestamp steps that fast votes allow.
    MaxTimestampSteps,
    ForgedRequest,
    WrongEpoch,
    RepeatedTimestamp,
    ExcessiveTimestampStep,
    FutureTimestamp,
    PastCalendarTime,
    DecreasingCalendarTime,
    ExcessiveCalendarStep,
    OlderRules,
    MissingBodies,
    Unserved,
}

const INVALID_HEADERS: [ReportedChain; 8] = [
    ReportedChain::DecreasingCalendarTime,
    ReportedChain::ExcessiveCalendarStep,
    ReportedChain::OlderRules,
    ReportedChain::ExcessiveTimestampStep,
    ReportedChain::WrongEpoch,
    ReportedChain::RepeatedTimestamp,
    ReportedChain::FutureTimestamp,
    ReportedChain::PastCalendarTime,
];

/// Returns a report of fast votes by `signer` for `chain`, which extends the certified `parent`.
pub fn forge_report(
    cluster: &mut Cluster,
    signer: usize,
    parent: &Block,
    chain: &[Block],
) -> ReportMessage {
    let (leader, simulation) = (cluster.get_leader(), &mut cluster.simulation);
    let (high_block, last_block) = (parent.get_ref(), chain.last().unwrap().get_ref());
    let statement = ViewReport {
        view: parent.view,
        high_block,
        last_digest: last_block.digest,
    };
    let chain_report = ChainReport {
        report: simulation.sign_statement(signer, statement),
        chain: FastChain {
            contents_digests: chain.iter().map(Block::get_contents_digest).collect(),
            leader_signature: Some(
                simulation
                    .sign_statement(leader, Prepare(last_block))
                    .signature,
            ),
        },
    };
    let votes = (0..5).map(|voter| simulation.sign_statement(voter, Prepare(high_block)));
    ReportMessage {
        chain_report,
        high_certificate: Certificate {
            statement: Prepare(high_block),
            signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
        },
    }
}

/// Returns the blocks above `parent`, and the only request of the first. The others are empty.
fn build_chain(
    cluster: &mut Cluster,
    parent: &Block,
    kind: ReportedChain,
) -> (Vec<Block>, Request) {
    let mut header = build_child_header(parent);
    let default_lifetime = std::mem::replace(&mut cluster.request_lifetime, SECOND);
    match kind {
        ReportedChain::WrongEpoch => header.epoch.0 += 1,
        ReportedChain::RepeatedTimestamp => header.timestamp = parent.timestamp,
        ReportedChain::ExcessiveTimestampStep => {
            header.timestamp = header.timestamp.saturating_add(MAX_TIMESTAMP_STEP)
        }
        ReportedChain::FutureTimestamp => {
            header.timestamp = parent.timestamp.saturating_add(DAY);
            header.calendar_time = header.timestamp;
            cluster.request_lifetime += DAY;
        }
        ReportedChain::PastCalendarTime => {
            header.calendar_time = parent.calendar_time.saturating_sub(30 * SECOND)
        }
        ReportedChain::DecreasingCalendarTime => header.calendar_time.0 -= 1,
        ReportedChain::ExcessiveCalendarStep => {
            header.calendar_time = header.calendar_time.saturating_add(2 * MAX_TIMESTAMP_STEP)
        }
        ReportedChain::OlderRules => header.rules = RulesVersion::V2,
        _ => {}
    }
    let mut request = cluster
        .build_request(2, 1, 100, Route::BROADCAST)
        .into_request();
    cluster.request_lifetime = default_lifetime;
    if kind == ReportedChain::ForgedRequest {
        let (cluster_id, key) = (ClusterId::default(), SigningKey::from_seed([1; 32]));
        request = Request::build_signed(*request.get_header(), &[], cluster_id, &key).unwrap();
    }
    header.request_digests = vec![request.get_digest()];
    let mut chain = vec![Block::new(header)];
    while kind == ReportedChain::MaxTimestampSteps && chain.len() < MAX_FAST_CHAIN_LENGTH {
        let parent = chain.last().unwrap();
        chain.push(Block::new(BlockHeader {
            timestamp: parent.timestamp.saturating_add(MAX_TIMESTAMP_STEP),
            request_digests: Vec::new(),
            ..build_child_header(parent)
        }));
    }
    chain
        .iter()
        .for_each(|block| cluster.simulation.record_block(block));
    (chain, request)
}

/// Returns the response to `fetch` if that names a block of `chain`.
fn serve_fetch(
    fetch: &PeerMessage,
    chain: &[Block],
    request: &Request,
    kind: ReportedChain,
) -> Option<PeerMessage> {
    let (PeerMessage::GetReportedBlock(digest)
    | PeerMessage::GetBlocks { digest, .. }
    | PeerMessage::GetBodies {
        block_digest: digest,
        ..
    }) = *fetch
    else {
        return None;
    };
    let index = chain
        .iter()
        .position(|block| block.get_digest() == digest)?;
    let has_body = index == 0 && kind != ReportedChain::MissingBodies;
    let requests = Vec::from_iter(has_body.then(|| request.clone()));
    (kind != ReportedChain::Unserved).then(|| match fetch {
        PeerMessage::GetReportedBlock(_) => PeerMessage::ReportedBlock {
            block: chain[index].clone(),
            requests,
        },
        PeerMessage::GetBlocks { .. } => PeerMessage::Blocks {
            digest,
            blocks: chain[..=index].iter().rev().cloned().collect(),
        },
        _ => PeerMessage::Bodies {
            block_digest: digest,
            requests,
        },
    })
}

/// Returns the first proposal of the next view, which extends `parent` as five `reports` require.
fn build_first_proposal(
    cluster: &mut Cluster,
    parent: &Block,
    reports: &mut [ReportMessage],
) -> PeerMessage {
    let view = parent.view.get_next();
    let block = Block::new(BlockHeader {
        view,
        request_digests: Vec::new(),
        ..build_child_header(parent)
    });
    cluster.simulation.record_block(&block);
    reports.sort_by_key(|message| message.chain_report.report.signer);
    let start = ViewStart {
        view,
        reports: Vec::from_iter(reports.iter().map(|message| message.chain_report.clone())),
        high_certificate: reports[0].high_certificate.clone(),
    };
    assert_eq!(
        start.verify_signatures(cluster.simulation.get_committee()),
        Ok(())
    );
    PeerMessage::Proposal(Box::new(Proposal {
        block,
        view_proof: None,
        view_start: Some(start),
    }))
}

/// Ends the view with two false reports, after which both faulty replicas cast no vote. Asserts that the
/// first honest leader commits, and returns whether the reported request is executed.
fn run_false_reports(kind: ReportedChain, is_new_leader_faulty: bool) -> bool {
    println!("kind={kind:?}, is_new_leader_faulty={is_new_leader_faulty}");
    let mut cluster = Cluster::start_replicas();
    let parent = wait_for_block(&mut cluster);
    let (chain, request) = build_chain(&mut cluster, &parent, kind);
    let replicas = ALL.map(|distance| get_follower(&cluster, distance));
    let (old_leader, new_leader) = (replicas[0], replicas[1]);
    let (faulty_follower, honest_leader, limit_ms) = match is_new_leader_faulty {
        true => (new_leader, replicas[2], 1300),
        false => (replicas[2], new_leader, 250),
    };
    let faulty = [old_leader, faulty_follower];
    let messages = Rc::new(RefCell::new(Vec::new()));
    let captured = Rc::clone(&messages);
    let (served_chain, served_request) = (chain.clone(), request.clone());
    cluster.set_link_filter(move |sender, receiver, message| {
        // Answering for any receiver saves the round trips until a fetch reaches a faulty replica.
        if let Some(response) = serve_fetch(message, &served_chain, &served_request, kind) {
            captured.borrow_mut().push((receiver, sender, response));
            return None;
        }
        match message {
            PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_) => {}
            _ if faulty.contains(&sender) => return None,
            PeerMessage::Report(_) if replicas[5..].contains(&sender) => return Some(REPORT_DELAY),
            PeerMessage::Report(_) if is_new_leader_faulty && receiver == new_leader => {
                captured
                    .borrow_mut()
                    .push((sender, receiver, message.clone()));
                return None;
            }
            _ => {}
        }
        Some(Duration::ZERO)
    });
    let mut reports =
        Vec::from(faulty.map(|signer| forge_report(&mut cluster, signer, &parent, &chain)));
    for (sender, report) in faulty.into_iter().zip(reports.clone()) {
        deliver_message(
            &mut cluster,
            sender,
            new_leader,
            PeerMessage::Report(Box::new(report)),
        );
    }
    let handover = cluster
        .simulation
        .sign_statement(old_leader, Suspect(parent.view));
    for receiver in ALL {
        deliver_message(
            &mut cluster,
            old_leader,
            receiver,
            PeerMessage::Suspect(handover),
        );
    }
    let submission = (cluster.submit_request(1, &ALL), cluster.time);
    for _ in 0..2000 {
        cluster.run_for(Duration::from_millis(1));
        for (sender, receiver, message) in messages.take() {
            let PeerMessage::Report(report) = message else {
                deliver_message(&mut cluster, sender, receiver, message);
                continue;
            };
            reports.push(*report);
            if reports.len() == 5 {
                let proposal =
                    build_first_proposal(&mut cluster, chain.last().unwrap(), &mut reports);
                // The followers first enter the view.
                cluster.run_for(Duration::from_millis(20));
                for follower in ALL {
                    deliver_message(&mut cluster, new_leader, follower, proposal.clone());
                }
            }
        }
    }
    assert_max_latency(&cluster.list_latencies(&[submission]), limit_ms);
    assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 42);
    assert_eq!(cluster.get_leader(), honest_leader);
    cluster.commit_times.contains_key(&request.get_digest())
}

#[track_caller]
fn assert_execution(kind: ReportedChain, expected: bool) {
    for is_new_leader_faulty in [false, true] {
        let is_executed = run_false_reports(kind, is_new_leader_faulty);
        assert!(
            is_executed == expected,
            "kind={kind:?}, is_executed={is_executed}"
        );
    }
}

/// Shows that the other tests' reports are used, and that only their defects prevent the execution.
#[test]
fn execute_valid_block_that_only_faulty_replicas_report() {
    assert_execution(ReportedChain::Valid, true);
}

/// An honest leader takes other reports, and the followers of a faulty one wait for their clocks.
#[test]
fn execute_no_reported_chain_from_the_future() {
    assert_execution(ReportedChain::MaxTimestampSteps, false);
}

/// With f = 1 the old leader's report alone keeps a chain. One honest report arrives after the chain's blocks.
#[test]
fn keep_block_time_although_the_leader_of_four_reports_a_chain_from_the_future() {
    let mut simulation = start_load(build_load_settings(4), 200.0);
    let (leader, late_follower) = (simulation.get_leader(), simulation.get_follower(3));
    let conditions = LinkConditions {
        extra_delay: REPORT_DELAY,
        ..LinkConditions::default()
    };
    simulation.set_link_conditions(|sender, _| sender == late_follower, conditions);
    simulation.set_behavior(leader, Some(ByzantineBehavior::FutureReports));
    let start = simulation.take_snapshot();
    for _ in 0..30 {
        simulation.run_for(SECOND / 10);
        let offset_us = simulation.get_block_time_offset_us().unwrap();
        assert!(
            offset_us < 500_000,
            "block time is ahead: offset_us={offset_us}"
        );
    }
    let report = simulation.measure_load(&(start..simulation.take_snapshot()));
    assert!(
        report.view_changes == 1 && report.max_commit_gap_ms < 1_200.0,
        "{report}"
    );
}

/// Four replicas start a day ahead, certify one block and commit none. The leader casts fast votes for later blocks,
/// which it alone holds. After the correction, one replica stays down, so the next view must keep those.
#[test]
fn keep_reported_blocks_above_a_certified_one_after_the_clocks_have_stepped_back() {
    let mut cluster = Cluster::start_with_settings(Settings {
        replica_count: 4,
        ..build_settings(64)
    });
    cluster.run_for(2 * SECOND);
    (0..4).for_each(|index| cluster.cut_power(index));
    let first_height = Rc::new(Cell::new(None));
    let captured = Rc::clone(&first_height);
    cluster.set_link_filter(move |_, _, message| {
        let is_sent = match message {
            PeerMessage::Commit(_) | PeerMessage::FastVote(_) => false,
            PeerMessage::Proposal(proposal) => {
                captured.set(captured.get().or(Some(proposal.block.height)));
                captured.get() == Some(proposal.block.height)
            }
            _ => true,
        };
        is_sent.then_some(Duration::ZERO)
    });
    cluster.wall_offset = DAY;
    cluster.run_for(SECOND);
    (0..4).for_each(|index| cluster.start_replica(index));
    while first_height.get().is_none() {
        cluster.run_for(SECOND / 100);
    }
    cluster.run_for(SECOND / 3);
    let leader = cluster.get_leader();
    let voted_height = cluster.get_status(leader).voted_height;
    assert!(Some(voted_height) > first_height.get());
    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.wall_offset = Duration::ZERO;
    cluster.set_link_filter(move |_, _, message| {
        // A commit of the certified block would raise the slew limit too.
        let is_old = |block: &BlockRef| block.view.0 % 4 == leader as u64;
        (!matches!(message, PeerMessage::Commit(vote) if is_old(&vote.statement.0)))
            .then_some(Duration::ZERO)
    });
    cluster.run_for(SECOND);
    (0..3).for_each(|distance| cluster.start_replica((leader + distance) % 4));
    cluster.run_for(4 * SECOND);
    assert!(
        cluster.get_status(leader).height > voted_height,
        "the reported blocks wait for ever"
    );
}

#[test]
fn execute_no_reported_block_with_a_forged_request() {
    assert_execution(ReportedChain::ForgedRequest, false);
}

#[test]
fn execute_no_reported_block_with_an_invalid_header() {
    for kind in INVALID_HEADERS {
        assert_execution(kind, false);
    }
}

#[test]
fn start_view_without_reports_whose_blocks_are_unavailable() {
    assert_execution(ReportedChain::MissingBodies, false);
    assert_execution(ReportedChain::Unserved, false);
}
