//! The output of ordering, apart from WAL appends and committed blocks.

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{PeerMessage, ReplicaIndex};

use crate::VerificationJob;

/// Work for the runtime. Newly signed messages are not here: they leave only through the WAL.
#[derive(Debug, Default)]
pub struct Outbox {
    /// Messages for one peer, or for all of them (`None`).
    pub messages: Vec<(Option<ReplicaIndex>, PeerMessage)>,
    /// Refusals and hints for banks.
    pub refusals: Vec<AddressedMessage>,
    /// Signatures to verify. Each result goes to [`crate::Consensus::handle_verification`].
    pub verification_jobs: Vec<VerificationJob>,
}

impl Outbox {
    /// Queues `message` for `peer`.
    pub(crate) fn send_message(&mut self, peer: ReplicaIndex, message: PeerMessage) {
        self.messages.push((Some(peer), message));
    }

    /// Queues `message` for all peers.
    pub(crate) fn broadcast_message(&mut self, message: PeerMessage) {
        self.messages.push((None, message));
    }
}
