//! What a session may send: its allowance, or else the credit that the replicas grant on demand.
//!
//! A demand follows the requests of the previous grant on every connection, so its answer also shows
//! how long those took on the bank's own link. The session asks for no more than that link carries
//! in [`LINK_PERIOD`].

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::bank_message::{Credit, Demand, MAX_CREDIT_BYTES};
use heronfield_protocol::{Now, ReplicaIndex};

use super::leaders::LeaderTracker;

/// What a new or idle session may have in flight without credit.
const MIN_ALLOWANCE_BYTES: usize = 2 << 10;
/// The allowance counts this much more for each request, for its packets, its replies and its block.
pub(super) const REQUEST_COST_BYTES: usize = 512;
/// Without congestion, the allowance also has the bytes that were answered within this time.
const ALLOWANCE_PERIOD: Duration = Duration::from_millis(500);
/// During congestion, only a session that has sent nothing for this long has an allowance.
const IDLE_DURATION: Duration = Duration::from_secs(1);
const LINK_PERIOD: Duration = Duration::from_secs(1);
/// Seven copies take under 2 s at 128 kbit/s.
const INITIAL_LINK_BYTES: usize = 4 << 10;
/// Bounds the extrapolation from one sample, because a traffic shaper passes a short burst at once.
const MAX_LINK_GAIN: f64 = 8.0;

struct PendingDemand {
    demand: Demand,
    sent_at: Duration,
    /// The bytes that were sent just before it.
    preceding_bytes: usize,
    answers: Vec<(ReplicaIndex, Credit)>,
}

pub(super) struct CreditTracker {
    pending: Option<PendingDemand>,
    demand_count: u32,
    /// Whether an honest replica reported congestion in the last grant.
    is_congested: bool,
    /// The bytes of broadcasts that the bank's link carries in [`LINK_PERIOD`].
    link_bytes: usize,
    /// The time and size of each request that was answered within [`ALLOWANCE_PERIOD`].
    recent_answers: VecDeque<(Duration, usize)>,
    recent_bytes: usize,
    last_sent_at: Duration,
}

impl CreditTracker {
    pub(super) fn new() -> Self {
        Self {
            pending: None,
            demand_count: 0,
            is_congested: false,
            link_bytes: INITIAL_LINK_BYTES,
            recent_answers: VecDeque::new(),
            recent_bytes: 0,
            last_sent_at: Duration::ZERO,
        }
    }

    /// Returns whether a request of `request_bytes`, the first of `backlog_bytes`, needs no credit.
    /// A backlog cannot use the minimum, which all banks together could not be granted at once.
    pub(super) fn is_within_allowance(
        &self,
        in_flight_bytes: usize,
        request_bytes: usize,
        backlog_bytes: usize,
        now: Duration,
    ) -> bool {
        let is_overdue = |pending: &PendingDemand| now >= pending.sent_at + ALLOWANCE_PERIOD;
        if self.is_congested || self.pending.as_ref().is_some_and(is_overdue) {
            return now >= self.last_sent_at + IDLE_DURATION
                && in_flight_bytes + backlog_bytes <= MIN_ALLOWANCE_BYTES;
        }
        in_flight_bytes + request_bytes <= self.recent_bytes
            || in_flight_bytes + backlog_bytes <= self.recent_bytes + MIN_ALLOWANCE_BYTES
    }

    /// Returns the demand that too few replicas have answered.
    pub(super) fn get_pending_demand(&self) -> Option<Demand> {
        self.pending.as_ref().map(|pending| pending.demand)
    }

    pub(super) fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub(super) fn is_waiting(&self) -> bool {
        self.get_pending_demand()
            .is_some_and(|demand| demand.max_bytes > 0)
    }

