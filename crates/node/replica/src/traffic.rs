//! The extension point around a replica's network traffic. The product installs no filter.

use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::{BankId, ReplicaIndex, SessionId};

/// The remote end of a connection, which also determines the type of its frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Endpoint {
    /// Carries encoded [`heronfield_protocol::PeerMessage`]s.
    Consensus(ReplicaIndex),
    /// Carries the state crate's encoded transfer messages.
    StateTransfer(ReplicaIndex),
    /// Receives requests and is sent encoded [`heronfield_protocol::BankMessage`]s.
    Bank(BankId, SessionId),
    /// Is sent encoded [`heronfield_protocol::ReplicaStatus`] values.
    Status,
    /// Is sent chunks of sealed segments. Only [`TrafficFilter::is_link_blocked`] applies to it.
    Archive(ReplicaIndex),
}

/// Observes or rewrites whole frames. It is called on the network threads and must not block.
pub trait TrafficFilter: Send + Sync + 'static {
    /// Returns whether the replica handles `frame`.
    fn filter_inbound(&self, sender: Endpoint, frame: &[u8]) -> bool;

    /// Appends to `output` the frames to send in place of `frame`, each with a delay. Frames to one
    /// receiver keep their order. A broadcast calls this once per receiver. `wire_version` is that of the connection.
    fn filter_outbound(
        &self,
        receiver: Endpoint,
        wire_version: u16,
        frame: Bytes,
        output: &mut Vec<(Duration, Bytes)>,
    );

    /// Returns whether the link is down: nothing is read or written, heartbeats included, and
    /// handshakes get no answer. Traffic resumes within 100 ms after this changes to `false`.
    fn is_link_blocked(&self, endpoint: Endpoint) -> bool;
}
