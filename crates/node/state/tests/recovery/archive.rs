//! Refilling and scrubbing the archive.

use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfield_admin::{format_index_name, format_segment_name};
use heronfield_archive::ArchiveInventory;
use heronfield_protocol::{ResultCode, View};
use heronfield_simulated_disk::ReadFault;
use heronfield_state::StateCounter;
use heronfield_storage::{
    DataDirectory, Identity, IoOperation, OpenMode, replace_checksummed_file,
};

use crate::cluster::Cluster;
use crate::damage::{Damage, damage_file};
use crate::query::read_statement;
use crate::replica::{Behavior, read_synced_file};
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_bounded_parameters, build_parameters};

const ALARM_KIND: &str = "archive_incomplete";

/// Returns idle replicas that scrub and index, and have archived more than 32 segments.
fn start_archiving_cluster(replica_count: usize) -> Cluster {
    fill_archives(Cluster::start_replicas(replica_count))
}

fn fill_archives(mut cluster: Cluster) -> Cluster {
    for index in 0..cluster.replicas.len() {
        let config = &mut cluster.replicas[index].config;
        (config.scrub_bytes_per_second, config.index_bytes_per_second) = (50_000_000, 100_000_000);
        restart_replica(&mut cluster, index);
    }
    cluster.run_blocks(300);
    cluster.has_load = false;
    cluster.run_blocks(110);
    assert!(read_segments(&cluster, 0).len() > 32);
    cluster
}

fn restart_replica(cluster: &mut Cluster, index: usize) {
    cluster.replicas[index].kill_process();
    cluster.start_replica(index);
}

fn replace_disk(cluster: &mut Cluster, index: usize) {
    cluster.replicas[index].disk.wipe_contents();
    cluster.replicas[index].durable_number = None;
    restart_replica(cluster, index);
}

fn get_segment_path(number: u64) -> PathBuf {
    Path::new(ARCHIVE_PATH).join(format_segment_name(number))
}

/// Removes the segments `numbers` of replica `index` with their indexes, as pruning does.
fn remove_segments(cluster: &Cluster, index: usize, numbers: impl IntoIterator<Item = u64>) {
    let file_system = cluster.replicas[index].disk.mount_file_system();
    for name in numbers
        .into_iter()
        .flat_map(|number| [format_segment_name(number), format_index_name(number)])
    {
        file_system
            .remove_file(&Path::new(ARCHIVE_PATH).join(name))
            .unwrap();
    }
}

fn read_segments(cluster: &Cluster, index: usize) -> Vec<(PathBuf, Vec<u8>)> {
    let replica = &cluster.replicas[index];
    let files = replica.list_files(ARCHIVE_PATH, "segment-").into_iter();
    files
        .map(|(path, _)| (path.clone(), read_synced_file(&replica.disk, &path)))
        .collect()
}

#[track_caller]
fn wait_for_missing_count(cluster: &mut Cluster, index: usize, expected_count: u64) {
    cluster.run_until(|cluster| {
        cluster.replicas[index]
            .archive
            .as_ref()
            .is_some_and(|status| {
                (status.missing_count, status.unverified_count) == (expected_count, 0)
            })
    });
    assert_eq!(
        cluster.replicas[index].alarms.contains_key(ALARM_KIND),
        expected_count > 0
    );
}

#[test]
fn refill_and_index_the_archive_of_a_replaced_disk_despite_two_faulty_peers() {
    for behavior in [
        Behavior::Silent,
        Behavior::Corrupting,
        Behavior::CorruptingRecords,
        Behavior::Refusing,
        Behavior::Slow,
    ] {
        let mut cluster = start_archiving_cluster(7);
        [2, 3]
            .into_iter()
            .for_each(|index| cluster.replicas[index].behavior = behavior);
        replace_disk(&mut cluster, 1);
        cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key(ALARM_KIND));
        wait_for_missing_count(&mut cluster, 1, 0);
        assert!(
            read_segments(&cluster, 1) == read_segments(&cluster, 0),
            "{behavior:?}"
        );
        let expected_indexes = cluster.replicas[0].list_files(ARCHIVE_PATH, "index-");
        cluster.run_until(|cluster| {
            cluster.replicas[1].list_files(ARCHIVE_PATH, "index-") == expected_indexes
        });
        cluster.wait_until_caught_up(1);
        let outcomes = read_statement(&mut cluster, u64::MAX);
        assert_eq!(
            (outcomes[1].result, &outcomes[1]),
            (ResultCode::Ok, &outcomes[0])
        );
    }
}

