//! A segment and its details have one verdict, whatever replaces or damages their files.

use std::path::Path;

use heronfield_admin::{format_details_name, format_segment_name};
use heronfield_simulated_disk::{ReadFault, SimulatedDisk};
use heronfield_state_files::details::DetailsFile;
use heronfield_state_files::directory::Directory;
use heronfield_storage::{IoOperation, SECTOR_SIZE};

use super::*;

/// Returns idle replicas that do not scrub, and have archived and verified segments with details.
pub(super) fn start_archived_cluster() -> Cluster {
    let mut cluster = start_small_cluster();
    cluster.run_blocks(120);
    stop_load(&mut cluster);
    cluster.run_until(|cluster| has_archived_all_details(cluster, 1));
    wait_for_complete_status(&mut cluster);
    cluster
}

/// Waits until replica 1 reports a complete archive, which must then have all details.
#[track_caller]
fn wait_for_complete_status(cluster: &mut Cluster) {
    // The status is outdated until the next listing.
    cluster.run_blocks(110);
    cluster.run_until(|cluster| {
        let archive = cluster.replicas[1].archive.as_ref();
        archive.is_some_and(|status| status.is_complete()) && has_all_details(cluster, 1)
    });
    expect_durable_details(cluster, 1, &BOTH_PATHS, 0..u64::MAX);
}

fn remove_files(cluster: &Cluster, directory: &str, prefix: &str) {
    let replica = &cluster.replicas[1];
    let file_system = replica.disk.mount_file_system();
    for (path, _) in replica.list_files(directory, prefix) {
        file_system.remove_file(&path).unwrap();
    }
    file_system.sync_directory(directory.as_ref()).unwrap();
}

#[test]
fn refill_the_details_that_leave_a_running_replica() {
    let mut cluster = start_archived_cluster();
    for (directory, prefix) in [
        (ARCHIVE_PATH, ""),
        (ARCHIVE_PATH, "details-"),
        (STATE_PATH, "details-"),
    ] {
        remove_files(&cluster, directory, prefix);
        wait_for_complete_status(&mut cluster);
    }
}

#[test]
fn refill_the_details_of_a_pruned_segment_that_returns() {
    let mut cluster = start_archived_cluster();
    let file_system = cluster.replicas[1].disk.mount_file_system();
    let [segment_path, details_path] = [format_segment_name, format_details_name]
        .map(|format_name| Path::new(ARCHIVE_PATH).join(format_name(2)));
    let (state_path, archive_path) = (Path::new(STATE_PATH), Path::new(ARCHIVE_PATH));
    heronfield_archive::ArchiveInventory::read_directories(
        &file_system,
        state_path,
        archive_path,
        3,
    )
    .and_then(|mut inventory| inventory.record_pruned_segments(&[2]))
    .unwrap();
    let store_path = archive_path.join("stored");
    file_system.rename_file(&segment_path, &store_path).unwrap();
    file_system.remove_file(&details_path).unwrap();
    file_system.sync_directory(archive_path).unwrap();
    cluster.run_blocks(220);
    assert!(has_all_details(&cluster, 1));
    file_system.rename_file(&store_path, &segment_path).unwrap();
    wait_for_complete_status(&mut cluster);
}

#[test]
fn report_all_absent_details_as_missing_from_the_load_on() {
    let mut cluster = start_retaining_cluster(30);
    stop_load(&mut cluster);
    let file_count = cluster.replicas[0].list_files(STATE_PATH, "details-").len() as u64;
    cluster.replicas[1].replace_disk();
    cluster.replicas[1].config.archive_refill_bytes_per_second = 100;
    // The second start fetches no records.
    for _ in 0..2 {
        cluster.replicas[1].details = None;
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].details.is_some());
        let missing = &cluster.replicas[1]
            .details
            .as_ref()
            .unwrap()
            .missing_segments;
        assert!(
            missing
                .first()
                .is_some_and(|range| range.start == 0 && range.end + 2 >= file_count),
            "{missing:?}"
        );
        cluster.wait_until_caught_up(1);
        cluster.replicas[1].kill_process();
    }
}

#[test]
fn refill_retained_details_while_the_archive_accepts_no_file() {
    let mut cluster = start_archived_cluster();
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    let (disk, name) = (replica.disk.clone(), format_details_name(2));
    let (path, _) = replica.list_files(STATE_PATH, "details-").remove(1);
    let file_system = disk.mount_file_system();
    file_system.remove_file(&path).unwrap();
    // These details have yet to follow their segment.
    let [source, destination] = [ARCHIVE_PATH, STATE_PATH].map(|path| Path::new(path).join(&name));
    file_system.create_hard_link(&source, &destination).unwrap();
    remove_files(&cluster, ARCHIVE_PATH, "");
    cluster.replicas[1].config.archive_refill_bytes_per_second = 50_000;
    cluster.start_replica(1);
    cluster.run_until(|cluster| {
        disk.remove_directory_before(ARCHIVE_PATH.as_ref(), IoOperation::CreateHardLink, 0);
        let files = cluster.replicas[1].list_files(STATE_PATH, "details-");
        files.iter().any(|file| file.0 == path && file.1 > 0)
    });
}

#[test]
fn lose_only_the_unreadable_sector_in_a_copy() {
    let disk = SimulatedDisk::new(0);
    let directory = Directory::new(disk.mount_file_system(), Path::new(STATE_PATH));
    directory.prepare_directory().unwrap();
    let file = DetailsFile {
        directory: &directory,
        number: 0,
    };
    let mut expected = vec![7; 3 * SECTOR_SIZE + 100];
    file.write_runs(&[(0, &expected)]).unwrap();
    let path = directory.path.join(format_details_name(0));
    disk.set_read_fault(&path, Some(ReadFault::Byte(SECTOR_SIZE as u64 + 1)));
    file.replace_with_copy(file).unwrap();
    expected[SECTOR_SIZE..2 * SECTOR_SIZE].fill(0);
    assert!(file.read_range(0..u64::MAX).unwrap() == expected);
}

#[test]
fn write_and_refill_the_open_details_file_despite_an_unreadable_last_sector() {
    let parameters = Parameters {
        segment_record_count: 1024,
        ..crate::workload::build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.has_details = true;
    cluster.run_blocks(20);
    stop_load(&mut cluster);
    let replica = &cluster.replicas[1];
    let (path, length) = replica.list_files(STATE_PATH, "details-").remove(0);
    replica
        .disk
        .set_read_fault(&path, Some(ReadFault::Sector(length - 1)));
    cluster.has_load = true;
    cluster.run_blocks(10);
    stop_load(&mut cluster);
    cluster.run_until(|cluster| {
        cluster.replicas[1].get_count(StateCounter::DetailsRefilled) > 0
            && has_all_details(cluster, 1)
    });
    let [expected, actual] =
        [0, 1].map(|index| crate::replica::read_synced_file(&cluster.replicas[index].disk, &path));
    assert!(actual == expected);
}
