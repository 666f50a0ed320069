//! The id index through damage, state transfer, an upgrade and the offline tools.
//!
//! Every cluster of these tests has one, so the other modules cut the power at each of its writes too.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use heronfield_admin::{ImportOptions, OfflineError, SplitState, StateInventory, StoredState};
use heronfield_ledger::HashSeed;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::{GovernanceAction, IdImport, Parameters, ResultCode, RulesVersion};
use heronfield_simulated_disk::ReadFault;
use heronfield_state::{IdRequest, StateCounter};
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::{Geometry, HistoryStore, SegmentIndex};
use heronfield_state_files::ids::{IdGeometry, IdIndex, IdManifest, IdStore};

use crate::cluster::Cluster;
use crate::damage::{Damage, damage_file, start_idle_cluster};
use crate::offline::open_state;
use crate::replica::{Behavior, read_synced_file};
use crate::workload::{ARCHIVE_PATH, STATE_PATH, build_parameters};

/// After 200 blocks, the records of this many writes have expired.
const EXPIRED_COUNT: usize = 300;

/// Returns the paths and lengths of the partitions in the stored state of replica 1, and then its manifest.
fn list_id_files(cluster: &Cluster) -> Vec<(PathBuf, u64)> {
    let (summary, replica) = (
        *open_state(cluster, STATE_PATH, &[]).get_summary(),
        &cluster.replicas[1],
    );
    let directory = Directory::new(replica.disk.mount_file_system(), Path::new(STATE_PATH));
    let end_segment =
        summary.first_retained_index / cluster.genesis.parameters.segment_record_count;
    let manifest = IdManifest::read_file(&directory, end_segment, summary.ids_root.unwrap())
        .unwrap()
        .unwrap();
    let mut files = Vec::from_iter(manifest.iterate_partitions().map(|partition| {
        (
            directory.get_path(partition.get_file()),
            partition.get_file_length() as u64,
        )
    }));
    files.extend(replica.list_files(STATE_PATH, &format!("ids-{end_segment:010}.v1")));
    files
}

/// Returns what replica 1 answers to the first `write_count` writes under a new date.
fn resend_writes(cluster: &mut Cluster, write_count: usize) -> Vec<ResultCode> {
    let digest = cluster.chain.append_redated_writes(write_count);
    cluster.run_until(|cluster| cluster.replicas[1].replies.contains_key(&digest));
    let outcomes = decode_outcomes(&cluster.replicas[1].replies[&digest], write_count).unwrap();
    outcomes.iter().map(|outcome| outcome.result).collect()
}

#[test]
fn answer_no_id_from_a_damaged_page() {
    for damage in Damage::ALL {
        let mut cluster = start_idle_cluster(4);
        let mut files = list_id_files(&cluster);
        files.pop();
        for (path, length) in files {
            damage_file(&cluster.replicas[1].disk, &path, length, damage);
        }
        // The peers wait, so that replica 1 has to execute the block itself.
        for index in [0, 2, 3] {
            cluster.replicas[index].is_connected = false;
        }
        assert_eq!(
            resend_writes(&mut cluster, EXPIRED_COUNT),
            [ResultCode::IdUsed; EXPIRED_COUNT],
            "{damage:?}"
        );
        assert!(
            cluster.replicas[1].get_count(StateCounter::IdPartitionFetched) > 0,
            "{damage:?}"
        );
    }
}

/// Returns how often replica `index` has loaded its state, if that is loaded.
fn get_generation(cluster: &Cluster, index: usize) -> Option<u64> {
    cluster.replicas[index]
        .feed
        .map(|(generation, _)| generation)
}

