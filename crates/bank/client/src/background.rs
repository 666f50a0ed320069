//! Threads for the work that must not run on the caller's executor or on a network thread. They start
//! on first use, and all clients of the process share them.

use std::sync::LazyLock;
use std::task::{Context, Waker};

use futures_executor::ThreadPool;

static EXECUTOR: LazyLock<ThreadPool> = LazyLock::new(|| {
    let mut builder = ThreadPool::builder();
    builder
        .pool_size(4)
        .name_prefix("client-task-")
        .create()
        .expect("cannot start the SDK's background threads")
});

/// Runs `task` on this thread until it first waits, and then on a background thread.
pub(crate) fn run_in_background(task: impl Future<Output = ()> + Send + 'static) {
    let (mut task, mut context) = (Box::pin(task), Context::from_waker(Waker::noop()));
    if task.as_mut().poll(&mut context).is_pending() {
        EXECUTOR.spawn_ok(task);
    }
}
