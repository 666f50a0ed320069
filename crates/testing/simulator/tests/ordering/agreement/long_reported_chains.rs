//! A faulty leader gives honest followers private chains of large blocks, and then stops.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus::FullBlock;
use heronfield_consensus_stage::ConsensusConfig;
use heronfield_protocol::*;
use heronfield_simulator::Settings;

use crate::SECOND;
use crate::agreement::false_ancestors::{
    build_child_header, build_proposal, deliver_message, wait_for_block,
};
use crate::agreement::false_reports::forge_report;
use crate::cluster::{Cluster, build_settings};

/// Replicas are named by their distance from the faulty leader.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    replica_count: usize,
    /// Each of these followers gets its own chain.
    chain_holders: &'static [usize],
    block_count: usize,
    /// Every block repeats one request with this payload size `repeat_count` times.
    payload_bytes: usize,
    repeat_count: usize,
    crashed_follower: Option<usize>,
    /// The time that a byte takes on each replica's link after the leader has stopped.
    byte_time: Duration,
}

const BASE: Scenario = Scenario {
    replica_count: 7,
    chain_holders: &[1, 2, 3, 4, 5, 6],
    block_count: 32,
    payload_bytes: 4_000,
    repeat_count: 500,
    crashed_follower: None,
    byte_time: Duration::ZERO,
};

/// A cluster whose leader sends only heartbeats since it has committed `parent`.
struct Trial {
    scenario: Scenario,
    cluster: Cluster,
    parent: Block,
    /// The replicas by their distance from the leader.
    replicas: Vec<usize>,
    request: VerifiedRequest,
}

impl Trial {
    fn start_cluster(scenario: Scenario) -> Self {
        let replica_count = scenario.replica_count;
        let mut cluster = Cluster::start_with_settings(Settings {
            replica_count,
            consensus: ConsensusConfig::default(),
            ..build_settings(64)
        });
        cluster.run_ahead_bytes = ConsensusConfig::default().run_ahead_bytes;
        cluster.run_for(3 * SECOND);
        let (parent, leader) = (wait_for_block(&mut cluster), cluster.get_leader());
        cluster.set_link_filter(move |sender, _, message| {
            let is_heartbeat = matches!(
                message,
                PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_)
            );
            (sender != leader || is_heartbeat).then_some(Duration::ZERO)
        });
        Self {
            scenario,
            request: cluster.build_request(1, 1, scenario.payload_bytes, Route::BROADCAST),
            cluster,
            parent,
            replicas: Vec::from_iter((leader..).take(replica_count).map(|n| n % replica_count)),
        }
    }

    /// Returns the chain of the follower at `distance`.
    fn build_chain(&mut self, distance: usize) -> Vec<FullBlock> {
        let requests = vec![(*self.request).clone(); self.scenario.repeat_count];
        let mut block = self.parent.clone();
        let build_block = |_| {
            block = Block::new(BlockHeader {
                timestamp: Timestamp(block.timestamp.0 + distance as u64),
                request_digests: requests.iter().map(Request::get_digest).collect(),
                ..build_child_header(&block)
            });
            self.cluster.simulation.record_block(&block);
            FullBlock {
                block: block.clone(),
                requests: requests.as_slice().into(),
            }
        };
        (0..self.scenario.block_count).map(build_block).collect()
    }

    /// Sends each chain as proposals with the leader's prepare votes.
    fn propose_chains(&mut self) {
        let (leader, holders) = (self.replicas[0], self.scenario.chain_holders);
        self.cluster
            .send_request(&self.request, &self.replicas[1..]);
        self.cluster.run_for(Duration::from_millis(15));
        let chains = Vec::from_iter(holders.iter().map(|&distance| self.build_chain(distance)));
        for index in 0..self.scenario.block_count {
            for (chain, &distance) in chains.iter().zip(holders) {
                let (block, cluster) = (&chain[index].block, &mut self.cluster);
                let vote = cluster
                    .simulation
                    .sign_statement(leader, Prepare(block.get_ref()));
                for message in [
                    build_proposal((**block).clone()),
                    PeerMessage::Prepare(vote),
                ] {
                    deliver_message(cluster, leader, self.replicas[distance], message);
                }
            }
            self.cluster.run_for(Duration::from_millis(1));
        }
    }

    /// Stops all replicas, stores a fast vote for every block of each chain, and starts the followers.
    /// Format version 2 allowed such votes.
    fn restart_with_stored_chains(&mut self) {
        self.replicas
            .iter()
            .for_each(|&index| self.cluster.cut_power(index));
        for &distance in self.scenario.chain_holders {
            let chain = self.build_chain(distance);
            self.cluster
                .simulation
                .store_fast_votes(self.replicas[distance], chain);
        }
        self.replicas[1..]
            .iter()
            .for_each(|&index| self.cluster.start_replica(index));
    }

    /// Stops the leader, and asserts that a block commits within `limit`.
    #[track_caller]
    fn assert_commits_resume(mut self, limit: Duration) {
        let (scenario, cluster) = (self.scenario, &mut self.cluster);
        for distance in [0].into_iter().chain(scenario.crashed_follower) {
            cluster.cut_power(self.replicas[distance]);
        }
        cluster.uplink_byte_time = scenario.byte_time;
        let (stopped_at, first_view) = (cluster.time, cluster.get_view());
        let has_committed = |cluster: &Cluster| {
            cluster
                .list_running()
                .into_iter()
                .any(|index| cluster.get_status(index).height > self.parent.height)
        };
        while !has_committed(cluster) && cluster.time < stopped_at + limit {
            cluster.run_for(SECOND / 20);
        }
        let (gap, view_count) = (
            cluster.time - stopped_at,
            cluster.get_view().0 - first_view.0,
        );
        println!("{scenario:?}: gap={gap:?}, view_count={view_count}");
        assert!(has_committed(cluster), "no commit within limit={limit:?}");
    }
}

