//! What this replica knows about each peer: liveness, progress, round trip and budgets.

use std::time::Duration;

use heronfield_protocol::peer_message::{ComplaintSeverity, Heartbeat};
use heronfield_protocol::status::PeerStatus;
use heronfield_protocol::{Committee, Height, ReplicaIndex, TokenBucket, View};

use crate::fetch_quota::FetchQuota;

/// A peer that sends nothing for this long is treated as down.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(600);
/// A voter must send a message within this time plus one vote delay: over two heartbeat intervals.
const SILENCE_MARGIN: Duration = Duration::from_millis(125);
/// A peer that sends an invalid signature is ignored for this long, which bounds wasted verification.
const BAN_DURATION: Duration = Duration::from_secs(1);
/// A peer that leaves a fetch unanswered is asked last for this long, which outlasts the attempts at f
/// silent peers at the longest round trip.
const AVOID_DURATION: Duration = Duration::from_secs(6);
const MAX_ROUND_TRIP_SAMPLE: Duration = Duration::from_secs(1);
/// A commit takes two vote delays, so with a longer one it cannot resume within five seconds.
const MAX_DELAY: Duration = Duration::from_millis(2_500);
/// Serving a peer is limited to 125 MB/s, in bursts of 8 MB.
const SERVING_COST_PER_BYTE: Duration = Duration::from_nanos(8);
const SERVING_BURST: Duration = Duration::from_millis(64);

/// The last heartbeat on the current connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerReport {
    pub(crate) is_ready: bool,
    pub(crate) is_joining: bool,
    pub(crate) is_clock_skewed: bool,
    pub(crate) is_impaired: bool,
    pub(crate) tail_start: Height,
    pub(crate) view: View,
    pub(crate) complaint: Option<ComplaintSeverity>,
    pub(crate) sync_time: Duration,
    pub(crate) last_sync_time: Duration,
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
    report: Option<PeerReport>,
    /// When a heartbeat last replaced a report that was not ready, or was the first on its connection.
    unready_at: Option<Duration>,
    is_connected: bool,
    last_heard_at: Duration,
    round_trip: Option<Duration>,
    last_round_trip: Duration,
    /// When the last heartbeat that it has echoed was sent.
    echoed_at: Duration,
    banned_until: Duration,
    avoided_until: Duration,
    serving_budget: TokenBucket,
    pub(crate) fetch_quota: FetchQuota,
}

impl Peer {
    fn new() -> Self {
        Self {
            report: None,
            unready_at: None,
            is_connected: false,
            last_heard_at: Duration::ZERO,
            round_trip: None,
            last_round_trip: Duration::ZERO,
            echoed_at: Duration::ZERO,
            banned_until: Duration::ZERO,
            avoided_until: Duration::ZERO,
            serving_budget: TokenBucket::new(SERVING_BURST),
            fetch_quota: FetchQuota::default(),
        }
    }

    pub(crate) fn set_connected(&mut self, is_connected: bool, now: Duration) {
        self.is_connected = is_connected;
        self.last_heard_at = now;
        self.report = None;
    }

    pub(crate) fn record_heartbeat(
        &mut self,
        heartbeat: &Heartbeat,
        is_clock_skewed: bool,
        now: Duration,
    ) {
        if self.report.is_none_or(|report| !report.is_ready) {
            self.unready_at = Some(now);
        }
        self.report = Some(PeerReport {
            is_ready: heartbeat.is_ready,
            is_joining: heartbeat.is_joining && !heartbeat.is_ready,
            is_clock_skewed,
            is_impaired: heartbeat.is_impaired,
            tail_start: heartbeat.tail_start,
            view: heartbeat.view,
            complaint: heartbeat.complaint,
            sync_time: Duration::from_micros(heartbeat.sync_time_us),
            last_sync_time: Duration::from_micros(heartbeat.last_sync_time_us),
        });
    }

    pub(crate) fn get_report(&self) -> Option<PeerReport> {
        self.report
    }

    pub(crate) fn get_unready_time(&self) -> Option<Duration> {
        self.unready_at
    }

