//! The blocks that a leader has proposed and that have not yet passed a later stage: commit, or its
//! own execution.
//!
//! Such a queue is first in, first out, so one flooding bank in it would delay all others. Its limit
//! follows the rate of the stage, which keeps it short in time whatever limits that rate: a disk, a
//! link or a processor. A flood then waits in the pool, where banks take turns after the lanes.
//! The limit starts small, so a new leader cannot overload its followers and lose the view before anything
//! commits.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::Height;

const MIN_WEIGHT_LIMIT: usize = 2 << 20;
/// The limit holds the weight that passes in about this long plus two round trips.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// The state of one view. Weights are those of the pool.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    blocks: VecDeque<(Height, usize)>,
    weight: usize,
    /// The weight that has passed, with exponential decay.
    recent_weight: f64,
    updated_at: Duration,
}

impl Backlog {
    pub(crate) fn record_proposal(&mut self, height: Height, weight: usize) {
        self.blocks.push_back((height, weight));
        self.weight += weight;
    }

    /// Notes that the blocks up to `height` have passed the stage.
    pub(crate) fn record_progress(&mut self, height: Height, round_trip: Duration, now: Duration) {
        let time_constant = MAX_QUEUEING_DELAY + 2 * round_trip;
        while let Some((_, weight)) = self.blocks.pop_front_if(|block| block.0 <= height) {
            let elapsed = now - std::mem::replace(&mut self.updated_at, now);
            let decay = time_constant.div_duration_f64(time_constant + elapsed);
            self.recent_weight = self.recent_weight * decay + weight as f64;
            self.weight -= weight;
        }
    }

    pub(crate) fn get_weight(&self) -> usize {
        self.weight
    }

    /// Panics unless `weight` is that of the blocks.
    pub(crate) fn check_invariants(&self) {
        let weight: usize = self.blocks.iter().map(|block| block.1).sum();
        assert_eq!(
            self.weight, weight,
            "weight differs from that of the blocks"
        );
    }

    pub(crate) fn is_full(&self) -> bool {
        self.weight > MIN_WEIGHT_LIMIT + self.recent_weight as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_rate_of_the_stage_up_and_down() {
        const BLOCK_WEIGHT: usize = 100_000;
        let (mut backlog, mut now) = (Backlog::default(), Duration::ZERO);
        let (mut proposed_height, mut passed_height) = (0, 0);
        for block_ms in [1, 10] {
            for _ in 0..2000 {
                while !backlog.is_full() {
                    proposed_height += 1;
                    backlog.record_proposal(Height(proposed_height), BLOCK_WEIGHT);
                }
                (now, passed_height) = (now + Duration::from_millis(block_ms), passed_height + 1);
                backlog.record_progress(Height(passed_height), Duration::from_millis(20), now);
            }
            let min_block_count = (MIN_WEIGHT_LIMIT / BLOCK_WEIGHT) as u64;
            let delay_ms = (proposed_height - passed_height - min_block_count) * block_ms;
            assert!((140..=150).contains(&delay_ms), "delay_ms={delay_ms}");
        }
    }
}
