//! The blocks that a leader has proposed and not yet executed.
//!
//! Ordering can be far faster than execution, above all for reads, which take a few bytes each. A
//! queue in front of execution is first in, first out, so one flooding bank would delay all others.
//! The leader therefore slows down once that queue is long, and the flood waits in the pool.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::Height;

use crate::byte_window::ByteWindow;

/// The time between blocks while the backlog is full. Ordering never stops for it, so a leader whose
/// execution stalls still orders forwards.
pub(crate) const BACKLOG_BLOCK_INTERVAL: Duration = Duration::from_millis(25);

/// The state of one view. Sizes are weights, as in the pool.
#[derive(Debug, Default)]
pub(crate) struct ExecutionBacklog {
    blocks: VecDeque<(Height, usize)>,
    weight: usize,
    window: ByteWindow,
}

impl ExecutionBacklog {
    pub(crate) fn record_proposal(&mut self, height: Height, weight: usize) {
        self.blocks.push_back((height, weight));
        self.weight += weight;
    }

    pub(crate) fn record_execution(&mut self, height: Height, round_trip: Duration, now: Duration) {
        while let Some((_, weight)) = self.blocks.pop_front_if(|block| block.0 <= height) {
            self.weight -= weight;
            self.window.record_completion(weight, round_trip, now);
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.weight > self.window.get_size_bytes()
    }
}
