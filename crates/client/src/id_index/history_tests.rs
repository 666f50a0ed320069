//! Indexes whose content cannot be compared with the history, because the archives lack its start.

#[allow(dead_code, reason = "the integration tests use the other behaviors")]
#[path = "../../tests/mock_cluster/mod.rs"]
mod mock_cluster;

use futures_executor::block_on;

use self::mock_cluster::{ARCHIVED_ID, Behavior, MockCluster};
use super::rows::{BUCKETS, COVERAGE, encode_numbers};
use super::tables::{Anchor, Update};
use super::tests::{build_entry, build_id};
use super::*;

/// Runs `test` on an index in a new directory. The archives hold the last nine days.
fn check_index(test: impl FnOnce(&IdIndex)) {
    let cluster = MockCluster::start_replicas([Behavior::KeepsRecordsFrom(21); 7]);
    let client = Client::connect_bank(&cluster.config).unwrap();
    let client = client.with_id_index(
        vec![cluster.config.key_file.with_file_name("index")],
        || false,
    );
    test(client.get_id_index().unwrap());
}

fn find_entry(index: &IdIndex, id: OperationId) -> Option<IndexEntry> {
    assert!(block_on(index.advance_index(0, Duration::MAX)));
    let lookup = Operation::GetTransfer {
        id,
        created_at: Timestamp(0),
    };
    block_on(index.find_current_entries(&[lookup])).remove(0)
}

#[test]
fn answer_nothing_from_an_unverifiable_index_older_than_seven_days() {
    check_index(|index| {
        let update = Update {
            record_indexes: 0..5,
            entries: vec![build_entry(4)],
            first_kept_index: 0,
            verified_anchor: Anchor::default(),
            anchor: Anchor {
                timestamp: Timestamp(1),
                record_count: 5,
            },
        };
        assert_eq!(index.store.apply_update(&update).unwrap(), 5);
        assert_eq!(find_entry(index, build_id(4)), None);
    });
}

/// The file of version 1 covers record indexes that a reset has since reused.
#[test]
fn take_no_range_from_version_1_that_the_archives_hold() {
    check_index(|index| {
        let path = index.store.read_coverage().unwrap().0.path.clone();
        let path = path.with_extension("").with_extension("v1.sqlite");
        let connection = rusqlite::Connection::open(&path).unwrap();
        tables::create_tables(&connection, path.file_name().unwrap().as_encoded_bytes()).unwrap();
        (COVERAGE.write_row(&connection, 0, &encode_numbers(&[0, 28, 0, 0]))).unwrap();
        (BUCKETS.write_row(&connection, 0, &encode_numbers(&[0, rows::KEY_END]))).unwrap();
        drop(connection);
        assert!(find_entry(index, ARCHIVED_ID).is_some());
    });
}
