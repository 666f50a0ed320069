//! Blocks that commit by fast votes. Replicas are named by their distance from the old leader.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::view_start::StartBlocks;
use heronfield_protocol::*;

use crate::agreement::false_ancestors::{
    build_child_header, build_proposal, deliver_message, wait_for_block,
};
use crate::agreement::false_reports::forge_report;
use crate::agreement::view_reset::complete_reset;
use crate::cluster::Cluster;
use crate::{ALL, SECOND, assert_max_latency, get_follower};

const OLD_LEADER: usize = 0;
/// The next leader, which never receives the committed block as a proposal.
const NON_VOTER: usize = 1;
/// The only replica that receives fast votes. No peer receives its messages.
const WITNESS: usize = 5;
/// Its reports arrive after all others.
const LATE_REPORTER: usize = 6;
const REPORT_DELAY: Duration = Duration::from_millis(150);

#[test]
fn commit_in_three_message_delays_unless_two_replicas_are_down() {
    for (down_count, expected_ms) in [(0, 30), (1, 30), (2, 40)] {
        let mut cluster = Cluster::start_replicas();
        let view = cluster.get_view();
        for distance in 3..3 + down_count {
            cluster.cut_power(get_follower(&cluster, distance));
        }
        for latency in cluster.run_load(SECOND, &ALL) {
            assert!(
                (expected_ms..=expected_ms + 2).contains(&latency.as_millis()),
                "down_count={down_count}, latency={latency:?}"
            );
        }
        assert_eq!(cluster.get_view(), view);
    }
}

#[test]
fn commit_nothing_on_five_fast_votes() {
    let mut cluster = Cluster::start_replicas();
    wait_for_block(&mut cluster);
    let [leader, non_voters @ ..] = [0, 1, 2].map(|distance| get_follower(&cluster, distance));
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Prepare(_) if sender != leader || non_voters.contains(&receiver) => None,
        _ => Some(Duration::ZERO),
    });
    let digest = cluster.submit_request(1, &ALL);
    cluster.run_for(SECOND / 5);
    assert!(
        !cluster.commit_times.contains_key(&digest),
        "five fast votes have committed a block"
    );
}

/// A cluster in which only [`WITNESS`] has committed `block`, and no replica holds its prepare certificate.
struct FastCommit {
    cluster: Cluster,
    /// The replica index at each distance.
    replicas: [usize; 7],
    parent: Block,
    block: Block,
    proposals: Rc<RefCell<Vec<Proposal>>>,
}

impl FastCommit {
    /// Commits the block. The next `failed_view_count` leaders receive no reports.
    fn commit_at_witness(failed_view_count: u64) -> Self {
        let mut cluster = Cluster::start_replicas();
        let parent = wait_for_block(&mut cluster);
        let (view, height) = (parent.view, parent.height.get_next());
        let replicas = ALL.map(|distance| get_follower(&cluster, distance));
        let proposals = Rc::<RefCell<Vec<Proposal>>>::default();
        let captured = Rc::clone(&proposals);
        cluster.set_link_filter(move |sender, receiver, message| {
            let is_hidden = |block: BlockRef| {
                block.view == view
                    && (sender != replicas[OLD_LEADER]
                        || receiver == replicas[NON_VOTER]
                        || block.height > height)
            };
            match message {
                _ if sender == replicas[WITNESS] => None,
                PeerMessage::Proposal(proposal) => {
                    captured.borrow_mut().push((**proposal).clone());
                    (!is_hidden(proposal.block.get_ref())).then_some(Duration::ZERO)
                }
                PeerMessage::Prepare(vote) if is_hidden(vote.statement.0) => None,
                PeerMessage::FastVote(_) if receiver != replicas[WITNESS] => None,
                PeerMessage::Report(message)
                    if message.chain_report.report.statement.view.0
                        < view.0 + failed_view_count =>
                {
                    None
                }
                PeerMessage::Report(_) if sender == replicas[LATE_REPORTER] => Some(REPORT_DELAY),
                _ => Some(Duration::ZERO),
            }
        });
        let mut voters = replicas.to_vec();
        voters.remove(NON_VOTER);
        let digest = cluster.submit_request(1, &voters);
        cluster.run_for(Duration::from_millis(35));
        assert!(cluster.commit_times.contains_key(&digest));
        for (distance, index) in replicas.into_iter().enumerate() {
            assert_eq!(
                cluster.get_status(index).height == height,
                distance == WITNESS
            );
        }
        let block = proposals.take().remove(0).block;
        assert_eq!(block.request_digests, [digest]);
        Self {
            cluster,
            replicas,
            parent,
            block,
            proposals,
        }
    }

