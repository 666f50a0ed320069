//! The congestion window: how many bytes of requests a session keeps in flight.
//!
//! A backlog is cheapest in the SDK's own queue. At the replicas it would be refused, sent again and
//! verified again.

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
const LONG_COMMIT_TIME: Duration = Duration::from_millis(600);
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
    max_target_latency: Duration,
    /// The latency of the last answer, as far as round trips and syncs explain it.
    commit_time: Duration,
    /// What the replicas are believed to hold for this session.
    limit_bytes: usize,
    in_flight_count: usize,
    /// The latency of the last request that was sent without a queue, or any lower one since.
    unqueued_latency: Duration,
    /// A batch is sent only while it has this much of its timeout left, so no longer latency is worth sustaining.
    max_sustained_latency: Duration,
    /// The most bytes that were recently answered within [`TARGET_LATENCY`], and when.
    peak: (usize, Duration),
}

impl Window {
    pub(super) fn new(call_timeout: Duration) -> Self {
        // Other sessions' queues look like slow commits, so sessions that share a bottleneck raise each other's
        // targets to this limit. It leaves slack in the half of the timeout that a batch has left when it is sent.
        let max_target_latency = (call_timeout / 8 * 3).clamp(TARGET_LATENCY, MAX_TARGET_LATENCY);
        Self {
            deliveries: DeliveryWindow::new(MAX_TARGET_LATENCY),
            max_target_latency,
            commit_time: Duration::ZERO,
            burst_bytes: MAX_REQUEST_BYTES,
            limit_bytes: MAX_WINDOW_BYTES,
            in_flight_count: 0,
            unqueued_latency: Duration::ZERO,
            max_sustained_latency: call_timeout / 2,
            peak: Default::default(),
        }
    }

    /// One request always fits. Small ones are limited to the number of full ones in the largest window.
    pub(super) fn has_capacity_for(&self, byte_count: usize) -> bool {
        self.in_flight_count == 0
            || self.in_flight_count < MAX_WINDOW_BYTES / MAX_OPEN_BYTES
                && self.deliveries.count_in_flight_bytes() + byte_count <= self.limit_bytes
                // The burst is always free, and is cheaper to test than the deliveries.
                && (self.deliveries.count_in_flight_bytes() + byte_count <= self.burst_bytes
                    || self.count_free_bytes() >= byte_count)
    }

    fn count_free_bytes(&self) -> usize {
        let unqueued_target = self.unqueued_latency.mul_f64(UNQUEUED_LATENCY_GAIN);
        let target_latency = unqueued_target
            .clamp(TARGET_LATENCY, self.max_target_latency)
            .max(self.commit_time.mul_f64(UNQUEUED_LATENCY_GAIN));
        // A session keeps its rate when even a request without a queue starts to take seconds, for whatever reason.
        // The sessions' earlier rates add up to no more than the cluster has carried, so this builds no queue.
        let sustained_bytes = match self.unqueued_latency < self.max_sustained_latency {
            true => self.peak.0 as f64 * unqueued_target.div_duration_f64(TARGET_LATENCY),
            false => 0.0,
        };
        (sustained_bytes as usize)
            .saturating_sub(self.deliveries.count_in_flight_bytes())
            .max(
                self.deliveries
                    .count_free_bytes(self.burst_bytes, target_latency),
            )
    }

    /// Returns whether the request is queued behind others: more than one batch's bytes are now in flight.
    pub(super) fn record_send(&mut self, byte_count: usize) -> bool {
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
        commit_time: Duration,
        now: Duration,
    ) {
        if !was_queued || latency < self.unqueued_latency {
            self.unqueued_latency = latency;
        }
        self.commit_time = commit_time.min(latency);
        // Even if each batch takes all of `latency` but the `commit_time`, a burst takes a quarter of the target.
        // After an outage, when all banks resume at once, it is less than one request.
        let batch_count =
            (TARGET_LATENCY / 4).div_duration_f64(latency.saturating_sub(commit_time));
        // Slow commits hold more bytes at the same rate, and the window grows only once per commit.
        let max_bytes = MAX_REQUEST_BYTES
            * if commit_time >= LONG_COMMIT_TIME {
                3
            } else {
                1
            };
        self.burst_bytes = max_bytes.min((batch_count * MAX_OPEN_BYTES as f64) as usize);
        self.deliveries.record_delivery(byte_count, now);
        let recent_bytes = self.deliveries.count_delivered_bytes(TARGET_LATENCY);
        if recent_bytes >= self.peak.0 || now >= self.peak.1 + MAX_TARGET_LATENCY {
            self.peak = (recent_bytes, now);
        }
        self.in_flight_count -= 1;
        self.limit_bytes = MAX_WINDOW_BYTES.min(self.limit_bytes + byte_count / RECOVERY_DIVISOR);
    }

    /// Records that a batch has reached its deadline. Its request may still be queued, uncounted.
    pub(super) fn record_timeout(&mut self, byte_count: usize) {
        self.deliveries.record_loss(byte_count);
        (self.burst_bytes, self.peak) = Default::default();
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
            window.record_answer(
                MAX_OPEN_BYTES,
                was_queued,
                Duration::from_secs(5),
                Duration::ZERO,
                now,
            );
        }
        while window.has_capacity_for(MAX_OPEN_BYTES) {
            window.record_send(MAX_OPEN_BYTES);
        }
        assert_eq!(window.in_flight_count, 4);
    }
}
