//! Power loss at every disk operation, and on every machine at once.

use std::time::Duration;

use heronfield_protocol::status::Phase;
use heronfield_simulator::{Crash, Settings, Simulation};
use heronfield_state::StateCounter;

use crate::scenario::{SECOND, Scenario, start_cluster, start_cluster_with};

/// Returns settings under which every kind of file is written within half a second.
fn get_busy_settings() -> Settings {
    let mut settings = Settings::new(4);
    settings.accounts_per_bank = 3;
    settings.max_calls_per_submission = 30;
    settings.max_link_delay = Duration::from_millis(1);
    settings.parameters.retention_bytes = 4 << 10;
    settings.parameters.segment_record_count = 16;
    settings.removal_delay = Duration::from_millis(50);
    settings.has_archive = true;
    settings
}

/// The seed is fixed, so run `k` repeats run `k - 1` and goes one operation further.
#[test]
fn survive_power_loss_at_every_operation_of_votes_checkpoints_images_and_expiry() {
    let paths = [
        "wal_truncation",
        StateCounter::ImageWritten.get_name(),
        StateCounter::SegmentExpired.get_name(),
    ];
    for operation_count in 0.. {
        let mut cluster = start_cluster_with(get_busy_settings(), 1);
        let machine = cluster.get_leader();
        cluster.schedule_crash(machine, operation_count, Crash::PowerLoss);
        cluster.wait_until(|cluster| !cluster.is_running(machine));
        // Each of the four machines has then taken each path about twice.
        let has_covered_all_paths = paths.iter().all(|path| cluster.count_path(path) >= 8);
        match operation_count % 2 {
            0 => cluster.start_replica(machine),
            _ => cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss),
        }
        cluster.verify_promises();
        if has_covered_all_paths {
            break;
        }
    }
}

#[test]
fn survive_power_loss_at_every_operation_of_a_state_transfer() {
    let has_caught_up = |cluster: &Simulation| {
        let status = cluster.get_status(0);
        status.is_some_and(|status| matches!(status.progress.phase, Phase::Fenced | Phase::Ready))
    };
    for operation_count in 0.. {
        let mut cluster = start_cluster_with(get_busy_settings(), 2);
        cluster.wait_for_path(StateCounter::SegmentExpired.get_name(), 1);
        cluster.wipe_disk(0);
        cluster.schedule_crash(0, operation_count, Crash::PowerLoss);
        cluster.start_replica(0);
        cluster.wait_until(|cluster| !cluster.is_running(0) || has_caught_up(cluster));
        if cluster.is_running(0) {
            assert!(cluster.count_path(StateCounter::ImageFetched.get_name()) > 0);
            break;
        }
        cluster.start_replica(0);
        cluster.wait_until(has_caught_up);
        cluster.check_history();
        cluster.assert_no_violations();
    }
}

#[test]
fn keep_saved_transfers_when_all_lose_power_and_five_return() {
    for seed in 0..7 {
        let mut cluster = start_cluster(seed);
        cluster.run_for(SECOND);
        let answered_count = cluster.count_answered_calls();
        cluster.wait_until(|cluster| cluster.count_answered_calls() > answered_count);
        cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
        // Power fails again during recovery.
        cluster.run_for(Duration::from_millis(1 << seed));
        for machine in cluster.list_machines() {
            cluster.crash_replica(machine, Crash::PowerLoss);
        }
        for offset in 0..5 {
            cluster.start_replica((seed as usize + offset) % 7);
        }
        cluster.verify_promises();
    }
}

/// The stored states lag the stable checkpoint by more blocks than the tail normally keeps.
#[test]
fn rebuild_the_stable_checkpoint_from_the_wal_when_all_restart() {
    for seed in 0..4 {
        let mut settings = Settings::new(4);
        settings.consensus.tail_bytes = 1;
        settings.parameters.checkpoint_block_count = 1;
        let mut cluster = start_cluster_with(settings, seed);
        cluster.wait_for_path("checkpoint_vote", 60);
        cluster.restart_replicas(cluster.list_machines(), Crash::PowerLoss);
        cluster.check_commits_resume();
        cluster.check_history();
        cluster.assert_no_violations();
    }
}

#[test]
fn recover_from_a_crash_loop_during_start_up() {
    let mut cluster = start_cluster(1);
    for operation_count in 0..60 {
        cluster.crash_replica(0, Crash::PowerLoss);
        cluster.schedule_crash(0, operation_count, Crash::PowerLoss);
        cluster.start_replica(0);
        cluster.wait_until(|cluster| !cluster.is_running(0));
    }
    cluster.start_replica(0);
    cluster.verify_promises();
    assert_eq!(cluster.count_path("loss_reported_by_wal"), 0);
}

#[test]
fn exit_at_a_failed_sync_or_full_disk_and_recover_after_power_loss() {
    let mut cluster = start_cluster(1);
    for round in 0..40 {
        match round % 4 {
            0 => cluster.fill_disk(0, 100 * round),
            _ => cluster.fail_next_sync(0),
        }
        cluster.wait_until(|cluster| !cluster.is_running(0));
        cluster.start_replica(0);
        cluster.run_for(Duration::from_millis(5));
        cluster.restart_replicas([0], Crash::PowerLoss);
        cluster.wait_until(|cluster| cluster.is_ready(0));
    }
    assert_eq!(cluster.count_path("exit_on_disk_error"), 40);
    assert_eq!(cluster.count_path("loss_reported_by_wal"), 0);
    cluster.verify_promises();
}
