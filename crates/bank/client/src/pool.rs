//! Network threads that the clients of many banks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use heronfield_protocol::{Committee, Genesis, SessionId};
use heronfield_signer::Signer;
use heronfield_transport::{Dialer, EventLoop, LoopHandle, ThreadGuard};
use parking_lot::Mutex;

use crate::epoch_follower::EpochFollower;
use crate::network_thread::{Command, ConnectionError, NetworkThread, SharedSession, SigningQueue};
use crate::payments::Keyring;
use crate::query::QueryTable;
use crate::session::ClusterParameters;
use crate::targets::ReplicaTargets;
use crate::{BankConfig, Client, ConfigError, Limits, Session};

/// Network threads for the clients of one cluster. They stop when the pool and all of its clients
/// have been dropped.
///
/// ```no_run
/// use heronfield_client::{BankConfig, ClientPool, Limits};
/// use heronfield_protocol::Genesis;
///
/// let pool = ClientPool::start_threads(Genesis::read_file("genesis.json".as_ref())?, 4)?;
/// let first = pool.connect_bank(&BankConfig::load_file("bank-1/bank.toml")?, Limits::default())?;
/// let second = pool.connect_bank(&BankConfig::load_file("bank-2/bank.toml")?, Limits::default())?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone)]
pub struct ClientPool(Arc<PoolState>);

struct PoolState {
    genesis: Genesis,
    cluster: ClusterParameters,
    follower: Arc<EpochFollower>,
    origin: Instant,
    threads: Vec<(LoopHandle<Command>, ThreadGuard)>,
    client_count: AtomicU32,
}

impl Drop for PoolState {
    fn drop(&mut self) {
        self.follower.stop_fetches();
    }
}

impl ClientPool {
    /// Starts `thread_count` network threads (at least one), and as many for TLS handshakes.
    pub fn start_threads(genesis: Genesis, thread_count: usize) -> Result<Self, ConfigError> {
        let origin = Instant::now();
        let cluster = ClusterParameters::from(&genesis);
        let follower = Arc::new(EpochFollower::new(
            cluster.committee.clone(),
            genesis.timestamp,
        ));
        let dialer = Dialer::start_threads(thread_count)?;
        let start_thread = |index| {
            let event_loop = EventLoop::new(&dialer)?;
            let handle = event_loop.get_handle();
            Ok((
                handle,
                event_loop.spawn_thread(
                    &format!("client-{index}"),
                    NetworkThread::new(origin, follower.clone()),
                )?,
            ))
        };
        let threads: Vec<(LoopHandle<Command>, _)> = (0..thread_count.max(1))
            .map(start_thread)
            .collect::<Result<_, ConfigError>>()?;
        follower
            .threads
            .get_or_init(|| threads.iter().map(|(handle, _)| handle.clone()).collect());
        Ok(Self(Arc::new(PoolState {
            genesis,
            cluster,
            follower,
            origin,
            threads,
            client_count: AtomicU32::new(0),
        })))
    }

    /// Creates a client and starts to dial every replica. It accepts calls at once.
    /// `config.genesis_file` is not read: the pool's genesis applies.
    pub fn connect_bank(&self, config: &BankConfig, limits: Limits) -> Result<Client, ConfigError> {
        // A service may give its calls less time than an HSM needs for its one login.
        let timeout = limits.clamp_timeout().timeout.max(Signer::OPEN_TIMEOUT);
        self.connect_with_signer(
            config,
            limits,
            Signer::open_with_timeout(&config.key_file, timeout)?,
        )
    }

    /// Like [`Self::connect_bank`], with a key from any source. `config.key_file` is not read, but the
    /// bank's other files are still beside it.
    pub fn connect_with_signer(
        &self,
        config: &BankConfig,
        limits: Limits,
        key: Signer,
    ) -> Result<Client, ConfigError> {
        let limits = limits.clamp_timeout();
        let session_id = SessionId(rand::random());
        let targets = ReplicaTargets::new(config, &self.0.genesis, key.clone(), session_id)?;
        self.0
            .follower
            .add_key_file(&config.key_file, &config.genesis_file)?;
        let committee = self.get_current_committee();
        let keyring = Keyring::new(&config.key_file, config.bank_id, key.get_local_key());
        let session = Box::new(
            Session::new(
                ClusterParameters {
                    committee: committee.clone(),
                    ..self.0.cluster
                },
                config.bank_id,
                session_id,
                key.get_local_key().clone(),
                limits,
            )
            .with_public_key(key.get_public_key()),
        );
        let shared = Arc::new(SharedSession {
            queue: session.share_queue(),
            request_count: 0.into(),
            link_bytes: tokio::sync::watch::Sender::new(session.get_link_bytes()),
            reset_number: 0.into(),
            query_reset_number: 0.into(),
            connection_errors: Mutex::new(vec![
                Some(ConnectionError::NOT_CONNECTED);
                committee.get_replica_count()
            ]),
            targets,
        });
        let client_index = self.0.client_count.fetch_add(1, Ordering::Relaxed);
        let (cluster_id, thread) = (
            committee.get_cluster_id(),
            self.get_thread(client_index).clone(),
        );
        let signing_queue = Box::new(SigningQueue::new(
            key,
            cluster_id,
            thread,
            client_index,
            self.0.origin,
        ));
        self.send_command(
            client_index,
            Command::Open {
                client_index,
                session,
                shared: shared.clone(),
                signing_queue,
                queries: Box::new(QueryTable::new(committee, config.spare_feed_replica_count)),
            },
        );
        Ok(Client::new(
            self.clone(),
            client_index,
            shared,
            config,
            limits,
            keyring,
        ))
    }

    /// Returns the genesis file of the cluster.
    pub fn get_genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// Returns the newest committee that any client of the pool has verified.
    pub fn get_current_committee(&self) -> Committee {
        self.0.follower.get_committee()
    }

    pub(crate) fn get_follower(&self) -> &Arc<EpochFollower> {
        &self.0.follower
    }

    /// Returns the committee of the genesis file.
    pub fn get_committee(&self) -> &Committee {
        &self.0.cluster.committee
    }

    /// Returns the monotonic time that the sessions use.
    pub(crate) fn read_clock(&self) -> Duration {
        self.0.origin.elapsed()
    }

    pub(crate) fn send_command(&self, client_index: u32, command: Command) {
        self.get_thread(client_index).send_command(command);
    }

    fn get_thread(&self, client_index: u32) -> &LoopHandle<Command> {
        &self.0.threads[client_index as usize % self.0.threads.len()].0
    }
}
