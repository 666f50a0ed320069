//! Decides whether a leader that meets the timeout is slower than another would be.
//!
//! It serves to replace an honest leader on a degraded machine or link. A faulty leader can evade it, and is then
//! bound by the timeout alone.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::ReplicaIndex;

use super::complaint::{Complaint, ComplaintKind};
use super::observation::Observation;

/// A replica is slow once its time as slow exceeds half of its time as fast by this much.
const SLOW_DURATION: Duration = Duration::from_millis(700);

/// For how long a slow leader's successors must be fast, to show that it was the cause and not the load.
const EVALUATION_PERIOD: Duration = SLOW_DURATION.saturating_mul(4);
/// The period passes this many times more slowly under a slow successor, which so stays for a minute at most.
const SLOW_EVALUATION_DIVISOR: u32 = 20;
/// The variation of a low steady load, in bytes per second.
const LOAD_MARGIN: f64 = 65_536.0;

/// The committed bytes per second.
#[derive(Debug, Default)]
struct Load {
    /// Committed since the last update.
    byte_count: usize,
    current: f64,
    /// What leaders have carried while they were fast, outside an evaluation period.
    steady: f64,
}

impl Load {
    fn update_rates(&mut self, is_steady: bool, elapsed: Duration) {
        let byte_count = std::mem::take(&mut self.byte_count) as f64;
        let smooth_rate = |rate: f64, period: Duration| {
            (rate * period.as_secs_f64() + byte_count) / (period + elapsed).as_secs_f64()
        };
        self.current = smooth_rate(self.current, SLOW_DURATION);
        if is_steady {
            self.steady = smooth_rate(self.steady, EVALUATION_PERIOD);
        }
    }

