//! The audit, the export and the restore on files that are damaged, outdated or not yet archived.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use heronfield_admin::{format_segment_name, parse_segment_name};
use serde_json::json;

use super::{CONFIG, FIRST_SEGMENT_NAME, count_archived_segments, start_expiring_cluster};
use crate::support::{
    BackgroundCommand, Load, PROGRAM, TestCluster, flip_bit, list_entries, wait_until,
};
use crate::view_reset::reset_stopped_cluster;

fn list_segment_numbers(directory: &Path) -> Vec<u64> {
    let paths = list_entries(directory).into_iter();
    Vec::from_iter(paths.filter_map(|path| parse_segment_name(path.file_name()?.to_str()?)))
}

fn truncate_file(path: &Path) {
    fs::write(path, &fs::read(path).unwrap()[..100]).unwrap();
}

fn remove_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

fn append_byte(path: &Path) {
    fs::write(path, [fs::read(path).unwrap(), vec![0]].concat()).unwrap();
}

/// Returns a stopped cluster in which `backup` holds an earlier checkpoint of replica 0, whose
/// segments have all reached `store` since.
pub(super) fn build_backup_and_store() -> TestCluster {
    let (mut cluster, load) = start_expiring_cluster();
    cluster
        .run_command(&format!("backup create backup {CONFIG}"))
        .expect_success();
    let numbers = list_segment_numbers(&cluster.directory.get_root().join("backup/state"));
    wait_until("the segments of the backup are archived", || {
        count_archived_segments(&cluster) as u64 > *numbers.last().unwrap()
    });
    drop(load);
    cluster.processes.kill_all_replicas();
    cluster
        .run_command(&format!("archive export store {CONFIG}"))
        .expect_success();
    cluster
}

#[test]
fn audit_every_copy_and_every_file_that_a_restore_needs() {
    let cluster = build_backup_and_store();
    let root = cluster.directory.get_root();
    let state = root.join("backup/state");
    let is_image = |path: &PathBuf| {
        path.file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with("image-")
    };
    let image = list_entries(&state).into_iter().find(is_image).unwrap();
    let name = format_segment_name(list_segment_numbers(&state)[0]);
    let (segment, stored_segment) = (state.join(&name), root.join("store").join(&name));
    let audit = "audit backup --genesis genesis.json --archive store --accounts-file accounts.csv";
    for (path, damage_file, expected_message) in [
        (&image, flip_bit as fn(&Path), "backup/state/image-"),
        (&image, remove_file, "backup/state/image-"),
        (&segment, flip_bit, "backup/state/segment-0"),
        (&segment, remove_file, "backup/state/segment-0"),
        (&segment, append_byte, "backup/state/segment-0"),
        (&stored_segment, truncate_file, "store/segment-0"),
        (&stored_segment, append_byte, "store/segment-0"),
    ] {
        let original = fs::read(path).unwrap();
        damage_file(path);
        cluster.run_command(audit).expect_failure(expected_message);
        fs::write(path, original).unwrap();
    }
    cluster.run_command(audit).expect_success();
}

#[test]
fn audit_a_new_backup_of_a_loaded_replica_from_genesis() {
    let (cluster, _load) = start_expiring_cluster();
    for command in [
        &format!("backup create backup {CONFIG}"),
        &format!("archive export store {CONFIG}"),
        "audit backup --genesis genesis.json --archive store --accounts-file accounts.csv",
    ] {
        cluster.run_command(command).expect_success();
    }
}

#[test]
fn audit_backup_that_was_interrupted_before_its_cleanup() {
    let cluster = build_backup_and_store();
    let state = cluster.directory.get_root().join("backup/state");
    let old_segment = state.join(format_segment_name(list_segment_numbers(&state)[0]));
    let open_records = fs::read(&old_segment).unwrap()[..100].to_vec();
    cluster
        .run_command(&format!("backup create backup {CONFIG}"))
        .expect_success();
    assert!(!old_segment.exists());
    fs::write(old_segment, open_records).unwrap();
    cluster
        .run_command("audit backup --genesis genesis.json")
        .expect_success();
}

