//! Detects from the latency of answers that an observer's link has no bandwidth for duplicate requests.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::ReplicaIndex;

/// An answer is slow if its latency exceeds two round trips by more than this.
const MAX_TRANSFER_TIME: Duration = Duration::from_millis(125);
/// How long a slow answer counts.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(16);

struct SlowAnswer {
    byte_count: usize,
    received_at: Duration,
}

/// See the module documentation.
#[derive(Default)]
pub struct CongestionDetector {
    min_round_trips: BTreeMap<ReplicaIndex, Duration>,
    slow_answers: BTreeMap<ReplicaIndex, SlowAnswer>,
}

impl CongestionDetector {
    pub fn record_round_trip(&mut self, voter: ReplicaIndex, round_trip: Duration) {
        let minimum = self.min_round_trips.entry(voter).or_insert(round_trip);
        *minimum = round_trip.min(*minimum);
    }

    /// A fast answer cancels a slow one of `voter`, unless `byte_count` is less than half of that one's.
    pub fn record_answer(
        &mut self,
        voter: ReplicaIndex,
        byte_count: usize,
        latency: Duration,
        now: Duration,
    ) {
        let Some(&round_trip) = self.min_round_trips.get(&voter) else {
            return;
        };
        if latency > 2 * round_trip + MAX_TRANSFER_TIME {
            let answer = SlowAnswer {
                byte_count,
                received_at: now,
            };
            self.slow_answers.insert(voter, answer);
        } else if let Some(slow) = self.slow_answers.get(&voter)
            && slow.byte_count <= 2 * byte_count
        {
            self.slow_answers.remove(&voter);
        }
    }

    pub fn count_slow_voters(&self, now: Duration) -> usize {
        let answers = self.slow_answers.values();
        answers
            .filter(|answer| now < answer.received_at + SAMPLE_LIFETIME)
            .count()
    }
}
