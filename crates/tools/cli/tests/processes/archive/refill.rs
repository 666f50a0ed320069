//! Expired history through disk replacements, deletions and uneven pruning.

use std::fs;

use heronfield_client::QueryError;
use heronfield_protocol::ResultCode;
use pollster::block_on;
use serde_json::{Value, json};

use super::{CONFIG, EXPIRING_TRANSFER, FIRST_SEGMENT_NAME, start_expiring_cluster};
use crate::exactly_once::expired_ids::expire_records;
use crate::support::{Load, TestCluster, list_entries, wait_until};

const STATEMENT: &str = "statement 1 --from 2020-01-01T00:00:00Z --config bank-1/bank.toml";
const RECEIPT: &str = "receipt get --record-index 0 --config bank-1/bank.toml";

/// Returns an idle cluster whose replicas have all archived the first transfer, and its statement.
fn start_idle_cluster() -> (TestCluster, Value) {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    wait_until("every replica has archived the first segment", || {
        cluster.is_segment_only_in_archives(0)
    });
    let statement = cluster.run_command(STATEMENT).expect_success();
    assert_eq!(statement["entries"][0]["amount"], "-7.25");
    (cluster, statement)
}

fn has_first_segment(cluster: &TestCluster, index: usize) -> bool {
    let directory = cluster.directory.get_data_directory(index);
    directory.join("archive").join(FIRST_SEGMENT_NAME).exists()
}

#[track_caller]
fn run_on_replica(cluster: &TestCluster, index: usize, arguments: &str) -> Value {
    cluster
        .run_command(&format!(
            "{arguments} --config replica-{index}/replica.toml"
        ))
        .expect_success()
}

#[test]
fn keep_every_transfer_when_all_disks_are_replaced_in_turn() {
    let (mut cluster, expected_statement) = start_idle_cluster();
    run_on_replica(&cluster, 0, "backup create backup");
    for index in 0..7 {
        run_on_replica(&cluster, index, "replica can-stop --spare 1 --wait 50");
        cluster.stop_replica(index);
        fs::remove_dir_all(cluster.directory.get_data_directory(index)).unwrap();
        if index % 2 == 1 {
            run_on_replica(&cluster, index, "backup restore backup");
        }
        cluster.restart_replicas([index]);
        run_on_replica(&cluster, index, "archive status --wait 50");
    }
    assert_eq!(
        cluster.run_command(STATEMENT).expect_success(),
        expected_statement
    );
    cluster.run_command(RECEIPT).expect_success();
    for index in 0..7 {
        let audit = run_on_replica(&cluster, index, "audit --accounts-file accounts.csv");
        assert_eq!(audit["verified_record_count"], audit["record_count"]);
    }
}

#[test]
fn serve_statements_from_three_holders_and_receipts_from_one() {
    let (mut cluster, expected_statement) = start_idle_cluster();
    for index in 0..6 {
        run_on_replica(
            &cluster,
            index,
            &format!("archive export store-{index} --prune-above 0"),
        );
        // A running replica may still answer from memory.
        cluster.stop_replica(index);
        cluster.restart_replicas([index]);
        for _ in 0..3 {
            let result = cluster.run_command(STATEMENT);
            match index {
                0..4 => assert_eq!(result.expect_success(), expected_statement),
                _ => _ = result.expect_failure("too_old"),
            }
            cluster.run_command(RECEIPT).expect_success();
        }
    }
    wait_until("the replica has noticed the pruning", || {
        run_on_replica(&cluster, 0, "archive status")["stored_segments"][0]["start"] != 0
    });
    assert!(!has_first_segment(&cluster, 0));
}

/// Prunes the same segments on replicas 1 to 6, and waits until they report that.
///
/// Segments can still expire after the load has ended. One pass could thus leave a segment on
/// replica 1 alone, which then must not stop.
fn prune_peers_equally(cluster: &mut TestCluster) {
    let mut pruned_counts = [0; 6];
    wait_until("the peers have pruned the same segments", || {
        for (index, count) in (1..).zip(&mut pruned_counts) {
            let export = format!("archive export store-{index} --prune-above 0");
            let summary = run_on_replica(cluster, index, &export);
            *count += summary["pruned_count"].as_u64().unwrap();
        }
        pruned_counts == [pruned_counts[0]; 6]
    });
    cluster.wait_for_status("the peers have noticed the pruning", |report| {
        report.replicas[1..].iter().all(|replica| {
            let archive = replica.archive.as_ref();
            archive.is_some_and(|archive| archive.stored_segments[0].start == pruned_counts[0])
        })
    });
}

