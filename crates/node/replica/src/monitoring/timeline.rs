//! What only the succession of a replica's statuses shows: stalls of the commits, and its own pauses.

use std::time::{Duration, Instant};

use heronfield_protocol::status::Phase;
use heronfield_protocol::{Height, ReplicaStatus};

use super::commit_history::CommitHistory;

/// The ordering loop publishes at least ten times a second, and does not vote while it is stuck.
pub(super) const MIN_PAUSE_DURATION: Duration = Duration::from_secs(3);
/// A clock offset that lasts this long after a pause is not the age of queued heartbeats.
const MAX_RESUMPTION_DURATION: Duration = Duration::from_secs(10);
/// Heartbeats are current again once the clock offset is within this of its earlier value.
const MAX_OFFSET_CHANGE_US: i64 = 1_000_000;

pub(super) struct Timeline {
    pub published_at: Instant,
    commits: CommitHistory,
    steady_since: Instant,
    /// The clock offset of the last status that was ready, unless a later one has another cause.
    ready_offset_us: Option<i64>,
    /// Set from the end of a pause until the replica has voted while its heartbeats were current.
    resumed_at: Option<Instant>,
    /// The `voted_height` of the previous status, if its heartbeats were current.
    current_voted_height: Option<Height>,
}

impl Timeline {
    pub fn new(now: Instant) -> Self {
        Self {
            published_at: now,
            commits: CommitHistory::default(),
            steady_since: now,
            ready_offset_us: None,
            resumed_at: None,
            current_voted_height: None,
        }
    }

    /// Records `status`, and corrects it if it describes the time of a pause or no recent commit supports it.
    pub fn record_status(&mut self, status: &mut ReplicaStatus, now: Instant) {
        if now - std::mem::replace(&mut self.published_at, now) >= MIN_PAUSE_DURATION {
            (self.resumed_at, self.current_voted_height) = (Some(now), None);
        }
        // An observer has no heartbeats or votes, and dates each certificate by its own poll.
        if !status.index.is_observer() {
            self.correct_resumption(status, now);
        }
        let was_stalled = self.commits.find_current_stall(now).is_some();
        self.commits
            .record_height(status.is_ready.then_some(status.height), now);
        if status.progress.phase == Phase::Ready {
            status.progress.phase = self.commits.get_phase(now);
        }
        if status.progress.phase != Phase::Ready || was_stalled {
            self.steady_since = now;
        }
        status.stall_latency = self.commits.compute_stall_latency(now);
    }

    /// Returns how long the replica has been ready and has committed without a stall.
    pub fn get_steady_duration(&self, now: Instant) -> Duration {
        match self.commits.find_current_stall(now) {
            None => now - self.steady_since,
            Some(_) => Duration::ZERO,
        }
    }

