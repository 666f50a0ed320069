//! The files of a replica's state: history segments, base images, indexes and the certificate.
//!
//! The state stages, the archive, the queries and the operators' tools all read them through this crate.
//! [`directory`] lists the files, and the module of each describes its format.

pub mod block_read_pool;
pub mod bulk_io;
pub mod certified;
pub mod details;
pub mod directory;
pub mod epochs;
mod error;
pub mod history;
pub mod ids;
pub mod image;
pub mod index_file;
pub mod pacer;
pub mod read_pool;
pub mod reset_base;
pub mod spare_files;
mod state_store;
pub mod sync_batch;
pub mod verdicts;

pub use error::StateError;
pub use heronfield_ledger::parallel::run_both;
pub use state_store::StateStore;
