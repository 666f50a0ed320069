//! Local limits and timers. Replicas need not agree on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The period of heartbeats.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// A leader without requests proposes an empty block this often.
pub(crate) const IDLE_BLOCK_INTERVAL: Duration = Duration::from_millis(100);
/// The period of the timers, and of the pool scan that announces overdue requests and drops expired ones.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(25);
/// The WAL space that the appends of one block take beyond its requests.
pub(crate) const WAL_BYTES_PER_BLOCK: usize = 16 << 10;

/// The part of the leader's timeout that covers an idle leader's block interval, or the queues of an overloaded one.
pub(crate) const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// Leading alone adds this much to a quarter of the round trips on a busy host.
pub(crate) const SLOW_MARGIN: Duration = Duration::from_millis(10);

/// Returns by how much a round trip or a sync must exceed `reference` to be slow.
pub(crate) fn compute_slow_margin(reference: Duration) -> Duration {
    SLOW_MARGIN.max(reference / 4)
}

/// Returns the time between two blocks that are not full, unless the configuration or the window needs more.
///
/// A block costs every replica a sync and signatures, whatever it holds. An eighth of `round_trip` adds 3% to
/// the mean latency. Beyond 2.5 ms, little of that cost remains to be saved.
pub(crate) fn compute_block_interval(round_trip: Duration) -> Duration {
    (round_trip / 8).min(Duration::from_micros(2500))
}

/// The limits of the ordering stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusConfig {
    /// The most uncommitted blocks that a leader has in flight.
    pub window_block_count: u64,
    /// The shortest time between two blocks that are not full.
    pub min_block_interval_us: u64,
    /// The Mbit/s of bodies and digests that this replica sends its peers, beyond which it redirects banks.
    pub relay_budget_mbit: u64,
    /// The WAL bytes beyond the stable checkpoint at which a leader stops ordering requests.
    /// Followers accept requests up to 1.5 times this, and empty blocks up to twice this.
    pub run_ahead_bytes: usize,
    /// The memory for committed blocks that lagging peers can fetch. Blocks that this replica has
    /// not executed stay up to three times this.
    pub tail_bytes: usize,
    /// The memory for unexecuted blocks while this replica is not ready, if that is more. It must
    /// hold the blocks that commit during the last round of a state transfer.
    pub catch_up_bytes: usize,
    /// A quarter of the memory for waiting requests. A bank may use a third of what is free.
    pub pool_bytes: usize,
    /// The bytes that may wait for a WAL sync, and those that may wait for execution.
    pub in_flight_bytes: usize,
}

/// A setting of [`ConsensusConfig`] that is out of range.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("consensus.{name} is {value}, but must be from {min} to {max}")]
pub struct InvalidSetting {
    name: &'static str,
    value: u64,
    min: u64,
    max: u64,
}

impl ConsensusConfig {
    /// Rejects the settings with which no request could execute, or a component's limits would overflow.
    pub fn validate_settings(&self) -> Result<(), InvalidSetting> {
        const MAX_BYTES: u64 = 1 << 48;
        let settings = [
            ("window_block_count", self.window_block_count, 1, 1 << 20),
            ("relay_budget_mbit", self.relay_budget_mbit, 1, 1 << 20),
            ("run_ahead_bytes", self.run_ahead_bytes as u64, 0, MAX_BYTES),
            ("tail_bytes", self.tail_bytes as u64, 0, MAX_BYTES),
            ("catch_up_bytes", self.catch_up_bytes as u64, 0, MAX_BYTES),
            ("pool_bytes", self.pool_bytes as u64, 0, MAX_BYTES),
            ("in_flight_bytes", self.in_flight_bytes as u64, 1, MAX_BYTES),
        ];
        for (name, value, min, max) in settings {
            if !(min..=max).contains(&value) {
                return Err(InvalidSetting {
                    name,
                    value,
                    min,
                    max,
                });
            }
        }
        Ok(())
    }
}

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            window_block_count: 64,
            min_block_interval_us: 800,
            relay_budget_mbit: 700,
            run_ahead_bytes: 64 << 20,
            tail_bytes: 96 << 20,
            catch_up_bytes: 288 << 20,
            pool_bytes: 48 << 20,
            in_flight_bytes: 32 << 20,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_the_setting_that_is_out_of_range() {
        let mut config = ConsensusConfig::default();
        assert_eq!(config.validate_settings(), Ok(()));
        config.in_flight_bytes = 0;
        assert_eq!(
            config.validate_settings().unwrap_err().name,
            "in_flight_bytes"
        );
        config.tail_bytes = usize::MAX;
        assert_eq!(config.validate_settings().unwrap_err().name, "tail_bytes");
        config.window_block_count = 0;
        assert_eq!(
            config.validate_settings().unwrap_err().to_string(),
            "consensus.window_block_count is 0, but must be from 1 to 1048576"
        );
    }
}
