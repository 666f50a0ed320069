//! The limit on one bank's requests per second, which bounds its share of signature verification.
//!
//! The SDK batches, so it stays far below the limit. Operations count only while the bank exceeds its budget for
//! look-ups: that budget acts after ordering, so the look-ups that it throttles could otherwise saturate execution.
//! They also count, at the cost that execution has measured, while the bank's old reads are slow.

use std::time::{Duration, Instant};

use heronfield_protocol::TokenBucket;

/// The inverse of the sustained rate: 10,000 requests per second.
const REQUEST_INTERVAL: Duration = Duration::from_micros(100);
/// How far a bank may run ahead of the sustained rate: 1,000 requests.
const BURST_DURATION: Duration = Duration::from_millis(100);
/// The inverse of 200,000 operations per second, four times the look-ups that the default budget allows.
const OPERATION_INTERVAL: Duration = Duration::from_micros(5);
/// How long operations count after a throttled look-up, and requests without a demand after a debt.
const OPERATION_LIMIT_DURATION: Duration = Duration::from_secs(1);
/// While a bank exceeds its credit, the inverse of the 16 kB/s of requests without a demand that are admitted.
const UNDEMANDED_BYTE_INTERVAL: Duration = Duration::from_micros(64);
const UNDEMANDED_BURST_DURATION: Duration = Duration::from_secs(1);
/// The inverse of the 2 kB/s of such requests up to which a session is nearly idle.
const IDLE_SESSION_BYTE_INTERVAL: Duration = Duration::from_micros(500);
/// The copies of the largest such request take 0.3 s of a link of 20 Mbit/s.
const MAX_UNDEMANDED_REQUEST_BYTES: usize = 128 << 10;

/// How long a measured cost applies. It outlasts the pause after one request.
const MEASURED_COST_DURATION: Duration = Duration::from_secs(5);
/// Bounds the pause that an outdated measurement can cause.
const MAX_MEASURED_REQUEST_COST: Duration = Duration::from_secs(3);

/// Why the operations of a bank count toward its rate.
#[derive(Clone, Copy, Debug)]
pub enum OperationLimit {
    /// Execution has throttled its look-ups.
    LookupsThrottled,
    /// Its old reads are so slow that each of its operations must count as this long.
    MeasuredCost(Duration),
}

/// What one session has sent without a demand while its bank exceeded its credit, whether or not it was admitted.
pub(crate) struct SessionUsage(TokenBucket);

impl Default for SessionUsage {
    fn default() -> Self {
        Self(TokenBucket::new(UNDEMANDED_BURST_DURATION))
    }
}

/// A token bucket with a pause in place of a refusal.
pub(crate) struct RequestLimiter {
    bucket: TokenBucket,
    /// For the nearly idle sessions, and for the others. So a flood refuses no single call of another session.
    undemanded_buckets: [TokenBucket; 2],
    origin: Instant,
    operations_limited_until: Instant,
    undemanded_limited_until: Instant,
    /// The last measured cost of an operation, and when it expires.
    measured_cost: (Duration, Instant),
}

impl RequestLimiter {
    pub fn new(now: Instant) -> Self {
        Self {
            bucket: TokenBucket::new(BURST_DURATION),
            undemanded_buckets: [UNDEMANDED_BURST_DURATION; 2].map(TokenBucket::new),
            origin: now,
            operations_limited_until: now,
            undemanded_limited_until: now,
            measured_cost: (Duration::ZERO, now),
        }
    }

    pub fn record_request(&mut self, now: Instant) {
        self.bucket
            .charge_cost(REQUEST_INTERVAL, now.saturating_duration_since(self.origin));
    }

    /// Charges the operations of a request, beyond what [`Self::record_request`] has charged.
    pub fn record_operations(&mut self, operation_count: u16, now: Instant) {
        let costs = [
            (OPERATION_INTERVAL, self.operations_limited_until),
            self.measured_cost,
        ];
        let costs = costs.into_iter().filter(|&(_, end)| now < end);
        if let Some(operation_cost) = costs.map(|(cost, _)| cost).max() {
            let cost = operation_cost
                .saturating_mul(operation_count.into())
                .min(MAX_MEASURED_REQUEST_COST);
            self.bucket.charge_cost(
                cost.saturating_sub(REQUEST_INTERVAL),
                now.saturating_duration_since(self.origin),
            );
        }
    }

