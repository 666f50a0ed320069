//! The listening socket, and the interface through which the application admits dialers.

mod descriptors;
mod handshake;
mod worker;

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use mio::net::TcpListener;
use socket2::{Domain, Socket, Type};

use self::handshake::Policy;
use self::worker::AcceptWorker;
use crate::{
    ConnectionLimits, Identity, LinkGate, LoopAddress, Peer, RawPublicKey, Refusal, ThreadGuard,
    TransportError,
};

const BACKLOG_SIZE: i32 = 4096;

/// Decides which authenticated dialers get a connection. Called on the listener's threads.
pub trait Authorizer: Send + Sync + 'static {
    /// Returns whether `public_key` belongs to anyone. An unknown key is disconnected without an answer.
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
    /// The number of handshake threads.
    pub thread_count: usize,
    /// The most unauthenticated connections over all threads, for clients and again for replicas.
    pub max_handshake_count: usize,
    /// Accepted sockets keep only file descriptors below this number. Beyond it, the oldest handshakes
    /// are closed, and then new connections: those of banks first, those of replicas last.
    pub descriptor_limit: u64,
    /// Whether to apply [`crate::Hello::injected_delay_us`]. If false, it is read as zero.
    pub is_injected_delay_allowed: bool,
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
    pub fn bind_address(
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
            descriptor_limit: options.descriptor_limit,
            cluster_id: options.cluster_id,
            is_injected_delay_allowed: options.is_injected_delay_allowed,
            gate: options.gate,
            authorizer,
        });
        let start_thread = |index| {
            let listener = TcpListener::from_std(socket.try_clone()?);
            AcceptWorker::start_thread(index, listener, policy.clone())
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