#[test]
fn keep_the_loaded_state_while_each_damaged_partition_is_repaired() {
    let mut cluster = start_idle_cluster(4);
    let generation = get_generation(&cluster, 1);
    for (path, length) in list_id_files(&cluster) {
        damage_file(
            &cluster.replicas[1].disk,
            &path,
            length,
            Damage::FlipFirstBit,
        );
    }
    assert_eq!(
        resend_writes(&mut cluster, EXPIRED_COUNT),
        [ResultCode::IdUsed; EXPIRED_COUNT]
    );
    assert!(cluster.replicas[1].get_count(StateCounter::Repaired) > 1);
    assert_eq!(get_generation(&cluster, 1), generation);
}

#[test]
fn reload_the_state_if_no_peer_repairs_a_partition_that_a_block_needs() {
    let mut cluster = start_idle_cluster(4);
    for (path, length) in list_id_files(&cluster) {
        damage_file(&cluster.replicas[1].disk, &path, length, Damage::Remove);
    }
    let set_behavior = |cluster: &mut Cluster, behavior| {
        for index in [0, 2, 3] {
            cluster.replicas[index].behavior = behavior;
        }
    };
    set_behavior(&mut cluster, Behavior::Refusing);
    cluster.chain.append_redated_writes(EXPIRED_COUNT);
    cluster.run_until(|cluster| cluster.replicas[1].feed.is_none());
    set_behavior(&mut cluster, Behavior::Honest);
    assert_eq!(
        resend_writes(&mut cluster, EXPIRED_COUNT),
        [ResultCode::IdUsed; EXPIRED_COUNT]
    );
}

#[test]
fn wait_for_a_transient_read_error_to_end() {
    for prefix in ["ids-", "segment-0"] {
        let mut cluster = start_idle_cluster(4);
        let (generation, write_count) = (get_generation(&cluster, 1), cluster.chain.writes.len());
        let set_fault = |cluster: &Cluster, fault| {
            let replica = &cluster.replicas[1];
            for (path, _) in replica.list_files(STATE_PATH, prefix) {
                replica.disk.set_read_fault(&path, fault);
            }
        };
        set_fault(&cluster, Some(ReadFault::Descriptors));
        let digest = cluster.chain.append_redated_writes(write_count);
        cluster.run_blocks(500);
        assert!(!cluster.replicas[1].replies.contains_key(&digest));
        set_fault(&cluster, None);
        // The cluster compares the reply with that of replica 0.
        cluster.run_until(|cluster| cluster.replicas[1].replies.contains_key(&digest));
        assert_eq!(get_generation(&cluster, 1), generation);
        assert_eq!(cluster.replicas[1].get_count(StateCounter::Repaired), 0);
    }
}

#[test]
fn merge_no_damaged_page() {
    let mut cluster = start_idle_cluster(4);
    for (path, length) in list_id_files(&cluster) {
        damage_file(
            &cluster.replicas[1].disk,
            &path,
            length,
            Damage::FlipFirstBit,
        );
    }
    // The cluster compares each root of replica 1 with that of replica 0.
    cluster.has_load = true;
    cluster.run_blocks(300);
    cluster.wait_until_caught_up(1);
    assert_eq!(cluster.replicas[1].get_count(StateCounter::Diverged), 0);
    open_state(&cluster, STATE_PATH, &[])
        .verify_loadable()
        .unwrap();
}

#[test]
fn scrub_and_repair_each_file_without_a_reload() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.scrub_bytes_per_second = 1 << 30;
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    let feed = cluster.replicas[1].feed;
    for (path, length) in list_id_files(&cluster) {
        let expected = read_synced_file(&cluster.replicas[0].disk, &path);
        for bit_index in [0, length * 8 - 1] {
            cluster.replicas[1].disk.flip_bit(&path, bit_index);
            cluster.run_until(|cluster| {
                let replica = &cluster.replicas[1];
                read_synced_file(&replica.disk, &path) == expected && replica.alarms.is_empty()
            });
        }
    }
    assert_eq!(cluster.replicas[1].feed, feed);
}

