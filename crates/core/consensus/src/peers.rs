//! What this replica knows about each peer: liveness, progress, round trip and budgets.

use std::time::Duration;

use heronfield_protocol::peer_message::Complaint;
use heronfield_protocol::status::PeerStatus;
use heronfield_protocol::{Committee, Height, ReplicaIndex, TokenBucket, View};

use crate::inventory::{Inventories, Inventory};
use crate::joining_window::JoiningWindow;

/// A peer that sends nothing for this long is treated as down.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// A peer that sends an invalid signature is ignored for this long, which bounds wasted verification.
const MUTE_DURATION: Duration = Duration::from_secs(1);
/// A peer that leaves a fetch unanswered is asked last for this long, which outlasts the attempts at f
/// silent peers at the longest round trip.
const AVOID_DURATION: Duration = Duration::from_secs(6);
const MAX_ROUND_TRIP_SAMPLE: Duration = Duration::from_secs(1);
/// A commit takes two vote delays, so with a longer one it cannot resume within five seconds.
const MAX_DELAY: Duration = Duration::from_millis(2_500);
/// Serving a peer is limited to 125 MB/s, in bursts of 8 MB.
const SERVING_COST_PER_BYTE: Duration = Duration::from_nanos(8);
const SERVING_BURST: Duration = Duration::from_millis(64);
/// One peer can obtain a view change this often, and four in a row.
pub(crate) const VIEW_CHANGE_COST: Duration = Duration::from_secs(20);

/// The cost of one announced digest or request. An honest follower limits itself to half of that rate.
const LANE_ITEM_COST: Duration = Duration::from_micros(10);

/// The last heartbeat on the current connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerReport {
    pub(crate) is_ready: bool,
    pub(crate) is_joining: bool,
    pub(crate) is_clock_skewed: bool,
    pub(crate) is_impaired: bool,
    pub(crate) is_fetching: bool,
    pub(crate) tail_start: Height,
    pub(crate) view: View,
    pub(crate) complaint: Option<Complaint>,
    pub(crate) sync_time: Duration,
    pub(crate) last_sync_time: Duration,
    pub(crate) connected_bank_count: usize,
}

impl PeerReport {
    /// Returns whether a quorum can count on the peer. A faulty leader can cause its other impairments,
    /// so they must not change the timers.
    pub(crate) fn can_vote(&self) -> bool {
        self.is_ready && !self.is_clock_skewed
    }
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) report: Option<PeerReport>,
    pub(crate) view_change_budget: TokenBucket,
    lane_budget: TokenBucket,
    /// The memory of its requests whose signatures are being verified.
    pub(crate) unverified_bytes: usize,
    pub(crate) inventory: Inventory,
    pub(crate) joining_window: JoiningWindow,
    is_connected: bool,
    pub(crate) last_heard_at: Duration,
    pub(crate) round_trip: Option<Duration>,
    pub(crate) last_round_trip: Duration,
    /// When the last heartbeat that it has echoed was sent.
    pub(crate) echoed_at: Duration,
    muted_until: Duration,
    avoided_until: Duration,
    serving_budget: TokenBucket,
}

impl Peer {
    fn new() -> Self {
        Self {
            report: None,
            view_change_budget: TokenBucket::new(VIEW_CHANGE_COST * 4),
            lane_budget: TokenBucket::new(SILENCE_TIMEOUT),
            unverified_bytes: 0,
            inventory: Inventory::default(),
            joining_window: JoiningWindow::default(),
            is_connected: false,
            last_heard_at: Duration::ZERO,
            round_trip: None,
            last_round_trip: Duration::ZERO,
            echoed_at: Duration::ZERO,
            muted_until: Duration::ZERO,
            avoided_until: Duration::ZERO,
            serving_budget: TokenBucket::new(SERVING_BURST),
        }
    }

    pub(crate) fn set_connected(&mut self, is_connected: bool, now: Duration) {
        self.is_connected = is_connected;
        self.last_heard_at = now;
        self.report = None;
        self.inventory = Inventory::default();
        self.joining_window = JoiningWindow::default();
    }

    /// Notes that a message arrived, and returns whether it should be processed.
    pub(crate) fn record_message(&mut self, now: Duration) -> bool {
        self.last_heard_at = now;
        !self.is_muted(now)
    }

    pub(crate) fn is_muted(&self, now: Duration) -> bool {
        now < self.muted_until
    }

    pub(crate) fn is_live(&self, now: Duration) -> bool {
        self.is_connected && now < self.last_heard_at + SILENCE_TIMEOUT
    }

    pub(crate) fn has_lane_budget(&self, now: Duration) -> bool {
        self.lane_budget.has_capacity(now)
    }

    /// Returns whether its budget allows `item_count` more digests or requests.
    pub(crate) fn charge_lane_items(&mut self, item_count: usize, now: Duration) -> bool {
        let has_capacity = self.has_lane_budget(now);
        if has_capacity {
            self.lane_budget
                .charge_cost(LANE_ITEM_COST * (item_count as u32 + 1), now);
        }
        has_capacity
    }

    pub(crate) fn mute_messages(&mut self, now: Duration) {
        self.muted_until = now + MUTE_DURATION;
    }

