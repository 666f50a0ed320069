//! Reads of the whole history, archive included, for statements, feed pages and receipts.

mod archive_reader;
mod index_file;
mod receipt;
mod source;

pub use archive_reader::ArchiveReader;
pub use index_file::IndexFiles;
pub use source::HistorySource;
