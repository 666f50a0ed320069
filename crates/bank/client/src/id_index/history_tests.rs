//! Indexes whose content cannot be compared with the history, because the archives lack its start.

use futures_executor::block_on;
use heronfield_id_index::LOCK_TIMEOUT;
use heronfield_id_index::fixtures::{
    build_entry, build_id, build_update, enter_own_process, write_version_1_file,
};
use heronfield_mock_cluster::{ARCHIVED_ID, Behavior, MockCluster, OLD_ARCHIVED_ID};
use heronfield_protocol::{Command, ResultCode};

use super::*;
use crate::{BankConfig, ClientError, OutcomeUnknown};

/// The type of `cluster.config` belongs to the build of this crate without `cfg(test)`.
fn load_config(cluster: &MockCluster) -> BankConfig {
    let path = cluster.config.key_file.with_file_name("bank.toml");
    cluster.config.write_file(&path).unwrap();
    BankConfig::load_file(path).unwrap()
}

/// Runs `test` on an index in a new directory, against replicas with `behavior`.
fn check_index(behavior: Behavior, test: impl FnOnce(&IdIndex)) {
    check_index_with_replicas([behavior; 7], test);
}

fn check_index_with_replicas(behaviors: [Behavior; 7], test: impl FnOnce(&IdIndex)) {
    let cluster = MockCluster::start_replicas(behaviors);
    let client = Client::connect_bank(&load_config(&cluster)).unwrap();
    let client = client.with_id_index(
        vec![cluster.config.key_file.with_file_name("index")],
        || false,
    );
    test(client.get_id_index().unwrap());
}

/// Fills `store` as on day `day_count` of the mock's history, with one write on day 4.
fn fill_store(store: &Store, day_count: u64) {
    let mut update = build_update(0..day_count, vec![build_entry(4)], 0);
    update.anchor.timestamp = Timestamp(day_count * 24 * 3600 * 1_000_000);
    update.anchor.record_count = day_count;
    assert_eq!(store.apply_update(&update).unwrap(), day_count);
}

/// Returns whether `index` has the write of [`fill_store`] and may answer with its outcome.
fn find_confirmation(index: &IdIndex) -> Option<bool> {
    find_entry(index, build_id(4)).map(|entry| entry.is_confirmed())
}

/// Tries to update `index`, and returns the entry that it would answer `id` from.
fn find_entry(index: &IdIndex, id: OperationId) -> Option<IndexEntry> {
    block_on(index.advance_index(0, Duration::MAX));
    let lookup = Operation::GetTransfer {
        id,
        created_at: Timestamp(0),
    };
    block_on(index.find_current_entries(&[lookup], Duration::MAX))?.remove(0)
}

#[test]
fn answer_from_an_unverifiable_index_only_within_seven_days_and_without_a_reset() {
    for (behavior, day_count, is_answered) in [
        (Behavior::KeepsRecordsFrom(21), 5, false),
        (Behavior::KeepsRecordsFrom(28), 25, true),
        (Behavior::KeepsRecordsAfterReset(28), 25, false),
    ] {
        check_index(behavior, |index| {
            fill_store(&index.store, day_count);
            assert_eq!(
                find_confirmation(index) == Some(true),
                is_answered,
                "day_count={day_count}"
            );
        });
    }
}

fn write_version_1_index(index: &IdIndex) {
    let path = index.store.read_coverage().unwrap().0.path.clone();
    write_version_1_file(&path);
}

#[test]
fn take_no_range_from_version_1_that_the_archives_hold() {
    check_index(Behavior::KeepsRecordsFrom(21), |index| {
        write_version_1_index(index);
        assert!(find_entry(index, ARCHIVED_ID).is_some());
    });
}

#[test]
fn bridge_a_gap_with_version_1_only_without_a_reset() {
    for (behavior, is_complete) in [
        (Behavior::KeepsRecordsFrom(28), true),
        (Behavior::KeepsRecordsAfterReset(28), false),
    ] {
        check_index(behavior, |index| {
            write_version_1_index(index);
            assert_eq!(block_on(index.advance_index(0, Duration::MAX)), is_complete);
        });
    }
}

#[test]
fn read_the_archives_from_the_end_of_an_old_gap() {
    check_index(Behavior::KeepsRecordsFrom(12), |index| {
        assert!(find_entry(index, OLD_ARCHIVED_ID).is_some());
    });
}

#[test]
fn keep_the_ids_of_an_idle_index_that_the_archives_lack() {
    use Behavior::{KeepsRecordsAfterReset, KeepsRecordsFrom};
    for behavior in [KeepsRecordsFrom(21), KeepsRecordsAfterReset(21)] {
        check_index(behavior, |index| {
            fill_store(&index.store, 5);
            assert_eq!(find_confirmation(index), Some(false));
            assert!(find_entry(index, ARCHIVED_ID).unwrap().is_confirmed());
            let path = index.store.read_coverage().unwrap().0.path.clone();
            assert_eq!(path.with_file_name("").read_dir().unwrap().count(), 3);
        });
    }
}

