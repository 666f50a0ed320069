//! Fatal errors.

use std::path::PathBuf;

use heronfield_ledger::ApplyError;
use heronfield_protocol::Digest;
use heronfield_storage::IoError;

/// Why the replica must stop. Damaged or missing data is not an error: it is repaired.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    /// A write or sync failed. It is never retried.
    #[error(transparent)]
    Io(#[from] IoError),
    /// Expired segments would fill the state's volume. They are never deleted without a copy.
    #[error(
        "{state_path} has only {free_bytes} bytes free and holds {backlog_bytes} bytes of expired \
         segments, because the archive {archive_path} is unavailable or slower than the ledger; \
         repair the archive, move it to faster storage or enlarge the volume, then start the replica"
    )]
    ArchiveBacklog {
        /// The state directory.
        state_path: PathBuf,
        /// The archive.
        archive_path: PathBuf,
        /// The size of the expired segments in the state directory.
        backlog_bytes: u64,
        /// The free space of its volume.
        free_bytes: u64,
    },
    /// The state directory was written by another version of the software.
    #[error("{path} has format version {version}, but this program supports 1 to {max_version}")]
    FormatVersion {
        /// The checkpoint file, a segment or an image.
        path: PathBuf,
        /// Its version.
        version: u32,
        /// The highest version of this kind of file that the program reads.
        max_version: u32,
    },
    /// The checkpoint file is intact, but this cluster did not certify it.
    #[error("{0} belongs to another cluster: it does not verify against the genesis file")]
    ForeignState(PathBuf),
    /// Records that match a certificate cannot be applied.
    #[error("cannot apply certified records: {0}")]
    Apply(#[from] ApplyError),
    /// A certified image and certified records do not give the certified tables.
    #[error(
        "after {record_count} certified records tables_root is {actual}, expected {expected}; \
         this program applies records differently from the other replicas"
    )]
    TablesRoot {
        /// The number of records applied.
        record_count: u64,
        /// The computed root.
        actual: Digest,
        /// The certified root.
        expected: Digest,
    },
}
