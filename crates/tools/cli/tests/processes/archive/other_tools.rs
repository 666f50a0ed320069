//! Commands that run beside an export, or without a working archive.

use std::fs::{self, File};

use super::{CONFIG, start_expiring_cluster};
use crate::support::BackgroundCommand;

#[test]
fn wait_for_another_export_or_fetch_of_the_same_replica() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    let state_path = cluster.directory.get_data_directory(0).join("state");
    for command in ["export", "fetch"] {
        let lock = File::open(&state_path).unwrap();
        lock.lock().unwrap();
        let arguments = format!("archive {command} store {CONFIG}");
        let mut command =
            BackgroundCommand::start_program(cluster.directory.get_root(), &arguments);
        command.wait_for_message("waiting for another");
        command.expect_running();
        lock.unlock().unwrap();
        command.wait_for_exit().expect_success();
    }
}

#[test]
fn create_a_backup_while_the_archive_cannot_be_listed() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    let archive_path = cluster.directory.get_data_directory(0).join("archive");
    fs::remove_dir_all(&archive_path).unwrap();
    std::os::unix::fs::symlink(&archive_path, &archive_path).unwrap();
    for _ in 0..2 {
        cluster
            .run_command(&format!("backup create saved {CONFIG}"))
            .expect_success();
    }
}
