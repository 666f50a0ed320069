//! Runs independent simulations on several threads.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{iter, thread};

use tracing::subscriber::{NoSubscriber, set_default};

thread_local! {
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

pub fn get_core_count() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// Calls `run_job` with each index below `job_count`, on `thread_count` threads.
pub fn run_jobs(job_count: u64, thread_count: usize, run_job: impl Fn(u64) + Sync) {
    // Not rayon: a seed that waits for a parallel sort would start other seeds on its own stack.
    let next_index = AtomicU64::new(0);
    let run_worker = || {
        let indexes = iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        indexes
            .take_while(|&index| index < job_count)
            .for_each(&run_job);
    };
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(run_worker);
        }
    });
}

/// Runs `simulate` without a log unless one is requested. Returns `None` if it panics.
pub fn catch_panic<T>(seed: u64, simulate: impl FnOnce() -> T) -> Option<T> {
    CURRENT_SEED.set(Some(seed));
    let _muted_log = (!is_log_requested()).then(|| set_default(NoSubscriber::default()));
    catch_unwind(AssertUnwindSafe(simulate)).ok()
}

fn is_log_requested() -> bool {
    std::env::var_os("RUST_LOG").is_some()
}

/// Names the seed in panic messages, which matters where a panic aborts the process.
pub fn install_panic_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match CURRENT_SEED.get() {
        Some(seed) if !is_log_requested() => eprintln!("seed {seed} {panic}"),
        _ => default_hook(panic),
    }));
}