#[test]
fn refill_the_gap_and_the_partial_segment_of_a_long_outage() {
    let mut cluster = start_archiving_cluster(4);
    cluster.replicas[1].lose_power();
    cluster.has_load = true;
    cluster.run_blocks(400);
    cluster.has_load = false;
    cluster.start_replica(1);
    cluster.run_until(|cluster| {
        let files = cluster.replicas[1].list_files(ARCHIVE_PATH, "segment-");
        files
            .iter()
            .any(|(path, _)| path.extension().unwrap() == "partial")
    });
    wait_for_missing_count(&mut cluster, 1, 0);
    assert!(read_segments(&cluster, 1) == read_segments(&cluster, 0));
}

#[test]
fn repair_every_kind_of_damage_to_the_archive_while_running() {
    let mut cluster = start_archiving_cluster(4);
    let (disk, expected_segments) = (cluster.replicas[1].disk.clone(), read_segments(&cluster, 0));
    let damages = [
        Damage::FlipFirstBit,
        Damage::FlipMiddleBit,
        Damage::Truncate,
        Damage::Remove,
        Damage::FailRead,
        Damage::FailOpen,
    ];
    for ((path, contents), damage) in expected_segments.iter().zip(damages) {
        damage_file(&disk, path, contents.len() as u64, damage);
        wait_for_missing_count(&mut cluster, 1, 1);
        wait_for_missing_count(&mut cluster, 1, 0);
        assert!(
            read_segments(&cluster, 1) == expected_segments,
            "{damage:?}"
        );
    }
    disk.set_read_fault(&get_segment_path(9), Some(ReadFault::Permission));
    cluster.run_blocks(200);
    assert!(cluster.replicas[1].is_running());
    assert_eq!(
        cluster.replicas[1].get_count(StateCounter::ArchiveRefilled),
        damages.len() as u64
    );
}

#[test]
fn fetch_from_a_single_holder_while_two_peers_claim_lost_segments() {
    let mut cluster = start_archiving_cluster(7);
    for index in 0..7 {
        remove_segments(&cluster, index, if index == 6 { 3..30 } else { 0..30 });
    }
    for index in [0, 2, 3, 4, 5] {
        cluster.replicas[index].behavior = if index < 3 {
            Behavior::ClaimingEverySegment
        } else {
            Behavior::Refusing
        };
    }
    wait_for_missing_count(&mut cluster, 1, 30);
    wait_for_missing_count(&mut cluster, 1, 27);
    assert!(read_segments(&cluster, 1) == read_segments(&cluster, 6));
}

#[test]
fn limit_the_rate_of_a_refill_and_suspend_it_without_disk_space() {
    const BYTES_PER_SECOND: u64 = 10_000;
    let mut cluster = start_archiving_cluster(4);
    let segments = read_segments(&cluster, 0);
    let config = &mut cluster.replicas[1].config;
    (
        config.archive_refill_bytes_per_second,
        config.low_disk_bytes,
    ) = (BYTES_PER_SECOND, 1 << 60);
    replace_disk(&mut cluster, 1);
    cluster.run_blocks(300);
    wait_for_missing_count(&mut cluster, 1, segments.len() as u64);

    cluster.replicas[1].config.low_disk_bytes = 0;
    restart_replica(&mut cluster, 1);
    let started_at = cluster.now.monotonic;
    wait_for_missing_count(&mut cluster, 1, 0);
    let byte_count: usize = segments.iter().map(|(_, contents)| contents.len()).sum();
    let expected_duration = Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND as f64);
    let ratio = (cluster.now.monotonic - started_at).div_duration_f64(expected_duration);
    assert!((0.9..1.2).contains(&ratio), "ratio={ratio}");
}

