//! One connection of one kind to each peer. The lower index dials, and the tag is the peer's index.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfield_protocol::ReplicaIndex;
use heronfield_transport::{
    CloseReason, ConnectionId, ConnectionKind, Connections, DialOptions, Hello, Identity,
};

use super::router::Router;
use crate::ReplicaConfig;
use crate::policy::get_limits;

pub(super) struct PeerLinks {
    kind: ConnectionKind,
    router: Arc<Router>,
    /// How each peer with a higher index is dialled.
    dial_options: BTreeMap<ReplicaIndex, DialOptions>,
    /// The peers to dial at the end of the loop's iteration, each with the connection that it replaces.
    pending_dials: Vec<(ReplicaIndex, Option<ConnectionId>)>,
    links: Vec<Link>,
}

#[derive(Clone, Default)]
struct Link {
    id: Option<ConnectionId>,
    /// The last reported dial failure, so that a repeated one is logged once.
    failure_text: String,
}

/// Returns the peer at the remote end of `id`.
pub(super) fn get_peer_index(id: ConnectionId) -> ReplicaIndex {
    ReplicaIndex(id.get_tag() as u16)
}

impl PeerLinks {
    pub fn new(
        kind: ConnectionKind,
        config: &ReplicaConfig,
        identity: &Identity,
        router: &Arc<Router>,
    ) -> Self {
        let higher_replicas = config
            .replicas
            .iter()
            .enumerate()
            .skip(usize::from(config.index) + 1);
        let dial_options = higher_replicas.map(|(index, replica)| DialOptions {
            address: replica.address.clone(),
            identity: identity.clone(),
            remote_key: router.replica_keys[index].0,
            hello: Hello::new(router.committee.get_cluster_id().0.0, kind)
                .with_injected_delay(replica.get_injected_delay()),
            limits: get_limits(kind),
            tag: index as u64,
            gate: router.get_link_gate(),
        });
        let dial_options = BTreeMap::from_iter(
            dial_options.map(|options| (ReplicaIndex(options.tag as u16), options)),
        );
        Self {
            kind,
            router: Arc::clone(router),
            pending_dials: dial_options.keys().map(|&peer| (peer, None)).collect(),
            dial_options,
            links: vec![Link::default(); config.replicas.len()],
        }
    }

    pub fn start_dials(&mut self, connections: &mut Connections) {
        for (peer, old_id) in self.pending_dials.drain(..) {
            if let Some(old_id) = old_id {
                connections.remove_connection(old_id);
            }
            connections.dial_destination(self.dial_options[&peer].clone());
        }
    }

    pub fn get_connection(&self, peer: ReplicaIndex) -> Option<ConnectionId> {
        self.links.get(usize::from(peer))?.id
    }

    /// Makes `id` the peer's connection and closes the one it replaces.
    pub fn record_connect(&mut self, connections: &mut Connections, id: ConnectionId) {
        let peer = get_peer_index(id);
        tracing::info!(%peer, kind = ?self.kind, "peer connected");
        let old_link = std::mem::take(&mut self.links[usize::from(peer)]);
        if let Some(old_id) = old_link.id.filter(|old_id| *old_id != id) {
            connections.remove_connection(old_id);
        }
        self.links[usize::from(peer)].id = Some(id);
    }

    pub fn record_disconnect(&mut self, id: ConnectionId, reason: &CloseReason) {
        let peer = get_peer_index(id);
        tracing::warn!(%peer, kind = ?self.kind, %reason, "peer disconnected");
        self.links[usize::from(peer)].id = None;
    }

    pub fn record_dial_failure(&mut self, id: ConnectionId, reason: &CloseReason) {
        let (peer, failure_text) = (get_peer_index(id), reason.to_string());
        let link = &mut self.links[usize::from(peer)];
        if link.failure_text != failure_text {
            tracing::info!(%peer, kind = ?self.kind, %reason, "cannot connect to peer");
            link.failure_text = failure_text;
        }
        let address = &self.router.replica_addresses.read()[usize::from(peer)].address;
        if let Some(options) = self.dial_options.get_mut(&peer)
            && options.address != *address
        {
            tracing::info!(%peer, kind = ?self.kind, address, "dialling the new address of a peer");
            options.address.clone_from(address);
            self.pending_dials.push((peer, Some(id)));
        }
    }
}
