//! Decides when a follower complains about its leader.
//!
//! Its deadlines are multiples of the *vote delay*: the round trip to, and a sync of, the slowest peer that
//! a quorum needs. No leader can make that shorter. Its clock runs only while this replica runs and hears
//! from a quorum, because no leader could do better otherwise.

mod fetch_allowance;
mod slowness;

use std::time::Duration;

use heronfield_protocol::peer_message::Complaint;
use heronfield_protocol::{BankId, ReplicaIndex};

use self::fetch_allowance::FetchAllowance;
use self::slowness::SlownessDetector;
use crate::FullBlock;
use crate::config::TICK_INTERVAL;
use crate::request_pool::compute_payload_weight;

/// The leader must send a message within this time plus one vote delay: over two heartbeat intervals.
const SILENCE_MARGIN: Duration = Duration::from_millis(125);
/// The leader must commit a block within this time plus `COMMIT_VOTE_COUNT` vote delays.
const PROGRESS_MARGIN: Duration = Duration::from_millis(450);
/// A commit takes two votes. Each may wait for a sync in progress, and the proposal for the window.
const COMMIT_VOTE_COUNT: u32 = 5;
/// Multiplies the margins after over f failed views. Three such progress timeouts fit into the five seconds within which commits must resume.
const BACK_OFF_FACTOR: u32 = 3;
/// Each further failed view doubles how long the back-off lasts, this many times at most: to 43 s.
const MAX_BACK_OFF_DOUBLINGS: usize = 5;
/// A due announcement is late after this time plus `COMMIT_VOTE_COUNT` vote delays. It covers the queues
/// of an overloaded leader, which [`crate::flow_control`] bounds.
const LANE_MARGIN: Duration = Duration::from_millis(150);
/// The limit on the time with a late announcement, less the time without one.
const MAX_LATENESS: Duration = Duration::from_millis(400);
/// A complaint about lateness ends this long after the lateness, however long that has lasted.
const MAX_COMPLAINT_LAG: Duration = Duration::from_millis(100);

/// Returns the time without a message after which a peer is silent.
pub(crate) fn compute_silence_timeout(vote_delay: Duration) -> Duration {
    SILENCE_MARGIN + vote_delay
}

/// Returns the longest time without a commit until f views have failed. Two such views must fit into five seconds
/// with their view changes and the next view's fetches, which take round trips. But a view must be able to commit: that takes a round
/// trip and a half, and up to four syncs, because each vote can wait for one in progress.
fn compute_max_commit_gap(round_trip: Duration, sync_time: Duration) -> Duration {
    let required_time = 3 * round_trip + 4 * sync_time;
    ((1 + BACK_OFF_FACTOR) * PROGRESS_MARGIN)
        .saturating_sub(2 * round_trip)
        .max(required_time)
}

/// Returns the longest time for which an announcement may be due until f views have failed, so that two censors
/// fit into five seconds too. A leader that lacks the requests commits them within two round trips.
fn compute_max_due_time(round_trip: Duration, sync_time: Duration) -> Duration {
    compute_max_commit_gap(round_trip, Duration::ZERO) + COMMIT_VOTE_COUNT * sync_time
}

/// Why a view has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ViewEnd {
    /// Its leader, or a replica that has lost its record, has asked for it. No limit was missed.
    Request,
    /// Its leader is down.
    Disconnection,
    Failure,
}

