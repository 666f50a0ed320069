//! State transfer onto a volume that cannot hold the old state and the new one.

use std::path::Path;

use heronfield_admin::{OfflineError, StoredState, format_segment_name, withdraw_checkpoint};
use heronfield_protocol::Parameters;
use heronfield_state::StateCounter;

use crate::cluster::Cluster;
use crate::offline::open_state;
use crate::replica::read_synced_file;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

/// Returns an idle cluster whose replica 1 has stopped before the retained history.
fn start_cluster_after_outage() -> Cluster {
    let parameters = Parameters {
        retention_bytes: 100_000,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 100_000);
    cluster.run_blocks(50);
    cluster.replicas[1].kill_process();
    cluster.run_blocks(400);
    cluster.has_load = false;
    cluster.run_blocks(20);
    cluster
}

/// Leaves replica 1 no archive, and free space for half of its state.
fn limit_volume(cluster: &mut Cluster) {
    let replica = &mut cluster.replicas[1];
    replica.config.archive_directory = None;
    let files = replica.list_files(STATE_PATH, "");
    let state_bytes: u64 = files.iter().map(|(_, length)| length).sum();
    replica
        .disk
        .set_capacity(Some(replica.disk.get_used_space() + state_bytes / 2));
}

#[test]
fn replace_an_expired_state_within_its_volume_despite_power_losses() {
    let mut cluster = start_cluster_after_outage();
    limit_volume(&mut cluster);
    let snapshot = cluster.replicas[1].disk.take_snapshot();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);

    let newest_number = Some(cluster.stable.statement.number);
    for operation_count in (0..).step_by(13) {
        let replica = &mut cluster.replicas[1];
        replica.replace_disk();
        replica.disk.restore_snapshot(&snapshot);
        replica.disk.crash_after_operations(operation_count);
        cluster.start_replica(1);
        cluster.run_until(|cluster| {
            let replica = &cluster.replicas[1];
            replica.disk.has_crashed() || replica.durable_number == newest_number
        });
        if !cluster.replicas[1].disk.has_crashed() {
            assert!(operation_count > 400, "{operation_count}");
            break;
        }
        cluster.replicas[1].lose_power();
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);
    }
}

#[test]
fn archive_the_expired_state_during_a_transfer_only_if_space_is_short() {
    for free_bytes in [0, 1 << 40] {
        let mut cluster = start_cluster_after_outage();
        let replica = &cluster.replicas[1];
        replica
            .disk
            .set_free_space(Path::new(STATE_PATH), free_bytes);
        let mut old_segments = replica.list_files(STATE_PATH, "segment-0");
        // The last two may be unsealed or uncertified.
        old_segments.truncate(old_segments.len() - 2);
        let old_segments = &old_segments[2..];
        cluster.start_replica(1);
        cluster
            .run_until(|cluster| cluster.replicas[1].get_count(StateCounter::SegmentFetched) > 30);

        let replica = &cluster.replicas[1];
        assert!(replica.feed.is_none());
        let has_checkpoint = !replica
            .list_files(STATE_PATH, "checkpoint")
            .iter()
            .all(|(path, _)| !path.ends_with("checkpoint"));
        assert_eq!(has_checkpoint, free_bytes > 0);
        for (path, _) in old_segments {
            let name = path.file_name().unwrap().to_str().unwrap();
            assert_eq!(
                replica.list_files(STATE_PATH, name).is_empty(),
                !has_checkpoint
            );
            let archive_path = Path::new(ARCHIVE_PATH).join(name);
            let path = if has_checkpoint { path } else { &archive_path };
            let expected = read_synced_file(&cluster.replicas[0].disk, &archive_path);
            assert!(
                read_synced_file(&replica.disk, path) == expected,
                "{path:?}"
            );
        }
        cluster.wait_until_caught_up(1);
    }
}

#[test]
fn keep_the_stored_state_if_its_expiry_frees_too_little() {
    let mut cluster = start_cluster_after_outage();
    limit_volume(&mut cluster);
    cluster.replicas[1].config.archive_directory = Some(ARCHIVE_PATH.into());
    let checkpoint = open_state(&cluster, STATE_PATH, &[]).get_checkpoint();
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].error.is_some());
    cluster.replicas[1].kill_process();

    let state = open_state(&cluster, STATE_PATH, &[]);
    assert_eq!(state.get_checkpoint(), checkpoint);
    state.verify_loadable().unwrap();
    let first_name = format_segment_name(state.get_first_stored_segment());
    let mut archived = cluster.replicas[1].list_files(ARCHIVE_PATH, "segment-");
    archived.retain(|(path, _)| *path >= Path::new(ARCHIVE_PATH).join(&first_name));
    assert_eq!(archived, [], "the archive has segments of the stored state");
    cluster.replicas[1].disk.set_capacity(None);
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
}