#[test]
fn refill_no_segment_that_an_export_has_pruned() {
    let mut cluster = start_archiving_cluster(4);
    // Replica 1 was pruned by format 3.
    cluster.replicas[1].kill_process();
    remove_segments(&cluster, 1, 0..20);
    write_version_1_file(&cluster, "pruned-segments", &vec![(0, 20)]);
    write_version_1_file(&cluster, "export-stores", &vec![]);
    cluster.start_replica(1);
    let file_system = cluster.replicas[2].disk.mount_file_system();
    ArchiveInventory::read_directories(
        &file_system,
        STATE_PATH.as_ref(),
        ARCHIVE_PATH.as_ref(),
        20,
    )
    .and_then(|mut inventory| inventory.record_pruned_segments(&Vec::from_iter(0..20)))
    .unwrap();
    remove_segments(&cluster, 2, 0..20);
    cluster.run_blocks(300);
    for index in [1, 2] {
        assert_eq!(cluster.replicas[index].alarms.get(ALARM_KIND), None);
        remove_segments(&cluster, index, [20]);
        wait_for_missing_count(&mut cluster, index, 1);
        wait_for_missing_count(&mut cluster, index, 0);
        assert!(read_segments(&cluster, index) == read_segments(&cluster, 0)[20..]);
    }
}

/// Writes `ranges` to the file `name` in the state directory of replica 1.
fn write_version_1_file(cluster: &Cluster, name: &str, ranges: &Vec<(u64, u64)>) {
    let file_system = cluster.replicas[1].disk.mount_file_system();
    replace_checksummed_file(&*file_system, &Path::new(STATE_PATH).join(name), 1, ranges).unwrap();
}

#[test]
fn refill_the_gaps_of_format_1_even_if_a_later_release_listed_them_as_pruned() {
    for has_inferred_list in [false, true] {
        let mut cluster = start_archiving_cluster(4);
        cluster.replicas[1].kill_process();
        remove_segments(&cluster, 1, 0..20);
        if has_inferred_list {
            write_version_1_file(&cluster, "pruned-segments", &vec![(0, 20)]);
        } else {
            let file_system = cluster.replicas[1].disk.mount_file_system();
            file_system
                .remove_file(&Path::new(STATE_PATH).join("pruned-segments"))
                .unwrap();
            let identity = Identity {
                cluster_id: [0; 32],
                replica_index: 1,
            };
            replace_checksummed_file(&*file_system, "/identity".as_ref(), 1, &identity).unwrap();
            DataDirectory::open_for_replica(&*file_system, "/".as_ref(), identity).unwrap();
        }
        cluster.start_replica(1);
        cluster.run_blocks(300);
        wait_for_missing_count(&mut cluster, 1, 0);
        assert!(
            read_segments(&cluster, 1) == read_segments(&cluster, 0),
            "has_inferred_list={has_inferred_list}"
        );
    }
}

#[test]
fn refill_a_partially_copied_archive_without_an_intact_pruned_list() {
    for damage in [Damage::Remove, Damage::FlipFirstBit] {
        let mut cluster = start_archiving_cluster(4);
        cluster.replicas[1].kill_process();
        // The copy has the indexes of the spans of these segments.
        remove_segments(&cluster, 1, [0, 1, 7, 20]);
        let list_path = Path::new(STATE_PATH).join("pruned-segments");
        let disk = &cluster.replicas[1].disk;
        let list_length = read_synced_file(disk, &list_path).len() as u64;
        damage_file(disk, &list_path, list_length, damage);
        cluster.start_replica(1);
        cluster.run_blocks(300);
        wait_for_missing_count(&mut cluster, 1, 0);
        assert!(
            read_segments(&cluster, 1) == read_segments(&cluster, 0),
            "damage={damage:?}"
        );
    }
}

#[test]
fn complete_a_refill_after_a_power_loss_at_each_operation_on_a_segment() {
    let mut cluster = start_archiving_cluster(4);
    replace_disk(&mut cluster, 1);
    for operation_count in 0..20 {
        cluster
            .run_until(|cluster| cluster.replicas[1].get_count(StateCounter::ArchiveRefilled) > 0);
        cluster.replicas[1]
            .disk
            .crash_after_operations(operation_count);
        cluster.run_until(|cluster| !cluster.replicas[1].is_running());
        cluster.replicas[1].lose_power();
        cluster.start_replica(1);
    }
    wait_for_missing_count(&mut cluster, 1, 0);
    assert!(read_segments(&cluster, 1) == read_segments(&cluster, 0));
}