#[test]
fn raise_no_alarm_for_a_dropped_file_that_no_peer_has() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.scrub_bytes_per_second = 1 << 30;
    cluster.start_replica(1);
    cluster.run_blocks(200);
    cluster.has_load = false;
    cluster.run_blocks(10);
    for index in [0, 2, 3] {
        cluster.replicas[index].behavior = Behavior::Refusing;
    }
    let (needed_files, mut files) = (
        list_id_files(&cluster),
        cluster.replicas[1].list_files(STATE_PATH, "ids-"),
    );
    files.retain(|file| !needed_files.contains(file));
    assert!(files.len() > 10);
    for (path, length) in files {
        damage_file(
            &cluster.replicas[1].disk,
            &path,
            length,
            Damage::FlipFirstBit,
        );
    }
    cluster.run_blocks(100);
    assert_eq!(cluster.replicas[1].alarms.get("state_damaged"), None);
}

#[test]
fn store_no_piece_that_a_peer_has_altered() {
    let selections: [fn(IdRequest) -> bool; 3] = [
        |request| matches!(request, IdRequest::Manifest { .. }),
        |request| matches!(request, IdRequest::PageDigests(..)),
        |request| matches!(request, IdRequest::Pages(..)),
    ];
    for is_selected in selections {
        let mut cluster = start_idle_cluster(4);
        for index in [0, 2, 3] {
            cluster.replicas[index].behavior = Behavior::CorruptingIds(is_selected);
        }
        cluster.replicas[1].replace_disk();
        cluster.start_replica(1);
        cluster.run_until(|cluster| {
            cluster.replicas[1].get_count(StateCounter::InvalidAnswer) >= 3
                || cluster.replicas[1].feed.is_some()
        });
        assert_eq!(cluster.replicas[1].feed, None, "altered ids were loaded");
        cluster.replicas[3].behavior = Behavior::Honest;
        cluster.wait_until_caught_up(1);
        for (path, _) in list_id_files(&cluster) {
            let read_file = |index: usize| read_synced_file(&cluster.replicas[index].disk, &path);
            assert!(
                read_file(1) == read_file(3),
                "altered ids were stored in {path:?}"
            );
        }
        assert_eq!(
            resend_writes(&mut cluster, EXPIRED_COUNT),
            [ResultCode::IdUsed; EXPIRED_COUNT]
        );
    }
}

#[test]
fn repair_each_other_when_every_replica_starts_with_another_damaged_file() {
    let mut cluster = start_idle_cluster(4);
    for (index, (path, length)) in list_id_files(&cluster)
        .into_iter()
        .rev()
        .take(4)
        .enumerate()
    {
        cluster.replicas[index].lose_power();
        damage_file(&cluster.replicas[index].disk, &path, length, Damage::Remove);
        cluster.start_replica(index);
    }
    (0..4).for_each(|index| cluster.wait_until_caught_up(index));
    assert_eq!(
        resend_writes(&mut cluster, EXPIRED_COUNT),
        [ResultCode::IdUsed; EXPIRED_COUNT]
    );
}

