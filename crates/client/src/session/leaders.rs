//! Which replicas are connected, and which of them may propose next.
//!
//! A view counts once f+1 replicas have reported it. A single replica's word moves direct requests only
//! away from itself, or adds a copy for itself, so a faulty follower cannot delay them.

use heronfield_protocol::{Committee, ReplicaIndex, ReplicaSet, View};

#[derive(Debug)]
pub(super) struct LeaderTracker {
    committee: Committee,
    connected: ReplicaSet,
    /// The highest view that each replica has reported, by replica index.
    views: Vec<View>,
    /// The highest view that f+1 replicas have reported.
    confirmed_view: View,
}

impl LeaderTracker {
    pub(super) fn new(committee: Committee) -> Self {
        Self {
            connected: ReplicaSet::default(),
            views: vec![View::default(); committee.get_replica_count()],
            confirmed_view: View::default(),
            committee,
        }
    }

    pub(super) fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub(super) fn get_connected(&self) -> ReplicaSet {
        self.connected
    }

    pub(super) fn record_connection(&mut self, replica: ReplicaIndex) {
        self.connected.insert_replica(replica);
    }

    pub(super) fn record_disconnection(&mut self, replica: ReplicaIndex) {
        self.connected.remove_replica(replica);
    }

    /// Returns whether `view` is higher than any that `replica` has reported before.
    pub(super) fn record_view(&mut self, replica: ReplicaIndex, view: View) -> bool {
        let is_new = view > self.views[usize::from(replica)];
        if is_new {
            self.views[usize::from(replica)] = view;
            let mut views = self.views.clone();
            views.sort_unstable_by(|first, second| second.cmp(first));
            self.confirmed_view = views[self.committee.get_fault_limit()];
        }
        is_new
    }

    pub(super) fn get_confirmed_leader(&self) -> ReplicaIndex {
        self.committee.get_leader(self.confirmed_view)
    }

    /// Returns the first leader, from the confirmed view on, that is connected and has not left its view.
    pub(super) fn find_leader(&self) -> Option<ReplicaIndex> {
        std::iter::successors(Some(self.confirmed_view), |view| Some(view.get_next()))
            .take(self.views.len())
            .map(|view| (view, self.committee.get_leader(view)))
            .find(|&(view, leader)| {
                self.connected.contains_replica(leader) && self.views[usize::from(leader)] <= view
            })
            .map(|(_, leader)| leader)
    }

    /// Returns the receivers of a direct request: that leader, and any that claims a later view.
    pub(super) fn find_direct_receivers(&self) -> ReplicaSet {
        let claimants = self.connected.list_replicas().filter(|&replica| {
            let view = self.views[usize::from(replica)];
            view > self.confirmed_view && self.committee.get_leader(view) == replica
        });
        claimants.chain(self.find_leader()).collect()
    }
}