/// Removes the archive of replica 1 just before a call of `operation` on it.
#[track_caller]
fn remove_archive_before(cluster: &mut Cluster, operation: IoOperation, skipped_count: u64) {
    let disk = cluster.replicas[1].disk.clone();
    disk.remove_directory_before(ARCHIVE_PATH.as_ref(), operation, skipped_count);
    cluster.run_until(|_| !disk.has_scheduled_removal());
}

#[track_caller]
fn wait_for_complete_archive(cluster: &mut Cluster) {
    // The status is outdated until the next listing.
    cluster.run_blocks(110);
    wait_for_missing_count(cluster, 1, 0);
    assert!(
        cluster.replicas[1].is_running(),
        "error={:?}",
        cluster.replicas[1].error
    );
    assert!(read_segments(cluster, 1) == read_segments(cluster, 0));
}

#[test]
fn restore_an_archive_that_is_removed_at_each_operation_of_an_expiry() {
    use IoOperation::{CreateHardLink, Remove, SyncDirectory};
    let mut cluster = start_archiving_cluster(4);
    for operation in [Remove, CreateHardLink, SyncDirectory] {
        cluster.has_load = true;
        remove_archive_before(&mut cluster, operation, 0);
        cluster.has_load = false;
        wait_for_complete_archive(&mut cluster);
    }
}

#[test]
fn restore_an_archive_that_is_removed_at_each_operation_of_a_refill() {
    use IoOperation::{GetFreeSpace, ListDirectory, Remove, Rename, SyncDirectory};
    let mut cluster = start_archiving_cluster(4);
    // Each skipped call reaches another caller: the disk monitor, the listings of the segments and
    // of the indexes, and the write of an index.
    for (operation, skipped_counts) in [
        (GetFreeSpace, 0..2),
        (ListDirectory, 2..5),
        (Rename, 0..2),
        (SyncDirectory, 0..1),
        (Remove, 0..1),
    ] {
        for skipped_count in skipped_counts {
            replace_disk(&mut cluster, 1);
            remove_archive_before(&mut cluster, operation, skipped_count);
            wait_for_complete_archive(&mut cluster);
        }
    }
}

#[test]
fn restore_an_archive_that_is_removed_during_a_load() {
    let mut cluster = start_archiving_cluster(4);
    for operation in [IoOperation::ListDirectory, IoOperation::GetFreeSpace] {
        restart_replica(&mut cluster, 1);
        remove_archive_before(&mut cluster, operation, 0);
        wait_for_complete_archive(&mut cluster);
    }
}

#[test]
fn withdraw_the_status_during_a_state_transfer() {
    let mut cluster = start_archiving_cluster(4);
    wait_for_missing_count(&mut cluster, 1, 0);
    (cluster.has_load, cluster.replicas[1].is_connected) = (true, false);
    cluster.run_blocks(300);
    cluster.replicas[1].is_connected = true;
    cluster.run_until(|cluster| cluster.replicas[1].archive.is_none());
    assert!(cluster.replicas[1].feed.is_none());
    cluster.wait_until_caught_up(1);
    cluster.has_load = false;
    wait_for_missing_count(&mut cluster, 1, 0);
}

#[test]
fn report_an_unreadable_segment_without_replacing_it() {
    let mut cluster = start_archiving_cluster(4);
    cluster.replicas[1].config.scrub_bytes_per_second = 0;
    let (disk, path) = (cluster.replicas[1].disk.clone(), get_segment_path(7));
    for is_restarted in [true, false] {
        disk.set_read_fault(&path, Some(ReadFault::Permission));
        if is_restarted {
            restart_replica(&mut cluster, 1);
            cluster.run_until(|cluster| cluster.replicas[1].archive.is_some());
            assert!(!cluster.replicas[1].archive.as_ref().unwrap().is_complete());
        }
        wait_for_missing_count(&mut cluster, 1, 1);
        cluster.run_blocks(300);
        let replica = &cluster.replicas[1];
        assert!(!replica.archive.as_ref().unwrap().has_segment(7));
        assert!(replica.alarms[ALARM_KIND].contains(path.to_str().unwrap()));
        assert_eq!(replica.get_count(StateCounter::ArchiveRefilled), 0);
        disk.set_read_fault(&path, None);
        wait_for_missing_count(&mut cluster, 1, 0);
    }
}

