//! A running replica: starts the threads, watches them and stops them.

mod announcer;
mod archive_loop;
mod authorizer;
mod bank_loop;
mod block_schedule;
mod busy_polling;
mod epochs;
mod filtered_io;
mod ordering_loop;
mod peer_links;
mod phase_log;
mod port_hints;
mod router;
mod startup;
mod status_loop;
mod time_slice;
mod transfer_loop;
mod verifier;
mod worker;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use heronfield_consensus_stage::EpochRefusal;
use heronfield_protocol::{Committee, ReplicaStatus, Timestamp};
use heronfield_storage::{DataDirectory, FileSystem, OsFileSystem, TimeoutFileSystem};
use heronfield_transport::{Listener, ThreadGuard};
use ordering_loop::OrderingCommand;
use router::Router;
pub(crate) use startup::get_core_count;
use worker::Worker;

use crate::monitoring::MonitoringServer;
use crate::{ReplicaConfig, ReplicaError, TrafficFilter};

/// The longest wait for a handover. Stopping without one is safe; it costs the peers a view change.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a stopping replica still waits for calls on its archive. Their jobs survive a crash.
const ARCHIVE_STOP_TIMEOUT: Duration = Duration::from_millis(500);

/// What a replica runs on. The default is the operating system, with unfiltered traffic.
#[derive(Clone)]
pub struct Environment {
    /// Holds the data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// Sees every frame.
    pub traffic_filter: Option<Arc<dyn TrafficFilter>>,
    /// Reads the calendar time.
    pub wall_clock: WallClock,
}

type WallClock = Arc<dyn Fn() -> Timestamp + Send + Sync>;

impl Default for Environment {
    fn default() -> Self {
        Self {
            file_system: Arc::new(OsFileSystem),
            traffic_filter: None,
            wall_clock: Arc::new(Timestamp::read_clock),
        }
    }
}

/// The threads of one replica. Dropping it stops them without a handover.
// Fields drop in order: the network closes first, so that peers notice at once, and the data
// directory stays locked until the last thread that writes to it has ended.
pub struct Replica {
    listener: Listener,
    event_loops: Vec<ThreadGuard>,
    monitoring_server: Option<MonitoringServer>,
    workers: Vec<Worker>,
    data_directory: DataDirectory,
    file_system: Arc<TimeoutFileSystem>,
    router: Arc<Router>,
    outcome_queue: Receiver<Result<(), ReplicaError>>,
}

impl Replica {
    /// Locks the data directory, reads the WAL and starts every thread. Recovery continues in the
    /// background until [`Self::get_status`] reports that the replica is ready.
    pub fn start_threads(
        config: &ReplicaConfig,
        environment: Environment,
    ) -> Result<Self, ReplicaError> {
        Self::start_with_stop_flag(config, environment, &Arc::default())
    }

    /// Like [`Self::start_threads`]. Once `is_stop_requested` is set, no failed call on a file is retried.
    pub(crate) fn start_with_stop_flag(
        config: &ReplicaConfig,
        environment: Environment,
        is_stop_requested: &Arc<AtomicBool>,
    ) -> Result<Self, ReplicaError> {
        match startup::start_replica(config, environment.clone(), is_stop_requested) {
            Err(ReplicaError::Epoch(EpochRefusal::RecordAhead(epoch)))
                if epochs::fetch_missing_proofs(config, epoch)? =>
            {
                startup::start_replica(config, environment, is_stop_requested)
            }
            result => result,
        }
    }

    /// Returns the bound address for peers, banks and status queries.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listener.get_local_address()
    }

    /// Returns the bound address of the HTTP server, if one is configured.
    pub fn get_monitoring_address(&self) -> Option<SocketAddr> {
        self.monitoring_server
            .as_ref()
            .map(|server| server.local_address)
    }

    /// Returns the newest published status.
    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.router.status.get_status()
    }

    /// Raises the `config_invalid` alarm with `text`, or clears it.
    pub(crate) fn set_config_error(&self, text: Option<String>) {
        if self.router.status.set_config_error(text.clone())
            && let Some(text) = text
        {
            tracing::warn!("{text}");
        }
    }

    /// Applies `blocked_peers`, and the addresses at which peers are dialled after their next failed attempt.
    pub(crate) fn update_peers(&self, config: ReplicaConfig) {
        self.router.set_blocked_peers(&config.blocked_peers);
        *self.router.peers.configured_locations.write() = config.list_locations();
    }

    /// Returns the committee of the newest epoch that the replica has entered, or has retired at.
    pub fn get_committee(&self) -> Committee {
        self.router.peers.get_committee()
    }

    /// Waits up to `timeout` for a fatal error. After one, the replica must be dropped.
    pub fn check_for_failure(&self, timeout: Duration) -> Result<(), ReplicaError> {
        // Read first: a thread that fails reports its error before it ends.
        let has_thread_ended = self.event_loops.iter().any(ThreadGuard::is_finished)
            || self.workers.iter().any(Worker::is_finished);
        match self.outcome_queue.recv_timeout(timeout) {
            Ok(outcome) => outcome,
            Err(_) if has_thread_ended => Err(ReplicaError::Panic),
            Err(_) => Ok(()),
        }
    }

    /// Prepares a planned stop: a leader lets its blocks commit and asks for the next view. The
    /// caller drops the replica afterwards.
    pub fn hand_over(&self) -> Result<(), ReplicaError> {
        self.router
            .ordering_loop
            .send_command(OrderingCommand::Shutdown);
        self.check_for_failure(HANDOVER_TIMEOUT)
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.file_system
            .set_deadline(Instant::now() + ARCHIVE_STOP_TIMEOUT);
        // All loops close their connections in parallel, so banks turn to the next leader at once.
        self.event_loops
            .iter_mut()
            .for_each(ThreadGuard::request_stop);
    }
}
