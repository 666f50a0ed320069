//! Inbound handshakes.
//!
//! A connection first delivers its TLS `ClientHello`, which costs no public-key operation. If the
//! server name is that of a replica, the handshake advances at once. Any other waits in a queue, of
//! which one entry is served per poll, so thousands of reconnecting banks delay a replica by one
//! handshake step. Each class has a size limit and evicts its own oldest entry.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustls::ServerConfig;
use rustls::server::{Accepted, Acceptor};
use socket2::{Domain, Socket, Type};

use super::exchange::{Exchange, read_handshake_bytes};
use super::{EXPIRY_INTERVAL, Established, HANDSHAKE_TIMEOUT, REPLICA_SERVER_NAME};
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::{
    CloseReason, ConnectionLimits, Hello, Identity, LinkGate, LoopAddress, Peer, RawPublicKey,
    Refusal, ThreadGuard, TransportError, tls,
};

const LISTENER_TOKEN: Token = Token(usize::MAX - 1);
const BACKLOG_SIZE: i32 = 4096;
/// The most connections accepted between two polls.
const ACCEPT_BATCH_SIZE: usize = 64;

/// Decides which authenticated dialers get a connection. Called on the listener's threads.
pub trait Authorizer: Send + Sync + 'static {
    /// Returns whether `public_key` belongs to anyone. A stranger is disconnected without an answer.
    fn is_known_key(&self, public_key: &RawPublicKey) -> bool;

    /// Accepts or refuses a peer whose key is known and whose hello names this cluster.
    fn admit_peer(&self, peer: &Peer) -> Result<Admission, Refusal>;
}

/// The settings of an accepted connection.
pub struct Admission {
    /// The loop that takes the connection.
    pub event_loop: LoopAddress,
    /// The memory limits of the local end.
    pub limits: ConnectionLimits,
    /// Any value; [`crate::ConnectionId::get_tag`] returns it.
    pub tag: u64,
}

/// Describes a [`Listener`].
pub struct ListenerOptions {
    /// `host:port`. Port 0 selects a free port.
    pub address: String,
    /// The local key.
    pub identity: Identity,
    /// The cluster that every hello must name.
    pub cluster_id: [u8; 32],
    /// The number of handshake threads. One completes about 2,700 handshakes per second.
    pub thread_count: usize,
    /// The most unauthenticated connections over all threads, for clients and again for replicas.
    pub max_handshake_count: usize,
    /// `None` lets all traffic through.
    pub gate: Option<Arc<dyn LinkGate>>,
}

/// A listening socket and its handshake threads. Dropping it closes the socket.
pub struct Listener {
    local_address: SocketAddr,
    _threads: Vec<ThreadGuard>,
}

impl Listener {
    /// Binds `options.address` and starts accepting connections.
    pub fn start(
        options: ListenerOptions,
        authorizer: Arc<dyn Authorizer>,
    ) -> Result<Self, TransportError> {
        let socket = bind_socket(&options.address).map_err(|cause| TransportError::Listen {
            address: options.address.clone(),
            cause,
        })?;
        let thread_count = options.thread_count.max(1);
        let policy = Arc::new(Policy {
            tls_config: Arc::new(options.identity.build_server_config()?),
            max_handshake_count: options.max_handshake_count.div_ceil(thread_count),
            cluster_id: options.cluster_id,
            gate: options.gate,
            authorizer,
        });
        let start_thread = |index| {
            let (poll, mut listener) = (Poll::new()?, TcpListener::from_std(socket.try_clone()?));
            poll.registry()
                .register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
            let mailbox = Mailbox::new(&poll)?;
            let worker = AcceptWorker {
                poll,
                listener,
                policy: policy.clone(),
                client_handshakes: BTreeMap::new(),
                replica_handshakes: BTreeMap::new(),
                ready_tokens: VecDeque::new(),
                next_token: 0,
            };
            let worker_mailbox = mailbox.clone();
            mailbox.spawn_receiver(&format!("accept-{index}"), move || {
                worker.run(&worker_mailbox)
            })
        };
        let threads = (0..thread_count)
            .map(start_thread)
            .collect::<io::Result<_>>()?;
        Ok(Self {
            local_address: socket.local_addr()?,
            _threads: threads,
        })
    }

