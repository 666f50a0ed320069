//! A rate limiter over the stage's own clock.

use std::time::Duration;

/// Allows work while its accumulated cost, in units of time, is less than `burst` ahead of the clock.
#[derive(Debug)]
pub(crate) struct TokenBucket {
    burst: Duration,
    paid_until: Duration,
}

impl TokenBucket {
    pub(crate) fn new(burst: Duration) -> Self {
        Self {
            burst,
            paid_until: Duration::ZERO,
        }
    }

    pub(crate) fn has_capacity(&self, now: Duration) -> bool {
        self.paid_until < now + self.burst
    }

    pub(crate) fn charge(&mut self, cost: Duration, now: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }
}