    /// Queued heartbeats carry old heights and clocks, so a resumed replica seems current and its
    /// clock seems ahead by their age. Current ones show what it lacks, and then it votes only once
    /// it has caught up.
    fn correct_resumption(&mut self, status: &mut ReplicaStatus, now: Instant) {
        let phase = &mut status.progress.phase;
        let is_current = *phase == Phase::Ready
            && self.ready_offset_us.is_some_and(|offset_us| {
                status.clock_offset_us.saturating_sub(offset_us) <= MAX_OFFSET_CHANGE_US
            });
        let previous_height = std::mem::replace(
            &mut self.current_voted_height,
            is_current.then_some(status.voted_height),
        );
        let has_voted = previous_height.is_some_and(|height| status.voted_height > height);
        if let (Some(resumed_at), Some(offset_us)) = (self.resumed_at, self.ready_offset_us)
            && now - resumed_at < MAX_RESUMPTION_DURATION
            && !(is_current && has_voted)
        {
            if matches!(phase, Phase::Ready | Phase::ClockSkewed | Phase::NotVoting) {
                *phase = Phase::CatchingUp;
            }
            status.clock_offset_us = offset_us;
            status.alarms.remove("clock_offset");
        } else {
            self.resumed_at = None;
            self.ready_offset_us = (*phase == Phase::Ready).then_some(status.clock_offset_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{OBSERVER_INDEXES, ReplicaIndex};

    use super::*;

    /// Records a ready status for every 100 ms of `times_ms`, and returns the last as corrected.
    fn record_statuses(
        timeline: &mut Timeline,
        origin: Instant,
        times_ms: std::ops::RangeInclusive<u64>,
        offset_seconds: i64,
    ) -> ReplicaStatus {
        let statuses = times_ms.step_by(100).map(|time_ms| {
            let mut status = ReplicaStatus {
                is_ready: true,
                height: Height(time_ms),
                voted_height: Height(time_ms),
                clock_offset_us: offset_seconds * 1_000_000,
                ..ReplicaStatus::default()
            };
            status.progress.phase = Phase::Ready;
            if offset_seconds > 5 {
                status.alarms.insert("clock_offset".into(), String::new());
            }
            timeline.record_status(&mut status, origin + Duration::from_millis(time_ms));
            status
        });
        Vec::from_iter(statuses).pop().unwrap()
    }

    #[test]
    fn report_queued_heartbeats_as_catch_up_but_a_lasting_offset_as_an_alarm() {
        let origin = Instant::now();
        let mut timeline = Timeline::new(origin);
        for (times_ms, offset_seconds, expected) in [
            (0..=1000, 0, (Phase::Ready, 0, 0)),
            (26_000..=27_000, 24, (Phase::CatchingUp, 0, 0)),
            (27_100..=27_200, 0, (Phase::Ready, 0, 0)),
            (27_300..=27_300, 8, (Phase::Ready, 8, 1)),
            (27_400..=27_400, 0, (Phase::Ready, 0, 0)),
            (40_000..=50_000, 8, (Phase::Ready, 8, 1)),
        ] {
            let status = record_statuses(&mut timeline, origin, times_ms, offset_seconds);
            let actual_seconds = status.clock_offset_us / 1_000_000;
            assert_eq!(
                (status.progress.phase, actual_seconds, status.alarms.len()),
                expected
            );
        }
    }

    #[test]
    fn report_a_resumed_replica_as_ready_only_after_a_vote_with_current_heartbeats() {
        let origin = Instant::now();
        let mut timeline = Timeline::new(origin);
        for (time_ms, offset_seconds, voted_height, expected_phase) in [
            (0, 0, 9, Phase::CatchingUp),
            (100, 0, 10, Phase::Ready),
            // It has read no queued heartbeat yet.
            (15_000, 0, 10, Phase::CatchingUp),
            (15_100, 15, 20, Phase::CatchingUp),
            // These votes were for queued proposals.
            (15_200, 0, 30, Phase::CatchingUp),
            (15_300, 0, 30, Phase::CatchingUp),
            (15_400, 0, 900, Phase::Ready),
        ] {
            let mut status = ReplicaStatus {
                is_ready: true,
                height: Height(time_ms),
                voted_height: Height(voted_height),
                clock_offset_us: offset_seconds * 1_000_000,
                ..ReplicaStatus::default()
            };
            status.progress.phase = Phase::Ready;
            timeline.record_status(&mut status, origin + Duration::from_millis(time_ms));
            assert_eq!(status.progress.phase, expected_phase, "time_ms={time_ms}");
        }
    }

    #[test]
    fn report_a_resumed_replica_that_refuses_queued_proposals_as_catching_up() {
        let origin = Instant::now();
        let mut timeline = Timeline::new(origin);
        record_statuses(&mut timeline, origin, 0..=1000, 0);
        let mut status = ReplicaStatus {
            is_ready: true,
            clock_offset_us: 24_000_000,
            ..ReplicaStatus::default()
        };
        status.progress.phase = Phase::NotVoting;
        timeline.record_status(&mut status, origin + Duration::from_secs(26));
        assert_eq!(status.progress.phase, Phase::CatchingUp);
    }

    #[test]
    fn keep_the_phase_of_a_resumed_observer() {
        let origin = Instant::now();
        let mut timeline = Timeline::new(origin);
        for time_ms in [0, 100, 15_000, 15_100] {
            let mut status = ReplicaStatus {
                index: ReplicaIndex(OBSERVER_INDEXES.start as u16),
                is_ready: true,
                height: Height(time_ms),
                ..ReplicaStatus::default()
            };
            status.progress.phase = Phase::Ready;
            timeline.record_status(&mut status, origin + Duration::from_millis(time_ms));
            if time_ms % 1000 > 0 {
                assert_eq!(status.progress.phase, Phase::Ready, "time_ms={time_ms}");
            }
        }
    }

    #[test]
    fn restart_the_steady_duration_after_a_stall() {
        let origin = Instant::now();
        let mut timeline = Timeline::new(origin);
        let get_seconds = |timeline: &Timeline, seconds| {
            timeline
                .get_steady_duration(origin + Duration::from_secs(seconds))
                .as_secs()
        };
        record_statuses(&mut timeline, origin, 0..=8000, 0);
        assert_eq!(
            [8, 10].map(|seconds| get_seconds(&timeline, seconds)),
            [8, 0]
        );
        record_statuses(&mut timeline, origin, 10_000..=11_000, 0);
        assert_eq!(get_seconds(&timeline, 11), 1);
    }
}