/// The transfer takes longer than the peers keep a dropped file.
#[test]
fn refill_a_large_index_while_the_peers_merge_and_drop_its_partitions() {
    let parameters = Parameters {
        checkpoint_operation_count: 64,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.replicas[1].replace_disk();
    cluster.run_blocks(4000);
    cluster.replicas[1].downlink_bytes_per_second = Some(170_000);
    cluster.replicas[1].config.archive_directory = None;
    cluster.start_replica(1);
    let (started_at, max_total_bytes) = (cluster.now.monotonic, Cell::new(0));
    cluster.run_with_timeout(Duration::from_secs(60), |cluster| {
        let replica = &cluster.replicas[1];
        max_total_bytes.set(replica.total_load_bytes.max(max_total_bytes.get()));
        replica.durable_number.is_some()
    });
    assert!(cluster.now.monotonic - started_at > Duration::from_secs(3));
    assert!(cluster.replicas[1].get_count(StateCounter::Retargeted) > 0);
    cluster.wait_until_caught_up(1);
    let index_bytes: u64 = list_id_files(&cluster)
        .iter()
        .map(|(_, length)| length)
        .sum();
    assert!(
        max_total_bytes.get() > index_bytes * 3 / 4,
        "the progress omits the index"
    );
    let peer_files = cluster.replicas[0].list_files(STATE_PATH, "ids-");
    let peer_bytes: u64 = peer_files
        .iter()
        .filter(|(path, _)| path.to_str().unwrap().contains(".l"))
        .map(|(_, length)| length)
        .sum();
    assert!(
        peer_bytes < index_bytes * 5 / 4,
        "peer_bytes={peer_bytes}, index_bytes={index_bytes}"
    );
    assert_eq!(
        resend_writes(&mut cluster, EXPIRED_COUNT),
        [ResultCode::IdUsed; EXPIRED_COUNT]
    );
}

#[test]
fn catch_up_within_the_retention_without_fetching_the_index() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(300);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(50);
    cluster.replicas[1].is_connected = true;
    cluster.run_blocks(1);
    cluster.wait_until_caught_up(1);
    assert_eq!(
        cluster.replicas[1].get_count(StateCounter::SynchronizedInMemory),
        1
    );
    assert_eq!(
        cluster.replicas[1].get_count(StateCounter::IdPartitionFetched),
        0
    );
}

/// Returns the archive of replica 1, and its first `segment_count` segments as a history.
fn open_archived_history(cluster: &Cluster, segment_count: u64) -> (Directory, HistoryStore) {
    let (disk, parameters) = (&cluster.replicas[1].disk, &cluster.genesis.parameters);
    let (geometry, size) = (Geometry::new(parameters), parameters.segment_record_count);
    let directory = Directory::new(disk.mount_file_system(), Path::new(ARCHIVE_PATH));
    let history = HistoryStore::new(geometry, directory.clone());
    for number in 0..segment_count {
        let records = read_synced_file(disk, &directory.get_path(StateFile::Segment(number)));
        history.publish_segment(
            number,
            Arc::new(SegmentIndex::scan_records(geometry, &records, size)),
        );
    }
    (directory, history)
}

#[test]
fn keep_the_stored_index_of_one_transfer_while_the_next_replays_steps() {
    let cluster = start_idle_cluster(4);
    let parameters = &cluster.genesis.parameters;
    let (directory, history) = open_archived_history(&cluster, 30);
    let build_index = |store: &IdStore, end_segment| {
        store
            .build_index(&history, end_segment * parameters.segment_record_count)
            .unwrap()
    };
    let store = IdStore::new(IdGeometry::new(parameters), directory.clone());
    store.start_steps(0, None);
    build_index(&store, 5);
    store.stop_steps();

    while store.replay_step(&history, 15).unwrap() {}
    let manifest = build_index(&store, 15).manifest.clone();
    store.publish_index(&manifest);
    build_index(&store, 15).write_files(&directory).unwrap();
    while store.replay_step(&history, 30).unwrap() {}

    let files = directory.list_files().unwrap();
    for partition in manifest.iterate_partitions() {
        assert!(
            files.contains(&partition.get_file()),
            "partition={partition:?}"
        );
    }
    assert!(store.find_index(15, manifest.compute_root()).is_some());
}

