//! Chooses the path of a request, and names its repliers.
//!
//! Messages dominate the cost of a small request, so it goes to the leader alone and names the replicas that
//! answered the last broadcast first. Broadcasts continue at a low rate: they find the fastest replicas, and
//! measure a latency that the leader cannot stretch unnoticed, from which the retry timeout derives.
//!
//! A session that the leader redirects sends copies to all replicas instead. If that is slow too, or if the leader
//! delays the session, a follower relays its requests.

use std::time::Duration;

use heronfield_protocol::request::MAX_DIRECT_PAYLOAD_BYTES;
use heronfield_protocol::{Delivery, ReplicaIndex, ReplicaMask, Route};

use super::leaders::LeaderTracker;
use super::retry_timer::MAX_PAUSE;

/// One in this many requests is broadcast although the direct route works.
const PROBE_REQUEST_COUNT: u64 = 256;
/// A path is avoided for between one and two times this long, so that sessions do not return together.
const AVOID_DURATION: Duration = Duration::from_secs(30);
/// With more replicas, the copies of a large bank would exceed a link of 1 Gbit/s.
const MAX_COPY_COUNT: usize = 13;
/// How long direct requests name 2f+1 repliers after some have withheld or delayed their replies.
const FULL_QUORUM_DURATION: Duration = Duration::from_secs(600);

/// Who gets a request from the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Receiver {
    /// The replica that proposes next, whichever that becomes.
    Leader,
    Follower(ReplicaIndex),
    All,
}

/// Who gets a request, and who replies to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Path {
    pub(super) receiver: Receiver,
    pub(super) route: Route,
}

impl Path {
    pub(crate) const BROADCAST: Self = Self {
        receiver: Receiver::All,
        route: Route::BROADCAST,
    };

    /// Returns what `latency` would be without the further message delay of a follower's relay.
    pub(super) fn normalize_latency(self, latency: Duration) -> Duration {
        match self.receiver {
            Receiver::Follower(_) => latency * 4 / 5,
            Receiver::Leader | Receiver::All => latency,
        }
    }

    pub(super) fn get_delivery(self, leaders: &LeaderTracker) -> Delivery {
        match self.receiver {
            Receiver::Leader => leaders
                .get_leader()
                .map_or(Delivery::Unnamed, Delivery::Relayed),
            Receiver::Follower(follower) => Delivery::Relayed(follower),
            Receiver::All => Delivery::Copied,
        }
    }
}

/// The round trips in a row that have had one symptom. A stall causes one, because requests that overlap count once.
#[derive(Debug, Default)]
struct Streak {
    count: u32,
    counted_at: Duration,
}

impl Streak {
    /// Returns the new count if the request of `signed_at` raises it.
    fn record_answer(
        &mut self,
        has_symptom: bool,
        signed_at: Duration,
        now: Duration,
    ) -> Option<u32> {
        if signed_at < self.counted_at {
            return None;
        }
        if !has_symptom {
            self.count = 0;
            return None;
        }
        (self.count, self.counted_at) = (self.count + 1, now);
        Some(self.count)
    }
}

#[derive(Debug)]
pub(super) struct Router {
    /// `None` after a failure, until a broadcast is answered.
    repliers: Option<ReplicaMask>,
    full_quorum_until: Duration,
    /// Whether the next request is a broadcast, whatever `rotation` is.
    is_probe_due: bool,
    /// Counts requests from a random start, which spreads all sessions' broadcasts, spare repliers and relayers.
    rotation: u64,
    avoid_duration: Duration,
    /// The follower that relays for this session, while it needs one.
    follower: Option<ReplicaIndex>,
    /// Until when the leader, or else that follower, has no relay budget for this session.
    leader_redirect_until: Duration,
    follower_redirect_until: Duration,
    /// Until when requests to this leader, or else copies to all, count as slow.
    leader_slow_until: Duration,
    copies_slow_until: Duration,
    /// The relayed requests that were slow, and the same for copies.
    slow_streak: Streak,
    copy_streak: Streak,
    /// The requests that have reached the leader only as overdue ones.
    forwarded_streak: Streak,
}