/// What a replica knows of its leader and its peers at one moment.
#[derive(Default)]
pub(crate) struct Observation {
    pub(crate) is_leader_silent: bool,
    /// Whether the leader is ignored for an invalid signature or proof.
    pub(crate) is_leader_muted: bool,
    /// Whether the round trip to the leader is over twice the (f+1)-th shortest.
    pub(crate) is_leader_distant: bool,
    /// Whether the leader reports under two thirds as many connected banks as this replica has.
    pub(crate) is_leader_missing_banks: bool,
    /// Whether 2f peers are ready and not silent.
    pub(crate) has_quorum: bool,
    /// Whether the leader, or a follower that the quorum needs, is fetching uncommitted blocks.
    pub(crate) is_awaiting_fetches: bool,
    /// The longest sync time of a peer that can vote. The quorum may need it if others withhold their votes.
    pub(crate) max_sync_time: Duration,
    /// Since when the first announcement is due, on [`LeaderMonitor::get_time`].
    pub(crate) due_since: Option<Duration>,
    pub(crate) is_lane_full: bool,
    /// The part of `vote_delay` that is not a sync.
    pub(crate) round_trip: Duration,
    pub(crate) vote_delay: Duration,
    /// Each peer, and whether the round trip to it is much longer than to most.
    pub(crate) slow_round_trips: Vec<(ReplicaIndex, bool)>,
    /// The number of banks that have connected.
    pub(crate) bank_count: usize,
}

/// See the module documentation.
#[derive(Debug, Default)]
pub(crate) struct LeaderMonitor {
    /// The monitor's clock, and the monotonic time of that reading.
    time: Duration,
    monotonic: Duration,
    has_quorum: bool,
    observed_at: Duration,
    entered_at: Duration,
    progress_at: Duration,
    first_commit_at: Option<Duration>,
    /// When the view started, or the leader last exceeded a limit without the back-off.
    exceeded_at: Duration,
    lateness: Duration,
    /// When no announcement was last due, or the timers restarted.
    lane_idle_at: Duration,
    /// When the clock last stood still.
    interrupted_at: Duration,
    /// The view changes since a leader last met the limits. Beyond f of them, the cause is not the leader.
    failed_view_count: usize,
    /// Those of them that were requested, and so have used up none of the f faults.
    requested_view_count: usize,
    fetch_allowance: FetchAllowance,
    slowness: SlownessDetector,
}

impl LeaderMonitor {
    pub(crate) fn new(leader: ReplicaIndex) -> Self {
        let mut monitor = Self::default();
        monitor.slowness.enter_view(leader);
        monitor
    }

    pub(crate) fn advance_clock(&mut self, monotonic: Duration) {
        let elapsed = monotonic - std::mem::replace(&mut self.monotonic, monotonic);
        let running_time = elapsed.min(4 * TICK_INTERVAL) * u32::from(self.has_quorum);
        self.time += running_time;
        if running_time < elapsed {
            self.interrupted_at = self.time;
        }
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.time
    }

    /// Returns whether the connections have had time to recover from an interruption. Until then, the
    /// leader's may only be the last to open.
    pub(crate) fn is_settled(&self) -> bool {
        self.time >= self.interrupted_at + PROGRESS_MARGIN
    }

    pub(crate) fn record_commit(&mut self) {
        self.progress_at = self.time;
        self.first_commit_at.get_or_insert(self.time);
        self.fetch_allowance = FetchAllowance::default();
        self.slowness.record_commit();
    }

    /// Returns whether the views are lengthened for fetches. See [`fetch_allowance`].
    pub(crate) fn has_fetch_allowance(&self, fault_limit: usize) -> bool {
        !self.fetch_allowance.compute_limit(fault_limit).is_zero()
    }

    pub(crate) fn record_block(&mut self, full: &FullBlock) {
        self.slowness
            .record_block(full.requests.iter().map(compute_payload_weight).sum());
    }

    /// Returns the payload weight per second that a leader owes a full lane: what last committed without
    /// a backlog, and at least `window_size` per deadline.
    pub(crate) fn compute_lane_rate(&self, window_size: usize, vote_delay: Duration) -> f64 {
        let deadline = LANE_MARGIN + COMMIT_VOTE_COUNT * vote_delay;
        self.slowness
            .steady_load
            .max(window_size as f64 / deadline.as_secs_f64())
    }

    /// Records that no block names an overdue request of `bank_id`, which has connected.
    pub(crate) fn record_delayed_bank(&mut self, bank_id: BankId) {
        self.slowness.record_delayed_bank(bank_id, self.time);
    }

