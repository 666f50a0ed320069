//! The congestion window: how many bytes of requests a session keeps in flight.
//!
//! A backlog is cheapest in the SDK's own queue. At the replicas it would be refused, sent again and
//! verified again, so the window shrinks when replies show a long queueing delay. A delay that
//! outlasts the smallest window has another cause, such as a slow disk, and then stops counting.

use std::time::Duration;

use heronfield_protocol::request::BANK_WINDOW_BYTES;

/// Most of what a replica holds for a bank, which leaves room for requests signed again.
pub(crate) const MAX_WINDOW_BYTES: usize = BANK_WINDOW_BYTES / 4 * 3;
const INITIAL_WINDOW_BYTES: usize = 512 << 10;
const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// Keeps the tolerated delay below the time after which a queued request is signed again.
const MAX_EXTERNAL_DELAY: Duration = Duration::from_secs(2);

/// Returns whether a driver sends a request on a connection on which `queued_size` bytes wait. A
/// replica that reads too slowly misses the request and fetches it from a peer.
pub fn can_queue_request(queued_size: usize) -> bool {
    queued_size <= MAX_WINDOW_BYTES
}

#[derive(Debug)]
pub(super) struct Window {
    size_bytes: usize,
    in_flight_bytes: usize,
    /// The part of the queueing delay that a smaller window does not remove.
    external_delay: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            external_delay: Duration::ZERO,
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
        self.external_delay = self.external_delay.min(queueing_delay);
        if queueing_delay > MAX_QUEUEING_DELAY + self.external_delay {
            if self.size_bytes == MIN_WINDOW_BYTES && self.in_flight_bytes == byte_count {
                self.external_delay = queueing_delay.min(MAX_EXTERNAL_DELAY);
            }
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
        self.external_delay = Duration::ZERO;
        self.size_bytes = self
            .size_bytes
            .min(self.in_flight_bytes / 2)
            .max(MIN_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_BYTES: usize = 48 << 10;

    /// Fills the window 40 times, and returns the bytes of the last round. `compute_delay` maps the
    /// bytes in flight to their queueing delay.
    fn run_rounds(compute_delay: impl Fn(usize) -> Duration) -> usize {
        let (mut window, mut round_bytes) = (Window::default(), 0);
        for _ in 0..40 {
            while window.has_room_for(REQUEST_BYTES) {
                window.record_send(REQUEST_BYTES);
            }
            round_bytes = window.in_flight_bytes;
            while window.in_flight_bytes > 0 {
                window.record_completion(REQUEST_BYTES, compute_delay(round_bytes));
            }
        }
        round_bytes
    }

    #[test]
    fn reopen_under_a_constant_delay_but_not_under_an_own_queue() {
        assert!(run_rounds(|_| Duration::from_millis(900)) > MAX_WINDOW_BYTES / 2);
        let one_megabyte_per_second = |byte_count| Duration::from_micros(byte_count as u64);
        assert!(run_rounds(one_megabyte_per_second) < 500_000);
    }
}
