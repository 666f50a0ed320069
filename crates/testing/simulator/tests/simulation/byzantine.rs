//! Byzantine replicas, twins and Byzantine banks.

use std::time::Duration;

use clap::ValueEnum;
use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::{PeerMessage, ReplicaIndex, Request};
use heronfield_simulator::{Crash, Settings};

use crate::scenario::{SECOND, Scenario, start_cluster, start_cluster_with};

#[test]
fn replace_a_faulty_leader_at_once_after_an_outage_in_which_many_views_have_failed() {
    let mut cluster = start_cluster(1);
    (2..4).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    cluster.set_behavior(5, Some(ByzantineBehavior::AccuseLeader));
    cluster.run_for(70 * SECOND);
    let leader = cluster.get_leader();
    cluster.crash_replica(5, Crash::Kill);
    cluster.set_behavior(leader, Some(ByzantineBehavior::WithholdProposals));
    (2..4).for_each(|machine| cluster.start_replica(machine));
    cluster.check_commits_resume();
    cluster.assert_no_violations();
}

#[test]
fn keep_promises_under_any_behavior_of_two_byzantine_leaders_in_a_row() {
    for (seed, &behavior) in (0..).zip(ByzantineBehavior::value_variants()) {
        let mut cluster = start_cluster(seed);
        for distance in [0, 1] {
            cluster.set_behavior(cluster.get_follower(distance), Some(behavior));
        }
        cluster.check_commits_resume();
        cluster.restart_replicas([cluster.get_follower(6)], Crash::PowerLoss);
        cluster.run_for(SECOND);
        cluster.verify_promises();
    }
}

#[test]
fn replace_a_slow_or_censoring_leader() {
    for behavior in [ByzantineBehavior::SlowLeader, ByzantineBehavior::Censor] {
        let mut cluster = start_cluster(1);
        let leader = cluster.get_leader();
        cluster.set_behavior(leader, Some(behavior));
        let is_replaced = cluster.run_until(2 * SECOND, |cluster| cluster.get_leader() != leader);
        assert!(is_replaced, "{behavior:?}");
        cluster.verify_promises();
    }
}

/// Followers store such requests on their MACs. Afterwards nobody holds the valid signatures, yet the
/// blocks must be replayed from the WAL, and fetched by a replica that missed them.
#[test]
fn keep_requests_whose_stored_signatures_are_invalid() {
    let mut cluster = start_cluster(1);
    let (view, leader) = (cluster.get_view(), cluster.get_leader());
    let absent = cluster.get_follower(4);
    cluster.set_behavior(leader, Some(ByzantineBehavior::InvalidRequestSignatures));
    let (messages, answered_count) = (cluster.record_messages(), cluster.count_answered_calls());
    cluster.run_for(SECOND);
    cluster.crash_replica(absent, Crash::Kill);
    cluster.run_for(SECOND / 2);
    let is_direct = |request: &Request| request.get_header().route.is_direct();
    let relay_count = messages.borrow().iter()
        .filter(|(_, _, message)| matches!(message, PeerMessage::InlineRequests(inline) if inline.requests.iter().any(is_direct)))
        .count();
    assert!(relay_count > 100 && cluster.count_answered_calls() > answered_count + 100);
    assert_eq!(cluster.get_view(), view);
    cluster.crash_replica(leader, Crash::PowerLoss);
    let others = cluster.list_machines().filter(|&machine| machine != leader);
    cluster.restart_replicas(others, Crash::PowerLoss);
    cluster.verify_promises();
}

#[test]
fn answer_banks_when_the_leader_hides_proposals_and_two_replicas_send_no_replies() {
    let mut cluster = start_cluster(1);
    for distance in [0, 6] {
        cluster.set_behavior(
            cluster.get_follower(distance),
            Some(ByzantineBehavior::HideProposals),
        );
    }
    let victims = [1, 2].map(|distance| cluster.get_follower(distance));
    cluster.run_for(2 * SECOND);
    let height = cluster.require_status(cluster.get_follower(3)).height;
    cluster.wait_until(|cluster| {
        victims
            .iter()
            .all(|&machine| cluster.require_status(machine).executed_height >= height)
    });
    cluster.verify_promises();
}

