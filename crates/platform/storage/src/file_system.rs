//! The blocking file-system interface and its durability contract.
//!
//! After a power loss:
//! - the contents and length of a file are guaranteed only as of its last [`File::sync_data`]. Each
//!   sector written since may hold the old data, the new data or a mixture of both;
//! - the entries of a directory are guaranteed only as of its last
//!   [`FileSystem::sync_directory`]. Any subset of the later changes may have survived, but a rename
//!   within one directory is atomic.

use std::fmt::{self, Debug, Display};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::Errno;

/// How a device or a file system reports that it cannot return what it stored.
const MEDIA_ERRORS: &[Errno] = &[
    Errno::IO,
    // A failed checksum in ext4 and XFS.
    Errno::BADMSG,
    // A medium error and an integrity error of the block layer, which direct reads pass on.
    Errno::NODATA,
    Errno::ILSEQ,
    // Corrupt metadata in ext4, XFS and Btrfs.
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
    // A failed checksum in ZFS.
    #[cfg(target_os = "linux")]
    Errno::BADE,
];

/// How the operating system reports a shortage that ends by itself.
const EXHAUSTION_ERRORS: &[Errno] = &[
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::NOBUFS,
    Errno::AGAIN,
    Errno::INTR,
];

/// Returns whether `error` means that stored data is unreadable. A denied permission, a lost mount
/// or an exhausted resource says nothing about the data.
pub fn is_media_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIA_ERRORS.contains(&errno))
}

/// A hierarchy of files and directories. Every method blocks.
pub trait FileSystem: Debug + Send + Sync {
    /// Opens the file at `path`.
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError>;

    /// Creates the directory `path` unless it exists. Its parent must exist.
    ///
    /// [`create_directory_durably`](crate::create_directory_durably) also creates and syncs parents.
    fn create_directory(&self, path: &Path) -> Result<(), IoError>;

    /// Returns the names of the entries of the directory `path`, in ascending order.
    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError>;

    /// Renames the file `source` to `destination`, replacing any file of that name.
    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError>;

    /// Removes the directory entry `path`. Open handles remain valid.
    fn remove_file(&self, path: &Path) -> Result<(), IoError>;

    /// Makes `destination`, which must not exist, another name of the file `source`.
    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError>;

    /// Makes all earlier changes to the entries of the directory `path` durable.
    fn sync_directory(&self, path: &Path) -> Result<(), IoError>;

    /// Does [`File::sync_data`] on each of `files`, which this file system has opened. The syncs of up to
    /// [`MAX_CONCURRENT_SYNC_COUNT`](crate::MAX_CONCURRENT_SYNC_COUNT) files overlap, and end in any order.
    fn sync_files(&self, files: &[Arc<dyn File>]) -> Result<(), IoError> {
        crate::concurrent_sync::sync_concurrently(files)
    }

    /// Takes an exclusive lock on the file `path`, creating it if necessary.
    ///
    /// Fails with [`ErrorKind::WouldBlock`] if the lock is held.
    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError>;

    /// Like [`Self::lock_file`], for the existing directory `path`. It needs no free space.
    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError>;

    /// Returns the number of bytes available on the device that holds `path`.
    fn get_free_space(&self, path: &Path) -> Result<u64, IoError>;
}

/// An open file. All access is positional, so threads can share one handle.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer` from `offset`. Fails with [`ErrorKind::UnexpectedEof`] if the file is too short.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError>;

    /// Writes all of `data` at `offset` through the page cache, extending the file if necessary.
    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError>;

    /// Like [`File::read_at`], for large sequential reads.
    ///
    /// Bypasses the page cache if the file system allows it and `offset`, the address of `buffer`
    /// and its length are multiples of [`SECTOR_SIZE`](crate::SECTOR_SIZE).
    /// [`AlignedBuffer`](crate::AlignedBuffer) provides such memory.
    fn read_bulk_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        self.read_at(offset, buffer)
    }

    /// Like [`File::write_at`], but accumulates no dirty pages that would stall other files' syncs.
    ///
    /// The write is direct under the conditions of [`File::read_bulk_at`]. Otherwise it is buffered
    /// and waits for write-back after each MiB. In both cases durability needs [`File::sync_data`].
    fn write_bulk_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.write_at(offset, data)
    }

    /// Makes the contents and the length durable, but not the directory entry.
    ///
    /// After a failure, any unsynced write may be lost even if a later sync succeeds, so the caller
    /// must stop. Reads after the failure return what is on the device, not what was cached.
    fn sync_data(&self) -> Result<(), IoError>;

    /// Returns the length in bytes.
    fn get_length(&self) -> Result<u64, IoError>;

    /// Returns whether the file has more than one hard link.
    fn has_several_links(&self) -> Result<bool, IoError>;

    /// Truncates the file, or extends it with zeros, to `length` bytes.
    fn set_length(&self, length: u64) -> Result<(), IoError>;
}

