//! How long a bank loop lets requests accumulate before it reads again.
//!
//! A signature costs a third as much in a batch of 16 as alone, and a wake-up is shared by the
//! batch too. The interval follows the round trip between replicas, of which a request needs two
//! and a half, so it stays a small part of the latency. Scarce CPU lengthens that round trip as well.

use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaStatus;

use crate::ReplicaConfig;
use crate::monitoring::SharedStatus;

const ROUND_TRIP_DIVISOR: u32 = 4;
const DEFAULT_MAX_INTERVAL_US: u16 = 1000;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct InputInterval {
    pub duration: Duration,
    max_duration: Duration,
    next_update_at: Instant,
}

impl InputInterval {
    pub fn new(config: &ReplicaConfig) -> Self {
        let max_interval_us = config
            .max_input_interval_us
            .unwrap_or(DEFAULT_MAX_INTERVAL_US);
        Self {
            duration: Duration::ZERO,
            max_duration: Duration::from_micros(max_interval_us.into()),
            next_update_at: Instant::now(),
        }
    }

    pub fn update_duration(&mut self, status: &SharedStatus, now: Instant) {
        if now >= self.next_update_at {
            self.next_update_at = now + UPDATE_INTERVAL;
            // A replica that knows no round trip is not ordering, so latency does not matter.
            let round_trip =
                compute_median_round_trip(&status.get_status()).unwrap_or(Duration::MAX);
            self.duration = self.max_duration.min(round_trip / ROUND_TRIP_DIVISOR);
        }
    }
}

fn compute_median_round_trip(status: &ReplicaStatus) -> Option<Duration> {
    let mut round_trips_us: Vec<_> = status
        .peers
        .iter()
        .filter_map(|peer| peer.round_trip_us)
        .collect();
    round_trips_us.sort_unstable();
    round_trips_us
        .get(round_trips_us.len() / 2)
        .copied()
        .map(Duration::from_micros)
}
