//! How much a leader may propose, and when.
//!
//! A backlog belongs in the pool, where banks take turns. Every queue after a proposal is first in,
//! first out, so one flooding bank in it would delay all others. Two windows keep those
//! queues short: one on the leader's [`Uplink`], and one on everything up to its own execution.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::{Committee, DeliveryWindow, Height, ReplicaIndex};

use super::DisseminationConfig;
use super::lane::TOTAL_LANE_WEIGHT;
use super::request_pool::{Batch, Credit};
use super::uplink::Uplink;
use crate::config::{IDLE_BLOCK_INTERVAL, compute_block_interval};

/// Beyond what is in transit, each window queues this much work plus one largest block.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);
const FULL_LINK_BLOCK_INTERVAL: Duration = Duration::from_millis(25);
/// Blocks are at least this multiple of the time from commit to execution apart. That time exceeds half of the interval
/// only if the cores are nearly full, and then fewer blocks save more latency than the wait for them adds.
const EXECUTION_DELAY_GAIN: u32 = 2;
/// The limit on that, as a multiple of [`compute_block_interval`].
const MAX_INTERVAL_GAIN: u32 = 3;
/// The inverse of the weight of a new sample of that time.
const SMOOTHING_DIVISOR: u32 = 16;

#[derive(Debug)]
struct ProposedBlock {
    height: Height,
    proposed_at: Duration,
    committed_at: Option<Duration>,
    bank_weight: usize,
    lane_weights: BTreeMap<ReplicaIndex, usize>,
}

/// The leader's state in one view. It starts with the smallest windows, so a new leader cannot overload
/// its followers before anything commits.
#[derive(Debug, Default)]
pub(crate) struct FlowControl {
    pub(super) uplink: Uplink,
    unexecuted: VecDeque<ProposedBlock>,
    /// The executed blocks that still count in `lane_weights`.
    executed: VecDeque<ProposedBlock>,
    /// Counts the weight of the requests from banks' queues.
    execution_window: DeliveryWindow,
    /// The weight of those from each follower's lane, which an honest follower bounds by itself.
    lane_weights: BTreeMap<ReplicaIndex, usize>,
    /// A later round trip includes the leader's own queue, and would let the windows grow with it.
    min_round_trip: Option<Duration>,
    /// The sync time of the slowest follower that a quorum needs.
    sync_time: Duration,
    has_executed_block: bool,
    /// The smoothed time from the commit of a block until it was executed here.
    execution_delay: Duration,
    last_proposal_at: Option<Duration>,
    /// When a batch was last selected, unless it filled its block.
    last_partial_batch_at: Option<Duration>,
}

impl FlowControl {
    pub(crate) fn record_delays(&mut self, round_trip: Duration, vote_delay: Duration) {
        let samples = self.min_round_trip.into_iter().chain([round_trip]);
        self.min_round_trip = samples.filter(|sample| !sample.is_zero()).min();
        self.sync_time = vote_delay.saturating_sub(round_trip);
    }

    /// Returns the lowest round trip to a quorum in this view.
    pub(crate) fn get_min_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    /// Returns the time from sending to a follower until its report arrives, when the uplink is full.
    pub(crate) fn get_uplink_delay(&self) -> Duration {
        MAX_QUEUEING_DELAY + self.get_min_round_trip()
    }

    /// Returns what the next block may add to the windows.
    pub(crate) fn compute_credit(&self, min_uplink_bytes: usize, committee: &Committee) -> Credit {
        // A commit takes two votes, each of which may wait for a sync in progress and then for its own.
        // The factor of two lets the window double in each round.
        let execution_delay = 2 * (self.get_uplink_delay() + 4 * self.sync_time);
        let bank_weight = self
            .execution_window
            .count_free_bytes(MAX_BLOCK_BYTES, execution_delay);
        // An honest follower refills its window once it has executed it, which may precede the release here.
        let max_lane_weight = 2 * TOTAL_LANE_WEIGHT / committee.get_peer_count();
        let full_lanes = self
            .lane_weights
            .iter()
            .filter(|&(_, &weight)| weight > max_lane_weight);
        Credit {
            can_serve_lanes: true,
            full_lanes: full_lanes.map(|(&follower, _)| follower).collect(),
            can_serve_banks: bank_weight > 0,
            sent_bytes: self.uplink.count_free_body_bytes(),
            relay_bytes: self.uplink.count_free_bytes(
                min_uplink_bytes,
                self.get_uplink_delay(),
                committee,
            ),
        }
    }