#[test]
fn keep_only_the_first_and_the_last_index_of_replayed_steps() {
    let (cluster, segment_numbers) = (start_idle_cluster(4), 5..30);
    let parameters = &cluster.genesis.parameters;
    let size = parameters.segment_record_count;
    let (directory, history) = open_archived_history(&cluster, segment_numbers.end);
    let build_store = |end_segment| {
        let store = IdStore::new(IdGeometry::new(parameters), directory.clone());
        store.start_steps(0, None);
        let index = store.build_index(&history, end_segment * size).unwrap();
        store.remove_earlier_indexes(&index.manifest);
        store.stop_steps();
        (store, index)
    };
    let ((store, first), (_, last)) = (
        build_store(segment_numbers.start),
        build_store(segment_numbers.end),
    );
    while store.replay_step(&history, segment_numbers.end).unwrap() {}
    let is_loaded = |index: &IdIndex| {
        store
            .find_index(index.manifest.end_segment, index.get_root().unwrap())
            .is_some()
            && index
                .manifest
                .iterate_partitions()
                .all(|part| store.get_partition(part).is_some())
    };
    assert!(is_loaded(&first) && is_loaded(&last));
    let partitions = first
        .manifest
        .iterate_partitions()
        .chain(last.manifest.iterate_partitions());
    let max_bytes: usize = partitions.map(|part| part.get_file_length()).sum();
    assert!(store.count_unwritten_bytes() <= max_bytes);
}

#[test]
fn fetch_the_index_instead_of_making_its_steps_when_space_is_short() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.low_disk_bytes = u64::MAX;
    cluster.start_replica(1);
    cluster.run_blocks(300);
    cluster.replicas[1].is_connected = false;
    cluster.run_blocks(50);
    cluster.replicas[1].is_connected = true;
    cluster.run_blocks(1);
    cluster.wait_until_caught_up(1);
    assert!(cluster.replicas[1].get_count(StateCounter::IdPartitionFetched) > 0);
}

#[test]
fn charge_the_state_volume_with_the_growth_of_the_index() {
    for (free_bytes, has_alarm) in [(1_000_000, true), (10_000_000, false)] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.replicas[1].kill_process();
        cluster.replicas[1].config.archive_directory = None;
        cluster.replicas[1]
            .disk
            .set_free_space(Path::new(STATE_PATH), free_bytes);
        cluster.start_replica(1);
        // The second check finds 2,800 records, and expects 24 times as many.
        cluster.run_blocks(520);
        assert_eq!(
            cluster.replicas[1].alarms.contains_key("disk_space"),
            has_alarm
        );
    }
}

