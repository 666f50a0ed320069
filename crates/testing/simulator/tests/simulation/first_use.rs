//! New voters whose set-up is repeated after they have signed.

use std::ops::Range;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::status::Phase;
use heronfield_protocol::{Epoch, PeerMessage, ReplicaIndex, SigningKey};
use heronfield_simulator::{Crash, NodeId, Settings, Simulation};
use heronfield_state::StageId;

use crate::scenario::{SECOND, Scenario, start_cluster_with};

const NEW_MACHINES: [NodeId; 3] = [4, 5, 6];

fn start_small_cluster(spare_count: usize) -> Simulation {
    let mut settings = Settings::new(4);
    (settings.spare_count, settings.max_link_delay) = (spare_count, Duration::from_millis(1));
    start_cluster_with(settings, 1)
}

fn wait_for_epoch(cluster: &mut Simulation, epoch: u32) {
    cluster.wait_until(|cluster| (0..4).all(|machine| cluster.get_epoch(machine) == Epoch(epoch)));
}

fn wait_for_ready_replicas(cluster: &mut Simulation, machines: &[NodeId]) {
    cluster.wait_until(|cluster| machines.iter().all(|&machine| cluster.is_ready(machine)));
}

fn admit_observers(cluster: &mut Simulation) {
    cluster.propose_observers(NEW_MACHINES);
    wait_for_epoch(cluster, 1);
    cluster.update_spares();
    cluster.run_for(2 * SECOND);
}

/// Lets `machines` exchange nothing with the new voters but their claims.
fn hide_from_new_voters(cluster: &mut Simulation, machines: Range<NodeId>) {
    cluster.drop_messages(move |sender, receiver, message| {
        use PeerMessage::{Epoch, FirstUse, FirstUseClaim};
        [(sender, receiver), (receiver, sender)]
            .iter()
            .any(|(old, new)| machines.contains(old) && NEW_MACHINES.contains(new))
            && !matches!(message, Epoch(_) | FirstUseClaim { .. } | FirstUse(_))
    });
}

/// Replicas 2 and 3 see no vote of the new ones, and are then the only peers that answer their handshakes.
#[test]
fn stop_commits_when_three_new_voters_repeat_their_set_up() {
    for is_promotion in [false, true] {
        let mut cluster = start_small_cluster(3);
        if is_promotion {
            admit_observers(&mut cluster);
        }
        let epoch = cluster.get_newest_committee().get_epoch().get_next();
        hide_from_new_voters(&mut cluster, 2..4);
        cluster.propose_growth();
        wait_for_epoch(&mut cluster, epoch.0);
        cluster.partition_machines(&[2, 3]);
        for (old, new) in [2, 3]
            .into_iter()
            .flat_map(|old| NEW_MACHINES.map(|new| (old, new)))
        {
            cluster.heal_cuts(|sender, receiver| {
                [(old, new), (new, old)].contains(&(sender, receiver))
            });
        }
        cluster.update_spares();
        wait_for_ready_replicas(&mut cluster, &[0, 1, 4, 5, 6]);
        cluster.run_for(5 * SECOND);
        assert!(cluster.require_status(0).height > epoch.get_start_height());

        for machine in NEW_MACHINES {
            cluster.repeat_set_up(machine, 0..4);
        }
        hide_from_new_voters(&mut cluster, 0..2);
        (0..2).for_each(|machine| {
            cluster.set_stage_latency(machine, StageId::Server, 10_000 * SECOND)
        });
        NEW_MACHINES
            .into_iter()
            .for_each(|machine| cluster.start_replica(machine));
        cluster.run_for(10 * SECOND);
        cluster.assert_no_violations();
        assert!(
            NEW_MACHINES
                .iter()
                .all(|&machine| !cluster.is_ready(machine))
        );
    }
}