    /// Returns the least time between two blocks that are not full, at `round_trip`.
    pub(crate) fn compute_paced_interval(&self, round_trip: Duration) -> Duration {
        let interval = compute_block_interval(round_trip);
        (EXECUTION_DELAY_GAIN * self.execution_delay).clamp(interval, MAX_INTERVAL_GAIN * interval)
    }

    /// Returns the earliest time at which the next batch may be selected.
    ///
    /// The interval is proportional to the time that the uncommitted blocks span, over the free part of
    /// `window_block_count`. That window then lasts however slow the votes become. It is proportional to
    /// the quorum too, as is each replica's cost of a block. Seven replicas have 18 of 64 blocks in flight.
    pub(crate) fn compute_batch_time(
        &self,
        committed_height: Height,
        config: &DisseminationConfig,
        committee: &Committee,
    ) -> Duration {
        let blocks = &self.unexecuted;
        let index = blocks.partition_point(|block| block.height <= committed_height);
        let span = blocks
            .get(index)
            .zip(blocks.back())
            .map_or(Duration::ZERO, |(first, last)| {
                last.proposed_at - first.proposed_at
            });
        let free_count = (config.window_block_count as usize).saturating_sub(blocks.len() - index);
        let interval = span * committee.get_quorum_size() as u32 / 2 / free_count.max(1) as u32;
        // The requests of a view's first blocks have already waited for the view change.
        let round_trip = self.min_round_trip.filter(|_| self.has_executed_block);
        let paced_interval = self.compute_paced_interval(round_trip.unwrap_or_default());
        let min_interval = config.min_block_interval.max(paced_interval);
        self.last_partial_batch_at
            .map_or(Duration::ZERO, |at| at + interval.max(min_interval))
    }

    /// Returns the earliest time of the next batch on a full link, of which each block's votes take 3 kB.
    pub(crate) fn get_full_link_batch_time(&self) -> Duration {
        self.last_partial_batch_at
            .map_or(Duration::ZERO, |at| at + FULL_LINK_BLOCK_INTERVAL)
    }

    /// Returns when a block is due even if it is empty.
    pub(crate) fn get_idle_block_time(&self) -> Duration {
        self.last_proposal_at
            .map_or(Duration::ZERO, |at| at + IDLE_BLOCK_INTERVAL)
    }

    pub(crate) fn get_time_since_proposal(&self, now: Duration) -> Duration {
        now - self.last_proposal_at.unwrap_or(now)
    }

    /// Records a selection, whether or not a proposal follows.
    pub(crate) fn record_batch(&mut self, batch: &Batch, now: Duration) {
        self.last_partial_batch_at = (!batch.is_full).then_some(now);
    }

    /// Records a block whose headers take `header_bytes` on the links to all followers.
    pub(crate) fn record_proposal(
        &mut self,
        height: Height,
        batch: &Batch,
        header_bytes: usize,
        now: Duration,
    ) {
        self.last_proposal_at = Some(now);
        self.uplink
            .record_proposal(height, header_bytes + batch.relay_bytes, batch.sent_bytes);
        self.unexecuted.push_back(ProposedBlock {
            height,
            proposed_at: now,
            committed_at: None,
            bank_weight: batch.bank_weight,
            lane_weights: batch.lane_weights.clone(),
        });
        self.execution_window.record_send(batch.bank_weight);
        for (&follower, weight) in &batch.lane_weights {
            *self.lane_weights.entry(follower).or_default() += weight;
        }
    }

