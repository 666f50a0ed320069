//! Reads of the whole history, archive included, for statements, feed pages and receipts.

mod archive_reader;
mod receipt;
mod source;

pub use archive_reader::ArchiveReader;
pub use source::HistorySource;
