//! How much of an ordered call is in flight.
//!
//! A request has at most the bytes that the bank's link carries in a second, as the SDK measures them.
//! Its timeout starts when it is queued, so it includes the time that the earlier requests take. The
//! window keeps that sum below the timeout at the rate of that link, or of the bank's share of the ledger.

use std::time::Duration;

use heronfield_protocol::request::MAX_REQUEST_BYTES;

/// A call that has measured no latency yet sends this many requests.
const INITIAL_REQUEST_COUNT: usize = 2;
/// Enough to fill the SDK's window.
const MAX_REQUEST_COUNT: usize = 8;
/// A request that has timed out is sent again in this many parts.
const PART_COUNT: usize = 16;
/// Parts of a request with fewer operations are mostly overhead, and so hardly faster.
const MIN_DIVISIBLE_LENGTH: usize = 8;
/// This many timeouts in a row end the call.
const MAX_TIMEOUT_COUNT: u32 = 3;

pub(super) struct RequestWindow {
    /// The limit of requests in flight.
    pub request_count: usize,
    /// The limit of the size of a request with more than one of the caller's operations.
    pub request_bytes: usize,
    /// The timeouts since the last answer.
    timeout_count: u32,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            request_count: INITIAL_REQUEST_COUNT,
            request_bytes: MAX_REQUEST_BYTES,
            timeout_count: 0,
        }
    }
}

impl RequestWindow {
    /// The requests in flight are small for a link that has proven faster, so new ones need not wait for them.
    pub fn record_faster_link(&mut self) {
        if self.request_bytes == MAX_REQUEST_BYTES {
            self.request_count = MAX_REQUEST_COUNT.min(self.request_count + INITIAL_REQUEST_COUNT);
        }
    }

    /// Records that a request was answered `latency` after it was queued.
    pub fn record_answer(&mut self, latency: Duration, timeout: Duration) {
        self.timeout_count = 0;
        if latency > timeout / 2 {
            self.request_count = self.request_count.div_ceil(2);
        } else if latency < timeout / 4 {
            match self.request_bytes < MAX_REQUEST_BYTES {
                true => self.request_bytes = MAX_REQUEST_BYTES.min(2 * self.request_bytes),
                false => self.request_count = MAX_REQUEST_COUNT.min(self.request_count + 1),
            }
        }
    }

    /// Records the timeout of a request of `length` operations and `byte_count` bytes, and returns whether
    /// a retry may be faster. `is_pipelined` tells whether the request was queued behind another.
    pub fn record_timeout(&mut self, length: usize, byte_count: usize, is_pipelined: bool) -> bool {
        (self.request_count, self.request_bytes) = (1, byte_count.div_ceil(PART_COUNT));
        // The link may still hold the bytes of the requests that timed out before.
        let was_queued = is_pipelined || self.timeout_count > 0;
        self.timeout_count += 1;
        self.timeout_count < MAX_TIMEOUT_COUNT && (was_queued || length >= MIN_DIVISIBLE_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    #[test]
    fn retry_a_short_request_only_if_it_was_queued_behind_abandoned_ones() {
        assert!(!RequestWindow::default().record_timeout(1, 300, false));
        for (length, is_pipelined) in [(100, false), (1, true)] {
            let mut window = RequestWindow::default();
            assert!(window.record_timeout(length, 4_000, is_pipelined));
            assert!(window.record_timeout(1, 300, false));
            assert!(!window.record_timeout(1, 300, false));
            window.record_answer(TIMEOUT / 3, TIMEOUT);
            assert!(window.record_timeout(length, 4_000, is_pipelined));
            window.record_answer(TIMEOUT / 3, TIMEOUT);
            assert!(!window.record_timeout(1, 300, false));
        }
    }

    #[test]
    fn keep_the_requests_in_flight_within_the_timeout() {
        for full_request_ms in [1, 300, 1_700, 2_400, 4_000, 9_000, 30_000, 100_000] {
            let mut window = RequestWindow::default();
            assert!(window.record_timeout(100, MAX_REQUEST_BYTES, false));
            for _ in 0..50 {
                let byte_count = window.request_count * window.request_bytes;
                let latency = Duration::from_millis(full_request_ms) * byte_count as u32
                    / MAX_REQUEST_BYTES as u32;
                assert!(latency < TIMEOUT, "full_request_ms={full_request_ms}");
                window.record_answer(latency, TIMEOUT);
            }
            assert_eq!(
                window.request_count == MAX_REQUEST_COUNT,
                full_request_ms <= 300,
                "full_request_ms={full_request_ms}"
            );
        }
    }
}
