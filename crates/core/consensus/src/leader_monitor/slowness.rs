//! Decides whether a leader that meets its deadlines is slower than another would be.
//!
//! Under overload, leading itself slows a replica down, and its successor would do no better. So slowness
//! counts only if the leader was slow as a follower too, or if it began without a rise of the load.
//! The load explains only the delay of requests that reach the leader, not that of banks which cannot.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{BankId, ReplicaIndex};

use super::complaint::{Complaint, ComplaintKind};
use crate::dissemination::TOTAL_LANE_WEIGHT;

/// A replica is slow once its time as slow exceeds half of its time as fast by this much.
const SLOW_DURATION: Duration = Duration::from_millis(700);

/// The slow time of each replica, and the committed load. Loads are in payload weight per second.
#[derive(Debug, Default)]
pub(super) struct SlownessDetector {
    pub(super) leader: ReplicaIndex,
    /// See [`SLOW_DURATION`]. From zero to twice that.
    slow_times: HashMap<ReplicaIndex, Duration>,
    /// The time since each replica last looked slow.
    fast_times: HashMap<ReplicaIndex, Duration>,
    was_slow_as_follower: bool,
    /// Whether the leader delays banks, and reports that over a third are not connected to it.
    pub(super) is_leader_unreachable: bool,
    /// For how long a slow leader's successors must still be fast, to show that it was the cause.
    evaluation_period: Duration,
    /// The slow leaders since `evaluation_period` was last zero. Of more than f, one was honest.
    slow_leader_count: usize,
    /// When each bank last had an overdue request that no block named.
    delayed_banks: HashMap<BankId, Duration>,
    /// The latest time since which over a third of the banks have had such a request.
    banks_delayed_at: Duration,
    /// The part of the leader's slow time that rests only on earlier overdue requests. The leader may have
    /// recovered since, so it is no reason to complain until further ones confirm it.
    unconfirmed_time: Duration,
    /// The leader's slow time at the last commit, or at the start of its view.
    slow_time_at_commit: Duration,
    committed_weight: usize,
    load: f64,
    /// The load while the leader was last fast and the lane not full, up to what the lanes may demand.
    pub(super) steady_load: f64,
}

impl SlownessDetector {
    pub(super) fn enter_view(&mut self, leader: ReplicaIndex) {
        if self.is_slow_for(SLOW_DURATION / 2) {
            self.evaluation_period = 4 * SLOW_DURATION;
            self.slow_leader_count += 1;
        }
        self.leader = leader;
        self.was_slow_as_follower = self.is_slow_for(SLOW_DURATION / 2);
        // Only a replica that still looks slow starts its view with a complaint.
        self.limit_slow_time(match self.fast_times.get(&leader) {
            Some(&Duration::ZERO) => Duration::MAX,
            _ => SLOW_DURATION / 2,
        });
        self.record_commit();
    }

    pub(super) fn record_commit(&mut self) {
        self.slow_time_at_commit = *self.slow_times.entry(self.leader).or_default();
    }

    /// Forgets the leader's slow time since the last commit.
    pub(super) fn discard_commit_gap(&mut self) {
        self.limit_slow_time(self.slow_time_at_commit);
    }

    fn limit_slow_time(&mut self, max_time: Duration) {
        self.slow_times
            .entry(self.leader)
            .and_modify(|time| *time = max_time.min(*time));
        self.delayed_banks.clear();
        self.unconfirmed_time = Duration::ZERO;
    }

    pub(super) fn record_block(&mut self, payload_weight: usize) {
        self.committed_weight += payload_weight;
    }

    pub(super) fn record_delayed_bank(&mut self, bank_id: BankId, time: Duration) {
        self.delayed_banks.insert(bank_id, time);
    }

    /// Returns whether over a third of `bank_count` banks have recently been delayed. As for replicas, a third
    /// are assumed not to collude.
    pub(super) fn update_delayed_banks(&mut self, bank_count: usize, time: Duration) -> bool {
        self.delayed_banks
            .retain(|_, delayed_at| time < *delayed_at + SLOW_DURATION / 2);
        let Some(index) = self.delayed_banks.len().checked_sub(bank_count / 3 + 1) else {
            return false;
        };
        let mut times = Vec::from_iter(self.delayed_banks.values().copied());
        let delayed_at = *times.select_nth_unstable(index).1;
        let previous = std::mem::replace(&mut self.banks_delayed_at, delayed_at);
        self.fast_times
            .entry(self.leader)
            .and_modify(|fast_time| *fast_time = (*fast_time).min(time - delayed_at));
        let confirmed_time = delayed_at.saturating_sub(previous);
        self.unconfirmed_time = self.unconfirmed_time.saturating_sub(confirmed_time);
        true
    }

    /// Records that only recently delayed banks have made the leader look slow for the last `elapsed`.
    pub(super) fn record_unconfirmed_sample(&mut self, elapsed: Duration) {
        let fast_time = self.fast_times.get(&self.leader).copied();
        self.record_sample(self.leader, true, elapsed);
        self.fast_times
            .insert(self.leader, fast_time.unwrap_or_default() + elapsed);
        self.unconfirmed_time += elapsed;
    }