#[test]
fn keep_promises_when_two_leaders_have_twins() {
    for seed in 0..4 {
        let mut settings = Settings::new(7);
        settings.twins = vec![ReplicaIndex(1), ReplicaIndex(2)];
        let mut cluster = start_cluster_with(settings, seed);
        for _ in 0..10 {
            cluster.reassign_twins();
            cluster.run_for(Duration::from_millis(200));
        }
        cluster.verify_promises();
    }
}

#[test]
fn keep_the_view_despite_a_byzantine_bank() {
    let mut settings = Settings::new(7);
    settings.has_byzantine_bank = true;
    let mut cluster = start_cluster_with(settings, 1);
    let view = cluster.get_view();
    cluster.run_for(15 * SECOND);
    cluster.verify_promises();
    assert_eq!(cluster.get_view(), view);
    assert!(cluster.count_path("lane_requests") > 0);
}

#[test]
fn refuse_a_new_leader_that_drops_a_block_which_one_replica_has_committed() {
    for seed in 0..4 {
        let mut cluster = start_cluster(seed);
        let (byzantine_replica, witness) = (cluster.get_follower(1), cluster.get_follower(3));
        cluster.set_behavior(byzantine_replica, Some(ByzantineBehavior::RevertChain));
        cluster.run_for(SECOND / 2);
        cluster.drop_messages(move |sender, receiver, message| match message {
            PeerMessage::Commit(_) | PeerMessage::FastVote(_) => receiver != witness,
            _ => sender == witness,
        });
        cluster.wait_until(|cluster| cluster.get_leader() == byzantine_replica);
        cluster.run_for(SECOND / 4);
        cluster.set_message_filter(None);
        cluster.verify_promises();
    }
}

/// Two followers vote for three blocks of another chain, and then get a block of the first chain,
/// whose highest certificate is below those votes.
#[test]
fn change_branch_only_to_a_certificate_as_high_as_the_last_vote() {
    let mut settings = Settings::new(7);
    settings.consensus.window_block_count = 16;
    let mut cluster = start_cluster_with(settings, 1);
    let leader = cluster.get_leader();
    let victims = [1, 2].map(|distance| cluster.get_follower(distance));
    cluster.set_behavior(leader, Some(ByzantineBehavior::AlternateChains));
    let fork_height = (cluster.require_status(leader).voted_height.0 + 1).next_multiple_of(8);
    cluster.drop_messages(move |_, receiver, message| {
        !victims.contains(&receiver)
            && matches!(message, PeerMessage::Proposal(proposal) if proposal.block.height.0 >= fork_height)
    });
    cluster.wait_until(|cluster| cluster.require_status(leader).voted_height.0 > fork_height + 3);
    cluster.run_for(SECOND / 10);
    assert_eq!(
        cluster.require_status(victims[0]).voted_height.0,
        fork_height + 2
    );
    cluster.set_message_filter(None);
    cluster.verify_promises();
}

#[test]
fn execute_everywhere_although_two_byzantine_replicas_evict_their_commit_votes() {
    let mut cluster = start_cluster(1);
    for distance in [0, 1] {
        cluster.set_behavior(
            cluster.get_follower(distance),
            Some(ByzantineBehavior::EvictCommitVotes),
        );
    }
    let [included, excluded] = [2, 3].map(|distance| cluster.get_follower(distance));
    for _ in 0..10 {
        let height = cluster.require_status(included).height;
        cluster.run_for(SECOND);
        let executed_height = cluster.require_status(excluded).executed_height;
        assert!(
            executed_height > height,
            "executed_height={executed_height}, height={height}"
        );
    }
    cluster.verify_promises();
}
