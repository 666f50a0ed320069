//! Rate limiting of background I/O.

use std::time::Duration;

use heronfield_protocol::TokenBucket;

/// Unused time is carried over up to this much, so that a late timer does not lower the rate.
const MAX_BURST: Duration = Duration::from_millis(10);

/// Spaces out units of work so that they average a given rate.
#[derive(Debug)]
pub struct Pacer(TokenBucket);

impl Default for Pacer {
    fn default() -> Self {
        Self(TokenBucket::new_empty(MAX_BURST))
    }
}

impl Pacer {
    /// Returns the time at which the next unit may start.
    pub fn get_next_start(&self) -> Duration {
        self.0.get_next_start()
    }

    /// Returns whether a unit may start at `now`.
    pub fn is_due(&self, now: Duration) -> bool {
        self.get_next_start() <= now
    }

    /// Accounts for work of `size` that started at `now`. `rate` is the size allowed per second.
    pub fn charge_work(&mut self, size: usize, rate: u64, now: Duration) {
        let cost = Duration::from_secs_f64(size as f64 / rate.max(1) as f64);
        self.0.charge_cost(cost, now);
    }
}