    fn understate_reports(&mut self, distances: &[usize]) {
        for &distance in distances {
            self.cluster.simulation.set_behavior(
                self.replicas[distance],
                Some(ByzantineBehavior::UnderstateReports),
            );
        }
    }

    /// Makes the old leader sign a longer branch, for which [`NON_VOTER`] casts fast votes.
    fn propose_conflicting_chain(&mut self) -> [Block; 2] {
        let first = Block::new(build_child_header(&self.parent));
        let chain = [first.clone(), Block::new(build_child_header(&first))];
        let (leader, receiver) = (self.replicas[OLD_LEADER], self.replicas[NON_VOTER]);
        for block in &chain {
            self.cluster.simulation.record_block(block);
            let vote = self
                .cluster
                .simulation
                .sign_statement(leader, Prepare(block.get_ref()));
            for message in [
                build_proposal((**block).clone()),
                PeerMessage::Prepare(vote),
            ] {
                deliver_message(&mut self.cluster, leader, receiver, message);
            }
        }
        self.cluster.run_for(Duration::from_millis(1));
        chain
    }

    /// Asserts that the next view extends the block with reports in which exactly `supporters` support
    /// it, and that all replicas then execute further blocks.
    #[track_caller]
    fn assert_block_is_kept(mut self, supporters: &[usize]) -> StartBlocks {
        let (cluster, block) = (&mut self.cluster, self.block.get_ref());
        let deadline = cluster.time + 10 * SECOND;
        let proposal = loop {
            assert!(cluster.time < deadline, "no view has started");
            cluster.run_for(SECOND / 100);
            let mut proposals = self.proposals.take().into_iter();
            if let Some(proposal) = proposals.find(|proposal| proposal.block.view > block.view) {
                break proposal;
            }
        };
        assert!(
            proposal.block.is_child_of(&block),
            "the view does not extend a block committed earlier"
        );
        let start = proposal.view_start.unwrap();
        for (distance, index) in self.replicas.into_iter().enumerate() {
            let is_supporter = start.reports.iter().any(|report| {
                usize::from(report.report.signer) == index
                    && report
                        .list_supported(self.parent.get_ref())
                        .contains(&block)
            });
            assert_eq!(
                is_supporter,
                supporters.contains(&distance),
                "is_supporter differs at distance={distance}"
            );
        }
        assert_eq!(start.high_certificate.statement.0, self.parent.get_ref());
        cluster.run_for(SECOND / 4);
        let status = cluster.get_status(self.replicas[NON_VOTER]);
        assert!(
            status.executed_height > block.height && status.view == start.view,
            "{status:?}"
        );

        cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
        cluster.run_for(3 * SECOND);
        assert_max_latency(&cluster.run_load(SECOND / 5, &ALL), 32);
        for index in ALL {
            assert!(cluster.get_status(index).executed_height > status.executed_height);
        }
        start
            .derive_blocks(cluster.simulation.get_committee())
            .unwrap()
    }

    fn restart_after_power_loss(&mut self) {
        ALL.into_iter()
            .for_each(|index| self.cluster.cut_power(index));
        ALL.into_iter()
            .for_each(|index| self.cluster.start_replica(index));
    }
}

#[test]
fn keep_fast_commit_that_two_followers_report() {
    for has_power_loss in [false, true] {
        let mut scenario = FastCommit::commit_at_witness(0);
        scenario.understate_reports(&[OLD_LEADER, 2]);
        if has_power_loss {
            scenario.restart_after_power_loss();
        }
        let blocks = scenario.assert_block_is_kept(&[3, 4]);
        assert_eq!(blocks.attested, blocks.parent);
    }
}

/// The block is not attested, so the new leader needs the old leader's copy with valid signatures.
#[test]
fn keep_fast_commit_that_the_old_leader_and_one_follower_report() {
    for has_power_loss in [false, true] {
        let mut scenario = FastCommit::commit_at_witness(0);
        scenario.understate_reports(&[2, 4]);
        if has_power_loss {
            scenario.restart_after_power_loss();
        }
        let blocks = scenario.assert_block_is_kept(&[OLD_LEADER, 3]);
        assert!(blocks.attested.height < blocks.parent.height);
    }
}

