//! Overlaps the syncs of several files, so that the file system serves them with shared journal commits and flushes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::{File, IoError};

/// The most files whose syncs [`FileSystem::sync_files`](crate::FileSystem::sync_files) overlaps.
pub const MAX_CONCURRENT_SYNC_COUNT: usize = 64;

/// Syncs `files` on the calling thread and on as many others as can be started.
pub(crate) fn sync_concurrently(files: &[Arc<dyn File>]) -> Result<(), IoError> {
    let next_index = AtomicUsize::new(0);
    let sync_remaining_files = || {
        while let Some(file) = files.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            file.sync_data()?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let helpers = (1..files.len().min(MAX_CONCURRENT_SYNC_COUNT))
            .take_while(|_| next_index.load(Ordering::Relaxed) < files.len())
            .map_while(|_| {
                let builder = thread::Builder::new().name("file_sync".into());
                builder.spawn_scoped(scope, sync_remaining_files).ok()
            });
        let helpers = Vec::from_iter(helpers);
        sync_remaining_files()?;
        helpers
            .into_iter()
            .try_for_each(|helper| helper.join().expect("a sync does not panic"))
    })
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;
    use std::sync::{Condvar, Mutex};
    use std::time::Duration;

    use super::*;
    use crate::IoOperation;

    /// Its sync ends only once those of all files with the same `pending_count` have started.
    #[derive(Debug)]
    struct BarrierFile {
        pending_count: Arc<(Mutex<usize>, Condvar)>,
        should_fail: bool,
    }

    impl File for BarrierFile {
        fn sync_data(&self) -> Result<(), IoError> {
            let (count, condition) = &*self.pending_count;
            let mut count = count.lock().unwrap();
            *count -= 1;
            condition.notify_all();
            let timeout = Duration::from_secs(60);
            let result = condition.wait_timeout_while(count, timeout, |count| *count > 0);
            assert!(!result.unwrap().1.timed_out(), "the syncs do not overlap");
            let error = IoError::new(IoOperation::Sync, "file".as_ref(), ErrorKind::Other);
            if self.should_fail { Err(error) } else { Ok(()) }
        }

        fn read_at(&self, _: u64, _: &mut [u8]) -> Result<(), IoError> {
            unreachable!()
        }

        fn write_at(&self, _: u64, _: &[u8]) -> Result<(), IoError> {
            unreachable!()
        }

        fn get_length(&self) -> Result<u64, IoError> {
            unreachable!()
        }

        fn has_several_links(&self) -> Result<bool, IoError> {
            unreachable!()
        }

        fn set_length(&self, _: u64) -> Result<(), IoError> {
            unreachable!()
        }
    }

    #[test]
    fn overlap_all_syncs_and_report_the_failure_of_any() {
        for failing_index in [None, Some(0), Some(31), Some(MAX_CONCURRENT_SYNC_COUNT - 1)] {
            let pending_count = Arc::new((Mutex::new(MAX_CONCURRENT_SYNC_COUNT), Condvar::new()));
            let files = Vec::from_iter((0..MAX_CONCURRENT_SYNC_COUNT).map(|index| {
                Arc::new(BarrierFile {
                    pending_count: Arc::clone(&pending_count),
                    should_fail: failing_index == Some(index),
                }) as Arc<dyn File>
            }));
            assert_eq!(sync_concurrently(&files).is_err(), failing_index.is_some());
        }
    }
}
