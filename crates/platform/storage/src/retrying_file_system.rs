//! Waits out a shortage of descriptors or of kernel memory, which would otherwise end the process.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::{File, FileLock, FileSystem, IoError, OpenMode};

/// A call is repeated after a quarter of the time that it has waited, within these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Repeats each call on a path that fails for [lack of a resource](IoError::is_exhaustion), so its caller sees only a
/// slow call. It never repeats a write or a sync, after whose failure the kernel may have dropped the data.
#[derive(Debug)]
pub struct RetryingFileSystem {
    inner: Arc<dyn FileSystem>,
    timeout: Duration,
    is_stop_requested: Arc<AtomicBool>,
}

impl RetryingFileSystem {
    /// A call that still fails after `timeout`, or once `is_stop_requested` is set, returns its error.
    pub fn new(
        inner: Arc<dyn FileSystem>,
        timeout: Duration,
        is_stop_requested: Arc<AtomicBool>,
    ) -> Self {
        Self {
            inner,
            timeout,
            is_stop_requested,
        }
    }

    fn retry_call<T>(&self, call: impl Fn() -> Result<T, IoError>) -> Result<T, IoError> {
        self.retry_until_stop(IoError::is_exhaustion, call)
    }

    fn retry_until_stop<T>(
        &self,
        is_retryable: impl Fn(&IoError) -> bool,
        call: impl Fn() -> Result<T, IoError>,
    ) -> Result<T, IoError> {
        let should_retry = |error: &IoError| {
            is_retryable(error) && !self.is_stop_requested.load(Ordering::Relaxed)
        };
        retry_call_if(self.timeout, should_retry, call)
    }
}

/// Repeats `call` for up to `timeout` while `should_retry` accepts its error.
pub(crate) fn retry_call_if<T>(
    timeout: Duration,
    should_retry: impl Fn(&IoError) -> bool,
    call: impl Fn() -> Result<T, IoError>,
) -> Result<T, IoError> {
    let mut first_failure = None;
    loop {
        match call() {
            Err(error) if should_retry(&error) => {
                let first_failure = first_failure.get_or_insert_with(|| {
                    tracing::warn!(%error, ?timeout, "repeating the call");
                    Instant::now()
                });
                let waited = first_failure.elapsed();
                if waited >= timeout {
                    return Err(error);
                }
                thread::sleep((waited / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
            }
            result => return result,
        }
    }
}

impl FileSystem for RetryingFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> Result<Arc<dyn File>, IoError> {
        self.retry_call(|| self.inner.open_file(path, mode))
    }

    fn create_directory(&self, path: &Path) -> Result<(), IoError> {
        self.retry_call(|| self.inner.create_directory(path))
    }

    fn list_directory(&self, path: &Path) -> Result<Vec<String>, IoError> {
        self.retry_call(|| self.inner.list_directory(path))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        self.retry_call(|| self.inner.rename_file(source, destination))
    }

    fn remove_file(&self, path: &Path) -> Result<(), IoError> {
        self.retry_call(|| self.inner.remove_file(path))
    }

    fn create_hard_link(&self, source: &Path, destination: &Path) -> Result<(), IoError> {
        self.retry_call(|| self.inner.create_hard_link(source, destination))
    }

    fn sync_directory(&self, path: &Path) -> Result<(), IoError> {
        // Only the opening of the directory fails with these.
        let has_not_started = |error: &IoError| {
            matches!(
                Errno::from_io_error(&error.cause),
                Some(Errno::MFILE | Errno::NFILE)
            )
        };
        self.retry_until_stop(has_not_started, || self.inner.sync_directory(path))
    }

    fn sync_files(&self, files: &[Arc<dyn File>]) -> Result<(), IoError> {
        self.inner.sync_files(files)
    }

    fn lock_file(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.inner.lock_file(path)
    }

    fn lock_directory(&self, path: &Path) -> Result<Box<dyn FileLock>, IoError> {
        self.inner.lock_directory(path)
    }

    fn get_free_space(&self, path: &Path) -> Result<u64, IoError> {
        self.retry_call(|| self.inner.get_free_space(path))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::{IoOperation, OsFileSystem};

    #[test]
    fn repeat_no_call_after_a_stop_request() {
        let is_stop_requested = Arc::new(AtomicBool::new(false));
        let file_system = RetryingFileSystem::new(
            Arc::new(OsFileSystem),
            Duration::MAX,
            Arc::clone(&is_stop_requested),
        );
        let call_count = Cell::new(0);
        let result: Result<(), _> = file_system.retry_call(|| {
            call_count.set(call_count.get() + 1);
            assert!(
                call_count.get() <= 3,
                "the call is repeated after the stop request"
            );
            is_stop_requested.store(call_count.get() == 3, Ordering::Relaxed);
            Err(IoError::new(
                IoOperation::Open,
                Path::new("file"),
                Errno::MFILE,
            ))
        });
        assert!(result.unwrap_err().is_exhaustion());
        assert_eq!(call_count.get(), 3);
    }
}
