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
/// The latency of a session with a lasting backlog, unless commits are slow. Any other session keeps its
/// rate when the latency suddenly rises to half of this.
pub(super) const TARGET_LATENCY: Duration = Duration::from_millis(2_500);
/// A target below the latency without a queue would shrink the window to one request, and shorten no
/// latency. So the target is at least this multiple of that latency, which varies by one sync in three.
const UNQUEUED_LATENCY_GAIN: f64 = 1.5;
/// Suffices for a commit that takes 5 s.
const MAX_TARGET_LATENCY: Duration = Duration::from_millis(7_500);
/// After `busy`, the limit regains this fraction of the answered bytes, so few requests are refused.
const RECOVERY_DIVISOR: usize = 16;
/// The time that one request should take on the bank's own link.
const LINK_PERIOD: Duration = Duration::from_secs(1);
/// Seven copies take under 2 s at 128 kbit/s.
const MIN_LINK_BYTES: usize = 4 << 10;
/// Bounds the extrapolation from one answer, because a traffic shaper passes a short burst at once.
const MAX_LINK_GAIN: f64 = 16.0;
/// The latency of a request of up to this size is taken for that of a commit.
const MAX_SHORT_REQUEST_BYTES: usize = MIN_LINK_BYTES / 8;
/// The size that may be tried on that assumption alone. It is too long for a direct request.
const PROBE_BYTES: usize = MIN_LINK_BYTES / 2 * 3;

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
    /// The bytes of broadcasts that the bank's link is known to carry in [`LINK_PERIOD`]. They bound the burst.
    link_bytes: usize,
    /// The latency of the last short request, or any lower one since. It is not time on the bank's link.
    commit_latency: Option<Duration>,
    max_target_latency: Duration,
    /// What the replicas are believed to hold for this session.
    limit_bytes: usize,
    in_flight_count: usize,
    /// Whether the last request that was sent with nothing in flight was large.
    has_started_with_backlog: bool,
    /// The latency of the last request that was sent without a queue, or any lower one since.
    unqueued_latency: Duration,
}

impl Window {
    pub(super) fn new(call_timeout: Duration) -> Self {
        // Other sessions' queues look like slow commits, so sessions that share a bottleneck raise each other's
        // targets to this limit. It leaves slack in the half of the timeout that a batch has left when it is sent.
        let max_target_latency = (call_timeout / 8 * 3).clamp(TARGET_LATENCY, MAX_TARGET_LATENCY);
        Self {
            deliveries: DeliveryWindow::new(max_target_latency),
            burst_bytes: MAX_REQUEST_BYTES,
            link_bytes: MIN_LINK_BYTES,
            commit_latency: None,
            max_target_latency,
            limit_bytes: MAX_WINDOW_BYTES,
            in_flight_count: 0,
            has_started_with_backlog: false,
            unqueued_latency: Duration::ZERO,
        }
    }

    /// One request always fits. Small ones are limited to the number of full ones in the largest window.
    pub(super) fn has_room_for(&self, byte_count: usize) -> bool {
        // Small requests come from a steady load, which must reach the followers if the leader delays it.
        let burst_bytes = match self.has_started_with_backlog && byte_count > MIN_LINK_BYTES {
            true => self.burst_bytes.min(self.link_bytes),
            false => self.burst_bytes,
        };
        self.in_flight_count == 0
            || self.in_flight_count < MAX_WINDOW_BYTES / MAX_OPEN_BYTES
                && self.deliveries.count_in_flight_bytes() + byte_count <= self.limit_bytes
                && self.count_free_bytes(burst_bytes) >= byte_count
    }

    /// Returns the size above which a batch is divided. Behind another request, it waits until all of it fits.
    pub(super) fn get_max_request_bytes(&self) -> usize {
        match self.in_flight_count {
            0 => self.count_free_bytes(self.link_bytes),
            _ => usize::MAX,
        }
    }

    pub(super) fn get_link_bytes(&self) -> usize {
        self.link_bytes
    }

    fn count_free_bytes(&self, burst_bytes: usize) -> usize {
        let target_latency =
            TARGET_LATENCY.max(self.unqueued_latency.mul_f64(UNQUEUED_LATENCY_GAIN));
        self.deliveries
            .count_free_bytes(burst_bytes, target_latency)
    }

    /// Records that the link has carried `share` of the copies of a broadcast of `byte_count` bytes within `latency`.
    pub(super) fn record_link_sample(&mut self, byte_count: usize, share: f64, latency: Duration) {
        let link_time = latency.saturating_sub(self.commit_latency.unwrap_or_default());
        self.commit_latency = match self.commit_latency {
            Some(previous) if byte_count > MAX_SHORT_REQUEST_BYTES => Some(previous.min(latency)),
            _ => Some(latency),
        };
        let extrapolate_bytes = |period: Duration, time| {
            (byte_count as f64 * MAX_LINK_GAIN.min(share * period.div_duration_f64(time))) as usize
        };
        // `commit_latency` may be too high, so a request must meet the target even if `latency` was all link time.
        let max_bytes = extrapolate_bytes(self.max_target_latency, latency).max(PROBE_BYTES);
        self.link_bytes = extrapolate_bytes(LINK_PERIOD, link_time)
            .min(max_bytes)
            .clamp(self.link_bytes, MAX_REQUEST_BYTES);
    }

    /// Returns whether the request is queued behind others: more than one batch's bytes are now in flight.
    pub(super) fn record_send(&mut self, byte_count: usize) -> bool {
        if self.in_flight_count == 0 {
            self.has_started_with_backlog = byte_count > MIN_LINK_BYTES / 2;
        }
        self.deliveries.record_send(byte_count);
        self.in_flight_count += 1;
        self.in_flight_count > 1 && self.deliveries.count_in_flight_bytes() > MAX_OPEN_BYTES
    }

    /// `was_queued` is the result of [`Self::record_send`].
    pub(super) fn record_answer(
        &mut self,
        byte_count: usize,
        was_queued: bool,
        latency: Duration,
        now: Duration,
    ) {
        if !was_queued || latency < self.unqueued_latency {
            self.unqueued_latency = latency;
        }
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
        (self.burst_bytes, self.link_bytes) = (0, MIN_LINK_BYTES);
        self.commit_latency = None;
        self.in_flight_count -= 1;
    }

    /// Records that an honest replica has no room for a request.
    pub(super) fn record_busy_refusal(&mut self) {
        self.limit_bytes = self
            .limit_bytes
            .min(self.deliveries.count_in_flight_bytes() / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_less_than_what_is_answered_in_half_of_the_call_timeout() {
        let mut window = Window::new(Duration::from_secs(10));
        for now in (0..20).map(Duration::from_secs) {
            let was_queued = window.record_send(MAX_OPEN_BYTES);
            window.record_answer(MAX_OPEN_BYTES, was_queued, Duration::from_secs(5), now);
        }
        while window.has_room_for(MAX_OPEN_BYTES) {
            window.record_send(MAX_OPEN_BYTES);
        }
        assert_eq!(window.in_flight_count, 4);
    }
}
