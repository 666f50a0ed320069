//! What a session may send: its allowance, or else what the replicas grant on demand.
//!
//! The allowance covers single calls and a steady rate, so only a sudden backlog or a full link of the replicas
//! costs a round trip. It is a window: only an answer or a grant acknowledges a request and frees its bytes, so
//! sessions stop by themselves when a link is too full to deliver the replicas' notices.
//!
//! A demand follows the preceding requests on every connection, so its grant also shows how long those took on
//! the bank's own link, without the time of their commit.

use std::time::Duration;

use heronfield_protocol::credit::{Allowance, Demand, Grant, MAX_GRANT_BYTES, MIN_GRANT_BYTES};
use heronfield_protocol::{ReplicaIndex, ReplicaMask};

use super::grants::{Grants, Release, SilentReplicas};
use super::leaders::LeaderTracker;

/// What a new or idle session may send at once.
pub(super) const MIN_ALLOWANCE_BYTES: usize = 2 << 10;
/// The allowance counts this much more for each request, for its packets, its MACs and its replies.
const REQUEST_COST_BYTES: usize = 512;
/// The allowance includes half of the bytes that were granted or acknowledged in about this time.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// The time that the requests of one grant should take on the bank's own link.
const LINK_PERIOD: Duration = Duration::from_secs(1);
/// Seven copies take about 2 s at 128 kbit/s. It is too long for a direct request.
const MIN_LINK_BYTES: usize = 5 << 10;
/// Bounds the extrapolation from one sample, because a traffic shaper passes a short burst at once.
const MAX_LINK_GAIN: f64 = 16.0;
/// Grants that the network has delayed for longer are not used. What the replicas grant during an outage of the
/// banks' network arrives together. The queue at the start of a burst must stay below it.
const MAX_GRANT_DELAY: Duration = Duration::from_secs(1);

struct PendingDemand {
    demand: Demand,
    sent_at: Duration,
    /// The bytes per replica that were sent just before it.
    preceding_bytes: usize,
    /// The [`CreditTracker::sent_offset`] that its grants acknowledge.
    offset: usize,
    grants: Grants,
    /// The replicas that have granted it, or have since reported their allowance.
    responders: ReplicaMask,
}

/// Returns what a backlog would count against the allowance if each submission took its own request.
pub(super) fn compute_backlog_cost(byte_count: usize, submission_count: usize) -> usize {
    byte_count + submission_count * REQUEST_COST_BYTES
}

/// A sum whose terms decay with [`RATE_PERIOD`].
#[derive(Default)]
struct DecayingSum {
    value: f64,
    updated_at: Duration,
}

impl DecayingSum {
    fn get_value(&self, now: Duration) -> f64 {
        let elapsed = now.saturating_sub(self.updated_at);
        self.value * (-elapsed.div_duration_f64(RATE_PERIOD)).exp()
    }

    fn add_value(&mut self, value: f64, now: Duration) {
        (self.value, self.updated_at) = (self.get_value(now) + value, now);
    }
}

pub(super) struct CreditTracker {
    pending: Option<PendingDemand>,
    demand_count: u32,
    /// Whether the last grant has waited for the replicas' token buckets.
    pub was_delayed: bool,
    /// Whether the last grant was not used because of [`MAX_GRANT_DELAY`]. The next is, so a slower path still carries requests.
    was_stale: bool,
    /// The replicas that have ignored a demand, and have sent no message about credit since.
    timed_out_replicas: ReplicaMask,
    /// Random, from 0 to 1.
    phase: f64,
    /// By replica index.
    allowances: Vec<Allowance>,
    /// The highest that a quorum allows, which f faulty or disconnected replicas can neither lower nor raise.
    allowance: Allowance,
    /// The cost of all requests that were sent without a grant, and of those that are known to have arrived.
    sent_offset: usize,
    acknowledged_offset: usize,
    /// The cost of the requests that were recently sent, and of those that were granted or acknowledged.
    sent_bytes: DecayingSum,
    rate_bytes: DecayingSum,
    /// What a stream of calls that has just started has in flight.
    stream_bytes: DecayingSum,
    sent_at: Option<Duration>,
    /// The bytes of broadcasts that the bank's link is known to carry in [`LINK_PERIOD`].
    link_bytes: usize,
    /// The lowest latency of a demand, without its wait at the replicas.
    round_trip: Option<Duration>,
    /// The cost of the backlog at the last demand, and the time of that demand.
    demanded_backlog: (usize, Duration),
}

