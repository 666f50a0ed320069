//! Threads that open connections, so that public-key operations never delay established ones.

mod destination;
mod dialer;
mod exchange;
mod listener;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use dialer::DialRequest;
pub use dialer::{DialOptions, Dialer};
pub use listener::{Admission, Authorizer, Listener, ListenerOptions};

use crate::link::Link;

/// The time limit for TCP, TLS and the hello together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// How often a handshake thread looks for expired handshakes.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

/// The TLS server name with which a replica asks for its handshake to precede those of banks.
/// It is unauthenticated and affects scheduling only.
const REPLICA_SERVER_NAME: &str = "replica.heronfield.invalid";
const CLIENT_SERVER_NAME: &str = "client.heronfield.invalid";

/// An authenticated connection on its way to an event loop.
pub(crate) struct Established {
    pub stream: mio::net::TcpStream,
    pub session: rustls::Connection,
    pub link: Link,
}
