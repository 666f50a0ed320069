//! Rate limiting without a clock: the caller passes the time since any fixed origin.

use std::time::Duration;

/// Allows work while its accumulated cost, in units of time, is less than `burst` ahead of the clock.
#[derive(Debug)]
pub struct TokenBucket {
    burst: Duration,
    paid_until: Duration,
}

impl TokenBucket {
    /// Returns a full bucket.
    pub const fn new(burst: Duration) -> Self {
        Self {
            burst,
            paid_until: Duration::ZERO,
        }
    }

    /// Returns a bucket that is empty at time zero.
    pub const fn new_empty(burst: Duration) -> Self {
        Self {
            burst,
            paid_until: burst,
        }
    }

    /// Returns whether work may start at `now`.
    pub fn has_capacity(&self, now: Duration) -> bool {
        self.paid_until < now + self.burst
    }

    /// Returns the time after which the bucket has capacity again.
    pub fn get_next_start(&self) -> Duration {
        self.paid_until.saturating_sub(self.burst)
    }

    /// Returns by how much the accumulated cost exceeds the burst at `now`, if it has reached it.
    pub fn get_excess(&self, now: Duration) -> Option<Duration> {
        self.paid_until.checked_sub(now + self.burst)
    }

    /// Accounts for work that started at `now`. Its `cost` may exceed the burst.
    pub fn charge_cost(&mut self, cost: Duration, now: Duration) {
        self.paid_until = self.paid_until.max(now) + cost;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allow_one_burst_after_any_idle_time() {
        let (cost, now) = (Duration::from_millis(10), Duration::from_secs(60));
        let mut bucket = TokenBucket::new(4 * cost);
        for _ in 0..4 {
            assert!(bucket.has_capacity(now));
            assert_eq!(bucket.get_excess(now), None);
            bucket.charge_cost(cost, now);
        }
        assert!(!bucket.has_capacity(now));
        bucket.charge_cost(cost, now);
        assert_eq!(bucket.get_excess(now), Some(cost));
        assert!(!bucket.has_capacity(now + cost));
        assert!(bucket.has_capacity(now + 2 * cost));
    }
}
