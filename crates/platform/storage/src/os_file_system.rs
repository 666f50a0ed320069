//! [`FileSystem`] on a Unix operating system.

use std::fs::{self, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use heronfield_files::{create_private_directory, create_private_file};

use crate::{File, FileLock, FileSystem, IoError, IoOperation, OpenMode, SECTOR_SIZE};

/// The most dirty data that one buffered bulk write leaves in the page cache.
const WRITE_BACK_SIZE: usize = 1 << 20;

/// The file system of the operating system. Everything that it creates is private.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

fn add_context<T>(
    operation: IoOperation,
    path: &Path,
    result: io::Result<T>,
) -> Result<T, IoError> {
    result.map_err(|cause| IoError::new(operation, path, cause))
}

fn open_with_mode(path: &Path, mode: OpenMode) -> io::Result<fs::File> {
    match mode {
        OpenMode::Read => fs::File::open(path),
        OpenMode::ReadWrite => OpenOptions::new().read(true).write(true).open(path),
        OpenMode::Create => match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => create_private_file(path),
        },
    }
}

fn list_names(path: &Path) -> io::Result<Vec<String>> {
    let mut names = fs::read_dir(path)?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect::<io::Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}

fn open_and_lock(path: &Path) -> io::Result<fs::File> {
    let file = match create_private_file(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            open_with_mode(path, OpenMode::ReadWrite)?
        }
        result => result?,
    };
    acquire_lock(file)
}

fn acquire_lock(file: fs::File) -> io::Result<fs::File> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(ErrorKind::WouldBlock.into()),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        Ok(Arc::new(OsFile {
            buffered: add_context(IoOperation::Open, path, open_with_mode(path, mode))?,
            direct: OnceLock::new(),
            path: path.to_owned(),
            is_writable: mode != OpenMode::Read,
        }))
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        add_context(
            IoOperation::CreateDirectory,
            path,
            create_private_directory(path),
        )
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        add_context(IoOperation::ListDirectory, path, list_names(path))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        add_context(IoOperation::Rename, source, fs::rename(source, destination))
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        add_context(IoOperation::Remove, path, fs::remove_file(path))
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        let result = fs::hard_link(source, destination);
        add_context(IoOperation::CreateHardLink, destination, result)
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        let result = fs::File::open(path).and_then(|directory| directory.sync_all());
        add_context(IoOperation::SyncDirectory, path, result)
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        let file = add_context(IoOperation::Lock, path, open_and_lock(path))?;
        Ok(Box::new(OsFileLock { _file: file }))
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        let file = add_context(
            IoOperation::Lock,
            path,
            fs::File::open(path).and_then(acquire_lock),
        )?;
        Ok(Box::new(OsFileLock { _file: file }))
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        let result = rustix::fs::statvfs(path).map_err(io::Error::from);
        let statistics = add_context(IoOperation::GetFreeSpace, path, result)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

#[derive(Debug)]
struct OsFileLock {
    _file: fs::File,
}

impl FileLock for OsFileLock {}

#[derive(Debug)]
struct OsFile {
    buffered: fs::File,
    /// A second descriptor with `O_DIRECT`, opened on first use. `None` if it is unavailable.
    direct: OnceLock<Option<fs::File>>,
    path: PathBuf,
    is_writable: bool,
}

impl OsFile {
    /// Returns the direct descriptor if it exists and can transfer `data` at `offset`.
    fn get_direct_descriptor(&self, offset: u64, data: &[u8]) -> Option<&fs::File> {
        let is_aligned = offset.is_multiple_of(SECTOR_SIZE as u64)
            && data.len().is_multiple_of(SECTOR_SIZE)
            && data.as_ptr().addr().is_multiple_of(SECTOR_SIZE);
        if !is_aligned {
            return None;
        }
        self.direct
            .get_or_init(|| platform::reopen_direct(&self.buffered, self.is_writable))
            .as_ref()
    }

