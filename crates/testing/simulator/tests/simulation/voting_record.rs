//! Crashes around a vote, and lost or rolled-back voting records.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::PeerMessage;
use heronfield_simulator::{Crash, Damage, DiskArea, NodeId, Simulation};

use crate::scenario::{SECOND, Scenario, start_cluster};

#[test]
fn sign_no_conflicting_proposal_after_power_loss_just_after_a_vote() {
    for vote_count in 1..=12 {
        let mut cluster = start_cluster(vote_count);
        let leader = cluster.get_leader();
        cluster.set_behavior(leader, Some(ByzantineBehavior::Equivocate));
        cluster.wait_for_path("prepare_vote", vote_count);
        let followers = cluster.list_machines().filter(|&machine| machine != leader);
        cluster.restart_replicas(followers, Crash::PowerLoss);
        cluster.verify_promises();
    }
}

#[test]
fn give_up_the_view_when_the_leader_restarts_after_one_peer_has_its_proposal() {
    restart_leader_at_path("proposal", Crash::Kill);
}

#[test]
fn give_up_the_view_when_the_leader_loses_power_before_it_has_synced_its_proposal() {
    restart_leader_at_path("unsigned_proposal", Crash::PowerLoss);
}

/// Restarts a leader that only one peer hears, and checks that it proposes no more in that view.
fn restart_leader_at_path(path: &'static str, crash: Crash) {
    let mut cluster = start_cluster(1);
    let (leader, peer, view) = (
        cluster.get_leader(),
        cluster.get_follower(3),
        cluster.get_view(),
    );
    cluster.drop_messages(move |sender, receiver, _| sender == leader && receiver != peer);
    cluster.wait_for_path(path, 1);
    cluster.restart_replicas([leader], crash);
    let messages = cluster.record_messages();
    cluster.verify_promises();
    assert!(!messages.borrow().iter().any(|(_, _, message)| {
        matches!(message, PeerMessage::Proposal(proposal) if proposal.block.view == view)
    }));
}

#[test]
fn sign_no_vote_for_a_certificate_that_arrives_after_the_timeout() {
    for crash in [None, Some(Crash::PowerLoss)] {
        let mut cluster = start_cluster(1);
        let (leader, follower) = (cluster.get_leader(), cluster.get_follower(3));
        // The follower hears only the leader, so it times out before it sees any prepare quorum.
        for sender in cluster.list_machines().filter(|&sender| sender != leader) {
            cluster.cut_direction(sender, follower);
        }
        cluster.wait_for_path("proposal", 2);
        cluster.stop_replica(leader);
        cluster.wait_for_path("timeout_on_handover", 7);
        if let Some(crash) = crash {
            cluster.restart_replicas([follower], crash);
        }
        cluster.end_faults();
        cluster.wait_until(|cluster| cluster.get_leader() != leader);
        cluster.verify_promises();
    }
}

#[test]
fn repeat_recorded_votes_after_three_replicas_crash_between_voting_and_committing() {
    let mut cluster = start_cluster(1);
    cluster.drop_messages(|_, _, message| {
        matches!(message, PeerMessage::Commit(_) | PeerMessage::FastVote(_))
    });
    cluster.wait_for_path("commit_vote", 7);
    cluster.restart_replicas(
        [3, 4, 5].map(|distance| cluster.get_follower(distance)),
        Crash::PowerLoss,
    );
    cluster.set_message_filter(None);
    cluster.verify_promises();
    assert!(cluster.count_path("vote_repeated_after_restart") >= 3);
}

/// Restarts `machine` and checks that it signs no vote or timeout in the current view.
pub fn verify_replica_is_fenced(cluster: &mut Simulation, machine: NodeId) {
    let view = cluster.get_view();
    let messages = cluster.record_messages();
    cluster.start_replica(machine);
    cluster.wait_until(|cluster| cluster.is_ready(machine));
    assert!(cluster.require_status(machine).view > view);
    cluster.verify_promises();
    for (_, _, message) in messages.borrow().iter().filter(|entry| entry.0 == machine) {
        let signed_view = match message {
            PeerMessage::Prepare(vote) => vote.statement.0.view,
            PeerMessage::Commit(vote) => vote.statement.0.view,
            PeerMessage::FastVote(vote) => vote.statement.0.view,
            PeerMessage::Report(message) => message.chain_report.report.statement.view,
            PeerMessage::Timeout(message) => message.timeout.statement.view,
            _ => continue,
        };
        assert!(signed_view > view, "{message:?}");
    }
}

