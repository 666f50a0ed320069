//! How long a bank loop lets requests accumulate before it reads again.
//!
//! A signature costs less than half as much in a batch of 16 as alone, and the batch shares one
//! wake-up. A follower needs a request only when the proposal arrives, half a round trip later, so
//! waiting a quarter of one adds no latency. The leader reads at once.

use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaStatus;

use crate::ReplicaConfig;
use crate::monitoring::SharedStatus;

const ROUND_TRIP_DIVISOR: u32 = 4;
const DEFAULT_MAX_INTERVAL_US: u16 = 2000;
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);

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
            self.duration = compute_interval(&status.get_status()).min(self.max_duration);
        }
    }
}

fn compute_interval(status: &ReplicaStatus) -> Duration {
    if status.is_leader {
        return Duration::ZERO;
    }
    let round_trips_us = status.peers.iter().filter_map(|peer| peer.round_trip_us);
    // A replica that knows no round trip is not ordering, so its latency does not matter.
    round_trips_us.min().map_or(Duration::MAX, |round_trip_us| {
        Duration::from_micros(round_trip_us) / ROUND_TRIP_DIVISOR
    })
}
