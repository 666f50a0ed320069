//! Backup and audit of a running replica's directory.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use heronfield_admin::{
    OfflineError, SplitState, StateInventory, StoredState, parse_segment_name, withdraw_checkpoint,
};
use heronfield_ledger::HashSeed;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::{Parameters, View};
use heronfield_state::share_state_directory;
use heronfield_state_files::history::PageHasher;
use heronfield_storage::OpenMode;

use crate::cluster::Cluster;
use crate::replica::read_synced_file;
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_opening_tables, build_parameters};

const SEED: HashSeed = HashSeed([1; 16]);

pub fn open_state(cluster: &Cluster, path: &str, archive_paths: &[&Path]) -> StoredState {
    let file_system = cluster.replicas[1].disk.mount_file_system();
    StoredState::open_directory(
        &file_system,
        &cluster.genesis,
        &cluster.committee,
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
fn remove_the_files_of_an_interrupted_backup_before_the_next_copy() {
    let mut cluster = Cluster::start_replicas(4);
    let backup_path = Path::new("/backup");
    cluster.run_blocks(150);
    let state = open_state(&cluster, STATE_PATH, &[]);
    state.write_backup(backup_path, |_, _| {}).unwrap();
    let first_files = cluster.replicas[1].list_files("/backup", "");

    cluster.run_blocks(150);
    let disk = &cluster.replicas[1].disk;
    let fill_disk = |copied_count, segment_count| {
        if copied_count + 2 == segment_count {
            disk.set_capacity(Some(0));
        }
    };
    let state = open_state(&cluster, STATE_PATH, &[]);
    state.write_backup(backup_path, fill_disk).unwrap_err();
    disk.set_capacity(None);

    cluster.run_blocks(150);
    let (replica, state) = (&cluster.replicas[1], open_state(&cluster, STATE_PATH, &[]));
    let check_files = |copied_count, _| {
        if copied_count == 1 {
            // The new image, one segment and the new files of the id index.
            let mut id_files = replica.list_files("/backup", "ids-");
            id_files.retain(|file| !first_files.contains(file));
            let file_count = replica.list_files("/backup", "").len();
            assert_eq!(file_count, first_files.len() + 2 + id_files.len());
            let earlier = open_state(&cluster, "/backup", &[]);
            earlier.verify_loadable().unwrap();
        }
    };
    state.write_backup(backup_path, check_files).unwrap();
}

#[test]
fn copy_the_image_of_an_earlier_backup_again_only_if_it_is_damaged() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(50);
    let (replica, state) = (&cluster.replicas[1], open_state(&cluster, STATE_PATH, &[]));
    let count_written_bytes = || {
        let byte_count = replica.disk.get_statistics().written_bytes;
        state.write_backup(Path::new("/backup"), |_, _| {}).unwrap();
        replica.disk.get_statistics().written_bytes - byte_count
    };
    count_written_bytes();
    let (path, image_bytes) = replica.list_files("/backup", "image-").remove(0);
    let unchanged_bytes = count_written_bytes();
    replica.disk.flip_bit(&path, 8 * image_bytes - 1);
    assert_eq!(count_written_bytes(), unchanged_bytes + image_bytes);
    open_state(&cluster, "/backup", &[])
        .verify_loadable()
        .unwrap();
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

#[test]
fn replay_a_new_backup_from_genesis_while_expired_segments_await_the_archive() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.removal_delay = Duration::from_millis(700);
    cluster.start_replica(1);
    cluster.run_blocks(300);
    let archive_paths = [ARCHIVE_PATH, "/unarchived"].map(Path::new);
    let state = open_state(&cluster, STATE_PATH, &[]);
    let archived_count = cluster.replicas[1]
        .list_files(ARCHIVE_PATH, "segment-")
        .len() as u64;
    assert!((1..state.get_first_stored_segment()).contains(&archived_count));
    state.write_backup(Path::new("/backup"), |_, _| {}).unwrap();
    state
        .copy_unarchived_segments(archive_paths[1], Some(ARCHIVE_PATH.as_ref()))
        .unwrap();

    let audit_backup = |archive_paths| {
        let tables = build_opening_tables(&cluster.genesis.parameters);
        open_state(&cluster, "/backup", archive_paths).audit_history(Some(tables), SEED, |_, _| {})
    };
    assert_eq!(
        audit_backup(&archive_paths).unwrap().verified_record_count,
        state.get_summary().record_count
    );
    let message = audit_backup(&[]).err().unwrap().to_string();
    assert!(message.contains("segment 0 has expired and is in no archive"));
}

#[test]
fn stop_reading_segment_at_first_wrong_page() {
    const CHUNK_BYTES: usize = 7;
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    let (state, replica) = (open_state(&cluster, STATE_PATH, &[]), &cluster.replicas[1]);
    let files = replica.list_files(ARCHIVE_PATH, "segment-");
    let [intact, other] = [0, 1].map(|number| read_synced_file(&replica.disk, &files[number].0));
    // Offers `sent_bytes` as segment 0. Also returns how many of them were consumed.
    let collect_segment = |hashed_bytes: &[u8], sent_bytes: &[u8]| {
        let mut hasher = PageHasher::new(&cluster.genesis.parameters);
        assert!(hasher.append_chunk(hashed_bytes));
        let mut byte_count = 0;
        let chunks = sent_bytes.chunks(CHUNK_BYTES).map(|chunk| {
            byte_count += chunk.len();
            Ok::<_, Infallible>(chunk.to_vec())
        });
        let Ok(contents) = state.collect_segment(0, hasher.get_page_hashes(), chunks);
        (contents, byte_count)
    };
    let size = intact.len();
    assert_eq!(
        collect_segment(&intact, &intact),
        (Some(intact.clone()), size)
    );
    for (name, hashed_bytes, sent_bytes, max_byte_count) in [
        ("wrong hashes", &other, other.clone(), 0),
        ("wrong records", &intact, other.repeat(100), size / 2),
        (
            "trailing bytes",
            &intact,
            intact.repeat(100),
            size + CHUNK_BYTES,
        ),
        ("truncated", &intact, intact[..size - 1].to_vec(), size),
        (
            "oversized record",
            &intact,
            vec![0x80; 1 << 20],
            MAX_RECORD_BYTES + CHUNK_BYTES,
        ),
    ] {
        let (contents, byte_count) = collect_segment(hashed_bytes, &sent_bytes);
        assert!(
            contents.is_none() && byte_count <= max_byte_count,
            "name={name}, byte_count={byte_count}"
        );
    }
}

#[test]
fn read_a_segment_again_instead_of_buffering_more_than_max_unverified_bytes() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    let (state, replica) = (open_state(&cluster, STATE_PATH, &[]), &cluster.replicas[1]);
    let files = replica.list_files(ARCHIVE_PATH, "segment-");
    let [intact, other] = [0, 1].map(|number| read_synced_file(&replica.disk, &files[number].0));
    let (size, extended) = (intact.len(), intact.repeat(2));
    for (max_unverified_bytes, mut responses, is_accepted) in [
        (size, vec![&intact], true),
        (size - 1, vec![&intact, &intact], true),
        (0, vec![&intact, &other], false),
        (0, vec![&other], false),
        (0, vec![&extended], false),
    ] {
        let Ok(contents) = state.hash_and_collect_segment(0, max_unverified_bytes, || {
            let chunks = responses.remove(0).chunks(7);
            Ok::<_, Infallible>(chunks.map(|chunk| Ok(chunk.to_vec())))
        });
        assert_eq!(contents.as_ref(), is_accepted.then_some(&intact));
        assert!(responses.is_empty());
    }
}

