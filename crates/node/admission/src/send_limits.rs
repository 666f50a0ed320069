//! The size limits of each kind of connection, and what is dropped before a send queue reaches them.

use heronfield_protocol::PeerMessage;
use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_state::MAX_TRANSFER_MESSAGE_BYTES;
use heronfield_transport::{ConnectionKind, ConnectionLimits};

/// The size of every chunk but the last of an archived segment.
pub const ARCHIVE_CHUNK_SIZE: usize = 2 << 20;

/// Request bodies and fetched blocks are not queued behind this much for a peer, which fetches them again.
/// A full queue would close the connection, and the peer would suspect its leader.
const MAX_QUEUED_SIZE_FOR_BODIES: usize = 16 << 20;

/// Returns the replica's memory limits for one connection of `kind`.
pub fn get_limits(kind: ConnectionKind) -> ConnectionLimits {
    let (max_frame_size, max_queued_size) = match kind {
        ConnectionKind::Consensus => (MAX_PEER_MESSAGE_BYTES, 64 << 20),
        ConnectionKind::StateTransfer => (MAX_TRANSFER_MESSAGE_BYTES, 32 << 20),
        ConnectionKind::Bank { .. } => (MAX_REQUEST_BYTES, 16 << 20),
        ConnectionKind::Status => (16, 256 << 10),
        ConnectionKind::Archive => (32, 3 * ARCHIVE_CHUNK_SIZE),
    };
    ConnectionLimits {
        max_frame_size,
        max_queued_size,
    }
}

/// Returns the limits for a state-transfer connection of an observer, which sends only requests.
pub fn get_observer_limits() -> ConnectionLimits {
    ConnectionLimits {
        max_frame_size: 128,
        ..get_limits(ConnectionKind::StateTransfer)
    }
}

/// Returns whether `message` is sent on a consensus connection on which `queued_size` bytes wait.
pub fn can_queue_peer_message(message: &PeerMessage, queued_size: usize) -> bool {
    let has_bodies = matches!(
        message,
        PeerMessage::InlineRequests(_)
            | PeerMessage::Bodies { .. }
            | PeerMessage::Requests(_)
            | PeerMessage::ReportedBlock { .. }
            | PeerMessage::Blocks { .. }
    );
    !has_bodies || queued_size <= MAX_QUEUED_SIZE_FOR_BODIES
}

/// Returns whether a message is sent on a state-transfer connection on which `queued_size` bytes
/// wait. The receiver asks again for a dropped answer; a disconnect would lose the queued ones too.
pub fn can_queue_transfer_message(queued_size: usize) -> bool {
    let limits = get_limits(ConnectionKind::StateTransfer);
    queued_size + 2 * limits.max_frame_size <= limits.max_queued_size
}
