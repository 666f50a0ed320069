//! The kinds of connection, and the frames that they carry.

use std::time::Duration;

use borsh::BorshSerialize;
use heronfield_admission::get_limits;
use heronfield_protocol::{BankMessage, PeerMessage};
use heronfield_transport::ConnectionKind;
use heronfield_transport::timeouts::{MAX_CLIENT_REDIAL_DELAY, MAX_REPLICA_REDIAL_DELAY};

/// The length that precedes each frame.
pub(super) const FRAME_HEADER_BYTES: usize = 4;

/// The kinds of connection between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    Consensus,
    Transfer,
    Bank,
}

impl Channel {
    /// Returns the size of a send queue at which the connection closes.
    pub(super) fn get_max_queued_size(self) -> usize {
        let kind = match self {
            Self::Consensus => ConnectionKind::Consensus,
            Self::Transfer => ConnectionKind::StateTransfer,
            Self::Bank => ConnectionKind::Bank {
                bank_id: 0,
                session_id: 0,
            },
        };
        get_limits(kind).max_queued_size
    }

    pub(super) fn get_max_redial_delay(self) -> Duration {
        match self {
            Self::Bank => MAX_CLIENT_REDIAL_DELAY,
            Self::Consensus | Self::Transfer => MAX_REPLICA_REDIAL_DELAY,
        }
    }
}

/// What a connection carries.
#[derive(Clone, Debug)]
pub enum Frame {
    Peer(PeerMessage),
    Transfer(Vec<u8>),
    Request(Vec<u8>),
    Reply(BankMessage),
}

pub fn count_encoded_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("the length fits in usize")
}

impl Frame {
    pub(super) fn count_bytes(&self) -> usize {
        let payload_bytes = match self {
            Self::Peer(message) => count_encoded_bytes(message),
            Self::Reply(message) => count_encoded_bytes(message),
            Self::Transfer(bytes) | Self::Request(bytes) => bytes.len(),
        };
        FRAME_HEADER_BYTES + payload_bytes
    }

    pub(super) fn get_channel(&self) -> Channel {
        match self {
            Self::Peer(_) => Channel::Consensus,
            Self::Transfer(_) => Channel::Transfer,
            Self::Request(..) | Self::Reply(_) => Channel::Bank,
        }
    }
}