#[test]
fn remove_the_files_of_dropped_spans() {
    let parameters = Parameters {
        id_retention_us: 1_000_000,
        id_span_segment_count: 16,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    let count_files = |cluster: &mut Cluster| {
        cluster.run_blocks(500);
        cluster.replicas[1].list_files(STATE_PATH, "ids-").len()
    };
    let file_counts = [(); 3].map(|()| count_files(&mut cluster));
    assert!(
        file_counts[2] < file_counts[0] * 5 / 4,
        "file_counts={file_counts:?}"
    );
    assert!(!resend_writes(&mut cluster, 10).contains(&ResultCode::IdUsed));
}

#[test]
fn index_the_records_that_expire_during_a_prefill() {
    let mut cluster = Cluster::start_with(4, build_parameters(), 200_000);
    let summary = *open_state(&cluster, STATE_PATH, &[]).get_summary();
    let files = list_id_files(&cluster);
    assert_eq!(
        cluster.replicas[1].list_files(STATE_PATH, "ids-").len(),
        files.len()
    );
    let index_bytes: u64 = files.iter().map(|(_, length)| length).sum();
    assert!(
        index_bytes > 16 * summary.first_retained_index,
        "index_bytes={index_bytes}"
    );
    cluster.run_blocks(50);
    cluster.wait_until_caught_up(1);
    assert_eq!(cluster.replicas[1].received_bytes, 0);
}

/// Runs `archive index-ids` on the disk of replica `index`.
fn index_expired_ids(cluster: &Cluster, index: usize, first_segment: Option<u64>) -> IdImport {
    try_index_ids(cluster, open_replica_state(cluster, index), first_segment).unwrap()
}

fn open_replica_state(cluster: &Cluster, index: usize) -> StoredState {
    let state = StoredState::open_directory(
        &cluster.replicas[index].disk.mount_file_system(),
        &cluster.genesis,
        &cluster.committee,
        Path::new(STATE_PATH),
        &[Path::new(ARCHIVE_PATH)],
    );
    state.unwrap()
}

fn try_index_ids(
    cluster: &Cluster,
    state: StoredState,
    first_segment: Option<u64>,
) -> Result<IdImport, String> {
    let options = ImportOptions {
        first_segment,
        accepts_gap: false,
    };
    let start_progress = |_, _| indicatif::ProgressBar::hidden();
    let parameters = &cluster.genesis.parameters;
    state
        .index_expired_ids(parameters, options, start_progress)
        .map_err(|error| format!("{error:#}"))
}

/// Returns an idle cluster whose ids have expired under earlier rules.
fn start_upgraded_cluster() -> Cluster {
    let mut cluster = Cluster::start_replicas(4);
    cluster.chain.rules = RulesVersion::V3;
    cluster.run_blocks(200);
    cluster.chain.rules = RulesVersion::V4;
    cluster.run_blocks(20);
    cluster.has_load = false;
    (0..4).for_each(|index| cluster.wait_until_caught_up(index));
    cluster
}

#[test]
fn leave_the_reserved_space_to_the_replica() {
    const RESERVED_BYTES: u64 = 1_000_000;
    let cluster = start_upgraded_cluster();
    let replica = &cluster.replicas[1];
    let open_reserved = || open_replica_state(&cluster, 1).with_reserved_bytes(RESERVED_BYTES);
    let max_bytes = replica.disk.get_used_space() + 8000;
    replica.disk.set_capacity(Some(max_bytes + RESERVED_BYTES));
    let error = try_index_ids(&cluster, open_reserved(), None).unwrap_err();
    assert!(error.contains("low_disk_bytes=1000000"), "{error}");
    assert_eq!(replica.list_files(STATE_PATH, "ids-"), []);
    let error = open_reserved()
        .write_backup(Path::new("/backup"), |_, _| {})
        .unwrap_err();
    assert!(error.to_string().contains("low_disk_bytes"), "{error}");
    assert!(replica.disk.get_used_space() <= max_bytes);
}

/// Replica 0 certifies the checkpoints, so none follows the import until it has the index.
#[test]
fn fetch_an_imported_index_from_its_only_holder_without_a_checkpoint() {
    for is_denied in [false, true] {
        let mut cluster = start_upgraded_cluster();
        let import = index_expired_ids(&cluster, 3, None);
        if is_denied {
            index_expired_ids(&cluster, 0, None);
            let replica = &cluster.replicas[0];
            for (path, _) in replica.list_files(STATE_PATH, "ids-") {
                replica
                    .disk
                    .set_read_fault(&path, Some(ReadFault::Permission));
            }
        }
        cluster
            .chain
            .append_proposal(GovernanceAction::ImportIds(import));
        assert_eq!(
            resend_writes(&mut cluster, EXPIRED_COUNT),
            [ResultCode::IdUsed; EXPIRED_COUNT]
        );
        cluster.has_load = true;
        for index in 0..4 {
            cluster.wait_until_caught_up(index);
            assert_eq!(get_generation(&cluster, index), Some(1));
        }
    }
}

#[test]
fn execute_an_import_again_until_an_operator_has_built_its_index() {
    let mut cluster = start_upgraded_cluster();
    let snapshot = cluster.replicas[3].disk.take_snapshot();
    let import = index_expired_ids(&cluster, 3, None);
    cluster.replicas[3].kill_process();
    cluster.replicas[3].disk.restore_snapshot(&snapshot);
    cluster
        .chain
        .append_proposal(GovernanceAction::ImportIds(import));
    cluster.run_until(|cluster| get_generation(cluster, 1) == Some(2));
    assert_eq!(index_expired_ids(&cluster, 2, None), import);
    assert_eq!(
        resend_writes(&mut cluster, EXPIRED_COUNT),
        [ResultCode::IdUsed; EXPIRED_COUNT]
    );
}

#[test]
fn write_no_id_file_in_a_run_that_outlasts_the_import() {
    let mut cluster = start_upgraded_cluster();
    let (early_state, import) = (
        open_replica_state(&cluster, 1),
        index_expired_ids(&cluster, 0, None),
    );
    cluster
        .chain
        .append_proposal(GovernanceAction::ImportIds(import));
    cluster.has_load = true;
    cluster.run_blocks(200);
    let files = cluster.replicas[1].list_files(STATE_PATH, "ids-");
    let error = try_index_ids(&cluster, early_state, Some(0)).unwrap_err();
    assert!(error.contains("no import is needed"), "{error}");
    assert_eq!(cluster.replicas[1].list_files(STATE_PATH, "ids-"), files);
}

#[test]
fn import_the_ids_that_expired_before_the_upgrade() {
    for has_files in [true, false] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.chain.rules = RulesVersion::V3;
        cluster.run_blocks(200);
        let early_import = index_expired_ids(&cluster, 0, None);
        cluster.run_blocks(100);
        cluster.chain.rules = RulesVersion::V4;
        let write_count = cluster.chain.writes.len();
        let results = resend_writes(&mut cluster, EXPIRED_COUNT);
        assert_eq!(results, [ResultCode::IndexBehind; EXPIRED_COUNT]);
        cluster.wait_until_caught_up(0);
        cluster.wait_until_caught_up(1);
        // Replica 0 continues its earlier run.
        let import = index_expired_ids(&cluster, 0, None);
        assert!(early_import.end_segment < import.end_segment);
        if has_files {
            assert_eq!(index_expired_ids(&cluster, 1, None), import);
        }
        cluster.log_length = 1000;
        cluster
            .chain
            .append_proposal(GovernanceAction::ImportIds(import));
        // Replica 1 executes the import again.
        cluster.run_blocks(1);
        cluster.replicas[1].lose_power();
        cluster.start_replica(1);
        cluster.run_blocks(200);
        cluster.wait_until_caught_up(1);
        let fetched_count = cluster.replicas[1].get_count(StateCounter::IdPartitionFetched);
        assert_eq!(
            fetched_count == 0,
            has_files,
            "fetched_count={fetched_count}"
        );
        // That includes the ids that were retained at the upgrade.
        assert_eq!(
            resend_writes(&mut cluster, write_count),
            vec![ResultCode::IdUsed; write_count]
        );
    }
}

