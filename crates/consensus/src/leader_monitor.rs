//! Detects a leader that censors requests or is steadily slow.
//!
//! Both are evaluated only on requests that this follower has forwarded. A bank can withhold a request
//! from the leader, but it cannot delay a forwarded one, and an honest leader orders those first. So
//! neither a lying bank nor a long backlog makes an honest leader look faulty. Only a commit ends a
//! forward: a leader can fill blocks itself, and can name a request in a block that never commits.
//!
//! The fixed limits on forwards are low enough for an overloaded leader, and too low for the peak load.
//! So a window of surplus forwards opens while the leader orders forwards promptly in blocks with spare
//! room. A leader that banks cannot reach then gets the whole load from its followers, and no rule has
//! to decide whether it or the banks are at fault.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{BankId, Digest, Height, Request, Timestamp};

use crate::FullBlock;
use crate::request_pool::{ForwardLimit, PROPOSED_GRACE_PERIOD, RequestState, compute_weight};

/// A request is forwarded after waiting this long plus a round trip.
const FORWARD_DELAY: Duration = Duration::from_millis(60);
/// While this weight of forwards awaits its commit, any further forward is surplus.
const MAX_FORWARDED_WEIGHT: usize = 256 << 10;
/// A bank counts toward that weight with at most this much, and its further forwards are surplus.
/// Otherwise a bank colluding with the leader could keep another bank's request from being forwarded.
/// Only one request of more than this weight is outstanding, so all forwards fit into a few blocks.
const MAX_BANK_WEIGHT: usize = MAX_FORWARDED_WEIGHT / 4;
/// The sum of all followers' largest surplus windows, which share the leader's downlink. With seven
/// replicas each holds the peak load for 150 ms.
const MAX_SURPLUS_WEIGHT: usize = 6 << 20;
/// Each pool scan shrinks that window by this fraction, so it follows the last 400 ms.
const SURPLUS_DECAY_DIVISOR: usize = 16;
/// A forwarded request must commit within this time plus three round trips. An honest leader's
/// [`crate::backlog::Backlog`] keeps its pipeline well below that under any load.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(900);
/// A forward that is this old when its view ends gets only this long in the next. It is sent ahead of
/// all others, while the new leader's backlog is still at its minimum.
const INHERITED_TIMEOUT: Duration = Duration::from_millis(500);
/// The block time since the stable checkpoint from which a throttled leader is not to blame.
const OVERDUE_CHECKPOINT_AGE: Duration = Duration::from_millis(500);
/// Throttling that starts later than this after a forward does not extend its timeout. A follower sees
/// throttling at half the run-ahead bound, so the leader got the forward while it could still order.
const MAX_THROTTLE_DELAY: Duration = Duration::from_millis(200);
/// The duration of a sync from which this follower blames the disks, not the leader.
const STALLED_SYNC_TIME: Duration = Duration::from_millis(100);
/// The most that remains of an extended commit timeout after a stall.
const TIMEOUT_AFTER_STALL: Duration = Duration::from_millis(500);
/// A forward is slow if it takes this much longer than two round trips. That covers the queue of a
/// full [`crate::link_window::LinkWindow`].
const SLOW_MARGIN: Duration = Duration::from_millis(150);
/// A leader is slow if slow forwards account for most of the turnaround in a period of this length.
const SLOW_PERIOD: Duration = Duration::from_secs(1);
const MIN_SLOW_COUNT: u32 = 3;
/// The most outstanding probes, and the largest weight of one. They are exempt from the other limits.
const MAX_PROBE_COUNT: usize = 8;
pub(crate) const MAX_PROBE_WEIGHT: usize = 8 << 10;
/// A leader that commits this much in such a period is busy. It is about twice the peak load.
const BUSY_PERIOD_BYTES: usize = 32 << 20;
/// The followers are congested if a proposal takes this much longer than a round trip to commit. An
/// honest leader then waits for them, and proposes empty blocks meanwhile.
const CONGESTION_MARGIN: Duration = Duration::from_millis(75);
/// A request this close to its expiry may be dropped by an honest leader.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);

/// How the leader fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LeaderFault {
    Censoring,
    Slow,
}

/// How a request has waited before its forward, which decides its commit timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForwardKind {
    /// No block of the view names it.
    Waiting,
    /// It has waited out a grace period in the leader's pipeline.
    Proposed,
    /// It was forwarded to the previous leader.
    Inherited,
    /// It has waited least. At the limits, other requests are forwarded so late that a slow leader's
    /// proposal is already on its way, and only a probe shows the delay.
    Probe,
}