#[test]
fn replace_or_report_a_damaged_object_of_the_store() {
    let cluster = build_backup_and_store();
    let (root, data) = (
        cluster.directory.get_root(),
        cluster.directory.get_data_directory(0),
    );
    let stored_path = root.join("store").join(FIRST_SEGMENT_NAME);
    let original = fs::read(&stored_path).unwrap();
    let export = format!("archive export store {CONFIG}");
    for damage_file in [truncate_file, flip_bit, truncate_file] {
        damage_file(&stored_path);
        assert_eq!(
            cluster.run_command(&export).expect_success()["copied_count"],
            1
        );
        assert_eq!(fs::read(&stored_path).unwrap(), original);
        assert_eq!(
            cluster.run_command(&export).expect_success()["copied_count"],
            0
        );
    }

    // As after a disk replacement, the segment is a gap that only the store lists.
    remove_file(&data.join("archive").join(FIRST_SEGMENT_NAME));
    truncate_file(&stored_path);
    let second_path = root.join("store").join(format_segment_name(1));
    for expected_numbers in [json!([0]), json!([0, 1])] {
        let result = cluster.run_command(&format!("{export} --prune-above 0"));
        let summary = result.expect_failure(FIRST_SEGMENT_NAME).parse_json();
        assert_eq!(summary["failed_segments"], expected_numbers);
        truncate_file(&second_path);
    }
    let mut cluster = cluster;
    cluster.restart_replicas(0..7);
    wait_until("the segment is refilled", || {
        data.join("archive").join(FIRST_SEGMENT_NAME).exists()
    });
}

#[test]
fn replace_verified_objects_that_a_view_reset_has_dropped() {
    let mut cluster = build_backup_and_store();
    let export = format!("archive export store {CONFIG}");
    cluster.run_command(&export).expect_success();
    let store = cluster.directory.get_root().join("store");
    let data = cluster.directory.get_data_directory(0);
    let list_path = data.join("state/verified-objects");
    let verified_list = fs::read(&list_path).unwrap();
    for index in 0..7 {
        fs::remove_dir_all(cluster.directory.get_data_directory(index)).unwrap();
    }
    cluster
        .run_command(&format!("backup restore backup {CONFIG}"))
        .expect_success();
    fs::write(list_path, verified_list).unwrap();
    reset_stopped_cluster(&mut cluster);

    let name = format_segment_name(*list_segment_numbers(&store).last().unwrap());
    let archived_path = data.join("archive").join(&name);
    let load = Load::start_load(&cluster);
    wait_until("the segment is archived again", || archived_path.exists());
    drop(load);
    cluster.processes.kill_all_replicas();
    cluster.run_command(&export).expect_success();
    assert!(fs::read(store.join(name)).unwrap() == fs::read(archived_path).unwrap());
}

#[test]
fn prune_nothing_into_an_unmounted_store() {
    let cluster = build_backup_and_store();
    let archive = cluster.directory.get_data_directory(0).join("archive");
    let size = archive.join(FIRST_SEGMENT_NAME).metadata().unwrap().len();
    cluster
        .run_command(&format!(
            "archive export store {CONFIG} --prune-above {}",
            3 * size
        ))
        .expect_success();
    let expected_numbers = list_segment_numbers(&archive);
    assert!(!expected_numbers.is_empty());
    for _ in 0..2 {
        cluster
            .run_command(&format!(
                "archive export mount-point {CONFIG} --prune-above 0"
            ))
            .expect_failure(FIRST_SEGMENT_NAME);
        assert_eq!(list_segment_numbers(&archive), expected_numbers);
    }
}

#[test]
fn prune_nothing_into_a_new_store_that_may_be_unmounted_or_mistyped() {
    let cluster = build_backup_and_store();
    let (archive, root) = (
        cluster.directory.get_data_directory(0).join("archive"),
        cluster.directory.get_root(),
    );
    let expected_numbers = list_segment_numbers(&archive);
    fs::create_dir(root.join("volume")).unwrap();
    for (store, expected_text) in [
        ("volume", "no volume is mounted there"),
        ("volume/store", "no volume is mounted there"),
        ("volume/ledger/store", "its parent does not exist"),
        ("stroe", "earlier exports have used"),
    ] {
        let command = format!("archive export {store} {CONFIG} --prune-above 0");
        cluster.run_command(&command).expect_failure(expected_text);
        assert_eq!(list_segment_numbers(&archive), expected_numbers);
    }
    assert_eq!(fs::read_dir(root.join("volume")).unwrap().count(), 0);
    for options in ["", "--prune-above 0"] {
        let command = format!("archive export volume/store {CONFIG} {options}");
        cluster.run_command(&command).expect_success();
    }
    assert!(list_segment_numbers(&archive).is_empty());
}