#[track_caller]
fn run_proposed_chains(scenario: Scenario) {
    let mut trial = Trial::start_cluster(scenario);
    trial.propose_chains();
    trial.assert_commits_resume(SECOND);
}

#[track_caller]
fn run_stored_chains(scenario: Scenario, limit: Duration) {
    let mut trial = Trial::start_cluster(scenario);
    trial.restart_with_stored_chains();
    trial.assert_commits_resume(limit);
}

#[test]
fn resume_after_private_chains_of_any_block_size() {
    for repeat_count in [1, 7, 230, 500] {
        run_proposed_chains(Scenario {
            repeat_count,
            ..BASE
        });
    }
}

#[test]
fn resume_after_private_chains_on_links_of_100_mbit() {
    run_proposed_chains(Scenario {
        repeat_count: 50,
        byte_time: Duration::from_nanos(80),
        ..BASE
    });
}

#[test]
fn resume_after_private_chains_at_four_replicas() {
    run_proposed_chains(Scenario {
        replica_count: 4,
        chain_holders: &[1, 2, 3],
        ..BASE
    });
}

#[test]
fn resume_after_private_chains_and_a_crash() {
    for chain_holders in [&[6][..], &[5, 6]] {
        run_proposed_chains(Scenario {
            chain_holders,
            crashed_follower: Some(1),
            ..BASE
        });
    }
}

#[test]
fn resume_after_private_chains_of_one_small_request() {
    run_proposed_chains(Scenario {
        block_count: 16,
        payload_bytes: 100,
        repeat_count: 8_192,
        ..BASE
    });
}

#[test]
fn resume_from_stored_fast_votes_for_32_full_blocks() {
    run_stored_chains(BASE, 5 * SECOND);
}

/// Two replicas stay down, so a view needs every report.
#[test]
fn resume_with_five_replicas_from_stored_chains_above_the_limit() {
    for (chain_holders, crashed_follower, delay_ms) in [
        (&[1, 2, 3, 4, 5][..], 6, 140),
        (&[2, 3, 4, 5, 6], 1, 65),
        (&[4], 2, 140),
    ] {
        let mut trial = Trial::start_cluster(Scenario {
            chain_holders,
            block_count: 4,
            repeat_count: 100,
            crashed_follower: Some(crashed_follower),
            ..BASE
        });
        trial.restart_with_stored_chains();
        trial
            .cluster
            .set_link_filter(move |_, _, _| Some(Duration::from_millis(delay_ms)));
        trial.assert_commits_resume(5 * SECOND);
    }
}