#[test]
fn import_the_same_index_whether_or_not_an_earlier_run_had_older_spans() {
    let parameters = Parameters {
        id_retention_us: 1_000_000,
        id_span_segment_count: 16,
        ..build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.rules = RulesVersion::V3;
    cluster.run_blocks(200);
    let mut early_import = index_expired_ids(&cluster, 0, Some(0));
    for _ in 0..10 {
        cluster.run_blocks(37);
        cluster.has_load = false;
        (0..4).for_each(|index| cluster.wait_until_caught_up(index));
        cluster.has_load = true;
        early_import = index_expired_ids(&cluster, 0, None);
    }
    assert!(early_import.first_segment > 0);
    assert_eq!(index_expired_ids(&cluster, 1, None), early_import);
    assert_eq!(
        index_expired_ids(&cluster, 2, Some(early_import.first_segment)),
        early_import
    );
}

#[test]
fn name_each_damaged_file_in_an_audit_a_backup_and_a_report() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    let (snapshot, files) = (
        cluster.replicas[1].disk.take_snapshot(),
        list_id_files(&cluster),
    );
    let read_inventory = |cluster: &Cluster, index: usize| {
        let file_system = cluster.replicas[index].disk.mount_file_system();
        StateInventory::read_directory(
            &file_system,
            &cluster.genesis,
            &cluster.committee,
            Path::new(STATE_PATH),
        )
        .unwrap()
    };
    let peer_inventory = read_inventory(&cluster, 0);
    for (path, length) in files {
        let disk = &cluster.replicas[1].disk;
        disk.restore_snapshot(&snapshot);
        damage_file(disk, &path, length, Damage::FlipMiddleBit);
        let state = open_state(&cluster, STATE_PATH, &[Path::new(ARCHIVE_PATH)]);
        let results = [
            state
                .audit_history(None, HashSeed([1; 16]), |_, _| {})
                .map(drop),
            state.write_backup(Path::new("/backup"), |_, _| {}),
            state.verify_loadable(),
        ];
        for result in results {
            assert!(
                matches!(&result, Err(OfflineError::BadFile(bad_path)) if *bad_path == path),
                "{path:?}: {result:?}"
            );
        }
        let (genesis, committee, inventory) = (
            &cluster.genesis,
            &cluster.committee,
            read_inventory(&cluster, 1),
        );
        let name = path.file_name().unwrap().to_str().unwrap();
        assert_eq!(
            inventory.find_loadable_checkpoint(genesis, committee),
            Err(name.to_owned())
        );
        assert!(SplitState::find_newest_state(genesis, committee, &[&inventory]).is_none());
        let split_state =
            SplitState::find_newest_state(genesis, committee, &[&inventory, &peer_inventory])
                .unwrap();
        let part = split_state
            .open_directory(
                &disk.mount_file_system(),
                genesis,
                committee,
                Path::new(STATE_PATH),
            )
            .unwrap();
        let missing_names = Vec::from_iter(part.sync_intact_files().unwrap().id_partitions);
        assert_eq!(
            missing_names,
            Vec::from_iter(name.contains(".l").then_some(name))
        );
    }
}

