//! Checkpoints, retention and restarts without any damage.

use std::path::Path;

use heronfield_pipeline::StateCommand;
use heronfield_protocol::Parameters;
use heronfield_state::{StateCounter, StateError, route_command, share_state_directory};

use crate::cluster::Cluster;
use crate::replica::{Behavior, read_synced_file};
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

#[test]
fn keep_the_state_bounded_and_archive_every_expired_segment() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].config.archive_directory = None;
    cluster.replicas[1].kill_process();
    cluster.start_replica(1);
    cluster.run_blocks(600);

    let replica = &cluster.replicas[0];
    let segments = replica.list_files(STATE_PATH, "segment-0");
    let archived = replica.list_files(ARCHIVE_PATH, "");
    let state_bytes: u64 = segments.iter().map(|(_, length)| length).sum();
    assert!((30_000..40_000).contains(&state_bytes), "{state_bytes}");
    assert!((2..=3).contains(&replica.list_files(STATE_PATH, "image-").len()));
    assert!(archived.len() > 100);
    for (number, (path, _)) in archived.iter().chain(&segments).enumerate() {
        assert!(
            path.ends_with(format!("segment-{number:010}.v1")),
            "{path:?}"
        );
    }
    assert!(cluster.replicas[1].get_count(StateCounter::SegmentExpired) > 100);
    assert_eq!(cluster.replicas[1].list_files(ARCHIVE_PATH, ""), []);
    // New segments take the spare files, so these stay below their limit.
    assert!(cluster.replicas[1].list_files(STATE_PATH, "spare-").len() < 16);
}

#[test]
fn load_an_intact_disk_without_any_peer() {
    for history_bytes in [0, 20_000, 100_000] {
        let mut cluster = Cluster::start_with(4, build_parameters(), history_bytes);
        cluster.log_length = u64::from(u32::MAX);
        for block_count in [0, 1, 5, 17, 60, 200] {
            cluster.run_blocks(block_count);
            for index in 0..4 {
                cluster.replicas[index].behavior = Behavior::Silent;
                cluster.replicas[index].lose_power();
                cluster.start_replica(index);
            }
            for index in 0..4 {
                cluster.wait_until_caught_up(index);
                assert_eq!(cluster.replicas[index].received_bytes, 0);
            }
        }
    }
}

#[test]
fn restart_and_transfer_with_every_segment_size() {
    for segment_record_count in [4, 64, 4096, 1 << 18] {
        let parameters = Parameters {
            segment_record_count,
            ..build_parameters()
        };
        let mut cluster = Cluster::start_with(4, parameters, 50_000);
        cluster.run_blocks(100);
        cluster.replicas[1].lose_power();
        cluster.replicas[2].lose_power();
        cluster.replicas[2].disk.wipe_contents();
        cluster.run_blocks(50);
        for index in [1, 2] {
            cluster.replicas[index].config.is_parallel = true;
            cluster.start_replica(index);
            cluster.wait_until_caught_up(index);
        }
    }
}

#[test]
fn skip_roots_only_while_behind_and_reach_the_same_state() {
    assert!(count_skipped_roots(Some(heronfield_protocol::ReplicaIndex(0))) > 80);
}