    /// Returns the bound address.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Binds the first resolved address that works.
fn bind_socket(address: &str) -> io::Result<std::net::TcpListener> {
    let mut result = Err(io::Error::new(
        ErrorKind::NotFound,
        "the host name has no address",
    ));
    for socket_address in address.to_socket_addrs()? {
        result = result.or_else(|_: io::Error| {
            let socket = Socket::new(Domain::for_address(socket_address), Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.set_nonblocking(true)?;
            socket.bind(&socket_address.into())?;
            socket.listen(BACKLOG_SIZE)?;
            Ok(socket.into())
        });
    }
    result
}

struct Policy {
    tls_config: Arc<ServerConfig>,
    cluster_id: [u8; 32],
    max_handshake_count: usize,
    gate: Option<Arc<dyn LinkGate>>,
    authorizer: Arc<dyn Authorizer>,
}

enum Phase {
    AwaitingClientHello {
        acceptor: Box<Acceptor>,
        received_size: usize,
    },
    ReceivedClientHello(Box<Accepted>),
    Exchanging(Box<Exchange>),
    /// The gate is closed: the connection stays silent until it expires.
    Ignored,
}

struct Handshake {
    stream: TcpStream,
    phase: Phase,
    started_at: Instant,
    is_queued: bool,
}

impl Handshake {
    /// Reads towards the `ClientHello`. Returns whether it has just arrived and names a replica.
    fn read_client_hello(&mut self) -> Result<bool, CloseReason> {
        while let Phase::AwaitingClientHello {
            acceptor,
            received_size,
        } = &mut self.phase
            && read_handshake_bytes(received_size, || acceptor.read_tls(&mut self.stream))?
        {
            if let Some(accepted) = acceptor.accept().map_err(|(error, _)| error)? {
                let is_replica = accepted.client_hello().server_name() == Some(REPLICA_SERVER_NAME);
                self.phase = Phase::ReceivedClientHello(Box::new(accepted));
                return Ok(is_replica);
            }
        }
        Ok(false)
    }

    /// Performs the public-key operations that the received bytes allow, and answers the hello.
    fn advance(
        &mut self,
        policy: &Policy,
    ) -> Result<Option<(rustls::Connection, Link, Admission)>, CloseReason> {
        let mut exchange = match std::mem::replace(&mut self.phase, Phase::Ignored) {
            Phase::ReceivedClientHello(accepted) => {
                let session = accepted.into_connection(policy.tls_config.clone());
                Box::new(Exchange::new(session.map_err(|(error, _)| error)?))
            }
            Phase::Exchanging(exchange) => exchange,
            phase => {
                self.phase = phase;
                return Ok(None);
            }
        };
        let Some(frame) = exchange.receive_frame(&mut self.stream)? else {
            self.phase = Phase::Exchanging(exchange);
            return Ok(None);
        };
        let public_key = tls::get_remote_key(&exchange.session)?;
        if !policy.authorizer.is_known_key(&public_key) {
            exchange.session.send_close_notify();
            exchange.flush(&mut self.stream)?;
            return Err(CloseReason::UnknownRemoteKey(public_key));
        }
        let verdict = Hello::decode(&frame, &policy.cluster_id).and_then(|hello| {
            let peer = Peer { public_key, hello };
            let admission = policy.authorizer.admit_peer(&peer)?;
            Ok((
                Link {
                    peer,
                    limits: admission.limits,
                    gate: policy.gate.clone(),
                },
                admission,
            ))
        });
        if verdict.as_ref().is_ok_and(|(link, _)| !link.is_open()) {
            return Ok(None);
        }
        exchange.queue_frame(&borsh::to_vec(&verdict.as_ref().map(drop))?)?;
        if verdict.is_err() {
            // An acceptance is written by the event loop, after its handler knows the connection.
            exchange.flush(&mut self.stream)?;
        }
        let (link, admission) = verdict?;
        Ok(Some((exchange.session, link, admission)))
    }
}

struct AcceptWorker {
    poll: Poll,
    listener: TcpListener,
    policy: Arc<Policy>,
    /// Keyed by token. Tokens increase, so the first entry is the oldest.
    client_handshakes: BTreeMap<usize, Handshake>,
    replica_handshakes: BTreeMap<usize, Handshake>,
    /// Client handshakes that have input and wait for their turn.
    ready_tokens: VecDeque<usize>,
    next_token: usize,
}

impl AcceptWorker {
    fn run(mut self, mailbox: &Mailbox<()>) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut has_backlog = false;
        while mailbox.receive(&mut Vec::new()) {
            let is_busy = has_backlog || !self.ready_tokens.is_empty();
            let timeout = if is_busy {
                Duration::ZERO
            } else {
                EXPIRY_INTERVAL
            };
            crate::event_loop::poll_events(&mut self.poll, &mut events, Some(timeout))?;
            for event in &events {
                self.handle_readiness(event.token().0);
            }
            has_backlog = self.accept_connections();
            if let Some(token) = self.ready_tokens.pop_front() {
                self.advance_handshake(token);
            }
            self.remove_excess_handshakes();
        }
        Ok(())
    }

    /// Returns whether more connections are waiting.
    fn accept_connections(&mut self) -> bool {
        for _ in 0..ACCEPT_BATCH_SIZE {
            match self
                .listener
                .accept()
                .and_then(|(stream, _)| self.add_handshake(stream))
            {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return false;
                }
            }
        }
        true
    }

