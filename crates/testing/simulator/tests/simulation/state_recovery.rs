//! Catching up, state transfer, divergence and damaged state files.

use std::time::Duration;

use heronfield_byzantine::ByzantineBehavior;
use heronfield_protocol::PeerMessage;
use heronfield_simulator::{Crash, Damage, DiskArea, Settings, Simulation};
use heronfield_state::{StageId, StateCounter};

use crate::scenario::{SECOND, Scenario, start_cluster, start_cluster_with};

fn count_state_path(cluster: &Simulation, counter: StateCounter) -> u64 {
    cluster.count_path(counter.get_name())
}

fn get_checkpoint_number(cluster: &Simulation, machine: usize) -> u64 {
    let checkpoint = cluster.require_status(machine).stable_checkpoint;
    checkpoint.map_or(0, |checkpoint| checkpoint.number)
}

#[test]
fn finish_a_transfer_despite_two_byzantine_peers_and_repeated_kills() {
    // About a hundred segments, so that the transfer outlasts the kills.
    let mut settings = Settings::new(7);
    settings.parameters.segment_record_count = 16;
    settings.parameters.retention_bytes = 192 << 10;
    let mut cluster = start_cluster_with(settings, 1);
    let machine = cluster.get_follower(6);
    let byzantine_replicas = [3, 4].map(|distance| cluster.get_follower(distance));
    cluster.crash_replica(machine, Crash::Kill);
    cluster.wait_for_path(StateCounter::SegmentExpired.get_name(), 30);
    for byzantine_replica in byzantine_replicas {
        cluster.set_behavior(byzantine_replica, Some(ByzantineBehavior::BadState));
    }
    for _ in 0..3 {
        cluster.restart_replicas([machine], Crash::Kill);
        cluster.wait_for_path(StateCounter::SegmentFetched.get_name(), 1);
        assert!(!cluster.is_ready(machine));
    }
    // The fetcher prefers fast peers, so make sure that it has to ask the Byzantine replicas.
    for honest in cluster
        .list_machines()
        .filter(|peer| !byzantine_replicas.contains(peer))
    {
        cluster.cut_direction(honest, machine);
    }
    cluster.wait_for_path(StateCounter::InvalidAnswer.get_name(), 2);
    cluster.end_faults();
    cluster.verify_promises();
}

/// Asserts that the id index has one copy of each id, apart from the files of its last steps.
fn assert_bounded_id_files(files: &[(String, u64)]) {
    /// Dropped files stay for 64 steps, and then for the removal delay.
    const RECENT_STEP_COUNT: u64 = 72;
    /// A segment has 64 records, and an id takes up to 19 bytes.
    const SEGMENT_BYTES: u64 = 64 * 19;
    let get_step = |name: &str| name[4..14].parse::<u64>().unwrap();
    let step_count = files.iter().map(|file| get_step(&file.0)).max().unwrap();
    assert!(step_count > RECENT_STEP_COUNT + 16, "{step_count}");
    let old_step_count = step_count - RECENT_STEP_COUNT;
    let count_bytes = |steps: std::ops::Range<u64>| {
        let files = files
            .iter()
            .filter(|file| steps.contains(&get_step(&file.0)));
        files.map(|file| file.1).sum::<u64>()
    };
    assert!(count_bytes(0..old_step_count) <= old_step_count * SEGMENT_BYTES);
    // A step writes each id once for each of four levels on average, and a manifest.
    assert!(count_bytes(old_step_count..u64::MAX) <= RECENT_STEP_COUNT * 6 * SEGMENT_BYTES);
}

#[test]
fn bound_peers_disks_while_a_receiver_stalls_beyond_the_retention() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    cluster.crash_replica(0, Crash::Kill);
    cluster.run_for(6 * SECOND);
    let used_space = cluster.get_used_space(2);
    cluster.start_replica(0);
    cluster.wait_for_path(StateCounter::SegmentFetched.get_name(), 1);
    cluster.pause_replica(0, 20 * SECOND);
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_used_space(2) < used_space * 3 / 2);
    assert_bounded_id_files(&cluster.list_id_files(2));
    cluster.resume_replica(0);
    cluster.verify_promises();
    assert!(count_state_path(&cluster, StateCounter::Retargeted) > 0);
}

