//! View changes, partitions and restarts, after which commits must resume within 5 s.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::time::Duration;

use heronfield_protocol::PeerMessage;
use heronfield_simulator::{Crash, Settings};

use crate::scenario::{SECOND, Scenario, start_cluster, start_cluster_with};

#[test]
fn count_own_stored_timeouts_when_the_last_five_replicas_restart() {
    let mut cluster = start_cluster(1);
    let survivors = [2, 3, 4, 5, 6].map(|distance| cluster.get_follower(distance));
    cluster.drop_messages(|_, _, message| matches!(message, PeerMessage::Timeout(_)));
    for machine in [cluster.get_follower(1), cluster.get_leader()] {
        cluster.crash_replica(machine, Crash::Kill);
    }
    cluster.wait_for_path("timeout_on_suspects", 5);
    cluster.restart_replicas(survivors, Crash::PowerLoss);
    cluster.set_message_filter(None);
    cluster.verify_promises();
}

#[test]
fn resume_in_the_latest_view_after_views_that_ended_only_by_timeouts() {
    let mut cluster = start_cluster(1);
    let first_view = cluster.get_view();
    cluster.drop_messages(|_, _, message| matches!(message, PeerMessage::Proposal(_)));
    cluster.wait_until(|cluster| cluster.get_view().0 >= first_view.0 + 5);
    cluster.run_for(Duration::from_millis(100));
    let view = cluster.get_view();
    cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
    assert!(
        cluster
            .list_machines()
            .all(|machine| cluster.require_status(machine).view == view)
    );
    cluster.set_message_filter(None);
    cluster.verify_promises();
}

#[test]
fn change_view_although_three_replicas_miss_the_first_copy_of_each_message() {
    let mut cluster = start_cluster(1);
    let receivers = [1, 2, 3].map(|distance| cluster.get_follower(distance));
    let mut dropped = std::collections::HashSet::new();
    cluster.drop_messages(move |sender, receiver, message| {
        matches!(
            message,
            PeerMessage::Suspect(_) | PeerMessage::Timeout(_) | PeerMessage::NewView(_)
        ) && receivers.contains(&receiver)
            && dropped.insert((sender, receiver, discriminant(message)))
    });
    cluster.crash_replica(cluster.get_leader(), Crash::Kill);
    cluster.verify_promises();
}

#[test]
fn bound_the_message_rate_during_a_long_loss_of_quorum() {
    let mut cluster = start_cluster(1);
    (0..3).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    let messages = cluster.record_messages();
    let counts = [(); 10].map(|()| {
        cluster.run_for(10 * SECOND);
        messages.take().len()
    });
    assert!(
        counts.iter().all(|&count| count <= counts[0] * 11 / 10),
        "{counts:?}"
    );
    cluster.start_replica(0);
    cluster.verify_promises();
}

#[test]
fn resume_commits_after_any_two_replicas_crash_or_are_cut_off() {
    let pairs = (0..7).flat_map(|first| (0..first).map(move |second| [first, second]));
    for (seed, pair) in (0..).zip(pairs) {
        let mut cluster = start_cluster(seed);
        cluster.crash_replica(pair[0], Crash::PowerLoss);
        cluster.isolate_machine(pair[1]);
        cluster.check_commits_resume();
        cluster.end_faults();
        cluster.verify_promises();
    }
}

#[test]
fn answer_no_stale_read_after_a_paused_leader_resumes() {
    for pause in [Duration::from_millis(800), 3 * SECOND] {
        let mut cluster = start_cluster(1);
        let leader = cluster.get_leader();
        cluster.wait_for_path("proposal", 3);
        cluster.pause_replica(leader, pause);
        cluster.run_for(pause);
        assert_ne!(cluster.get_leader(), leader);
        cluster.resume_replica(leader);
        cluster.verify_promises();
    }
}

#[test]
fn resume_commits_after_a_partition_without_a_quorum() {
    for duration in [30 * SECOND, 300 * SECOND] {
        let mut cluster = start_cluster_with(Settings::new(4), 1);
        cluster.partition_machines(&[0, 1]);
        cluster.run_for(duration);
        cluster.end_faults();
        cluster.verify_promises();
    }
}

#[test]
fn rely_on_a_replica_that_restarted_behind_a_one_way_cut() {
    let mut cluster = start_cluster(1);
    for receiver in cluster.list_machines() {
        cluster.cut_direction(0, receiver);
    }
    cluster.run_for(SECOND / 2);
    cluster.restart_replicas([0], Crash::PowerLoss);
    cluster.run_for(2 * SECOND);
    cluster.end_faults();
    (1..3).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    cluster.verify_promises();
}

#[test]
fn resume_commits_when_a_third_replica_restarts_while_two_are_down() {
    let mut cluster = start_cluster(1);
    (2..4).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    for machine in [1, 4, 5] {
        cluster.run_for(SECOND);
        cluster.restart_replicas([machine], Crash::PowerLoss);
        cluster.check_commits_resume();
    }
    cluster.verify_promises();
}