/// The new leader needs 5 chains of 16 MB, which take over 6 s.
#[test]
fn lengthen_views_until_the_leader_has_fetched_the_stored_chains() {
    let scenario = Scenario {
        block_count: 8,
        byte_time: Duration::from_nanos(80),
        ..BASE
    };
    run_stored_chains(scenario, 30 * SECOND);
}

/// Has the leader and one follower report `chain` to the next leader, and serve it to that one.
/// Runs for 300 ms, and returns the number of served blocks.
fn report_private_chain(trial: &mut Trial, chain: &[FullBlock]) -> usize {
    let replicas = trial.replicas.clone();
    let (faulty, new_leader) = ([replicas[0], replicas[2]], replicas[1]);
    let fetches = Rc::new(RefCell::new(Vec::new()));
    let (captured, cluster) = (Rc::clone(&fetches), &mut trial.cluster);
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::GetReportedBlock(digest) => {
            captured.borrow_mut().push((receiver, *digest));
            None
        }
        PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_) => Some(Duration::ZERO),
        _ if faulty.contains(&sender) => None,
        PeerMessage::Report(_) if replicas[5..].contains(&sender) => Some(SECOND / 10),
        _ => Some(Duration::ZERO),
    });
    let blocks = Vec::from_iter(chain.iter().map(|full| full.block.clone()));
    for sender in faulty {
        let report = forge_report(cluster, sender, &trial.parent, &blocks);
        deliver_message(
            cluster,
            sender,
            new_leader,
            PeerMessage::Report(report.into()),
        );
    }
    let handover = cluster
        .simulation
        .sign_statement(faulty[0], Suspect(trial.parent.view));
    for &receiver in &trial.replicas {
        deliver_message(cluster, faulty[0], receiver, PeerMessage::Suspect(handover));
    }
    let mut served_count = 0;
    for _ in 0..300 {
        cluster.run_for(Duration::from_millis(1));
        for (sender, digest) in fetches.take() {
            let full = chain
                .iter()
                .find(|full| full.block.get_digest() == digest)
                .unwrap();
            let (block, requests) = (full.block.clone(), full.requests.to_vec());
            let message = PeerMessage::ReportedBlock { block, requests };
            deliver_message(cluster, sender, new_leader, message);
            served_count += 1;
        }
    }
    served_count
}

/// Two faulty replicas report a chain of 64 MB, and serve it only to the new leader. Their reports are
/// among its first five.
#[test]
fn start_view_without_reports_that_exceed_the_fast_chain_limit() {
    let mut trial = Trial::start_cluster(BASE);
    let chain = trial.build_chain(1);
    let served_count = report_private_chain(&mut trial, &chain);
    let (cluster, new_leader) = (&trial.cluster, trial.replicas[1]);
    assert!(served_count >= chain.len(), "served_count={served_count}");
    assert!(cluster.get_status(new_leader).height > trial.parent.height);
    assert!(
        !cluster
            .commit_times
            .contains_key(&trial.request.get_digest())
    );
}

#[test]
fn keep_block_time_although_two_faulty_replicas_report_a_chain_from_the_future() {
    let mut trial = Trial::start_cluster(BASE);
    let mut block = trial.parent.clone();
    let chain = Vec::from_iter((1..=30).map(|number| {
        let requests = Vec::from_iter((number == 30).then(|| (*trial.request).clone()));
        block = Block::new(BlockHeader {
            timestamp: block.timestamp.saturating_add(SECOND / 10),
            request_digests: requests.iter().map(Request::get_digest).collect(),
            ..build_child_header(&block)
        });
        trial.cluster.simulation.record_block(&block);
        FullBlock {
            block: block.clone(),
            requests: requests.as_slice().into(),
        }
    }));
    report_private_chain(&mut trial, &chain);
    trial
        .cluster
        .set_link_filter(|_, _, _| Some(Duration::ZERO));
    trial.cluster.run_for(SECOND);
    let has_committed = (trial.cluster.commit_times).contains_key(&trial.request.get_digest());
    assert!(
        !has_committed,
        "block time is ahead: a block of 3 s later has committed after 1.3 s"
    );
}
