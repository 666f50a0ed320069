//! What the submission of CSV files and of ISO 20022 documents share.
//!
//! Both derive a write's id and `created_at` from the input alone, never from a clock or a random source.
//! Repeating an input therefore repeats the same writes, which the ledger applies at most once.

pub mod duplicates;
pub mod execution;

/// The largest number of transfers in one file. All of them are held in memory.
pub const MAX_TRANSFER_COUNT: usize = 10_000_000;