impl Router {
    /// `jitter` is random, from 0 to 1.
    pub(super) fn new(rotation: u64, jitter: f64) -> Self {
        Self {
            repliers: None,
            full_quorum_until: Duration::ZERO,
            is_probe_due: false,
            rotation,
            avoid_duration: AVOID_DURATION.mul_f64(1.0 + jitter),
            follower: None,
            leader_redirect_until: Duration::ZERO,
            follower_redirect_until: Duration::ZERO,
            leader_slow_until: Duration::ZERO,
            copies_slow_until: Duration::ZERO,
            slow_streak: Streak::default(),
            copy_streak: Streak::default(),
            forwarded_streak: Streak::default(),
        }
    }

    /// Records that `repliers` were the first f+1 to answer a broadcast. One more joins them, so that a pause
    /// of any one does not delay the bank.
    pub(super) fn record_broadcast(
        &mut self,
        repliers: ReplicaMask,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        let spare_count = match now < self.full_quorum_until {
            true => leaders.get_committee().get_fault_limit(),
            false => 1,
        };
        let add_spare = |repliers, _| self.add_spare_replier(repliers, leaders);
        self.repliers = Some((0..spare_count).fold(repliers, add_spare));
    }

    /// Records whether a request that was sent to `receiver` at `signed_at` `was_slow`. After a slow relay,
    /// a broadcast shows whether all paths are slow.
    pub(super) fn record_latency(
        &mut self,
        receiver: Receiver,
        was_slow: bool,
        signed_at: Duration,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        if receiver == Receiver::All {
            // The bank's own link may be too slow for the copies that a redirect has caused.
            let was_slow = was_slow && now < self.leader_redirect_until;
            if self.copy_streak.record_answer(was_slow, signed_at, now) >= Some(2) {
                self.copies_slow_until = now + self.avoid_duration;
            }
            return;
        }
        match self.slow_streak.record_answer(was_slow, signed_at, now) {
            Some(1 | 2) => self.forget_route(),
            Some(3..) => self.avoid_relayer(receiver, leaders, now),
            _ => {}
        }
    }

    /// Records whether f+1 followers have had to forward a request for `receiver`, which they got at `sent_at`.
    pub(super) fn record_forwarding(
        &mut self,
        receiver: Receiver,
        was_forwarded: bool,
        sent_at: Duration,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        // A late answer may be from before the last change of the path, and a broadcast says nothing about a follower.
        let is_current = match receiver {
            Receiver::Follower(follower) => self.follower == Some(follower),
            Receiver::Leader | Receiver::All => {
                self.follower.is_none() && now >= self.leader_slow_until
            }
        };
        if is_current
            && self
                .forwarded_streak
                .record_answer(was_forwarded, sent_at, now)
                >= Some(2)
        {
            self.avoid_relayer(receiver, leaders, now);
        }
    }

    /// Returns whether the last answer has shown that requests do not reach the leader.
    pub(super) fn is_path_broken(&self) -> bool {
        self.forwarded_streak.count > 0
    }

    /// The streaks continue, so one more symptom ends the use of the next follower.
    fn avoid_relayer(&mut self, receiver: Receiver, leaders: &LeaderTracker, now: Duration) {
        match receiver {
            Receiver::Leader | Receiver::All => self.leader_slow_until = now + self.avoid_duration,
            Receiver::Follower(follower) => {
                let mut others = list_followers(leaders);
                others.remove_replica(follower);
                self.follower = self.choose_replica(others);
            }
        }
        (
            self.slow_streak.counted_at,
            self.forwarded_streak.counted_at,
        ) = (now, now);
    }

    /// Records a redirect. That of a replica which relays nothing for this session changes nothing.
    pub(super) fn record_redirect(
        &mut self,
        sender: ReplicaIndex,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        if leaders.get_leader() == Some(sender) {
            self.bypass_leader(now);
        } else if self.follower == Some(sender) {
            self.follower_redirect_until = now + self.avoid_duration;
            self.avoid_relayer(Receiver::Follower(sender), leaders, now);
        }
    }

    /// Sends copies for a while, or uses a follower if those are slow.
    pub(super) fn bypass_leader(&mut self, now: Duration) {
        self.leader_redirect_until = now + self.avoid_duration;
    }

    /// Forgets the delays of the previous leader. A redirect stands, because the load is the same.
    pub(super) fn record_leader_change(&mut self) {
        self.leader_slow_until = Duration::ZERO;
        (self.slow_streak, self.forwarded_streak) = Default::default();
    }

    /// Records that a direct request got some replies, but no quorum. Faulty replicas can be the first to
    /// answer every broadcast, so only 2f+1 repliers are certain to include f+1 honest ones.
    pub(super) fn record_withheld_replies(&mut self, now: Duration) {
        self.full_quorum_until = now + FULL_QUORUM_DURATION;
        self.forget_route();
    }

