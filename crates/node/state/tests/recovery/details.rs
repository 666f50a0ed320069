//! Payment details through power losses, lost disks, damage, faulty peers and backups.

mod tools;
mod verdicts;

use std::collections::BTreeMap;
use std::path::Path;

use heronfield_admin::{OfflineError, format_details_name, format_segment_name};
use heronfield_protocol::record::decode_records;
use heronfield_protocol::status::DetailsStatus;
use heronfield_protocol::*;
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::StateCounter;
use heronfield_storage::read_file;

use crate::cluster::Cluster;
use crate::damage::{Damage, damage_file};
use crate::offline::open_state;
use crate::query::run_query;
use crate::replica::Behavior;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_details};

const ALARM_KIND: &str = "details_incomplete";
const BOTH_PATHS: [&str; 2] = [STATE_PATH, ARCHIVE_PATH];

fn start_cluster(replica_count: usize, block_count: u64) -> Cluster {
    let mut cluster = Cluster::start_replicas(replica_count);
    cluster.chain.has_details = true;
    cluster.run_blocks(block_count);
    cluster
}

/// Like [`start_cluster`] with rules 4, under which details do not shorten the 600 retained records.
fn start_retaining_cluster(block_count: u64) -> Cluster {
    let mut cluster = start_cluster(4, 0);
    cluster.chain.rules = RulesVersion::V4;
    cluster.run_blocks(block_count);
    cluster
}

/// Stops the load once a checkpoint covers every record.
fn stop_load(cluster: &mut Cluster) {
    cluster.has_load = false;
    let operation_count = std::mem::replace(&mut cluster.chain.operations_per_block, 12);
    cluster.chain.append_block();
    cluster.chain.operations_per_block = operation_count;
    cluster.run_blocks(10);
}

fn read_first_file(disk: &SimulatedDisk, directories: &[&str], name: &str) -> Option<Vec<u8>> {
    let file_system = disk.mount_file_system();
    directories
        .iter()
        .find_map(|directory| read_file(&*file_system, &Path::new(directory).join(name)).unwrap())
}

/// Returns by record index the details that the banks sent with the records of replica 0.
fn list_expected_details(cluster: &Cluster) -> BTreeMap<u64, (DetailsRef, Vec<u8>)> {
    let mut expected = BTreeMap::new();
    let read_segment = |number| {
        read_first_file(
            &cluster.replicas[0].disk,
            &BOTH_PATHS,
            &format_segment_name(number),
        )
    };
    for (number, segment) in (0..).zip((0..).map_while(read_segment)) {
        for (record_index, record) in (number * 16..).zip(decode_records(&segment).flatten()) {
            if let (Event::Write(write), Some(&reference)) =
                (&record.event, record.get_details_ref())
            {
                expected.insert(record_index, (reference, build_details(write.id)));
            }
        }
    }
    assert!(expected.len() > 20, "{}", expected.len());
    expected
}

/// Asserts that `directories` of replica `index` would have all details at `record_indexes` after a power loss.
#[track_caller]
fn expect_durable_details(
    cluster: &Cluster,
    index: usize,
    directories: &[&str],
    record_indexes: std::ops::Range<u64>,
) {
    let disk = cluster.replicas[index].disk.copy_synced_state();
    for (record_index, (reference, details)) in list_expected_details(cluster).range(record_indexes)
    {
        let has_details = |directory: &&str| {
            let contents =
                read_first_file(&disk, &[directory], &format_details_name(record_index / 16))
                    .unwrap_or_default();
            contents.get(reference.offset as usize..reference.get_byte_range().end as usize)
                == Some(details)
        };
        assert!(
            directories.iter().any(has_details),
            "replica {index} lacks the details of record {record_index}"
        );
    }
}

fn has_all_details(cluster: &Cluster, index: usize) -> bool {
    cluster.replicas[index]
        .details
        .as_ref()
        .is_some_and(DetailsStatus::is_complete)
}