    /// Records whether `peer` has looked slow for the last `elapsed`.
    pub(super) fn record_sample(&mut self, peer: ReplicaIndex, is_slow: bool, elapsed: Duration) {
        let fast_time = self.fast_times.entry(peer).or_default();
        *fast_time = (*fast_time + elapsed) * u32::from(!is_slow);
        let slow_time = self.slow_times.entry(peer).or_default();
        *slow_time = match is_slow {
            true => (*slow_time + elapsed).min(2 * SLOW_DURATION),
            false => slow_time.saturating_sub(elapsed / 2),
        };
        // The excess over the limit of `is_leader_slow` only sustains a complaint, so it ends with the complaint.
        if *fast_time >= SLOW_DURATION / 2 {
            let limit = SLOW_DURATION + self.unconfirmed_time * u32::from(peer == self.leader);
            *slow_time = (*slow_time).min(limit.saturating_sub(*fast_time / 2));
        }
        if peer == self.leader {
            self.unconfirmed_time = self.unconfirmed_time.min(*slow_time);
        }
    }

    /// Averages the blocks of the last `elapsed` into the loads.
    pub(super) fn update_loads(&mut self, is_lane_full: bool, elapsed: Duration) {
        let weight = std::mem::take(&mut self.committed_weight) as f64;
        let smooth_load = |load: f64, period: Duration| {
            (load * period.as_secs_f64() + weight) / (period + elapsed).as_secs_f64()
        };
        self.load = smooth_load(self.load, SLOW_DURATION);
        if !self.is_slow_for(SLOW_DURATION / 4) && !is_lane_full {
            self.was_slow_as_follower = false;
            self.evaluation_period = self.evaluation_period.saturating_sub(elapsed);
            self.slow_leader_count *= usize::from(!self.evaluation_period.is_zero());
            self.steady_load =
                smooth_load(self.steady_load, 2 * SLOW_DURATION).min(TOTAL_LANE_WEIGHT as f64);
        }
    }

    /// The margin covers the variation of a steady load, however low.
    pub(super) fn may_be_overloaded(&self) -> bool {
        self.load > 1.5 * self.steady_load + MAX_REQUEST_BYTES as f64
    }

    /// The slow time outlasts its cause, so the leader must also have looked slow recently.
    pub(super) fn is_leader_slow(&self, fault_limit: usize) -> bool {
        self.is_slow_for(SLOW_DURATION + self.unconfirmed_time)
            && self.fast_times.get(&self.leader) < Some(&(SLOW_DURATION / 2))
            && (self.was_slow_as_follower
                || self.slow_leader_count < fault_limit
                    && (self.is_leader_unreachable || !self.may_be_overloaded()))
    }

    /// Returns the measurement for which [`Self::is_leader_slow`] holds.
    pub(super) fn build_complaint(&self, kind: ComplaintKind) -> Complaint {
        let slow_time = self.slow_times.get(&self.leader).copied();
        Complaint {
            kind,
            elapsed: slow_time.unwrap_or_default(),
            limit: SLOW_DURATION + self.unconfirmed_time,
        }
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

    /// Each view lists (is_slow, load, tenths of a second) for its leader. Replica 0
    /// leads first, replica 2 is always slow, and f = 1.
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
                    detector.update_loads(false, step);
                }
            }
        }
        detector.is_leader_slow(1)
    }

    #[test]
    fn detect_lasting_and_intermittent_slowness_but_not_one_stall() {
        for load in [0, 5_000_000] {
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
    fn end_the_complaint_soon_after_a_long_slowness() {
        let (fast, slow) = ((FAST, 0, 30), (SLOW, 0, 30));
        assert!(is_last_leader_slow(&[&[fast, slow, (FAST, 0, 3)]]));
        assert!(!is_last_leader_slow(&[&[fast, slow, (FAST, 0, 4)]]));
    }

    #[test]
    fn detect_long_stalls_that_recur_after_each_complaint_has_ended() {
        let (fast, gap, stall) = ((FAST, 0, 30), (FAST, 0, 5), (SLOW, 0, 3));
        let periods = [vec![fast], [gap, stall].repeat(10)].concat();
        assert!(is_last_leader_slow(&[&periods]));
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower() {
        let (mut detector, peer) = (SlownessDetector::default(), ReplicaIndex(1));
        detector.record_sample(peer, SLOW, Duration::from_millis(1_100));
        detector.enter_view(peer);
        detector.record_sample(peer, FAST, Duration::from_millis(700));
        detector.record_sample(peer, SLOW, Duration::from_millis(100));
        assert!(
            !detector.is_leader_slow(1),
            "a stall of 100 ms counts as slow"
        );
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_a_complaint_has_ended() {
        let periods = [(FAST, 0, 30), (SLOW, 0, 30), (FAST, 0, 7), (SLOW, 0, 2)];
        assert!(!is_last_leader_slow(&[&periods]));
    }

    #[test]
    fn keep_a_new_leader_that_stalls_just_after_it_has_recovered() {
        let (mut detector, peer) = (SlownessDetector::default(), ReplicaIndex(1));
        detector.record_sample(peer, SLOW, Duration::from_millis(700));
        detector.record_sample(peer, FAST, Duration::from_millis(100));
        detector.enter_view(peer);
        detector.record_sample(peer, SLOW, Duration::from_millis(300));
        assert!(!detector.is_leader_slow(1));
    }

    #[test]
    fn find_the_leader_slow_only_if_another_would_be_fast() {
        let (fast, slow) = ((FAST, 5_000_000, 30), (SLOW, 5_000_000, 100));
        assert!(!is_last_leader_slow(&[&[fast, (SLOW, 40_000_000, 100)]]));
        assert!(is_last_leader_slow(&[&[(SLOW, 0, 10)]]));
        assert!(is_last_leader_slow(&[&[fast], &[slow]]));
        assert!(!is_last_leader_slow(&[&[fast, slow], &[slow]]));
        assert!(is_last_leader_slow(&[&[fast, slow], &[slow], &[]]));
    }
}
