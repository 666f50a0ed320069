//! The SQLite files of a bank's id index. The SDK fills them from the ledger's history.

mod connections;
mod directories;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod guarded_connection;
mod hash_tree;
mod open_limit;
mod predecessor;
mod rows;
mod store;
mod tables;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;

use heronfield_protocol::{OperationId, Timestamp};
use rusqlite::ErrorCode;

pub use self::connections::{LOCK_TIMEOUT, READER_COUNT};
pub use self::directories::list_default_directories;
pub use self::guarded_connection::install_truncation_handler;
pub use self::predecessor::{Format, Predecessor};
pub use self::store::{Database, MEMORY_DIRECTORY, Store};
pub use self::tables::{Anchor, Coverage, IndexEntry, Update};

/// More ids than this are looked up outside the async worker threads.
const MAX_INLINE_ID_COUNT: usize = 16;

/// Why the index cannot be read or updated.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum IndexError {
    #[error("no usable directory ({0})")]
    NoDirectory(String),
    #[error(
        "cannot read {path}, which may have ids that the archives lack ({1}); make it readable, or delete it to forget them",
        path = .0.display()
    )]
    Unreadable(PathBuf, Box<Self>),
    #[error("{0}")]
    Damaged(&'static str),
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl IndexError {
    /// Returns whether another process has held a lock for the whole timeout.
    fn is_locked(&self) -> bool {
        match self {
            Self::Database(error) => error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy),
            Self::Io(error) => error.kind() == io::ErrorKind::WouldBlock,
            _ => false,
        }
    }

    /// Returns whether the volume accepts no more writes, so that only another directory helps.
    fn is_write_failure(&self) -> bool {
        use ErrorCode::{DiskFull, ReadOnly, SystemIoFailure};
        use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        match self {
            Self::Database(error) => {
                !self.is_damage()
                    && matches!(
                        error.sqlite_error_code(),
                        Some(DiskFull | ReadOnly | SystemIoFailure)
                    )
            }
            Self::Io(error) => matches!(
                error.kind(),
                StorageFull | QuotaExceeded | ReadOnlyFilesystem
            ),
            _ => false,
        }
    }

    /// Returns whether the cause lies in the files, so that a rebuild removes it.
    fn is_damage(&self) -> bool {
        use rusqlite::ffi;
        match self {
            Self::Damaged(_) => true,
            // Without a code, a column has the wrong type or a row is missing. `Unknown` is a wrong schema.
            Self::Database(error) => error.sqlite_error().is_none_or(|error| {
                matches!(
                    error.code,
                    ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown
                ) || matches!(
                    error.extended_code.get(),
                    ffi::SQLITE_IOERR_READ
                        | ffi::SQLITE_IOERR_SHORT_READ
                        | ffi::SQLITE_IOERR_CORRUPTFS
                )
            }),
            _ => false,
        }
    }
}

/// What the index knows about the ids of some operations.
pub struct IndexSearch {
    /// The index has read the history up to this record index.
    pub end_index: u64,
    /// One per operation.
    pub entries: Vec<Option<IndexEntry>>,
    /// If it has skipped records that the replicas had discarded, it may lack ids used up to this block time.
    pub omitted_at: Option<Timestamp>,
}

/// Returns the result if that takes only a few reads of an open, intact database.
pub fn search_inline(store: &Store, ids: &[Option<OperationId>]) -> Option<IndexSearch> {
    let coverage = store.get_last_coverage();
    if ids.iter().flatten().all(|&id| coverage.excludes_id(id)) {
        return Some(IndexSearch {
            end_index: coverage.end,
            omitted_at: coverage.omitted_at,
            entries: vec![None; ids.len()],
        });
    }
    let search = |connection: &_, coverage| search_snapshot(connection, coverage, ids);
    (ids.len() <= MAX_INLINE_ID_COUNT).then(|| store.try_read_snapshot(search))?
}

/// Looks up `ids`. It may block while another process holds the files.
pub fn search_store(store: &Store, ids: &[Option<OperationId>]) -> Result<IndexSearch, IndexError> {
    store.read_snapshot(|connection, coverage| search_snapshot(connection, coverage, ids))
}

fn search_snapshot(
    connection: &rusqlite::Connection,
    coverage: tables::Coverage,
    ids: &[Option<OperationId>],
) -> Result<IndexSearch, IndexError> {
    let find_entry = |id| tables::find_entry(connection, id, coverage);
    let entries = ids.iter().map(|id| id.map_or(Ok(None), find_entry));
    Ok(IndexSearch {
        end_index: coverage.end,
        omitted_at: coverage.omitted_at,
        entries: entries.collect::<Result<_, _>>()?,
    })
}
