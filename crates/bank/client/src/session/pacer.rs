//! The interval between a session's requests, which decides how many operations share one.
//!
//! A request costs the cluster a signature and several TLS messages whatever its
//! size, and a bank sees the load of the cluster only in the latency of its own requests. So the
//! interval is a fraction of the base latency plus a multiple of the queueing delay. An idle bank
//! sends at once; when queues grow, every bank sends fewer and larger requests, which drains them.

use std::time::Duration;

use heronfield_transport::WindowedMinimum;

use super::retry_timer::MAX_PAUSE;

/// The base latency is the lowest sample of the current and the previous window.
const BASE_WINDOW: Duration = Duration::from_secs(60);
/// The weight of a new sample in a smoothed latency.
const SAMPLE_WEIGHT: f64 = 0.25;
/// A queue that outlasts [`MAX_PAUSE`] means too many requests, so it lengthens the interval by this
/// multiple of its delay, up to [`MAX_PAUSE`]. Any other delay lengthens it by half.
const STANDING_QUEUE_GAIN: u32 = 3;
/// The latency varies by this much plus `1 / JITTER_DIVISOR` of the base for reasons that larger
/// batches cannot remove, such as a busy disk or a missing replica.
const MIN_JITTER: Duration = Duration::from_millis(1);
const JITTER_DIVISOR: u32 = 8;
/// At this interval, requests cost too little to be the cause of a delay.
const MAX_INTERVAL: Duration = Duration::from_millis(150);

/// Estimates latency and derives the time of the next request from it.
#[derive(Debug, Default)]
pub(super) struct Pacer {
    /// Only a rise is smoothed: a lower sample replaces it.
    smoothed_latency: Duration,
    base_latency: WindowedMinimum,
    recent_latency: WindowedMinimum,
    /// The part of the interval that answers queueing.
    congestion_interval: Duration,
    last_operation_count: usize,
    last_sent_at: Duration,
}

impl Pacer {
    /// Records that a request was answered at `now`, `latency` after it was signed.
    pub(super) fn record_latency(&mut self, latency: Duration, now: Duration) {
        self.smoothed_latency = match latency.checked_sub(self.smoothed_latency) {
            Some(rise) if !self.smoothed_latency.is_zero() => {
                self.smoothed_latency + rise.mul_f64(SAMPLE_WEIGHT)
            }
            _ => latency,
        };
        let base_latency = self.base_latency.record_sample(latency, BASE_WINDOW, now);
        let queueing_delay = self.smoothed_latency.saturating_sub(base_latency);
        let standing_delay = self
            .recent_latency
            .record_sample(latency, MAX_PAUSE, now)
            .saturating_sub(base_latency + MIN_JITTER + base_latency / JITTER_DIVISOR);
        self.congestion_interval =
            queueing_delay / 2 + (standing_delay * STANDING_QUEUE_GAIN).min(MAX_PAUSE);
    }

    /// Forgets the recent latencies, because their cause was no queue, which a longer interval could shorten.
    pub(super) fn discard_queueing_delay(&mut self) {
        self.smoothed_latency = self.get_base_latency();
        self.recent_latency = WindowedMinimum::default();
        self.congestion_interval = Duration::ZERO;
    }

    /// Records a request that follows one unanswered for `oldest_age`. That age shows a queue before
    /// any reply can, so a stalled cluster gets ever fewer and larger requests.
    pub(super) fn record_send(
        &mut self,
        operation_count: usize,
        oldest_age: Duration,
        now: Duration,
    ) {
        (self.last_sent_at, self.last_operation_count) = (now, operation_count);
        let queueing_delay = oldest_age.saturating_sub(self.get_base_latency());
        self.congestion_interval = self.congestion_interval.max(queueing_delay / 2);
    }

    /// Returns the earliest time at which a batch that is not full may be sent.
    pub(super) fn get_next_send_time(&self) -> Duration {
        // A wait delays every operation of a batch but saves only one request, so a busy bank waits less.
        let batch_factor = (self.last_operation_count.max(1) as f64).sqrt();
        let base_interval = (self.get_base_latency() / JITTER_DIVISOR).div_f64(batch_factor);
        // Without a queue the cluster has capacity to spare, and waiting would only add latency.
        let base_interval = base_interval.min(self.congestion_interval * STANDING_QUEUE_GAIN);
        let congestion_interval = self.congestion_interval.saturating_sub(MIN_JITTER);
        self.last_sent_at + (base_interval + congestion_interval).min(MAX_INTERVAL)
    }

    pub(super) fn get_base_latency(&self) -> Duration {
        self.base_latency.get_minimum().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval after one reply every 20 ms with the given latencies.
    fn compute_interval_ms(latencies_ms: &[u64]) -> u128 {
        let mut pacer = Pacer::default();
        for (index, &latency_ms) in (0..).zip(latencies_ms) {
            let now = Duration::from_millis(20 * index);
            pacer.record_latency(Duration::from_millis(latency_ms), now);
        }
        pacer.get_next_send_time().as_millis()
    }

    #[test]
    fn wait_longer_for_a_standing_queue_than_for_a_pause() {
        assert_eq!(compute_interval_ms(&[50; 10]), 0);
        let pause_interval_ms = compute_interval_ms(&[50, 50, 50, 70, 70]);
        assert!((1..10).contains(&pause_interval_ms), "{pause_interval_ms}");
        let standing_queue = [50, 70, 70, 70, 70, 70, 70, 70];
        assert!(compute_interval_ms(&[50, 57, 57, 57, 57, 57, 57, 57]) < 10);
        assert!(compute_interval_ms(&standing_queue) > 3 * pause_interval_ms);
        assert_eq!(
            compute_interval_ms(&[&standing_queue[..], &[50]].concat()),
            0
        );
    }
}
