//! Decides whether a leader that meets its deadlines is slower than another would be.
//!
//! Under overload, leading itself slows a replica down, and its successor would do no better. So slowness
//! counts only if the leader was slow as a follower too, or some leader has been fast at this load.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{BankId, ReplicaIndex};

/// A replica is slow once it has looked slow for this much longer than it has looked fast.
const SLOW_DURATION: Duration = Duration::from_millis(800);

/// See the module documentation. Loads are in operations per second.
#[derive(Debug, Default)]
pub(super) struct SlownessDetector {
    pub(super) leader: ReplicaIndex,
    /// Each peer's time as slow less its time as fast, from zero to twice `SLOW_DURATION`.
    slow_times: HashMap<ReplicaIndex, Duration>,
    was_slow_as_follower: bool,
    /// When each bank last had an overdue request that no block named.
    delayed_banks: HashMap<BankId, Duration>,
    operation_count: usize,
    load: f64,
    /// The part of the load that commits under a fast leader, smoothed for longer than a queue takes to fill.
    fast_load: f64,
    max_fast_load: f64,
}

impl SlownessDetector {
    pub(super) fn enter_view(&mut self, leader: ReplicaIndex) {
        // If the successor of a slow leader is slow too, the cause is not the leader.
        if self.is_slow_for(SLOW_DURATION / 2) {
            (self.fast_load, self.max_fast_load) = (0.0, 0.0);
        }
        self.leader = leader;
        self.was_slow_as_follower = self.is_slow_for(SLOW_DURATION / 2);
        self.delayed_banks.clear();
    }

    /// An empty block counts as one operation, so that an idle cluster has a load too.
    pub(super) fn record_block(&mut self, operation_count: usize) {
        self.operation_count += operation_count.max(1);
    }

    pub(super) fn record_delayed_bank(&mut self, bank_id: BankId, time: Duration) {
        self.delayed_banks.insert(bank_id, time);
    }

    /// Counts over so short a time that one stall cannot make the leader slow.
    pub(super) fn count_delayed_banks(&mut self, time: Duration) -> usize {
        (self.delayed_banks).retain(|_, delayed_at| time < *delayed_at + SLOW_DURATION / 2);
        self.delayed_banks.len()
    }

    /// Records whether `peer` has looked slow for the last `elapsed`.
    pub(super) fn record_sample(&mut self, peer: ReplicaIndex, is_slow: bool, elapsed: Duration) {
        let slow_time = self.slow_times.entry(peer).or_default();
        *slow_time = match is_slow {
            true => (*slow_time + elapsed).min(2 * SLOW_DURATION),
            false => slow_time.saturating_sub(elapsed),
        };
    }

    /// Averages the operations of the last `elapsed` into the loads.
    pub(super) fn update_loads(&mut self, elapsed: Duration) {
        let smooth_rate = |rate: f64, count: usize, period: Duration| {
            (rate * period.as_secs_f64() + count as f64) / (period + elapsed).as_secs_f64()
        };
        let count = std::mem::take(&mut self.operation_count);
        let is_fast = self.slow_times.get(&self.leader) == Some(&Duration::ZERO);
        self.was_slow_as_follower &= !is_fast;
        self.load = smooth_rate(self.load, count, SLOW_DURATION);
        self.fast_load = smooth_rate(
            self.fast_load,
            count * usize::from(is_fast),
            2 * SLOW_DURATION,
        );
        self.max_fast_load = self.max_fast_load.max(self.fast_load);
    }

    pub(super) fn is_leader_slow(&self) -> bool {
        // The factor covers the variation of a steady load.
        self.is_slow_for(SLOW_DURATION)
            && (self.was_slow_as_follower || self.load < 1.5 * self.max_fast_load)
    }

    fn is_slow_for(&self, duration: Duration) -> bool {
        self.slow_times.get(&self.leader) >= Some(&duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: bool = false;
    const SLOW: bool = true;

    /// Each view lists (is_slow, operations per second, tenths of a second) for its leader. Replica 0
    /// leads first, and replica 2 is always slow.
    fn is_last_leader_slow(views: &[&[(bool, usize, u32)]]) -> bool {
        let (mut detector, step) = (SlownessDetector::default(), Duration::from_millis(100));
        for (leader, periods) in (0..).map(ReplicaIndex).zip(views) {
            detector.enter_view(leader);
            for &(is_slow, load, step_count) in *periods {
                for _ in 0..step_count {
                    detector.record_block(load / 10);
                    for peer in (0..3).map(ReplicaIndex) {
                        let is_slow = peer.0 == 2 || peer == leader && is_slow;
                        detector.record_sample(peer, is_slow, step);
                    }
                    detector.update_loads(step);
                }
            }
        }
        detector.is_leader_slow()
    }

    #[test]
    fn detect_lasting_and_intermittent_slowness_but_not_one_stall() {
        for load in [0, 70_000] {
            let (fast, stall) = ((FAST, load, 30), (SLOW, load, 6));
            assert!(is_last_leader_slow(&[&[fast, (SLOW, load, 10)]]));
            assert!(is_last_leader_slow(&[&[
                fast,
                stall,
                (FAST, load, 2),
                stall
            ]]));
            assert!(!is_last_leader_slow(&[&[fast, stall, fast, stall]]));
        }
    }

    #[test]
    fn blame_the_leader_only_if_another_would_be_fast() {
        let (fast, slow) = ((FAST, 70_000, 30), (SLOW, 70_000, 100));
        assert!(!is_last_leader_slow(&[&[fast, (SLOW, 600_000, 100)]]));
        assert!(is_last_leader_slow(&[&[fast], &[slow]]));
        assert!(!is_last_leader_slow(&[&[fast, slow], &[slow]]));
        assert!(is_last_leader_slow(&[&[fast, slow], &[slow], &[]]));
    }
}