impl CreditTracker {
    /// Starts with an empty demand, which measures the round trip.
    pub(super) fn new(replica_count: usize, phase: f64) -> Self {
        let mut tracker = Self {
            pending: None,
            demand_count: 0,
            was_delayed: false,
            was_stale: false,
            timed_out_replicas: ReplicaMask::default(),
            phase,
            allowances: vec![Allowance::default(); replica_count],
            allowance: Allowance::default(),
            sent_offset: 0,
            acknowledged_offset: 0,
            sent_bytes: DecayingSum::default(),
            rate_bytes: DecayingSum::default(),
            stream_bytes: DecayingSum::default(),
            sent_at: None,
            link_bytes: MIN_LINK_BYTES,
            round_trip: None,
            demanded_backlog: Default::default(),
        };
        tracker.start_demand(0, 0, 0, Duration::ZERO);
        tracker
    }

    pub(super) fn set_replica_count(&mut self, replica_count: usize) {
        self.allowances.resize(replica_count, Allowance::default());
    }

    /// Returns the size of the request that may be sent without a demand, as the first of `backlog_bytes`, of
    /// which `min_bytes` cannot be divided.
    ///
    /// Only the replicas' part of the allowance is sized for a burst of all banks. So the rest serves no backlog
    /// that exceeds it.
    pub(super) fn count_allowed_bytes(
        &self,
        min_bytes: usize,
        backlog_bytes: usize,
        commit_time: Duration,
        now: Duration,
    ) -> usize {
        let sent_bytes = self.sent_bytes.get_value(now);
        let rate_bytes = self.rate_bytes.get_value(now).min(sent_bytes);
        let unacknowledged_bytes = (self.sent_offset - self.acknowledged_offset) as f64;
        // These have left the link and wait for their commit. They allow no backlog.
        let committing_bytes = self.stream_bytes.get_value(now)
            + rate_bytes * commit_time.div_duration_f64(RATE_PERIOD);
        let own_bytes = (MIN_ALLOWANCE_BYTES - REQUEST_COST_BYTES) as f64 - backlog_bytes as f64;
        let is_overdue = |pending: &PendingDemand| {
            pending.preceding_bytes > 0 && now >= pending.sent_at + LINK_PERIOD
        };
        match self.allowance {
            Allowance::Burst(byte_count) if !self.pending.as_ref().is_some_and(is_overdue) => {
                // A grant would not make an indivisible request any shorter for the bank's own link.
                let link_bytes = self.link_bytes.max(min_bytes);
                let shared_bytes =
                    link_bytes.min(byte_count as usize) as f64 - unacknowledged_bytes;
                let free_bytes = shared_bytes.max((shared_bytes + committing_bytes).min(0.0));
                if own_bytes + rate_bytes / 2.0 + free_bytes >= 0.0 {
                    usize::MAX
                } else if shared_bytes >= (MIN_LINK_BYTES / 2) as f64 {
                    shared_bytes as usize
                } else {
                    0
                }
            }
            _ if own_bytes >= sent_bytes.max(unacknowledged_bytes) => usize::MAX,
            _ => 0,
        }
    }

    /// Returns the offset that the request's answer acknowledges.
    pub(super) fn record_send(
        &mut self,
        byte_count: usize,
        is_granted: bool,
        now: Duration,
    ) -> usize {
        let cost_bytes = byte_count + REQUEST_COST_BYTES;
        self.sent_at = Some(now);
        self.sent_bytes.add_value(cost_bytes as f64, now);
        match is_granted {
            true => self.rate_bytes.add_value(cost_bytes as f64, now),
            false => self.sent_offset += cost_bytes,
        }
        self.sent_offset
    }

    /// Records that the requests up to `offset` have arrived.
    pub(super) fn acknowledge_requests(&mut self, offset: usize, now: Duration) {
        let cost_bytes = offset.saturating_sub(self.acknowledged_offset);
        self.acknowledged_offset += cost_bytes;
        self.rate_bytes.add_value(cost_bytes as f64, now);
    }

    /// Records the [`compute_backlog_cost`] of the queue at the time of a demand.
    pub(super) fn record_demanded_backlog(&mut self, cost_bytes: usize, now: Duration) {
        self.demanded_backlog = (cost_bytes, now);
    }

    /// Records that a grant has sufficed for the backlog, whose cost had grown to `cost_bytes`.
    ///
    /// The growth shows a stream of calls, which may then have what arrives in `commit_time` in flight. It would
    /// otherwise stop for one grant after another until its rate had been measured.
    pub(super) fn record_granted_backlog(
        &mut self,
        cost_bytes: usize,
        commit_time: Duration,
        now: Duration,
    ) {
        let (demanded_bytes, demanded_at) = self.demanded_backlog;
        let gain = MAX_LINK_GAIN.min(commit_time.div_duration_f64(now - demanded_at));
        if !self.is_congested() {
            let growth_bytes = cost_bytes.saturating_sub(demanded_bytes);
            self.stream_bytes.add_value(growth_bytes as f64 * gain, now);
        }
    }