    pub(crate) fn restart_timers(&mut self) {
        (self.progress_at, self.lateness) = (self.time, Duration::ZERO);
        self.lane_idle_at = self.time;
    }

    pub(crate) fn enter_view(&mut self, leader: ReplicaIndex, view_end: ViewEnd) {
        self.slowness.enter_view(leader);
        self.fetch_allowance
            .enter_view(view_end == ViewEnd::Failure);
        self.failed_view_count += 1;
        self.requested_view_count += usize::from(view_end == ViewEnd::Request);
        (self.entered_at, self.exceeded_at) = (self.time, self.time);
        self.first_commit_at = None;
        self.restart_timers();
    }

    /// The back-off lasts at least until the view commits. It must end, or it would keep a slow leader.
    fn is_backed_off(&self, fault_limit: usize) -> bool {
        let doubling_count = self.failed_view_count.checked_sub(fault_limit + 1);
        doubling_count.is_some_and(|count| {
            let factor = BACK_OFF_FACTOR << count.min(MAX_BACK_OFF_DOUBLINGS);
            self.progress_at <= self.entered_at + factor * PROGRESS_MARGIN
        })
    }

    /// Returns the complaint about the leader and its reason, if there is one.
    pub(crate) fn find_complaint(
        &mut self,
        observation: &Observation,
        fault_limit: usize,
    ) -> Option<(Complaint, &'static str)> {
        let elapsed = self.time - std::mem::replace(&mut self.observed_at, self.time);
        self.has_quorum = observation.has_quorum;
        // Three syncs that are this long exceed even the margin of the back-off.
        let may_await_sync = observation.max_sync_time > observation.vote_delay + PROGRESS_MARGIN;
        if observation.is_awaiting_fetches || may_await_sync {
            self.fetch_allowance.record_fetch_time(elapsed);
        }
        let commit_delay = COMMIT_VOTE_COUNT * observation.vote_delay
            + self.fetch_allowance.compute_extension(fault_limit);
        // An announcement from an earlier view is due once this view's leader can propose.
        let due_since = observation
            .due_since
            .zip(self.first_commit_at)
            .map(|(since, at)| since.max(at.saturating_sub(2 * observation.vote_delay)));
        let [commit_excess, lane_excess] = [Some(self.progress_at), due_since].map(|since| {
            self.time
                .saturating_sub(since.unwrap_or(self.time) + commit_delay)
        });
        if observation.is_leader_silent
            || commit_excess > PROGRESS_MARGIN
            || lane_excess > LANE_MARGIN
        {
            self.exceeded_at = self.time;
        } else if self.progress_at > self.exceeded_at + BACK_OFF_FACTOR * PROGRESS_MARGIN {
            (self.failed_view_count, self.requested_view_count) = (0, 0);
        }
        let is_backed_off = self.is_backed_off(fault_limit);
        let factor = if is_backed_off { BACK_OFF_FACTOR } else { 1 };
        let delays_banks = self
            .slowness
            .update_delayed_banks(observation.bank_count, self.time);
        for &(peer, is_slow) in &observation.slow_round_trips {
            let is_leader = peer == self.slowness.leader;
            // While nothing commits, requests wait whichever replica is the cause. The progress timeout
            // covers that time, and its complaint ends with the next commit.
            if is_leader && !is_slow && commit_excess >= factor * PROGRESS_MARGIN {
                self.slowness.discard_commit_gap();
                continue;
            }
            let is_slow = is_slow || is_leader && !lane_excess.is_zero();
            match is_leader && delays_banks && !is_slow {
                true => self.slowness.record_unconfirmed_sample(elapsed),
                false => self.slowness.record_sample(peer, is_slow, elapsed),
            }
        }
        self.slowness
            .update_loads(observation.is_lane_full, elapsed);
        self.slowness.is_leader_unreachable = delays_banks && observation.is_leader_missing_banks;

        self.lateness = match lane_excess > factor * LANE_MARGIN {
            true => (self.lateness + elapsed).min(MAX_LATENESS + MAX_COMPLAINT_LAG),
            false => self.lateness.saturating_sub(elapsed),
        };
        // Faulty replicas can select the slowest honest vote delay. Their views must still end in time.
        // After f failed views, the leader is honest or the limits were too short.
        let round_trip = observation.round_trip;
        let sync_time = observation.vote_delay.saturating_sub(round_trip);
        let is_exceeded = |since: Duration, limit: Duration| {
            self.failed_view_count < self.requested_view_count + fault_limit
                && self.time >= since + limit
        };
        let is_stalled = commit_excess >= factor * PROGRESS_MARGIN
            || is_exceeded(
                self.progress_at,
                compute_max_commit_gap(round_trip, sync_time),
            );
        if observation.due_since.is_none() {
            self.lane_idle_at = self.time;
        }
        // A replica that has lagged needs time to see that its announcements have committed.
        let is_late = self.lateness >= MAX_LATENESS
            || due_since.is_some_and(|since| {
                is_exceeded(since, compute_max_due_time(round_trip, sync_time))
                    && self.time >= self.lane_idle_at + MAX_LATENESS
            });
        if is_stalled {
            Some((Complaint::Faulty, "nothing commits"))
        } else if observation.is_leader_muted {
            Some((
                Complaint::Faulty,
                "it has sent an invalid signature or proof",
            ))
        } else if is_late {
            Some((Complaint::Faulty, "announced requests commit late"))
        } else if observation.is_leader_silent
            && self.is_settled()
            && !is_backed_off
            && !self.slowness.may_be_overloaded()
        {
            Some((Complaint::Faulty, "it is silent"))
        } else {
            // The fetches fill the leader's links, and would fill those of its successor.
            let is_slow =
                self.slowness.is_leader_slow(fault_limit) && !self.has_fetch_allowance(fault_limit);
            is_slow.then_some(match observation.is_leader_distant {
                true => (Complaint::Distant, "it is distant"),
                false => (Complaint::Slow, "it is slow"),
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the whole seconds until a leader that commits once a second is found faulty, with f = 2.
    fn measure_slow_leader_s(failed_view_count: usize) -> Option<u64> {
        let mut monitor = LeaderMonitor::default();
        (0..failed_view_count).for_each(|_| monitor.enter_view(ReplicaIndex(0), ViewEnd::Failure));
        (1..10_000).find_map(|tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            if tick % 100 == 0 {
                monitor.record_commit();
            }
            let observation = Observation {
                has_quorum: true,
                ..Observation::default()
            };
            monitor.find_complaint(&observation, 2).map(|_| tick / 100)
        })
    }

    #[test]
    fn end_the_complaint_soon_after_a_long_lateness() {
        let mut monitor = LeaderMonitor::default();
        let complaining_ticks = (1..1_000).filter(|&tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            monitor.record_commit();
            let observation = Observation {
                has_quorum: true,
                due_since: (tick <= 500).then_some(Duration::ZERO),
                ..Observation::default()
            };
            monitor.find_complaint(&observation, 2).is_some()
        });
        assert_eq!(complaining_ticks.last(), Some(510));
    }

    #[test]
    fn end_the_complaint_soon_after_one_commit_gap() {
        let mut monitor = LeaderMonitor::default();
        let complaining_ticks = (1..1_000).filter(|&tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            let is_in_gap = (300..=400).contains(&tick);
            if !is_in_gap {
                monitor.record_commit();
            }
            let observation = Observation {
                has_quorum: true,
                due_since: is_in_gap.then_some(Duration::from_secs(3)),
                slow_round_trips: vec![(ReplicaIndex(0), (415..425).contains(&tick))],
                ..Observation::default()
            };
            monitor.find_complaint(&observation, 2).is_some()
        });
        assert_eq!(complaining_ticks.last(), Some(410));
    }

    #[test]
    fn end_the_back_off_under_a_slow_leader() {
        let durations_s = [2, 3, 4, 5, 8, 100].map(measure_slow_leader_s);
        assert_eq!(durations_s, [0, 2, 3, 6, 44, 44].map(Some));
    }
}
