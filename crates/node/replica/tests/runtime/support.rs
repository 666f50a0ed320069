//! A replica whose peers never start, and a raw connection to it.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use heronfield_protocol::{
    BankId, BankMessage, Digest, Genesis, GenesisBank, GenesisReplica, Parameters, ReplicaIndex,
    Request, RequestHeader, Route, SessionId, SigningKey, Timestamp, decode_value,
};
use heronfield_replica::{
    Environment, Replica, ReplicaAddress, ReplicaConfig, initialize_data_directory,
};
use heronfield_transport::{
    CloseReason, ConnectionId, ConnectionKind, ConnectionLimits, Connections, DialOptions, Dialer,
    EventLoop, Handler, Hello, Identity, LoopHandle, Peer, ThreadGuard,
};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(30);
/// The highest index, so the replica dials no one.
pub const INDEX: u8 = 3;

pub fn build_bank_key(bank_id: u32) -> SigningKey {
    SigningKey::from_seed([100 + bank_id as u8; 32])
}

pub fn build_tls_key(index: u8) -> SigningKey {
    SigningKey::from_seed([10 + index; 32])
}

fn build_consensus_key(index: u8) -> SigningKey {
    SigningKey::from_seed([20 + index; 32])
}

fn build_genesis() -> Genesis {
    let replicas = (0..=INDEX).map(|index| GenesisReplica {
        consensus_key: build_consensus_key(index).get_public_key(),
        tls_key: build_tls_key(index).get_public_key(),
        operator_key: SigningKey::generate_random().get_public_key(),
    });
    let banks = (1..=2)
        .map(|bank_id| GenesisBank::new(BankId(bank_id), build_bank_key(bank_id).get_public_key()));
    Genesis {
        format_version: 3,
        time_zone: None,
        rules_version: Some(heronfield_protocol::RulesVersion::CURRENT),
        timestamp: Timestamp::read_clock(),
        state_root: Digest([1; 32]),
        parameters: Parameters::default(),
        replicas: replicas.collect(),
        banks: banks.collect(),
    }
}

/// It has neither state nor peers, so it never becomes ready.
pub struct SingleReplica {
    pub replica: Replica,
    pub config: ReplicaConfig,
    pub genesis: Genesis,
    _directory: TempDir,
}

impl SingleReplica {
    pub fn start_replica() -> Self {
        Self::start_with_config(|_| ())
    }

    pub fn start_with_config(edit_config: impl FnOnce(&mut ReplicaConfig)) -> Self {
        Self::start_in_environment(Environment::default(), edit_config)
    }

    pub fn start_in_environment(
        environment: Environment,
        edit_config: impl FnOnce(&mut ReplicaConfig),
    ) -> Self {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), build_genesis());
        // Port 0 binds a free port, and no connection to it can succeed.
        let address = "127.0.0.1:0".to_owned();
        let replicas = vec![
            ReplicaAddress {
                address: address.clone(),
                injected_delay_us: 0
            };
            genesis.replicas.len()
        ];
        let mut config = ReplicaConfig::new(
            ReplicaIndex(INDEX.into()),
            "genesis.json".into(),
            address.clone(),
            replicas,
        );
        config.monitoring_address = Some(address);
        config.wal.segment_size = (1 << 20).try_into().ok();
        edit_config(&mut config);
        let config_path = directory.path().join("replica.toml");
        config.write_file(&config_path).unwrap();

        let config = ReplicaConfig::read_file(&config_path).unwrap();
        genesis.write_file(&config.genesis_file).unwrap();
        build_consensus_key(INDEX)
            .write_file(&config.consensus_key_file)
            .unwrap();
        build_tls_key(INDEX)
            .write_file(&config.tls_key_file)
            .unwrap();
        initialize_data_directory(&config, &genesis.build_committee(), true).unwrap();
        let replica = Replica::start_threads(&config, environment).unwrap();
        Self {
            replica,
            config,
            genesis,
            _directory: directory,
        }
    }

    pub fn connect_as(
        &self,
        key: &SigningKey,
        kind: ConnectionKind,
    ) -> Result<RawConnection, CloseReason> {
        self.connect_with_delay(key, kind, Duration::ZERO)
    }

    pub fn connect_with_delay(
        &self,
        key: &SigningKey,
        kind: ConnectionKind,
        injected_delay: Duration,
    ) -> Result<RawConnection, CloseReason> {
        RawConnection::open_connection(DialOptions {
            address: self.replica.get_listen_address().to_string(),
            identity: Identity::from_seed(&key.expose_seed()).unwrap(),
            remote_key: build_tls_key(INDEX).get_public_key().0,
            hello: Hello::new(self.genesis.compute_cluster_id().0.0, kind)
                .with_injected_delay(injected_delay),
            limits: ConnectionLimits {
                max_frame_size: 1 << 20,
                max_queued_size: 64 << 20,
            },
            tag: 0,
            rank: 0,
            gate: None,
        })
    }

    pub fn connect_bank(&self, bank_id: u32, session_id: u64) -> RawConnection {
        self.connect_as(
            &build_bank_key(bank_id),
            ConnectionKind::Bank {
                bank_id,
                session_id,
            },
        )
        .unwrap()
    }

    /// Returns a request that names `bank_id` and its key, signed by `signing_key`.
    pub fn sign_request(&self, bank_id: u32, session_id: u64, signing_key: &SigningKey) -> Request {
        let header = RequestHeader {
            bank_id: BankId(bank_id),
            public_key: build_bank_key(bank_id).get_public_key(),
            session_id: SessionId(session_id),
            route: Route::BROADCAST,
            nonce: rand::random(),
            expires_at: Timestamp::read_clock().saturating_add(2 * TIMEOUT),
            operation_count: 1,
        };
        Request::build_signed(
            header,
            b"payload",
            self.genesis.compute_cluster_id(),
            signing_key,
        )
        .unwrap()
    }
}

