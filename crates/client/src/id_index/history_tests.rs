//! Indexes whose content cannot be compared with the history, because the archives lack its start.

#[allow(dead_code, reason = "the integration tests use the other behaviors")]
#[path = "../../tests/mock_cluster/mod.rs"]
mod mock_cluster;

use futures_executor::block_on;

use self::mock_cluster::{ARCHIVED_ID, Behavior, MockCluster, OLD_ARCHIVED_ID};
use super::rows::{BUCKETS, COVERAGE, encode_numbers};
use super::tests::{build_entry, build_id, build_update};
use super::*;

/// Runs `test` on an index in a new directory, against replicas with `behavior`.
fn check_index(behavior: Behavior, test: impl FnOnce(&IdIndex)) {
    let cluster = MockCluster::start_replicas([behavior; 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let client = client.with_id_index(
        vec![cluster.config.key_file.with_file_name("index")],
        || false,
    );
    test(client.get_id_index().unwrap());
}

/// Tries to update `index`, and returns the entry that it would answer `id` from.
fn find_entry(index: &IdIndex, id: OperationId) -> Option<IndexEntry> {
    block_on(index.advance_index(0, Duration::MAX));
    let lookup = Operation::GetTransfer {
        id,
        created_at: Timestamp(0),
    };
    block_on(index.find_current_entries(&[lookup], Duration::MAX)).remove(0)
}

#[test]
fn answer_from_an_unverifiable_index_only_within_seven_days_and_without_a_reset() {
    for (behavior, day_count, is_answered) in [
        (Behavior::KeepsRecordsFrom(21), 5, false),
        (Behavior::KeepsRecordsFrom(28), 25, true),
        (Behavior::KeepsRecordsAfterReset(28), 25, false),
    ] {
        check_index(behavior, |index| {
            let mut update = build_update(0..day_count, vec![build_entry(4)], 0);
            update.anchor.timestamp = Timestamp(day_count * 24 * 3600 * 1_000_000);
            update.anchor.record_count = day_count;
            assert_eq!(index.store.apply_update(&update).unwrap(), day_count);
            assert_eq!(
                find_entry(index, build_id(4)).is_some(),
                is_answered,
                "day_count={day_count}"
            );
        });
    }
}

/// Writes an index of version 1 beside `index`, by which the bank has no write in the first 28 records.
fn write_version_1_index(index: &IdIndex) {
    let path = index.store.read_coverage().unwrap().0.path.clone();
    let path = path.with_extension("").with_extension("v1.sqlite");
    let connection = rusqlite::Connection::open(&path).unwrap();
    tables::create_tables(&connection, path.file_name().unwrap().as_encoded_bytes()).unwrap();
    (COVERAGE.write_row(&connection, 0, &encode_numbers(&[0, 28, 0, 0]))).unwrap();
    (BUCKETS.write_row(&connection, 0, &encode_numbers(&[0, rows::KEY_END]))).unwrap();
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

/// Known issue: an index whose last update is pruned and older than seven days is rebuilt from the archives.
#[test]
#[should_panic(expected = "the index has lost the id")]
fn keep_the_ids_of_an_idle_index_that_the_archives_lack() {
    check_index(Behavior::KeepsRecordsFrom(21), |index| {
        let mut update = build_update(0..5, vec![build_entry(4)], 0);
        update.anchor.timestamp = Timestamp(5 * 24 * 3600 * 1_000_000);
        update.anchor.record_count = 5;
        index.store.apply_update(&update).unwrap();
        assert!(
            find_entry(index, build_id(4)).is_some(),
            "the index has lost the id"
        );
    });
}

#[test]
fn allow_a_later_date_only_with_a_complete_index() {
    for (first_kept_index, has_version_1, is_allowed) in
        [(21, false, true), (28, false, false), (28, true, false)]
    {
        check_index(Behavior::KeepsRecordsFrom(first_kept_index), |index| {
            if has_version_1 {
                write_version_1_index(index);
            }
            let min_created_at = block_on(index.find_min_created_at(Duration::MAX));
            assert_eq!(
                min_created_at.is_some(),
                is_allowed,
                "first_kept_index={first_kept_index}, has_version_1={has_version_1}"
            );
        });
    }
}