    fn has_risen(&self) -> bool {
        self.current > 1.5 * self.steady + LOAD_MARGIN
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SlowTimer {
    /// At most [`SLOW_DURATION`].
    time: Duration,
    /// Set when `time` reaches its limit, until it has fallen by a quarter, so that the followers' complaints overlap.
    is_slow: bool,
}

impl SlowTimer {
    pub(super) fn record_sample(&mut self, is_slow: bool, elapsed: Duration) {
        self.time = match is_slow {
            true => (self.time + elapsed).min(SLOW_DURATION),
            false => self.time.saturating_sub(elapsed / 2),
        };
        self.is_slow =
            self.time == SLOW_DURATION || self.is_slow && self.time > SLOW_DURATION * 3 / 4;
    }

    /// Returns a complaint of `kind` while `is_slow` is set.
    pub(super) fn find_complaint(&self, kind: ComplaintKind) -> Option<Complaint> {
        self.is_slow.then_some(Complaint {
            kind,
            elapsed: self.time,
            limit: SLOW_DURATION,
        })
    }
}

/// The slow time of the leader in its view, and that of each peer as a follower.
#[derive(Debug, Default)]
pub(super) struct SlownessDetector {
    leader_timer: SlowTimer,
    follower_timers: HashMap<ReplicaIndex, SlowTimer>,
    was_slow_as_follower: bool,
    /// The rest of the [`EVALUATION_PERIOD`]. Under overload, leading itself makes a replica slow.
    evaluation_period: Duration,
    /// The slow leaders since one has been fast after that period.
    slow_leader_count: usize,
    fault_limit: usize,
    load: Load,
}

impl SlownessDetector {
    pub(super) fn new(fault_limit: usize) -> Self {
        Self {
            fault_limit,
            ..Self::default()
        }
    }

    pub(super) fn record_committed_bytes(&mut self, byte_count: usize) {
        self.load.byte_count += byte_count;
    }

    /// Returns whether overload can explain the slow leaders: the load has risen, or they are too many to be faulty.
    /// It never excuses the first, so padding the load keeps no leader that replaced a fast one.
    fn may_be_overloaded(&self) -> bool {
        !self.evaluation_period.is_zero()
            && (self.load.has_risen() || self.slow_leader_count > self.fault_limit)
    }

    pub(super) fn enter_view(&mut self, leader: ReplicaIndex) {
        if std::mem::take(&mut self.leader_timer).time >= SLOW_DURATION / 2 {
            self.evaluation_period = EVALUATION_PERIOD;
            self.slow_leader_count += 1;
        }
        let timer = self.follower_timers.remove(&leader).unwrap_or_default();
        self.was_slow_as_follower = timer.time >= SLOW_DURATION / 2;
    }

    /// Records `observation` for the last `elapsed`.
    pub(super) fn record_observation(
        &mut self,
        observation: &Observation,
        elapsed: Duration,
    ) -> Option<Complaint> {
        for &(follower, is_slow) in &observation.slow_followers {
            let timer = self.follower_timers.entry(follower).or_default();
            timer.record_sample(is_slow, elapsed);
        }
        self.leader_timer
            .record_sample(observation.is_leader_slow, elapsed);
        let is_fast = self.leader_timer.time < SLOW_DURATION / 4;
        let divisor = if is_fast { 1 } else { SLOW_EVALUATION_DIVISOR };
        self.evaluation_period = self.evaluation_period.saturating_sub(elapsed / divisor);
        let is_steady = is_fast && self.evaluation_period.is_zero();
        self.slow_leader_count *= usize::from(!is_steady);
        self.load.update_rates(is_steady, elapsed);
        let could_another_be_faster = self.was_slow_as_follower || !self.may_be_overloaded();
        let kind = match observation.is_leader_distant {
            true => ComplaintKind::Distant,
            false => ComplaintKind::Slow,
        };
        self.leader_timer
            .find_complaint(kind)
            .filter(|_| could_another_be_faster)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: bool = false;
    const SLOW: bool = true;

    const LOADS: [usize; 2] = [0, 5_000_000];

    /// Each view lists (is_slow, bytes per second, tenths of a second) for its leader. Replica 0 leads first,
    /// replica 3 is slow as a follower, and f = 1.
    fn is_last_leader_slow(views: &[&[(bool, usize, u32)]]) -> bool {
        let (mut detector, mut complaint) = (SlownessDetector::new(1), None);
        for (leader, periods) in (0..).map(ReplicaIndex).zip(views) {
            detector.enter_view(leader);
            for &(is_leader_slow, load, step_count) in *periods {
                let observation = Observation {
                    is_leader_slow,
                    slow_followers: vec![(ReplicaIndex(3), SLOW)],
                    ..Observation::default()
                };
                for _ in 0..step_count {
                    detector.record_committed_bytes(load / 10);
                    complaint = detector.record_observation(&observation, SLOW_DURATION / 7);
                }
            }
        }
        complaint.is_some()
    }

    #[test]
    fn detect_lasting_and_intermittent_slowness_but_not_one_stall() {
        for load in LOADS {
            let (fast, stall, gap) = ((FAST, load, 30), (SLOW, load, 6), (FAST, load, 2));
            assert!(is_last_leader_slow(&[&[fast, (SLOW, load, 10)]]));
            assert!(is_last_leader_slow(&[&[fast, stall, gap, stall]]));
            assert!(!is_last_leader_slow(&[&[fast, stall, fast, stall]]));
        }
    }

    #[test]
    fn end_the_complaint_soon_after_a_long_slowness() {
        assert!(is_last_leader_slow(&[&[(SLOW, 0, 30), (FAST, 0, 3)]]));
        assert!(!is_last_leader_slow(&[&[(SLOW, 0, 30), (FAST, 0, 4)]]));
    }

    #[test]
    fn detect_long_stalls_that_recur_after_each_complaint_has_ended() {
        let periods = [(FAST, 0, 5), (SLOW, 0, 3)].repeat(10);
        assert!(is_last_leader_slow(&[&periods]));
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower() {
        assert!(!is_last_leader_slow(&[
            &[(FAST, 0, 11)],
            &[],
            &[],
            &[(SLOW, 0, 6)]
        ]));
    }

    #[test]
    fn keep_a_new_leader_that_stalls_just_after_it_has_recovered() {
        let periods = [(FAST, 0, 1), (SLOW, 0, 3)];
        assert!(!is_last_leader_slow(&[&[(FAST, 0, 7)], &[], &[], &periods]));
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_a_complaint_has_ended() {
        assert!(!is_last_leader_slow(&[&[
            (SLOW, 0, 30),
            (FAST, 0, 7),
            (SLOW, 0, 2)
        ]]));
    }

    #[test]
    fn find_the_leader_slow_only_if_another_would_be_fast() {
        let (fast, overloaded) = ((FAST, 5_000_000, 60), (SLOW, 40_000_000, 100));
        let first = [fast, overloaded];
        assert!(is_last_leader_slow(&[&[fast], &[overloaded]]));
        assert!(!is_last_leader_slow(&[&first, &[overloaded]]));
        assert!(is_last_leader_slow(&[&first, &first]));
        assert!(is_last_leader_slow(&[
            &first,
            &[overloaded],
            &[overloaded],
            &[overloaded]
        ]));
    }

    #[test]
    fn replace_f_plus_1_slow_leaders_in_a_row_at_a_steady_load() {
        for load in LOADS {
            let (fast, slow) = ((FAST, load, 60), (SLOW, load, 10));
            assert!(is_last_leader_slow(&[&[fast, slow], &[slow]]));
            assert!(is_last_leader_slow(&[
                &[fast, slow],
                &[(FAST, load, 20), slow]
            ]));
            assert!(!is_last_leader_slow(&[&[fast, slow], &[slow], &[slow]]));
            assert!(is_last_leader_slow(&[
                &[fast, slow],
                &[fast, slow],
                &[slow]
            ]));
        }
    }

    #[test]
    fn replace_a_slow_successor_within_a_minute_at_any_load() {
        let first = [(FAST, 0, 30), (SLOW, 40_000_000, 10)];
        assert!(!is_last_leader_slow(&[&first, &[(SLOW, 40_000_000, 500)]]));
        assert!(is_last_leader_slow(&[&first, &[(SLOW, 40_000_000, 600)]]));
    }
}
