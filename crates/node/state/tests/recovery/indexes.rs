//! Index files that describe another history, or that are deleted.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

use heronfield_protocol::{Parameters, ResultCode};
use heronfield_storage::{OpenMode, read_file};

use crate::cluster::Cluster;
use crate::query::read_statement;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

type IndexFiles = BTreeMap<OsString, Vec<u8>>;

/// Returns replicas of which 0 and 1 index in the background. The segments have the size of those in
/// the fixtures of the released formats.
fn start_indexing_cluster() -> Cluster {
    let parameters = Parameters {
        segment_record_count: 64,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    for index in [0, 1] {
        cluster.replicas[index].config.index_bytes_per_second = 100_000_000;
        cluster.replicas[index].kill_process();
        cluster.start_replica(index);
    }
    cluster.run_blocks(1);
    cluster
}

fn read_index_files(cluster: &Cluster, index: usize) -> IndexFiles {
    let replica = &cluster.replicas[index];
    let file_system = replica.disk.mount_file_system();
    let files = [ARCHIVE_PATH, STATE_PATH].map(|path| replica.list_files(path, "index-"));
    let read_entry = |path: &Path| {
        let contents = read_file(&*file_system, path).unwrap().unwrap();
        (path.file_name().unwrap().to_owned(), contents)
    };
    let paths = files.iter().flatten();
    paths.map(|(path, _)| read_entry(path)).collect()
}

/// Waits until replica 1 has exactly the index files of replica 0, which include one of a span.
#[track_caller]
fn wait_for_equal_indexes(cluster: &mut Cluster) {
    cluster.has_load = false;
    cluster.run_blocks(1000);
    let expected_files = read_index_files(cluster, 0);
    assert!(expected_files.contains_key(&OsString::from("index-0000000000.l1.v1")));
    assert!(read_index_files(cluster, 1) == expected_files);
}

/// Gives `files` to replica 1, which replaces them in the background, and to replica 2, which finds
/// them only in a query.
fn check_foreign_indexes(files: &IndexFiles) {
    for directory in [STATE_PATH, ARCHIVE_PATH] {
        let mut cluster = start_indexing_cluster();
        for replica in &cluster.replicas[1..=2] {
            let file_system = replica.disk.mount_file_system();
            for (name, contents) in files {
                let path = Path::new(directory).join(name);
                let file = file_system.open_file(&path, OpenMode::Create).unwrap();
                file.write_at(0, contents).unwrap();
            }
        }
        cluster.run_blocks(400);
        let outcomes = read_statement(&mut cluster, u64::MAX);
        assert_eq!(outcomes[0].result, ResultCode::Ok);
        assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]));
        wait_for_equal_indexes(&mut cluster);
    }
}

#[test]
fn replace_indexes_of_a_dropped_history() {
    let mut dropped = start_indexing_cluster();
    dropped.chain.operations_per_block = 5;
    dropped.run_blocks(400);
    wait_for_equal_indexes(&mut dropped);
    check_foreign_indexes(&read_index_files(&dropped, 0));
}

#[test]
fn replace_indexes_that_a_release_wrote_for_another_history() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tools/cli/tests/fixtures");
    for name in ["format-1-network", "format-2-network", "format-3-network"] {
        let data_directory = fixtures.join(name).join("replica-1/data");
        let entries = ["state", "archive"].map(|name| data_directory.join(name).read_dir());
        let files = entries
            .into_iter()
            .flatten()
            .flatten()
            .map(Result::unwrap)
            .filter(|entry| entry.file_name().to_string_lossy().starts_with("index-"))
            .map(|entry| (entry.file_name(), std::fs::read(entry.path()).unwrap()));
        let files = IndexFiles::from_iter(files);
        assert!(files.len() > 16, "fixture={name}");
        check_foreign_indexes(&files);
    }
}

#[test]
fn rebuild_indexes_that_are_deleted_from_a_running_replica() {
    let mut cluster = start_indexing_cluster();
    cluster.run_blocks(400);
    wait_for_equal_indexes(&mut cluster);
    let replica = &cluster.replicas[1];
    let files = [ARCHIVE_PATH, STATE_PATH].map(|path| replica.list_files(path, "index-"));
    for (path, _) in files.concat() {
        replica.disk.mount_file_system().remove_file(&path).unwrap();
    }
    wait_for_equal_indexes(&mut cluster);
}