    fn write_paced(&self, mut offset: u64, data: &[u8]) -> io::Result<()> {
        for chunk in data.chunks(WRITE_BACK_SIZE) {
            self.buffered.write_all_at(chunk, offset)?;
            platform::write_back(&self.buffered, offset, chunk.len())
                .inspect_err(|_| platform::evict_cache(&self.buffered))?;
            offset += chunk.len() as u64;
        }
        Ok(())
    }
}

impl File for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        let result = self.buffered.read_exact_at(buffer, offset);
        add_context(IoOperation::Read, &self.path, result)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        let result = self.buffered.write_all_at(data, offset);
        add_context(IoOperation::Write, &self.path, result)
    }

    fn read_bulk_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        let Some(direct) = self.get_direct_descriptor(offset, buffer) else {
            return self.read_at(offset, buffer);
        };
        match direct.read_exact_at(buffer, offset) {
            // EINVAL: the device needs a larger alignment, or a short read left an unaligned rest.
            Err(error) if error.kind() == ErrorKind::InvalidInput => self.read_at(offset, buffer),
            result => add_context(IoOperation::Read, &self.path, result),
        }
    }

    fn write_bulk_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        let direct_result = self
            .get_direct_descriptor(offset, data)
            .map(|direct| direct.write_all_at(data, offset));
        let result = match direct_result {
            Some(Err(error)) if error.kind() == ErrorKind::InvalidInput => {
                self.write_paced(offset, data)
            }
            Some(result) => result,
            None => self.write_paced(offset, data),
        };
        add_context(IoOperation::Write, &self.path, result)
    }

    fn sync_data(&self) -> Result<(), IoError> {
        let result = self.buffered.sync_data();
        if result.is_err() {
            platform::evict_cache(&self.buffered);
        }
        add_context(IoOperation::Sync, &self.path, result)
    }

    fn get_length(&self) -> Result<u64, IoError> {
        let result = self.buffered.metadata().map(|metadata| metadata.len());
        add_context(IoOperation::GetLength, &self.path, result)
    }

    fn has_several_links(&self) -> Result<bool, IoError> {
        let result = self
            .buffered
            .metadata()
            .map(|metadata| metadata.nlink() > 1);
        add_context(IoOperation::GetLength, &self.path, result)
    }

    fn set_length(&self, length: u64) -> Result<(), IoError> {
        let result = self.buffered.set_len(length);
        add_context(IoOperation::SetLength, &self.path, result)
    }
}

#[cfg(target_os = "linux")]
mod platform {
    use std::fs::{File, OpenOptions};
    use std::io;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::OpenOptionsExt;

    /// Opens `file` again with `O_DIRECT`. The `/proc` path stays valid after a rename.
    pub fn reopen_direct(file: &File, is_writable: bool) -> Option<File> {
        OpenOptions::new()
            .read(true)
            .write(is_writable)
            .custom_flags(libc::O_DIRECT)
            .open(format!("/proc/self/fd/{}", file.as_raw_fd()))
            .ok()
    }

    /// Writes `length` bytes at `offset` from the page cache to the device and waits for them.
    pub fn write_back(file: &File, offset: u64, length: usize) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
        match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, length as _, flags) } {
            0 => Ok(()),
            _ => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::Unsupported => file.sync_data(),
                error => Err(error),
            },
        }
    }

    /// Drops the clean cached pages of `file`.
    ///
    /// Linux marks pages clean when their write-back fails. Without eviction, the next process would
    /// read data that is not on the device, sync it without error and consider it durable.
    pub fn evict_cache(file: &File) {
        // The caller is already reporting an I/O error, which is the more useful one.
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::fs::File;
    use std::io;

    pub fn reopen_direct(_file: &File, _is_writable: bool) -> Option<File> {
        None
    }

    /// On macOS, `fsync` writes pages to the device without flushing the device's cache.
    pub fn write_back(file: &File, _offset: u64, _length: usize) -> io::Result<()> {
        Ok(rustix::fs::fsync(file)?)
    }

    pub fn evict_cache(_file: &File) {}
}
