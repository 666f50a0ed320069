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
    /// From 1 to 1.25, so that a stall does not make all sessions retry at once.
    jitter_factor: f64,
    /// That of the last request that went to all replicas.
    broadcast_latency: Duration,
}

impl RetryTimer {
    /// `jitter` is random, from 0 to 1.
    pub(super) fn new(call_timeout: Duration, jitter: f64) -> Self {
        let max_timeout = (call_timeout / 2).clamp(MAX_PAUSE, REQUEST_LIFETIME / 4);
        Self {
            timeout: MAX_RETRY_INTERVAL.min(max_timeout),
            max_timeout,
            jitter_factor: 1.0 + jitter / 4.0,
            broadcast_latency: Duration::ZERO,
        }
    }

    /// Returns twice the latency plus [`MAX_PAUSE`], with this session's jitter.
    pub(super) fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Followers cannot see that a leader delays a direct request, so its `latency` never raises the
    /// timeout.
    pub(super) fn record_latency(&mut self, latency: Duration, is_broadcast: bool) {
        let mut max_timeout = self.timeout;
        if is_broadcast {
            (max_timeout, self.broadcast_latency) = (self.max_timeout, latency);
        }
        self.timeout = (2 * latency + MAX_PAUSE)
            .mul_f64(self.jitter_factor)
            .min(max_timeout);
    }

    /// Returns whether a request that was relayed within `latency` would have been faster as a broadcast.
    pub(super) fn is_slower_than_broadcast(&self, latency: Duration) -> bool {
        latency > self.broadcast_latency + MAX_PAUSE
    }
}
