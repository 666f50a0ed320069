//! The file-system trait, the data directory and the write-ahead log.