    pub(crate) fn avoid_as_source(&mut self, now: Duration) {
        self.avoided_until = now + AVOID_DURATION;
    }

    pub(crate) fn is_avoided(&self, now: Duration) -> bool {
        now < self.avoided_until
    }

    /// Keeps a mean. One short sample removes most of the effect of a stall.
    pub(crate) fn record_round_trip(&mut self, sample: Duration) {
        let sample = sample.min(MAX_ROUND_TRIP_SAMPLE);
        let mean = (self.round_trip.unwrap_or(sample) * 7 + sample) / 8;
        (self.round_trip, self.last_round_trip) = (Some(mean.min(2 * sample)), sample);
    }

    /// Returns whether it has answered or dropped the requests that were sent to it until `time`. The
    /// connection is FIFO, so the echo of a later heartbeat shows that.
    pub(crate) fn has_answered_until(&self, time: Duration) -> bool {
        self.echoed_at > time
    }

    pub(crate) fn can_be_served(&self, now: Duration) -> bool {
        self.serving_budget.has_capacity(now)
    }

    pub(crate) fn charge_served_bytes(&mut self, byte_count: usize, now: Duration) {
        let byte_count = u32::try_from(byte_count.max(4096)).unwrap_or(u32::MAX);
        self.serving_budget
            .charge_cost(SERVING_COST_PER_BYTE * byte_count, now);
    }
}

/// The table of peers, by replica index. This replica's own row is never connected.
#[derive(Debug)]
pub(crate) struct Peers {
    own_index: ReplicaIndex,
    peers: Vec<Peer>,
}

impl Peers {
    pub(crate) fn new(own_index: ReplicaIndex, committee: &Committee) -> Self {
        Self {
            own_index,
            peers: committee.list_replicas().map(|_| Peer::new()).collect(),
        }
    }

    pub(crate) fn list_live(&self, now: Duration) -> impl Iterator<Item = (ReplicaIndex, &Peer)> {
        self.list_all().filter(move |(_, peer)| peer.is_live(now))
    }

    /// Returns the `rank`-th lowest delay of the live peers, or the highest if there are fewer.
    /// With a `rank` from f+1 to 2f, it lies between those of two honest peers if all of them are live.
    pub(crate) fn select_delay(
        &self,
        rank: usize,
        now: Duration,
        get_delay: impl Fn(&Peer) -> Option<Duration>,
    ) -> Duration {
        let mut delays =
            Vec::from_iter(self.list_live(now).filter_map(|(_, peer)| get_delay(peer)));
        delays.sort_unstable();
        delays.truncate(rank);
        delays.pop().unwrap_or_default().min(MAX_DELAY)
    }

    pub(crate) fn collect_inventories(
        &self,
        committee: &Committee,
        now: Duration,
    ) -> Inventories<'_> {
        let followers = self
            .list_live(now)
            .filter(|(_, peer)| peer.report.is_none_or(|report| report.is_ready))
            .map(|(index, peer)| (index, &peer.inventory));
        Inventories {
            followers: followers.collect(),
            required_count: 2 * committee.get_fault_limit(),
            now,
        }
    }

    /// Chooses a live peer that may hold the block at `height`. Successive values of `rotation` give
    /// different peers.
    pub(crate) fn choose_server(
        &self,
        height: Height,
        rotation: u64,
        now: Duration,
    ) -> Option<ReplicaIndex> {
        let is_preferred = |peer: &Peer| {
            !peer.is_avoided(now) && peer.report.is_none_or(|report| report.tail_start <= height)
        };
        let has_preferred = self.list_live(now).any(|(_, peer)| is_preferred(peer));
        let candidates: Vec<_> = self
            .list_live(now)
            .filter(|(_, peer)| !has_preferred || is_preferred(peer))
            .collect();
        let index = rotation.checked_rem(candidates.len() as u64)?;
        Some(candidates[index as usize].0)
    }

    pub(crate) fn list_statuses(&self, now: Duration) -> Vec<PeerStatus> {
        let get_status = |(index, peer): (ReplicaIndex, &Peer)| PeerStatus {
            index,
            is_connected: peer.is_live(now),
            is_ready: peer.is_live(now)
                && peer
                    .report
                    .is_some_and(|report| report.is_ready && !report.is_impaired),
            round_trip_us: peer
                .round_trip
                .map(heronfield_protocol::time::convert_to_microseconds),
        };
        self.list_all().map(get_status).collect()
    }

    fn list_all(&self) -> impl Iterator<Item = (ReplicaIndex, &Peer)> {
        let peers = (0..).map(ReplicaIndex).zip(&self.peers);
        peers.filter(|(index, _)| *index != self.own_index)
    }
}

impl std::ops::Index<ReplicaIndex> for Peers {
    type Output = Peer;

    fn index(&self, index: ReplicaIndex) -> &Peer {
        &self.peers[usize::from(index)]
    }
}

impl std::ops::IndexMut<ReplicaIndex> for Peers {
    fn index_mut(&mut self, index: ReplicaIndex) -> &mut Peer {
        &mut self.peers[usize::from(index)]
    }
}
