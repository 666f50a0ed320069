//! Network threads that the clients of many banks share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use heronfield_protocol::authenticator::SessionKey;
use heronfield_protocol::outcome::MAX_OUTCOME_BYTES;
use heronfield_protocol::request::{BANK_WINDOW_BYTES, MAX_REQUEST_OPERATIONS};
use heronfield_protocol::{Committee, Genesis, ReplicaIndex, SessionId, SigningKey};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Dialer, EventLoop, Hello, Identity, LoopHandle,
    Secret, ThreadGuard,
};
use parking_lot::Mutex;

use crate::id_index::list_default_directories;
use crate::network_thread::{Command, NetworkThread, SharedSession};
use crate::payments::Keyring;
use crate::query::QueryTable;
use crate::session::ClusterParameters;
use crate::{BankConfig, Client, ConfigError, Limits, Session};

const CONNECTION_LIMITS: ConnectionLimits = ConnectionLimits {
    max_frame_size: MAX_REQUEST_OPERATIONS * MAX_OUTCOME_BYTES + 1024,
    max_queued_size: BANK_WINDOW_BYTES,
};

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
    origin: Instant,
    threads: Vec<(LoopHandle<Command>, ThreadGuard)>,
    client_count: AtomicU32,
}

impl ClientPool {
    /// Starts `thread_count` network threads (at least one), and as many for TLS handshakes.
    pub fn start_threads(genesis: Genesis, thread_count: usize) -> Result<Self, ConfigError> {
        let origin = Instant::now();
        let dialer = Dialer::start_threads(thread_count)?;
        let start_thread = |index| {
            let event_loop = EventLoop::new(&dialer)?;
            let handle = event_loop.get_handle();
            Ok((
                handle,
                event_loop.spawn_thread(&format!("client-{index}"), NetworkThread::new(origin))?,
            ))
        };
        let threads = (0..thread_count.max(1))
            .map(start_thread)
            .collect::<Result<_, ConfigError>>()?;
        let cluster = ClusterParameters::from(&genesis);
        Ok(Self(Arc::new(PoolState {
            genesis,
            cluster,
            origin,
            threads,
            client_count: AtomicU32::new(0),
        })))
    }

    /// Creates a client and starts to dial every replica. It accepts calls at once.
    /// `config.genesis_file` is not read: the pool's genesis applies.
    pub fn connect_bank(&self, config: &BankConfig, limits: Limits) -> Result<Client, ConfigError> {
        let (key, limits) = (
            SigningKey::read_file(&config.key_file)?,
            limits.clamp_timeout(),
        );
        let session_id = SessionId(rand::random());
        let replicas = self.build_dial_options(config, &key, session_id)?;
        let keyring = Keyring::new(&config.key_file, config.bank_id, &key);
        let session = Box::new(Session::new(
            self.0.cluster.clone(),
            config.bank_id,
            session_id,
            key,
            limits,
        ));
        let shared = Arc::new(SharedSession {
            queue: session.share_queue(),
            request_count: 0.into(),
            link_bytes: tokio::sync::watch::Sender::new(session.get_link_bytes()),
            reset_number: 0.into(),
            query_reset_number: 0.into(),
            connection_errors: Mutex::new(vec![
                Some("not connected yet".to_owned());
                replicas.len()
            ]),
        });
        let client_index = self.0.client_count.fetch_add(1, Ordering::Relaxed);
        self.send_command(
            client_index,
            Command::Open {
                client_index,
                session,
                shared: shared.clone(),
                queries: Box::new(QueryTable::new(
                    self.get_committee().clone(),
                    config.spare_feed_replica_count,
                )),
                replicas: replicas.clone(),
            },
        );
        let client = Client::new(
            self.clone(),
            client_index,
            shared,
            config,
            limits,
            replicas,
            keyring,
        );
        let (directories, policy_client) =
            (list_default_directories(&config.key_file), client.clone());
        Ok(client.with_id_index(directories, move || policy_client.is_archive_discarded()))
    }

    fn build_dial_options(
        &self,
        config: &BankConfig,
        key: &SigningKey,
        session_id: SessionId,
    ) -> Result<Vec<DialOptions>, ConfigError> {
        let (configured_count, expected_count) = (
            config.replicas.len(),
            self.get_committee().get_replica_count(),
        );
        if configured_count != expected_count {
            return Err(ConfigError::ReplicaCount {
                configured_count,
                expected_count,
            });
        }
        let identity = Identity::from_seed(&key.expose_seed())?;
        let kind = ConnectionKind::Bank {
            bank_id: config.bank_id.0,
            session_id: session_id.0,
        };
        let hello = Hello::new(self.get_committee().get_cluster_id().0.0, kind);
        let replicas = config.replicas.iter().zip(&self.0.genesis.replicas);
        Ok(Vec::from_iter((0..).map(ReplicaIndex).zip(replicas).map(
            |(index, (endpoint, replica))| {
                let session_key = SessionKey::derive_from_bank_key(
                    key,
                    self.get_committee().get_cluster_id(),
                    session_id,
                    index,
                );
                let hello = Hello {
                    secret: Some(Secret(session_key.0)),
                    ..hello
                };
                DialOptions {
                    address: endpoint.address.clone(),
                    identity: identity.clone(),
                    remote_key: replica.tls_key.0,
                    hello: hello.with_injected_delay(Duration::from_micros(endpoint.delay_us)),
                    limits: CONNECTION_LIMITS,
                    tag: 0,
                    gate: None,
                }
            },
        )))
    }

    /// Returns the genesis file of the cluster.
    pub fn get_genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// Returns the replica set of the cluster.
    pub fn get_committee(&self) -> &Committee {
        &self.0.cluster.committee
    }

    /// Returns the monotonic time that the sessions use.
    pub(crate) fn read_clock(&self) -> Duration {
        self.0.origin.elapsed()
    }

    pub(crate) fn send_command(&self, client_index: u32, command: Command) {
        let (handle, _) = &self.0.threads[client_index as usize % self.0.threads.len()];
        handle.send_command(command);
    }
}
