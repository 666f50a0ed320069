//! How many uncommitted bytes a leader may have in flight.
//!
//! The window follows the rate of commits, so the pipeline is short in time whatever limits that
//! rate: a disk, a link or a processor. A backlog then waits in the pool, where banks take turns and
//! forwards go first. A new leader starts small, so it cannot bury its followers under a backlog and
//! lose the view before anything commits.

use std::time::Duration;

const MIN_WINDOW_BYTES: usize = 2 << 20;
/// The window holds the bytes of about this long plus two round trips.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// The bytes completed in one view, with exponential decay.
#[derive(Debug, Default)]
pub(crate) struct ByteWindow {
    recent_bytes: f64,
    updated_at: Duration,
}

impl ByteWindow {
    pub(crate) fn record_completion(
        &mut self,
        byte_count: usize,
        round_trip: Duration,
        now: Duration,
    ) {
        let time_constant = MAX_QUEUEING_DELAY + 2 * round_trip;
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let decay = time_constant.div_duration_f64(time_constant + elapsed);
        self.recent_bytes = self.recent_bytes * decay + byte_count as f64;
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        MIN_WINDOW_BYTES + self.recent_bytes as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_commit_rate_up_and_down() {
        let (mut window, mut now) = (ByteWindow::default(), Duration::ZERO);
        for bytes_per_ms in [100_000, 10_000] {
            for _ in 0..300 {
                now += Duration::from_millis(10);
                window.record_completion(10 * bytes_per_ms, Duration::from_millis(20), now);
            }
            let delay_ms = (window.get_size_bytes() - MIN_WINDOW_BYTES) / bytes_per_ms;
            assert!((140..=150).contains(&delay_ms), "delay_ms={delay_ms}");
        }
    }
}
