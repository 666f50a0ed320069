//! One outbound handshake: the TCP connect, TLS and the hello.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};

use super::DialOptions;
use crate::CloseReason;
use crate::handshake::exchange::Exchange;
use crate::handshake::{CLIENT_SERVER_NAME, HANDSHAKE_TIMEOUT, REPLICA_SERVER_NAME};
use crate::hello::get_format_versions;
use crate::timeouts::MAX_DIAL_STEP_TIMEOUT;

/// A step may take this many times as long as the slowest earlier one, since it waits in the same queue.
const STEP_TIME_GAIN: u32 = 4;

pub(super) struct Attempt {
    pub(super) socket_address: SocketAddr,
    pub(super) stream: TcpStream,
    /// `None` until TCP is connected, so a refused connect costs no key generation.
    pub(super) exchange: Option<Exchange>,
    pub(super) started_at: Instant,
    /// When the attempt started, TCP connected or bytes last arrived.
    progress_at: Instant,
    /// The longest time between two of those.
    max_step_time: Duration,
    /// The lowest version that is offered, until the listener has selected one.
    pub(super) format_version: u16,
}

impl Attempt {
    pub(super) fn start_attempt(
        socket_address: SocketAddr,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut stream = start_connect(socket_address)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let started_at = Instant::now();
        Ok(Self {
            socket_address,
            stream,
            exchange: None,
            started_at,
            progress_at: started_at,
            max_step_time: Duration::ZERO,
            format_version: get_format_versions().min,
        })
    }

    pub(super) fn is_connected(&self) -> bool {
        self.exchange.is_some()
    }

    /// Returns whether the listener has accepted the hello.
    pub(super) fn advance_handshake(&mut self, options: &DialOptions) -> Result<bool, CloseReason> {
        if !options.build_link(self.format_version).is_open() {
            return Ok(false);
        }
        let exchange = match &mut self.exchange {
            Some(exchange) => exchange,
            None if is_connected(&self.stream)? => {
                self.record_progress();
                self.exchange.insert(start_exchange(options)?)
            }
            None => return Ok(false),
        };
        let received_size = exchange.get_received_size();
        let result = exchange.receive_frame(&mut self.stream);
        let is_closed_cleanly =
            matches!(result, Err(CloseReason::ClosedByRemote)) && exchange.is_closed_cleanly();
        if exchange.get_received_size() > received_size {
            self.record_progress();
        }
        match result {
            Ok(Some(answer)) => {
                self.format_version = get_format_versions().decode_answer(&answer)?;
                Ok(true)
            }
            Ok(None) => Ok(false),
            Err(_) if is_closed_cleanly => Err(CloseReason::UnknownLocalKey),
            Err(reason) => Err(reason),
        }
    }

    fn record_progress(&mut self) {
        let now = Instant::now();
        let step_time = now - std::mem::replace(&mut self.progress_at, now);
        self.max_step_time = self.max_step_time.max(step_time);
    }

    /// Returns whether the listener has sent anything. The hello is sent only then.
    pub(super) fn is_answered(&self) -> bool {
        let exchange = self.exchange.as_ref();
        exchange.is_some_and(|exchange| exchange.get_received_size() > 0)
    }

    /// Returns the time limit that has passed at `now`, if any. A step has at least `min_step_timeout`.
    pub(super) fn find_expired_timeout(
        &self,
        min_step_timeout: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let step_timeout = (STEP_TIME_GAIN * self.max_step_time)
            .min(MAX_DIAL_STEP_TIMEOUT)
            .max(min_step_timeout);
        if now >= self.progress_at + step_timeout {
            return Some(step_timeout);
        }
        (now >= self.started_at + HANDSHAKE_TIMEOUT).then_some(HANDSHAKE_TIMEOUT)
    }
}

fn is_connected(stream: &TcpStream) -> io::Result<bool> {
    if let Some(error) = stream.take_error()? {
        return Err(error);
    }
    match stream.peer_addr() {
        Err(error) if error.kind() == ErrorKind::NotConnected => Ok(false),
        result => result.map(|_| true),
    }
}

fn start_exchange(options: &DialOptions) -> Result<Exchange, CloseReason> {
    let is_replica = options.hello.kind.is_between_replicas();
    let server_name = match is_replica {
        true => REPLICA_SERVER_NAME.to_owned(),
        false => format!("{}.{CLIENT_SERVER_NAME}", options.rank),
    };
    let server_name = server_name.try_into().expect("it is a valid DNS name");
    let config = options.identity.build_client_config(options.remote_key)?;
    let mut exchange = Exchange::new(rustls::ClientConnection::new(
        Arc::new(config),
        server_name,
    )?);
    exchange.queue_frame(&options.hello.encode_frame(get_format_versions()))?;
    Ok(exchange)
}

pub(super) fn start_connect(socket_address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(socket_address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    // Lets a restarting listener on this host bind its port even if it became this socket's
    // ephemeral port meanwhile.
    socket.set_reuse_address(true)?;
    match socket.connect(&socket_address.into()) {
        Err(error)
            if error.raw_os_error() == Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {}
        result => result?,
    }
    Ok(TcpStream::from_std(socket.into()))
}
