//! Runs blocking calls on other threads, so that their callers can stop waiting.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use crate::{IoError, IoOperation, MAX_CONCURRENT_SYNC_COUNT};

/// The timeout of a call that is repeated doubles up to this, so that a slow device makes progress.
const MAX_TIMEOUT: Duration = Duration::from_secs(300);
/// Exceeds the calls of any job that is repeated as a whole.
const MAX_SLOW_CALL_COUNT: usize = 64 + MAX_CONCURRENT_SYNC_COUNT;
/// How often a waiting caller looks for a new deadline.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

type Job = Box<dyn FnOnce() + Send>;

#[derive(Debug)]
pub(super) struct CallPool {
    timeout: Duration,
    state: Mutex<PoolState>,
}

#[derive(Debug, Default)]
struct PoolState {
    idle_threads: Vec<Sender<Job>>,
    /// Each holds its token until it returns.
    overdue_calls: Vec<Weak<()>>,
    /// The calls that last took longer than the pool's timeout, with their own. The oldest is first.
    slow_calls: VecDeque<((IoOperation, PathBuf), Duration)>,
    /// No caller waits beyond this.
    deadline: Option<Instant>,
    /// The number of syncs that have returned.
    sync_count: u64,
}

impl PoolState {
    fn has_passed_deadline(&self) -> bool {
        self.deadline.is_some_and(|time| time <= Instant::now())
    }

    fn accepts_calls(&mut self) -> bool {
        self.overdue_calls.retain(|token| token.strong_count() > 0);
        self.overdue_calls.is_empty() && !self.has_passed_deadline()
    }
}

impl CallPool {
    pub fn new(timeout: Duration) -> Self {
        let state = Mutex::default();
        Self { timeout, state }
    }

    pub fn set_deadline(&self, deadline: Instant) {
        self.lock_state().deadline.get_or_insert(deadline);
    }

