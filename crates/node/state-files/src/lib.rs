//! The files of a replica's state: history segments, base images, indexes and the certificate.
//!
//! The state stages, the archive, the queries and the operators' tools all read them through this crate.
//! `docs/state.md` describes the formats.

pub mod bulk_io;
pub mod certified;
pub mod details;
pub mod directory;
mod error;
pub mod history;
pub mod image;
pub mod index_file;
pub mod pacer;
pub mod read_pool;
pub mod spare_files;
mod state_store;

pub use error::StateError;
pub use state_store::StateStore;

/// Runs both functions, on the thread pool if `is_parallel`.
pub fn run_both<A: Send, B: Send>(
    is_parallel: bool,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if is_parallel {
        rayon::join(first, second)
    } else {
        (first(), second())
    }
}