#[track_caller]
fn wait_for_details(cluster: &mut Cluster, index: usize) {
    cluster.wait_until_caught_up(index);
    cluster.run_until(|cluster| has_all_details(cluster, index));
    expect_durable_details(cluster, index, &BOTH_PATHS, 0..u64::MAX);
}

fn has_archived_all_details(cluster: &Cluster, index: usize) -> bool {
    let replica = &cluster.replicas[index];
    let first_segment = &replica.list_files(STATE_PATH, "segment-0")[0].0;
    let first_details = &replica.list_files(STATE_PATH, "details-")[0].0;
    first_details
        .to_str()
        .unwrap()
        .replace("details", "segment")
        .as_str()
        >= first_segment.to_str().unwrap()
}

fn read_details(cluster: &mut Cluster, start_index: u64) -> Vec<DetailsPage> {
    let query = ActivityQuery::ReadDetails {
        start_index,
        end_index: u64::MAX,
        includes_ends: false,
        repliers: ReplicaMask::from_iter(cluster.committee.list_replicas()),
    };
    Vec::from_iter(
        run_query(cluster, query)
            .into_iter()
            .map(|outcome| match outcome.detail {
                Detail::Details(page) => *page,
                _ => panic!("{outcome:?}"),
            }),
    )
}

#[test]
fn read_unwritten_stored_and_archived_details() {
    let mut cluster = start_cluster(4, 250);
    cluster.has_load = false;
    cluster.run_until(|cluster| has_archived_all_details(cluster, 1));
    assert!(
        cluster.replicas[1]
            .list_files(ARCHIVE_PATH, "details-")
            .len()
            > 10
    );
    let (mut entries, mut start_index) = (BTreeMap::new(), 0);
    // Each query follows new transfers in its block, whose details are not written yet.
    while start_index <= *list_expected_details(&cluster).last_key_value().unwrap().0 {
        let page = read_details(&mut cluster, start_index).remove(1);
        entries.extend(page.entries);
        start_index = page.end_index;
    }
    stop_load(&mut cluster);
    let expected = list_expected_details(&cluster).into_iter();
    let expected = expected
        .take_while(|entry| entry.0 < start_index)
        .map(|(index, (_, details))| (index, details));
    assert!(entries.into_iter().eq(expected));
}

#[test]
fn refill_two_lost_disks_from_one_honest_holder() {
    let mut cluster = start_cluster(7, 200);
    let behaviors = [
        Behavior::Silent,
        Behavior::Corrupting,
        Behavior::Truncating,
        Behavior::Replaying,
    ];
    for index in [1, 2] {
        cluster.replicas[index].replace_disk();
        cluster.start_replica(index);
    }
    cluster.run_until(|cluster| {
        [1, 2]
            .iter()
            .all(|&index| cluster.replicas[index].feed.is_some())
    });
    for (replica, behavior) in cluster.replicas[3..].iter_mut().zip(behaviors) {
        replica.behavior = behavior;
    }
    cluster.run_blocks(50);
    stop_load(&mut cluster);
    for index in [1, 2] {
        cluster.run_with_timeout(std::time::Duration::from_secs(100), |cluster| {
            has_all_details(cluster, index)
        });
        wait_for_details(&mut cluster, index);
        assert!(cluster.replicas[index].get_count(StateCounter::DetailsRefilled) > 40);
    }
}

#[test]
fn refill_the_details_of_records_that_a_state_transfer_has_skipped() {
    let mut cluster = start_retaining_cluster(30);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(50);
    cluster.replicas[1].is_connected = true;
    cluster
        .run_until(|cluster| cluster.replicas[1].get_count(StateCounter::SynchronizedInMemory) > 0);
    stop_load(&mut cluster);
    wait_for_details(&mut cluster, 1);
}

