//! A lower scheduling priority for the threads that a block does not wait for.
//!
//! A block wakes the ordering, WAL and execution threads ten times, and on a busy machine each
//! wake-up would otherwise wait for a core.

const LOW_PRIORITY_NICENESS: i32 = 5;

/// Lowers the priority of the calling thread and of the threads that it starts later.
pub(crate) fn lower_thread_priority() {
    // Only Linux applies a priority to a single thread. Failure only costs latency.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::nice(LOW_PRIORITY_NICENESS);
    }
}

/// Runs `start_threads` on a temporary thread, so that only its threads have the lower priority.
pub(crate) fn start_at_low_priority<T: Send>(start_threads: impl FnOnce() -> T + Send) -> T {
    let result = std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            lower_thread_priority();
            start_threads()
        });
        thread.join()
    });
    result.unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}
