//! Mutually authenticated TLS connections, framing and flow control.
//!
//! Established connections live on [`EventLoop`] threads, which call a [`Handler`] for every frame
//! and coalesce the writes of one iteration. Handshakes never run on those threads: a [`Dialer`]
//! or a [`Listener`] completes TLS and the hello exchange, then moves the connection to its loop.
//!
//! | Layer | Format |
//! |---|---|
//! | TLS 1.3 | Ed25519 raw public keys (RFC 7250) on both sides; the dialer pins the listener's key |
//! | Frame | `length: u32` (little-endian), then `length` bytes; `length = 0` is a heartbeat |
//! | Timestamp | On consensus connections, a `length` with the highest bit set has no bytes: it is the sender's clock |
//! | First frame | The dialer's [`Hello`], answered by an acceptance or a [`Refusal`] |
//!
//! Frames of one connection arrive in order. Frames that are queued or in flight when it closes
//! are lost, so the application resends what matters in [`Handler::handle_connected`].

mod cancellation;
mod error;
mod event_loop;
mod file_limit;
mod frame;
mod handshake;
mod hello;
mod link;
mod mailbox;
mod query;
mod queueing_delay;
pub mod timeouts;
mod tls;

pub use cancellation::Cancellation;
pub use error::{CloseReason, TransportError};
pub use event_loop::{
    ConnectionId, Connections, EventLoop, Handler, LoopAddress, LoopHandle, MAX_CLIENT_READ_SIZE,
};
pub use file_limit::raise_file_limit;
pub use handshake::{
    Admission, Authorizer, DialOptions, Dialer, Listener, ListenerOptions, compute_dial_rank,
};
pub use hello::{
    ConnectionKind, Hello, MAX_INJECTED_DELAY, Refusal, Secret, WIRE_VERSION,
    offer_next_wire_version,
};
pub use link::{ConnectionLimits, LinkGate, Peer};
pub use mailbox::ThreadGuard;
pub use query::{
    QueryConnection, QueryError, query_each, query_each_cancellable, query_each_filtered,
};
pub use queueing_delay::{QueueingDelay, WindowedMinimum};
pub use tls::{ANY_REMOTE_KEY, Identity, RawPublicKey};