/// After six failed views the old leader leads again, and holds the signed copy itself.
#[test]
fn keep_fast_commit_when_the_old_leader_starts_the_next_view() {
    let mut scenario = FastCommit::commit_at_witness(6);
    scenario.understate_reports(&[2, 4]);
    for distance in 0..6 {
        let (cluster, leader) = (&mut scenario.cluster, scenario.replicas[distance]);
        let suspect = Suspect(View(scenario.block.view.0 + distance as u64));
        let handover = cluster.simulation.sign_statement(leader, suspect);
        for receiver in ALL {
            deliver_message(cluster, leader, receiver, PeerMessage::Suspect(handover));
        }
        cluster.run_for(SECOND / 20);
    }
    scenario.assert_block_is_kept(&[OLD_LEADER, 3]);
}

/// The first five reports support each branch twice, and include the old leader's.
#[test]
fn keep_fast_commit_after_an_equivocation() {
    let mut scenario = FastCommit::commit_at_witness(0);
    let conflicting_chain = scenario.propose_conflicting_chain();
    scenario.understate_reports(&[OLD_LEADER]);
    let (faulty_follower, new_leader) = (scenario.replicas[2], scenario.replicas[NON_VOTER]);
    let cluster = &mut scenario.cluster;
    let report = forge_report(
        cluster,
        faulty_follower,
        &scenario.parent,
        &conflicting_chain,
    );
    deliver_message(
        cluster,
        faulty_follower,
        new_leader,
        PeerMessage::Report(Box::new(report)),
    );
    let mut get_delay = cluster.simulation.hooks.message_delay.take().unwrap();
    cluster.set_link_filter(move |sender, receiver, message| match message {
        PeerMessage::Report(_) if sender == faulty_follower => None,
        _ => get_delay(sender, receiver, message),
    });
    scenario.assert_block_is_kept(&[3, 4, LATE_REPORTER]);
}

/// The wiped voter enters a view above its fence, where its empty report would complete a quorum.
#[test]
fn keep_fast_commit_after_a_voter_is_wiped() {
    let mut scenario = FastCommit::commit_at_witness(2);
    scenario.understate_reports(&[OLD_LEADER, 2]);
    scenario.cluster.simulation.wipe_disk(scenario.replicas[4]);
    scenario.cluster.start_replica(scenario.replicas[4]);
    scenario.assert_block_is_kept(&[3, LATE_REPORTER]);
}

/// Tries every set of two to four intact disks without that of the witness.
#[test]
fn keep_fast_commit_in_every_lossless_view_reset() {
    let is_tested = |mask: &u8| (2..=4).contains(&mask.count_ones()) && mask >> WITNESS & 1 == 0;
    for intact_mask in (0..1 << 7).filter(is_tested) {
        let is_intact = |distance: &usize| intact_mask >> distance & 1 == 1;
        let mut scenario = FastCommit::commit_at_witness(0);
        scenario.propose_conflicting_chain();
        let cluster = &mut scenario.cluster;
        for (distance, index) in scenario.replicas.into_iter().enumerate() {
            cluster.cut_power(index);
            if !is_intact(&distance) {
                cluster.simulation.wipe_disk(index);
            }
        }
        cluster.set_link_filter(|_, _, _| Some(Duration::ZERO));
        let reports = ALL.map(|index| cluster.simulation.create_reset_report(index));
        let plan = cluster.derive_plan(&reports, None).unwrap();
        let is_kept = plan.last_block == scenario.block.get_ref();
        let supporter_count = [2, 3, 4, 6].into_iter().filter(is_intact).count();
        let context = format!(
            "intact_mask={intact_mask:#b}, is_kept={is_kept}, is_lossless={}",
            plan.is_lossless
        );
        assert!(
            is_kept || !plan.is_lossless && supporter_count < 2,
            "{context}"
        );
        assert!(plan.is_lossless || supporter_count < 3, "{context}");
        if plan.is_lossless && is_intact(&NON_VOTER) {
            complete_reset(cluster, &plan, &ALL);
        }
    }
}