    fn add_handshake(&mut self, mut stream: TcpStream) -> io::Result<()> {
        let token = self.next_token;
        self.next_token += 1;
        stream.set_nodelay(true)?;
        self.poll.registry().register(
            &mut stream,
            Token(token),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let phase = Phase::AwaitingClientHello {
            acceptor: Box::default(),
            received_size: 0,
        };
        let handshake = Handshake {
            stream,
            phase,
            started_at: Instant::now(),
            is_queued: false,
        };
        self.client_handshakes.insert(token, handshake);
        Ok(())
    }

    fn handle_readiness(&mut self, token: usize) {
        let Some(mut handshake) = self.client_handshakes.remove(&token) else {
            return self.advance_handshake(token);
        };
        match handshake.read_client_hello() {
            Ok(true) => {
                self.replica_handshakes.insert(token, handshake);
                self.advance_handshake(token);
            }
            Ok(false) => {
                let has_work = !matches!(handshake.phase, Phase::AwaitingClientHello { .. });
                if has_work && !std::mem::replace(&mut handshake.is_queued, true) {
                    self.ready_tokens.push_back(token);
                }
                self.client_handshakes.insert(token, handshake);
            }
            Err(reason) => report_failure(&handshake, &reason),
        }
    }

    fn advance_handshake(&mut self, token: usize) {
        let is_replica = self.replica_handshakes.contains_key(&token);
        let handshakes = if is_replica {
            &mut self.replica_handshakes
        } else {
            &mut self.client_handshakes
        };
        let Some(mut handshake) = handshakes.remove(&token) else {
            return;
        };
        handshake.is_queued = false;
        match handshake.advance(&self.policy) {
            Ok(None) => drop(handshakes.insert(token, handshake)),
            Ok(Some((session, link, admission))) => {
                let mut stream = handshake.stream;
                if self.poll.registry().deregister(&mut stream).is_ok() {
                    let established = Box::new(Established {
                        stream,
                        session,
                        link,
                    });
                    admission
                        .event_loop
                        .send_accepted(admission.tag, established);
                }
            }
            Err(reason) => report_failure(&handshake, &reason),
        }
    }

    fn remove_excess_handshakes(&mut self) {
        let max_count = self.policy.max_handshake_count;
        for handshakes in [&mut self.client_handshakes, &mut self.replica_handshakes] {
            while let Some((_, oldest)) = handshakes.first_key_value() {
                let reason = if handshakes.len() > max_count {
                    CloseReason::HandshakeAborted("too many unauthenticated connections")
                } else if oldest.started_at.elapsed() >= HANDSHAKE_TIMEOUT {
                    CloseReason::HandshakeTimeout(HANDSHAKE_TIMEOUT)
                } else {
                    break;
                };
                report_failure(oldest, &reason);
                handshakes.pop_first();
            }
        }
        if self.ready_tokens.len() > 2 * max_count {
            self.ready_tokens
                .retain(|token| self.client_handshakes.contains_key(token));
        }
    }
}

/// Logs at debug level only: anyone can cause a failure, and must not be able to fill the log.
fn report_failure(handshake: &Handshake, reason: &CloseReason) {
    tracing::debug!(address = ?handshake.stream.peer_addr().ok(), %reason, "inbound handshake failed");
}