    /// Records that a direct request waited `delay` for its last replier alone. Faulty repliers could
    /// otherwise hold every request until just before its retry timeout.
    ///
    /// The repliers have answered, so they stay, and only the next request looks for faster ones. Saturated
    /// replicas are late for all sessions at once, and broadcasts from all would multiply their load.
    pub(super) fn record_reply_delay(
        &mut self,
        delay: Duration,
        leaders: &LeaderTracker,
        now: Duration,
    ) {
        if delay > MAX_PAUSE && now >= self.full_quorum_until {
            self.full_quorum_until = now + FULL_QUORUM_DURATION;
            self.is_probe_due = true;
            let quorum_size = leaders.get_committee().get_quorum_size();
            self.repliers = self.repliers.map(|repliers| {
                let add_spare = |repliers, _| self.add_spare_replier(repliers, leaders);
                (repliers.count_replicas()..quorum_size).fold(repliers, add_spare)
            });
        }
    }

    /// Returns whether withheld or late replies were recorded at `time` or later.
    pub(super) fn has_late_replies_since(&self, time: Duration) -> bool {
        self.full_quorum_until >= time + FULL_QUORUM_DURATION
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
        if let Some(spare) = self.choose_replica(list_followers(leaders) - repliers) {
            repliers.insert_replica(spare);
        }
        repliers
    }

    fn choose_replica(&self, replicas: ReplicaMask) -> Option<ReplicaIndex> {
        let index = self
            .rotation
            .checked_rem(replicas.count_replicas() as u64)?;
        replicas.list_replicas().nth(index as usize)
    }

    /// Forgets what is known of the replicas of the previous epoch.
    pub(super) fn forget_replicas(&mut self) {
        *self = Self {
            avoid_duration: self.avoid_duration,
            ..Self::new(self.rotation, 0.0)
        };
    }

    /// Returns to broadcasts until one is answered.
    pub(super) fn forget_route(&mut self) {
        self.repliers = None;
    }

    /// Returns the path of the next request of a session that has `backlog_bytes` to send. A backlog in many
    /// small requests would fill the leader's uplink just as one large request would.
    pub(super) fn choose_path(
        &mut self,
        backlog_bytes: usize,
        leaders: &LeaderTracker,
        now: Duration,
    ) -> Path {
        self.rotation = self.rotation.wrapping_add(1);
        let is_probe_due = std::mem::take(&mut self.is_probe_due);
        let Some(repliers) = self.repliers.filter(|_| !is_probe_due) else {
            return Path::BROADCAST;
        };
        let receiver = self.choose_receiver(repliers, leaders, now);
        let is_broadcast_due = backlog_bytes > MAX_DIRECT_PAYLOAD_BYTES
            || self.rotation.is_multiple_of(PROBE_REQUEST_COUNT);
        let authenticator_count = match receiver {
            Receiver::Leader | Receiver::All if is_broadcast_due => return Path::BROADCAST,
            Receiver::All => 0,
            _ => leaders.get_committee().get_replica_count(),
        };
        let route = Route::build_direct(repliers.list_replicas(), authenticator_count);
        match route.is_direct() {
            true => Path { receiver, route },
            false => Path::BROADCAST,
        }
    }

    /// A copy is as fast as the leader's relay, but it too needs a leader that reads from this session.
    fn choose_receiver(
        &mut self,
        repliers: ReplicaMask,
        leaders: &LeaderTracker,
        now: Duration,
    ) -> Receiver {
        if now >= self.leader_slow_until && !leaders.is_successor_overdue(now) {
            if now >= self.leader_redirect_until {
                self.follower = None;
                return Receiver::Leader;
            }
            let prefers_copies = leaders.get_committee().get_replica_count() <= MAX_COPY_COUNT
                || now < self.follower_redirect_until;
            if prefers_copies && now >= self.copies_slow_until {
                self.follower = None;
                return Receiver::All;
            }
        }
        let followers = list_followers(leaders);
        self.follower = self
            .follower
            .filter(|&follower| followers.contains_replica(follower))
            .or_else(|| self.choose_replica(followers - (followers - repliers)));
        self.follower.map_or(Receiver::All, Receiver::Follower)
    }
}

/// Returns the connected replicas except the leader.
fn list_followers(leaders: &LeaderTracker) -> ReplicaMask {
    leaders.get_connected() - leaders.get_leader().into_iter().collect()
}
