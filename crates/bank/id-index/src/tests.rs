use std::fs;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use super::fixtures::{build_entry, build_id, build_update, enter_own_process};
use super::*;

const FILE_NAME: &str = "index.sqlite";

fn open_store(directory: &Path) -> Store {
    Store::new(vec![directory.to_owned()], FILE_NAME.into())
}

fn append_entries(store: &Store, record_indexes: Range<u64>, first_kept_index: u64) -> u64 {
    let entries = record_indexes.clone().map(build_entry).collect();
    let update = build_update(record_indexes, entries, first_kept_index);
    store.apply_update(&update).unwrap()
}

/// Searches for the ids of `0..id_count`, asserts that exactly those from `start_index` to the end of
/// the coverage are found, and returns that end.
#[track_caller]
fn verify_entries(store: &Store, start_index: u64, id_count: u64) -> u64 {
    let ids = Vec::from_iter((0..id_count).map(build_id).map(Some));
    let IndexSearch {
        end_index, entries, ..
    } = search_store(store, &ids).unwrap();
    for (record_index, entry) in (0..).zip(entries) {
        let is_expected = (start_index..end_index).contains(&record_index);
        assert_eq!(entry, is_expected.then(|| build_entry(record_index)));
    }
    end_index
}

#[test]
fn share_private_files_between_stores() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = [(); 2].map(|()| open_store(directory.path()));
    assert_eq!(append_entries(&first, 0..3000, 0), 3000);
    assert_eq!(append_entries(&second, 1000..5000, 0), 5000);
    assert_eq!(append_entries(&first, 3000..4000, 0), 5000);
    assert_eq!(append_entries(&first, 5001..6000, 0), 5000);
    assert_eq!(verify_entries(&first, 0, 6000), 5000);
    let modes = fs::read_dir(&directory)
        .unwrap()
        .map(|entry| entry.unwrap().metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(Vec::from_iter(modes), [0o600; 3]);
}

#[test]
fn bound_file_size_by_pruning() {
    let directory = tempfile::tempdir().unwrap();
    let measure_size = |rounds: Range<u64>| {
        let store = open_store(directory.path());
        for start_index in rounds.map(|round| round * 1000) {
            append_entries(
                &store,
                start_index..start_index + 1000,
                start_index.saturating_sub(2000),
            );
        }
        drop(store);
        fs::metadata(directory.path().join(FILE_NAME))
            .unwrap()
            .len()
    };
    let (early_size, late_size) = (measure_size(0..5), measure_size(5..50));
    assert!(
        late_size < early_size * 3 / 2,
        "early_size={early_size}, late_size={late_size}"
    );
    assert_eq!(
        verify_entries(&open_store(directory.path()), 47_000, 50_000),
        50_000
    );
}

#[test]
fn hide_no_id_after_damage() {
    const ID_COUNT: u64 = 200;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    append_entries(&open_store(directory.path()), 0..ID_COUNT, 0);
    let intact = fs::read(&path).unwrap();
    // The start of a page holds its header and its cell pointers.
    let offsets =
        (0..intact.len()).filter(|offset| offset % 4096 < 14 || *offset < 24 || offset % 331 == 0);
    let flipped = offsets.map(|offset| {
        let mut content = intact.clone();
        content[offset] ^= 1 << (offset % 3);
        content
    });
    let truncated = (0..intact.len())
        .step_by(3000)
        .map(|length| intact[..length].to_vec());
    let mut rebuild_count = 0;
    for content in flipped.chain(truncated) {
        fs::write(&path, content).unwrap();
        let store = open_store(directory.path());
        rebuild_count += u32::from(verify_entries(&store, 0, ID_COUNT) == 0);
        append_entries(&store, 0..ID_COUNT + 50, 0);
        verify_entries(&store, 0, ID_COUNT + 50);
    }
    assert!(rebuild_count > 50, "rebuild_count={rebuild_count}");
}

#[test]
fn start_empty_after_deletion_while_open() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    for suffix in ["", "-wal", "-shm"] {
        assert_eq!(append_entries(&store, 0..100, 0), 100);
        fs::remove_file(directory.path().join(format!("{FILE_NAME}{suffix}"))).unwrap();
        assert_eq!(append_entries(&store, 100..200, 0), 0);
    }
}

#[test]
fn use_next_directory_if_first_is_unusable() {
    let root = tempfile::tempdir().unwrap();
    let directories = ["file", "directory"].map(|name| root.path().join(name));
    fs::write(&directories[0], "").unwrap();
    append_entries(&Store::new(directories.to_vec(), FILE_NAME.into()), 0..1, 0);
    assert!(directories[1].join(FILE_NAME).exists());
}

