//! The congestion window: how many bytes of requests a session keeps in flight.
//!
//! A backlog is cheapest in the SDK's own queue. At the replicas it would be refused, sent again and
//! verified again, and in the bank's own link it would expire.

use std::time::Duration;

use heronfield_protocol::request::BANK_WINDOW_BYTES;

use super::queue::MAX_OPEN_BYTES;

/// Most of what a replica holds for a bank, which leaves room for requests signed again.
pub(crate) const MAX_WINDOW_BYTES: usize = BANK_WINDOW_BYTES / 4 * 3;
const INITIAL_WINDOW_BYTES: usize = 512 << 10;
/// A higher latency shrinks the window. A leader that delays requests for this long is replaced.
const MAX_LATENCY: Duration = Duration::from_millis(1_500);

/// Returns whether a driver sends a request on a connection on which `queued_size` bytes wait. A
/// replica that reads too slowly misses the request and fetches it from a peer.
pub fn can_queue_request(queued_size: usize) -> bool {
    queued_size <= MAX_WINDOW_BYTES
}

#[derive(Debug)]
pub(super) struct Window {
    size_bytes: usize,
    in_flight_bytes: usize,
    in_flight_count: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            in_flight_count: 0,
        }
    }
}

impl Window {
    /// One request always fits. Small ones are limited to the number of full ones in the largest window.
    pub(super) fn has_room_for(&self, byte_count: usize) -> bool {
        self.in_flight_bytes == 0
            || self.in_flight_bytes + byte_count <= self.size_bytes
                && self.in_flight_count < MAX_WINDOW_BYTES / MAX_OPEN_BYTES
    }

    pub(super) fn record_send(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count;
        self.in_flight_count += 1;
    }

    /// Releases a request. A full window of them multiplies the size by `2 - latency / MAX_LATENCY`, or
    /// at least by a half. A window that is less than half used does not grow.
    pub(super) fn record_completion(&mut self, byte_count: usize, latency: Duration) {
        let gain = (1.0 - latency.div_duration_f64(MAX_LATENCY)).max(-0.5);
        if gain < 0.0 || 2 * self.in_flight_bytes >= self.size_bytes {
            let size_bytes = self.size_bytes as f64 + gain * byte_count as f64;
            self.size_bytes = (size_bytes as usize).min(MAX_WINDOW_BYTES);
        }
        self.in_flight_bytes -= byte_count;
        self.in_flight_count -= 1;
    }

    /// Records that a batch has reached its deadline. Its request may still be queued, uncounted.
    pub(super) fn record_timeout(&mut self) {
        self.size_bytes = self.size_bytes.min(MAX_OPEN_BYTES);
    }

    /// Records that an honest replica has no room for a request.
    pub(super) fn record_busy_refusal(&mut self) {
        self.size_bytes = self.size_bytes.min(self.in_flight_bytes / 2);
    }
}