#[test]
fn catch_up_while_hundreds_of_segments_are_sealed_per_second() {
    let mut settings = Settings::new(4);
    (settings.call_interval, settings.max_calls_per_submission) = (SECOND / 20, 40);
    settings.parameters.segment_record_count = 4;
    settings.parameters.min_retention_us = 2_000_000;
    settings.consensus.tail_bytes = 128 << 10;
    (settings.max_link_delay, settings.has_archive) = (Duration::from_millis(35), true);
    settings.has_exhaustive_checks = false;
    let mut cluster = start_cluster_with(settings, 1);
    let machine = cluster.get_follower(2);
    cluster.crash_replica(machine, Crash::Kill);
    cluster.run_for(3 * SECOND);
    cluster.start_replica(machine);
    cluster.wait_until(|cluster| cluster.is_ready(machine));
    assert!(count_state_path(&cluster, StateCounter::SegmentFetched) > 400);
    cluster.assert_no_violations();
}

#[test]
fn keep_the_view_while_slow_disks_serve_two_transfers() {
    let mut cluster = start_cluster(1);
    let (view, machines) = (
        cluster.get_view(),
        [3, 4].map(|distance| cluster.get_follower(distance)),
    );
    for machine in cluster.list_machines() {
        cluster.set_sync_latency(machine, Duration::from_millis(20));
    }
    machines
        .iter()
        .for_each(|&machine| cluster.crash_replica(machine, Crash::Kill));
    cluster.run_for(5 * SECOND);
    machines
        .iter()
        .for_each(|&machine| cluster.start_replica(machine));
    cluster.verify_promises();
    assert!(count_state_path(&cluster, StateCounter::SegmentFetched) >= 2);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn rejoin_without_state_transfer_or_view_change_when_current_or_one_block_behind() {
    let mut cluster = start_cluster(1);
    let (view, machine) = (cluster.get_view(), cluster.get_follower(3));
    cluster.set_load_enabled(false);
    for missed_block_count in [0, 1] {
        cluster.run_for(SECOND);
        cluster.crash_replica(machine, Crash::Kill);
        cluster.wait_for_path("proposal", missed_block_count);
        cluster.start_replica(machine);
        cluster.check_replicas_recover();
    }
    cluster.verify_promises();
    assert_eq!(cluster.count_path("state_synchronization"), 0);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn stop_answering_and_repair_after_divergence() {
    let mut cluster = start_cluster(1);
    cluster.diverge_state(0);
    cluster.wait_until(|cluster| !cluster.is_ready(0));
    assert!(
        cluster
            .require_status(0)
            .alarms
            .contains_key("state_diverged")
    );
    cluster.verify_promises();
    assert_eq!(count_state_path(&cluster, StateCounter::Diverged), 1);
}

/// A slow query stage still has jobs at the divergence, and a slow rebuild gives it time to run them.
#[test]
fn answer_no_queued_query_after_divergence() {
    let mut settings = Settings::new(4);
    settings.call_interval = Duration::from_millis(20);
    settings.max_calls_per_submission = 1;
    let mut cluster = start_cluster_with(settings, 1);
    let machine = cluster.get_follower(2);
    cluster.set_stage_latency(machine, StageId::Query, SECOND);
    cluster.run_for(3 * SECOND);
    cluster.set_stage_latency(machine, StageId::Query, SECOND / 20);
    cluster.set_stage_latency(machine, StageId::Recovery, SECOND);
    cluster.diverge_state(machine);
    cluster.wait_until(|cluster| !cluster.is_ready(machine));
    cluster.run_for(2 * SECOND);
    cluster.set_stage_latency(machine, StageId::Recovery, Duration::ZERO);
    cluster.verify_promises();
}

#[test]
fn certify_and_prune_nothing_when_three_replicas_diverge() {
    let mut cluster = start_cluster(1);
    // All three must alter the same block. A checkpoint between two would repair the first replicas.
    cluster.set_load_enabled(false);
    cluster.run_for(SECOND);
    (0..3).for_each(|machine| cluster.diverge_state(machine));
    cluster.set_load_enabled(true);
    cluster.run_for(2 * SECOND);
    let before = (
        get_checkpoint_number(&cluster, 6),
        cluster.count_path("wal_truncation"),
    );
    cluster.run_for(15 * SECOND);
    cluster.assert_no_violations();
    assert_eq!(
        (
            get_checkpoint_number(&cluster, 6),
            cluster.count_path("wal_truncation")
        ),
        before
    );
    assert!(
        cluster
            .require_status(6)
            .alarms
            .contains_key("checkpoint_stalled")
    );
}

/// The load goes on, so each replica alters another block, and a checkpoint lies between two of them.
#[test]
fn repair_three_replicas_that_diverge_in_turn_under_load() {
    let mut cluster = start_cluster(1);
    for machine in 0..3 {
        cluster.diverge_state(machine);
        cluster.wait_until(|cluster| !cluster.is_ready(machine));
    }
    cluster.verify_promises();
    assert_eq!(count_state_path(&cluster, StateCounter::Diverged), 3);
    let number = get_checkpoint_number(&cluster, 6);
    cluster.wait_until(|cluster| {
        (0..7).all(|machine| get_checkpoint_number(cluster, machine) > number)
    });
}

#[test]
fn keep_the_log_and_the_view_while_no_checkpoint_has_a_quorum() {
    let mut cluster = start_cluster(1);
    let view = cluster.get_view();
    // Each replica has at most three peers' votes and its own.
    cluster.drop_messages(|sender, _, message| {
        sender >= 3 && matches!(message, PeerMessage::Checkpoint(_))
    });
    cluster.run_for(SECOND);
    let truncation_count = cluster.count_path("wal_truncation");
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.count_path("wal_truncation"), truncation_count);
    cluster.set_message_filter(None);
    cluster.verify_promises();
    assert!(cluster.count_path("wal_truncation") > truncation_count);
    assert_eq!(cluster.get_view(), view);
}

#[test]
fn repair_any_damaged_state_file_while_running_or_at_start() {
    let mut cluster = start_cluster_with(Settings::new(4), 1);
    cluster.run_for(3 * SECOND);
    let damages = [Damage::FlipBit, Damage::Truncate, Damage::Remove];
    for (round, damage) in damages.into_iter().cycle().take(30).enumerate() {
        cluster.damage_file(0, DiskArea::State, damage);
        match round % 2 {
            0 => cluster.restart_replicas([0], Crash::Kill),
            _ => cluster.run_for(SECOND),
        }
        cluster.check_replicas_recover();
    }
    cluster.verify_promises();
    assert!(count_state_path(&cluster, StateCounter::Repaired) > 0);
}

/// A Byzantine replica that withholds its checkpoint votes holds certificates that nobody else has. It shows one
/// to a recovering replica and falls silent, so the cluster needs that replica in order to commit.
#[test]
fn finish_a_transfer_to_a_checkpoint_whose_certificate_only_a_byzantine_replica_held() {
    for delay_ms in (0..160).step_by(8) {
        let mut settings = Settings::new(4);
        settings.parameters.segment_record_count = 16;
        let mut cluster = start_cluster_with(settings, 1);
        let [other, byzantine_replica, machine] =
            [1, 2, 3].map(|distance| cluster.get_follower(distance));
        cluster.crash_replica(machine, Crash::Kill);
        cluster.run_for(SECOND);
        cluster.set_behavior(
            byzantine_replica,
            Some(ByzantineBehavior::WithholdCheckpoints),
        );
        cluster.drop_messages(move |sender, _, message| {
            sender == byzantine_replica
                && matches!(
                    message,
                    PeerMessage::Heartbeat(_) | PeerMessage::HandshakeResponse(_)
                )
        });
        cluster.run_for(SECOND / 2);
        cluster.start_replica(machine);
        cluster.wait_for_path("state_synchronization", 1);
        for honest in [cluster.get_leader(), other] {
            cluster.cut_direction(honest, machine);
        }
        cluster.run_for(Duration::from_millis(delay_ms));
        cluster.set_behavior(byzantine_replica, Some(ByzantineBehavior::Silent));
        cluster.end_faults();
        cluster.verify_promises();
    }
}

/// Ordering has reached the run-ahead bound, and a certificate needs the restarted replica.
#[test]
fn resume_commits_while_a_needed_replica_still_writes_its_replayed_history() {
    for seed in 1..=4 {
        let mut settings = Settings::new(4);
        settings.parameters.segment_record_count = 16;
        settings.max_calls_per_submission = 40;
        settings.consensus.run_ahead_bytes = 4 << 20;
        settings.consensus.tail_bytes = 8 << 20;
        let mut cluster = start_cluster_with(settings, seed);
        let [diverged, restarted] = [2, 3].map(|distance| cluster.get_follower(distance));
        cluster.crash_replica(restarted, Crash::Kill);
        cluster.diverge_state(diverged);
        cluster.run_for(20 * SECOND);
        cluster.set_sync_latency(restarted, Duration::from_millis(40));
        cluster.start_replica(restarted);
        cluster.check_commits_resume();
        cluster.assert_no_violations();
        cluster.set_sync_latency(restarted, Duration::ZERO);
        cluster.verify_promises();
    }
}
