//! Reads of the whole history, archive included, for statements, feed pages and receipts.

mod index_file;
mod indexer;
mod receipt;
mod source;

pub use indexer::Indexer;
pub use source::HistorySource;
