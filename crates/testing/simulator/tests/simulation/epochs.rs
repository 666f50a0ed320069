//! Changes of the replicas under faults.

use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{Epoch, PeerMessage, ReplicaIndex, SigningKey};
use heronfield_simulator::command::Summary;
use heronfield_simulator::{Crash, NodeId, Profile, Settings, Simulation};

use crate::scenario::{SECOND, Scenario, start_cluster_with};

const SEED_COUNT: u64 = 120;

/// The settlement workload adds keys with the seeds 0 to 7, which a new replica could not use.
fn build_key(seed: u8) -> SigningKey {
    SigningKey::from_seed([0xA0 + seed; 32])
}

/// Gives the index of `machine` to a new operator.
#[track_caller]
fn replace_replica(cluster: &mut Simulation, machine: NodeId, key: SigningKey) {
    let epoch = cluster.get_newest_committee().get_epoch();
    cluster.propose_replacement(machine, &key);
    cluster.wait_until(|cluster| cluster.get_newest_committee().get_epoch() > epoch);
    cluster.start_successor(machine, key, false);
    cluster.wait_until(|cluster| cluster.is_ready(machine));
}

#[test]
fn keep_promises_across_epochs() {
    let summary = Summary::run_seeds(Profile::Epochs, 0, SEED_COUNT, || {});
    assert!(summary.failed_seeds.is_empty(), "{summary}");
    for path in ["replica_joined", "key_rotation"] {
        assert!(
            summary.coverage.get_count(path) > SEED_COUNT / 4,
            "{summary}"
        );
    }
}

/// The replaced replica is dead, so the next epoch needs the state of the three others.
#[test]
fn survive_power_loss_of_all_replicas_at_every_operation_of_an_epoch_change() {
    for operation_count in 0.. {
        let mut settings = Settings::new(4);
        settings.max_link_delay = Duration::from_millis(1);
        let mut cluster = start_cluster_with(settings, 1);
        cluster.crash_replica(3, Crash::Kill);
        cluster.check_commits_resume();
        cluster.propose_replacement(3, &build_key(1));
        (0..3)
            .for_each(|machine| cluster.schedule_crash(machine, operation_count, Crash::PowerLoss));
        let has_stopped = |cluster: &Simulation| (0..3).any(|machine| !cluster.is_running(machine));
        cluster.wait_until(has_stopped);
        let has_covered_all_steps = (0..3).all(|machine| {
            let checkpoint = cluster
                .get_status(machine)
                .and_then(|status| status.stable_checkpoint);
            checkpoint.is_none_or(|checkpoint| checkpoint.number > Epoch(1).get_start_height().0)
        });
        cluster.restart_replicas(0..3, Crash::PowerLoss);
        cluster.end_faults();
        cluster.crash_replica(3, Crash::Kill);
        cluster.wait_until(|cluster| cluster.get_newest_committee().get_epoch() == Epoch(1));
        cluster.check_commits_resume();
        cluster.start_successor(3, build_key(1), false);
        cluster.verify_promises();
        if has_covered_all_steps {
            break;
        }
    }
}

#[test]
fn catch_up_after_all_peers_have_been_replaced() {
    let mut cluster = start_cluster_with(Settings::new(7), 1);
    cluster.crash_replica(0, Crash::Kill);
    for machine in 1..7 {
        replace_replica(&mut cluster, machine, build_key(machine as u8));
    }
    cluster.start_replica(0);
    cluster.verify_promises();
    assert_eq!(cluster.get_epoch(0), Epoch(6));
}

#[test]
fn enter_no_epoch_on_a_proof_without_a_quorum() {
    let [mut donor, mut cluster] = [(); 2].map(|()| start_cluster_with(Settings::new(4), 1));
    replace_replica(&mut donor, 3, build_key(1));
    let mut proof = donor
        .get_newest_committee()
        .get_opening_proof()
        .unwrap()
        .clone();
    proof.certificate.signatures.pop();
    for machine in 0..3 {
        let message = PeerMessage::EpochProof(Box::new(proof.clone()));
        cluster.schedule_input(
            Duration::ZERO,
            machine,
            OrderingInput::Peer {
                sender: ReplicaIndex(3),
                message,
            },
        );
    }
    cluster.run_for(SECOND);
    cluster.verify_promises();
    assert_eq!(cluster.get_newest_committee().get_epoch(), Epoch(0));
}