impl ForwardKind {
    fn get_timeout(self) -> Duration {
        match self {
            Self::Waiting | Self::Probe => COMMIT_TIMEOUT,
            Self::Proposed => COMMIT_TIMEOUT - PROPOSED_GRACE_PERIOD,
            Self::Inherited => INHERITED_TIMEOUT,
        }
    }
}

#[derive(Debug)]
struct Forward {
    digest: Digest,
    kind: ForwardKind,
    bank_id: BankId,
    weight: usize,
    /// Whether it counts toward the surplus window instead of the fixed limits.
    is_surplus: bool,
    expires_at: Timestamp,
    sent_at: Duration,
    /// The end of the commit timeout, without the round trips.
    due_at: Duration,
    /// The committed height at which the leader was first throttled, if that was within
    /// [`MAX_THROTTLE_DELAY`] after `sent_at`.
    throttled_height: Option<Height>,
    /// [`LeaderMonitor::stalled_time`] and [`LeaderMonitor::committed_bytes`] at `sent_at`.
    stalled_time: Duration,
    committed_bytes: usize,
}

#[derive(Debug)]
struct SlowPeriod {
    started_at: Duration,
    /// [`LeaderMonitor::committed_bytes`] at that time.
    committed_bytes: usize,
    slow_count: u32,
    /// The summed turnarounds of slow and of other forwards. A count would favour a slow leader, because a
    /// forward of a request that it is about to propose anyway ends soon and makes room for another.
    slow_time: Duration,
    fast_time: Duration,
}

/// The state of one view.
#[derive(Debug, Default)]
pub(crate) struct LeaderMonitor {
    forwards: VecDeque<Forward>,
    /// The forwards of the previous view that have yet to be sent again.
    inherited_digests: Vec<Digest>,
    /// The number of leading forwards that a block names.
    proposed_count: usize,
    /// The weight of each bank's forwards.
    bank_weights: HashMap<BankId, usize>,
    /// Their sum, each capped at [`MAX_BANK_WEIGHT`].
    forwarded_weight: usize,
    has_large_forward: bool,
    probe_count: usize,
    /// The weight of the surplus forwards, and its limit.
    surplus_weight: usize,
    surplus_window: usize,
    /// When the last block committed that could have held any further request.
    last_spare_room_at: Duration,
    /// Whether the last committed block with requests could not.
    is_last_block_full: bool,
    /// The height and arrival time of one uncommitted proposal.
    sampled_proposal: Option<(Height, Duration)>,
    /// When such a proposal last exceeded [`CONGESTION_MARGIN`].
    last_congested_at: Duration,
    /// When a checkpoint was last overdue, and lagged so far that the leader could order no request,
    /// or this follower's own sync was.
    last_stalled_at: Duration,
    is_stalled: bool,
    /// For how long that has been so in total.
    stalled_time: Duration,
    committed_bytes: usize,
    slow_period: Option<SlowPeriod>,
    /// The height that was known to be committed when the oldest forward became overdue. A follower
    /// that lacks blocks up to it cannot tell whether they hold the request.
    overdue_height: Option<Height>,
}