/// An exclusive lock, released when dropped or when the process exits.
pub trait FileLock: Debug + Send + Sync {}

/// How [`FileSystem::open_file`] opens a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Opens an existing file for reading.
    Read,
    /// Opens an existing file for reading and writing.
    ReadWrite,
    /// Creates an empty file for reading and writing. An existing file is unlinked first, so its
    /// other hard links and open handles keep their contents.
    Create,
}

/// A failed file-system call.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {}: {cause}", path.display())]
pub struct IoError {
    /// The call that failed.
    pub operation: IoOperation,
    /// The file or directory. For an open file, the path by which it was opened.
    pub path: PathBuf,
    /// The error that the operating system reported.
    pub cause: io::Error,
}

impl IoError {
    /// Returns an error for `operation` on `path`.
    pub fn new(operation: IoOperation, path: &Path, cause: impl Into<io::Error>) -> Self {
        Self {
            operation,
            path: path.to_owned(),
            cause: cause.into(),
        }
    }

    /// Returns whether the file or directory does not exist.
    pub fn is_not_found(&self) -> bool {
        self.cause.kind() == ErrorKind::NotFound
    }

    /// Returns whether opening or reading a file failed with a [media error](is_media_error), so that
    /// the file counts as damaged. A failed write or sync never does.
    pub fn is_damage(&self) -> bool {
        use IoOperation::{GetLength, Open, Read};
        matches!(self.operation, Open | Read | GetLength) && is_media_error(&self.cause)
    }

    /// Returns whether the file system did not respond in time or has lost its server. That says
    /// nothing about the data.
    pub fn is_unreachable(&self) -> bool {
        use ErrorKind::{
            ConnectionAborted, HostUnreachable, NotConnected, StaleNetworkFileHandle, TimedOut,
        };
        matches!(
            self.cause.kind(),
            TimedOut | NotConnected | ConnectionAborted | HostUnreachable | StaleNetworkFileHandle
        )
    }

    /// Returns whether the call may succeed when it is repeated, because the file system did not respond or a
    /// resource was exhausted. Such an error never counts as damage.
    pub fn is_transient(&self) -> bool {
        self.is_unreachable() || self.is_exhaustion()
    }

    /// Returns whether the operating system has reported a shortage that ends by itself.
    pub fn is_exhaustion(&self) -> bool {
        Errno::from_io_error(&self.cause).is_some_and(|errno| EXHAUSTION_ERRORS.contains(&errno))
    }

    /// Returns whether a read went past the end of the file.
    pub fn is_end_of_file(&self) -> bool {
        self.cause.kind() == ErrorKind::UnexpectedEof
    }
}

/// The calls of [`FileSystem`] and [`File`], for error messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum IoOperation {
    Open,
    CreateDirectory,
    ListDirectory,
    Rename,
    Remove,
    CreateHardLink,
    SyncDirectory,
    Lock,
    GetFreeSpace,
    Read,
    Write,
    Sync,
    GetLength,
    SetLength,
}

impl Display for IoOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Open => "open",
            Self::CreateDirectory => "create directory",
            Self::ListDirectory => "list directory",
            Self::Rename => "rename",
            Self::Remove => "remove",
            Self::CreateHardLink => "create hard link",
            Self::SyncDirectory => "sync directory",
            Self::Lock => "lock",
            Self::GetFreeSpace => "get the free space of",
            Self::Read => "read",
            Self::Write => "write",
            Self::Sync => "sync",
            Self::GetLength => "get the length of",
            Self::SetLength => "set the length of",
        })
    }
}