#[test]
fn sign_only_in_later_views_after_a_wipe_or_rollback_although_a_peer_understates() {
    for is_wiped in [true, false] {
        let mut cluster = start_cluster(1);
        let machine = cluster.get_follower(3);
        cluster.set_behavior(
            cluster.get_follower(4),
            Some(ByzantineBehavior::UnderstateHandshake),
        );
        cluster.save_disk(machine);
        cluster.stop_replica(cluster.get_leader());
        cluster.run_for(SECOND);
        match is_wiped {
            true => cluster.wipe_disk(machine),
            false => cluster.restore_disk(machine),
        }
        cluster.start_replica(cluster.get_follower(6));
        verify_replica_is_fenced(&mut cluster, machine);
    }
}

#[test]
fn detect_a_rollback_from_votes_that_peers_stored_before_they_all_restarted() {
    let mut cluster = start_cluster(1);
    let machine = cluster.get_follower(3);
    cluster.save_disk(machine);
    cluster.run_for(2 * SECOND);
    cluster.restore_disk(machine);
    let peers = cluster.list_machines().filter(|&peer| peer != machine);
    cluster.restart_replicas(peers, Crash::PowerLoss);
    verify_replica_is_fenced(&mut cluster, machine);
    assert_eq!(cluster.count_path("loss_reported_by_peer"), 1);
}

#[test]
fn fence_a_view_that_only_the_wiped_replica_had_entered() {
    let mut cluster = start_cluster(1);
    let (leader, machine) = (cluster.get_leader(), cluster.get_follower(1));
    let is_view_change = |message: &PeerMessage| {
        matches!(message, PeerMessage::Timeout(_) | PeerMessage::NewView(_))
    };
    cluster.drop_messages(move |sender, receiver, message| {
        sender == machine || (receiver != machine && is_view_change(message))
    });
    cluster.stop_replica(leader);
    cluster.wait_until(|cluster| cluster.get_leader() == machine);
    cluster.wipe_disk(machine);
    cluster.drop_messages(move |_, _, message| is_view_change(message));
    cluster.start_replica(machine);
    cluster.run_for(SECOND);
    cluster.end_faults();
    cluster.verify_promises();
}

#[test]
fn rejoin_after_damage_to_the_wal_of_two_replicas() {
    for (seed, damage) in (0..).zip([
        Damage::FlipBit,
        Damage::Truncate,
        Damage::Remove,
        Damage::FailRead,
    ]) {
        let mut cluster = start_cluster(seed);
        cluster.run_for(Duration::from_millis(300));
        for machine in [cluster.get_leader(), cluster.get_follower(1)] {
            cluster.damage_file(machine, DiskArea::Wal, damage);
            cluster.start_replica(machine);
        }
        cluster.verify_promises();
        // A flipped bit may lie in free space.
        assert!(damage == Damage::FlipBit || cluster.count_path("loss_reported_by_wal") == 2);
    }
}

#[test]
fn stop_safely_when_more_than_f_records_are_lost() {
    let mut cluster = start_cluster(1);
    (0..3).for_each(|machine| cluster.wipe_disk(machine));
    (0..3).for_each(|machine| cluster.start_replica(machine));
    cluster.run_for(SECOND);
    let answered_count = cluster.count_answered_calls();
    cluster.run_for(10 * SECOND);
    cluster.assert_no_violations();
    assert_eq!(cluster.count_answered_calls(), answered_count);
    assert!(
        cluster
            .require_status(0)
            .alarms
            .contains_key("voting_record_lost")
    );
}