    /// Fails without starting `call` while an earlier one is overdue.
    pub fn run_call<T: Send + 'static>(
        &self,
        operation: IoOperation,
        path: &Path,
        call: impl FnOnce(&Path) -> Result<T, IoError> + Send + 'static,
    ) -> Result<T, IoError> {
        let key = (operation, path.to_owned());
        let mut state = self.lock_state();
        if !state.accepts_calls() {
            return Err(IoError::new(operation, path, build_timeout_error()));
        }
        let index = state.slow_calls.iter().position(|entry| entry.0 == key);
        let entry = index.and_then(|index| state.slow_calls.remove(index));
        drop(state);
        let timeout = entry.map_or(self.timeout, |(_, timeout)| timeout);
        let (started_at, owned_path) = (Instant::now(), path.to_owned());
        let is_sync = matches!(operation, IoOperation::Sync | IoOperation::SyncDirectory);
        let result = self.run_job(timeout, is_sync, move || call(&owned_path));
        if started_at.elapsed() >= self.timeout {
            let next_timeout = match result {
                Ok(_) => timeout,
                Err(_) => MAX_TIMEOUT.min(timeout * 2),
            };
            let slow_calls = &mut self.lock_state().slow_calls;
            if slow_calls.len() == MAX_SLOW_CALL_COUNT {
                slow_calls.pop_front();
            }
            slow_calls.push_back((key, next_timeout));
        }
        result.map_err(|cause| IoError::new(operation, path, cause))?
    }

    /// Drops `value` on another thread, even while a call is overdue.
    pub fn drop_value(&self, value: impl Send + 'static) {
        let accepts_calls = self.lock_state().accepts_calls();
        let timeout = if accepts_calls {
            self.timeout
        } else {
            Duration::ZERO
        };
        let _ = self.run_job(timeout, false, || drop(value));
    }

    /// A device may serve overlapping syncs one at a time, in any order. So the `timeout` of a sync restarts
    /// when another returns, for as many as can overlap with it.
    fn run_job<T: Send + 'static>(
        &self,
        timeout: Duration,
        is_sync: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let idle_thread = self.lock_state().idle_threads.pop();
        let thread = idle_thread.map_or_else(spawn_thread, Ok)?;
        let ((sender, receiver), token) = (mpsc::channel(), Arc::new(()));
        let (weak_token, mut started_at) = (Arc::downgrade(&token), Instant::now());
        let mut sync_count = self.lock_state().sync_count;
        let max_sync_count = sync_count + u64::from(is_sync) * MAX_CONCURRENT_SYNC_COUNT as u64;
        let _ = thread.send(Box::new(move || {
            let _token = token;
            let _ = sender.send(job());
        }));
        loop {
            let result = receiver.recv_timeout(POLL_INTERVAL.min(timeout));
            let mut state = self.lock_state();
            if sync_count < state.sync_count.min(max_sync_count) {
                (sync_count, started_at) = (state.sync_count, Instant::now());
            }
            match result {
                Ok(value) => {
                    state.sync_count += u64::from(is_sync);
                    state.idle_threads.push(thread);
                    return Ok(value);
                }
                Err(RecvTimeoutError::Disconnected) => {
                    drop(state);
                    panic!("a file-system call has panicked");
                }
                Err(_) if started_at.elapsed() >= timeout || state.has_passed_deadline() => {
                    state.overdue_calls.push(weak_token);
                    return Err(build_timeout_error());
                }
                Err(_) => {}
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

fn build_timeout_error() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the file system does not respond")
}

/// The thread ends when the result is dropped and its last job has returned.
fn spawn_thread() -> io::Result<Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let builder = std::thread::Builder::new().name("timed_io".into());
    builder.spawn(|| jobs.into_iter().for_each(|job| job()))?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(200);

    /// Blocks in `drop` until its sender is dropped, as closing a file on a hung mount does.
    struct HungHandle(mpsc::Receiver<()>);

    impl Drop for HungHandle {
        fn drop(&mut self) {
            let _ = self.0.recv();
        }
    }

    fn wait_until_idle(pool: &CallPool) {
        while !pool.lock_state().accepts_calls() {
            std::thread::yield_now();
        }
    }

    #[test]
    fn extend_the_timeout_only_for_the_repetition_of_a_slow_call() {
        let pool = CallPool::new(TIMEOUT);
        let list_timeouts =
            || Vec::from_iter(pool.lock_state().slow_calls.iter().map(|entry| entry.1));
        for (name, expected_factors) in [("a", &[2][..]), ("a", &[4]), ("b", &[4, 2])] {
            let (sender, receiver) = mpsc::channel::<()>();
            let result = pool.run_call(IoOperation::Sync, name.as_ref(), move |_| {
                Ok(receiver.recv())
            });
            assert_eq!(result.unwrap_err().cause.kind(), ErrorKind::TimedOut);
            drop(sender);
            wait_until_idle(&pool);
            let expected_timeouts = expected_factors.iter().map(|&factor| TIMEOUT * factor);
            assert_eq!(list_timeouts(), Vec::from_iter(expected_timeouts));
        }
        // A loaded machine may delay even this call.
        while list_timeouts().len() == 2 {
            let _ = pool.run_call(IoOperation::Sync, "a".as_ref(), |_| Ok(()));
        }
        assert_eq!(list_timeouts(), [TIMEOUT * 2]);
    }

    #[test]
    fn time_out_no_sync_that_waits_behind_others_that_return() {
        let (pool, device) = (CallPool::new(TIMEOUT * 15), Arc::new(Mutex::new(())));
        std::thread::scope(|scope| {
            for index in 0..24 {
                let (pool, device) = (&pool, Arc::clone(&device));
                scope.spawn(move || {
                    let path = PathBuf::from(index.to_string());
                    let result = pool.run_call(IoOperation::Sync, &path, move |_| {
                        let _guard = device.lock().unwrap();
                        std::thread::sleep(TIMEOUT);
                        Ok(())
                    });
                    result.unwrap();
                });
            }
        });
    }

    #[test]
    fn time_out_a_hung_sync_although_others_keep_returning() {
        let (pool, (_sender, receiver)) = (CallPool::new(TIMEOUT), mpsc::channel::<()>());
        std::thread::scope(|scope| {
            let hung_sync = scope.spawn(|| {
                pool.run_call(
                    IoOperation::Sync,
                    "a".as_ref(),
                    move |_| Ok(receiver.recv()),
                )
            });
            while !hung_sync.is_finished() {
                pool.lock_state().sync_count += 1;
                std::thread::sleep(Duration::from_millis(5));
            }
            let error = hung_sync.join().unwrap().unwrap_err();
            assert_eq!(error.cause.kind(), ErrorKind::TimedOut);
        });
    }

    #[test]
    fn close_handles_that_hang_on_other_threads() {
        let pool = CallPool::new(TIMEOUT);
        let senders = [(); 2].map(|()| {
            let (sender, receiver) = mpsc::channel();
            pool.drop_value(HungHandle(receiver));
            sender
        });
        assert_eq!(pool.lock_state().overdue_calls.len(), 2);
        drop(senders);
        wait_until_idle(&pool);
    }
}
