//! The keys and addresses of the replicas, which change with the epoch and with the configuration file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};

use heronfield_membership::{Location, resolve_locations};
use heronfield_protocol::{Committee, Epoch, PublicKey, ReplicaIndex};
use parking_lot::RwLock;

/// Shared by all threads. Only ordering changes the committee.
pub(crate) struct PeerTable {
    committee: RwLock<Committee>,
    /// That of `committee`, for loops that look at every iteration.
    epoch: AtomicU32,
    /// It changes when an observer is promoted.
    own_index: AtomicU16,
    /// As the configuration file lists them now.
    pub configured_locations: RwLock<Vec<Location>>,
    /// Where each peer has last said that it listens. They serve only to fetch epoch proofs.
    pub hinted_addresses: RwLock<BTreeMap<ReplicaIndex, SocketAddr>>,
}

impl PeerTable {
    pub fn new(committee: Committee, own_index: ReplicaIndex, locations: Vec<Location>) -> Self {
        Self {
            epoch: committee.get_epoch().0.into(),
            own_index: own_index.0.into(),
            committee: committee.into(),
            configured_locations: locations.into(),
            hinted_addresses: RwLock::default(),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::Acquire))
    }

    pub fn get_own_index(&self) -> ReplicaIndex {
        ReplicaIndex(self.own_index.load(Ordering::Relaxed))
    }

    pub fn get_committee(&self) -> Committee {
        self.committee.read().clone()
    }

    pub fn set_committee(&self, committee: &Committee) {
        let mut current = self.committee.write();
        let own_index = committee.follow_promotion(&current, self.get_own_index());
        self.own_index.store(own_index.0, Ordering::Relaxed);
        *current = committee.clone();
        self.epoch.store(committee.get_epoch().0, Ordering::Release);
    }

    /// Returns where each replica of `committee` is.
    pub fn list_locations(&self, committee: &Committee) -> Vec<Location> {
        resolve_locations(committee, &self.configured_locations.read())
    }

    /// Returns the configured locations, and then the hinted ones.
    pub fn list_proof_sources(&self) -> Vec<Location> {
        let mut locations = self.configured_locations.read().clone();
        locations.extend(
            self.hinted_addresses
                .read()
                .values()
                .map(|address| Location {
                    address: address.to_string(),
                    ..Location::default()
                }),
        );
        locations
    }

    /// Returns the index of the present voter or observer with `tls_key`.
    pub fn find_replica(&self, tls_key: &PublicKey) -> Option<ReplicaIndex> {
        self.committee.read().find_participant(*tls_key)
    }

    /// Returns whether `tls_key` has been a replica's in any epoch. Such a key may still ask for the epoch proofs.
    pub fn has_listed_key(&self, tls_key: &PublicKey) -> bool {
        let committee = self.committee.read();
        committee
            .list_committees()
            .flat_map(Committee::list_participants)
            .any(|(_, member)| member.tls_key == *tls_key)
    }
}
