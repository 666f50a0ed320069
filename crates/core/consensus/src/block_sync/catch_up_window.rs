//! How many committed blocks a replica fetches at a time.
//!
//! A long round trip needs many in flight. On a slow link they would only queue, and delay every other
//! message. So the window is a minimum plus what has arrived within two round trips and a margin.

use std::time::Duration;

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{Block, DeliveryWindow, Request};

const MIN_WINDOW_BYTES: usize = 128 << 10;
/// A fetch waits for the bytes in flight at 20 Mbit/s. A full window counts as at least this size, so on a slower
/// link its own queue still ends before that timeout.
const MIN_FULL_WINDOW_BYTES: usize = 8 * MIN_WINDOW_BYTES;
const MAX_WINDOW_BYTES: usize = 32 << 20;
const QUEUEING_MARGIN: Duration = Duration::from_millis(100);
/// What a block takes of the window at least, which bounds the effect of a wrong estimate.
const MIN_BLOCK_WEIGHT: usize = 2 << 10;

/// The recent deliveries and request sizes from which the window is computed.
#[derive(Debug, Default)]
pub(crate) struct CatchUpWindow {
    deliveries: DeliveryWindow,
    /// A later round trip includes the window's own queue.
    min_round_trip: Option<Duration>,
    /// Whether further committed blocks wait for room.
    pub(crate) is_full: bool,
    /// The smoothed size of a request.
    mean_request_bytes: Option<usize>,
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

    /// Forgets what the last catch-up has measured of the link.
    pub(crate) fn reset_measurements(&mut self) {
        (self.deliveries, self.min_round_trip) = Default::default();
    }

    /// Returns the expected weight of `block`, whose header shows only the number of its requests.
    pub(crate) fn estimate_weight(&self, block: &Block) -> usize {
        let request_bytes = self.mean_request_bytes.unwrap_or(MAX_REQUEST_BYTES);
        (block.request_digests.len() * request_bytes).clamp(MIN_BLOCK_WEIGHT, MAX_BLOCK_BYTES)
    }

    /// Returns the bytes that a new fetch may be queued behind, if fetches of `weight` are in flight.
    pub(crate) fn estimate_queued_bytes(&self, weight: usize) -> usize {
        match self.is_full {
            true => weight.max(MIN_FULL_WINDOW_BYTES),
            false => weight,
        }
    }

    /// Returns the weight that may be in flight, given the current `round_trip`.
    pub(crate) fn update_size(&mut self, round_trip: Duration) -> usize {
        let samples = self.min_round_trip.into_iter().chain([round_trip]);
        self.min_round_trip = samples.filter(|sample| !sample.is_zero()).min();
        let target_delay = QUEUEING_MARGIN + 2 * self.min_round_trip.unwrap_or_default();
        self.deliveries
            .count_free_bytes(MIN_WINDOW_BYTES, target_delay)
            .min(MAX_WINDOW_BYTES)
    }
}

pub(crate) fn count_bytes(requests: &[Request]) -> usize {
    requests
        .iter()
        .map(|request| request.as_bytes().len())
        .sum()
}
