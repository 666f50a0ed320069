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

/// The limits of the ordering stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsensusConfig {
    /// The most uncommitted blocks that a leader has in flight.
    pub window_block_count: u64,
    /// The shortest time between two blocks that are not full.
    pub min_block_interval_us: u64,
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

impl Default for ConsensusConfig {
    fn default() -> Self {
        Self {
            window_block_count: 64,
            min_block_interval_us: 800,
            run_ahead_bytes: 64 << 20,
            tail_bytes: 96 << 20,
            catch_up_bytes: 288 << 20,
            pool_bytes: 48 << 20,
            in_flight_bytes: 32 << 20,
        }
    }
}
