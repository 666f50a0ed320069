//! How much of an ordered call is in flight.
//!
//! A request's timeout starts when it is queued, so it includes the time that the earlier requests take.
//! The window keeps that sum below the timeout at the rate of the bank's link, or of its share of the ledger.

use std::time::Duration;

use heronfield_protocol::request::MAX_REQUEST_OPERATIONS;

/// A call that has measured no latency yet sends this many requests.
const INITIAL_REQUEST_COUNT: usize = 2;
/// Enough to fill the SDK's window.
const MAX_REQUEST_COUNT: usize = 8;
/// Seven copies of this many of the longest transfers take under 4 s at 1 Mbit/s.
const MIN_REQUEST_LENGTH: usize = 256;

pub(super) struct RequestWindow {
    /// The limit of requests in flight.
    pub request_count: usize,
    /// The limit of the caller's operations in one request.
    pub request_length: usize,
    /// Whether long or pipelined requests have just timed out. The link may still hold their bytes.
    may_have_backlog: bool,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            request_count: INITIAL_REQUEST_COUNT,
            request_length: MAX_REQUEST_OPERATIONS,
            may_have_backlog: false,
        }
    }
}

impl RequestWindow {
    /// Records that a request was answered `latency` after it was queued.
    pub fn record_answer(&mut self, latency: Duration, timeout: Duration) {
        self.may_have_backlog = false;
        if latency > timeout / 2 {
            self.request_count = self.request_count.div_ceil(2);
        } else if latency < timeout / 4 {
            match self.request_length < MAX_REQUEST_OPERATIONS {
                true => self.request_length = MAX_REQUEST_OPERATIONS.min(2 * self.request_length),
                false => self.request_count = MAX_REQUEST_COUNT.min(self.request_count + 1),
            }
        }
    }

    /// Records the timeout of a request of `length` operations, and returns whether a retry may be faster.
    /// `is_pipelined` tells whether the request was queued behind another.
    pub fn record_timeout(&mut self, length: usize, is_pipelined: bool) -> bool {
        (self.request_count, self.request_length) = (1, MIN_REQUEST_LENGTH);
        let may_leave_backlog = is_pipelined || length > MIN_REQUEST_LENGTH;
        std::mem::replace(&mut self.may_have_backlog, may_leave_backlog) || may_leave_backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    #[test]
    fn retry_a_short_request_only_if_it_was_queued_behind_abandoned_ones() {
        for (length, is_pipelined) in [(MAX_REQUEST_OPERATIONS, false), (1, true)] {
            let mut window = RequestWindow::default();
            assert!(!window.record_timeout(MIN_REQUEST_LENGTH, false));
            assert!(window.record_timeout(length, is_pipelined));
            assert!(window.record_timeout(MIN_REQUEST_LENGTH, false));
            assert!(!window.record_timeout(MIN_REQUEST_LENGTH, false));
            assert!(window.record_timeout(length, is_pipelined));
            window.record_answer(TIMEOUT / 3, TIMEOUT);
            assert!(!window.record_timeout(MIN_REQUEST_LENGTH, false));
        }
    }

    #[test]
    fn keep_the_requests_in_flight_within_the_timeout() {
        for full_request_ms in [1, 300, 1_700, 2_400, 4_000, 9_000, 30_000, 100_000] {
            let mut window = RequestWindow::default();
            window.record_timeout(MAX_REQUEST_OPERATIONS, false);
            for _ in 0..50 {
                let operation_count = window.request_count * window.request_length;
                let latency = Duration::from_millis(full_request_ms) * operation_count as u32
                    / MAX_REQUEST_OPERATIONS as u32;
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