#[test]
fn restart_every_leader_in_turn_without_a_suspicion_timeout() {
    let mut cluster = start_cluster(1);
    let suspicion_count = cluster.count_path("timeout_on_suspects");
    let mut restarted_machines = BTreeSet::new();
    for _ in cluster.list_machines() {
        let leader = cluster.get_leader();
        cluster.stop_replica(leader);
        cluster.wait_until(|cluster| !cluster.is_running(leader));
        cluster.start_replica(leader);
        cluster.check_replicas_recover();
        restarted_machines.insert(leader);
    }
    assert_eq!(restarted_machines.len(), 7);
    assert_eq!(cluster.count_path("timeout_on_suspects"), suspicion_count);
    cluster.verify_promises();
}

#[test]
fn resume_commits_when_two_clocks_are_an_hour_wrong() {
    for offset_us in [3_600_000_000, -3_600_000_000] {
        let mut cluster = start_cluster(1);
        for distance in [0, 1] {
            cluster.set_clock_offset(cluster.get_follower(distance), offset_us);
        }
        cluster.check_commits_resume();
        cluster.check_history();
        cluster.assert_no_violations();
    }
}

/// The run-ahead bound counts bytes, not syncs. A replica that has lost its record signs no checkpoint from before
/// the reset, so ordering waits until it has synced every segment since the stable one.
#[test]
fn resume_within_5_s_after_a_view_reset_with_hundreds_of_uncertified_segments() {
    let mut settings = Settings {
        call_interval: SECOND / 20,
        max_calls_per_submission: 40,
        ..Settings::new(4)
    };
    settings.parameters.segment_record_count = 4;
    settings.parameters.checkpoint_operation_count = 128;
    settings.parameters.checkpoint_block_count = 64;
    settings.consensus.min_block_interval_us = 20_000;
    let mut cluster = start_cluster_with(settings, 1);
    cluster.drop_messages(|_, _, message| matches!(message, PeerMessage::Checkpoint(_)));
    cluster.run_for(5 * SECOND);
    cluster.set_message_filter(None);
    (0..4).for_each(|machine| cluster.crash_replica(machine, Crash::Kill));
    assert!(cluster.reset_view(&[0, 1], &[0, 1, 2, 3]).is_some());
    (0..2).for_each(|machine| cluster.set_sync_latency(machine, SECOND / 20));
    (0..4).for_each(|machine| cluster.start_replica(machine));
    cluster.wait_until(|cluster| (0..4).all(|machine| cluster.is_ready(machine)));
    cluster.check_commits_resume();
    cluster.assert_no_violations();
}

/// Refills an erased replica whose syncs take up to 200 ms, while the banks add about 160 records a second.
fn refill_slow_disk(segment_record_count: u64) {
    let mut settings = Settings {
        call_interval: SECOND / 4,
        max_calls_per_submission: 26,
        has_settlement_bank: false,
        ..Settings::new(4)
    };
    settings.parameters.segment_record_count = segment_record_count;
    settings.parameters.checkpoint_operation_count = 4096;
    settings.consensus.tail_bytes = 128 << 10;
    let mut cluster = start_cluster_with(settings, 1);
    cluster.run_for(2 * SECOND);
    let follower = cluster.get_follower(0);
    cluster.crash_replica(follower, Crash::Kill);
    cluster.wipe_disk(follower);
    cluster.run_for(10 * SECOND);
    cluster.set_sync_latency(follower, SECOND / 5);
    cluster.start_replica(follower);
    cluster.check_replicas_recover();
    cluster.assert_no_violations();
}

#[test]
fn refill_a_disk_that_syncs_faster_than_segments_are_sealed() {
    refill_slow_disk(1024);
}

/// Ordering does not wait for a replica outside the quorum.
#[test]
fn refill_a_disk_that_syncs_more_slowly_than_segments_are_sealed() {
    refill_slow_disk(4);
}

/// Refills an erased replica whose peers have archived 15 s of records and details, over round trips of up to 200 ms.
fn refill_archived_details(segment_record_count: u64) {
    let mut settings = Settings {
        call_interval: SECOND / 4,
        max_calls_per_submission: 40,
        has_settlement_bank: false,
        has_details: true,
        has_archive: true,
        max_link_delay: SECOND / 10,
        ..Settings::new(4)
    };
    settings.parameters.segment_record_count = segment_record_count;
    settings.parameters.retention_bytes = 4 << 10;
    let mut cluster = start_cluster_with(settings, 1);
    cluster.run_for(15 * SECOND);
    cluster.set_load_enabled(false);
    cluster.run_for(2 * SECOND);
    let follower = cluster.get_follower(0);
    cluster.crash_replica(follower, Crash::Kill);
    cluster.wipe_disk(follower);
    cluster.start_replica(follower);
    cluster.check_replicas_recover();
    cluster.check_details_complete();
    cluster.assert_no_violations();
}

#[test]
fn refill_the_details_of_a_few_archived_segments_within_40_s() {
    refill_archived_details(256);
}

#[test]
fn refill_the_details_of_hundreds_of_archived_segments_within_40_s() {
    refill_archived_details(4);
}
