//! Operating-system resources of the current process: runtime, file limit and signals.

use std::future::Future;

use anyhow::{Context, Result};
pub use heronfield_transport::raise_file_limit;
use tokio::signal::unix::{SignalKind, signal};

/// Runs `future` to completion on a new multi-threaded runtime.
pub fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    runtime.block_on(future)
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
