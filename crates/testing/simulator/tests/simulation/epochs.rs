//! Changes of the replicas under faults.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_consensus_stage::{ConsensusConfig, OrderingInput};
use heronfield_protocol::{Epoch, PeerMessage, ReplicaIndex, SigningKey};
use heronfield_simulator::command::Summary;
use heronfield_simulator::{Crash, NodeId, Profile, Settings, Simulation, run_seed};

use crate::scenario::{SECOND, Scenario, start_cluster_with};
use crate::voting_record::verify_replica_is_fenced;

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
    for path in ["replica_joined", "key_rotation", "claim_repeated"] {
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

/// Proposes that replica 3 gets `key` or keeps its own, and cuts all power `delay` later. Without a `delay`, it does so
/// once replicas 0 and 1 have entered the next epoch, of whose proof the others learn nothing.
fn interrupt_change(key: Option<SigningKey>, delay: Option<Duration>) -> Simulation {
    let mut settings = Settings::new(4);
    (settings.max_link_delay, settings.jitter) =
        (Duration::from_millis(4), Duration::from_millis(4));
    let mut cluster = start_cluster_with(settings, 1);
    cluster.check_commits_resume();
    let key = key.unwrap_or_else(|| cluster.get_consensus_key(3));
    cluster.propose_replacement(3, &key);
    if let Some(delay) = delay {
        cluster.run_for(delay);
    } else {
        cluster.set_message_filter(Some(Box::new(|_, receiver, message| {
            use PeerMessage::{Checkpoint, Epoch, EpochProof, Heartbeat};
            receiver < 2
                || !matches!(
                    message,
                    Checkpoint(_) | Heartbeat(_) | Epoch(_) | EpochProof(_)
                )
        })));
        cluster.wait_until(|cluster| (0..2).all(|machine| cluster.get_epoch(machine) == Epoch(1)));
        cluster.set_message_filter(None);
    }
    (0..4).for_each(|machine| cluster.crash_replica(machine, Crash::PowerLoss));
    cluster
}

#[test]
fn reset_the_view_at_every_moment_of_an_epoch_change() {
    // The epoch of each reset, whether a block had sealed the state, and whether the next epoch had begun.
    let mut cases = BTreeSet::new();
    let delays = (0..100)
        .step_by(4)
        .map(|delay_ms| Some(Duration::from_millis(delay_ms)));
    for delay in delays.chain([None]) {
        let mut cluster = interrupt_change(None, delay);
        let (is_sealed, has_begun) = (
            cluster.has_sealed_block(),
            cluster.get_newest_committee().get_epoch() == Epoch(1),
        );
        let epoch = cluster.reset_view(&[0, 1], &[0, 1, 2, 3]);
        cases.extend(epoch.map(|epoch| (epoch.0, is_sealed, has_begun)));
        cluster.end_faults();
        cluster.wait_until(|cluster| (0..4).all(|machine| cluster.get_epoch(machine) == Epoch(1)));
        cluster.verify_promises();
    }
    let expected = [
        (0, false, false),
        (0, true, false),
        (0, true, true),
        (1, true, true),
    ];
    assert!(cases.is_superset(&expected.into()), "cases={cases:?}");
}

/// The two lost replicas and the joiner are a quorum of the next epoch, unless replica 3 stays.
#[test]
fn call_no_reset_lossless_whose_intact_records_include_a_leaving_replica() {
    for key in [None, Some(build_key(1))] {
        let is_staying = key.is_none();
        let mut cluster = interrupt_change(key, None);
        [0, 1]
            .into_iter()
            .for_each(|machine| cluster.erase_machine(machine));
        let plan = cluster.derive_plan(&[0, 1, 2, 3]).unwrap().unwrap();
        assert_eq!(
            (plan.intact_record_count, plan.is_lossless),
            (2, is_staying)
        );
    }
}

#[test]
fn keep_promises_across_resizes_and_observers() {
    let summary = Summary::run_seeds(Profile::Membership, 0, 24, || {});
    assert!(summary.failed_seeds.is_empty(), "{summary}");
    for path in [
        "cluster_grown",
        "cluster_shrunk",
        "observer_promoted",
        "observer_removed",
    ] {
        assert!(summary.coverage.get_count(path) > 0, "{summary}");
    }
}

/// Returns four replicas, of which replica 1 has `behavior`, and three observers that are ready.
fn start_observers(behavior: ByzantineBehavior) -> Simulation {
    let mut settings = Settings::new(4);
    settings.consensus.tail_bytes = 1 << 20;
    start_observers_with(settings, Some(behavior))
}

fn start_observers_with(mut settings: Settings, behavior: Option<ByzantineBehavior>) -> Simulation {
    (settings.spare_count, settings.max_link_delay) = (3, Duration::from_millis(1));
    let mut cluster = start_cluster_with(settings, 1);
    cluster.set_behavior(1, behavior);
    cluster.propose_observers(cluster.list_spares());
    cluster.wait_until(|cluster| cluster.get_newest_committee().get_epoch() == Epoch(1));
    cluster.update_spares();
    cluster.wait_until(|cluster| {
        cluster
            .list_spares()
            .all(|machine| cluster.get_status(machine).unwrap().is_ready)
    });
    cluster
}

#[test]
fn follow_without_a_state_transfer_while_each_checkpoint_interval_exceeds_the_recent_block_bytes() {
    let mut settings = Settings::new(4);
    settings.parameters.checkpoint_operation_count = 4096;
    settings.parameters.checkpoint_block_count = 64;
    // The voters' limit is 4,000 bytes and the observers' 8,000, but 64 empty blocks take 16,384.
    settings.consensus.tail_bytes = 500;
    let mut cluster = start_observers_with(settings, None);
    let transfer_count = cluster.count_path("state_synchronization");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_path("state_synchronization"), transfer_count);
    assert!(
        cluster
            .list_spares()
            .all(|machine| cluster.get_status(machine).unwrap().is_ready)
    );
    cluster.verify_promises();
}