#[test]
fn report_a_gap_until_a_store_or_a_peer_fills_it() {
    let (mut cluster, expected_statement) = start_idle_cluster();
    prune_peers_equally(&mut cluster);
    let root = cluster.directory.get_root().to_owned();
    fs::rename(root.join("replica-0/data/archive"), root.join("lost")).unwrap();
    cluster.wait_for_status("the alarm is raised", |report| {
        report.replicas[0].alarms.contains_key("archive_incomplete")
    });
    // The count can still grow between the two reads.
    wait_until("the metric equals missing_count", || {
        let status = cluster.run_command(&format!("archive status {CONFIG}"));
        let missing_count = &status.expect_failure("incomplete").parse_json()["missing_count"];
        let metrics = cluster.fetch_monitoring_path(0, "/metrics");
        let expected_line = format!("heronfield_archive_missing_segments {missing_count}.0");
        metrics.lines().any(|line| line == expected_line)
    });
    assert_eq!(
        run_on_replica(&cluster, 1, "replica can-stop")["incomplete_archives"],
        json!([0])
    );
    cluster
        .run_command(&format!("archive export store-0 {CONFIG}"))
        .expect_failure(FIRST_SEGMENT_NAME);

    for index in [1, 2] {
        run_on_replica(&cluster, index, &format!("archive fetch store-{index}"));
    }
    run_on_replica(&cluster, 0, "archive status --wait 50");
    assert_eq!(
        cluster.run_command(STATEMENT).expect_success(),
        expected_statement
    );
}

#[test]
fn record_earlier_pruning_at_the_next_export() {
    let (mut cluster, _) = start_idle_cluster();
    cluster.stop_replica(0);
    let prune = "archive export store --prune-above 0";
    run_on_replica(&cluster, 0, prune);
    fs::remove_file(
        cluster
            .directory
            .get_data_directory(0)
            .join("state/pruned-segments"),
    )
    .unwrap();
    run_on_replica(&cluster, 0, prune);
    cluster.restart_replicas([0]);
    run_on_replica(&cluster, 0, "archive status --wait 50");
    assert!(!has_first_segment(&cluster, 0));
}

fn replace_disk(cluster: &mut TestCluster, index: usize) {
    cluster.stop_replica(index);
    fs::remove_dir_all(cluster.directory.get_data_directory(index)).unwrap();
    cluster.restart_replicas([index]);
}

/// An export fails until the replica has stored a checkpoint, and has refilled the gaps that `store_name` lacks.
fn prune_after_refill(cluster: &TestCluster, index: usize, store_name: &str) {
    let export = format!(
        "archive export {store_name} --prune-above 0 --config replica-{index}/replica.toml"
    );
    wait_until("the export succeeds", || {
        cluster.run_command(&export).exit_code == Some(0)
    });
}

/// Writes until no state directory has a segment of the span that holds the newest record.
fn archive_newest_span(cluster: &TestCluster) {
    let client = cluster.connect_bank(3);
    let range = block_on(client.find_range(None, None, None)).unwrap();
    let newest_number = range.record_count / client.get_genesis().parameters.segment_record_count;
    let last_number = (newest_number + 1).next_multiple_of(16) - 1;
    wait_until("the span is archived", || {
        expire_records(cluster);
        cluster.is_segment_only_in_archives(last_number)
    });
}

#[test]
fn skip_pruned_segments_after_five_disks_are_replaced() {
    let mut cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0",
    );
    cluster.run_command(EXPIRING_TRANSFER).expect_success();
    archive_newest_span(&cluster);
    let data_directory = cluster.directory.get_data_directory(0);
    let read_first_index = || {
        let mut paths = ["state", "archive"]
            .map(|name| data_directory.join(name).join("index-0000000000.l1.v1"))
            .into_iter();
        paths.find_map(|path| fs::read(path).ok())
    };
    let mut expected_index = None;
    wait_until("the first span is indexed", || {
        expected_index = read_first_index();
        expected_index.is_some()
    });
    let export_archives = |cluster: &TestCluster, options: &str| {
        for index in 0..7 {
            run_on_replica(cluster, index, "archive status --wait 50");
            let export = format!("archive export store-{index} {options}");
            run_on_replica(cluster, index, &export);
        }
    };
    export_archives(&cluster, "--prune-above 0");
    // Each store must have every segment that replicas 5 and 6 have pruned.
    archive_newest_span(&cluster);
    export_archives(&cluster, "");
    for index in 0..5 {
        replace_disk(&mut cluster, index);
        prune_after_refill(&cluster, index, &format!("store-{index}"));
    }
    assert!(read_first_index() == expected_index);

    // The last span with a pruned segment is indexed from the store and the archive.
    archive_newest_span(&cluster);
    let clients = [4, 2].map(|bank_id| cluster.connect_bank(bank_id));
    let read_feed = |index: usize| block_on(clients[index].read_page(None, 0..u64::MAX, 100));
    export_archives(&cluster, "");
    wait_until("the feed without a pruned entry is served", || {
        read_feed(0).is_ok()
    });
    wait_until("the feed with a pruned entry is too_old", || {
        read_feed(1).unwrap_err() == QueryError::Refused(ResultCode::TooOld)
    });
}

