//! The audit, backups and the estimates of space treat details like their segments.

use heronfield_ledger::HashSeed;

use super::verdicts::start_archived_cluster;
use super::*;

#[test]
fn fail_an_audit_for_damaged_details_beside_any_copy_of_a_segment() {
    let cluster = start_archived_cluster();
    let replica = &cluster.replicas[1];
    let file_system = replica.disk.mount_file_system();
    file_system.create_directory("/store".as_ref()).unwrap();
    for (path, _) in replica.list_files(ARCHIVE_PATH, "") {
        let copy_path = Path::new("/store").join(path.file_name().unwrap());
        let copy = file_system.open_file(&copy_path, heronfield_storage::OpenMode::Create);
        let contents = read_file(&*file_system, &path).unwrap().unwrap();
        copy.unwrap().write_at(0, &contents).unwrap();
    }
    let run_audit = || {
        let state = open_state(
            &cluster,
            STATE_PATH,
            &[ARCHIVE_PATH.as_ref(), "/store".as_ref()],
        );
        state
            .audit_history(None, HashSeed([0; 16]), |_, _| {})
            .map(drop)
    };
    run_audit().unwrap();
    // The audit stops at the oldest damage.
    for (directory, index, damage) in [
        (STATE_PATH, 0, Damage::FlipMiddleBit),
        (ARCHIVE_PATH, 2, Damage::Truncate),
        ("/store", 1, Damage::Remove),
    ] {
        let (path, length) = replica.list_files(directory, "details-").remove(index);
        damage_file(&replica.disk, &path, length, damage);
        let result = run_audit();
        assert!(
            matches!(&result, Err(OfflineError::BadFile(bad_path)) if *bad_path == path),
            "{result:?}"
        );
    }
}

#[test]
fn back_up_the_archived_details_of_a_segment_that_awaits_the_archive() {
    let cluster = start_archived_cluster();
    let [source, destination] =
        [ARCHIVE_PATH, STATE_PATH].map(|path| Path::new(path).join(format_segment_name(2)));
    let file_system = cluster.replicas[1].disk.mount_file_system();
    file_system.rename_file(&source, &destination).unwrap();
    let state = open_state(&cluster, STATE_PATH, &[ARCHIVE_PATH.as_ref()]);
    state
        .copy_unarchived_segments("/unarchived".as_ref(), Some(ARCHIVE_PATH.as_ref()))
        .unwrap();
    expect_durable_details(&cluster, 1, &["/unarchived"], 32..48);
}

#[test]
fn keep_an_unarchived_segment_until_the_archive_has_it_and_restore_it() {
    let cluster = start_archived_cluster();
    let (replica, unarchived_path) = (&cluster.replicas[1], Path::new("/unarchived"));
    let file_system = replica.disk.mount_file_system();
    let names = [format_segment_name(2), format_details_name(2)];
    let state = open_state(
        &cluster,
        STATE_PATH,
        &[ARCHIVE_PATH.as_ref(), unarchived_path],
    );
    let update_backup = || {
        state
            .copy_unarchived_segments(unarchived_path, Some(ARCHIVE_PATH.as_ref()))
            .unwrap();
        replica.list_files("/unarchived", "").len()
    };
    for name in &names {
        let [source, destination] =
            [ARCHIVE_PATH, STATE_PATH].map(|path| Path::new(path).join(name));
        file_system.rename_file(&source, &destination).unwrap();
    }
    assert_eq!(update_backup(), 2);
    for name in &names {
        file_system
            .remove_file(&Path::new(STATE_PATH).join(name))
            .unwrap();
    }
    assert_eq!(update_backup(), 2);
    state
        .restore_unarchived_segments(unarchived_path, ARCHIVE_PATH.as_ref())
        .unwrap();
    expect_durable_details(&cluster, 1, &[ARCHIVE_PATH], 32..48);
    assert_eq!(update_backup(), 0);
}