/// Observers can use only the intervals that end at a computed root, which may be every eighth.
#[test]
fn follow_without_a_state_transfer_while_the_voters_skip_roots() {
    let mut settings = Settings::new(4);
    settings.parameters.checkpoint_operation_count = 1;
    settings.consensus.tail_bytes = ConsensusConfig::default().tail_bytes / 8;
    let mut cluster = start_observers_with(settings, None);
    let paths = ["state_synchronization", "checkpoint_skipped"];
    let [transfer_count, skipped_count] = paths.map(|path| cluster.count_path(path));
    cluster.set_total_rate(1_000.0, 0.0);
    cluster.run_for(2 * SECOND);
    assert!(cluster.count_path("checkpoint_skipped") > skipped_count + 1_000);
    cluster.verify_promises();
    assert_eq!(cluster.count_path("state_synchronization"), transfer_count);
}

/// The seed's observer receives three intervals in one answer, which exceeds its limit and reaches the newest certificate.
#[test]
fn transfer_no_state_as_an_observer_after_receiving_all_certified_blocks() {
    let violations = run_seed(Profile::Membership, 30_010_382).violations;
    assert!(violations.is_empty(), "{violations}");
}

/// The restarted voters have no recent blocks.
#[test]
fn transfer_the_state_as_an_observer_without_waiting_for_dead_voters() {
    let (mut cluster, observer) = (start_observers_with(Settings::new(4), None), 4);
    for machine in cluster.list_spares() {
        cluster.crash_replica(machine, Crash::Kill);
    }
    cluster.run_for(3 * SECOND);
    (2..4).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    cluster.restart_replicas(0..2, Crash::Kill);
    cluster.run_for(SECOND);
    cluster.start_replica(observer);
    let started_at = cluster.get_time();
    cluster.wait_for_path("state_synchronization", 1);
    let duration = cluster.get_time() - started_at;
    assert!(duration < 3 * SECOND / 2, "duration={duration:?}");
}

/// The ledger cannot know which voters run, so it enacts a change that is submitted without the check of the next voters.
#[test]
#[should_panic(expected = "CommitStall")]
fn keep_committing_after_a_change_that_is_submitted_after_a_voter_has_failed() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    cluster.crash_replica(2, Crash::Kill);
    cluster.propose_replacement(3, &build_key(1));
    cluster.wait_until(|cluster| cluster.get_epoch(3) == Epoch(1));
    cluster.run_for(SECOND);
    cluster.check_commits_resume();
    cluster.assert_no_violations();
}

#[test]
fn follow_and_promote_without_a_state_transfer_while_a_voter_falsifies_its_answers() {
    let mut cluster = start_observers(ByzantineBehavior::BadState);
    let get_counts = |cluster: &Simulation| {
        ["state_synchronization", "state_unavailable"]
            .map(|path| cluster.get_coverage().get_count(path))
    };
    let (counts, invalid_count) = (
        get_counts(&cluster),
        cluster.get_coverage().get_count("invalid_answer"),
    );
    cluster.run_for(10 * SECOND);
    cluster.propose_growth();
    cluster.wait_until(|cluster| {
        cluster
            .list_spares()
            .all(|machine| cluster.is_ready(machine))
    });
    assert_eq!(get_counts(&cluster), counts);
    assert!(cluster.get_coverage().get_count("invalid_answer") > invalid_count);
    cluster.verify_promises();
}

#[test]
fn survive_power_loss_of_all_replicas_throughout_a_promotion_with_a_liar() {
    for operation_count in (0..).step_by(2) {
        let mut cluster = start_observers(ByzantineBehavior::Equivocate);
        cluster.propose_growth();
        (0..7)
            .for_each(|machine| cluster.schedule_crash(machine, operation_count, Crash::PowerLoss));
        cluster.wait_until(|cluster| (0..7).any(|machine| !cluster.is_running(machine)));
        let has_covered_all_steps = (0..7).all(|machine| cluster.get_epoch(machine) == Epoch(2));
        cluster.restart_replicas(0..7, Crash::PowerLoss);
        cluster.end_faults();
        cluster.wait_until(|cluster| (0..7).all(|machine| cluster.get_epoch(machine) == Epoch(2)));
        cluster.verify_promises();
        if has_covered_all_steps {
            break;
        }
    }
}

