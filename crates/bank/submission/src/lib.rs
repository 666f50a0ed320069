//! What the submission of CSV files and of ISO 20022 documents share.
//!
//! Both derive a write's id and `created_at` from the input alone, never from a clock or a random source.
//! Repeating an input therefore repeats the same writes, which the ledger applies at most once.

pub mod duplicates;
pub mod execution;
pub mod spelling_markers;

/// How far the current phase of a submission is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The duplicate check reads the bank's writes.
    CheckingDuplicates {
        /// The number of the ledger's records that it has passed.
        read_count: u64,
        /// The number of records in its range.
        record_count: u64,
    },
    /// The ledger has answered this many transactions.
    Submitting(usize),
}

/// The largest number of transfers in one file. All of them are held in memory.
pub const MAX_TRANSFER_COUNT: usize = 10_000_000;