#[test]
fn skip_the_roots_of_frequent_checkpoints_except_the_last() {
    let parameters = heronfield_protocol::Parameters {
        checkpoint_block_count: 1,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.run_blocks(83);
    cluster.has_load = false;
    let height = cluster.chain.blocks.len() as u64;
    cluster.run_until(|cluster| cluster.stable.statement.block.height.0 == height);
    cluster.wait_until_caught_up(1);
    let skipped_count = cluster.replicas[1].get_count(StateCounter::CheckpointSkipped);
    assert!((50..=73).contains(&skipped_count), "{skipped_count}");
}

/// The newest certificate may be for any checkpoint, and no later one may form until this replica votes.
#[test]
fn skip_no_root_before_becoming_ready() {
    assert_eq!(count_skipped_roots(None), 0);
}

/// Makes one replica execute 300 blocks at once. A ready replica names itself as their `replier`.
fn count_skipped_roots(replier: Option<heronfield_protocol::ReplicaIndex>) -> u64 {
    let mut cluster = Cluster::start_replicas(4);
    cluster.wait_until_caught_up(1);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(300);
    let replica = &mut cluster.replicas[1];
    let (generation, height) = replica.feed.unwrap();
    for mut block in cluster.chain.blocks[height as usize - 1..].iter().cloned() {
        block.replier = replier;
        replica.queue_input(route_command(StateCommand::Execute { generation, block }));
    }
    replica.feed = Some((generation, cluster.chain.blocks.len() as u64 + 1));
    replica.is_connected = true;
    cluster.wait_until_caught_up(1);
    assert_eq!(
        cluster.replicas[0].get_count(StateCounter::CheckpointSkipped),
        0
    );
    assert_eq!(cluster.replicas[1].received_bytes, 0);
    cluster.replicas[1].get_count(StateCounter::CheckpointSkipped)
}

#[test]
fn leave_hard_linked_files_unchanged() {
    [true, false].into_iter().for_each(check_hard_linked_files);
}

fn check_hard_linked_files(has_archive: bool) {
    let mut cluster = Cluster::start_with(4, build_parameters(), 20_500);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    // Without an archive, expired segments become spare files, which new segments may overwrite.
    replica.config.archive_directory.take_if(|_| !has_archive);
    let (source, copy) = (Path::new(STATE_PATH), Path::new("/copy"));
    share_state_directory(&replica.disk.mount_file_system(), source, copy).unwrap();
    let read_copy = |cluster: &Cluster| {
        let disk = &cluster.replicas[1].disk;
        let files = disk.list_files(copy).into_iter();
        Vec::from_iter(files.map(|(path, _)| read_synced_file(disk, &path)))
    };
    let expected_contents = read_copy(&cluster);
    cluster.start_replica(1);
    cluster.run_blocks(200);
    assert!(expected_contents.len() > 10);
    assert!(cluster.replicas[1].get_count(StateCounter::SegmentExpired) > 30);
    assert!(read_copy(&cluster) == expected_contents);
}

#[test]
fn refuse_the_state_of_another_cluster() {
    let mut cluster = Cluster::start_replicas(4);
    let other_cluster = Cluster::start_with(4, build_parameters(), 1_000);
    cluster.replicas[1].kill_process();
    let snapshot = other_cluster.replicas[1].disk.take_snapshot();
    cluster.replicas[1].disk.restore_snapshot(&snapshot);
    cluster.start_replica(1);
    cluster.run_blocks(1);
    assert!(matches!(
        cluster.replicas[1].error,
        Some(StateError::ForeignState(_))
    ));
}

#[test]
fn warn_then_stop_on_a_full_disk_and_recover_with_space() {
    let mut cluster = Cluster::start_replicas(4);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    replica.config.low_disk_bytes = 100_000;
    replica.disk.set_capacity(Some(60_000));
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].error.is_some());

    let replica = &mut cluster.replicas[1];
    assert!(replica.alarms["disk_space"].contains("bytes free"));
    let message = replica.error.as_ref().unwrap().to_string();
    assert!(
        message.contains(STATE_PATH) && message.contains("storage"),
        "{message}"
    );
    replica.kill_process();
    replica.disk.clear_faults();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    assert!(cluster.replicas[1].alarms.is_empty());
}

#[test]
fn stop_on_a_failed_sync_and_keep_every_durable_checkpoint() {
    let mut cluster = Cluster::start_replicas(4);
    for step_count in 0..60 {
        (0..step_count).for_each(|_| cluster.run_step());
        cluster.replicas[1].disk.fail_next_sync();
        cluster.run_until(|cluster| cluster.replicas[1].error.is_some());
        let message = cluster.replicas[1].error.as_ref().unwrap().to_string();
        assert!(message.contains("cannot sync"), "{message}");
        cluster.replicas[1].kill_process();
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);
        assert_eq!(cluster.replicas[1].received_bytes, 0);
    }
}

#[test]
fn raise_the_alarm_for_a_full_volume_of_the_wal() {
    let mut cluster = Cluster::start_replicas(4);
    let (replica, path) = (&mut cluster.replicas[1], std::path::Path::new("/wal"));
    replica.kill_process();
    replica
        .disk
        .mount_file_system()
        .create_directory(path)
        .unwrap();
    replica.disk.set_free_space(path, 999);
    (replica.config.wal_directory, replica.config.low_disk_bytes) = (Some(path.into()), 1000);
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    assert!(cluster.replicas[1].alarms["disk_space"].starts_with("/wal has 999 bytes free"));
}
