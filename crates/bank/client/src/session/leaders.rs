//! Which replicas are connected, and which of them may propose next.
//!
//! A view counts once f+1 replicas have reported it. A single replica's word moves direct requests only
//! away from itself, or adds a copy for itself, so a faulty follower cannot delay them.

use std::time::Duration;

use heronfield_protocol::{Committee, ReplicaIndex, ReplicaMask, View};

/// How long direct requests go to a successor whose view has not begun. A failed leader is replaced sooner.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub(super) struct LeaderTracker {
    committee: Committee,
    connected: ReplicaMask,
    /// The highest view that each replica has reported, by replica index.
    views: Vec<View>,
    /// The highest view that f+1 replicas have reported.
    confirmed_view: View,
    /// The first leader, from that view on, that is connected and has not left its view.
    leader: Option<ReplicaIndex>,
    leader_changed_at: Duration,
}

impl LeaderTracker {
    pub(super) fn new(committee: Committee) -> Self {
        Self {
            connected: ReplicaMask::default(),
            views: vec![committee.get_start_block().view; committee.get_replica_count()],
            confirmed_view: committee.get_start_block().view,
            leader: None,
            leader_changed_at: Duration::ZERO,
            committee,
        }
    }

    pub(super) fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub(super) fn get_connected(&self) -> ReplicaMask {
        self.connected
    }

    pub(super) fn record_connection(&mut self, replica: ReplicaIndex, now: Duration) {
        self.connected.insert_replica(replica);
        self.update_leader(now);
    }

    pub(super) fn record_disconnection(&mut self, replica: ReplicaIndex, now: Duration) {
        self.connected.remove_replica(replica);
        self.update_leader(now);
    }

    /// Returns whether `view` is higher than any that `replica` has reported before.
    pub(super) fn record_view(&mut self, replica: ReplicaIndex, view: View, now: Duration) -> bool {
        let is_new = view > self.views[usize::from(replica)];
        if is_new {
            self.views[usize::from(replica)] = view;
            let mut views = self.views.clone();
            views.sort_unstable_by(|first, second| second.cmp(first));
            self.confirmed_view = views[self.committee.get_fault_limit()];
            self.update_leader(now);
        }
        is_new
    }

    pub(super) fn get_confirmed_leader(&self) -> ReplicaIndex {
        self.committee.get_leader(self.confirmed_view)
    }

    pub(super) fn get_leader(&self) -> Option<ReplicaIndex> {
        self.leader
    }

    /// Returns whether the confirmed leader keeps its view although this session cannot use it.
    pub(super) fn is_successor_overdue(&self, now: Duration) -> bool {
        self.leader != Some(self.get_confirmed_leader())
            && now >= self.leader_changed_at + SUCCESSOR_TIMEOUT
    }

    pub(super) fn has_changed_since(&self, time: Duration) -> bool {
        self.leader_changed_at > time
    }

    fn update_leader(&mut self, now: Duration) {
        let leader = std::iter::successors(Some(self.confirmed_view), |view| Some(view.get_next()))
            .take(self.views.len())
            .map(|view| (view, self.committee.get_leader(view)))
            .find(|&(view, leader)| {
                self.connected.contains_replica(leader) && self.views[usize::from(leader)] <= view
            })
            .map(|(_, leader)| leader);
        if leader != self.leader {
            (self.leader, self.leader_changed_at) = (leader, now);
        }
    }

    /// Returns the receivers of a direct request: that leader, and any that claims a later view.
    pub(super) fn find_direct_receivers(&self) -> ReplicaMask {
        let claimants = self.connected.list_replicas().filter(|&replica| {
            let view = self.views[usize::from(replica)];
            view > self.confirmed_view && self.committee.get_leader(view) == replica
        });
        claimants.chain(self.leader).collect()
    }
}
