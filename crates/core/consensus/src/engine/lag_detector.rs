//! Detects that votes or execution have stopped following the commits. Only the status depends on it.

use std::time::Duration;

use heronfield_protocol::Height;

/// Time without commits does not count, so an outage of the cluster is no replica's lag.
const MAX_LAG: Duration = Duration::from_secs(2);
/// The most that one commit adds to the lag: an idle leader's block interval, with a margin.
const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(250);

/// Samples the committed height, and measures how long blocks commit until that height is reached.
#[derive(Debug, Default)]
pub(crate) struct LagDetector {
    reached_height: Height,
    sampled_height: Height,
    last_commit_at: Duration,
    lag: Duration,
    /// The lag of the previous sample, so that a steady lag is reported without interruption.
    previous_lag: Duration,
}

impl LagDetector {
    pub(crate) fn record_progress(&mut self, height: Height) {
        self.reached_height = height;
    }

    pub(crate) fn record_commit(&mut self, height: Height, now: Duration) {
        let interval = now.saturating_sub(std::mem::replace(&mut self.last_commit_at, now));
        self.lag += interval.min(MAX_COMMIT_INTERVAL);
        if self.reached_height >= self.sampled_height {
            self.sampled_height = height;
            self.previous_lag = std::mem::take(&mut self.lag);
        }
    }

    pub(crate) fn is_lagging(&self) -> bool {
        self.lag.max(self.previous_lag) > MAX_LAG
    }
}
