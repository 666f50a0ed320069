//! Operating-system resources of the current process: runtime, file limit and signals.

use std::future::Future;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Runs `future` to completion on a new multi-threaded runtime.
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    runtime.block_on(future)
}

/// Raises the soft limit on open files to the hard limit, which must be at least `required_count`.
pub fn raise_file_limit(required_count: u64) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let hard_limit = maximum.unwrap_or(required_count);
    ensure!(
        hard_limit >= required_count,
        "this command needs {required_count} open files, but the hard limit is {hard_limit}: \
         raise it (`ulimit -Hn`, or LimitNOFILE in systemd) or use fewer banks"
    );
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(hard_limit),
            maximum,
        },
    )
    .with_context(|| format!("cannot raise the open-file limit to {hard_limit}"))
}

/// Installs handlers for SIGINT and SIGTERM, and returns a future that completes on the first of
/// them. Must be called inside a runtime.
pub fn watch_termination_signals() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
