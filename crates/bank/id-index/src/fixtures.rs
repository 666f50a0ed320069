//! Test data and helpers that the tests of this crate and of the SDK share.

use std::ops::Range;
use std::path::Path;

use heronfield_protocol::{
    BankId, Command, OperationId, RecordedWrite, ResultCode, Timestamp, WriteEvent,
};

use crate::rows::{self, BUCKETS, COVERAGE, encode_numbers};
use crate::tables::{self, Anchor, IndexEntry, Update};

/// Returns a UUIDv7. Two records share each millisecond.
pub fn build_id(record_index: u64) -> OperationId {
    uuid::Builder::from_unix_timestamp_millis(record_index / 2, &[record_index as u8; 10])
        .into_uuid()
        .into()
}

/// Returns the entry of a marker with the id of [`build_id`].
pub fn build_entry(record_index: u64) -> IndexEntry {
    let write = RecordedWrite {
        record_index,
        sequence: record_index + 1,
        timestamp: Timestamp(1),
        write: WriteEvent {
            bank_id: BankId(1),
            id: build_id(record_index),
            age_us: 0,
            result: ResultCode::Ok,
            counterparty_id: None,
            terms_digest: None,
            details: None,
            command: Command::Marker,
        },
    };
    IndexEntry::new(record_index, &write)
}

/// Returns an update without omissions, and with default anchors.
pub fn build_update(
    record_indexes: Range<u64>,
    entries: Vec<IndexEntry>,
    first_kept_index: u64,
) -> Update {
    Update {
        record_indexes,
        entries,
        has_omissions: false,
        unconfirmed_end: 0,
        first_kept_index,
        verified_anchor: Anchor::default(),
        anchor: Anchor::default(),
    }
}

/// Returns `true` in a process that runs only the test `name`. Elsewhere it runs that process, and asserts
/// that the test passes there.
pub fn enter_own_process(name: &str) -> bool {
    if std::env::var_os("HAS_OWN_PROCESS").is_some() {
        return true;
    }
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", name]);
    let output = command.env("HAS_OWN_PROCESS", "1").output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("1 passed"), "{}: {stdout}", output.status);
    false
}

/// Writes an index of version 1 beside `path`, by which the bank has no write in the first 28 records.
pub fn write_version_1_file(path: &Path) {
    let path = path.with_extension("").with_extension("v1.sqlite");
    let connection = rusqlite::Connection::open(&path).unwrap();
    tables::create_tables(&connection, path.file_name().unwrap().as_encoded_bytes()).unwrap();
    COVERAGE
        .write_row(&connection, 0, &encode_numbers(&[0, 28, 0, 0]))
        .unwrap();
    BUCKETS
        .write_row(&connection, 0, &encode_numbers(&[0, rows::KEY_END]))
        .unwrap();
}