#[test]
fn repeat_a_first_pruning_export_that_has_failed_or_was_killed() {
    let cluster = build_backup_and_store();
    let (data_directory, root) = (
        cluster.directory.get_data_directory(0),
        cluster.directory.get_root(),
    );
    fs::remove_file(data_directory.join("state/export-stores")).unwrap();
    let expected_numbers = list_segment_numbers(&data_directory.join("archive"));
    let export = format!("archive export new-store {CONFIG} --prune-above 0");
    for fault in ["error=ENOSPC", "signal=KILL"] {
        let mut command = std::process::Command::new("strace");
        let injection = format!("inject=/^rename:{fault}");
        command.args(["-f", "-o", "trace", "-e", &injection, PROGRAM]);
        let status = command
            .args(export.split(' '))
            .current_dir(root)
            .output()
            .unwrap()
            .status;
        assert!(!status.success(), "fault={fault}");
    }
    cluster.run_command(&export).expect_success();
    assert_eq!(
        list_segment_numbers(&root.join("new-store")),
        expected_numbers
    );
}

#[test]
fn prune_nothing_into_an_unmounted_mount_point_with_other_files_at_the_first_export() {
    let cluster = build_backup_and_store();
    let (data_directory, root) = (
        cluster.directory.get_data_directory(0),
        cluster.directory.get_root(),
    );
    fs::remove_file(data_directory.join("state/export-stores")).unwrap();
    let expected_numbers = list_segment_numbers(&data_directory.join("archive"));
    fs::create_dir_all(root.join("volume/ledger")).unwrap();
    fs::write(root.join("volume/ledger/NOT_MOUNTED"), "").unwrap();
    for store in [
        "volume",
        "volume/store",
        "volume/ledger",
        "volume/ledger/store",
    ] {
        let command = format!("archive export {store} {CONFIG} --prune-above 0");
        cluster
            .run_command(&command)
            .expect_failure("no volume is mounted there");
        assert_eq!(
            list_segment_numbers(&data_directory.join("archive")),
            expected_numbers
        );
    }
    // An existing store needs no recorded id, as after the replacement of the replica's disk.
    fs::rename(root.join("store"), root.join("volume/store")).unwrap();
    let command = format!("archive export volume/store {CONFIG} --prune-above 0");
    let summary = cluster.run_command(&command).expect_success();
    assert_eq!(summary["pruned_count"], expected_numbers.len());
}

#[test]
fn prune_nothing_into_a_mount_point_that_holds_copies_of_the_pruned_segments() {
    let cluster = build_backup_and_store();
    let archive = cluster.directory.get_data_directory(0).join("archive");
    let size = archive.join(FIRST_SEGMENT_NAME).metadata().unwrap().len();
    let root = cluster.directory.get_root();
    let swap_store = |hidden_name: &str, visible_name: &str| {
        fs::rename(root.join("store"), root.join(hidden_name)).unwrap();
        fs::rename(root.join(visible_name), root.join("store")).unwrap();
    };
    let run_export =
        |options: &str| cluster.run_command(&format!("archive export store {CONFIG} {options}"));
    fs::create_dir(root.join("mount-point")).unwrap();

    swap_store("disk", "mount-point");
    run_export("--prune-above 0").expect_failure("not the store of the earlier exports");
    assert_eq!(fs::read_dir(root.join("store")).unwrap().count(), 0);
    run_export("").expect_success();
    swap_store("mount-point", "disk");
    let summary = run_export(&format!("--prune-above {}", 3 * size)).expect_success();
    assert_ne!(summary["pruned_count"], 0);

    let expected_numbers = list_segment_numbers(&archive);
    swap_store("disk", "mount-point");
    run_export("--prune-above 0").expect_failure("not the store of the earlier exports");
    assert_eq!(list_segment_numbers(&archive), expected_numbers);

    // The documented way to adopt a replaced store.
    fs::remove_file(archive.with_file_name("state/export-stores")).unwrap();
    let summary = run_export("--prune-above 0").expect_success();
    assert_eq!(summary["pruned_count"], expected_numbers.len());
}

#[test]
fn keep_unarchived_segments_in_a_restore() {
    let (mut cluster, load) = start_expiring_cluster();
    cluster.stop_replica(6);
    let state = cluster.directory.get_data_directory(6).join("state");
    let numbers = list_segment_numbers(&state);
    wait_until("the others have archived those segments", || {
        count_archived_segments(&cluster) as u64 > *numbers.last().unwrap()
    });
    drop(load);
    for command in [
        format!("backup create backup {CONFIG}"),
        "backup restore backup --config replica-6/replica.toml".into(),
    ] {
        cluster.run_command(&command).expect_success();
    }
    cluster.processes.kill_all_replicas();
    // No peer runs, so the segments can come only from the replica's own disk. The last two may be
    // uncertified or open.
    cluster.start_replicas([6]);
    let archive = state.with_file_name("archive");
    wait_until("the replica has archived its segments", || {
        let archived_numbers = list_segment_numbers(&archive);
        numbers[..numbers.len() - 2]
            .iter()
            .all(|number| archived_numbers.contains(number))
    });
}