/// Returns idle replicas, of which number 1 has stopped before the retained history, and the name of the
/// newest details file in its state directory.
fn start_cluster_after_outage() -> (Cluster, String) {
    let mut cluster = start_small_cluster();
    cluster.run_blocks(60);
    cluster.replicas[1].kill_process();
    cluster.run_blocks(100);
    stop_load(&mut cluster);
    cluster.run_until(|cluster| has_archived_all_details(cluster, 0));
    let (path, _) = cluster.replicas[1]
        .list_files(STATE_PATH, "details-")
        .pop()
        .unwrap();
    (cluster, path.file_name().unwrap().to_str().unwrap().into())
}

#[track_caller]
fn expect_archived_file(cluster: &Cluster, name: &str) {
    let counts = BOTH_PATHS.map(|path| cluster.replicas[1].list_files(path, name).len());
    assert_eq!(counts, [0, 1], "{name}");
}

#[test]
fn archive_the_expired_details_when_a_transfer_is_short_of_space() {
    let (mut cluster, name) = start_cluster_after_outage();
    cluster.replicas[1]
        .disk
        .set_free_space(STATE_PATH.as_ref(), 0);
    cluster.start_replica(1);
    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::SegmentFetched) > 0);
    expect_archived_file(&cluster, &name);
}

#[test]
fn archive_the_expired_details_when_a_restore_is_short_of_space() {
    let (cluster, name) = start_cluster_after_outage();
    let disk = &cluster.replicas[1].disk;
    let file_system = disk.mount_file_system();
    file_system.create_directory("/backup".as_ref()).unwrap();
    let mut backup_bytes = 0;
    for (path, length) in cluster.replicas[0].list_files(STATE_PATH, "") {
        let contents = read_file(&*cluster.replicas[0].disk.mount_file_system(), &path);
        let copy_path = Path::new("/backup").join(path.file_name().unwrap());
        let copy = file_system.open_file(&copy_path, heronfield_storage::OpenMode::Create);
        copy.unwrap()
            .write_at(0, &contents.unwrap().unwrap())
            .unwrap();
        backup_bytes += length;
    }
    disk.set_free_space(STATE_PATH.as_ref(), backup_bytes / 2);
    open_state(&cluster, "/backup", &[])
        .restore_state(STATE_PATH.as_ref(), Some(ARCHIVE_PATH.as_ref()), |_, _| {})
        .unwrap();
    expect_archived_file(&cluster, &name);
}

#[test]
fn bound_the_stored_details_whatever_the_interval_between_images() {
    let parameters = Parameters {
        image_record_count: 1 << 20,
        ..crate::workload::build_parameters()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.has_details = true;
    for _ in 0..3 {
        cluster.has_load = true;
        cluster.run_blocks(100);
        stop_load(&mut cluster);
        cluster.run_until(|cluster| has_archived_all_details(cluster, 1));
        let files = cluster.replicas[1].list_files(STATE_PATH, "details-");
        let byte_count: u64 = files.iter().map(|file| file.1).sum();
        assert!(
            byte_count < 2 * parameters.retention_bytes,
            "byte_count={byte_count}"
        );
    }
}

#[test]
fn count_details_in_the_growth_of_the_archive() {
    for has_details in [false, true] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.chain.has_details = has_details;
        cluster.run_blocks(100);
        stop_load(&mut cluster);
        let replica = &cluster.replicas[1];
        let files = BOTH_PATHS
            .map(|path| replica.list_files(path, "segment-0"))
            .concat();
        let record_bytes: u64 = files.iter().map(|file| file.1).sum();
        // The first hour's growth counts 24 times.
        replica
            .disk
            .set_free_space(ARCHIVE_PATH.as_ref(), 2 * 24 * record_bytes);
        cluster.run_blocks(600);
        assert_eq!(
            cluster.replicas[1].alarms.contains_key("disk_space"),
            has_details
        );
    }
}