/// The index is beyond the end of the history. Without a reset, the network has started again from genesis.
#[test]
fn keep_the_pruned_ids_of_an_index_that_has_seen_dropped_records() {
    for (behavior, expected) in [
        (Behavior::KeepsRecordsAfterReset(21), Some(false)),
        (Behavior::KeepsRecordsFrom(21), None),
    ] {
        check_index(behavior, |index| {
            fill_store(&index.store, 31);
            assert_eq!(find_confirmation(index), expected);
        });
    }
}

#[test]
fn finish_an_update_whose_range_a_reset_has_dropped() {
    check_index(Behavior::DropsBlockAfterFirstRange, |index| {
        assert!(block_on(index.advance_index(0, Duration::from_secs(20))));
        let anchor = index.store.read_coverage().unwrap().1.anchor;
        assert_eq!(
            anchor.reset_number, 1,
            "the anchor is from before the reset"
        );
        assert!(find_entry(index, ARCHIVED_ID).unwrap().is_confirmed());
    });
}

/// Runs `test` on an index with two directories, of which that at `filled_index` has a closed, current
/// database. `test` also gets the path of that.
fn check_two_directories(filled_index: usize, test: impl FnOnce(&IdIndex, &str)) {
    let cluster = MockCluster::start_replicas([Behavior::KeepsRecordsFrom(21); 7]);
    let directories = ["first", "second"].map(|name| cluster.config.key_file.with_file_name(name));
    let client = Client::connect_bank(&load_config(&cluster)).unwrap();
    let filled = client.with_id_index(vec![directories[filled_index].clone()], || false);
    let store = &filled.get_id_index().unwrap().store;
    fill_store(store, 28);
    let path = store.read_coverage().unwrap().0.path.clone();
    drop(filled);
    let client = client.with_id_index(directories.to_vec(), || false);
    test(client.get_id_index().unwrap(), path.to_str().unwrap());
}

#[test]
fn take_pruned_ids_from_an_index_that_is_not_writable() {
    check_two_directories(0, |index, path| {
        // As on a full volume, SQLite cannot create this file.
        std::os::unix::fs::symlink("absent/file", format!("{path}-shm")).unwrap();
        assert_eq!(find_confirmation(index), Some(true));
        assert_ne!(index.store.read_coverage().unwrap().0.path, *path);
    });
}

#[test]
fn take_pruned_ids_from_a_former_substitute() {
    check_two_directories(1, |index, _| {
        assert_eq!(find_confirmation(index), Some(true));
    });
}

#[test]
fn skip_no_gap_while_another_index_is_unreadable() {
    check_two_directories(0, |index, path| {
        let log_path = format!("{path}-wal");
        std::fs::create_dir_all(format!("{log_path}/child")).unwrap();
        assert!(!block_on(index.advance_index(0, Duration::MAX)));
        std::fs::remove_dir_all(log_path).unwrap();
        while !block_on(index.advance_index(0, Duration::MAX)) {
            std::thread::sleep(MIN_UPDATE_INTERVAL);
        }
        assert_eq!(find_confirmation(index), Some(true));
    });
}

#[test]
fn ignore_the_reset_number_of_two_liars() {
    use Behavior::{KeepsRecordsAfterReset, KeepsRecordsFrom};
    for (honest, liar, expected) in [
        (KeepsRecordsFrom(28), KeepsRecordsAfterReset(28), Some(true)),
        (KeepsRecordsAfterReset(28), KeepsRecordsFrom(28), None),
    ] {
        let mut behaviors = [honest; 7];
        behaviors[..2].fill(liar);
        check_index_with_replicas(behaviors, |index| {
            fill_store(&index.store, 25);
            for _ in 0..10 {
                block_on(index.verifier.verify_index()).unwrap();
                assert_eq!(find_confirmation(index), expected);
            }
        });
    }
}