    /// Starts the limit of [`Self::admit_undemanded_request`], because the bank has exceeded its credit.
    pub fn limit_undemanded_requests(&mut self, now: Instant) {
        self.undemanded_limited_until = now + OPERATION_LIMIT_DURATION;
    }

    /// Returns whether to admit a request of `byte_count` bytes that no demand has announced.
    ///
    /// Replicas read a bank that they pause at different times, and send each other every request that only some have. So
    /// admitting all that they read would fill their uplinks several times over. The limit ends when the pauses do.
    pub fn admit_undemanded_request(
        &mut self,
        session_usage: &mut SessionUsage,
        byte_count: usize,
        now: Instant,
    ) -> bool {
        if now >= self.undemanded_limited_until {
            return true;
        }
        if self.get_required_pause(now).is_some() {
            self.limit_undemanded_requests(now);
        }
        let now = now.saturating_duration_since(self.origin);
        let SessionUsage(session_bucket) = session_usage;
        session_bucket.charge_cost(IDLE_SESSION_BYTE_INTERVAL * byte_count as u32, now);
        let is_session_busy = session_bucket.get_excess(now).is_some();
        let bucket = &mut self.undemanded_buckets[usize::from(is_session_busy)];
        let is_admitted = byte_count <= MAX_UNDEMANDED_REQUEST_BYTES && bucket.has_capacity(now);
        if is_admitted {
            bucket.charge_cost(UNDEMANDED_BYTE_INTERVAL * byte_count as u32, now);
        }
        is_admitted
    }

    /// Makes operations count for a while.
    pub fn limit_operations(&mut self, limit: OperationLimit, now: Instant) {
        match limit {
            OperationLimit::LookupsThrottled => {
                self.operations_limited_until = now + OPERATION_LIMIT_DURATION
            }
            OperationLimit::MeasuredCost(cost) => {
                self.measured_cost = (cost, now + MEASURED_COST_DURATION)
            }
        }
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

    #[test]
    fn admit_a_single_call_while_other_sessions_of_the_bank_flood() {
        let start = Instant::now();
        let mut limiter = RequestLimiter::new(start);
        let mut flood_usages: [SessionUsage; 15] = Default::default();
        let mut admitted_bytes = 0;
        for offset_ms in 0..10_000 {
            let now = start + Duration::from_millis(offset_ms);
            limiter.limit_undemanded_requests(now);
            for usage in &mut flood_usages {
                let is_admitted = limiter.admit_undemanded_request(usage, 200, now);
                admitted_bytes += 200 * usize::from(is_admitted);
            }
            if offset_ms % 1_000 == 999 {
                let usage = &mut SessionUsage::default();
                assert!(
                    limiter.admit_undemanded_request(usage, 200, now),
                    "offset_ms={offset_ms}"
                );
            }
        }
        // The rate of 11 s, and the burst of the nearly idle sessions.
        assert!(
            admitted_bytes < 12 * 16_000,
            "admitted_bytes={admitted_bytes}"
        );
    }

    #[test]
    fn count_operations_only_for_a_second_after_a_throttled_lookup() {
        let start = Instant::now();
        let mut limiter = RequestLimiter::new(start);
        let send_burst = |limiter: &mut RequestLimiter, offset_ms| {
            let now = start + Duration::from_millis(offset_ms);
            for _ in 0..10 {
                limiter.record_request(now);
                limiter.record_operations(4000, now);
            }
            limiter.get_required_pause(now)
        };
        assert_eq!(send_burst(&mut limiter, 0), None);
        limiter.limit_operations(OperationLimit::LookupsThrottled, start);
        assert_eq!(
            send_burst(&mut limiter, 500),
            Some(Duration::from_millis(100))
        );
        assert_eq!(send_burst(&mut limiter, 1000), None);
    }
}