fn truncate_file(cluster: &Cluster, path: &Path, compute_length: fn(u64) -> u64) {
    let file_system = cluster.replicas[1].disk.mount_file_system();
    let file = file_system.open_file(path, OpenMode::ReadWrite).unwrap();
    file.set_length(compute_length(file.get_length().unwrap()))
        .unwrap();
}

/// Calls `damage_segment` with the path of an archived segment and restarts its replica without a
/// scrubber. Asserts that the segment is fetched before it counts as verified.
fn assert_damaged_file_is_refilled(damage_segment: impl FnOnce(&Cluster, &Path)) {
    let mut cluster = start_archiving_cluster(4);
    cluster.replicas[1].config.scrub_bytes_per_second = 0;
    damage_segment(&cluster, &get_segment_path(7));
    restart_replica(&mut cluster, 1);
    cluster.run_until(|cluster| {
        cluster.replicas[1]
            .archive
            .as_ref()
            .is_some_and(|status| status.is_complete() || status.has_verified_segment(7))
    });
    assert_eq!(
        cluster.replicas[1].get_count(StateCounter::ArchiveRefilled),
        1,
        "the status accepts a damaged segment"
    );
    wait_for_missing_count(&mut cluster, 1, 0);
}

#[test]
fn refill_an_empty_file_before_the_archive_is_complete() {
    assert_damaged_file_is_refilled(|cluster, path| truncate_file(cluster, path, |_| 0));
}

#[test]
fn refill_a_file_without_its_end_before_the_archive_is_complete() {
    assert_damaged_file_is_refilled(|cluster, path| {
        truncate_file(cluster, path, |length| length / 2)
    });
}

#[test]
fn refill_a_damaged_file_of_full_length_before_the_archive_is_complete() {
    assert_damaged_file_is_refilled(|cluster, path| cluster.replicas[1].disk.flip_bit(path, 800));
}

#[test]
fn refill_a_file_that_loses_its_end_after_its_verification() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    wait_for_missing_count(&mut cluster, 1, 0);
    truncate_file(&cluster, &get_segment_path(7), |length| length - 1);
    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::ArchiveRefilled) == 1);
}

#[test]
fn stay_complete_while_segments_expire() {
    let mut cluster = start_archiving_cluster(4);
    wait_for_missing_count(&mut cluster, 1, 0);
    cluster.has_load = true;
    for _ in 0..300 {
        cluster.run_blocks(1);
        assert!(cluster.replicas[1].archive.as_ref().unwrap().is_complete());
    }
}

#[test]
fn refill_a_segment_that_expired_before_its_repair() {
    let mut cluster = start_archiving_cluster(4);
    (0..4).for_each(|index| cluster.replicas[index].behavior = Behavior::Refusing);
    let replica = &cluster.replicas[1];
    let (path, length) = replica.list_files(STATE_PATH, "segment-0").remove(0);
    damage_file(&replica.disk, &path, length, Damage::FlipMiddleBit);
    cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key("state_damaged"));
    let archived_path = Path::new(ARCHIVE_PATH).join(path.file_name().unwrap());
    let has_file = |cluster: &Cluster, directory: &str, path: &Path| {
        let files = cluster.replicas[1].list_files(directory, "segment-");
        files.iter().any(|(listed_path, _)| listed_path == path)
    };
    cluster.has_load = true;
    cluster.run_until(|cluster| !has_file(cluster, STATE_PATH, &path));
    assert!(!has_file(&cluster, ARCHIVE_PATH, &archived_path));
    (0..4).for_each(|index| cluster.replicas[index].behavior = Behavior::Honest);
    cluster.run_until(|cluster| has_file(cluster, ARCHIVE_PATH, &archived_path));
}

#[test]
fn refill_whatever_the_free_space_of_a_separate_state_volume() {
    // A day of this load adds between 100 kB and 10 MB to an id index that keeps seven days.
    for (parameters, free_bytes, is_alarm_expected) in [
        (build_bounded_parameters(), 2000, false),
        (build_bounded_parameters(), 999, true),
        (build_parameters(), 10_000_000, false),
        (build_parameters(), 100_000, true),
    ] {
        let mut cluster = fill_archives(Cluster::start_with(4, parameters, 0));
        cluster.replicas[1].config.low_disk_bytes = 1000;
        cluster.replicas[1]
            .disk
            .set_free_space(Path::new(STATE_PATH), free_bytes);
        restart_replica(&mut cluster, 1);
        cluster.has_load = true;
        // The free space is checked every 500 blocks.
        cluster.run_blocks(510);
        remove_segments(&cluster, 1, 3..8);
        cluster
            .run_until(|cluster| cluster.replicas[1].get_count(StateCounter::ArchiveRefilled) == 5);
        assert_eq!(
            cluster.replicas[1].alarms.contains_key("disk_space"),
            is_alarm_expected
        );
    }
}

