//! Errors of set-up calls, and the reasons for which a connection ends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::Refusal;

/// A failure to set up an identity, a listener or a thread.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The listening socket could not be opened.
    #[error("cannot listen on address={address}: {cause}")]
    Listen {
        /// The configured address.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The process may not open enough sockets.
    #[error(
        "the limit on open files is too low: required_count={required_count}, limit={limit}; \
         raise the hard limit (`ulimit -Hn`, or `LimitNOFILE=` in a systemd unit) or use fewer banks per process"
    )]
    FileLimit {
        /// The number of file descriptors that the caller needs.
        required_count: u64,
        /// The highest soft limit that could be set.
        limit: u64,
    },
    /// The TLS library rejected a key or a configuration.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// A poller, timer or thread could not be created.
    #[error("cannot create a network thread: {0}")]
    Io(#[from] io::Error),
}

/// Why a connection closed or a connection attempt failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CloseReason {
    /// The remote end closed the connection.
    #[error("closed by the remote end")]
    ClosedByRemote,
    /// The local handler called [`crate::Connections::close_connection`].
    #[error("closed by the local end")]
    ClosedLocally,
    /// The listener closed the connection without answering the hello, as it does for an unknown key.
    #[error("closed without an answer to the hello: the remote end does not know this key")]
    UnknownLocalKey,
    /// The dialer's key is not known to the listener.
    #[error("unknown public_key={}", hex::encode(.0))]
    UnknownRemoteKey(crate::RawPublicKey),
    /// The listener refused the hello.
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
    /// Nothing arrived although a heartbeat was due.
    #[error("nothing received for timeout={0:?}")]
    Silent(Duration),
    /// The TCP connection, the TLS handshake or the hello exchange took too long.
    #[error("handshake not complete after timeout={0:?}")]
    HandshakeTimeout(Duration),
    /// The handshake was malformed or too large, or was evicted by newer ones.
    #[error("handshake aborted: {0}")]
    HandshakeAborted(&'static str),
    /// A frame header declared more than [`crate::ConnectionLimits::max_frame_size`].
    #[error("frame_size={frame_size} exceeds max_frame_size={max_frame_size}")]
    FrameTooLarge {
        /// The declared size.
        frame_size: usize,
        /// The limit of this connection.
        max_frame_size: usize,
    },
    /// The remote end does not read fast enough.
    #[error("send queue exceeds max_queued_size={max_queued_size}")]
    SendQueueFull {
        /// The limit of this connection.
        max_queued_size: usize,
    },
    /// The host name has no address.
    #[error("cannot resolve address={address}: {cause}")]
    Unresolved {
        /// The configured `host:port`.
        address: String,
        /// The resolver's error.
        cause: String,
    },
    /// TLS failed; this includes a listener whose key is not the pinned one.
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    /// A socket call failed.
    #[error("{0}")]
    Io(Arc<io::Error>),
}

impl From<io::Error> for CloseReason {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}