/// An empty frame reports that the connection has opened.
type Event = Result<Vec<u8>, CloseReason>;

/// A connection that is not redialled.
pub struct RawConnection {
    _thread: ThreadGuard,
    handle: LoopHandle<Vec<u8>>,
    events: Receiver<Event>,
}

impl RawConnection {
    fn open_connection(options: DialOptions) -> Result<Self, CloseReason> {
        let event_loop = EventLoop::new(&Dialer::start_threads(1).unwrap()).unwrap();
        let (handle, (sender, events)) = (event_loop.get_handle(), channel());
        let handler = RawHandler {
            options,
            id: None,
            events: sender,
        };
        let connection = Self {
            _thread: event_loop.spawn_thread("raw", handler).unwrap(),
            handle,
            events,
        };
        connection.receive_frame().map(|_| connection)
    }

    pub fn send_frame(&self, frame: &[u8]) {
        self.handle.send_command(frame.to_vec());
    }

    pub fn receive_frame(&self) -> Event {
        self.events.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn submit_request(&self, request: &Request) -> BankMessage {
        self.send_frame(request.as_bytes());
        decode_value(&self.receive_frame().unwrap()).unwrap()
    }

    pub fn wait_for_close(&self) -> CloseReason {
        let deadline = std::time::Instant::now() + TIMEOUT;
        while std::time::Instant::now() < deadline {
            if let Err(reason) = self.receive_frame() {
                return reason;
            }
        }
        panic!("the connection is still open after timeout={TIMEOUT:?}");
    }
}

struct RawHandler {
    options: DialOptions,
    id: Option<ConnectionId>,
    events: Sender<Event>,
}

impl Handler for RawHandler {
    type Command = Vec<u8>;

    fn handle_command(&mut self, connections: &mut Connections, frame: Vec<u8>) {
        connections.send_frame(self.id.unwrap(), &frame);
    }

    fn handle_connected(&mut self, _: &mut Connections, _: ConnectionId, _: &Peer) {
        self.events.send(Ok(Vec::new())).unwrap();
    }

    fn handle_frame(&mut self, _: &mut Connections, _: ConnectionId, frame: &[u8]) {
        self.events.send(Ok(frame.to_vec())).unwrap();
    }

    fn handle_disconnected(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        connections.remove_connection(id);
        self.events.send(Err(reason.clone())).unwrap();
    }

    fn handle_dial_failed(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        self.handle_disconnected(connections, id, reason);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<std::time::Instant> {
        self.id
            .get_or_insert_with(|| connections.dial_destination(self.options.clone()));
        None
    }
}