#[test]
#[cfg(target_os = "linux")]
fn sync_a_copy_that_the_store_already_has_before_pruning() {
    let cluster = build_backup_and_store();
    let script = format!(
        "exec strace -f -y -o trace -e trace=fsync,fdatasync,/^unlink \"$0\" --json \
         archive export store {CONFIG} --prune-above 0"
    );
    let mut command = std::process::Command::new("sh");
    command.current_dir(cluster.directory.get_root());
    let export = BackgroundCommand::start_command(command.args(["-c", &script, PROGRAM]));
    assert_eq!(export.wait_for_exit().expect_success()["copied_count"], 0);
    let trace = cluster.read_file("trace");
    let (earlier_calls, _) = trace
        .split_once(&format!("archive/{FIRST_SEGMENT_NAME}\""))
        .unwrap();
    for descriptor in [format!("/store/{FIRST_SEGMENT_NAME}>"), "/store>".into()] {
        let is_sync = |call: &str| call.contains("sync(") && call.contains(&descriptor);
        assert!(earlier_calls.lines().any(is_sync), "{descriptor}: {trace}");
    }
}

#[test]
fn keep_the_versions_of_objects_in_a_shared_directory() {
    let cluster = build_backup_and_store();
    let store = cluster.directory.get_root().join("store");
    fs::create_dir(store.join(".snapshot")).unwrap();
    fs::set_permissions(&store, fs::Permissions::from_mode(0o755)).unwrap();
    let read_change_time = || {
        let metadata = store.join(FIRST_SEGMENT_NAME).metadata().unwrap();
        (metadata.ctime(), metadata.ctime_nsec())
    };
    let expected_time = read_change_time();
    for command in ["archive export", "archive fetch", "audit --archive"] {
        cluster
            .run_command(&format!("{command} store {CONFIG}"))
            .expect_success();
        assert_eq!(read_change_time(), expected_time, "command={command}");
    }
}

#[test]
fn replace_links_to_an_old_disk_before_recording_gaps_as_pruned() {
    let cluster = build_backup_and_store();
    let root = cluster.directory.get_root();
    let (archive, old_disk) = (root.join("replica-0/data/archive"), root.join("old-disk"));
    fs::rename(&archive, &old_disk).unwrap();
    fs::create_dir(&archive).unwrap();
    for name in list_segment_numbers(&old_disk)
        .into_iter()
        .map(format_segment_name)
    {
        remove_file(&root.join("store").join(&name));
        symlink(old_disk.join(&name), root.join("store").join(&name)).unwrap();
    }
    cluster
        .run_command(&format!("archive export store {CONFIG} --prune-above 0"))
        .expect_success();
    fs::remove_dir_all(old_disk).unwrap();
    cluster
        .run_command(&format!(
            "audit {CONFIG} --archive store --accounts-file accounts.csv"
        ))
        .expect_success();
}

#[test]
fn export_and_fetch_the_other_segments_if_one_object_fails() {
    let cluster = build_backup_and_store();
    let archive = cluster.directory.get_data_directory(0).join("archive");
    let store = cluster.directory.get_root().join("store");
    let numbers = list_segment_numbers(&archive);
    for &number in &numbers {
        remove_file(&store.join(format_segment_name(number)));
        // The kill may have interrupted the expiry, and a fetch skips what `state` still holds.
        let state_path = archive
            .with_file_name("state")
            .join(format_segment_name(number));
        if state_path.exists() {
            remove_file(&state_path);
        }
    }
    // The read of one object fails, and the write of another.
    fs::create_dir(store.join(FIRST_SEGMENT_NAME)).unwrap();
    fs::create_dir(store.join(format_segment_name(1) + ".tmp.tmp")).unwrap();
    let result = cluster.run_command(&format!("archive export store {CONFIG} --prune-above 0"));
    let summary = result.expect_failure("Is a directory").parse_json();
    assert_eq!(summary["failed_segments"], json!([0, 1]));
    assert_eq!(list_segment_numbers(&archive), [0, 1]);

    remove_file(&archive.join(FIRST_SEGMENT_NAME));
    let result = cluster.run_command(&format!("archive fetch store {CONFIG}"));
    let summary = result.expect_failure("Is a directory").parse_json();
    assert_eq!(summary["failed_segments"], json!([0]));
    assert_eq!(list_segment_numbers(&archive), numbers[1..]);
}