/// Replica 2 is the first to store the sealed state and to send its proof. It then stays down, so the next epoch needs
/// the state of the replicas 0 and 1, which lose power as they enter it.
#[test]
fn store_the_sealed_state_before_entering_the_epoch_on_a_peers_proof() {
    // With some timings the state is stored anyway, while the last WAL sync of the epoch ends.
    (1..=16).for_each(lose_power_on_entry);
}

fn lose_power_on_entry(seed: u64) {
    let mut cluster = start_cluster_with(Settings::new(4), seed);
    cluster.check_commits_resume();
    cluster.drop_messages(|_, receiver, message| {
        receiver != 2
            && matches!(
                message,
                PeerMessage::Checkpoint(_) | PeerMessage::Heartbeat(_)
            )
    });
    cluster.propose_replacement(3, &build_key(1));
    let find_entrant = |cluster: &Simulation| {
        (0..2)
            .find(|&machine| cluster.is_running(machine) && cluster.get_epoch(machine) == Epoch(1))
    };
    for _ in 0..2 {
        cluster.wait_until(|cluster| find_entrant(cluster).is_some());
        cluster.crash_replica(find_entrant(&cluster).unwrap(), Crash::PowerLoss);
    }
    cluster.crash_replica(2, Crash::Kill);
    cluster.set_message_filter(None);
    (0..2).for_each(|machine| cluster.start_replica(machine));
    cluster.start_successor(3, build_key(1), false);
    cluster.wait_until(|cluster| {
        [0, 1, 3]
            .into_iter()
            .all(|machine| cluster.is_ready(machine))
    });
    cluster.end_faults();
    cluster.verify_promises();
}

#[test]
fn detect_a_rollback_of_a_disk_to_the_previous_epoch() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    cluster.check_commits_resume();
    cluster.save_disk(2);
    replace_replica(&mut cluster, 3, build_key(1));
    cluster.check_replicas_recover();
    cluster.restore_disk(2);
    cluster.start_replica(2);
    cluster.verify_promises();
    assert_eq!(cluster.get_coverage().get_count("loss_reported_by_peer"), 1);
}

/// Starts epoch 1 with the same keys, and waits until all replicas are ready in it.
fn renew_epoch(cluster: &mut Simulation) {
    cluster.propose_replacement(3, &cluster.get_consensus_key(3));
    cluster.wait_until(|cluster| {
        let has_entered =
            |machine| cluster.get_epoch(machine) == Epoch(1) && cluster.is_ready(machine);
        cluster.list_machines().all(has_entered)
    });
}

/// No peer has received its votes, so only its own record can fence it.
#[test]
fn fence_a_replica_that_has_lost_its_record_and_the_proof_of_its_epoch() {
    let (mut cluster, erased) = (start_cluster_with(Settings::new(7), 1), 6);
    cluster.drop_messages(move |sender, _, message| {
        use PeerMessage::{Checkpoint, Commit, FastVote, Prepare, Report, Suspect, Timeout};
        sender == erased
            && matches!(
                message,
                Prepare(_)
                    | Commit(_)
                    | FastVote(_)
                    | Report(_)
                    | Suspect(_)
                    | Timeout(_)
                    | Checkpoint(_)
            )
    });
    renew_epoch(&mut cluster);
    cluster.check_commits_resume();
    cluster.wipe_disk(erased);
    cluster.erase_machine(erased);
    cluster.set_message_filter(None);
    verify_replica_is_fenced(&mut cluster, erased);
}

#[test]
fn commit_in_the_next_epoch_after_more_than_f_replicas_have_lost_a_disk_in_turn() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    for machine in 0..2 {
        cluster.wipe_disk(machine);
        cluster.start_replica(machine);
        cluster.check_replicas_recover();
    }
    renew_epoch(&mut cluster);
    cluster.verify_promises();
}

/// One replica enters the epoch on a certificate of the seal's view, and the others on one of a later view.
#[test]
fn enter_one_epoch_from_certificates_of_different_views() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    cluster.check_commits_resume();
    let (leader, first, view) = (
        cluster.get_leader(),
        cluster.get_follower(2),
        cluster.get_view(),
    );
    cluster.drop_messages(move |sender, receiver, message| match message {
        PeerMessage::Checkpoint(vote) => receiver != first && vote.statement.block.view == view,
        PeerMessage::Heartbeat(_) | PeerMessage::Epoch(_) | PeerMessage::EpochProof(_) => {
            sender == first
        }
        _ => false,
    });
    cluster.propose_replacement(3, &cluster.get_consensus_key(3));
    cluster.wait_until(|cluster| cluster.get_epoch(first) == Epoch(1));
    cluster.crash_replica(first, Crash::Kill);
    assert_eq!(cluster.get_epoch(leader), Epoch(0));
    cluster.restart_replicas([leader], Crash::Kill);
    cluster.wait_until(|cluster| cluster.get_epoch(leader) == Epoch(1));
    cluster.set_message_filter(None);
    cluster.start_replica(first);
    cluster.verify_promises();
}