    /// Replaces the pending demand with one for `backlog_bytes`, of which `min_bytes` cannot be divided.
    pub(super) fn start_demand(
        &mut self,
        min_bytes: usize,
        backlog_bytes: usize,
        preceding_bytes: usize,
        now: Now,
    ) -> Demand {
        self.demand_count = self.demand_count.wrapping_add(1);
        // The backlog may grow while the demand waits.
        let expected_bytes = match backlog_bytes {
            0 => 0,
            _ => 2 * backlog_bytes + MIN_ALLOWANCE_BYTES,
        };
        let demand = Demand {
            number: self.demand_count,
            demanded_at: now.wall,
            min_bytes: min_bytes as u32,
            max_bytes: expected_bytes.min(self.estimate_link_bytes(preceding_bytes, Duration::ZERO))
                as u32,
        };
        self.pending = Some(PendingDemand {
            demand,
            sent_at: now.monotonic,
            preceding_bytes,
            answers: Vec::new(),
        });
        demand
    }

    pub(super) fn record_credit(&mut self, replica: ReplicaIndex, credit: Credit) {
        if let Some(pending) = &mut self.pending
            && pending.demand.number == credit.demand_number
            && pending.answers.iter().all(|answer| answer.0 != replica)
        {
            pending.answers.push((replica, credit));
        }
    }

    /// Returns the bytes that may be sent now, once all but f of the connected replicas have granted
    /// them. Faulty replicas can thus neither withhold nor enlarge a grant.
    pub(super) fn take_grant(&mut self, leaders: &LeaderTracker, now: Duration) -> Option<usize> {
        let fault_limit = leaders.get_committee().get_fault_limit();
        let connected_count = leaders.get_connected().count_replicas();
        let required_count = connected_count
            .saturating_sub(fault_limit)
            .max(fault_limit + 1);
        let mut pending = self
            .pending
            .take_if(|pending| pending.answers.len() >= required_count)?;
        let answers = &mut pending.answers;
        self.is_congested = answers
            .iter()
            .filter(|answer| answer.1.is_congested)
            .count()
            > fault_limit;
        let link_bytes = self.estimate_link_bytes(pending.preceding_bytes, now - pending.sent_at);
        // The wait in a replica's queue says nothing about the bank's link.
        if link_bytes > self.link_bytes || !self.is_congested && pending.preceding_bytes > 0 {
            self.link_bytes = link_bytes;
        }
        answers.sort_unstable_by_key(|answer| answer.1.byte_count);
        let granted_bytes = answers[answers.len() - 1 - fault_limit].1.byte_count as usize;
        (pending.demand.max_bytes > 0).then_some(granted_bytes.min(self.link_bytes))
    }

    /// Returns `link_bytes` given that `byte_count` bytes took `duration`. Only a slow sample lowers it.
    fn estimate_link_bytes(&self, byte_count: usize, duration: Duration) -> usize {
        let gain = LINK_PERIOD.div_duration_f64(duration).min(MAX_LINK_GAIN);
        let min_bytes = if gain < 1.0 { 1 } else { self.link_bytes };
        ((byte_count as f64 * gain) as usize).clamp(min_bytes, MAX_CREDIT_BYTES)
    }

    pub(super) fn get_link_bytes(&self) -> usize {
        self.link_bytes
    }

    pub(super) fn record_send(&mut self, now: Duration) {
        self.last_sent_at = now;
    }

    pub(super) fn record_answer(&mut self, byte_count: usize, now: Duration) {
        let byte_count = byte_count + REQUEST_COST_BYTES;
        self.recent_answers.push_back((now, byte_count));
        self.recent_bytes += byte_count;
    }

    /// The `latency` of a broadcast includes its commit, so it gives only a lower bound.
    pub(super) fn record_broadcast(&mut self, byte_count: usize, latency: Duration) {
        self.link_bytes = self
            .link_bytes
            .max(self.estimate_link_bytes(byte_count, latency));
    }

    pub(super) fn record_timeout(&mut self) {
        self.link_bytes = self.link_bytes.min(INITIAL_LINK_BYTES);
    }

    pub(super) fn expire_answers(&mut self, now: Duration) {
        let is_old = |answer: &mut (Duration, usize)| answer.0 + ALLOWANCE_PERIOD <= now;
        while let Some((_, byte_count)) = self.recent_answers.pop_front_if(is_old) {
            self.recent_bytes -= byte_count;
        }
    }
}
