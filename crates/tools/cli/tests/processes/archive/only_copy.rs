//! Stores and backups that are another name of the replica's own files.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use super::{CONFIG, count_archived_segments, start_expiring_cluster};
use crate::support::list_entries;

fn list_segment_names(directory: &Path) -> Vec<PathBuf> {
    let names = list_entries(directory)
        .into_iter()
        .map(|path| PathBuf::from(path.file_name().unwrap()));
    names
        .filter(|name| name.to_str().unwrap().starts_with("segment-"))
        .collect()
}

#[test]
fn never_prune_the_only_copy_through_a_link() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.stop_replica(0);
    let root = cluster.directory.get_root();
    let (archive, store) = (root.join("replica-0/data/archive"), root.join("store"));
    let names = list_segment_names(&archive);
    let prune = |store: &str| {
        cluster.run_command(&format!("archive export {store} {CONFIG} --prune-above 0"))
    };
    cluster
        .run_command(&format!("archive export store {CONFIG}"))
        .expect_success();

    fs::rename(&archive, root.join("moved")).unwrap();
    symlink(&store, &archive).unwrap();
    symlink(&store, root.join("alias")).unwrap();
    for path in [
        "store",
        "alias",
        "store/nested",
        "replica-0/data/archive",
        "replica-0/data/state/nested",
    ] {
        prune(path).expect_failure("inside the data directory");
    }
    assert_eq!(list_segment_names(&store), names);
    fs::remove_file(&archive).unwrap();
    fs::rename(root.join("moved"), &archive).unwrap();

    for (index, name) in names.iter().enumerate() {
        let (original, link) = match index % 3 {
            0 => (store.join(name), archive.join(name)),
            _ => (archive.join(name), store.join(name)),
        };
        fs::remove_file(&link).unwrap();
        match index % 3 {
            2 => fs::hard_link(original, link).unwrap(),
            _ => symlink(original, link).unwrap(),
        }
    }
    assert_eq!(prune("store").expect_success()["copied_count"], names.len());
    assert_eq!(count_archived_segments(&cluster), 0);
    cluster
        .run_command(&format!(
            "audit {CONFIG} --archive store --accounts-file accounts.csv"
        ))
        .expect_success();

    let backup = format!("backup create backup {CONFIG}");
    cluster.run_command(&backup).expect_success();
    fs::remove_dir_all(root.join("backup/state")).unwrap();
    symlink(root.join("replica-0/data/state"), root.join("backup/state")).unwrap();
    for command in [backup.replace("create", "restore"), backup] {
        cluster
            .run_command(&command)
            .expect_failure("no second copy");
    }
}