#[test]
fn answer_too_old_for_a_repeat_of_a_pruned_transfer_without_a_span_index() {
    let (mut cluster, _) = start_idle_cluster();
    for index in 0..7 {
        cluster.stop_replica(index);
        let export = format!("archive export store-{index} --prune-above 0");
        run_on_replica(&cluster, index, &export);
        for name in ["state", "archive"] {
            let directory = cluster.directory.get_data_directory(index).join(name);
            _ = fs::remove_file(directory.join("index-0000000000.l1.v1"));
        }
    }
    cluster.restart_replicas(0..7);
    wait_until("the repeat is too_old", || {
        let repeat = cluster.run_command(EXPIRING_TRANSFER);
        repeat.stderr.contains("too_old")
    });
}

#[test]
fn complete_an_empty_archive_and_store_with_the_store_of_a_pruned_peer() {
    let (mut cluster, _) = start_idle_cluster();
    prune_peers_equally(&mut cluster);
    replace_disk(&mut cluster, 0);
    wait_until("`archive status` names the remedy", || {
        let status = cluster.run_command(&format!("archive status {CONFIG}"));
        status.stderr.contains("copy one of their stores")
    });
    let export = format!("archive export store-0 {CONFIG} --prune-above 0");
    wait_until("the export reports the first segment", || {
        let export = cluster.run_command(&export);
        export.stderr.contains(FIRST_SEGMENT_NAME)
    });

    let root = cluster.directory.get_root();
    for path in list_entries(&root.join("store-1")) {
        if !path.ends_with("store-id-1") {
            fs::copy(&path, root.join("store-0").join(path.file_name().unwrap())).unwrap();
        }
    }
    prune_after_refill(&cluster, 0, "store-0");
    run_on_replica(&cluster, 0, "archive status --wait 50");
    assert!(!has_first_segment(&cluster, 0));
}

#[test]
fn report_pruned_segments_that_the_store_lacks() {
    let (cluster, _) = start_idle_cluster();
    run_on_replica(&cluster, 0, "archive export store --prune-above 0");
    let store = cluster.directory.get_root().join("store");
    fs::remove_file(store.join(FIRST_SEGMENT_NAME)).unwrap();
    for store_name in ["store", "empty-mount-point"] {
        cluster
            .run_command(&format!("archive export {store_name} {CONFIG}"))
            .expect_failure(FIRST_SEGMENT_NAME);
    }
    run_on_replica(&cluster, 0, "archive fetch --peers");
    run_on_replica(&cluster, 0, "archive export store");
    assert!(store.join(FIRST_SEGMENT_NAME).exists());
}

#[test]
fn refill_a_segment_that_is_a_dangling_link() {
    let (mut cluster, _) = start_idle_cluster();
    let archive = cluster.directory.get_data_directory(0).join("archive");
    let path = archive.join(FIRST_SEGMENT_NAME);
    cluster.stop_replica(0);
    let expected_contents = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("missing-target", &path).unwrap();
    cluster.restart_replicas([0]);
    wait_until("the segment is refilled", || has_first_segment(&cluster, 0));
    assert_eq!(fs::read(&path).unwrap(), expected_contents);
}

#[test]
fn refill_a_segment_that_was_pruned_and_fetched_back() {
    let (cluster, _) = start_idle_cluster();
    let path = cluster
        .directory
        .get_data_directory(0)
        .join("archive")
        .join(FIRST_SEGMENT_NAME);
    run_on_replica(&cluster, 0, "archive export store --prune-above 0");
    run_on_replica(&cluster, 0, "archive fetch store");
    fs::remove_file(path).unwrap();
    wait_until("the segment is refilled", || has_first_segment(&cluster, 0));
}

