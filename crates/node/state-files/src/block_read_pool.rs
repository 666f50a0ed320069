//! Overlaps the reads of a block with each other, and with the votes on that block.
//!
//! A cached page takes less time than waking a thread, and one on the disk ten times as much. So few helpers start,
//! and more join only as slow reads show the need. The caller never waits for a helper, which may have lost its core:
//! it does the remaining reads and repeats the unfinished ones, which the page cache merges with the helpers'.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crossbeam_channel::Sender;
use parking_lot::Mutex;

use crate::directory::LastFile;

/// At 200 µs per read, this many threads read twice as fast as the banks' budgets allow.
const THREAD_COUNT: usize = 32;
/// The cached reads that are worth waking one helper.
const READS_PER_HELPER: usize = 64;

/// Each thread has its own [`LastFile`], so items of one file should be adjacent.
type ReadItem<T, R> = dyn Fn(&mut LastFile, &T) -> R + Send + Sync;
type Helpers = Sender<Arc<dyn Job>>;

/// Its threads start at the first use, and end when it is dropped.
#[derive(Debug)]
pub struct BlockReadPool {
    is_parallel: bool,
    helpers: OnceLock<Helpers>,
}

trait Job: Send + Sync {
    /// Reads until no item is left.
    fn run_reads(self: Arc<Self>);
}

struct Reads<T, R> {
    items: Vec<T>,
    read_item: Box<ReadItem<T, R>>,
    helpers: Option<Helpers>,
    next_index: AtomicUsize,
    helper_count: AtomicUsize,
    /// One per item.
    results: Vec<Mutex<Option<R>>>,
}

/// Reads that may be running. Dropping them withdraws those that have not started.
pub struct PendingReads<T, R>(Arc<Reads<T, R>>);

impl<T, R> PendingReads<T, R> {
    /// Returns the items, in the order of their results.
    pub fn get_items(&self) -> &[T] {
        &self.0.items
    }
}

impl<T: Send + Sync + 'static, R: Send + 'static> PendingReads<T, R> {
    /// If more than `count` reads have not started, joins the helpers until about `count` more have. Returns how many
    /// have started meanwhile.
    pub fn advance_reads(&self, count: usize) -> usize {
        let initial_count = self.0.count_unclaimed_items();
        if initial_count <= count {
            return 0;
        }
        self.0.run_until(initial_count - count);
        initial_count - self.0.count_unclaimed_items()
    }
}

impl<T, R> Drop for PendingReads<T, R> {
    fn drop(&mut self) {
        self.0.next_index.store(self.0.items.len(), Relaxed);
    }
}

impl<T: Send + Sync + 'static, R: Send + 'static> Reads<T, R> {
    fn count_unclaimed_items(&self) -> usize {
        self.items
            .len()
            .saturating_sub(self.next_index.load(Relaxed))
    }

    /// Wakes up to `count` helpers, but no more than there are threads and unclaimed items.
    fn wake_helpers(self: &Arc<Self>, count: usize) {
        let Some(helpers) = &self.helpers else {
            return;
        };
        for _ in 0..count.min(self.count_unclaimed_items()) {
            if self.helper_count.fetch_add(1, Relaxed) >= THREAD_COUNT {
                return;
            }
            // If no thread could be started, the caller reads everything.
            _ = helpers.send(Arc::clone(self) as _);
        }
    }

    /// Reads until at most `unclaimed_count` items are left.
    fn run_until(self: &Arc<Self>, unclaimed_count: usize) {
        let needed_count = self.count_unclaimed_items() / READS_PER_HELPER;
        self.wake_helpers(
            needed_count
                .saturating_sub(self.helper_count.load(Relaxed))
                .min(2),
        );
        let (mut wait_count, mut last_file) = (count_waits(), LastFile::default());
        while self.count_unclaimed_items() > unclaimed_count
            && let index = self.next_index.fetch_add(1, Relaxed)
            && let Some(item) = self.items.get(index)
        {
            let result = (self.read_item)(&mut last_file, item);
            *self.results[index].lock() = Some(result);
            if std::mem::replace(&mut wait_count, count_waits()) != wait_count {
                self.wake_helpers(2);
            }
        }
    }
}

impl<T: Send + Sync + 'static, R: Send + 'static> Job for Reads<T, R> {
    fn run_reads(self: Arc<Self>) {
        self.run_until(0)
    }
}

impl BlockReadPool {
    /// Without `is_parallel` the pool starts no thread.
    pub fn new(is_parallel: bool) -> Self {
        Self {
            is_parallel,
            helpers: OnceLock::new(),
        }
    }

    /// Starts `read_item` for each of `items` in the background. It may be called twice for an item.
    pub fn start_reads<T: Send + Sync + 'static, R: Send + 'static>(
        &self,
        items: Vec<T>,
        read_item: impl Fn(&mut LastFile, &T) -> R + Send + Sync + 'static,
    ) -> PendingReads<T, R> {
        let reads = self.build_reads(items, read_item);
        reads.0.wake_helpers(1);
        reads
    }

