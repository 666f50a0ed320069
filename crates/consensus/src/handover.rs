//! Decides when a leader gives up its view because other replicas reach a quorum faster.
//!
//! Under overload, leading itself slows a replica down, and the next leader would be no better. So a
//! replica that was fast as a follower hands over only if it has been fast as the leader at a similar load.

use std::time::Duration;

use heronfield_protocol::block::MAX_BLOCK_OPERATIONS;

/// A replica is slow if its round trip to a quorum exceeds the reference by a quarter, and by this.
const SLOW_MARGIN: Duration = Duration::from_millis(7);
/// A leader hands over after being slow for this long without interruption.
const SLOW_DURATION: Duration = Duration::from_secs(1);
/// The time over which a replica is judged in one role.
const ROLE_DURATION: Duration = Duration::from_secs(3);

/// See the module documentation.
#[derive(Debug, Default)]
pub(crate) struct HandoverPolicy {
    /// This replica's mean round trip to its 2f-th fastest peer.
    pub(crate) round_trip: Duration,
    recorded_at: Duration,
    is_slow: bool,
    /// For how long `is_slow` has had its value in this view.
    steady_time: Duration,
    /// The recent time as a slow replica less that as a fast one, from 0 to `ROLE_DURATION`.
    slow_time: Duration,
    /// The operations committed in about the last `SLOW_DURATION`.
    load: f64,
    /// The load up to which a slowness is not an effect of leading.
    max_load: Option<f64>,
}

impl HandoverPolicy {
    pub(crate) fn enter_view(&mut self) {
        let was_slow = self.slow_time > SLOW_DURATION.min(self.recorded_at / 4);
        self.max_load = was_slow.then_some(f64::INFINITY);
        self.steady_time = Duration::ZERO;
    }

    pub(crate) fn record_commit(&mut self, operation_count: usize) {
        self.load += operation_count as f64;
    }

    /// `reference` must be no lower than the round trip of an honest replica, or zero if unknown.
    pub(crate) fn record_round_trips(&mut self, own: Duration, reference: Duration, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.recorded_at, now);
        let is_slow = !reference.is_zero() && own > reference + SLOW_MARGIN.max(reference / 4);
        self.steady_time = match is_slow == self.is_slow {
            true => self.steady_time + elapsed,
            false => Duration::ZERO,
        };
        self.slow_time = match is_slow {
            true => ROLE_DURATION.min(self.slow_time + elapsed),
            false => self.slow_time.saturating_sub(elapsed),
        };
        self.load *= SLOW_DURATION.div_duration_f64(SLOW_DURATION + elapsed);
        if !is_slow && self.steady_time >= ROLE_DURATION {
            // The margin covers the variation of a steady load, however low.
            self.max_load = Some(1.5 * self.load + MAX_BLOCK_OPERATIONS as f64);
        }
        (self.round_trip, self.is_slow) = (own, is_slow);
    }

    pub(crate) fn should_hand_over(&self) -> bool {
        Some(self.load) <= self.max_load && self.is_slow && self.steady_time >= SLOW_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The round trip of the periods in which the load is much higher.
    const OVERLOADED_MS: u64 = 80;

    /// Applies (round trip in ms, seconds) as a follower and then as the leader. The reference is 20 ms.
    fn should_hand_over(as_follower: &[(u64, u32)], as_leader: &[(u64, u32)]) -> bool {
        let (mut policy, mut now) = (HandoverPolicy::default(), Duration::ZERO);
        for periods in [as_follower, as_leader] {
            policy.enter_view();
            for &(round_trip_ms, seconds) in periods {
                for _ in 0..10 * seconds {
                    now += Duration::from_millis(100);
                    let [own, reference] = [round_trip_ms, 20].map(Duration::from_millis);
                    policy.record_commit(if round_trip_ms == OVERLOADED_MS {
                        60_000
                    } else {
                        7_000
                    });
                    policy.record_round_trips(own, reference, now);
                }
            }
        }
        policy.should_hand_over()
    }

    #[test]
    fn hand_over_only_if_the_slowness_lasts_and_is_not_caused_by_leading() {
        assert!(should_hand_over(&[(20, 9)], &[(20, 4), (30, 2)]));
        assert!(should_hand_over(&[(20, 9), (30, 3)], &[(30, 2)]));
        assert!(!should_hand_over(&[(20, 9)], &[(20, 4), (26, 9)]));
        assert!(!should_hand_over(
            &[(20, 9)],
            &[(20, 4), (30, 1), (20, 1), (30, 1)]
        ));
        assert!(!should_hand_over(&[(20, 9)], &[(20, 1), (90, 60)]));
        assert!(!should_hand_over(
            &[(20, 9)],
            &[(20, 9), (OVERLOADED_MS, 60)]
        ));
    }
}
