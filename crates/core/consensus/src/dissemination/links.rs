//! Dissemination's state per peer: its inventory, its joining window and its budget for announcements.

use std::time::Duration;

use heronfield_protocol::{Committee, ReplicaIndex, TokenBucket};

use super::Dissemination;
use super::inventory::{Inventories, Inventory};
use super::joining_window::JoiningWindow;
use crate::config::TIMEOUT_MARGIN;
use crate::peers::{PeerReport, Peers, SILENCE_TIMEOUT};

/// The cost of one announced digest or request. An honest follower limits itself to half of that rate.
const LANE_ITEM_COST: Duration = Duration::from_micros(10);

#[derive(Debug)]
pub(super) struct Link {
    pub(super) inventory: Inventory,
    pub(super) joining_window: JoiningWindow,
    lane_budget: TokenBucket,
}

impl Link {
    pub(super) fn has_lane_budget(&self, now: Duration) -> bool {
        self.lane_budget.has_capacity(now)
    }

    /// Returns whether its budget allows `item_count` more digests or requests.
    pub(super) fn charge_lane_items(&mut self, item_count: usize, now: Duration) -> bool {
        let has_capacity = self.has_lane_budget(now);
        if has_capacity {
            self.lane_budget
                .charge_cost(LANE_ITEM_COST * (item_count as u32 + 1), now);
        }
        has_capacity
    }
}

/// The links by replica index. This replica's own row limits what it announces.
#[derive(Debug)]
pub(super) struct Links(Vec<Link>);

impl Links {
    pub(super) fn new(committee: &Committee) -> Self {
        let create_link = |_| Link {
            inventory: Inventory::default(),
            joining_window: JoiningWindow::default(),
            lane_budget: TokenBucket::new(SILENCE_TIMEOUT),
        };
        Self(committee.list_replicas().map(create_link).collect())
    }

    /// Omits the followers that cannot vote: those that are not ready, and those that are far behind.
    pub(super) fn collect_inventories(
        &self,
        committee: &Committee,
        peers: &Peers,
        now: Duration,
    ) -> Inventories<'_> {
        // A follower that is not impaired counts before its first report too.
        let can_vote = |index: ReplicaIndex, report: PeerReport| {
            report.is_ready
                && (!report.is_impaired || self[index].inventory.has_received_proposals())
        };
        let followers = peers
            .list_live(now)
            .filter(|&(index, peer)| {
                peer.get_report()
                    .is_none_or(|report| can_vote(index, report))
            })
            .map(|(index, _)| (index, &self[index].inventory));
        Inventories {
            followers: followers.collect(),
            required_count: committee.get_quorum_peer_count(),
            // A follower waits half a round trip for the bank's copy, and then fetches the body.
            can_afford_fetch: peers.get_round_trip() * 3 / 2 <= TIMEOUT_MARGIN,
            now,
        }
    }
}

impl std::ops::Index<ReplicaIndex> for Links {
    type Output = Link;

    fn index(&self, index: ReplicaIndex) -> &Link {
        &self.0[usize::from(index)]
    }
}

impl std::ops::IndexMut<ReplicaIndex> for Links {
    fn index_mut(&mut self, index: ReplicaIndex) -> &mut Link {
        &mut self.0[usize::from(index)]
    }
}

impl Dissemination {
    /// Forgets what was reported and sent on the previous connection to `peer`.
    pub(crate) fn reset_link(&mut self, peer: ReplicaIndex) {
        let link = &mut self.links[peer];
        (link.inventory, link.joining_window) = Default::default();
    }

    /// Records that `peer` has received everything before the heartbeat of `sent_at`.
    pub(crate) fn record_echo(&mut self, peer: ReplicaIndex, sent_at: Duration, now: Duration) {
        self.links[peer].joining_window.record_echo(sent_at, now);
    }

    /// Records that `peer` has fetched bodies from this replica.
    pub(crate) fn record_fetch(&mut self, peer: ReplicaIndex, peers: &Peers, now: Duration) {
        if peers[peer]
            .get_report()
            .is_some_and(|report| report.is_ready)
        {
            self.links[peer].inventory.record_fetch(now);
        }
    }
}
