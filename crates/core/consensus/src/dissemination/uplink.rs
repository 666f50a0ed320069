//! What a leader has sent that a quorum has not received, and how much more it may send.
//!
//! Votes and heartbeats wait behind the bodies on the same link, and followers replace a leader whose round trip is
//! slow. So a leader with more to relay than its link carries must keep that queue below their margin.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::{Committee, DeliveryWindow, Height};

use crate::config::{HEARTBEAT_INTERVAL, compute_slow_margin};

/// The least that may be in flight, which is 50 ms of a link of 20 Mbit/s.
pub(super) const MIN_UPLINK_BYTES: usize = 128 << 10;
/// The most bytes in flight per follower. It bounds the queue when the rate of a fast uplink collapses.
const MAX_RELAYED_BYTES: usize = 4 << 20;

#[derive(Debug)]
struct UnreceivedBlock {
    height: Height,
    /// Includes its headers, and the bodies that followers are only presumed to hold.
    byte_count: usize,
    /// The bodies that were sent.
    body_bytes: usize,
}

/// The leader's uplink in one view.
#[derive(Debug, Default)]
pub(super) struct Uplink {
    unreceived: VecDeque<UnreceivedBlock>,
    /// Leaves room for bursts and for the delays of busy hosts, so it is full only at a bottleneck.
    window: DeliveryWindow,
    /// The limit on the bodies in flight while the link is congested.
    max_body_bytes: Option<usize>,
    next_adjustment_at: Duration,
}

impl Uplink {
    /// Returns the copies that the next block may send or presume, in bytes. See [`DeliveryWindow::count_free_bytes`].
    pub(super) fn count_free_bytes(
        &self,
        min_bytes: usize,
        target_delay: Duration,
        committee: &Committee,
    ) -> usize {
        let follower_count = committee.get_peer_count();
        let max_bytes = MAX_RELAYED_BYTES * follower_count;
        self.window
            .count_free_bytes(min_bytes, target_delay)
            .min(max_bytes.saturating_sub(self.window.count_in_flight_bytes()))
            // A block is released as a whole, so one that took the whole window would leave the link idle.
            .min(follower_count.max(6) * MAX_BLOCK_BYTES / 12)
    }

    /// Returns how many of those bytes it may send. The limit is spread over the eight blocks of a round trip.
    pub(super) fn count_free_body_bytes(&self) -> usize {
        self.max_body_bytes.map_or(usize::MAX, |limit| {
            limit.saturating_sub(self.count_body_bytes()).min(limit / 8)
        })
    }

    /// Scales the limit on bodies so that `round_trip` exceeds `min_round_trip` by half of what counts as slow.
    pub(super) fn limit_queue(
        &mut self,
        round_trip: Duration,
        min_round_trip: Duration,
        now: Duration,
    ) {
        if now < self.next_adjustment_at {
            return;
        }
        // The present queue drains within one round trip, and the next heartbeat takes another.
        self.next_adjustment_at = now + 2 * round_trip + HEARTBEAT_INTERVAL;
        let target = min_round_trip + compute_slow_margin(min_round_trip) / 2;
        let factor = target.div_duration_f64(round_trip.max(target / 2));
        let limit = self
            .max_body_bytes
            .or((factor < 1.0).then(|| self.count_body_bytes()));
        self.max_body_bytes =
            limit.map(|limit| MIN_UPLINK_BYTES.max((limit as f64 * factor) as usize));
    }

    pub(super) fn remove_queue_limit(&mut self) {
        self.max_body_bytes = None;
    }

    pub(super) fn record_proposal(&mut self, height: Height, byte_count: usize, body_bytes: usize) {
        self.window.record_send(byte_count);
        self.unreceived.push_back(UnreceivedBlock {
            height,
            byte_count,
            body_bytes,
        });
    }

    /// Records that a quorum has received the proposals up to `height`.
    pub(super) fn record_reception(&mut self, height: Height, now: Duration) {
        while let Some(block) = self.unreceived.pop_front_if(|block| block.height <= height) {
            self.window.record_delivery(block.byte_count, now);
        }
    }

    /// Panics unless the window holds exactly the blocks in flight.
    pub(super) fn check_invariants(&self) {
        assert_eq!(
            self.window.count_in_flight_bytes(),
            self.unreceived
                .iter()
                .map(|block| block.byte_count)
                .sum::<usize>(),
            "the uplink window differs from the blocks in flight"
        );
    }

    fn count_body_bytes(&self) -> usize {
        self.unreceived.iter().map(|block| block.body_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit in kB after each (time, round trip) in milliseconds, with 4,000 kB of bodies in flight.
    fn list_limits(samples_ms: &[(u64, u64)]) -> Vec<Option<usize>> {
        let mut uplink = Uplink::default();
        uplink.record_proposal(Height(1), 5_000_000, 4_000_000);
        Vec::from_iter(samples_ms.iter().map(|&(now_ms, round_trip_ms)| {
            let [now, round_trip, min_round_trip] =
                [now_ms, round_trip_ms, 20].map(Duration::from_millis);
            uplink.limit_queue(round_trip, min_round_trip, now);
            uplink.max_body_bytes.map(|limit| limit / 1_000)
        }))
    }

    #[test]
    fn set_no_limit_without_a_queue() {
        assert_eq!(list_limits(&[(1_000, 24)]), [None]);
    }

    #[test]
    fn remove_a_queue_in_one_step_and_ignore_the_samples_before_it() {
        let limits = list_limits(&[(1_000, 100), (1_200, 60), (1_250, 20), (9_000, 1_000)]);
        assert_eq!(limits, [1_000, 1_000, 1_250, 131].map(Some));
    }
}