#[test]
fn verify_the_archive_after_a_transfer_has_removed_the_stored_state() {
    let mut cluster = start_cluster_after_outage();
    cluster.replicas[1]
        .disk
        .set_free_space(Path::new(STATE_PATH), 0);
    let first_segment = open_state(&cluster, STATE_PATH, &[]).get_first_stored_segment();
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::SegmentFetched) > 30);
    cluster.replicas[1].lose_power();

    let disk = &cluster.replicas[1].disk;
    let state = StoredState::open_for_archive(
        &disk.mount_file_system(),
        &cluster.genesis,
        &cluster.committee,
        Path::new(STATE_PATH),
        &[],
    )
    .unwrap();
    assert!(state.verify_loadable().is_err());
    assert_eq!(state.get_first_stored_segment(), first_segment);
    let path = Path::new(ARCHIVE_PATH).join(format_segment_name(first_segment));
    assert!(state.verify_segment(first_segment, &read_synced_file(disk, &path)));
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    assert_eq!(
        cluster.replicas[1].list_files(STATE_PATH, "checkpoint.expired"),
        []
    );
}

#[test]
fn restore_a_backup_within_the_volume_of_an_expired_state() {
    let mut cluster = start_cluster_after_outage();
    let file_system = cluster.replicas[1].disk.mount_file_system();
    let (backup_path, state_path) = (Path::new("/backup"), Path::new(STATE_PATH));
    file_system.create_directory(backup_path).unwrap();
    for (path, _) in cluster.replicas[0].list_files(STATE_PATH, "") {
        let contents = read_synced_file(&cluster.replicas[0].disk, &path);
        let copy_path = backup_path.join(path.file_name().unwrap());
        heronfield_storage::replace_file(&*file_system, &copy_path, &contents).unwrap();
    }
    let backup = open_state(&cluster, "/backup", &[]);
    let archive_path = Some(Path::new(ARCHIVE_PATH));
    limit_volume(&mut cluster);
    let old_files = cluster.replicas[1].list_files(STATE_PATH, "");

    // Moving files to an archive on the same volume frees nothing.
    let result = backup.restore_state(state_path, archive_path, |_, _| {});
    assert!(
        matches!(result, Err(OfflineError::InsufficientSpace { .. })),
        "{result:?}"
    );
    let replica = &cluster.replicas[1];
    assert_eq!(replica.list_files(STATE_PATH, ""), old_files);
    let old_segments = replica.list_files(STATE_PATH, "segment-0");
    let name = old_segments[old_segments.len() / 2].0.file_name().unwrap();
    let [actual, expected] = [1, 0].map(|index| {
        read_synced_file(
            &cluster.replicas[index].disk,
            &Path::new(ARCHIVE_PATH).join(name),
        )
    });
    assert!(actual == expected);

    for (path, _) in replica.list_files(ARCHIVE_PATH, "segment-") {
        file_system.remove_file(&path).unwrap();
    }
    limit_volume(&mut cluster);
    backup.restore_state(state_path, None, |_, _| {}).unwrap();
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
}

#[test]
fn remove_the_dropped_files_of_a_withdrawn_state_only_if_space_is_short() {
    let mut dropped_cluster = Cluster::start_replicas(4);
    dropped_cluster.run_blocks(400);
    dropped_cluster.replicas[1].kill_process();
    let snapshot = dropped_cluster.replicas[1].disk.take_snapshot();
    for free_bytes in [0, 1 << 40] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.run_blocks(50);
        cluster.has_load = false;
        let replica = &mut cluster.replicas[1];
        replica.replace_disk();
        replica.config.archive_directory = None;
        replica.disk.restore_snapshot(&snapshot);
        replica
            .disk
            .set_free_space(Path::new(STATE_PATH), free_bytes);
        withdraw_checkpoint(&*replica.disk.mount_file_system(), Path::new(STATE_PATH)).unwrap();
        let dropped_files =
            ["segment-0", "image-"].map(|prefix| replica.list_files(STATE_PATH, prefix));
        cluster.start_replica(1);
        cluster.wait_until_caught_up(1);

        let files = cluster.replicas[1].list_files(STATE_PATH, "");
        for file in dropped_files.concat() {
            assert_eq!(files.contains(&file), free_bytes > 0, "{file:?}");
        }
    }
}
