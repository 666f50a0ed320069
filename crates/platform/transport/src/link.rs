//! What is known about an authenticated connection.

use crate::{Hello, RawPublicKey};

/// The authenticated remote end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The key with which the remote end signed the TLS handshake.
    pub public_key: RawPublicKey,
    /// The hello that the dialer sent.
    pub hello: Hello,
    /// The wire version of this connection: the highest that both ends speak.
    pub format_version: u16,
}

/// Memory limits of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    /// The largest frame that the remote end may send. A larger header closes the connection.
    pub max_frame_size: usize,
    /// The most bytes that may wait to be written. Exceeding it closes the connection.
    pub max_queued_size: usize,
}

/// Decides whether traffic may flow to and from a peer.
///
/// While the gate is closed, the connection is neither read nor written and handshakes get no
/// answer, which is what both ends observe during a network partition.
pub trait LinkGate: Send + Sync + 'static {
    /// Returns whether traffic with `peer` may flow now.
    fn is_open(&self, peer: &Peer) -> bool;
}

/// The settings of one connection, fixed by its dialer or its authorizer.
#[derive(Clone)]
pub(crate) struct Link {
    pub peer: Peer,
    pub limits: ConnectionLimits,
    pub gate: Option<std::sync::Arc<dyn LinkGate>>,
}

impl Link {
    pub fn is_open(&self) -> bool {
        self.gate
            .as_ref()
            .is_none_or(|gate| gate.is_open(&self.peer))
    }
}