#[test]
fn skip_search_only_for_id_beyond_stated_coverage() {
    let directory = tempfile::tempdir().unwrap();
    let [stale, current] = [(); 2].map(|()| open_store(directory.path()));
    append_entries(&stale, 0..10, 0);
    append_entries(&current, 10..21, 0);
    let search_id = |record_index| {
        let search = search_inline(&stale, &[Some(build_id(record_index))]).unwrap();
        (search.end_index, search.entries[0].is_some())
    };
    let expected = [
        (10, false),
        (21, true),
        (21, true),
        (21, false),
        (21, false),
    ];
    assert_eq!([10, 9, 20, 21, 22].map(search_id), expected);
}

#[test]
fn discard_renamed_index_of_another_bank() {
    let directory = tempfile::tempdir().unwrap();
    let other_store = Store::new(vec![directory.path().to_owned()], "other.sqlite".into());
    append_entries(&other_store, 0..100, 0);
    drop(other_store);
    let [other_path, path] = ["other.sqlite", FILE_NAME].map(|name| directory.path().join(name));
    fs::rename(other_path, path).unwrap();
    assert_eq!(verify_entries(&open_store(directory.path()), 0, 100), 0);
}

/// Each page in turn has its content from before an update, as after a lost write.
#[test]
fn hide_no_id_after_lost_page_write() {
    const PAGE_SIZE: usize = 4096;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let [old, new] = [0..1500, 1500..1800].map(|record_indexes| {
        append_entries(&open_store(directory.path()), record_indexes, 0);
        fs::read(&path).unwrap()
    });
    let mut rebuild_count = 0;
    for (page_index, old_page) in old.chunks(PAGE_SIZE).enumerate() {
        let mut content = new.clone();
        content[page_index * PAGE_SIZE..][..PAGE_SIZE].copy_from_slice(old_page);
        fs::write(&path, content).unwrap();
        rebuild_count += u32::from(verify_entries(&open_store(directory.path()), 0, 1800) == 0);
    }
    assert!(rebuild_count > 5, "rebuild_count={rebuild_count}");
}

/// A restored backup, or a copy of a running process's directory, has a database that is older than its log.
#[test]
fn hide_no_id_after_replay_of_newer_log() {
    let [source, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let copy_file = |suffix: &str| {
        let name = format!("{FILE_NAME}{suffix}");
        fs::copy(source.path().join(&name), copy.path().join(&name)).unwrap();
    };
    append_entries(&open_store(source.path()), 0..10, 0);
    copy_file("");
    append_entries(&open_store(source.path()), 10..20, 0);
    let store = open_store(source.path());
    let update = build_update(20..30, Vec::new(), 0);
    assert_eq!(store.apply_update(&update).unwrap(), 30);
    copy_file("-wal");
    assert_eq!(verify_entries(&open_store(copy.path()), 0, 20), 0);
}

#[test]
fn count_no_failure_of_environment_as_damage() {
    use rusqlite::ffi;
    let is_damage = |code| {
        IndexError::from(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)).is_damage()
    };
    for code in [
        ffi::SQLITE_FULL,
        ffi::SQLITE_IOERR_SHMSIZE,
        ffi::SQLITE_IOERR_WRITE,
        ffi::SQLITE_IOERR_FSYNC,
        ffi::SQLITE_IOERR_LOCK,
        ffi::SQLITE_PROTOCOL,
        ffi::SQLITE_READONLY,
    ] {
        assert!(!is_damage(code), "code={code}");
    }
    for code in [
        ffi::SQLITE_CORRUPT,
        ffi::SQLITE_NOTADB,
        ffi::SQLITE_IOERR_READ,
    ] {
        assert!(is_damage(code), "code={code}");
    }
}

#[test]
fn append_nothing_to_index_with_unverified_anchor() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let append_with_anchor = |record_indexes: Range<u64>, timestamp| {
        let anchor = Anchor {
            reset_number: 0,
            timestamp: Timestamp(timestamp),
            record_count: 100,
        };
        let update = build_update(record_indexes, Vec::new(), 0);
        store.apply_update(&Update { anchor, ..update }).unwrap()
    };
    assert_eq!(append_with_anchor(0..10, 1), 10);
    assert_eq!(append_with_anchor(10..20, 2), 10);
    assert_eq!(append_with_anchor(10..20, 1), 20);
}

