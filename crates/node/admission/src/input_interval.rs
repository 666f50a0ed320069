//! How long a bank loop lets requests accumulate before it reads again.
//!
//! A signature costs less than half as much in a batch of 16 as alone, and the batch shares one
//! wake-up. A follower needs a request only when the proposal arrives, half a round trip later, so
//! waiting a quarter of one adds no latency. The leader reads just before each block, or else at once.

use std::borrow::Borrow;
use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaStatus;

const ROUND_TRIP_DIVISOR: u32 = 4;
const DEFAULT_MAX_INTERVAL_US: u16 = 2000;
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);

/// The shortest time between two reads of one bank loop.
pub struct InputInterval {
    /// The current value.
    pub duration: Duration,
    /// Whether the loop may instead read in step with the blocks, because its replica leads.
    pub follows_blocks: bool,
    max_duration: Duration,
    next_update_at: Instant,
}

impl InputInterval {
    /// Starts at zero. `max_interval_us` overrides the default upper limit.
    pub fn new(max_interval_us: Option<u16>, now: Instant) -> Self {
        let max_interval_us = max_interval_us.unwrap_or(DEFAULT_MAX_INTERVAL_US);
        Self {
            duration: Duration::ZERO,
            follows_blocks: false,
            max_duration: Duration::from_micros(max_interval_us.into()),
            next_update_at: now,
        }
    }

    /// Recomputes the value from the result of `get_status`, if an update is due at `now`.
    pub fn update_duration<Status: Borrow<ReplicaStatus>>(
        &mut self,
        get_status: impl FnOnce() -> Status,
        now: Instant,
    ) {
        if now >= self.next_update_at {
            self.next_update_at = now + UPDATE_INTERVAL;
            let status = get_status();
            self.duration = compute_interval(status.borrow()).min(self.max_duration);
            self.follows_blocks = status.borrow().is_leader && !self.max_duration.is_zero();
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
