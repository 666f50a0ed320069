//! Divides the stage's time between the state's files and the archive, whose calls may be slow.
//!
//! The jobs that touch the archive run in steps of their own, so the start of the next step shows
//! for how long they have delayed other work.

use std::time::Duration;

/// A step on the archive that delays other work by this much is slow.
const SLOW_STEP_DURATION: Duration = Duration::from_millis(100);
/// After a step on the archive, an image has the stage for this multiple of the delay.
const IMAGE_PRIORITY_FACTOR: u32 = 3;
/// Bounds that time, because a paused process also shows as a delay.
const MAX_DEFERRAL: Duration = Duration::from_secs(15);

/// See the module documentation.
#[derive(Debug, Default)]
pub struct ArchiveSchedule {
    /// Whether the next step is the archive's.
    pub is_archive_step_next: bool,
    /// When the step after the archive's was due, until it starts.
    due_time: Option<Duration>,
    /// Until when an unfinished image defers the archive's steps.
    pub deferred_until: Duration,
    /// Whether the archive's last step was slow.
    pub is_slow: bool,
}

impl ArchiveSchedule {
    /// Notes that the archive's step has ended, and that the next step is due at `due_time`.
    pub fn finish_archive_step(&mut self, due_time: Duration) {
        self.due_time = Some(due_time);
    }

    /// Notes that a step on the state's files starts at `now`.
    pub fn start_state_step(&mut self, now: Duration) {
        if let Some(due_time) = self.due_time.take() {
            let delay = now.saturating_sub(due_time);
            self.is_slow = delay >= SLOW_STEP_DURATION;
            self.deferred_until = now + MAX_DEFERRAL.min(delay * IMAGE_PRIORITY_FACTOR);
        }
    }
}
