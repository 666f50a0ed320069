//! Detects a leader that censors requests or is steadily slow.
//!
//! Both are judged only on requests that this follower has forwarded. A bank can withhold a request
//! from the leader, but it cannot delay a forwarded one, and an honest leader orders those first. So
//! neither a lying bank nor a long backlog makes an honest leader look faulty.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::{Digest, Request, Timestamp};

use crate::request_pool::{RequestState, compute_weight};

/// A request is forwarded after waiting this long plus a round trip.
const FORWARD_DELAY: Duration = Duration::from_millis(60);
/// No request is forwarded while this weight of forwards awaits its commit.
const MAX_FORWARDED_WEIGHT: usize = 256 << 10;
/// A forwarded request must be proposed within this time plus two round trips.
const CENSORSHIP_TIMEOUT: Duration = Duration::from_millis(800);
/// It must commit within this time plus three round trips, however full the blocks are: a leader can
/// fill blocks itself, and can name a request in a block that never commits.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(1600);
/// The block time since the stable checkpoint from which a throttled leader is not to blame.
const OVERDUE_CHECKPOINT_AGE: Duration = Duration::from_secs(1);
/// A forward is slow if it takes this much longer than two round trips.
const SLOW_MARGIN: Duration = Duration::from_millis(100);
/// A leader is slow if most forwards in a period of this length are.
const SLOW_PERIOD: Duration = Duration::from_secs(1);
const MIN_SLOW_COUNT: u32 = 3;
/// A request this close to its expiry may be dropped by an honest leader.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);

/// How the leader fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaderFault {
    Censoring,
    Slow,
}

#[derive(Debug)]
struct Forward {
    digest: Digest,
    weight: usize,
    expires_at: Timestamp,
    sent_at: Duration,
    /// [`LeaderMonitor::committed_bytes`] at that time.
    committed_bytes: usize,
}

#[derive(Debug)]
struct SlowPeriod {
    started_at: Duration,
    slow_count: u32,
    fast_count: u32,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct LeaderMonitor {
    forwards: VecDeque<Forward>,
    /// The number of leading forwards that a block names.
    proposed_count: usize,
    forwarded_weight: usize,
    /// When the last block committed that could have held any further request.
    last_spare_room_at: Duration,
    /// When checkpoints last lagged so far that the leader could order no request.
    last_throttled_at: Duration,
    /// When that was last so with a checkpoint overdue.
    last_stalled_at: Duration,
    committed_bytes: usize,
    slow_period: Option<SlowPeriod>,
}

impl LeaderMonitor {
    pub(crate) fn get_forward_delay(round_trip: Duration) -> Duration {
        FORWARD_DELAY + round_trip
    }

    pub(crate) fn get_forward_capacity(&self) -> usize {
        MAX_FORWARDED_WEIGHT.saturating_sub(self.forwarded_weight)
    }

    pub(crate) fn record_forward(&mut self, request: &Request, now: Duration) {
        let weight = compute_weight(request);
        self.forwarded_weight += weight;
        self.forwards.push_back(Forward {
            digest: request.get_digest(),
            weight,
            expires_at: request.get_header().expires_at,
            sent_at: now,
            committed_bytes: self.committed_bytes,
        });
    }

    pub(crate) fn record_commit(&mut self, has_spare_room: bool, byte_count: usize, now: Duration) {
        self.committed_bytes += byte_count;
        if has_spare_room {
            self.last_spare_room_at = now;
        }
    }

    /// Restarts the censorship timeout of every forward. A leader can throttle itself with large
    /// blocks, so the commit timeout restarts only if the stable checkpoint is also old.
    pub(crate) fn record_throttling(&mut self, checkpoint_age: Duration, now: Duration) {
        self.last_throttled_at = now;
        if checkpoint_age >= OVERDUE_CHECKPOINT_AGE {
            self.last_stalled_at = now;
        }
    }

    /// Retires the forwards that have committed, and returns the leader's fault, if any.
    /// An honest leader commits at most `pipeline_bytes` ahead of a forward.
    pub(crate) fn find_fault(
        &mut self,
        get_state: impl Fn(&Digest) -> RequestState,
        block_time: Timestamp,
        pipeline_bytes: usize,
        round_trip: Duration,
        now: Duration,
    ) -> Option<LeaderFault> {
        let min_expires_at = block_time.saturating_add(EXPIRY_MARGIN);
        let get_state = |forward: &Forward| match forward.expires_at < min_expires_at {
            true => RequestState::Removed,
            false => get_state(&forward.digest),
        };
        while let Some(forward) = self.forwards.get(self.proposed_count)
            && get_state(forward) != RequestState::Waiting
        {
            self.proposed_count += 1;
            // Full blocks excuse a delay only if all were full: a slow leader creates some itself.
            let is_slow = now > forward.sent_at + 2 * round_trip + SLOW_MARGIN
                && self.last_spare_room_at + SLOW_PERIOD / 2 > forward.sent_at;
            self.record_turnaround(is_slow, now);
        }
        while self.proposed_count > 0
            && let Some(forward) = self
                .forwards
                .pop_front_if(|forward| get_state(forward) == RequestState::Removed)
        {
            self.proposed_count -= 1;
            self.forwarded_weight -= forward.weight;
        }
        if self.is_forward_omitted(round_trip)
            || self.is_commit_overdue(pipeline_bytes, round_trip, now)
        {
            return Some(LeaderFault::Censoring);
        }
        let period = self
            .slow_period
            .take_if(|period| now >= period.started_at + SLOW_PERIOD)?;
        (period.slow_count >= MIN_SLOW_COUNT && period.slow_count > period.fast_count)
            .then_some(LeaderFault::Slow)
    }

    fn record_turnaround(&mut self, is_slow: bool, now: Duration) {
        match &mut self.slow_period {
            Some(period) if is_slow && now > period.started_at + SLOW_PERIOD / 2 => {
                period.slow_count += 1;
            }
            // Slow forwards count only in the second half, so that one stall is not enough.
            Some(_) if is_slow => {}
            Some(period) => period.fast_count += 1,
            None => {
                self.slow_period = is_slow.then_some(SlowPeriod {
                    started_at: now,
                    slow_count: 0,
                    fast_count: 0,
                });
            }
        }
    }

    fn is_forward_omitted(&self, round_trip: Duration) -> bool {
        self.forwards
            .get(self.proposed_count)
            .is_some_and(|forward| {
                let waiting_since = forward.sent_at.max(self.last_throttled_at);
                self.last_spare_room_at > waiting_since + CENSORSHIP_TIMEOUT + 2 * round_trip
            })
    }

    fn is_commit_overdue(
        &self,
        pipeline_bytes: usize,
        round_trip: Duration,
        now: Duration,
    ) -> bool {
        self.forwards.front().is_some_and(|forward| {
            // A leader that has ordered that much was not stalled.
            let waiting_since = if self.committed_bytes - forward.committed_bytes > pipeline_bytes {
                forward.sent_at
            } else {
                forward.sent_at.max(self.last_stalled_at)
            };
            now > waiting_since + COMMIT_TIMEOUT + 3 * round_trip
        })
    }
}
