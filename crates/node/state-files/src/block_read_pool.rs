//! Overlaps the reads of one block, for which execution waits.
//!
//! A cached page takes less time than waking a thread, and one on the disk ten times as much. So the caller
//! reads too, and helpers join only as slow reads show the need. The caller never waits for a helper, which
//! may have lost its core: it repeats the unfinished reads, and the page cache merges them with the helpers'.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crossbeam_channel::Sender;
use parking_lot::Mutex;

/// At 200 µs per read, this many threads read twice as fast as the banks' budgets allow.
const THREAD_COUNT: usize = 32;
/// The cached reads that are worth waking one helper.
const READS_PER_HELPER: usize = 16;

type Helpers = Sender<Arc<dyn Job>>;

/// Its threads start at the first use, and end when it is dropped.
#[derive(Debug)]
pub struct BlockReadPool {
    is_parallel: bool,
    helpers: OnceLock<Helpers>,
    /// Whether a quarter of the reads of the last call waited for the disk.
    was_slow: AtomicBool,
}

trait Job: Send + Sync {
    /// Reads until no item is left.
    fn run_reads(self: Arc<Self>);
}

struct Reads<T, R, F> {
    items: Vec<T>,
    read_item: F,
    helpers: Helpers,
    next_index: AtomicUsize,
    helper_count: AtomicUsize,
    slow_count: AtomicUsize,
    /// One per item.
    results: Vec<Mutex<Option<R>>>,
}

impl<T, R, F> Reads<T, R, F>
where
    Self: Job + 'static,
{
    /// Wakes up to `count` helpers, but no more than there are threads and unclaimed items.
    fn wake_helpers(self: &Arc<Self>, count: usize) {
        let unclaimed_count = self
            .items
            .len()
            .saturating_sub(self.next_index.load(Relaxed) + 1);
        for _ in 0..count.min(unclaimed_count) {
            if self.helper_count.fetch_add(1, Relaxed) >= THREAD_COUNT {
                return;
            }
            // If no thread could be started, the caller reads everything.
            _ = self.helpers.send(Arc::clone(self) as _);
        }
    }
}

impl<T, R, F> Job for Reads<T, R, F>
where
    T: Send + Sync + 'static,
    R: Send + 'static,
    F: Fn(&T) -> R + Send + Sync + 'static,
{
    fn run_reads(self: Arc<Self>) {
        let mut wait_count = count_waits();
        while let index = self.next_index.fetch_add(1, Relaxed)
            && let Some(item) = self.items.get(index)
        {
            let result = (self.read_item)(item);
            *self.results[index].lock() = Some(result);
            if std::mem::replace(&mut wait_count, count_waits()) != wait_count {
                self.slow_count.fetch_add(1, Relaxed);
                self.wake_helpers(2);
            }
        }
    }
}

impl BlockReadPool {
    /// Without `is_parallel` the pool starts no thread.
    pub fn new(is_parallel: bool) -> Self {
        Self {
            is_parallel,
            helpers: OnceLock::new(),
            was_slow: false.into(),
        }
    }

    /// Returns the result of `read_item` for each of `items`, in order. It may be called twice for an item,
    /// and may still be running when this returns.
    pub fn read_all<T: Send + Sync + 'static, R: Send + 'static>(
        &self,
        items: Vec<T>,
        read_item: impl Fn(&T) -> R + Send + Sync + 'static,
    ) -> Vec<R> {
        let item_count = items.len();
        if !self.is_parallel || item_count < 2 {
            return items.iter().map(read_item).collect();
        }
        let reads = Arc::new(Reads {
            items,
            read_item,
            helpers: self.helpers.get_or_init(start_helpers).clone(),
            next_index: 0.into(),
            helper_count: 0.into(),
            slow_count: 0.into(),
            results: (0..item_count).map(|_| Mutex::default()).collect(),
        });
        reads.wake_helpers(match self.was_slow.load(Relaxed) {
            true => item_count / 2,
            false => item_count / READS_PER_HELPER,
        });
        Arc::clone(&reads).run_reads();
        let finish_read = |(item, slot): (&T, &Mutex<Option<R>>)| {
            let result = slot.lock().take();
            result.unwrap_or_else(|| (reads.read_item)(item))
        };
        let results = reads
            .items
            .iter()
            .zip(&reads.results)
            .map(finish_read)
            .collect();
        self.was_slow
            .store(4 * reads.slow_count.load(Relaxed) > item_count, Relaxed);
        results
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

fn start_helpers() -> Helpers {
    let (sender, receiver) = crossbeam_channel::unbounded::<Arc<dyn Job>>();
    for receiver in std::iter::repeat_n(receiver, THREAD_COUNT) {
        let builder = std::thread::Builder::new().name("block_read".into());
        if let Err(error) = builder.spawn(move || receiver.into_iter().for_each(Job::run_reads)) {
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
            let results = pool.read_all(Vec::from_iter(0..item_count), |item| item * 2);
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
        let results = BlockReadPool::new(true).read_all(vec![0, 1, 2, 3], move |&item| {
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
        assert_eq!(results, [0, 1, 2, 3].map(Some));
    }
}
