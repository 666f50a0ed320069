//! One connection of one kind to each peer. The lower index dials, and the tag is the peer's index.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfield_admission::get_limits;
use heronfield_protocol::ReplicaIndex;
use heronfield_transport::{
    CloseReason, ConnectionId, ConnectionKind, Connections, DialOptions, Hello, Identity, Secret,
};

use super::router::Router;
use crate::ReplicaConfig;

pub(super) struct PeerLinks {
    kind: ConnectionKind,
    router: Arc<Router>,
    /// How each peer with a higher index is dialled.
    dial_options: BTreeMap<ReplicaIndex, DialOptions>,
    links: Vec<Link>,
}

#[derive(Clone, Default)]
struct Link {
    id: Option<ConnectionId>,
    /// The connection that this replica keeps dialling, whether or not it is open.
    dial_id: Option<ConnectionId>,
    /// Whether `dial_id` dials an address that the configuration no longer lists.
    has_address_changed: bool,
    /// The last reported dial failure, so that a repeated one is logged once.
    failure_text: String,
}

/// Returns the peer at the remote end of `id`.
pub(super) fn get_peer_index(id: ConnectionId) -> ReplicaIndex {
    ReplicaIndex(id.get_tag() as u16)
}

/// Returns how this process opens a connection of `kind` to each replica, in index order.
pub(super) fn list_peer_targets(
    kind: ConnectionKind,
    config: &ReplicaConfig,
    identity: &Identity,
    router: &Arc<Router>,
) -> Vec<DialOptions> {
    // Lets a peer distinguish a second process with this key from a reconnection.
    let process_id = Secret(rand::random());
    config
        .replicas
        .iter()
        .enumerate()
        .map(|(index, replica)| DialOptions {
            address: replica.address.clone(),
            identity: identity.clone(),
            remote_key: router.replica_keys[index].0,
            hello: Hello {
                secret: Some(process_id),
                ..Hello::new(router.committee.get_cluster_id().0.0, kind)
                    .with_injected_delay(replica.get_injected_delay())
            },
            limits: get_limits(kind),
            tag: index as u64,
            gate: router.get_link_gate(),
        })
        .collect()
}

impl PeerLinks {
    pub fn new(
        kind: ConnectionKind,
        config: &ReplicaConfig,
        identity: &Identity,
        router: &Arc<Router>,
    ) -> Self {
        let dial_options = list_peer_targets(kind, config, identity, router)
            .into_iter()
            .skip(usize::from(config.index) + 1);
        let dial_options = BTreeMap::from_iter(
            dial_options.map(|options| (ReplicaIndex(options.tag as u16), options)),
        );
        Self {
            kind,
            router: Arc::clone(router),
            dial_options,
            links: vec![Link::default(); config.replicas.len()],
        }
    }

    /// Makes the connections follow the configuration: closes those of blocked peers, and dials the others.
    pub fn update_connections(&mut self, connections: &mut Connections) {
        for (peer, link) in (0..).map(ReplicaIndex).zip(&mut self.links) {
            let is_blocked = self.router.is_peer_blocked(peer);
            if let Some(id) = link.id {
                if is_blocked {
                    connections.close_connection(id);
                }
                continue;
            }
            let is_outdated = std::mem::take(&mut link.has_address_changed) || is_blocked;
            if let Some(id) = link.dial_id.take_if(|_| is_outdated) {
                connections.remove_connection(id);
            }
            if !is_blocked
                && link.dial_id.is_none()
                && let Some(options) = self.dial_options.get(&peer)
            {
                link.dial_id = Some(connections.dial_destination(options.clone()));
            }
        }
    }

    /// Tells the credit scheduler how long the peers' input has waited in the network, and publishes its state.
    pub fn report_queueing_delays(&self, connections: &mut Connections) {
        let Some(mut scheduler) = self.router.credit_scheduler.try_lock() else {
            return;
        };
        let (metrics, now) = (&self.router.metrics, connections.get_time());
        metrics.link_capacity.set(scheduler.get_capacity() as i64);
        metrics.link_full.set(scheduler.is_limiting(now).into());
        for id in self.links.iter().filter_map(|link| link.id) {
            if let Some(delay) = connections.take_queueing_delay(id) {
                scheduler.record_peer_delay(get_peer_index(id), delay, now);
            }
        }
    }

    pub fn get_connection(&self, peer: ReplicaIndex) -> Option<ConnectionId> {
        self.links.get(usize::from(peer))?.id
    }

    /// Makes `id` the peer's connection and closes the one it replaces.
    pub fn record_connect(&mut self, connections: &mut Connections, id: ConnectionId) {
        let peer = get_peer_index(id);
        let address = connections
            .get_remote_address(id)
            .map(tracing::field::display);
        tracing::info!(%peer, kind = ?self.kind, address, "peer connected");
        let link = &mut self.links[usize::from(peer)];
        link.failure_text.clear();
        if let Some(old_id) = link.id.replace(id).filter(|old_id| *old_id != id) {
            connections.remove_connection(old_id);
        }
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
            link.has_address_changed = true;
        }
    }
}
