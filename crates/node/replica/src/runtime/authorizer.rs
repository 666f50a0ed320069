//! Which key may open which kind of connection, with which limits, on which loop.

use std::sync::Arc;

use heronfield_admission::{get_limits, get_observer_limits};
use heronfield_protocol::{BankId, PublicKey, SessionId};
use heronfield_transport::{
    Admission, Authorizer, ConnectionId, ConnectionKind, Connections, LinkGate, Peer, RawPublicKey,
    Refusal,
};

use super::router::Router;
use crate::Endpoint;

impl Router {
    /// Returns the remote end that `peer` claims to be. A bank's key is not checked here.
    pub fn identify_endpoint(&self, peer: &Peer) -> Option<Endpoint> {
        let find_replica = || self.find_replica(&PublicKey(peer.public_key));
        match peer.hello.kind {
            ConnectionKind::Consensus => find_replica().map(Endpoint::Consensus),
            ConnectionKind::StateTransfer => find_replica().map(Endpoint::StateTransfer),
            ConnectionKind::Bank {
                bank_id,
                session_id,
            } => Some(Endpoint::Bank(BankId(bank_id), SessionId(session_id))),
            ConnectionKind::Status => Some(Endpoint::Status),
            ConnectionKind::Archive => find_replica().map(Endpoint::Archive),
        }
    }

    /// Records the process id in the hello of `peer`, if it is a replica that has dialled `id`.
    pub fn record_peer_process(&self, connections: &Connections, id: ConnectionId, peer: &Peer) {
        if let Some(index) = self.find_replica(&PublicKey(peer.public_key))
            && (index < self.peers.get_own_index())
                == (peer.hello.kind == ConnectionKind::Consensus)
            && !self.is_peer_blocked(index)
            && let Some((process_id, address)) =
                peer.hello.secret.zip(connections.get_remote_address(id))
        {
            let mut peers = self.status.duplicate_peers.lock();
            peers.record_connection(index, process_id, address, connections.get_time());
        }
    }

    /// Returns the gate that applies the traffic filter, if there is one.
    pub fn get_link_gate(self: &Arc<Self>) -> Option<Arc<dyn LinkGate>> {
        self.traffic_filter.as_ref().map(|_| self.clone() as _)
    }
}

impl Authorizer for Router {
    fn is_known_key(&self, public_key: &RawPublicKey) -> bool {
        let key = PublicKey(*public_key);
        self.is_known_key(&key) || self.peers.has_listed_key(&key)
    }

    fn admit_peer(&self, peer: &Peer) -> Result<Admission, Refusal> {
        let public_key = PublicKey(peer.public_key);
        let (own_index, mut limits) = (self.peers.get_own_index(), get_limits(peer.hello.kind));
        let (event_loop, tag) = match self.identify_endpoint(peer) {
            Some(Endpoint::Status) => (self.status_loop.get_address(), 0),
            // An observer serves nothing else.
            _ if own_index.is_observer() => return Err(Refusal::Forbidden(peer.hello.kind)),
            Some(
                Endpoint::Consensus(index)
                | Endpoint::StateTransfer(index)
                | Endpoint::Archive(index),
            ) if self.is_peer_blocked(index) => {
                return Err(Refusal::Forbidden(peer.hello.kind));
            }
            Some(Endpoint::Consensus(index)) if index < own_index => {
                (self.ordering_loop.get_address(), index.0.into())
            }
            Some(Endpoint::StateTransfer(index)) if index.is_observer() => {
                limits = get_observer_limits();
                (self.transfer_loop.get_address(), index.0.into())
            }
            // A promoted observer dials every voter until it has executed the seal.
            Some(Endpoint::StateTransfer(index))
                if index < own_index
                    || self.peers.get_committee().has_promoted(index) && index != own_index =>
            {
                (self.transfer_loop.get_address(), index.0.into())
            }
            Some(Endpoint::Bank(bank_id, _))
                if self.bank_keys.read().is_bank_key(bank_id, &public_key) =>
            {
                (
                    self.bank_loops[self.get_bank_loop_index(bank_id)].get_address(),
                    bank_id.0.into(),
                )
            }
            // An observer refills its archive within its budget for state transfer.
            Some(Endpoint::Archive(index)) if !index.is_observer() => {
                (self.archive_loop.get_address(), index.0.into())
            }
            _ => return Err(Refusal::Forbidden(peer.hello.kind)),
        };
        Ok(Admission {
            event_loop,
            limits,
            tag,
        })
    }
}

impl LinkGate for Router {
    fn is_open(&self, peer: &Peer) -> bool {
        let filter_and_endpoint = self
            .traffic_filter
            .as_ref()
            .zip(self.identify_endpoint(peer));
        filter_and_endpoint.is_none_or(|(filter, endpoint)| !filter.is_link_blocked(endpoint))
    }
}
