//! Reads of the whole history, archive included, for statements, feed pages and receipts.

mod receipt;
mod source;

pub use source::HistorySource;
