//! A replica as an operating-system process: file limit, pid file, signals and systemd.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use heronfield_files::{Access, defer_syncs, replace_file};
use heronfield_protocol::ReplicaStatus;
use heronfield_protocol::status::Phase;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::systemd::notify_systemd;
use crate::{Environment, HeapReserve, Replica, ReplicaConfig, ReplicaError};

/// How often the main thread looks at signals and at the replica's phase.
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(20);
/// How often `replicas` and `blocked_peers` are read from the configuration file.
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const BACKGROUND_NICENESS: i32 = 5;

/// Runs a replica until SIGTERM or SIGINT, which hand over the leadership first, or until a fatal
/// error. A second signal ends the process at once.
pub fn run_replica(config: &ReplicaConfig, environment: Environment) -> Result<(), ReplicaError> {
    let is_stop_requested = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register_conditional_default(signal, is_stop_requested.clone())
            .and_then(|_| signal_hook::flag::register(signal, is_stop_requested.clone()))
            .map_err(ReplicaError::System)?;
    }
    let _heap_reserve = HeapReserve::start_thread().map_err(ReplicaError::System)?;
    configure_background_pool();
    let replica = Replica::start_with_stop_flag(config, environment, &is_stop_requested)?;
    let _pid_file = PidFile::create_file(&config.pid_file)?;
    let mut reported_phase = None;
    let (mut reloaded_at, mut has_reload_failed) = (Instant::now(), false);
    while !is_stop_requested.load(Ordering::Relaxed) {
        replica.check_for_failure(SUPERVISION_INTERVAL)?;
        if reloaded_at.elapsed() >= RELOAD_INTERVAL {
            let error = reload_peers(config, &replica).err();
            // One failure may be that of a file that is being written.
            let is_repeated = std::mem::replace(&mut has_reload_failed, error.is_some());
            replica.set_config_error(error.filter(|_| is_repeated).map(|error| {
                format!("the peers' addresses and blocked_peers are not reloaded, and a restart would fail: {error}")
            }));
            reloaded_at = Instant::now();
        }
        let status = replica.get_status();
        if reported_phase.replace(status.progress.phase) != Some(status.progress.phase) {
            report_phase(&status);
        }
    }
    tracing::info!("stopping on a signal");
    notify_systemd("STOPPING=1");
    replica.hand_over()
}

/// A wrong address costs only the connection, because each peer proves its key.
fn reload_peers(config: &ReplicaConfig, replica: &Replica) -> Result<(), String> {
    let Some(path) = &config.file_path else {
        return Ok(());
    };
    let current = ReplicaConfig::read_file(path).map_err(|error| error.to_string())?;
    current
        .check_peers(&replica.get_committee())
        .map_err(|error| format!("{}: {error}", path.display()))?;
    replica.update_peers(current);
    Ok(())
}

/// Limits the threads that verify and hash state in parallel to a share of the cores, at a lower
/// priority. A load needs eight to keep up with a disk. Further cores are left to ordering.
fn configure_background_pool() {
    let core_count = crate::runtime::get_core_count();
    let result = rayon::ThreadPoolBuilder::new()
        .num_threads((core_count * 3 / 8).max(core_count.min(8)).clamp(2, 16))
        .thread_name(|_| "parallel".into())
        .start_handler(|_| {
            // Linux applies a priority to the calling thread alone. Failure only costs latency.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(BACKGROUND_NICENESS);
        })
        .build_global();
    if let Err(error) = result {
        tracing::warn!(%error, "cannot configure the pool of background threads");
    }
}

fn report_phase(status: &ReplicaStatus) {
    let phase = status.progress.phase.get_name();
    tracing::info!(
        phase,
        view = status.view.0,
        height = status.height.0,
        "phase changed"
    );
    notify_systemd(&format!("STATUS={phase}"));
    // Restarts of several replicas in turn may be what ends an outage, so none may wait for a commit.
    if status.is_ready || status.progress.phase == Phase::NoCommits {
        notify_systemd("READY=1");
    }
}

/// Removes the file when dropped. It must be created and dropped while the data directory is
/// locked, so that a refused second process never touches it.
struct PidFile<'a>(&'a Path);

impl<'a> PidFile<'a> {
    fn create_file(path: &'a Path) -> Result<Self, ReplicaError> {
        // The file has no meaning after a power loss.
        defer_syncs(|| replace_file(path, Access::Public, format!("{}\n", std::process::id())))
            .map_err(|cause| ReplicaError::PidFile {
                path: path.to_owned(),
                cause,
            })?;
        Ok(Self(path))
    }
}

impl Drop for PidFile<'_> {
    fn drop(&mut self) {
        if let Err(error) = std::fs::remove_file(self.0) {
            tracing::warn!(%error, path = %self.0.display(), "cannot remove the pid file");
        }
    }
}