#[test]
fn stay_complete_while_an_export_prunes() {
    let mut cluster = start_archiving_cluster(4);
    wait_for_missing_count(&mut cluster, 1, 0);
    let file_system = cluster.replicas[1].disk.mount_file_system();
    let numbers = Vec::from_iter(0..30);
    ArchiveInventory::read_directories(
        &file_system,
        Path::new(STATE_PATH),
        Path::new(ARCHIVE_PATH),
        30,
    )
    .and_then(|mut inventory| inventory.record_pruned_segments(&numbers))
    .unwrap();
    remove_segments(&cluster, 1, numbers);
    for _ in 0..200 {
        cluster.run_blocks(1);
        assert!(cluster.replicas[1].archive.as_ref().unwrap().is_complete());
    }
}

/// The runbook deletes a damaged file and fetches it from a store, which can end before the next listing.
#[test]
fn accept_a_damaged_segment_that_is_replaced_between_two_listings() {
    let mut cluster = start_archiving_cluster(4);
    for index in [0, 2, 3] {
        cluster.replicas[index].behavior = Behavior::Silent;
    }
    let path = get_segment_path(7);
    cluster.replicas[1].config.scrub_bytes_per_second = 0;
    cluster.replicas[1].disk.flip_bit(&path, 800);
    restart_replica(&mut cluster, 1);
    wait_for_missing_count(&mut cluster, 1, 1);
    // The replica has verified the damaged file a second time by then.
    cluster.run_blocks(1200);
    cluster.replicas[1].disk.flip_bit(&path, 800);
    wait_for_missing_count(&mut cluster, 1, 0);
    let replica = &cluster.replicas[1];
    assert_eq!(replica.get_count(StateCounter::ArchiveRefilled), 0);
}

/// The new segments of those numbers either expire on the replica, or have expired before it starts.
#[test]
fn replace_archived_segments_that_a_view_reset_has_dropped() {
    let dropped_segments = read_segments(&start_archiving_cluster(4), 1);
    for missed_block_count in [0, 400] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.run_blocks(10);
        cluster.replicas[1].kill_process();
        let file_system = cluster.replicas[1].disk.mount_file_system();
        for (path, bytes) in &dropped_segments {
            heronfield_storage::replace_file(&*file_system, path, bytes).unwrap();
        }
        (cluster.chain.view, cluster.chain.operations_per_block) =
            (View::for_reset(1).get_next(), 8);
        cluster.run_blocks(missed_block_count);
        cluster.start_replica(1);
        cluster.run_blocks(400 - missed_block_count);
        cluster.has_load = false;
        cluster.run_blocks(110);
        wait_for_missing_count(&mut cluster, 1, 0);
        let expected_segments = read_segments(&cluster, 0);
        assert!(expected_segments.len() >= dropped_segments.len());
        assert!(!expected_segments.starts_with(&dropped_segments));
        assert!(read_segments(&cluster, 1) == expected_segments);
    }
}

#[test]
fn verify_small_archived_segments_at_the_rate_of_a_refill_after_a_restart() {
    let mut cluster = start_archiving_cluster(4);
    let segment_count = read_segments(&cluster, 1).len() as u32;
    let config = &mut cluster.replicas[1].config;
    // A full step of 256 KiB takes 160 ms at this rate.
    config.archive_refill_bytes_per_second = 1_600_000;
    config.scrub_bytes_per_second = 0;
    restart_replica(&mut cluster, 1);
    cluster.run_with_timeout(Duration::from_millis(20) * segment_count, |cluster| {
        let status = cluster.replicas[1].archive.as_ref();
        status.is_some_and(|status| status.verified_segments.first() == Some(&(0..u64::MAX)))
    });
}