/// Only one peer has the leader's last proposal and vote, and it is down when the leader returns.
#[test]
fn sign_no_second_block_as_a_leader_that_has_repeated_its_set_up() {
    for keeps_disk in [false, true] {
        let (mut cluster, leader) = (start_cluster_with(Settings::new(7), 1), 3);
        let key = SigningKey::from_seed([0xA1; 32]);
        cluster.propose_replacement(leader, &key);
        wait_for_epoch(&mut cluster, 1);
        cluster.drop_messages(move |sender, receiver, message| {
            let is_vote =
                message.get_statement().is_some() || matches!(message, PeerMessage::Proposal(_));
            sender == 0 && !matches!(message, PeerMessage::Epoch(_))
                || sender == leader && receiver != 0 && is_vote
        });
        cluster.start_successor(leader, key, keeps_disk);
        wait_for_ready_replicas(&mut cluster, &[leader]);
        while cluster.get_leader() != leader {
            let (view, previous_leader) = (cluster.get_view(), cluster.get_leader());
            cluster.restart_replicas([previous_leader], Crash::Kill);
            cluster.wait_until(|cluster| {
                cluster.get_view() > view && (0..7).all(|machine| cluster.is_ready(machine))
            });
        }
        cluster.wait_for_path("proposal", 1);
        [0, leader]
            .into_iter()
            .for_each(|machine| cluster.crash_replica(machine, Crash::PowerLoss));
        cluster.repeat_set_up(leader, 1..7);
        // The view lasts until the leader could be ready.
        cluster.drop_messages(|_, _, message| matches!(message, PeerMessage::Suspect(_)));
        cluster.start_replica(leader);
        cluster.run_for(3 * SECOND);
        cluster.set_message_filter(None);
        wait_for_ready_replicas(&mut cluster, &[leader]);
        cluster.end_faults();
        cluster.verify_promises();
    }
}

#[test]
fn commit_after_promoting_three_observers_that_have_lost_their_disks() {
    let mut cluster = start_small_cluster(3);
    admit_observers(&mut cluster);
    for machine in NEW_MACHINES {
        cluster.wipe_disk(machine);
        cluster.start_replica(machine);
        cluster.run_for(2 * SECOND);
    }
    cluster.propose_growth();
    wait_for_ready_replicas(&mut cluster, &NEW_MACHINES);
    cluster.verify_promises();
}

/// Replica 3 answers with another nonce, and then stops. The lost key's handshake completes before replica 1 grants its claim.
#[test]
fn accept_a_grant_that_arrives_after_the_fence() {
    for should_restart in [false, true] {
        let (mut cluster, key) = (start_small_cluster(0), SigningKey::from_seed([0xA1; 32]));
        cluster.propose_replacement(2, &key);
        wait_for_epoch(&mut cluster, 1);
        cluster.drop_messages(|sender, _, message| match message {
            PeerMessage::FirstUse(_) => sender == 1,
            _ => matches!(message, PeerMessage::ViewChangeRequest(_)),
        });
        let message = PeerMessage::FirstUseClaim {
            epoch: Epoch(1),
            nonce: 0,
        };
        let input = OrderingInput::Peer {
            sender: ReplicaIndex(2),
            message,
        };
        cluster.schedule_input(Duration::ZERO, 3, input);
        cluster.run_for(SECOND);
        cluster.start_successor(2, key, true);
        cluster.wait_until(|cluster| cluster.require_status(2).progress.phase == Phase::Fenced);
        cluster.run_for(SECOND);
        cluster.crash_replica(3, Crash::Kill);
        cluster.restart_replicas(should_restart.then_some(2), Crash::PowerLoss);
        cluster.set_message_filter(None);
        cluster.verify_promises();
    }
}

/// The rotated replica is down during the next change, after which the quorum needs it.
#[test]
fn keep_the_record_of_a_rotated_key_through_any_change_that_the_check_allows() {
    let mut has_changed = false;
    for run_duration in (0..).map(|step| Duration::from_millis(2 * step * step)) {
        let (mut cluster, key) = (start_small_cluster(0), SigningKey::from_seed([0xA1; 32]));
        cluster.propose_replacement(2, &key);
        wait_for_epoch(&mut cluster, 1);
        cluster.start_successor(2, key, true);
        cluster.run_for(run_duration);
        let was_proven = cluster.list_unproven_voters().is_empty();
        cluster.crash_replica(2, Crash::PowerLoss);
        cluster.run_for(SECOND);
        if !was_proven && cluster.list_unproven_voters() == [2] {
            assert!(run_duration < 5 * SECOND, "the change stays refused");
            continue;
        }
        cluster.propose_replacement(0, &cluster.get_consensus_key(0));
        cluster.wait_until(|cluster| {
            [0, 1, 3].map(|machine| cluster.get_epoch(machine)) == [Epoch(2); 3]
        });
        cluster.crash_replica(3, Crash::Kill);
        cluster.start_replica(2);
        cluster.run_for(SECOND);
        cluster.check_commits_resume();
        cluster.assert_no_violations();
        if std::mem::replace(&mut has_changed, true) {
            break;
        }
    }
}
