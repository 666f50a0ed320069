//! How much a follower may announce, and so how much work a leader cannot refuse.
//!
//! An overloaded leader must be able to serve all lanes in time, so each has a small window. A faulty
//! leader could hold the banks to one such window per deadline. So a full lane still admits requests at
//! the steady load, which the cluster has shown that it can carry.

use heronfield_protocol::Request;
use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::request::MAX_REQUEST_BYTES;

use super::lane::TOTAL_LANE_WEIGHT;
use super::request_pool::{compute_payload_weight, compute_weight};
use crate::config::TICK_INTERVAL;

/// Bounds the signatures in a window.
const MIN_REQUEST_WEIGHT: usize = 1 << 10;

pub(crate) fn compute_lane_weight(request: &Request) -> usize {
    compute_weight(request).max(MIN_REQUEST_WEIGHT)
}

/// The weight that one follower has announced, against the `size` of its window.
#[derive(Debug)]
pub(crate) struct LaneWindow {
    pub(crate) size: usize,
    /// The lane weight that is announced and not executed.
    weight: usize,
    /// The payload weight that a full window still admits.
    credit: f64,
}

impl LaneWindow {
    pub(crate) fn with_size(size: usize) -> Self {
        Self {
            size,
            weight: 0,
            credit: 0.0,
        }
    }

    /// Returns the most requests in one announcement.
    pub(crate) fn get_max_request_count(&self) -> usize {
        self.size.div_ceil(MIN_REQUEST_WEIGHT)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.weight >= self.size
    }

    /// Returns whether an announcement of `request_count` requests in `byte_count` bytes may take another.
    /// All of its requests must fit in one message.
    pub(crate) fn has_room(&self, request_count: usize, byte_count: usize) -> bool {
        request_count < self.get_max_request_count()
            && byte_count < MAX_BLOCK_BYTES
            && (!self.is_full() || self.credit > 0.0 && self.weight < TOTAL_LANE_WEIGHT)
    }

    /// Adds one tick of `rate`, which is a payload weight per second, and a quarter to drain a backlog.
    pub(crate) fn add_credit(&mut self, rate: f64) {
        let credit = 1.25 * rate * TICK_INTERVAL.as_secs_f64();
        self.credit = self.credit.min(0.0) + credit;
    }

    pub(crate) fn add_request(&mut self, request: &Request) {
        self.weight += compute_lane_weight(request);
        self.credit =
            (self.credit - compute_payload_weight(request) as f64).max(-(MAX_REQUEST_BYTES as f64));
    }

    pub(crate) fn release_weight(&mut self, weight: usize) {
        self.weight -= weight;
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::peer_message::MAX_PEER_MESSAGE_BYTES;

    use super::*;
    use crate::dissemination::request_pool::tests::build_request;

    #[test]
    fn end_an_announcement_before_its_requests_exceed_a_message() {
        let window = LaneWindow::with_size(TOTAL_LANE_WEIGHT);
        let max_bytes =
            MAX_PEER_MESSAGE_BYTES - MAX_REQUEST_BYTES - 4 * window.get_max_request_count();
        assert!(window.has_room(1, MAX_REQUEST_BYTES) && !window.has_room(1, max_bytes));
    }

    #[test]
    fn admit_the_steady_load_into_a_full_window_up_to_the_total_weight() {
        let request = build_request(1, 0, 1_000);
        let weight = compute_payload_weight(&request);
        let max_count = TOTAL_LANE_WEIGHT.div_ceil(compute_lane_weight(&request));
        for (requests_per_second, expected_count) in [(0, 1), (30, 38), (1_000, max_count)] {
            let (mut window, mut request_count) = (LaneWindow::with_size(1), 0);
            for _ in 0..1_000 / TICK_INTERVAL.as_millis() {
                window.add_credit((requests_per_second * weight) as f64);
                while window.has_room(0, 0) {
                    window.add_request(&request);
                    request_count += 1;
                }
            }
            assert_eq!(request_count, expected_count);
        }
    }
}
