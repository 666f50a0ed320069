//! Operating-system resources of the current process: runtime, file limit and signals.

use std::future::Future;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
pub use heronfield_transport::raise_file_limit;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::Signals;
use signal_hook::low_level::signal_name;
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

/// Keeps a service running when its terminal closes, or when it is asked to reload or to reopen its log.
pub fn ignore_reload_signals() -> Result<()> {
    handle_reload_signals(None::<fn()>)
}

/// Like [`ignore_reload_signals`], but SIGHUP runs `reload` on another thread.
pub fn handle_reload_signals(reload: Option<impl Fn() + Send + 'static>) -> Result<()> {
    let mut signals = Signals::new([SIGHUP, SIGUSR1, SIGUSR2]).context("cannot handle SIGHUP")?;
    let log_signals = move || {
        for signal in signals.forever() {
            match &reload {
                Some(reload) if signal == SIGHUP => reload(),
                _ => tracing::info!(
                    signal = signal_name(signal),
                    "signal ignored; the configuration is read only at the start"
                ),
            }
        }
    };
    let thread = std::thread::Builder::new().name("signals".into());
    thread.spawn(log_signals).context("cannot start a thread")?;
    Ok(())
}

/// Returns whether SIGHUP is ignored, as it is under `nohup`.
fn is_hangup_ignored() -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(SIGHUP, std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Records SIGINT, SIGTERM and SIGHUP for blocking code that must clean up. A second signal ends the
/// process, unless it is SIGHUP, which a closing terminal sends twice.
#[derive(Debug)]
pub struct TerminationFlag(Arc<AtomicBool>);

impl TerminationFlag {
    /// Installs the handlers, which stay for the life of the process.
    pub fn install_handlers() -> Result<Self> {
        let flag = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, flag.clone())
                .and_then(|_| signal_hook::flag::register(signal, flag.clone()))
                .with_context(|| format!("cannot handle signal {signal}"))?;
        }
        if !is_hangup_ignored() {
            signal_hook::flag::register(SIGHUP, flag.clone()).context("cannot handle SIGHUP")?;
        }
        Ok(Self(flag))
    }

    /// Returns whether a signal has arrived.
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