/// Cuts the power of replica 1 after each number of disk operations, up to the point at which `is_done` holds.
fn check_each_power_loss(
    cluster: &mut Cluster,
    is_done: impl Fn(&Cluster) -> bool,
    check: impl Fn(&mut Cluster),
) {
    let snapshot = cluster.replicas[1].disk.take_snapshot();
    for operation_count in 0.. {
        let replica = &mut cluster.replicas[1];
        replica.kill_process();
        replica.disk.restore_snapshot(&snapshot);
        replica.durable_number = None;
        replica.disk.crash_after_operations(operation_count);
        cluster.start_replica(1);
        cluster.run_until(|cluster| cluster.replicas[1].disk.has_crashed() || is_done(cluster));
        if !cluster.replicas[1].disk.has_crashed() {
            return assert!(operation_count > 50, "{operation_count}");
        }
        cluster.replicas[1].lose_power();
        cluster.start_replica(1);
        check(cluster);
    }
}

/// Starts a cluster whose segments expire after about ten blocks.
fn start_small_cluster() -> Cluster {
    let parameters = Parameters {
        retention_bytes: 3000,
        ..crate::workload::build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.has_details = true;
    cluster
}

#[test]
fn need_no_peer_after_a_power_loss_at_any_point_of_writing_and_archiving() {
    for is_separate_volume in [false, true] {
        let mut cluster = start_small_cluster();
        cluster.log_length = 1000;
        cluster.run_blocks(45);
        cluster.replicas[1].lose_power();
        cluster.run_blocks(25);
        stop_load(&mut cluster);
        if is_separate_volume {
            cluster.replicas[1]
                .disk
                .set_free_space(ARCHIVE_PATH.as_ref(), 1 << 40);
        }
        cluster
            .replicas
            .iter_mut()
            .for_each(|replica| replica.behavior = Behavior::Refusing);
        let is_done = |cluster: &Cluster| {
            let replica = &cluster.replicas[1];
            replica.durable_number == Some(cluster.stable.statement.number)
                && replica.list_files(ARCHIVE_PATH, "details-").len() >= 8
        };
        check_each_power_loss(&mut cluster, is_done, |cluster| {
            wait_for_details(cluster, 1)
        });
    }
}

#[test]
fn finish_a_refill_after_a_power_loss_at_any_point() {
    let mut cluster = start_small_cluster();
    cluster.run_blocks(65);
    stop_load(&mut cluster);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    for (path, length) in BOTH_PATHS
        .map(|path| replica.list_files(path, "details-"))
        .concat()
    {
        damage_file(&replica.disk, &path, length, Damage::Truncate);
    }
    check_each_power_loss(
        &mut cluster,
        |cluster| has_all_details(cluster, 1),
        |cluster| wait_for_details(cluster, 1),
    );
}

#[test]
fn scrub_and_repair_each_kind_of_damage_without_changing_other_links() {
    let mut cluster = start_small_cluster();
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    cluster.replicas[1].kill_process();
    cluster.start_replica(1);
    cluster.run_blocks(120);
    stop_load(&mut cluster);
    cluster.run_until(|cluster| has_archived_all_details(cluster, 1));
    let damages = [
        Damage::FlipFirstBit,
        Damage::Truncate,
        Damage::Remove,
        Damage::FailRead,
        Damage::FailOpen,
    ];
    for (directory, damage) in BOTH_PATHS
        .into_iter()
        .flat_map(|path| damages.map(|damage| (path, damage)))
    {
        let replica = &cluster.replicas[1];
        let (path, length) = replica.list_files(directory, "details-").pop().unwrap();
        let (disk, link_path) = (replica.disk.clone(), Path::new(STATE_PATH).join("link"));
        damage_file(&disk, &path, length, damage);
        let is_linked = matches!(damage, Damage::Truncate);
        if is_linked {
            disk.mount_file_system()
                .create_hard_link(&path, &link_path)
                .unwrap();
        }
        let count = replica.get_count(StateCounter::DetailsRefilled);
        cluster.run_until(|cluster| {
            cluster.replicas[1].get_count(StateCounter::DetailsRefilled) > count
        });
        wait_for_details(&mut cluster, 1);
        if is_linked {
            assert_eq!(
                read_first_file(&disk, &[STATE_PATH], "link").unwrap().len() as u64,
                length / 3
            );
            disk.mount_file_system().remove_file(&link_path).unwrap();
        }
    }
}

#[test]
fn repair_the_open_segment_and_refill_its_details_without_any_load() {
    let mut cluster = start_cluster(4, 1);
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    cluster.replicas[1].kill_process();
    cluster.start_replica(1);
    cluster.run_blocks(20);
    stop_load(&mut cluster);
    wait_for_details(&mut cluster, 1);
    for damage in [Damage::Remove, Damage::FlipFirstBit, Damage::FailRead] {
        let replica = &cluster.replicas[1];
        for prefix in ["segment-0", "details-"] {
            let (path, length) = replica.list_files(STATE_PATH, prefix).pop().unwrap();
            damage_file(&replica.disk, &path, length, damage);
        }
        let counters = [StateCounter::Repaired, StateCounter::DetailsRefilled];
        for (counter, count) in counters.map(|counter| (counter, replica.get_count(counter))) {
            cluster.run_until(|cluster| cluster.replicas[1].get_count(counter) > count);
        }
        wait_for_details(&mut cluster, 1);
        assert_eq!(cluster.replicas[1].alarms, BTreeMap::new());
    }

    // The records that follow must reach the new file.
    cluster.has_load = true;
    cluster.run_blocks(20);
    stop_load(&mut cluster);
    wait_for_details(&mut cluster, 1);
    cluster.replicas[1].lose_power();
    let fetched_count = cluster.replicas[1].get_count(StateCounter::SegmentFetched);
    cluster.start_replica(1);
    wait_for_details(&mut cluster, 1);
    assert_eq!(
        cluster.replicas[1].get_count(StateCounter::SegmentFetched),
        fetched_count
    );
}

#[test]
fn omit_damaged_details_and_raise_the_alarm_until_a_peer_has_them() {
    let mut cluster = start_retaining_cluster(20);
    stop_load(&mut cluster);
    let (path, length) = cluster.replicas[1]
        .list_files(STATE_PATH, "details-")
        .remove(0);
    damage_file(
        &cluster.replicas[1].disk,
        &path,
        length,
        Damage::FlipFirstBit,
    );
    cluster
        .replicas
        .iter_mut()
        .for_each(|replica| replica.behavior = Behavior::Refusing);
    let pages = read_details(&mut cluster, 0);
    assert_eq!(pages[1].entries, pages[0].entries[1..]);
    cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key(ALARM_KIND));
    assert_eq!(
        cluster.replicas[1]
            .details
            .as_ref()
            .unwrap()
            .missing_segments,
        vec![(0..1)]
    );
    let result =
        open_state(&cluster, STATE_PATH, &[]).write_backup(Path::new("/backup"), |_, _| {});
    assert!(
        matches!(result, Err(OfflineError::MissingDetails(1))),
        "{result:?}"
    );

    cluster.replicas[3].behavior = Behavior::Honest;
    cluster.run_until(|cluster| !cluster.replicas[1].alarms.contains_key(ALARM_KIND));
    stop_load(&mut cluster);
    wait_for_details(&mut cluster, 1);
}

#[test]
fn back_up_and_restore_the_details_of_the_stored_segments() {
    let mut cluster = start_cluster(4, 0);
    for block_count in [20, 3, 150] {
        cluster.run_blocks(block_count);
        let state = open_state(&cluster, STATE_PATH, &[ARCHIVE_PATH.as_ref()]);
        state.write_backup(Path::new("/backup"), |_, _| {}).unwrap();
    }
    let backup = open_state(&cluster, "/backup", &[]);
    backup
        .restore_state(Path::new("/restored"), None, |_, _| {})
        .unwrap();
    let indexes = backup.get_first_stored_segment() * 16..backup.get_summary().record_count;
    for directory in ["/backup", "/restored"] {
        expect_durable_details(&cluster, 1, &[directory], indexes.clone());
        let [details, segments] = ["details-", "segment-0"]
            .map(|prefix| cluster.replicas[1].list_files(directory, prefix));
        assert!(details.len() <= segments.len());
    }
}
