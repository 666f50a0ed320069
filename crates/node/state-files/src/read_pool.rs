//! Threads that overlap blocking reads of the history.

use std::sync::OnceLock;

use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The disk reads of one query that overlap.
const READ_THREAD_COUNT: usize = 8;

/// Started by the first use. It is not the global pool, which has a low priority, and in which a read would
/// wait for hashing or delay it.
#[derive(Debug)]
pub struct ReadPool {
    thread_name: &'static str,
    is_parallel: bool,
    pool: OnceLock<Option<ThreadPool>>,
}

impl ReadPool {
    /// Without `is_parallel` the pool never starts a thread.
    pub fn new(thread_name: &'static str, is_parallel: bool) -> Self {
        Self {
            thread_name,
            is_parallel,
            pool: OnceLock::new(),
        }
    }

    /// Maps `items` in order, on the calling thread if the stage may start no other, or cannot.
    pub fn map_all<T: Sync, R: Send>(
        &self,
        items: &[T],
        function: impl Fn(&T) -> R + Sync,
    ) -> Vec<R> {
        let thread_name = self.thread_name;
        let start_pool = || {
            let builder = ThreadPoolBuilder::new().num_threads(READ_THREAD_COUNT);
            builder
                .thread_name(move |_| thread_name.into())
                .build()
                .ok()
        };
        let pool = (self.is_parallel && items.len() > 1).then(|| self.pool.get_or_init(start_pool));
        match pool {
            Some(Some(pool)) => pool.install(|| items.par_iter().map(&function).collect()),
            _ => items.iter().map(function).collect(),
        }
    }
}
