//! Chooses between a direct request and a broadcast, and names the repliers of a direct one.
//!
//! Messages dominate the cost of a small request, so it goes to the leader alone and names the
//! replicas that answered the last broadcast first. Broadcasts continue at a low rate: they find the
//! fastest replicas, let followers judge the leader, and measure a latency that the leader cannot
//! stretch unnoticed, from which the retry timeout derives.

use std::time::Duration;

use heronfield_protocol::request::MAX_DIRECT_PAYLOAD_BYTES;
use heronfield_protocol::{ReplicaIndex, ReplicaMask, Route};

use super::leaders::LeaderTracker;
use super::pacer::SAMPLE_WEIGHT;
use super::retry_timer::MAX_PAUSE;

/// One in this many requests is broadcast although the direct route works.
const PROBE_REQUEST_COUNT: u64 = 256;
/// How long direct requests name 2f+1 repliers after some have withheld or delayed their replies.
const FULL_QUORUM_DURATION: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct Router {
    /// `None` after a failure, until a broadcast is answered.
    repliers: Option<ReplicaMask>,
    full_quorum_until: Duration,
    /// Counts requests from a random start, which spreads all sessions' broadcasts and spare repliers.
    rotation: u64,
    /// That of the last direct request, smoothed with that of each broadcast since.
    direct_latency: Duration,
}

impl Router {
    pub(super) fn new(rotation: u64) -> Self {
        Self {
            repliers: None,
            full_quorum_until: Duration::ZERO,
            rotation,
            direct_latency: Duration::ZERO,
        }
    }

    /// Records that `repliers` were the first f+1 to answer a broadcast. One more joins them, so that a pause
    /// of any one does not delay the bank.
    ///
    /// Broadcasts continue while direct requests were slower: the leader's uplink may be full. If both are
    /// slow, the cause may be the bank's own link, which direct requests relieve.
    pub(super) fn record_broadcast(
        &mut self,
        repliers: ReplicaMask,
        latency: Duration,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        self.direct_latency =
            self.direct_latency.mul_f64(1.0 - SAMPLE_WEIGHT) + latency.mul_f64(SAMPLE_WEIGHT);
        if self.direct_latency > latency + MAX_PAUSE {
            self.forget_route();
        } else if leaders.get_leader() == Some(leaders.get_confirmed_leader()) {
            let spare_count = match now < self.full_quorum_until {
                true => leaders.get_committee().get_fault_limit(),
                false => 1,
            };
            let add_spare = |repliers, _| self.add_spare_replier(repliers, leaders);
            self.repliers = Some((0..spare_count).fold(repliers, add_spare));
        }
    }

    /// Records that a direct request got some replies, but no quorum. Faulty replicas can be the first to
    /// answer every broadcast, so only 2f+1 repliers are certain to include f+1 honest ones.
    pub(super) fn record_withheld_replies(&mut self, now: Duration) {
        self.full_quorum_until = now + FULL_QUORUM_DURATION;
        self.forget_route();
    }

    /// Records that a direct request waited `delay` for its last replier alone. Faulty repliers could
    /// otherwise hold every request until just before its retry timeout.
    pub(super) fn record_reply_delay(&mut self, delay: Duration, now: Duration) {
        if delay > MAX_PAUSE && now >= self.full_quorum_until {
            self.record_withheld_replies(now);
        }
    }

    /// Names another replier instead of `replica`. Returning to broadcasts would triple the messages of
    /// all banks at the moment of a failure.
    pub(super) fn replace_replier(&mut self, replica: ReplicaIndex, leaders: &LeaderTracker) {
        if leaders.get_connected().count_replicas() < leaders.get_committee().get_quorum_size() {
            self.forget_route();
        } else if let Some(repliers) = self.repliers.filter(|set| set.contains_replica(replica)) {
            let mut repliers = self.add_spare_replier(repliers, leaders);
            repliers.remove_replica(replica);
            let has_quorum = leaders
                .get_committee()
                .is_weak_quorum(repliers.count_replicas());
            self.repliers = has_quorum.then_some(repliers);
        }
    }

    /// Adds a connected follower to `repliers`, if there is another.
    fn add_spare_replier(&self, mut repliers: ReplicaMask, leaders: &LeaderTracker) -> ReplicaMask {
        let others =
            leaders.get_connected() - repliers - leaders.get_leader().into_iter().collect();
        if let Some(index) = self.rotation.checked_rem(others.count_replicas() as u64)
            && let Some(spare) = others.list_replicas().nth(index as usize)
        {
            repliers.insert_replica(spare);
        }
        repliers
    }

    pub(super) fn record_direct_latency(&mut self, latency: Duration) {
        self.direct_latency = latency;
    }

    /// Returns to broadcasts until one is answered.
    pub(super) fn forget_route(&mut self) {
        self.repliers = None;
    }

    /// Returns the route of the next request of a session that has `backlog_bytes` to send. A backlog in many
    /// small requests would fill the leader's uplink just as one large request would.
    pub(super) fn choose_route(&mut self, backlog_bytes: usize, replica_count: usize) -> Route {
        self.rotation = self.rotation.wrapping_add(1);
        let is_allowed = backlog_bytes <= MAX_DIRECT_PAYLOAD_BYTES
            && !self.rotation.is_multiple_of(PROBE_REQUEST_COUNT);
        self.repliers
            .filter(|_| is_allowed)
            .map(|repliers| Route::build_direct(repliers.list_replicas(), replica_count))
            .filter(|route| route.is_direct())
            .unwrap_or(Route::BROADCAST)
    }
}
