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
