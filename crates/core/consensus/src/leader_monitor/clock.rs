//! The clock of all complaints.
//!
//! An *interruption* is a pause of this replica, or a time in which it hears from no quorum. The clock stops with
//! it, and resumes when the leader is back too. The leader has [`RECONNECTION_TIMEOUT`] for that.

use std::time::Duration;

use super::observation::Observation;
use crate::config::{TICK_INTERVAL, TIMEOUT_MARGIN};

/// For this long after an interruption, the leader's connection may only be the last to open.
const RECONNECTION_TIMEOUT: Duration = TIMEOUT_MARGIN.saturating_mul(2);
/// A longer time between two readings was a pause of this replica.
const MAX_STEP: Duration = TICK_INTERVAL.saturating_mul(4);

#[derive(Debug, Default)]
pub(super) struct MonitorClock {
    time: Duration,
    /// The monotonic time of that reading.
    monotonic: Duration,
    /// The time since the last interruption.
    uninterrupted_time: Duration,
    has_quorum: bool,
    is_leader_voting: bool,
}

impl MonitorClock {
    pub(super) fn advance_to(&mut self, monotonic: Duration) {
        let elapsed = monotonic - std::mem::replace(&mut self.monotonic, monotonic);
        let running_time = elapsed.min(MAX_STEP) * u32::from(self.has_quorum);
        if self.is_leader_voting || self.have_connections_recovered() {
            self.time += running_time;
        }
        self.uninterrupted_time = match running_time < elapsed {
            true => Duration::ZERO,
            false => self.uninterrupted_time + elapsed,
        };
    }

    pub(super) fn record_observation(&mut self, observation: &Observation) {
        self.has_quorum = observation.has_quorum;
        self.is_leader_voting = observation.is_leader_voting;
    }

    pub(super) fn get_time(&self) -> Duration {
        self.time
    }

    /// Returns whether the leader has had time to reconnect after the last interruption.
    pub(super) fn have_connections_recovered(&self) -> bool {
        self.uninterrupted_time >= RECONNECTION_TIMEOUT
    }
}
