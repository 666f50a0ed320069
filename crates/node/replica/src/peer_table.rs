//! The keys and addresses of the replicas, which change with the epoch and with the configuration file.

use std::sync::atomic::{AtomicU32, Ordering};

use heronfield_membership::{Location, resolve_locations};
use heronfield_protocol::{Committee, Epoch, PublicKey, ReplicaIndex};
use parking_lot::RwLock;

/// Shared by all threads. Only ordering changes the committee.
pub(crate) struct PeerTable {
    committee: RwLock<Committee>,
    /// That of `committee`, for loops that look at every iteration.
    epoch: AtomicU32,
    /// As the configuration file lists them now.
    pub configured_locations: RwLock<Vec<Location>>,
}

impl PeerTable {
    pub fn new(committee: Committee, locations: Vec<Location>) -> Self {
        Self {
            epoch: committee.get_epoch().0.into(),
            committee: committee.into(),
            configured_locations: locations.into(),
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch.load(Ordering::Acquire))
    }

    pub fn get_committee(&self) -> Committee {
        self.committee.read().clone()
    }

    pub fn set_committee(&self, committee: &Committee) {
        *self.committee.write() = committee.clone();
        self.epoch.store(committee.get_epoch().0, Ordering::Release);
    }

    /// Returns where each replica of `committee` is.
    pub fn list_locations(&self, committee: &Committee) -> Vec<Location> {
        resolve_locations(committee, &self.configured_locations.read())
    }

    pub fn find_replica(&self, tls_key: &PublicKey) -> Option<ReplicaIndex> {
        let committee = self.committee.read();
        let mut members = committee.list_replicas().zip(committee.get_members());
        Some(members.find(|(_, member)| member.tls_key == *tls_key)?.0)
    }

    /// Returns whether `tls_key` has been a replica's in any epoch. Such a key may still ask for the epoch proofs.
    pub fn has_listed_key(&self, tls_key: &PublicKey) -> bool {
        let committee = self.committee.read();
        committee
            .list_committees()
            .flat_map(Committee::get_members)
            .any(|member| member.tls_key == *tls_key)
    }
}
