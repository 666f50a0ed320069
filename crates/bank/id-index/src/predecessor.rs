//! Reads another index of the same bank, for the writes that the archives no longer hold.
//!
//! It is one of format version 1, one in another directory, or one that the history could not confirm.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::IndexError;
use super::connections::{self, open_read_only};
use super::guarded_connection::GuardedConnection;
use super::hash_tree::Slot;
use super::rows::{BUCKETS, COVERAGE, KEY_END, WRITES, decode_numbers};
use super::tables::{self, Coverage, IndexEntry};

/// What binds a predecessor to the history.
pub enum Format {
    /// Only its last entry, if it has any.
    Version1(Option<IndexEntry>),
    /// The current format, with the coverage of the file.
    Version2(Coverage),
}

/// One snapshot of a database. Every call may block.
pub struct Predecessor {
    path: PathBuf,
    connection: GuardedConnection,
    /// The records that it covers.
    pub record_indexes: Range<u64>,
    /// The format of the file.
    pub format: Format,
}

/// Returns where version 1 has the index that is now at `path`.
pub(crate) fn locate_version_1(path: &Path) -> PathBuf {
    path.with_extension("").with_extension("v1.sqlite")
}

/// Returns where the index `path` is kept during its rebuild.
pub(crate) fn locate_retired(path: &Path) -> PathBuf {
    path.with_extension("retired")
}

/// Returns `None` for damage, which no retry would remove. Any other error names `path`.
fn ignore_damage<T>(path: &Path, result: Result<T, IndexError>) -> Result<Option<T>, IndexError> {
    match result {
        Err(error) if error.is_damage() => {
            tracing::warn!(path = %path.display(), %error, "ignoring a damaged id index");
            Ok(None)
        }
        Err(error) => Err(IndexError::Unreadable(path.to_owned(), Box::new(error))),
        Ok(value) => Ok(Some(value)),
    }
}

impl Predecessor {
    /// Returns `None` if the file `path` is missing or damaged.
    pub fn open_file(path: &Path) -> Result<Option<Self>, IndexError> {
        if !path.exists() {
            return Ok(None);
        }
        let read_header = |connection: &mut Connection| {
            connection.execute_batch("BEGIN")?;
            if path != locate_version_1(path) {
                let coverage = tables::read_coverage(connection)?;
                return Ok((coverage.start..coverage.end, Format::Version2(coverage)));
            }
            let row = COVERAGE.find_row(connection, 0)?.unwrap_or_default();
            let [start, end] = decode_numbers(&row.value)
                .next()
                .ok_or(IndexError::Damaged("the coverage is missing"))?;
            let last_row = WRITES.find_row(connection, KEY_END - 1)?;
            let last_entry = last_row.map(IndexEntry::from_row).transpose()?;
            Ok((start..end, Format::Version1(last_entry)))
        };
        let result = open_read_only(path).and_then(|connection| {
            let (record_indexes, format) = connection.run_access(read_header)?;
            Ok(Self {
                path: path.to_owned(),
                connection,
                record_indexes,
                format,
            })
        });
        ignore_damage(path, result)
    }

    /// Removes the version 1 of the index `path` if it is damaged or covers nothing from `end_index` on.
    pub fn remove_version_1(path: &Path, end_index: u64) -> Result<(), IndexError> {
        let path = locate_version_1(path);
        if path.exists()
            && Self::open_file(&path)?.is_none_or(|file| file.record_indexes.end <= end_index)
        {
            connections::remove_files(&path)?;
        }
        Ok(())
    }

    /// Reads all rows, and returns whether the buckets and the writes list the same ids.
    pub fn verify_slots(&self) -> Result<bool, IndexError> {
        let record_indexes = &self.record_indexes;
        let result = self.connection.run_access(|connection| {
            let (mut difference, mut is_covered) = (0, true);
            let mut toggle_slot = |[hash, record_index]: Slot| {
                if record_index >= record_indexes.start {
                    difference ^= hash.wrapping_add(record_index);
                    is_covered &= record_index < record_indexes.end;
                }
            };
            match self.format {
                // The first pair of a bucket is its range of hashes.
                Format::Version1(_) => BUCKETS.visit_rows(connection, 0, |row| {
                    decode_numbers(&row.value)
                        .skip(1)
                        .for_each(&mut toggle_slot);
                    Ok(true)
                }),
                Format::Version2(coverage) => {
                    coverage.root.visit_slots(connection, &mut toggle_slot)
                }
            }?;
            WRITES.visit_rows(connection, record_indexes.start, |row| {
                toggle_slot(IndexEntry::from_row(row)?.compute_slot());
                Ok(true)
            })?;
            (difference == 0 && is_covered)
                .then_some(())
                .ok_or(IndexError::Damaged("the rows are from different updates"))
        });
        Ok(ignore_damage(&self.path, result)?.is_some())
    }

    /// Returns up to `max_count` entries of `record_indexes`, and the record index after those that they cover.
    pub fn read_entries(
        &self,
        record_indexes: Range<u64>,
        max_count: usize,
    ) -> Result<(Vec<IndexEntry>, u64), IndexError> {
        let (mut entries, mut next_index) = (Vec::new(), record_indexes.end);
        let start_index = record_indexes.start.max(self.record_indexes.start);
        self.connection.run_access(|connection| {
            WRITES.visit_rows(connection, start_index, |row| {
                if entries.len() == max_count || row.key >= record_indexes.end {
                    next_index = row.key.min(record_indexes.end);
                    return Ok(false);
                }
                entries.push(IndexEntry::from_row(row)?);
                Ok(true)
            })
        })?;
        Ok((entries, next_index))
    }
}
