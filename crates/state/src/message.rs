//! The state-transfer protocol.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The largest encoding of a [`TransferMessage`].
pub const MAX_TRANSFER_MESSAGE_BYTES: usize = 4 << 20;

/// A message on the transfer connection between two replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TransferMessage {
    /// Asks for one piece of the state.
    Request {
        /// Chosen by the sender.
        request_id: u64,
        /// The piece.
        request: TransferRequest,
    },
    /// Answers a request.
    Response {
        /// The id of the request.
        request_id: u64,
        /// The piece, or `None` if the sender does not have it.
        payload: Option<Bytes>,
    },
}

/// A piece of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TransferRequest {
    /// The newest stable checkpoint that the peer has matched.
    Checkpoint,
}