#[test]
fn end_a_call_by_its_timeout_while_a_closed_index_is_locked() {
    use rustix::process::{Resource, Rlimit, setrlimit};

    if !enter_own_process(
        "id_index::history_tests::end_a_call_by_its_timeout_while_a_closed_index_is_locked",
    ) {
        return;
    }
    let cluster = MockCluster::start_replicas([Behavior::KeepsRecordsFrom(0); 7]);
    let directory = cluster.config.key_file.with_file_name("index");
    let limits = crate::Limits {
        timeout: Duration::from_secs(2),
        ..Default::default()
    };
    let client = Client::connect_with_limits(&load_config(&cluster), limits).unwrap();
    let client = client.with_id_index(vec![directory.clone()], || false);
    while find_entry(client.get_id_index().unwrap(), ARCHIVED_ID).is_none() {
        std::thread::sleep(MIN_UPDATE_INTERVAL);
    }
    // This allows three open indexes, so three more close the first.
    let limit = Rlimit {
        current: Some(255),
        maximum: Some(255),
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let stores = ["a.sqlite", "b.sqlite", "c.sqlite"]
        .map(|name| Store::new(vec![directory.clone()], name.into()));
    stores.iter().for_each(|store| fill_store(store, 5));
    let suspended = std::fs::File::open(&directory).unwrap();
    suspended.lock().unwrap();
    let started_at = Instant::now();
    let write = Operation::build_write(ARCHIVED_ID, Timestamp(1), Command::CancelId);
    let result = block_on(client.execute_operation(write));
    let duration = started_at.elapsed();
    assert!(result.is_err(), "result={result:?}");
    assert!(duration < LOCK_TIMEOUT / 2, "duration={duration:?}");
}

#[test]
fn keep_the_pruned_ids_of_an_index_whose_shared_memory_is_lost() {
    super::install_truncation_handler();
    for command in [&["rm"][..], &["truncate", "-s0"]] {
        check_index(Behavior::KeepsRecordsFrom(21), |index| {
            fill_store(&index.store, 28);
            let mut path = index.store.read_coverage().unwrap().0.path.clone();
            path.as_mut_os_string().push("-shm");
            // Closing the file in this process would release its locks.
            let mut process = std::process::Command::new(command[0]);
            assert!(
                process
                    .args(&command[1..])
                    .arg(path)
                    .status()
                    .unwrap()
                    .success()
            );
            assert!(block_on(index.advance_index(28, Duration::MAX)));
            assert_eq!(find_confirmation(index), Some(true), "command={command:?}");
        });
    }
}

/// The index skipped records on day 5. Each id is unused, and dated a day after the time inside it.
#[test]
fn refuse_only_the_redated_ids_that_an_omission_may_hide() {
    let get_day = |day: u64| Timestamp(day * 24 * 3600 * 1_000_000);
    for (id_day, is_executed) in [(4, false), (12, false), (13, true)] {
        let cluster = MockCluster::start_replicas([Behavior::HasHorizon(get_day(id_day)); 7]);
        let directory = cluster.config.key_file.with_file_name("index");
        let client = Client::connect_bank(&load_config(&cluster)).unwrap();
        let client = client.with_id_index(vec![directory], || true);
        let index = client.get_id_index().unwrap();
        let mut update = build_update(0..5, Vec::new(), 0);
        update.has_omissions = true;
        (update.anchor.timestamp, update.anchor.record_count) = (get_day(5), 5);
        index.store.apply_update(&update).unwrap();
        assert!(block_on(index.advance_index(5, Duration::MAX)));
        let id = uuid::Builder::from_unix_timestamp_millis(get_day(id_day).0 / 1000, &[0; 10]);
        let write = Operation::build_write(
            id.into_uuid().into(),
            get_day(id_day + 1),
            Command::CancelId,
        );
        let result = block_on(client.execute_operation(write));
        assert_eq!(
            result.is_ok(),
            is_executed,
            "id_day={id_day} result={result:?}"
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn change_no_setting_of_the_host_process() {
    if !enter_own_process("id_index::history_tests::change_no_setting_of_the_host_process") {
        return;
    }
    let read_settings = || {
        // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only writes to it.
        let actions = (1..32).map(|signal| unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            (signal, action.sa_sigaction, action.sa_flags)
        });
        let [limits, status] = ["limits", "status"]
            .map(|name| std::fs::read_to_string(format!("/proc/self/{name}")).unwrap());
        let umask = status
            .lines()
            .find(|line| line.starts_with("Umask"))
            .map(str::to_owned);
        let (variables, directory) = (
            Vec::from_iter(std::env::vars_os()),
            std::env::current_dir().unwrap(),
        );
        (
            (Vec::from_iter(actions), limits, umask, directory),
            variables,
        )
    };
    let expected = read_settings();
    check_index(Behavior::KeepsRecordsFrom(21), |index| {
        fill_store(&index.store, 28);
        assert!(find_confirmation(index).is_some());
        let actual = read_settings();
        assert_eq!(actual.0, expected.0);
        assert!(
            actual.1 == expected.1,
            "an environment variable has changed"
        );
    });
}

#[test]
fn answer_an_expired_id_with_a_timeout_while_the_index_cannot_be_verified() {
    check_index(Behavior::NeverReads, |index| {
        fill_store(&index.store, 25);
        index.has_expired_records.store(true, Ordering::Relaxed);
        let lookup = Operation::GetTransfer {
            id: build_id(4),
            created_at: Timestamp(0),
        };
        let too_old = OutcomeUnknown::Indeterminate(ResultCode::TooOld);
        let mut answers = [Err(too_old.into())];
        block_on(index.answer_expired_ids(&index.client, &[lookup], &mut answers));
        let is_timeout = matches!(
            answers,
            [Err(ClientError::OutcomeUnknown(
                OutcomeUnknown::Timeout { .. }
            ))]
        );
        assert!(is_timeout, "answers={answers:?}");
    });
}
