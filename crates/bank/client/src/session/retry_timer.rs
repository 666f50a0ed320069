//! The retry timeout: how long a request may be unanswered before the session acts.

use std::time::Duration;

use super::REQUEST_LIFETIME;

/// A healthy cluster's latency rises by up to this much, and for this long, during a pause of a
/// thread or a slow sync.
pub(super) const MAX_PAUSE: Duration = Duration::from_millis(50);
/// The period of a request's timer; only the first can be shorter. It bounds how long a leader can drop a
/// direct request unnoticed, and how late a bank learns that a replica accepts requests again.
pub(super) const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Estimates the latency of a request.
#[derive(Debug)]
pub(super) struct RetryTimer {
    timeout: Duration,
    /// Leaves time for a retry within the timeout of a call and the lifetime of a request.
    max_timeout: Duration,
}

impl RetryTimer {
    pub(super) fn new(call_timeout: Duration) -> Self {
        let max_timeout = (call_timeout / 2).clamp(MAX_PAUSE, REQUEST_LIFETIME / 4);
        Self {
            timeout: MAX_RETRY_INTERVAL.min(max_timeout),
            max_timeout,
        }
    }

    /// Returns twice the latency plus [`MAX_PAUSE`].
    pub(super) fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Followers cannot see that a leader delays a direct request, so its `latency` never raises the
    /// timeout.
    pub(super) fn record_latency(&mut self, latency: Duration, is_broadcast: bool) {
        let max_timeout = match is_broadcast {
            true => self.max_timeout,
            false => self.timeout,
        };
        self.timeout = (2 * latency + MAX_PAUSE).min(max_timeout);
    }
}
