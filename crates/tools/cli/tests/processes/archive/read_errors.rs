//! A read error may be transient, so an unreadable file must not be exchanged for less.

#![cfg(target_os = "linux")]

use std::fs;
use std::process::Command;

use heronfield_admin::format_details_name;
use heronfield_protocol::ResultCode;

use super::damaged_copies::build_backup_and_store;
use super::{CONFIG, FIRST_SEGMENT_NAME};
use crate::payments::send_payments;
use crate::support::{
    BackgroundCommand, CommandResult, Load, PROGRAM, TestCluster, flip_bit, wait_until,
};

/// Runs a command of replica 0. Of its system calls that open one of `paths`, those that `call_numbers`
/// selects fail with `EIO`.
fn run_with_io_errors(
    cluster: &TestCluster,
    arguments: &str,
    paths: &[&str],
    call_numbers: &str,
) -> CommandResult {
    let injection = format!("inject=/^open:error=EIO:when={call_numbers}");
    let mut command = Command::new("strace");
    command
        .current_dir(cluster.directory.get_root())
        .args(["-f", "-o", "trace", "-e", &injection])
        .args(paths.iter().flat_map(|path| ["-P", path]))
        .args([PROGRAM, "--json"])
        .args(format!("{arguments} {CONFIG}").split(' '));
    let result = BackgroundCommand::start_command(&mut command).wait_for_exit();
    assert!(
        cluster.read_file("trace").contains("INJECTED"),
        "{result:?}"
    );
    result
}

/// Returns a stopped cluster whose `store` and replica 0 have the details of three payments, and the paths of those
/// two copies.
fn build_exported_details() -> (TestCluster, [String; 2]) {
    let mut cluster = TestCluster::start_cluster(
        "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0",
    );
    send_payments(&cluster.connect_bank(1), 0..3, ResultCode::Ok);
    let (name, data) = (
        format_details_name(0),
        cluster.directory.get_data_directory(0),
    );
    let load = Load::start_load(&cluster);
    wait_until("the segment and its details are archived", || {
        [FIRST_SEGMENT_NAME, &name].iter().all(|name| {
            data.join("archive").join(name).exists() && !data.join("state").join(name).exists()
        })
    });
    drop(load);
    cluster.processes.kill_all_replicas();
    cluster
        .run_command(&format!("archive export store {CONFIG}"))
        .expect_success();
    let paths = ["store", "replica-0/data/archive"].map(|directory| format!("{directory}/{name}"));
    (cluster, paths)
}

#[test]
fn export_only_complete_details_over_an_unreadable_object() {
    let (cluster, [stored_path, local_path]) = build_exported_details();
    let root = cluster.directory.get_root();
    let expected_contents = fs::read(root.join(&stored_path)).unwrap();
    let export = "archive export store --prune-above 0";

    flip_bit(&root.join(&local_path));
    let result = run_with_io_errors(&cluster, export, &[&stored_path], "1");
    assert!(fs::read(root.join(&stored_path)).unwrap() == expected_contents);
    result.expect_failure("Input/output error");

    fs::write(root.join(&local_path), &expected_contents).unwrap();
    flip_bit(&root.join(&stored_path));
    run_with_io_errors(&cluster, export, &[&stored_path], "1").expect_success();
    assert!(fs::read(root.join(&stored_path)).unwrap() == expected_contents);
}

#[test]
fn fetch_only_complete_details_over_an_unreadable_file() {
    let (cluster, [stored_path, local_path]) = build_exported_details();
    let root = cluster.directory.get_root();
    let expected_contents = fs::read(root.join(&local_path)).unwrap();
    flip_bit(&root.join(&stored_path));
    // The file stays unreadable, or becomes readable at one of the later reads.
    for call_numbers in ["1+", "1..3", "1..2"] {
        run_with_io_errors(
            &cluster,
            "archive fetch store",
            &[&local_path],
            call_numbers,
        );
        let is_intact = fs::read(root.join(&local_path)).unwrap() == expected_contents;
        assert!(is_intact, "call_numbers={call_numbers}");
    }
}

#[test]
fn keep_a_backup_whose_checkpoint_is_unreadable_until_it_is_replaced() {
    let cluster = build_backup_and_store();
    let paths = ["backup/state/checkpoint", "backup/state/checkpoint.tmp"];
    run_with_io_errors(&cluster, "backup create backup", &paths, "1+")
        .expect_failure("checkpoint.tmp");
    cluster
        .run_command("audit backup --genesis genesis.json")
        .expect_success();
}