    /// Records that the blocks up to `height` have committed.
    pub(crate) fn record_commit(&mut self, height: Height, now: Duration) {
        let blocks = self.unexecuted.iter_mut();
        for block in blocks.take_while(|block| block.height <= height) {
            block.committed_at.get_or_insert(now);
        }
    }

    /// Records that this replica has executed the blocks up to `height`.
    pub(crate) fn record_execution(&mut self, height: Height, now: Duration) {
        self.uplink.record_reception(height, now);
        while let Some(block) = self.unexecuted.pop_front_if(|block| block.height <= height) {
            self.execution_window
                .record_delivery(block.bank_weight, now);
            // The limit lets the interval recover within a few blocks after one long pause.
            let max_delay = MAX_INTERVAL_GAIN * compute_block_interval(self.get_min_round_trip());
            let delay = max_delay.min(now - block.committed_at.unwrap_or(now));
            self.execution_delay =
                (self.execution_delay * (SMOOTHING_DIVISOR - 1) + delay) / SMOOTHING_DIVISOR;
            self.executed.push_back(block);
            self.has_executed_block = true;
        }
    }

    /// Releases executed blocks from the lanes, but no sooner than an honest follower can refill its own.
    /// Faulty followers could otherwise use all of execution.
    pub(crate) fn release_lanes(&mut self, now: Duration) {
        let min_age = self.get_uplink_delay();
        while let Some(block) = self
            .executed
            .pop_front_if(|block| block.proposed_at + min_age <= now)
        {
            for (follower, weight) in block.lane_weights {
                *self.lane_weights.entry(follower).or_default() -= weight;
            }
        }
    }

    /// Panics unless the windows hold exactly the blocks in flight.
    pub(crate) fn check_invariants(&self) {
        self.uplink.check_invariants();
        assert_eq!(
            [
                self.execution_window.count_in_flight_bytes(),
                self.lane_weights.values().sum(),
            ],
            [
                self.unexecuted
                    .iter()
                    .map(|block| block.bank_weight)
                    .sum::<usize>(),
                self.unexecuted
                    .iter()
                    .chain(&self.executed)
                    .flat_map(|block| block.lane_weights.values())
                    .sum(),
            ],
            "execution_window or lane_weights differs from the blocks in flight"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval at a round trip of 20 ms, after each (block count, execution delay in µs) of `phases`.
    fn compute_interval_us(phases: &[(usize, u64)]) -> u128 {
        let (mut flow_control, round_trip) = (FlowControl::default(), Duration::from_millis(20));
        flow_control.record_delays(round_trip, round_trip);
        let delays_us = phases
            .iter()
            .flat_map(|&(count, delay_us)| vec![delay_us; count]);
        for (number, delay_us) in (1..).zip(delays_us) {
            let (height, proposed_at) = (Height(number), Duration::from_secs(number));
            flow_control.record_proposal(height, &Batch::default(), 0, proposed_at);
            // A slow commit, as with two replicas down, is no sign of full cores.
            let committed_at = proposed_at + 2 * round_trip;
            flow_control.record_commit(height, committed_at);
            flow_control.record_execution(height, committed_at + Duration::from_micros(delay_us));
        }
        flow_control.compute_paced_interval(round_trip).as_micros()
    }

    #[test]
    fn lengthen_the_block_interval_only_while_execution_lags() {
        assert_eq!(compute_interval_us(&[(100, 600)]), 2_500);
        assert_eq!(compute_interval_us(&[(100, 600), (1, 500_000)]), 2_500);
        assert!((4_900..=5_000).contains(&compute_interval_us(&[(100, 2_500)])));
        assert_eq!(compute_interval_us(&[(100, 50_000)]), 7_500);
        assert_eq!(compute_interval_us(&[(100, 50_000), (50, 600)]), 2_500);
    }
}
