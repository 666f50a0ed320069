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

/// The time limit for TCP, TLS and the hello together. Each of them may wait for seconds on a bank's full link.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(12);

/// How often a handshake thread looks for expired handshakes.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

/// The TLS server name with which a replica asks for its handshake to precede those of banks.
/// It is unauthenticated and affects scheduling only.
const REPLICA_SERVER_NAME: &str = "replica.heronfield.invalid";
/// Follows the [`DialOptions::rank`] and a dot in a client's server name.
const CLIENT_SERVER_NAME: &str = "client.heronfield.invalid";

/// Returns the rank in a client's `server_name`, or 0 if it has none.
fn parse_rank(server_name: &str) -> u8 {
    let label = server_name.split('.').next();
    label.and_then(|label| label.parse().ok()).unwrap_or(0)
}

/// Returns the [`DialOptions::rank`] of a session's connection to the replica `replica_index`. Sessions start
/// at different replicas, so each listener has as many connections of every rank.
pub fn compute_dial_rank(session_id: u64, replica_index: usize, replica_count: usize) -> u8 {
    let offset = (session_id % replica_count as u64) as usize;
    ((offset + replica_index) % replica_count)
        .try_into()
        .unwrap_or(u8::MAX)
}

/// An authenticated connection on its way to an event loop.
pub(crate) struct Established {
    pub stream: mio::net::TcpStream,
    pub session: rustls::Connection,
    pub link: Link,
}