/// Opening a named pipe blocks, as every call on a hung network mount does.
#[cfg(target_os = "linux")]
fn hang_archive(cluster: &mut TestCluster) -> heronfield::status::StatusReport {
    let root = cluster.directory.get_root();
    let pipe_path = root.join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, 0o600.into()).unwrap();
    fs::rename(
        pipe_path,
        root.join("replica-0/data/archive").join(FIRST_SEGMENT_NAME),
    )
    .unwrap();
    cluster.wait_for_status("the alarm is raised", |report| {
        let alarm = report.replicas[0].alarms.get("archive_incomplete");
        alarm.is_some_and(|text| text.contains("does not respond"))
            && report.replicas[0].archive.is_none()
    })
}

#[test]
#[cfg(target_os = "linux")]
fn store_checkpoints_and_raise_an_alarm_while_the_archive_hangs() {
    let (mut cluster, _) = start_idle_cluster();
    let root = cluster.directory.get_root().to_owned();
    let path = root.join("replica-0/data/archive").join(FIRST_SEGMENT_NAME);
    let stable_number = hang_archive(&mut cluster).replicas[0].stable_checkpoint;
    cluster
        .run_command(&format!("archive status {CONFIG}"))
        .expect_failure("has not listed its archive");
    wait_until("a later checkpoint is stored", || {
        run_on_replica(&cluster, 0, "backup create backup")["checkpoint"].as_u64() > stable_number
    });

    let writer = fs::File::options()
        .read(true)
        .write(true)
        .open(&path)
        .unwrap();
    fs::remove_file(&path).unwrap();
    wait_until("the segment is refilled", || has_first_segment(&cluster, 0));
    run_on_replica(&cluster, 0, "archive status --wait 50");
    drop(writer);

    hang_archive(&mut cluster);
    cluster.stop_replica(0);
}

#[test]
fn keep_running_and_restart_while_the_archive_links_to_a_missing_mount() {
    let (mut cluster, expected_statement) = start_idle_cluster();
    let root = cluster.directory.get_root().to_owned();
    let (link, mount) = (root.join("replica-0/data/archive"), root.join("mount"));
    cluster.stop_replica(0);
    fs::rename(&link, &mount).unwrap();
    std::os::unix::fs::symlink(&mount, &link).unwrap();
    cluster.restart_replicas([0]);
    let wait_for_alarm = |cluster: &mut TestCluster| {
        cluster.wait_for_status("the alarm is raised", |report| {
            let alarm = report.replicas[0].alarms.get("archive_incomplete");
            alarm.is_some_and(|text| text.contains("stay in the state directory"))
                && report.replicas[0].archive.is_none()
        });
    };

    fs::rename(&mount, root.join("unmounted")).unwrap();
    wait_for_alarm(&mut cluster);
    cluster.stop_replica(0);
    cluster.restart_replicas([0]);
    wait_for_alarm(&mut cluster);
    assert!(link.is_symlink() && !mount.exists());

    fs::rename(root.join("unmounted"), &mount).unwrap();
    run_on_replica(&cluster, 0, "archive status --wait 50");
    assert!(has_first_segment(&cluster, 0));
    assert_eq!(
        cluster.run_command(STATEMENT).expect_success(),
        expected_statement
    );
}

#[test]
#[cfg(target_os = "linux")]
fn index_new_segments_while_the_archive_hangs() {
    let (mut cluster, _) = start_idle_cluster();
    let data_directory = cluster.directory.get_data_directory(0);
    hang_archive(&mut cluster);
    let list_indexes = || {
        let mut paths = list_entries(&data_directory.join("state"));
        paths.retain(|path| {
            path.file_name()
                .unwrap()
                .to_string_lossy()
                .starts_with("index-")
        });
        paths
    };
    let index_count = list_indexes().len();
    let load = Load::start_load(&cluster);
    cluster.wait_for_status("eight more segments are indexed", |_| {
        list_indexes().len() >= index_count + 8
    });
    drop(load);
    cluster.stop_replica(0);
}

/// The test holds the lock of an export, whose next entry the replica's empty list would replace.
#[test]
fn write_no_pruned_list_during_an_export() {
    let (mut cluster, _) = start_idle_cluster();
    cluster.stop_replica(0);
    let data_directory = cluster.directory.get_data_directory(0);
    let list_path = data_directory.join("state/pruned-segments");
    fs::remove_file(&list_path).unwrap();
    let export_lock = fs::File::open(data_directory.join("state")).unwrap();
    export_lock.lock().unwrap();
    cluster.restart_replicas([0]);
    run_on_replica(&cluster, 0, "archive status --wait 50");
    assert!(!list_path.exists());
    drop(export_lock);
    wait_until("the replica writes the list", || list_path.exists());
}
