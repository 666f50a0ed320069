//! The limit on one bank's requests per second, which bounds its share of signature verification.
//!
//! It counts requests, not operations. The SDK batches, so it stays far below the limit.

use std::time::{Duration, Instant};

use heronfield_protocol::TokenBucket;

/// The inverse of the sustained rate: 10,000 requests per second.
const REQUEST_INTERVAL: Duration = Duration::from_micros(100);
/// How far a bank may run ahead of the sustained rate: 1,000 requests.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// A token bucket with a pause in place of a refusal.
pub(crate) struct RequestLimiter {
    bucket: TokenBucket,
    origin: Instant,
}

impl RequestLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(BURST_DURATION),
            origin: now,
        }
    }

    pub fn record_request(&mut self, now: Instant) {
        self.bucket
            .charge_cost(REQUEST_INTERVAL, now.saturating_duration_since(self.origin));
    }

    /// Returns how long the bank's connections must not be read.
    pub fn get_required_pause(&self, now: Instant) -> Option<Duration> {
        self.bucket
            .get_excess(now.saturating_duration_since(self.origin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_only_for_the_excess_over_the_burst() {
        let start = Instant::now();
        let mut limiter = RequestLimiter::new(start);
        for request_index in 0..5000 {
            let now = start + request_index * REQUEST_INTERVAL;
            limiter.record_request(now);
            assert_eq!(
                limiter.get_required_pause(now),
                None,
                "request_index={request_index}"
            );
        }
        let now = start + Duration::from_secs(60);
        (0..1500).for_each(|_| limiter.record_request(now));
        assert_eq!(
            limiter.get_required_pause(now),
            Some(500 * REQUEST_INTERVAL)
        );
    }
}
