//! How many committed blocks a replica fetches at a time.
//!
//! A long round trip needs many in flight. On a slow link they would only queue, and delay every other
//! message. So the window is a minimum plus what has arrived within two round trips and a margin.
//!
//! That minimum and the timeouts of the fetches assume 20 Mbit/s. Answers that arrive after their timeout
//! show a slower link, and the assumed rate is then halved.

use std::time::Duration;

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{Block, DeliveryWindow, ReplicaIndex, ReplicaSet, Request};

const MIN_WINDOW_BYTES: usize = 1 << 20;
const MAX_WINDOW_BYTES: usize = 32 << 20;
const QUEUEING_MARGIN: Duration = Duration::from_millis(100);
/// What a block takes of the window at least, which bounds the effect of a wrong estimate.
const MIN_BLOCK_WEIGHT: usize = 2 << 10;
/// Gives 2.5 Mbit/s, of which heartbeats and votes take half.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// See the module documentation.
#[derive(Debug, Default)]
pub(crate) struct CatchUpWindow {
    deliveries: DeliveryWindow,
    /// A later round trip includes the window's own queue.
    min_round_trip: Option<Duration>,
    /// The smoothed size of a request.
    mean_request_bytes: Option<usize>,
    /// How often the assumed rate has been halved, and the peers that have answered late since.
    backoff_exponent: u32,
    late_peers: ReplicaSet,
}

impl CatchUpWindow {
    /// Learns the size of requests from those of one block.
    pub(crate) fn record_sizes(&mut self, requests: &[Request]) {
        if let Some(sample) = count_bytes(requests).checked_div(requests.len()) {
            let mean = self.mean_request_bytes.unwrap_or(sample);
            self.mean_request_bytes = Some((7 * mean + sample) / 8);
        }
    }

    /// Records that a fetch has brought `requests`.
    pub(crate) fn record_delivery(&mut self, requests: &[Request], now: Duration) {
        self.record_sizes(requests);
        let weight = count_bytes(requests).max(MIN_BLOCK_WEIGHT);
        self.deliveries.record_send(weight);
        self.deliveries.record_delivery(weight, now);
    }

    /// Records that `peer` has answered after the timeout. A back-off takes more than `fault_limit` such
    /// peers, so faulty ones cannot obtain longer timeouts.
    pub(crate) fn record_late_answer(&mut self, peer: ReplicaIndex, fault_limit: usize) {
        self.late_peers.insert_replica(peer);
        if self.late_peers.count_replicas() > fault_limit {
            self.late_peers = ReplicaSet::default();
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        }
    }

    /// Returns how many times slower than 20 Mbit/s the link is assumed to be.
    pub(crate) fn get_backoff_factor(&self) -> u32 {
        1 << self.backoff_exponent
    }

    /// Forgets what the last catch-up has measured of the link.
    pub(crate) fn reset_measurements(&mut self) {
        *self = Self {
            mean_request_bytes: self.mean_request_bytes,
            ..Self::default()
        };
    }

    /// Returns the expected weight of `block`, whose header shows only the number of its requests.
    pub(crate) fn estimate_weight(&self, block: &Block) -> usize {
        let request_bytes = self.mean_request_bytes.unwrap_or(MAX_REQUEST_BYTES);
        (block.request_digests.len() * request_bytes).clamp(MIN_BLOCK_WEIGHT, MAX_BLOCK_BYTES)
    }

    /// Returns the weight that may be in flight, given the current `round_trip`.
    pub(crate) fn update_size(&mut self, round_trip: Duration) -> usize {
        let samples = self.min_round_trip.into_iter().chain([round_trip]);
        self.min_round_trip = samples.filter(|sample| !sample.is_zero()).min();
        let target_delay = QUEUEING_MARGIN + 2 * self.min_round_trip.unwrap_or_default();
        (self
            .deliveries
            .count_free_bytes(MIN_WINDOW_BYTES >> self.backoff_exponent, target_delay))
        .min(MAX_WINDOW_BYTES)
    }
}

pub(crate) fn count_bytes(requests: &[Request]) -> usize {
    requests
        .iter()
        .map(|request| request.as_bytes().len())
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn back_off_only_after_late_answers_of_more_than_f_peers() {
        let mut window = CatchUpWindow::default();
        for index in [1, 2].repeat(10) {
            window.record_late_answer(ReplicaIndex(index), 2);
        }
        assert_eq!(window.get_backoff_factor(), 1);
        for index in [3, 1, 2, 1, 2] {
            window.record_late_answer(ReplicaIndex(index), 2);
            assert_eq!(window.get_backoff_factor(), 2);
        }
        assert_eq!(window.update_size(Duration::ZERO), MIN_WINDOW_BYTES / 2);
        window.reset_measurements();
        assert_eq!(window.get_backoff_factor(), 1);
    }
}