    /// Returns the time since its last message, or since its connection opened or closed.
    pub(crate) fn get_silent_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_heard_at)
    }

    /// Notes that a message arrived, and returns whether it should be processed.
    pub(crate) fn record_message(&mut self, now: Duration) -> bool {
        self.last_heard_at = now;
        !self.is_banned(now)
    }

    pub(crate) fn is_banned(&self, now: Duration) -> bool {
        now < self.banned_until
    }

    pub(crate) fn is_live(&self, now: Duration) -> bool {
        self.is_connected && now < self.last_heard_at + SILENCE_TIMEOUT
    }

    pub(crate) fn avoid_as_source(&mut self, now: Duration) {
        self.avoided_until = now + AVOID_DURATION;
    }

    pub(crate) fn is_avoided(&self, now: Duration) -> bool {
        now < self.avoided_until
    }

    /// Records the echo of the heartbeat of `sent_at`, and updates the mean round trip. One short sample
    /// removes most of the effect of a stall.
    pub(crate) fn record_echo(&mut self, sent_at: Duration, now: Duration) {
        self.echoed_at = sent_at;
        let sample = (now - sent_at).min(MAX_ROUND_TRIP_SAMPLE);
        let mean = (self.round_trip.unwrap_or(sample) * 7 + sample) / 8;
        (self.round_trip, self.last_round_trip) = (Some(mean.min(2 * sample)), sample);
    }

    pub(crate) fn get_mean_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub(crate) fn get_last_round_trip(&self) -> Duration {
        self.last_round_trip
    }

    /// Returns the longest time for which a message that arrives at `now` can have been in transit. The
    /// connection is FIFO, so the peer sent it after receiving the last heartbeat that it has echoed.
    pub(crate) fn get_max_transit_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.echoed_at)
    }

    /// Returns whether it has answered or dropped the requests that were sent to it until `time`. The
    /// connection is FIFO, so the echo of a later heartbeat shows that.
    pub(crate) fn has_answered_until(&self, time: Duration) -> bool {
        self.echoed_at > time
    }

    pub(crate) fn can_be_served(&self, now: Duration) -> bool {
        self.serving_budget.has_capacity(now)
    }

    /// Charges it for a small response, and returns whether its budget allows one.
    pub(crate) fn reserve_small_response(&mut self, now: Duration) -> bool {
        let can_be_served = self.can_be_served(now);
        if can_be_served {
            self.charge_served_bytes(0, now);
        }
        can_be_served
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
    round_trip: Duration,
    vote_delay: Duration,
}

impl Peers {
    pub(crate) fn new(own_index: ReplicaIndex, committee: &Committee) -> Self {
        Self {
            own_index,
            peers: committee.list_replicas().map(|_| Peer::new()).collect(),
            round_trip: Duration::ZERO,
            vote_delay: Duration::ZERO,
        }
    }

    /// Ignores the messages of `peer` for [`BAN_DURATION`].
    pub(crate) fn ban_peer(&mut self, peer: ReplicaIndex, now: Duration) {
        tracing::warn!(%peer, "ignoring a peer that sent an invalid signature or proof");
        self[peer].banned_until = now + BAN_DURATION;
    }

    /// Measures what [`Self::get_round_trip`] and [`Self::get_vote_delay`] return.
    pub(crate) fn update_delays(&mut self, committee: &Committee, now: Duration) {
        let rank = committee.get_quorum_peer_count();
        self.round_trip = self.select_delay(rank, now, Peer::get_mean_round_trip);
        self.vote_delay = self.select_delay(rank, now, |peer| {
            Some(peer.round_trip? + peer.report.filter(PeerReport::can_vote)?.sync_time)
        });
    }

    /// Returns the round trip to the 2f-th fastest peer.
    pub(crate) fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the 2f-th lowest sum of round trip and sync time among the peers that can vote.
    pub(crate) fn get_vote_delay(&self) -> Duration {
        self.vote_delay
    }

    /// Returns the round trip and the sync time of the f-th slowest follower of `leader`, or else of the quorum
    /// or of this replica, whichever has the highest sum.
    ///
    /// The quorum needs slow followers while fast ones withhold their votes. If `leader` is faulty, fewer than f
    /// followers are, so an honest replica is at least this slow.
    pub(crate) fn find_needed_delays(
        &self,
        leader: ReplicaIndex,
        own_sync_time: Duration,
        committee: &Committee,
        now: Duration,
    ) -> (Duration, Duration) {
        let followers = self.list_live(now).filter(|&(index, _)| index != leader);
        let mut delays = Vec::from_iter(followers.filter_map(|(_, peer)| {
            let (round_trip, report) = (peer.round_trip?, peer.report?);
            let vote_delay = (round_trip + report.sync_time).min(MAX_DELAY);
            report.can_vote().then_some((vote_delay, round_trip))
        }));
        delays.push((own_sync_time + self.round_trip, self.round_trip));
        delays.sort_unstable();
        let follower = delays
            .iter()
            .nth_back(committee.get_fault_limit().max(1) - 1);
        let quorum = (self.vote_delay.max(own_sync_time), self.round_trip);
        let (vote_delay, round_trip) = quorum.max(follower.copied().unwrap_or_default());
        (round_trip, vote_delay.saturating_sub(round_trip))
    }

    /// Returns the time without a message after which a voter is silent.
    pub(crate) fn compute_silence_timeout(&self, own_sync_time: Duration) -> Duration {
        SILENCE_MARGIN + self.vote_delay.max(own_sync_time)
    }

    /// Returns the peers that can vote and are within [`Self::compute_silence_timeout`].
    pub(crate) fn list_voters(
        &self,
        own_sync_time: Duration,
        now: Duration,
    ) -> impl Iterator<Item = (ReplicaIndex, &Peer)> {
        let timeout = self.compute_silence_timeout(own_sync_time);
        self.list_live(now).filter(move |(_, peer)| {
            peer.get_silent_time(now) < timeout
                && peer.report.is_some_and(|report| report.can_vote())
        })
    }

    /// Returns the last report of each live peer that has sent one.
    pub(crate) fn list_reports(&self, now: Duration) -> impl Iterator<Item = PeerReport> {
        self.list_live(now).filter_map(|(_, peer)| peer.report)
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
