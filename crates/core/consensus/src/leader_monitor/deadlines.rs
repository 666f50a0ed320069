//! The detectors of a leader that commits nothing, and of one that leaves announced requests out.
//!
//! All times are on the monitor's clock.

use std::time::Duration;

use super::complaint::{Complaint, ComplaintKind};

/// The limit on the time with a late announcement, less the time without one.
const MAX_LATENESS: Duration = Duration::from_millis(400);
/// A complaint about lateness ends this long after the lateness, however long that has lasted.
const MAX_COMPLAINT_LAG: Duration = Duration::from_millis(100);

/// Measures the time without a commit.
#[derive(Debug, Default)]
pub(super) struct ProgressDetector {
    progress_at: Duration,
}

impl ProgressDetector {
    /// Records a commit, or a restart of the timer, at `time`.
    pub(super) fn record_sample(&mut self, time: Duration) {
        self.progress_at = time;
    }

    pub(super) fn get_progress_time(&self) -> Duration {
        self.progress_at
    }

    pub(super) fn check_deadline(&self, limit: Duration, time: Duration) -> Option<Complaint> {
        ComplaintKind::NoCommit.check_limit(time - self.progress_at, limit)
    }
}

/// Measures how long due announcements stay uncommitted.
#[derive(Debug, Default)]
pub(super) struct CensorshipDetector {
    /// At most [`MAX_LATENESS`] + [`MAX_COMPLAINT_LAG`].
    lateness: Duration,
    /// When no announcement was last due, or the timer restarted.
    lane_idle_at: Duration,
}

impl CensorshipDetector {
    pub(super) fn restart_timer(&mut self, time: Duration) {
        (self.lateness, self.lane_idle_at) = (Duration::ZERO, time);
    }

    /// Records whether an announcement `is_due` at `time`, and whether it `is_late` for the last `elapsed`.
    pub(super) fn record_sample(
        &mut self,
        is_due: bool,
        is_late: bool,
        elapsed: Duration,
        time: Duration,
    ) {
        self.lateness = match is_late {
            true => (self.lateness + elapsed).min(MAX_LATENESS + MAX_COMPLAINT_LAG),
            false => self.lateness.saturating_sub(elapsed),
        };
        if !is_due {
            self.lane_idle_at = time;
        }
    }

    /// Checks the lateness, and the announcement that is `due_since` against `max_due_time`.
    pub(super) fn check_deadline(
        &self,
        due_since: Option<Duration>,
        max_due_time: Option<Duration>,
        time: Duration,
    ) -> Option<Complaint> {
        let lateness = ComplaintKind::Lateness.check_limit(self.lateness, MAX_LATENESS);
        lateness.or_else(|| {
            // A replica that has lagged needs time to see that its announcements have committed.
            let due_since = due_since.filter(|_| time >= self.lane_idle_at + MAX_LATENESS)?;
            ComplaintKind::OverdueAnnouncement
                .check_limit(time.saturating_sub(due_since), max_due_time?)
        })
    }
}