    /// Returns the result of each of `reads`, in order. Helpers may still be running when it returns.
    pub fn finish_reads<T: Send + Sync + 'static, R: Send + 'static>(
        &self,
        reads: &PendingReads<T, R>,
    ) -> Vec<R> {
        let reads = &reads.0;
        let unclaimed_count = reads.count_unclaimed_items();
        if unclaimed_count > 1 && self.is_parallel {
            Arc::clone(reads).run_reads();
        }
        let finish_read = |(item, slot): (&T, &Mutex<Option<R>>)| {
            let result = slot.lock().take();
            result.unwrap_or_else(|| (reads.read_item)(&mut LastFile::default(), item))
        };
        reads
            .items
            .iter()
            .zip(&reads.results)
            .map(finish_read)
            .collect()
    }

    /// Like [`Self::start_reads`], for reads that the caller finishes at once.
    pub fn build_reads<T, R>(
        &self,
        items: Vec<T>,
        read_item: impl Fn(&mut LastFile, &T) -> R + Send + Sync + 'static,
    ) -> PendingReads<T, R> {
        let needs_helpers = self.is_parallel && !items.is_empty();
        PendingReads(Arc::new(Reads {
            results: items.iter().map(|_| Mutex::default()).collect(),
            items,
            read_item: Box::new(read_item),
            helpers: needs_helpers.then(|| self.helpers.get_or_init(start_helpers).clone()),
            next_index: 0.into(),
            helper_count: 0.into(),
        }))
    }
}

/// Returns how often the calling thread has blocked, which a read does only for the disk. A clock would
/// also count cold caches and busy cores, which more helpers make worse.
fn count_waits() -> libc::c_long {
    #[cfg(target_os = "linux")]
    const SUBJECT: libc::c_int = libc::RUSAGE_THREAD;
    #[cfg(not(target_os = "linux"))]
    const SUBJECT: libc::c_int = libc::RUSAGE_SELF;
    // SAFETY: `rusage` holds only integers, and `getrusage` writes at most one `rusage`.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(SUBJECT, &raw mut usage);
        usage.ru_nvcsw
    }
}

/// A woken helper would otherwise take the core of the execution thread that has woken it.
fn disable_wakeup_preemption() {
    // SAFETY: the call reads one `sched_param`. If it fails, the thread keeps its policy.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
    }
}

fn start_helpers() -> Helpers {
    let (sender, receiver) = crossbeam_channel::unbounded::<Arc<dyn Job>>();
    for receiver in std::iter::repeat_n(receiver, THREAD_COUNT) {
        let builder = std::thread::Builder::new().name("block_read".into());
        let run_jobs = move || {
            disable_wakeup_preemption();
            receiver.into_iter().for_each(Job::run_reads)
        };
        if let Err(error) = builder.spawn(run_jobs) {
            tracing::warn!(%error, "cannot start a thread for the reads of blocks");
        }
    }
    sender
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn return_every_result_in_order() {
        let pool = BlockReadPool::new(true);
        for item_count in [0, 1, 2, 33, 5000] {
            let results = pool
                .finish_reads(&pool.start_reads(Vec::from_iter(0..item_count), |_, item| item * 2));
            assert!(results.into_iter().eq((0..item_count).map(|item| item * 2)));
        }
    }

    /// The read of item 0 is slow, and the caller's next one ends only once two helpers have started theirs.
    /// Those never end.
    #[test]
    fn wake_helpers_after_a_slow_read_and_wait_for_none() {
        let (started_sender, started_receiver) = crossbeam_channel::unbounded();
        let (_end_sender, end_receiver) = crossbeam_channel::unbounded::<()>();
        let (caller_id, caller_read_count) = (std::thread::current().id(), AtomicUsize::new(0));
        let pool = BlockReadPool::new(true);
        let reads = pool.build_reads(vec![0, 1, 2, 3], move |_, &item| {
            if std::thread::current().id() != caller_id {
                started_sender.send(()).unwrap();
                _ = end_receiver.recv();
                return None;
            }
            match caller_read_count.fetch_add(1, Relaxed) {
                0 => {
                    let wait_count = count_waits();
                    while count_waits() == wait_count {
                        std::thread::sleep(std::time::Duration::from_millis(1));
                    }
                }
                1 => assert_eq!(started_receiver.iter().take(2).count(), 2),
                _ => {}
            }
            Some(item)
        });
        assert_eq!(pool.finish_reads(&reads), [0, 1, 2, 3].map(Some));
    }

    #[test]
    fn read_in_the_background_before_the_caller_needs_the_results() {
        let (sender, receiver) = crossbeam_channel::unbounded();
        let _reads =
            BlockReadPool::new(true).start_reads(vec![0, 1, 2], move |_, &item| sender.send(item));
        assert_eq!(receiver.iter().take(3).sum::<i32>(), 3);
    }
}
