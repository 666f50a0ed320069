//! The congestion window: how many bytes of requests a session keeps in flight.
//!
//! A backlog is cheapest in the SDK's own queue. At the replicas it would be refused, sent again and
//! verified again, and in the bank's own link it would expire.

use std::time::Duration;

use heronfield_protocol::DeliveryWindow;
use heronfield_protocol::request::{BANK_WINDOW_BYTES, MAX_REQUEST_BYTES};

use super::queue::MAX_OPEN_BYTES;

/// Most of what a replica holds for a bank, which leaves room for requests signed again.
pub(crate) const MAX_WINDOW_BYTES: usize = BANK_WINDOW_BYTES / 4 * 3;
/// The latency of a session with a lasting backlog. Any other session keeps its rate when the latency
/// suddenly rises to half of this.
pub(super) const TARGET_LATENCY: Duration = Duration::from_millis(2_500);
/// After `busy`, the limit regains this fraction of the answered bytes, so few requests are refused.
const RECOVERY_DIVISOR: usize = 16;

/// Returns whether a driver sends a request on a connection on which `queued_size` bytes wait. A
/// replica that reads too slowly misses the request and fetches it from a peer.
pub fn can_queue_request(queued_size: usize) -> bool {
    queued_size <= MAX_WINDOW_BYTES
}

#[derive(Debug)]
pub(super) struct Window {
    deliveries: DeliveryWindow,
    /// What a session may send beyond its recent rate.
    burst_bytes: usize,
    /// What the replicas are believed to hold for this session.
    limit_bytes: usize,
    in_flight_count: usize,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            deliveries: DeliveryWindow::default(),
            burst_bytes: MAX_REQUEST_BYTES,
            limit_bytes: MAX_WINDOW_BYTES,
            in_flight_count: 0,
        }
    }
}

impl Window {
    /// One request always fits. Small ones are limited to the number of full ones in the largest window.
    pub(super) fn has_room_for(&self, byte_count: usize) -> bool {
        self.in_flight_count == 0
            || self.in_flight_count < MAX_WINDOW_BYTES / MAX_OPEN_BYTES
                && self.deliveries.count_in_flight_bytes() + byte_count <= self.limit_bytes
                && self
                    .deliveries
                    .count_free_bytes(self.burst_bytes, TARGET_LATENCY)
                    >= byte_count
    }

    pub(super) fn record_send(&mut self, byte_count: usize) {
        self.deliveries.record_send(byte_count);
        self.in_flight_count += 1;
    }

    pub(super) fn record_answer(&mut self, byte_count: usize, latency: Duration, now: Duration) {
        // Even if each batch takes the whole `latency`, a burst takes a quarter of the target.
        // After an outage, when all banks resume at once, it is less than one request.
        let batch_count = (TARGET_LATENCY / 4).div_duration_f64(latency);
        self.burst_bytes = MAX_REQUEST_BYTES.min((batch_count * MAX_OPEN_BYTES as f64) as usize);
        self.deliveries.record_delivery(byte_count, now);
        self.in_flight_count -= 1;
        self.limit_bytes = MAX_WINDOW_BYTES.min(self.limit_bytes + byte_count / RECOVERY_DIVISOR);
    }

    /// Records that a batch has reached its deadline. Its request may still be queued, uncounted.
    pub(super) fn record_timeout(&mut self, byte_count: usize) {
        self.deliveries.record_loss(byte_count);
        self.burst_bytes = 0;
        self.in_flight_count -= 1;
    }

    /// Records that an honest replica has no room for a request.
    pub(super) fn record_busy_refusal(&mut self) {
        self.limit_bytes = self
            .limit_bytes
            .min(self.deliveries.count_in_flight_bytes() / 2);
    }
}