#[test]
fn rebuild_an_open_index_whose_files_are_truncated() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second, closed] = [(); 3].map(|()| open_store(directory.path()));
    for store in [&first, &second, &closed] {
        append_entries(store, 0..10, 0);
    }
    truncate_files(directory.path());
    assert_eq!(verify_entries(&first, 0, 10), 0);
    drop(closed);
    for store in [&first, &second] {
        assert_eq!(append_entries(store, 0..20, 0), 20);
        assert_eq!(verify_entries(store, 0, 30), 20);
    }
}

#[test]
fn continue_in_another_index_while_a_writer_is_suspended() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    append_entries(&store, 0..10, 0);
    let suspended = rusqlite::Connection::open(directory.path().join(FILE_NAME)).unwrap();
    suspended.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(append_entries(&store, 10..20, 0), 0);
    assert_eq!(append_entries(&store, 0..20, 0), 20);
    assert_eq!(verify_entries(&store, 0, 30), 20);
}

#[test]
fn continue_in_another_index_while_the_directory_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let suspended = fs::File::open(directory.path()).unwrap();
    suspended.lock().unwrap();
    let (store, (sender, receiver)) = (open_store(directory.path()), std::sync::mpsc::channel());
    std::thread::spawn(move || sender.send(append_entries(&store, 0..10, 0)));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(10));
}

/// Only root can create another user's files, so any other user checks that it keeps its own.
#[test]
fn leave_the_index_directory_to_the_owner_of_its_parent() {
    use std::os::unix::fs::{MetadataExt, chown};

    let root = tempfile::tempdir().unwrap();
    let bank_directory = root.path().join("bank");
    heronfield_files::create_private_directory(&bank_directory).unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&bank_directory, Some(12345), Some(12345)).unwrap();
    }
    let directories = vec![bank_directory.join("id-index"), root.path().join("cache")];
    append_entries(&Store::new(directories.clone(), FILE_NAME.into()), 0..1, 0);
    let get_owner_id = |path: &Path| path.metadata().unwrap().uid();
    assert_eq!(get_owner_id(&directories[0]), get_owner_id(&bank_directory));
}

#[test]
fn use_more_indexes_than_the_limit_on_open_files_allows_at_once() {
    use rustix::process::{Resource, Rlimit, setrlimit};

    if !enter_own_process("tests::use_more_indexes_than_the_limit_on_open_files_allows_at_once") {
        return;
    }
    let limit = Rlimit {
        current: Some(128),
        maximum: Some(128),
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let stores = Vec::from_iter(
        (0..40).map(|number| open_store(&directory.path().join(number.to_string()))),
    );
    std::thread::scope(|scope| {
        for store in &stores {
            scope.spawn(|| {
                assert_eq!(append_entries(store, 0..10, 0), 10);
                store.read_coverage().unwrap().0.mark_verified();
            });
        }
    });
    for store in &stores {
        assert_eq!(verify_entries(store, 0, 20), 10);
        assert!(store.is_verified(Duration::MAX));
    }
}

/// Uses another process, because closing a file here would release this process's locks.
fn truncate_files(directory: &Path) {
    super::install_truncation_handler();
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut command = std::process::Command::new("truncate");
    assert!(command.arg("-s0").args(paths).status().unwrap().success());
}

#[test]
fn survive_a_truncation_during_an_update() {
    if !enter_own_process("tests::survive_a_truncation_during_an_update") {
        return;
    }
    rustix::process::setrlimit(
        rustix::process::Resource::Core,
        rustix::process::Rlimit {
            current: Some(0),
            maximum: Some(0),
        },
    )
    .unwrap();
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    append_entries(&store, 0..10, 0);
    let truncation = std::sync::Once::new();
    let end_index = store.read_snapshot(|connection, coverage| {
        truncation.call_once(|| truncate_files(directory.path()));
        connection.execute_batch("DELETE FROM writes")?;
        Ok(coverage.end)
    });
    assert_eq!(end_index.unwrap(), 0);
    assert_eq!(append_entries(&store, 0..20, 0), 20);
    assert_eq!(verify_entries(&store, 0, 30), 20);
}

#[test]
fn read_the_verification_without_waiting_for_a_locked_directory() {
    let directory = tempfile::tempdir().unwrap();
    let suspended = fs::File::open(directory.path()).unwrap();
    suspended.lock().unwrap();
    let store = open_store(directory.path());
    std::thread::scope(|scope| {
        scope.spawn(|| append_entries(&store, 0..10, 0));
        for _ in 0..10 {
            std::thread::sleep(Duration::from_millis(50));
            assert!(!store.is_verified(Duration::MAX));
        }
        let has_timed_out = directory.path().join("fallback-1").exists();
        assert!(!has_timed_out, "is_verified has waited for the lock");
        suspended.unlock().unwrap();
    });
}
