//! The congestion window: how many bytes of requests a session keeps in flight.
//!
//! A backlog is cheapest in the SDK's own queue. At the replicas it would be refused, sent again and
//! verified again, so the window shrinks when replies show a long queueing delay.

use std::time::Duration;

use heronfield_protocol::request::BANK_WINDOW_BYTES;

/// Most of what a replica holds for a bank, which leaves room for requests signed again.
pub(crate) const MAX_WINDOW_BYTES: usize = BANK_WINDOW_BYTES / 4 * 3;
const INITIAL_WINDOW_BYTES: usize = 512 << 10;
const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Window {
    size_bytes: usize,
    in_flight_bytes: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
        }
    }
}

impl Window {
    /// One request always fits.
    pub(super) fn has_room_for(&self, byte_count: usize) -> bool {
        self.in_flight_bytes == 0 || self.in_flight_bytes + byte_count <= self.size_bytes
    }

    pub(super) fn record_send(&mut self, byte_count: usize) {
        self.in_flight_bytes += byte_count;
    }

    /// Releases a request. A full window of replies doubles or halves the size.
    pub(super) fn record_completion(&mut self, byte_count: usize, queueing_delay: Duration) {
        if queueing_delay > MAX_QUEUEING_DELAY {
            self.size_bytes = self
                .size_bytes
                .saturating_sub(byte_count / 2)
                .max(MIN_WINDOW_BYTES);
        } else if 2 * self.in_flight_bytes >= self.size_bytes {
            self.size_bytes = (self.size_bytes + byte_count).min(MAX_WINDOW_BYTES);
        }
        self.in_flight_bytes -= byte_count;
    }

    /// Stops further requests until those in flight are answered.
    pub(super) fn record_busy_refusal(&mut self) {
        self.size_bytes = self
            .size_bytes
            .min(self.in_flight_bytes / 2)
            .max(MIN_WINDOW_BYTES);
    }
}
