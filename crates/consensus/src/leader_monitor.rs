//! Decides when a follower suspects its leader.
//!
//! Its limits are multiples of the *vote delay*: the round trip to, and a sync of, the slowest peer that
//! a quorum needs. No leader can make that shorter. Its clock stops while this replica is paused.

use std::time::Duration;

use crate::config::TICK_INTERVAL;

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
/// of an overloaded leader, which [`crate::backlog`] and [`crate::link_window`] bound.
const LANE_MARGIN: Duration = Duration::from_millis(150);
/// The limit on the time with a late announcement, less the time without one.
const MAX_LATENESS: Duration = Duration::from_millis(400);

/// What a follower knows of its leader at one moment.
pub(crate) struct Observation {
    /// The time since the leader's last message.
    pub(crate) silence: Duration,
    /// Whether 2f peers are live.
    pub(crate) has_quorum: bool,
    /// Since when the first announcement is due, on [`LeaderMonitor::get_time`].
    pub(crate) due_since: Option<Duration>,
    pub(crate) vote_delay: Duration,
}

/// See the module documentation.
#[derive(Debug, Default)]
pub(crate) struct LeaderMonitor {
    /// The time for which this replica has run, and the monotonic time of that reading.
    time: Duration,
    monotonic: Duration,
    observed_at: Duration,
    entered_at: Duration,
    progress_at: Duration,
    /// When the view started, or the leader last exceeded a limit without the back-off.
    exceeded_at: Duration,
    lateness: Duration,
    /// When this replica was last paused or without a quorum.
    interrupted_at: Duration,
    /// The view changes since a leader last met the limits. Beyond f of them, the cause is not the leader.
    failed_view_count: usize,
}

impl LeaderMonitor {
    pub(crate) fn advance_clock(&mut self, monotonic: Duration) {
        let elapsed = monotonic - std::mem::replace(&mut self.monotonic, monotonic);
        let running_time = elapsed.min(4 * TICK_INTERVAL);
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
    }

    pub(crate) fn restart_timers(&mut self) {
        (self.progress_at, self.lateness) = (self.time, Duration::ZERO);
    }

    pub(crate) fn enter_view(&mut self) {
        self.failed_view_count += 1;
        (self.entered_at, self.exceeded_at) = (self.time, self.time);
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

    /// Returns the reason to suspect the leader, if there is one.
    pub(crate) fn find_fault(
        &mut self,
        observation: Observation,
        fault_limit: usize,
    ) -> Option<&'static str> {
        let elapsed = self.time - std::mem::replace(&mut self.observed_at, self.time);
        let commit_delay = COMMIT_VOTE_COUNT * observation.vote_delay;
        let is_silent = observation.silence >= SILENCE_MARGIN + observation.vote_delay;
        let is_overdue = |since, margin| self.time > since + commit_delay + margin;
        if is_silent
            || is_overdue(self.progress_at, PROGRESS_MARGIN)
            || (observation.due_since).is_some_and(|since| is_overdue(since, LANE_MARGIN))
        {
            self.exceeded_at = self.time;
        } else if self.progress_at > self.exceeded_at + BACK_OFF_FACTOR * PROGRESS_MARGIN {
            self.failed_view_count = 0;
        }
        let is_backed_off = self.is_backed_off(fault_limit);
        let get_limit = |margin: Duration| {
            commit_delay + margin * if is_backed_off { BACK_OFF_FACTOR } else { 1 }
        };
        self.lateness = match observation.due_since {
            Some(since) if self.time > since + get_limit(LANE_MARGIN) => self.lateness + elapsed,
            _ => self.lateness.saturating_sub(elapsed),
        };
        if !observation.has_quorum {
            self.interrupted_at = self.time;
        }
        if self.time >= self.progress_at + get_limit(PROGRESS_MARGIN) {
            Some("nothing commits")
        } else if self.lateness >= MAX_LATENESS {
            Some("announced requests commit late")
        } else {
            (is_silent && self.is_settled() && !is_backed_off).then_some("it is silent")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the whole seconds until a leader that commits once a second is found faulty, with f = 2.
    fn measure_slow_leader_s(failed_view_count: usize) -> Option<u64> {
        let mut monitor = LeaderMonitor::default();
        (0..failed_view_count).for_each(|_| monitor.enter_view());
        (1..10_000).find_map(|tick| {
            monitor.advance_clock(Duration::from_millis(10 * tick));
            if tick % 100 == 0 {
                monitor.record_commit();
            }
            let observation = Observation {
                silence: Duration::ZERO,
                has_quorum: true,
                due_since: None,
                vote_delay: Duration::ZERO,
            };
            monitor.find_fault(observation, 2).map(|_| tick / 100)
        })
    }

    #[test]
    fn end_the_back_off_under_a_slow_leader() {
        let durations_s = [2, 3, 4, 5, 8, 100].map(measure_slow_leader_s);
        assert_eq!(durations_s, [0, 2, 3, 6, 44, 44].map(Some));
    }
}
