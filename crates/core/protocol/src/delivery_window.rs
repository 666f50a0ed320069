//! Flow control without a clock: the caller passes the time since any fixed origin.

use std::collections::VecDeque;
use std::time::Duration;

/// The default of `max_target_delay`.
const MAX_TARGET_DELAY: Duration = Duration::from_secs(4);

/// Keeps a first-in, first-out queue short in time, whatever limits its rate.
///
/// It admits a minimum plus the bytes that were delivered within the last `target_delay`. At a
/// bottleneck, Little's law then makes the delay `target_delay` plus the time that the minimum takes.
/// Without one, each round trip multiplies the window by `target_delay` over that round trip.
#[derive(Debug)]
pub struct DeliveryWindow {
    max_target_delay: Duration,
    sent_bytes: u64,
    delivered_bytes: u64,
    /// The time of each recent delivery, and `delivered_bytes` before it.
    deliveries: VecDeque<(Duration, u64)>,
}

impl Default for DeliveryWindow {
    fn default() -> Self {
        Self::new(MAX_TARGET_DELAY)
    }
}

impl DeliveryWindow {
    /// Creates a window that forgets deliveries older than `max_target_delay`.
    pub fn new(max_target_delay: Duration) -> Self {
        Self {
            max_target_delay,
            sent_bytes: 0,
            delivered_bytes: 0,
            deliveries: VecDeque::new(),
        }
    }

    /// Records that `byte_count` bytes have entered the queue.
    pub fn record_send(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count as u64;
    }

    /// Records that `byte_count` of the bytes in flight have left the queue.
    pub fn record_delivery(&mut self, byte_count: usize, now: Duration) {
        let is_old = |delivery: &mut (Duration, u64)| delivery.0 + self.max_target_delay < now;
        while self.deliveries.pop_front_if(is_old).is_some() {}
        self.deliveries.push_back((now, self.delivered_bytes));
        self.delivered_bytes += byte_count as u64;
    }

    /// Stops counting `byte_count` of the bytes in flight, and restarts from the minimum.
    pub fn record_loss(&mut self, byte_count: usize) {
        self.sent_bytes -= byte_count as u64;
        self.deliveries.clear();
    }

    /// Returns the bytes that were sent and not delivered.
    pub fn count_in_flight_bytes(&self) -> usize {
        (self.sent_bytes - self.delivered_bytes) as usize
    }

    /// Returns the bytes that were delivered within `period` before the last delivery, that one included.
    pub fn count_delivered_bytes(&self, period: Duration) -> usize {
        let end = self.deliveries.back().map_or(Duration::ZERO, |last| last.0);
        let index = self
            .deliveries
            .partition_point(|&(time, _)| time + period < end);
        let earliest = self.deliveries.get(index);
        earliest.map_or(0, |(_, earlier_bytes)| self.delivered_bytes - earlier_bytes) as usize
    }

    /// Returns how many more bytes may be sent. The period ends at the last delivery, so the result
    /// does not change with time alone.
    pub fn count_free_bytes(&self, min_bytes: usize, target_delay: Duration) -> usize {
        (min_bytes + self.count_delivered_bytes(target_delay))
            .saturating_sub(self.count_in_flight_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_the_target_delay_while_the_rate_falls_and_rises() {
        const ITEM_BYTES: usize = 1_000;
        let target_delay = Duration::from_millis(100);
        let (mut window, mut now) = (DeliveryWindow::default(), Duration::ZERO);
        for item_time in [1, 10, 2].map(Duration::from_millis) {
            // The items that are already queued take up to ten times as long.
            let end = now + 12 * target_delay;
            while now < end {
                while window.count_free_bytes(ITEM_BYTES, target_delay) > 0 {
                    window.record_send(ITEM_BYTES);
                }
                now += item_time;
                window.record_delivery(ITEM_BYTES, now);
            }
            let delay = item_time * (window.count_in_flight_bytes() / ITEM_BYTES) as u32;
            assert_eq!(delay, target_delay + item_time);
        }
    }

    #[test]
    fn restart_from_the_minimum_after_a_pause() {
        let mut window = DeliveryWindow::default();
        window.record_send(5_001);
        window.record_delivery(5_000, Duration::ZERO);
        window.record_delivery(1, 2 * MAX_TARGET_DELAY);
        assert_eq!(window.count_free_bytes(100, 3 * MAX_TARGET_DELAY), 101);
    }
}
