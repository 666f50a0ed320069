//! Power loss at every write, sync and rename. [`Cluster`] checks that no durable checkpoint is lost.

use heronfield_ledger::HashSeed;
use heronfield_protocol::Parameters;
use heronfield_simulated_disk::DiskSnapshot;
use heronfield_state::StateCounter;

use crate::cluster::Cluster;
use crate::offline::open_state;
use crate::workload::{STATE_PATH, build_parameters};

/// Starts replica 1 from `snapshot`, and cuts its power after `operation_count` disk operations.
///
/// Returns false if `is_done` held first.
fn crash_after(
    cluster: &mut Cluster,
    snapshot: &DiskSnapshot,
    operation_count: u64,
    is_done: impl Fn(&Cluster) -> bool,
) -> bool {
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    replica.disk.restore_snapshot(snapshot);
    replica.durable_number = None;
    replica.disk.crash_after_operations(operation_count);
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].disk.has_crashed() || is_done(cluster));
    let has_crashed = cluster.replicas[1].disk.has_crashed();
    cluster.replicas[1].lose_power();
    has_crashed
}

/// Returns an idle cluster and replica 1's disk from `block_count` blocks earlier.
fn prepare_old_disk(block_count: u64) -> (Cluster, DiskSnapshot) {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(150);
    cluster.replicas[1].lose_power();
    let snapshot = cluster.replicas[1].disk.take_snapshot();
    cluster.run_blocks(block_count);
    cluster.has_load = false;
    cluster.run_blocks(10);
    (cluster, snapshot)
}

#[test]
fn reload_without_peers_after_a_power_loss_during_execution() {
    check_power_loss_during_execution(prepare_old_disk(70));
}

#[test]
fn reload_without_peers_after_a_power_loss_while_segments_are_overwritten() {
    let (mut cluster, snapshot) = prepare_old_disk(70);
    cluster.replicas[1].config.archive_directory = None;
    check_power_loss_during_execution((cluster, snapshot));
}

fn check_power_loss_during_execution((mut cluster, snapshot): (Cluster, DiskSnapshot)) {
    cluster.log_length = 1_000;
    let is_done = |cluster: &Cluster| {
        let replica = &cluster.replicas[1];
        replica.get_count(StateCounter::ImageWritten) >= 2
            && replica.get_count(StateCounter::SegmentExpired) >= 12
    };
    let mut operation_count = 0;
    while crash_after(&mut cluster, &snapshot, operation_count, is_done) {
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);
        assert_eq!(
            cluster.replicas[1].received_bytes, 0,
            "after {operation_count} operations"
        );
        operation_count += 1;
    }
    assert!(operation_count > 200, "{operation_count}");
}

#[test]
fn write_a_slow_image_under_load_after_a_kill_before_or_during_its_first_write() {
    const IMAGE_RECORD_COUNT: u64 = 1500;
    let parameters = Parameters {
        image_record_count: IMAGE_RECORD_COUNT,
        ..build_parameters()
    };
    for is_during_write in [false, true] {
        let mut cluster = Cluster::start_with(4, parameters, 0);
        cluster.log_length = 1_000;
        let replica = &mut cluster.replicas[1];
        replica.kill_process();
        // Transfers overwrite every chunk many times before it is written.
        replica.config.image_bytes_per_second = 5_000;
        replica.config.is_parallel = true;
        cluster.start_replica(1);
        cluster.run_until(|cluster| {
            let summary = *open_state(cluster, STATE_PATH, &[]).get_summary();
            match is_during_write {
                true => {
                    summary.images[0].record_count > 0
                        && summary.record_count > IMAGE_RECORD_COUNT + 100
                }
                false => summary.record_count > IMAGE_RECORD_COUNT - 100,
            }
        });
        let replica = &mut cluster.replicas[1];
        assert_eq!(replica.get_count(StateCounter::ImageWritten), 0);
        assert_eq!(
            replica.list_files(STATE_PATH, "image-").len(),
            1 + usize::from(is_during_write)
        );
        replica.kill_process();
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::ImageWritten) == 1);
        assert_eq!(cluster.replicas[1].received_bytes, 0);
        // An audit verifies both images.
        let state = open_state(&cluster, STATE_PATH, &[]);
        assert_eq!(state.get_summary().images[1].record_count, 0);
        state
            .audit_history(None, HashSeed([1; 16]), |_, _| {})
            .unwrap();
    }
}

#[test]
fn finish_a_slow_image_that_a_catch_up_has_interrupted() {
    let parameters = Parameters {
        image_record_count: 1500,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.image_bytes_per_second = 3_000;
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].list_files(STATE_PATH, "image-").len() == 2);
    cluster.run_blocks(20);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(cluster.log_length + 1);
    cluster.replicas[1].is_connected = true;
    cluster.run_until(|cluster| {
        cluster.replicas[1].get_count(StateCounter::SynchronizedInMemory) == 1
    });
    assert_eq!(cluster.replicas[1].get_count(StateCounter::ImageWritten), 0);

    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::ImageWritten) == 1);
    let state = open_state(&cluster, STATE_PATH, &[]);
    assert_eq!(state.get_summary().images[1].record_count, 0);
    state
        .audit_history(None, HashSeed([1; 16]), |_, _| {})
        .unwrap();
}

#[test]
fn finish_a_transfer_after_a_power_loss_at_any_point() {
    // Within the retention, behind it, and from nothing.
    for (block_count, is_wiped) in [(50, false), (200, false), (0, true)] {
        let (mut cluster, mut snapshot) = prepare_old_disk(block_count);
        if is_wiped {
            cluster.replicas[1].disk.wipe_contents();
            snapshot = cluster.replicas[1].disk.take_snapshot();
        }
        let is_done = |cluster: &Cluster| {
            cluster.replicas[1].durable_number == Some(cluster.stable.statement.number)
        };
        let mut operation_count = 0;
        while crash_after(&mut cluster, &snapshot, operation_count, is_done) {
            cluster.start_replica(1);
            cluster.wait_until_caught_up(1);
            operation_count += 1;
        }
        assert!(operation_count > 100, "{operation_count}");

        // The last run ended with `Loaded`, so nothing may be left to fetch.
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);
        assert_eq!(cluster.replicas[1].received_bytes, 0);
    }
}

#[test]
fn sync_the_files_of_a_killed_transfer_before_relying_on_them() {
    let (mut cluster, _) = prepare_old_disk(0);
    for operation_count in (0..400).step_by(3) {
        let replica = &mut cluster.replicas[1];
        replica.disk.wipe_contents();
        replica.durable_number = None;
        replica.disk.crash_after_operations(operation_count);
        cluster.start_replica(1);
        cluster.run_until(|cluster| {
            cluster.replicas[1].error.is_some() || cluster.replicas[1].feed.is_some()
        });
        cluster.replicas[1].kill_process();
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].feed.is_some());

        cluster.replicas[1].lose_power();
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);
        assert_eq!(
            cluster.replicas[1].received_bytes, 0,
            "after {operation_count} operations"
        );
        cluster.replicas[1].kill_process();
    }
}
