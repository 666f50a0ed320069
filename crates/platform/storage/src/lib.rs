//! The file-system trait, the data directory and the write-ahead log.
//!
//! All storage code in the replica goes through [`FileSystem`], so the same code runs on the
//! operating system ([`OsFileSystem`]) and on a simulated disk.

mod aligned_buffer;
mod atomic_file;
mod concurrent_sync;
mod data_directory;
mod file_system;
mod os_file_system;
mod retrying_file_system;
mod timeout_file_system;
mod volume;
mod wal;

pub use aligned_buffer::{AlignedBuffer, SECTOR_SIZE};
pub use atomic_file::{
    ChecksummedFile, create_directory_durably, read_checksummed_file, read_file,
    replace_checksummed_file, replace_file,
};
pub use concurrent_sync::MAX_CONCURRENT_SYNC_COUNT;
pub use data_directory::{DataDirectory, DataDirectoryError, Identity};
pub use file_system::{File, FileLock, FileSystem, IoError, IoOperation, OpenMode, is_media_error};
pub use os_file_system::OsFileSystem;
pub use retrying_file_system::RetryingFileSystem;
pub use timeout_file_system::TimeoutFileSystem;
pub use volume::VolumeMarker;
pub use wal::{Wal, WalAppend, WalConfig, WalError, WalLoss, WalRecovery};