/// Replica 2 has the newest checkpoint without its last segment. Replica 1 has that segment and many
/// later ones, but has stored no checkpoint for a long time.
fn assert_split_state_is_found(was_withdrawn: bool, has_checkpoint_file: bool) {
    let mut cluster = Cluster::start_replicas(4);
    let state_path = Path::new(STATE_PATH);
    cluster.run_blocks(20);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    replica.config.certificate_interval = Duration::from_secs(1000);
    if was_withdrawn {
        withdraw_checkpoint(&*replica.disk.mount_file_system(), state_path).unwrap();
    }
    cluster.start_replica(1);
    cluster.run_blocks(50);
    cluster.replicas[2].kill_process();
    cluster.run_blocks(30);
    cluster.replicas[1].kill_process();

    let file_systems = [1, 2].map(|index| cluster.replicas[index].disk.mount_file_system());
    let (genesis, committee) = (&cluster.genesis, &cluster.committee);
    let stored =
        StoredState::open_directory(&file_systems[1], genesis, committee, state_path, &[]).unwrap();
    let (record_count, segment_size) = (
        stored.get_summary().record_count,
        genesis.parameters.segment_record_count,
    );
    assert_ne!(record_count % segment_size, 0);
    let open_name = heronfield_admin::format_segment_name(record_count / segment_size);
    file_systems[1]
        .remove_file(&state_path.join(open_name))
        .unwrap();
    if !has_checkpoint_file {
        file_systems[0]
            .remove_file(&state_path.join("checkpoint"))
            .unwrap();
    }
    let inventories = file_systems.map(|file_system| {
        StateInventory::read_directory(&file_system, genesis, committee, state_path).unwrap()
    });
    let state = SplitState::find_newest_state(genesis, committee, &inventories.each_ref());
    assert_eq!(
        state.and_then(|state| state.get_checkpoint()),
        Some(stored.get_checkpoint())
    );
}

