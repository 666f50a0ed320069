//! One connection of one kind to each peer, whose index is the tag. Of two voters, the lower index dials. An observer
//! dials every voter, and only for state transfer.

use std::collections::BTreeMap;
use std::sync::Arc;

use heronfield_admission::get_limits;
use heronfield_protocol::{Committee, PublicKey, ReplicaIndex};
use heronfield_transport::{
    CloseReason, ConnectionId, ConnectionKind, Connections, DialOptions, Hello, Identity, Peer,
    Secret,
};

use super::router::Router;

pub(super) struct PeerLinks {
    kind: ConnectionKind,
    router: Arc<Router>,
    dialer: PeerDialer,
    /// The committee that `links` connect.
    committee: Committee,
    own_index: ReplicaIndex,
    /// The peers that this replica dials.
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

/// How this process opens connections of one kind.
pub(super) struct PeerDialer {
    identity: Identity,
    hello: Hello,
    router: Arc<Router>,
}

impl PeerDialer {
    pub fn new(kind: ConnectionKind, identity: &Identity, router: &Arc<Router>) -> Self {
        // Lets a peer distinguish a second process with this key from a reconnection.
        let process_id = Secret(rand::random());
        let hello = Hello {
            secret: Some(process_id),
            ..Hello::new(router.cluster_id.0.0, kind)
        };
        Self {
            identity: identity.clone(),
            hello,
            router: Arc::clone(router),
        }
    }

    /// Returns a connection to each replica of `committee`, in index order, or none if this replica has retired.
    pub fn list_targets(&self, committee: &Committee) -> Vec<DialOptions> {
        let own_key = committee
            .get_participant(self.router.peers.get_own_index())
            .map(|member| member.tls_key.0);
        let locations = self.router.peers.list_locations(committee);
        let replicas = (0..).zip(committee.get_members()).zip(locations);
        let targets = replicas.map(|((tag, member), location)| DialOptions {
            address: location.address,
            identity: self.identity.clone(),
            remote_key: member.tls_key.0,
            hello: self.hello.with_injected_delay(location.delay),
            limits: get_limits(self.hello.kind),
            tag,
            rank: 0,
            gate: self.router.get_link_gate(),
        });
        targets
            .filter(|_| own_key == Some(self.identity.get_public_key()))
            .collect()
    }
}

impl PeerLinks {
    pub fn new(kind: ConnectionKind, identity: &Identity, router: &Arc<Router>) -> Self {
        let mut links = Self {
            kind,
            router: Arc::clone(router),
            dialer: PeerDialer::new(kind, identity, router),
            committee: router.peers.get_committee(),
            own_index: router.peers.get_own_index(),
            dial_options: BTreeMap::new(),
            links: Vec::new(),
        };
        links.update_targets();
        links
    }

    fn update_targets(&mut self) {
        let targets = self
            .committee
            .list_replicas()
            .zip(self.dialer.list_targets(&self.committee));
        let has_observers = self.kind == ConnectionKind::StateTransfer;
        self.dial_options = targets
            .filter(|&(peer, _)| {
                peer > self.own_index || has_observers && self.own_index.is_observer()
            })
            .collect();
        let last_observer = self
            .committee
            .get_observers()
            .keys()
            .last()
            .filter(|_| has_observers);
        let link_count = last_observer.map_or(self.committee.get_replica_count(), |&index| {
            usize::from(index) + 1
        });
        self.links
            .resize(link_count.max(self.links.len()), Link::default());
    }

    /// Removes the connections of the replicas that a new epoch has replaced or removed, or all after this one's promotion,
    /// without a call to the handler. A promoted peer keeps its connection, on which it fetches the epoch's last blocks.
    pub fn follow_committee(&mut self, connections: &mut Connections) {
        if self.committee.get_epoch() == self.router.peers.get_epoch() {
            return;
        }
        let previous = std::mem::replace(&mut self.committee, self.router.peers.get_committee());
        let own_index = self.committee.follow_promotion(&previous, self.own_index);
        let is_promoted = std::mem::replace(&mut self.own_index, own_index) != own_index;
        for (peer, link) in (0..).map(ReplicaIndex).zip(&mut self.links) {
            let is_peer_kept = self.committee.shares_replica(&previous, peer)
                || self.committee.follow_promotion(&previous, peer) != peer;
            if is_promoted || !is_peer_kept {
                let Link { id, dial_id, .. } = std::mem::take(link);
                id.into_iter()
                    .chain(dial_id)
                    .for_each(|id| connections.remove_connection(id));
            }
            link.has_address_changed = true;
        }
        self.update_targets();
    }