    /// Returns whether an honest replica's link is full.
    pub(super) fn is_congested(&self) -> bool {
        matches!(self.allowance, Allowance::Congested { .. })
    }

    /// Returns the time that the replicas ask for between two small requests.
    pub(super) fn get_request_interval(&self) -> Duration {
        match self.allowance {
            Allowance::Congested {
                small_requests_per_minute,
            } => Duration::from_secs(60) / small_requests_per_minute.max(1).into(),
            Allowance::Burst(_) => Duration::ZERO,
        }
    }

    /// Returns when the next small request is due, if there is one per `interval`. Each session has its own phase,
    /// so that sessions which have learned of the congestion together do not send together.
    pub(super) fn get_next_slot(&self, interval: Duration) -> Duration {
        let Some(sent_at) = self.sent_at.filter(|_| !interval.is_zero()) else {
            return Duration::ZERO;
        };
        let position = (sent_at.div_duration_f64(interval) + self.phase).fract();
        sent_at + interval.mul_f64(1.0 - position) + Duration::from_micros(1)
    }

    /// Returns whether a demand for more than 0 bytes lacks its grants.
    pub(super) fn is_waiting(&self) -> bool {
        let pending = self.pending.as_ref();
        pending.is_some_and(|pending| pending.demand.max_bytes > 0)
    }

    /// Returns whether the pending demand serves a next request of `min_bytes`. A demand waits in proportion to its own
    /// `min_bytes`, so one for a much larger submission, which has timed out, does not.
    pub(super) fn has_demand_for(&self, min_bytes: usize) -> bool {
        self.is_waiting() && !self.is_waiting_for(2 * min_bytes.max(MIN_GRANT_BYTES))
    }

    /// Returns whether the pending demand asks for a request of at least `min_bytes`.
    pub(super) fn is_waiting_for(&self, min_bytes: usize) -> bool {
        let pending = self.pending.as_ref();
        pending.is_some_and(|pending| pending.demand.min_bytes as usize >= min_bytes)
    }

    /// Returns whether a demand after `sent_bytes` per replica could double the estimate of the link.
    pub(super) fn can_measure_link(&self, sent_bytes: usize) -> bool {
        self.pending.is_none()
            && sent_bytes > MIN_LINK_BYTES / 2
            && estimate_link_bytes(sent_bytes, Duration::ZERO) >= 2 * self.link_bytes
    }

    /// Replaces the pending demand with one for `backlog_bytes`, of which `min_bytes` cannot be divided. It
    /// follows `sent_bytes` per replica.
    pub(super) fn start_demand(
        &mut self,
        min_bytes: usize,
        backlog_bytes: usize,
        sent_bytes: usize,
        now: Duration,
    ) -> Demand {
        let (preceding_bytes, sent_at) = match self.pending.take() {
            Some(pending) if pending.preceding_bytes > 0 => {
                (pending.preceding_bytes + sent_bytes, pending.sent_at)
            }
            _ => (sent_bytes, now),
        };
        let max_link_bytes = estimate_link_bytes(preceding_bytes, Duration::ZERO);
        // A backlog of several submissions may grow while the demand waits. The replicas pay for a grant
        // whether or not it is used, so a single submission asks for no more than its size.
        let expected_bytes = 2 * backlog_bytes - min_bytes;
        self.demand_count = self.demand_count.wrapping_add(1);
        let demand = Demand {
            number: self.demand_count,
            min_bytes: min_bytes as u32,
            max_bytes: expected_bytes.min(self.link_bytes.max(max_link_bytes).max(min_bytes))
                as u32,
        };
        self.pending = Some(PendingDemand {
            demand,
            sent_at,
            preceding_bytes,
            offset: self.sent_offset,
            grants: Grants::default(),
            responders: ReplicaMask::default(),
        });
        demand
    }

    /// Returns the first frame for a new connection. A replica reports its allowance only after a demand.
    pub(super) fn record_connection(&mut self, replica: ReplicaIndex, now: Duration) -> Demand {
        self.timed_out_replicas.remove_replica(replica);
        self.pending
            .as_mut()
            .map_or_else(Demand::default, |pending| {
                if self.round_trip.is_none() && pending.preceding_bytes == 0 {
                    pending.sent_at = now;
                }
                pending.demand
            })
    }