#[test]
fn keep_only_the_files_of_the_last_index_in_a_backup() {
    let mut cluster = Cluster::start_replicas(4);
    for _ in 0..3 {
        cluster.run_blocks(150);
        open_state(&cluster, STATE_PATH, &[])
            .write_backup(Path::new("/backup"), |_, _| {})
            .unwrap();
        open_state(&cluster, "/backup", &[])
            .verify_loadable()
            .unwrap();
        assert_eq!(
            cluster.replicas[1].list_files("/backup", "ids-").len(),
            list_id_files(&cluster).len()
        );
    }
}

/// A running replica drops its images and its newest partitions long before a large index is copied or verified.
#[test]
fn read_the_short_lived_files_first_in_a_backup_and_an_audit() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    let (replica, files) = (&cluster.replicas[1], list_id_files(&cluster));
    let (snapshot, backup_path) = (replica.disk.take_snapshot(), Path::new("/backup"));
    let state = open_replica_state(&cluster, 1);
    damage_file(&replica.disk, &files[0].0, files[0].1, Damage::Remove);
    state.write_backup(backup_path, |_, _| {}).unwrap_err();
    assert_eq!(replica.list_files("/backup", "image-").len(), 1);
    assert_eq!(replica.list_files("/backup", "ids-").len(), files.len() - 2);
    let mut has_read_records = false;
    assert!(
        state
            .audit_history(None, HashSeed([1; 16]), |_, _| has_read_records = true)
            .is_err()
    );
    assert!(has_read_records);

    replica.disk.restore_snapshot(&snapshot);
    let state = open_replica_state(&cluster, 1);
    state.write_backup(backup_path, |_, _| {}).unwrap();
    let (path, _) = replica.list_files("/backup", "ids-").remove(0);
    // This damage follows the copy of the segments.
    let damage_copy = |count, total_count| {
        if count == total_count {
            replica.disk.flip_bit(&path, 0);
        }
    };
    state.write_backup(backup_path, damage_copy).unwrap();
    open_state(&cluster, "/backup", &[])
        .verify_loadable()
        .unwrap();
}
