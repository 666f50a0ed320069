//! Backup and audit of a running replica's directory.

use std::path::Path;

use heronfield_ledger::HashSeed;
use heronfield_state::{OfflineError, StoredState, parse_segment_name, share_state_directory};

use crate::cluster::Cluster;
use crate::replica::read_synced_file;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_opening_tables};

const SEED: HashSeed = HashSeed([1; 16]);

fn open_state(cluster: &Cluster, path: &str, archive_paths: &[&Path]) -> StoredState {
    let file_system = cluster.replicas[1].disk.mount_file_system();
    StoredState::open_directory(
        &file_system,
        &cluster.genesis,
        Path::new(path),
        archive_paths,
    )
    .unwrap()
}

#[test]
fn load_a_backup_without_any_peer() {
    let mut cluster = Cluster::start_replicas(4);
    let backup_path = Path::new("/backup");
    for block_count in [3, 100, 20, 150] {
        cluster.run_blocks(block_count);
        open_state(&cluster, STATE_PATH, &[])
            .write_backup(backup_path, |_, _| {})
            .unwrap();
    }
    let replica = &mut cluster.replicas[1];
    replica.lose_power();
    replica.durable_number = None;
    let file_system = replica.disk.mount_file_system();
    for (path, _) in replica.list_files(STATE_PATH, "") {
        file_system.remove_file(&path).unwrap();
    }
    share_state_directory(&file_system, backup_path, Path::new(STATE_PATH)).unwrap();
    assert_eq!(replica.list_files("/backup", "image-").len(), 1);
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    assert_eq!(cluster.replicas[1].received_bytes, 0);

    cluster.run_blocks(10);
    let result =
        open_state(&cluster, "/backup", &[]).write_backup(Path::new(STATE_PATH), |_, _| {});
    assert!(matches!(result, Err(OfflineError::UnrelatedBackup(_))));
}

#[test]
fn replay_the_archive_from_genesis_and_name_a_damaged_segment() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    let state = open_state(&cluster, STATE_PATH, &[Path::new(ARCHIVE_PATH)]);
    let tables = build_opening_tables(&cluster.genesis.parameters);
    let mut byte_count = 0;
    let report = state
        .audit_history(Some(tables), SEED, |_, bytes| {
            byte_count += bytes.len() as u64
        })
        .unwrap();
    assert_eq!(byte_count, state.get_summary().history_bytes);
    assert_eq!(
        report.verified_record_count,
        state.get_summary().record_count
    );

    let report = open_state(&cluster, STATE_PATH, &[])
        .audit_history(None, SEED, |_, _| {})
        .unwrap();
    assert_eq!(
        report.first_replayed_index,
        state.get_summary().images[1].record_count
    );
    assert_eq!(report.missing_segments.len(), 1);

    let replica = &cluster.replicas[1];
    let (path, _) = &replica.list_files(ARCHIVE_PATH, "segment-")[5];
    let number = parse_segment_name(path.file_name().unwrap().to_str().unwrap()).unwrap();
    let verify_file = || state.verify_segment(number, &read_synced_file(&replica.disk, path));
    assert!(verify_file());
    replica.disk.flip_bit(path, 500);
    assert!(!verify_file());
    let result = state.audit_history(None, SEED, |_, _| {});
    assert!(matches!(result, Err(OfflineError::BadFile(bad_path)) if bad_path == *path));
}
