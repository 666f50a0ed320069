//! The epoch that each connected peer has announced. A connection is FIFO, so that is the epoch of its next message.

use std::collections::BTreeMap;

use heronfield_protocol::{Epoch, ReplicaIndex};

#[derive(Debug, Default)]
struct Connection {
    announced_epoch: Option<Epoch>,
    has_sent_invalid_proof: bool,
}

/// See the module documentation.
#[derive(Debug, Default)]
pub(super) struct PeerEpochs(BTreeMap<ReplicaIndex, Connection>);

impl PeerEpochs {
    pub fn record_connection(&mut self, peer: ReplicaIndex) {
        self.0.insert(peer, Connection::default());
    }

    pub fn retain_peers(&mut self, should_keep: impl Fn(ReplicaIndex) -> bool) {
        self.0.retain(|&peer, _| should_keep(peer));
    }

    /// Returns `None` if `peer` is not connected.
    pub fn get_epoch(&self, peer: ReplicaIndex) -> Option<Epoch> {
        Some(self.0.get(&peer)?.announced_epoch.unwrap_or_default())
    }

    /// Returns whether `epoch` is above all that the connection has announced, which bounds the answers to a peer.
    pub fn record_announcement(&mut self, peer: ReplicaIndex, epoch: Epoch) -> bool {
        let connection = self
            .0
            .get_mut(&peer)
            .filter(|connection| connection.announced_epoch < Some(epoch));
        connection
            .map(|connection| connection.announced_epoch = Some(epoch))
            .is_some()
    }

    pub fn accepts_proofs_from(&self, peer: ReplicaIndex) -> bool {
        self.0
            .get(&peer)
            .is_some_and(|connection| !connection.has_sent_invalid_proof)
    }

    pub fn record_invalid_proof(&mut self, peer: ReplicaIndex) {
        self.0
            .entry(peer)
            .and_modify(|connection| connection.has_sent_invalid_proof = true);
    }
}
