//! How many bytes of large replies a replica may send, so that they leave its uplink room for the votes.
//!
//! The peers report how long the replica's output has waited in the network.

use std::time::{Duration, Instant};

use super::rate::RateController;
use super::{BURST_DURATIONS, LIMITING_DURATION, MIN_TIMER_INTERVAL};

/// A token bucket with its own estimate of the link, which follows the bytes that the banks acknowledge.
pub(crate) struct ReplyBucket {
    pub(super) rate: RateController,
    /// The tokens at `refilled_at`. A reply needs only a positive balance.
    balance_bytes: f64,
    refilled_at: Instant,
    /// [`LIMITING_DURATION`] after the last wait for tokens on a congested link.
    limiting_until: Instant,
    /// [`LIMITING_DURATION`] after the banks have last acknowledged large replies at a substantial rate.
    pub(super) busy_until: Instant,
}

impl ReplyBucket {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            rate: RateController::new(now),
            balance_bytes: 0.0,
            refilled_at: now,
            limiting_until: now,
            busy_until: now,
        }
    }

    /// Adds the tokens up to `now`. The banks have acknowledged `delivered_bytes` since the last call.
    pub fn refill_tokens(&mut self, delivered_bytes: usize, now: Instant) {
        let now = now.max(self.refilled_at);
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.rate.record_arrival(delivered_bytes);
        self.rate.update_estimates(now < self.limiting_until, now);
        if self.rate.has_substantial_traffic() {
            self.busy_until = now + LIMITING_DURATION;
        }
        let rate = self.rate.get_rate();
        let returned_bytes = usize::from(self.rate.is_idle()) * delivered_bytes;
        self.balance_bytes += rate * elapsed.as_secs_f64() + returned_bytes as f64;
        let max_bytes = rate * BURST_DURATIONS[0].as_secs_f64();
        self.balance_bytes = self.balance_bytes.min(max_bytes);
    }

    /// Pays for a reply of `byte_count` bytes, or returns the time until it can.
    pub fn take_tokens(&mut self, byte_count: usize) -> Result<(), Duration> {
        if self.balance_bytes > 0.0 {
            self.balance_bytes -= byte_count as f64;
            return Ok(());
        }
        if self.rate.is_congested() {
            self.limiting_until = self.refilled_at + LIMITING_DURATION;
        }
        let debt_time = Duration::from_secs_f64(-self.balance_bytes / self.rate.get_rate());
        Err(debt_time.clamp(MIN_TIMER_INTERVAL, BURST_DURATIONS[1]))
    }
}
