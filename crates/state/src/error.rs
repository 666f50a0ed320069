//! Fatal errors.

use heronfield_storage::IoError;

/// Why the replica must stop. Damaged or missing data is not an error: it is repaired.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    /// A write or sync failed. It is never retried.
    #[error(transparent)]
    Io(#[from] IoError),
}