    /// Returns the indexes of all replicas.
    pub fn list_replicas(&self) -> impl Iterator<Item = ReplicaIndex> + use<> {
        self.committee.list_replicas()
    }

    /// Makes the connections follow the configuration: closes those of blocked peers, and dials the others.
    pub fn update_connections(&mut self, connections: &mut Connections) {
        self.follow_committee(connections);
        for (peer, link) in (0..).map(ReplicaIndex).zip(&mut self.links) {
            let is_blocked = self.router.is_peer_blocked(peer);
            if let Some(id) = link.id {
                // A promoted observer keeps its connection, but `blocked_peers` then has its index as a voter.
                let is_key_blocked = |remote: &Peer| {
                    let index = self
                        .committee
                        .find_participant(PublicKey(remote.public_key));
                    index.is_some_and(|index| self.router.is_peer_blocked(index))
                };
                if is_blocked
                    || peer.is_observer() && connections.get_peer(id).is_some_and(is_key_blocked)
                {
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

    /// Tells the credit scheduler how long the peers' input and output have waited in the network, and publishes its state.
    /// Returns whether the link is known to be full.
    pub fn report_queueing_delays(
        &self,
        connections: &mut Connections,
        is_catching_up: bool,
    ) -> bool {
        let Some(mut scheduler) = self.router.credit_scheduler.try_lock() else {
            return false;
        };
        let (metrics, now) = (&self.router.metrics, connections.get_time());
        scheduler.set_catching_up(is_catching_up);
        metrics.link_capacity.set(scheduler.get_capacity() as i64);
        metrics.link_full.set(scheduler.is_limiting(now).into());
        for id in self.links.iter().filter_map(|link| link.id) {
            if let Some(delay) = connections.take_queueing_delay(id) {
                scheduler.record_peer_delay(get_peer_index(id), delay, now);
            }
            if let Some(delay) = connections.take_output_delay(id) {
                scheduler.record_output_delay(get_peer_index(id), delay, now);
            }
        }
        scheduler.is_limiting(now)
    }

    pub fn get_connection(&self, peer: ReplicaIndex) -> Option<ConnectionId> {
        self.links.get(usize::from(peer))?.id
    }

    /// Makes `id` the peer's connection and closes the one it replaces. Removes `id` instead, and returns
    /// `false`, if its key has retired since the handshake.
    pub fn record_connect(&mut self, connections: &mut Connections, id: ConnectionId) -> bool {
        let peer = get_peer_index(id);
        self.follow_committee(connections);
        let keys = self
            .committee
            .get_participant(peer)
            .zip(connections.get_peer(id));
        if keys.is_none_or(|(member, remote)| member.tls_key.0 != remote.public_key) {
            connections.remove_connection(id);
            return false;
        }
        let address = connections
            .get_remote_address(id)
            .map(tracing::field::display);
        tracing::info!(%peer, kind = ?self.kind, address, "peer connected");
        let link = &mut self.links[usize::from(peer)];
        link.failure_text.clear();
        if let Some(old_id) = link.id.replace(id).filter(|old_id| *old_id != id) {
            // A promoted observer may replace a connection that this replica has dialled.
            link.dial_id.take_if(|dial_id| *dial_id == old_id);
            connections.remove_connection(old_id);
        }
        true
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
        let address = &self.router.peers.list_locations(&self.committee)[usize::from(peer)].address;
        if !self.dial_options.contains_key(&peer) {
            // This replica has retired.
            link.has_address_changed = true;
        } else if let Some(options) = self.dial_options.get_mut(&peer)
            && options.address != *address
        {
            tracing::info!(%peer, kind = ?self.kind, address, "dialling the new address of a peer");
            options.address.clone_from(address);
            link.has_address_changed = true;
        }
    }
}
