//! Reads an index of format version 1, for the writes that the archives no longer hold.
//!
//! Nothing binds its rows to each other or to the history, so the archives take precedence.

use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rusqlite::Connection;

use super::IndexError;
use super::connections;
use super::hash_tree::Slot;
use super::rows::{BUCKETS, COVERAGE, KEY_END, WRITES, decode_numbers};
use super::tables::IndexEntry;

/// One snapshot of a database whose buckets and writes agree. Every call may block.
pub(super) struct Version1Index {
    connection: Mutex<Connection>,
    /// The records that it covers.
    pub record_indexes: Range<u64>,
    pub last_entry: Option<IndexEntry>,
}

/// Returns where version 1 has the index that is now at `path`.
fn locate_file(path: &Path) -> PathBuf {
    path.with_extension("").with_extension("v1.sqlite")
}

fn read_record_indexes(connection: &Connection) -> Result<Range<u64>, IndexError> {
    let row = COVERAGE.find_row(connection, 0)?.unwrap_or_default();
    let [start, end] = (decode_numbers(&row.value).next())
        .ok_or(IndexError::Damaged("the coverage is missing"))?;
    Ok(start..end)
}

/// Runs `read` on the predecessor of the index `path`. Returns `None` if that is missing or damaged.
fn read_predecessor<T>(
    path: &Path,
    read: impl FnOnce(Connection) -> Result<T, IndexError>,
) -> Result<Option<T>, IndexError> {
    let path = locate_file(path);
    if !path.try_exists()? {
        return Ok(None);
    }
    match connections::open_connection(&path).and_then(read) {
        Err(error) if error.is_damage() => {
            connections::report_damage(&path, &error);
            connections::remove_files(&path)?;
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Version1Index {
    /// Opens the predecessor of the index `path`, and reads all of it once.
    pub fn open_predecessor(path: &Path) -> Result<Option<Self>, IndexError> {
        read_predecessor(path, |connection| {
            connection.execute_batch("BEGIN")?;
            let record_indexes = read_record_indexes(&connection)?;
            verify_slots(&connection, &record_indexes)?;
            let last_row = WRITES.find_row(&connection, KEY_END - 1)?;
            Ok(Self {
                last_entry: last_row.map(IndexEntry::from_row).transpose()?,
                record_indexes,
                connection: Mutex::new(connection),
            })
        })
    }

    /// Removes the predecessor of the index `path` if it covers nothing from `end_index` on.
    pub fn remove_predecessor(path: &Path, end_index: u64) -> Result<(), IndexError> {
        let record_indexes = read_predecessor(path, |connection| read_record_indexes(&connection))?;
        if record_indexes.is_some_and(|indexes| indexes.end <= end_index) {
            connections::remove_files(&locate_file(path))?;
        }
        Ok(())
    }

    /// Returns up to `max_count` entries of `record_indexes`, and the record index after those that they cover.
    pub fn read_entries(
        &self,
        record_indexes: Range<u64>,
        max_count: usize,
    ) -> Result<(Vec<IndexEntry>, u64), IndexError> {
        let (mut entries, mut next_index) = (Vec::new(), record_indexes.end);
        let start_index = record_indexes.start.max(self.record_indexes.start);
        WRITES.visit_rows(&self.connection.lock(), start_index, |row| {
            if entries.len() == max_count || row.key >= record_indexes.end {
                next_index = row.key.min(record_indexes.end);
                return Ok(false);
            }
            entries.push(IndexEntry::from_row(row)?);
            Ok(true)
        })?;
        Ok((entries, next_index))
    }
}

/// Fails unless the buckets and the writes list the same ids.
fn verify_slots(connection: &Connection, record_indexes: &Range<u64>) -> Result<(), IndexError> {
    let (mut difference, mut is_covered) = (0, true);
    let mut toggle_slot = |[hash, record_index]: Slot| {
        if record_index >= record_indexes.start {
            difference ^= hash.wrapping_add(record_index);
            is_covered &= record_index < record_indexes.end;
        }
    };
    // The first pair of a bucket is its range of hashes.
    BUCKETS.visit_rows(connection, 0, |row| {
        decode_numbers(&row.value)
            .skip(1)
            .for_each(&mut toggle_slot);
        Ok(true)
    })?;
    WRITES.visit_rows(connection, record_indexes.start, |row| {
        toggle_slot(IndexEntry::from_row(row)?.compute_slot());
        Ok(true)
    })?;
    (difference == 0 && is_covered)
        .then_some(())
        .ok_or(IndexError::Damaged("the rows are from different updates"))
}
