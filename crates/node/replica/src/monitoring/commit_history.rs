//! When this replica has seen blocks commit: the evidence for its readiness, and the recent stalls.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use heronfield_protocol::Height;
use heronfield_protocol::status::{Percentiles, Phase};

use super::LATENCY_WINDOW;

/// An idle leader commits ten empty blocks in this time.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
/// Commits resume within this time after any tolerated fault, so a change of leader ends no readiness.
const MAX_COMMIT_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct CommitHistory {
    /// The last height, while the replica takes part. One that it loads or fetches before that is no evidence.
    height: Option<Height>,
    /// The start of the current wait for a commit.
    waiting_since: Option<Instant>,
    first_commit_at: Option<Instant>,
    /// The stalls that ended within [`LATENCY_WINDOW`], oldest first.
    stalls: VecDeque<Range<Instant>>,
}

impl CommitHistory {
    /// Records the committed `height`, which is `None` while the replica recovers.
    pub fn record_height(&mut self, height: Option<Height>, now: Instant) {
        let Some(height) = height else {
            *self = Self::default();
            return;
        };
        self.waiting_since.get_or_insert(now);
        if self
            .height
            .replace(height)
            .is_some_and(|last| last < height)
        {
            self.stalls.extend(self.find_current_stall(now));
            self.first_commit_at.get_or_insert(now);
            self.waiting_since = Some(now);
        }
        self.stalls.retain(|stall| now - stall.end < LATENCY_WINDOW);
    }

    /// Returns the phase of a replica that has no other reason to be not ready.
    pub fn get_phase(&self, now: Instant) -> Phase {
        match (self.waiting_since, self.first_commit_at) {
            (Some(since), _) if now - since >= MAX_COMMIT_AGE => Phase::NoCommits,
            (_, Some(_)) => Phase::Ready,
            (_, None) => Phase::CatchingUp,
        }
    }

    pub fn find_current_stall(&self, now: Instant) -> Option<Range<Instant>> {
        let since = self.waiting_since?;
        (now - since >= MIN_STALL_DURATION).then_some(since..now)
    }

    /// Returns how long calls at a constant rate wait for stalls, over those that ended within
    /// [`LATENCY_WINDOW`] or still wait. Requests cannot show that, because banks queue their calls during a stall.
    pub fn compute_stall_latency(&self, now: Instant) -> Option<Percentiles> {
        let observed_since = self.first_commit_at.or(self.waiting_since)?;
        if now - observed_since < LATENCY_WINDOW {
            // A stall of unknown length may have ended at the first commit.
            return None;
        }
        let stalls = Vec::from_iter(
            self.stalls
                .iter()
                .cloned()
                .chain(self.find_current_stall(now)),
        );
        let period = stalls.first().map_or(LATENCY_WINDOW, |stall| {
            LATENCY_WINDOW.max(now - stall.start)
        });
        let mut durations = Vec::from_iter(stalls.iter().map(|stall| stall.end - stall.start));
        durations.sort_unstable_by(|first, second| second.cmp(first));
        // Solves sum(max(0, duration - wait)) = tail_duration for `wait`.
        let compute_wait_us = |tail_duration: Duration| {
            let waits = (1..=durations.len()).map(|count| {
                let total: Duration = durations[..count].iter().sum();
                total.saturating_sub(tail_duration) / count as u32
            });
            waits.max().unwrap_or_default().as_micros() as u64
        };
        Some(Percentiles {
            p50_us: compute_wait_us(period / 2),
            p99_us: compute_wait_us(period / 100),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_readiness_only_after_a_recent_commit() {
        let (origin, mut history) = (Instant::now(), CommitHistory::default());
        for (time_ms, height, expected_phase) in [
            (0, None, Phase::CatchingUp),
            (100, Some(70), Phase::CatchingUp),
            (5100, Some(70), Phase::NoCommits),
            (5200, Some(71), Phase::Ready),
            (10_100, Some(71), Phase::Ready),
            (10_200, Some(71), Phase::NoCommits),
            (10_300, None, Phase::CatchingUp),
            (10_400, Some(900), Phase::CatchingUp),
        ] {
            let now = origin + Duration::from_millis(time_ms);
            history.record_height(height.map(Height), now);
            assert_eq!(history.get_phase(now), expected_phase, "time_ms={time_ms}");
        }
    }

    #[test]
    fn weigh_stalls_by_their_duration() {
        let compute_latency_ms = |stalls_ms: &[(u64, u64)], end_ms| {
            let (origin, mut history, mut height) = (Instant::now(), CommitHistory::default(), 0);
            for time_ms in (0..=end_ms).step_by(100) {
                height += u64::from(
                    stalls_ms
                        .iter()
                        .all(|&(start, end)| time_ms <= start || time_ms >= end),
                );
                history.record_height(
                    Some(Height(height)),
                    origin + Duration::from_millis(time_ms),
                );
            }
            let latency = history.compute_stall_latency(origin + Duration::from_millis(end_ms))?;
            Some((latency.p50_us / 1000, latency.p99_us / 1000))
        };
        assert_eq!(compute_latency_ms(&[], 9000), None);
        let outage = [(20_000, 40_000)];
        assert_eq!(compute_latency_ms(&outage, 30_000), Some((5000, 9900)));
        assert_eq!(compute_latency_ms(&outage, 44_000), Some((8000, 19_760)));
        assert_eq!(compute_latency_ms(&outage, 50_000), Some((0, 0)));
        let two_stalls = [(20_000, 23_000), (24_000, 28_000)];
        assert_eq!(compute_latency_ms(&two_stalls, 30_000), Some((1000, 3900)));
    }
}