impl LeaderMonitor {
    /// Returns the monitor of the next view. It inherits nothing while an inherited forward is
    /// outstanding, so the shorter timeout cannot end one view after another under overload.
    pub(crate) fn build_successor(&self, now: Duration) -> Self {
        let oldest_kind = self.forwards.front().map(|forward| forward.kind);
        let inherited = self.forwards.iter().filter(|forward| {
            oldest_kind != Some(ForwardKind::Inherited)
                && forward.weight <= MAX_BANK_WEIGHT
                && now + COMMIT_TIMEOUT >= forward.due_at + INHERITED_TIMEOUT
        });
        Self {
            inherited_digests: inherited.map(|forward| forward.digest).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn take_inherited_digests(&mut self) -> Vec<Digest> {
        std::mem::take(&mut self.inherited_digests)
    }

    pub(crate) fn get_forward_delay(round_trip: Duration) -> Duration {
        FORWARD_DELAY + round_trip
    }

    /// Returns whether the leader may be slow, and there is room for a [`ForwardKind::Probe`].
    pub(crate) fn needs_probe(&self) -> bool {
        self.slow_period.is_some() && self.probe_count < MAX_PROBE_COUNT
    }

    /// Starts the timeout of `request`, unless too many forwards await their commit.
    pub(crate) fn admit_forward(
        &mut self,
        request: &Request,
        kind: ForwardKind,
        follower_count: usize,
        now: Duration,
    ) -> Result<(), ForwardLimit> {
        let (header, weight) = (request.get_header(), compute_weight(request));
        let bank_weight = self.bank_weights.get(&header.bank_id).copied().unwrap_or(0);
        let is_large = weight > MAX_BANK_WEIGHT;
        let is_surplus = kind != ForwardKind::Probe
            && (bank_weight >= MAX_BANK_WEIGHT
                || self.forwarded_weight >= MAX_FORWARDED_WEIGHT
                || (is_large && self.has_large_forward));
        if kind == ForwardKind::Probe {
            self.probe_count += 1;
        } else if !is_surplus {
            self.has_large_forward |= is_large;
            self.update_bank_weight(header.bank_id, |bank_weight| bank_weight + weight);
        } else if self.surplus_weight + weight
            <= self.surplus_window.min(MAX_SURPLUS_WEIGHT / follower_count)
        {
            self.surplus_weight += weight;
        } else if bank_weight >= MAX_BANK_WEIGHT {
            return Err(ForwardLimit::Bank);
        } else {
            return Err(ForwardLimit::Shared);
        }
        self.forwards.push_back(Forward {
            digest: request.get_digest(),
            kind,
            bank_id: header.bank_id,
            weight,
            is_surplus,
            expires_at: header.expires_at,
            sent_at: now,
            due_at: now + kind.get_timeout(),
            throttled_height: None,
            stalled_time: self.stalled_time,
            committed_bytes: self.committed_bytes,
        });
        Ok(())
    }

    fn update_bank_weight(&mut self, bank_id: BankId, update: impl FnOnce(usize) -> usize) {
        let bank_weight = self.bank_weights.entry(bank_id).or_default();
        self.forwarded_weight -= MAX_BANK_WEIGHT.min(*bank_weight);
        *bank_weight = update(*bank_weight);
        self.forwarded_weight += MAX_BANK_WEIGHT.min(*bank_weight);
    }

    pub(crate) fn record_proposal(&mut self, height: Height, now: Duration) {
        self.sampled_proposal.get_or_insert((height, now));
    }

    pub(crate) fn record_commit(&mut self, full: &FullBlock, has_spare_room: bool, now: Duration) {
        self.sampled_proposal
            .take_if(|(height, _)| *height <= full.block.height);
        self.committed_bytes += full.get_memory_bytes();
        if !full.requests.is_empty() {
            self.is_last_block_full = !has_spare_room;
        }
        if has_spare_room {
            self.last_spare_room_at = now;
        }
    }

    /// Suspends the timeout of every forward during a long `sync_time`, and while the blocks at
    /// `unstable_heights` throttle the leader. It can throttle itself, so only blocks that it ordered
    /// before the oldest forward count, and only if the stable checkpoint is also old.
    pub(crate) fn record_stall(
        &mut self,
        unstable_heights: Option<Range<Height>>,
        checkpoint_age: Duration,
        sync_time: Duration,
        now: Duration,
    ) {
        if self.is_stalled {
            self.stalled_time += now - self.last_stalled_at;
        }
        if let Some(heights) = &unstable_heights {
            let forwards = self.forwards.iter_mut().rev();
            forwards
                .take_while(|forward| {
                    forward.throttled_height.is_none()
                        && now <= forward.sent_at + MAX_THROTTLE_DELAY
                })
                .for_each(|forward| forward.throttled_height = Some(heights.end));
        }
        let is_exempt = self
            .forwards
            .front()
            .zip(unstable_heights)
            .is_some_and(|(oldest, heights)| oldest.throttled_height > Some(heights.start));
        let was_stalled = self.is_stalled;
        self.is_stalled =
            is_exempt && checkpoint_age >= OVERDUE_CHECKPOINT_AGE || sync_time >= STALLED_SYNC_TIME;
        if was_stalled || self.is_stalled {
            self.last_stalled_at = now;
        }
    }

    /// Retires the forwards that have committed, and returns the leader's fault, if any.
    /// An honest leader commits at most `pipeline_bytes` ahead of a forward.
    /// `heights` runs from this follower's tip to the highest block that it knows to be committed.
    pub(crate) fn find_fault(
        &mut self,
        get_state: impl Fn(&Digest) -> RequestState,
        block_time: Timestamp,
        heights: Range<Height>,
        pipeline_bytes: usize,
        round_trip: Duration,
        now: Duration,
    ) -> Option<LeaderFault> {
        let min_expires_at = block_time.saturating_add(EXPIRY_MARGIN);
        let get_state = |forward: &Forward| match forward.expires_at < min_expires_at {
            true => RequestState::Removed,
            false => get_state(&forward.digest),
        };
        if self
            .sampled_proposal
            .is_some_and(|(_, arrived_at)| now > arrived_at + round_trip + CONGESTION_MARGIN)
        {
            self.last_congested_at = now;
        }
        self.surplus_window -= self.surplus_window / SURPLUS_DECAY_DIVISOR;
        while let Some(forward) = self.forwards.get(self.proposed_count)
            && get_state(forward) != RequestState::Waiting
        {
            self.proposed_count += 1;
            // It was proposed before it was forwarded, so it shows nothing about the leader's speed.
            if forward.kind == ForwardKind::Proposed {
                continue;
            }
            let is_late = now > forward.sent_at + 2 * round_trip + SLOW_MARGIN;
            if is_late {
                self.surplus_window = 0;
            } else if !self.is_last_block_full {
                self.surplus_window += forward.weight;
            }
            // The surplus window grows until a forward is late, so that says nothing against the leader.
            if forward.is_surplus {
                continue;
            }
            // Full blocks excuse a delay only if all were full: a slow leader creates some itself.
            // Congested followers delay any leader.
            let is_slow = is_late
                && self.last_congested_at < forward.sent_at
                && self.last_spare_room_at + SLOW_PERIOD / 2 > forward.sent_at;
            self.record_turnaround(now - forward.sent_at, is_slow, now);
        }
        while self.proposed_count > 0
            && let Some(forward) = self
                .forwards
                .pop_front_if(|forward| get_state(forward) == RequestState::Removed)
        {
            self.proposed_count -= 1;
            self.overdue_height = None;
            if forward.kind == ForwardKind::Probe {
                self.probe_count -= 1;
            } else if forward.is_surplus {
                self.surplus_weight -= forward.weight;
            } else {
                self.has_large_forward &= forward.weight <= MAX_BANK_WEIGHT;
                self.update_bank_weight(forward.bank_id, |bank_weight| {
                    bank_weight - forward.weight
                });
            }
        }
        if self.is_commit_overdue(pipeline_bytes, round_trip, now)
            && *self.overdue_height.get_or_insert(heights.end) <= heights.start
        {
            return Some(LeaderFault::Censoring);
        }
        let period = self
            .slow_period
            .take_if(|period| now >= period.started_at + SLOW_PERIOD)?;
        tracing::debug!(?period, "a period with a slow forward has ended");
        let is_busy = self.committed_bytes - period.committed_bytes >= BUSY_PERIOD_BYTES;
        (!is_busy && period.slow_count >= MIN_SLOW_COUNT && period.slow_time > period.fast_time)
            .then_some(LeaderFault::Slow)
    }

    fn record_turnaround(&mut self, turnaround: Duration, is_slow: bool, now: Duration) {
        match &mut self.slow_period {
            Some(period) if is_slow && now > period.started_at + SLOW_PERIOD / 2 => {
                period.slow_count += 1;
                period.slow_time += turnaround;
            }
            // Slow forwards count only in the second half, so that one stall is not enough.
            Some(_) if is_slow => {}
            Some(period) => period.fast_time += turnaround,
            None => {
                self.slow_period = is_slow.then_some(SlowPeriod {
                    started_at: now,
                    committed_bytes: self.committed_bytes,
                    slow_count: 0,
                    slow_time: Duration::ZERO,
                    fast_time: Duration::ZERO,
                });
            }
        }
    }

    fn is_commit_overdue(
        &self,
        pipeline_bytes: usize,
        round_trip: Duration,
        now: Duration,
    ) -> bool {
        self.forwards.front().is_some_and(|forward| {
            // A leader that has ordered that much was not stalled.
            let is_overtaken = self.committed_bytes - forward.committed_bytes > pipeline_bytes;
            let extension = (self.stalled_time - forward.stalled_time)
                .min((self.last_stalled_at + TIMEOUT_AFTER_STALL).saturating_sub(forward.due_at));
            let due_at = forward.due_at + extension * u32::from(!is_overtaken);
            now > due_at + 3 * round_trip
        })
    }
}