#[test]
fn complete_a_state_with_records_beyond_an_older_checkpoint() {
    assert_split_state_is_found(false, true);
}

#[test]
fn complete_a_state_with_records_far_before_the_last_file() {
    assert_split_state_is_found(false, false);
}

#[test]
fn complete_a_state_with_records_beyond_a_checkpoint_that_an_earlier_reset_withdrew() {
    assert_split_state_is_found(true, false);
}

/// The roots of the expired segments cannot be computed from the files of the state.
#[test]
fn complete_a_state_with_the_roots_of_a_replica_without_a_checkpoint_file() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    cluster.has_load = false;
    cluster.run_blocks(50);
    let (genesis, committee) = (&cluster.genesis, &cluster.committee);
    let state_path = Path::new(STATE_PATH);
    let inventories = [(1, "checkpoint"), (2, "segment-roots")].map(|(index, name)| {
        cluster.replicas[index].kill_process();
        let file_system = cluster.replicas[index].disk.mount_file_system();
        file_system.remove_file(&state_path.join(name)).unwrap();
        StateInventory::read_directory(&file_system, genesis, committee, state_path).unwrap()
    });
    let state = SplitState::find_newest_state(genesis, committee, &inventories.each_ref());
    assert_eq!(
        state.and_then(|state| state.get_checkpoint()),
        Some(inventories[1].get_certificate().unwrap().statement)
    );
}

/// Takes a backup after `block_count` blocks of a chain that a view reset cuts after 10, and replaces
/// it once its open segment has expired.
fn replace_backup_after_reset(block_count: u64, archives: &[&Path]) -> Result<(), OfflineError> {
    let parameters = Parameters {
        segment_record_count: 256,
        ..build_parameters()
    };
    let backup_path = Path::new("/backup");
    let mut earlier_cluster = Cluster::start_with(4, parameters, 0);
    earlier_cluster.run_blocks(block_count);
    let earlier = open_state(&earlier_cluster, STATE_PATH, &[]);
    assert!((1..256).contains(&earlier.get_summary().record_count));
    earlier.write_backup(backup_path, |_, _| {}).unwrap();

    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.run_blocks(10);
    (cluster.chain.view, cluster.chain.operations_per_block) = (View::for_reset(1).get_next(), 20);
    cluster.run_blocks(200);
    let (source, file_system) = (
        &earlier_cluster.replicas[1],
        cluster.replicas[1].disk.mount_file_system(),
    );
    file_system.create_directory(backup_path).unwrap();
    for (path, _) in source.list_files("/backup", "") {
        let file = file_system.open_file(&path, OpenMode::Create).unwrap();
        file.write_at(0, &read_synced_file(&source.disk, &path))
            .unwrap();
    }
    let state = open_state(&cluster, STATE_PATH, archives);
    assert!(state.get_first_stored_segment() > 0);
    state.write_backup(backup_path, |_, _| {})
}

#[test]
fn replace_a_backup_from_before_a_reset_only_if_its_expired_records_were_kept() {
    let archives = [Path::new(ARCHIVE_PATH)];
    replace_backup_after_reset(10, &archives).unwrap();
    for archives in [&archives[..], &[]] {
        let result = replace_backup_after_reset(20, archives);
        assert!(
            matches!(result, Err(OfflineError::UnrelatedBackup(_))),
            "result={result:?}"
        );
    }
}
