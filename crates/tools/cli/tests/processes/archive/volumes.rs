//! Nothing is written to the disk beneath a missing mount.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use super::{CONFIG, start_expiring_cluster};
use crate::support::{TestCluster, list_entries, wait_until};

/// A mount point of every Linux system that needs no privileges.
const MOUNT_POINT: &str = "/dev/shm";

/// A directory that links to another volume.
struct Volume {
    link: PathBuf,
    content: tempfile::TempDir,
    empty_mount_point: tempfile::TempDir,
}

impl Volume {
    /// Replaces the directory `link` with an empty one on the volume.
    fn attach_at(link: PathBuf) -> Self {
        _ = fs::remove_dir_all(&link);
        let content = tempfile::tempdir_in(MOUNT_POINT).unwrap();
        symlink(&content, &link).unwrap();
        Self {
            link,
            content,
            empty_mount_point: tempfile::tempdir().unwrap(),
        }
    }

    /// Runs `check` while the link and its marker lead to an empty directory, which must stay empty.
    fn run_unmounted(&self, marker_path: &Path, check: impl FnOnce()) {
        wait_until("the marker names the mount point", || {
            fs::read_to_string(marker_path).is_ok_and(|text| text == MOUNT_POINT)
        });
        let redirect = |target: &Path, mount_point: &str| {
            fs::remove_file(&self.link).unwrap();
            symlink(target, &self.link).unwrap();
            fs::write(marker_path, mount_point).unwrap();
        };
        let empty_path = self.empty_mount_point.path().canonicalize().unwrap();
        redirect(&empty_path, empty_path.to_str().unwrap());
        check();
        assert_eq!(list_entries(&empty_path), Vec::<PathBuf>::new());
        redirect(self.content.path(), MOUNT_POINT);
    }
}

#[track_caller]
fn expect_refusal(cluster: &TestCluster, command: &str) {
    let result = cluster.run_command(&format!("{command} {CONFIG}"));
    result.expect_failure("no volume is mounted at");
}

#[test]
fn recover_onto_an_empty_volume_but_refuse_a_missing_one() {
    let (mut cluster, _) = start_expiring_cluster();
    for name in ["data/wal", "data/state", "data"] {
        cluster.stop_replica(0);
        let volume = Volume::attach_at(cluster.directory.get_replica_directory(0).join(name));
        cluster.restart_replicas([0]);
        cluster.stop_replica(0);
        let marker_path = volume.link.with_extension("volume");
        volume.run_unmounted(&marker_path, || expect_refusal(&cluster, "replica run"));

        fs::remove_dir_all(&volume.content).unwrap();
        fs::create_dir(&volume.content).unwrap();
        cluster.restart_replicas([0]);
        // The operator moves the directory off the volume.
        cluster.stop_replica(0);
        fs::remove_file(&volume.link).unwrap();
        cluster.restart_replicas([0]);
        assert!(!marker_path.exists(), "name={name}");
    }
}

#[test]
fn run_without_the_volume_of_the_archive() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    let volume = Volume::attach_at(cluster.directory.get_data_directory(0).join("archive"));
    cluster.restart_replicas([0]);
    cluster
        .run_command(&format!("archive status --wait 50 {CONFIG}"))
        .expect_success();
    cluster.stop_replica(0);
    volume.run_unmounted(&volume.link.with_extension("volume"), || {
        cluster.restart_replicas([0]);
        cluster.wait_for_status("the alarm names the mount", |report| {
            let alarm = report.replicas[0].alarms.get("archive_incomplete");
            alarm.is_some_and(|text| text.contains("no volume is mounted at"))
        });
        expect_refusal(&cluster, "archive fetch --peers");
        cluster.stop_replica(0);
    });
}

#[test]
fn refuse_a_backup_and_an_export_without_their_volume() {
    let (cluster, _) = start_expiring_cluster();
    for (command, name) in [
        ("backup create copy", "copy"),
        ("archive export store", "store"),
    ] {
        let volume = Volume::attach_at(cluster.directory.get_root().join(name));
        cluster
            .run_command(&format!("{command} {CONFIG}"))
            .expect_success();
        let paths = list_entries(&cluster.directory.get_data_directory(0));
        let is_marker = |path: &&PathBuf| path.extension() == Some("volume".as_ref());
        let marker_path = paths.iter().find(is_marker).unwrap();
        volume.run_unmounted(marker_path, || {
            for prefix in ["", "replica-0/../", "missing/../"] {
                expect_refusal(&cluster, &command.replace(name, &format!("{prefix}{name}")));
            }
            expect_refusal(&cluster, &format!("{command}/another"));
        });
        fs::remove_file(marker_path).unwrap();
    }
}
