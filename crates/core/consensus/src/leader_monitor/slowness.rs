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

#[derive(Clone, Copy, Debug, Default)]
struct SlowTimer {
    /// At most [`SLOW_DURATION`].
    time: Duration,
    /// Set when `time` reaches its limit, until it has fallen by a quarter, so that the followers' complaints overlap.
    is_slow: bool,
}

impl SlowTimer {
    fn record_sample(&mut self, is_slow: bool, elapsed: Duration) {
        self.time = match is_slow {
            true => (self.time + elapsed).min(SLOW_DURATION),
            false => self.time.saturating_sub(elapsed / 2),
        };
        self.is_slow =
            self.time == SLOW_DURATION || self.is_slow && self.time > SLOW_DURATION * 3 / 4;
    }
}

/// The slow time of the leader in its view, and that of each peer as a follower.
#[derive(Debug, Default)]
pub(super) struct SlownessDetector {
    leader_timer: SlowTimer,
    follower_timers: HashMap<ReplicaIndex, SlowTimer>,
    was_slow_as_follower: bool,
    /// For how long a slow leader's successors must still be fast, to show that it was the cause. Under overload,
    /// leading itself makes a replica slow.
    evaluation_period: Duration,
}

impl SlownessDetector {
    pub(super) fn enter_view(&mut self, leader: ReplicaIndex) {
        if std::mem::take(&mut self.leader_timer).time >= SLOW_DURATION / 2 {
            self.evaluation_period = 4 * SLOW_DURATION;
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
        if self.leader_timer.time < SLOW_DURATION / 4 {
            self.evaluation_period = self.evaluation_period.saturating_sub(elapsed);
        }
        let could_another_be_faster = self.was_slow_as_follower || self.evaluation_period.is_zero();
        (self.leader_timer.is_slow && could_another_be_faster).then_some(Complaint {
            kind: match observation.is_leader_distant {
                true => ComplaintKind::Distant,
                false => ComplaintKind::Slow,
            },
            elapsed: self.leader_timer.time,
            limit: SLOW_DURATION,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: bool = false;
    const SLOW: bool = true;

    /// Each view lists (is_slow, tenths of a second) for its leader. Replica 0 leads first, and replica 2 is
    /// slow as a follower.
    fn is_last_leader_slow(views: &[&[(bool, u32)]]) -> bool {
        let (mut detector, mut complaint) = (SlownessDetector::default(), None);
        for (leader, periods) in (0..).map(ReplicaIndex).zip(views) {
            detector.enter_view(leader);
            for &(is_leader_slow, step_count) in *periods {
                let observation = Observation {
                    is_leader_slow,
                    slow_followers: vec![(ReplicaIndex(2), SLOW)],
                    ..Observation::default()
                };
                for _ in 0..step_count {
                    complaint = detector.record_observation(&observation, SLOW_DURATION / 7);
                }
            }
        }
        complaint.is_some()
    }

    #[test]
    fn detect_lasting_and_intermittent_slowness_but_not_one_stall() {
        let (fast, stall) = ((FAST, 30), (SLOW, 6));
        assert!(is_last_leader_slow(&[&[fast, (SLOW, 10)]]));
        assert!(is_last_leader_slow(&[&[fast, stall, (FAST, 2), stall]]));
        assert!(!is_last_leader_slow(&[&[fast, stall, fast, stall]]));
    }

    #[test]
    fn end_the_complaint_soon_after_a_long_slowness() {
        assert!(is_last_leader_slow(&[&[(SLOW, 30), (FAST, 3)]]));
        assert!(!is_last_leader_slow(&[&[(SLOW, 30), (FAST, 4)]]));
    }

    #[test]
    fn detect_long_stalls_that_recur_after_each_complaint_has_ended() {
        assert!(is_last_leader_slow(&[&[(FAST, 5), (SLOW, 3)].repeat(10)]));
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_it_was_slow_as_a_follower() {
        assert!(!is_last_leader_slow(&[&[(FAST, 11)], &[], &[(SLOW, 6)]]));
    }

    #[test]
    fn keep_a_leader_that_stalls_briefly_after_a_complaint_has_ended() {
        assert!(!is_last_leader_slow(&[&[(SLOW, 30), (FAST, 7), (SLOW, 2)]]));
    }

    #[test]
    fn find_the_leader_slow_only_if_another_would_be_fast() {
        let (fast, slow) = ((FAST, 30), (SLOW, 100));
        assert!(is_last_leader_slow(&[&[fast], &[slow]]));
        assert!(!is_last_leader_slow(&[&[fast, slow], &[slow]]));
        assert!(is_last_leader_slow(&[&[fast, slow], &[fast, slow]]));
        assert!(is_last_leader_slow(&[&[fast, slow], &[slow], &[slow]]));
    }
}
