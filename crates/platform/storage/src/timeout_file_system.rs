//! Bounds the wait for a directory that may stop responding, such as a network mount.
//!
//! Each call below the directory runs on another thread. While one is overdue, all others fail at
//! once, so a late call never overtakes one that was made after its failure.

mod call_pool;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use self::call_pool::CallPool;
use crate::retrying_file_system::retry_call_if;
use crate::{
    AlignedBuffer, File, FileLock, FileSystem, IoError, IoOperation, OpenMode, VolumeMarker,
};

/// A file system whose calls below one directory fail with [`std::io::ErrorKind::TimedOut`] instead of
/// blocking. Such a call may still take effect.
#[derive(Debug)]
pub struct TimeoutFileSystem {
    inner: Arc<dyn FileSystem>,
    directory: PathBuf,
    /// With how long its check waits out a [lack of a resource](IoError::is_exhaustion).
    marker: Option<(VolumeMarker, Duration)>,
    pool: Arc<CallPool>,
}

impl TimeoutFileSystem {
    /// Applies `timeout` to the calls on `directory` and on the paths below it. Only the repetition
    /// of a call that has exceeded it, with the same operation and path, gets a longer one.
    pub fn new(inner: Arc<dyn FileSystem>, directory: PathBuf, timeout: Duration) -> Self {
        Self {
            inner,
            directory,
            marker: None,
            pool: Arc::new(CallPool::new(timeout)),
        }
    }

    /// Makes the calls on paths below the directory fail while the volume of `marker` is not mounted.
    /// Reading the marker is repeated for `exhaustion_timeout`, as in a [`crate::RetryingFileSystem`].
    pub fn with_volume_marker(self, marker: VolumeMarker, exhaustion_timeout: Duration) -> Self {
        Self {
            marker: Some((marker, exhaustion_timeout)),
            ..self
        }
    }

    /// Makes every call below the directory fail from `deadline` on, also those in progress. Only the
    /// first deadline counts.
    pub fn set_deadline(&self, deadline: Instant) {
        self.pool.set_deadline(deadline);
    }

    fn run_call<T: Send + 'static>(
        &self,
        operation: IoOperation,
        path: &Path,
        call: impl FnOnce(&dyn FileSystem, &Path) -> Result<T, IoError> + Send + 'static,
    ) -> Result<T, IoError> {
        if !path.starts_with(&self.directory) {
            return call(&*self.inner, path);
        }
        let (inner, marker) = (Arc::clone(&self.inner), self.marker.clone());
        self.pool.run_call(operation, path, move |path| {
            if let Some((marker, timeout)) = marker {
                retry_call_if(timeout, IoError::is_exhaustion, || marker.verify_mount())?;
            }
            call(&*inner, path)
        })
    }
}

impl FileSystem for TimeoutFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        let file = self.run_call(IoOperation::Open, path, move |inner, path| {
            inner.open_file(path, mode)
        })?;
        if !path.starts_with(&self.directory) {
            return Ok(file);
        }
        Ok(Arc::new(TimeoutFile {
            inner: Some(file),
            path: path.to_owned(),
            pool: Arc::clone(&self.pool),
        }))
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        self.run_call(IoOperation::CreateDirectory, path, |inner, path| {
            inner.create_directory(path)
        })
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        self.run_call(IoOperation::ListDirectory, path, |inner, path| {
            inner.list_directory(path)
        })
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        let source = source.to_owned();
        self.run_call(IoOperation::Rename, destination, move |inner, path| {
            inner.rename_file(&source, path)
        })
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        self.run_call(IoOperation::Remove, path, |inner, path| {
            inner.remove_file(path)
        })
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        let source = source.to_owned();
        self.run_call(
            IoOperation::CreateHardLink,
            destination,
            move |inner, path| inner.create_hard_link(&source, path),
        )
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        self.run_call(IoOperation::SyncDirectory, path, |inner, path| {
            inner.sync_directory(path)
        })
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.run_call(IoOperation::Lock, path, |inner, path| inner.lock_file(path))
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.run_call(IoOperation::Lock, path, |inner, path| {
            inner.lock_directory(path)
        })
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        self.run_call(IoOperation::GetFreeSpace, path, |inner, path| {
            inner.get_free_space(path)
        })
    }
}

/// Copies the data of each call, because an overdue call outlives its caller's buffer.
#[derive(Debug)]
struct TimeoutFile {
    /// `None` only during `drop`.
    inner: Option<Arc<dyn File>>,
    path: PathBuf,
    pool: Arc<CallPool>,
}

impl TimeoutFile {
    fn run_call<T: Send + 'static>(
        &self,
        operation: IoOperation,
        call: impl FnOnce(&dyn File) -> Result<T, IoError> + Send + 'static,
    ) -> Result<T, IoError> {
        let inner = self.inner.clone().expect("the file is open");
        self.pool
            .run_call(operation, &self.path, move |_| call(&*inner))
    }

    fn read_copy(
        &self,
        buffer: &mut [u8],
        read: impl FnOnce(&dyn File, &mut [u8]) -> Result<(), IoError> + Send + 'static,
    ) -> Result<(), IoError> {
        let mut copy = AlignedBuffer::new(buffer.len());
        let copy = self.run_call(IoOperation::Read, |file| {
            read(file, &mut copy).map(|()| copy)
        })?;
        buffer.copy_from_slice(&copy);
        Ok(())
    }

    fn write_copy(
        &self,
        data: &[u8],
        write: impl FnOnce(&dyn File, &[u8]) -> Result<(), IoError> + Send + 'static,
    ) -> Result<(), IoError> {
        let mut copy = AlignedBuffer::default();
        copy.extend_from_slice(data);
        self.run_call(IoOperation::Write, move |file| write(file, &copy))
    }
}

impl Drop for TimeoutFile {
    /// Closing a file on a network mount waits for the server too.
    fn drop(&mut self) {
        self.pool.drop_value(self.inner.take());
    }
}

impl File for TimeoutFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        self.read_copy(buffer, move |file, copy| file.read_at(offset, copy))
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.write_copy(data, move |file, copy| file.write_at(offset, copy))
    }

    fn read_bulk_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), IoError> {
        self.read_copy(buffer, move |file, copy| file.read_bulk_at(offset, copy))
    }

    fn write_bulk_at(&self, offset: u64, data: &[u8]) -> Result<(), IoError> {
        self.write_copy(data, move |file, copy| file.write_bulk_at(offset, copy))
    }

    fn sync_data(&self) -> Result<(), IoError> {
        self.run_call(IoOperation::Sync, |file| file.sync_data())
    }

    fn get_length(&self) -> Result<u64, IoError> {
        self.run_call(IoOperation::GetLength, |file| file.get_length())
    }

    fn has_several_links(&self) -> Result<bool, IoError> {
        self.run_call(IoOperation::GetLength, |file| file.has_several_links())
    }

    fn set_length(&self, length: u64) -> Result<(), IoError> {
        self.run_call(IoOperation::SetLength, move |file| file.set_length(length))
    }
}