    pub(super) fn record_allowance(
        &mut self,
        replica: ReplicaIndex,
        allowance: Allowance,
        leaders: &LeaderTracker,
    ) {
        self.allowances[usize::from(replica)] = allowance;
        let replicas = leaders.get_connected().list_replicas();
        let mut allowances =
            Vec::from_iter(replicas.map(|replica| self.allowances[usize::from(replica)]));
        allowances.sort_unstable();
        let fault_limit = leaders.get_committee().get_fault_limit();
        let index = (allowances.len()).saturating_sub(leaders.get_committee().get_quorum_size());
        self.allowance = allowances.get(index).copied().unwrap_or_default();
        // Among fewer replicas, that one may be faulty and above every honest one.
        if allowances.len() <= 2 * fault_limit {
            self.allowance = self.allowance.min(Allowance::default());
        }
    }

    /// Records that `replica` has shown that it reads the session's demands.
    pub(super) fn record_response(&mut self, replica: ReplicaIndex) {
        self.timed_out_replicas.remove_replica(replica);
        if let Some(pending) = &mut self.pending {
            pending.responders.insert_replica(replica);
        }
    }

    pub(super) fn record_grant(&mut self, replica: ReplicaIndex, grant: Grant, now: Duration) {
        self.timed_out_replicas.remove_replica(replica);
        if let Some(pending) = &mut self.pending
            && pending.demand.number == grant.demand_number
        {
            pending.responders.insert_replica(replica);
            pending.grants.record_grant(replica, grant, now);
        }
    }

    /// Returns what the grants of the pending demand allow, and when.
    pub(super) fn find_release(&self, leaders: &LeaderTracker) -> Option<Release> {
        let pending = self.pending.as_ref()?;
        // A congested replica does not repeat its report, and may have paused the bank.
        let is_idle = |&replica: &ReplicaIndex| {
            matches!(self.allowances[usize::from(replica)], Allowance::Burst(_))
        };
        let candidates = (leaders.get_connected() - pending.responders).list_replicas();
        let replicas: ReplicaMask = candidates.filter(is_idle).collect();
        let silent = SilentReplicas {
            replicas,
            have_timed_out: (replicas - self.timed_out_replicas).is_empty(),
        };
        (pending.grants).find_release(pending.demand, leaders, silent, self.phase)
    }

    /// Returns the bytes that may be sent now, once the pending demand has its grants.
    pub(super) fn take_grant(&mut self, leaders: &LeaderTracker, now: Duration) -> Option<usize> {
        let Release {
            due_at,
            byte_count,
            timed_out_replicas,
        } = self.find_release(leaders)?;
        let pending = self.pending.take_if(|_| due_at <= now)?;
        if !timed_out_replicas.is_empty() {
            self.timed_out_replicas = timed_out_replicas;
        }
        let (answered_at, wait) = pending.grants.find_answer_time(leaders)?;
        self.was_delayed = !wait.is_zero();
        let link_share = pending.preceding_bytes as f64 / self.link_bytes as f64;
        let max_latency = LINK_PERIOD.mul_f64(2.0 * link_share) + MAX_GRANT_DELAY;
        let is_late =
            |round_trip| (pending.grants).are_late(pending.sent_at + round_trip + max_latency);
        self.was_stale = !self.was_stale && self.round_trip.is_some_and(is_late);
        let latency = answered_at.saturating_sub(pending.sent_at + wait);
        let link_time = latency.saturating_sub(self.round_trip.unwrap_or_default());
        self.round_trip = Some(self.round_trip.unwrap_or(latency).min(latency));
        let link_bytes = estimate_link_bytes(pending.preceding_bytes, link_time);
        if link_bytes > self.link_bytes || link_time > LINK_PERIOD && pending.preceding_bytes > 0 {
            self.link_bytes = link_bytes;
        }
        self.acknowledge_requests(pending.offset, now);
        (pending.demand.max_bytes > 0 && !self.was_stale).then_some(byte_count.min(self.link_bytes))
    }

    /// Records that a batch has reached its deadline, perhaps in the bank's own link.
    pub(super) fn record_timeout(&mut self) {
        (self.link_bytes, self.acknowledged_offset) = (MIN_LINK_BYTES, self.sent_offset);
        (self.sent_bytes, self.rate_bytes, self.stream_bytes) = Default::default();
    }

    pub(super) fn get_link_bytes(&self) -> usize {
        self.link_bytes
    }

    /// Returns the round trip to the replicas, or zero before the first grant.
    pub(super) fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }
}

/// Returns what a link carries in [`LINK_PERIOD`] if `byte_count` bytes took `link_time`.
fn estimate_link_bytes(byte_count: usize, link_time: Duration) -> usize {
    let gain = MAX_LINK_GAIN.min(LINK_PERIOD.div_duration_f64(link_time));
    ((byte_count as f64 * gain) as usize).clamp(MIN_LINK_BYTES, MAX_GRANT_BYTES)
}
