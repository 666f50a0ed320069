//! Bounds the memory of the blocks above a replica's high certificate that have its fast vote.
//!
//! A faulty leader can give each follower other blocks, which the next leader must fetch and may have to verify. So the
//! limit is what a link carries in [`FETCH_DURATION`]. Under an honest leader the chain holds one round trip of the
//! load, so a constant that suits the slowest link would end the fast commits of a heavy load on every link.
//!
//! The evidence for a faster link is the requests that have crossed it. Blocks are none: they can repeat one request.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::ReplicaIndex;

/// What 100 Mbit/s carry in [`FETCH_DURATION`], and the only limit before version 5.
const MIN_FAST_CHAIN_BYTES: usize = 1 << 20;
const MAX_FAST_CHAIN_BYTES: usize = 4 << 20;
const FETCH_DURATION: Duration = Duration::from_millis(80);

/// See the module documentation.
#[derive(Debug)]
pub(super) struct FastChainLimit {
    /// Arrivals show only the downlink, so the configured uplink bounds the limit too.
    max_bytes: usize,
    /// Times with the total of the bytes received until then. Only the first is older than [`FETCH_DURATION`].
    samples: VecDeque<(Duration, u64)>,
    limit_bytes: usize,
}

impl FastChainLimit {
    pub(super) fn new(uplink_mbit: u64) -> Self {
        let uplink_bytes = uplink_mbit as usize * FETCH_DURATION.as_micros() as usize / 8;
        Self {
            max_bytes: uplink_bytes.clamp(MIN_FAST_CHAIN_BYTES, MAX_FAST_CHAIN_BYTES),
            samples: VecDeque::new(),
            limit_bytes: MIN_FAST_CHAIN_BYTES,
        }
    }

    /// Records that the replica has received `total_bytes` of requests until `now`.
    pub(super) fn record_arrivals(&mut self, total_bytes: u64, now: Duration) {
        self.samples.push_back((now, total_bytes));
        let is_old = |sample: &(Duration, u64)| sample.0 + FETCH_DURATION <= now;
        while self.samples.get(1).is_some_and(is_old) {
            self.samples.pop_front();
        }
        let (start_time, start_bytes) = self.samples[0];
        let fraction = FETCH_DURATION.div_duration_f64(FETCH_DURATION.max(now - start_time));
        let recent_bytes = total_bytes.saturating_sub(start_bytes) as f64 * fraction;
        self.limit_bytes = (recent_bytes as usize).clamp(MIN_FAST_CHAIN_BYTES, self.max_bytes);
    }

    pub(super) fn get_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the limits of a new leader that can omit `spare_count` reports.
    pub(super) fn build_report_limits(&self, spare_count: usize) -> ReportLimits {
        ReportLimits {
            own_bytes: self.limit_bytes,
            spare_count,
        }
    }
}

/// Which reports a new leader omits for the size of their uncommitted blocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReportLimits {
    own_bytes: usize,
    spare_count: usize,
}

impl ReportLimits {
    /// Returns the replicas among `sizes` that exceed the leader's own limit, or else that of every honest replica.
    /// If both are more than `spare_count`, it returns none.
    pub(super) fn list_oversized(self, sizes: &[(ReplicaIndex, usize)]) -> Vec<ReplicaIndex> {
        let list_above = |limit_bytes| {
            let oversized = sizes.iter().filter(|entry| entry.1 > limit_bytes);
            Vec::from_iter(oversized.map(|entry| entry.0))
        };
        [self.own_bytes, MAX_FAST_CHAIN_BYTES]
            .into_iter()
            .map(list_above)
            .find(|oversized| oversized.len() <= self.spare_count)
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after one sample every 20 ms with the given rates.
    fn compute_limit(uplink_mbit: u64, arrival_rates_mbit: &[u64]) -> usize {
        let (mut limit, mut total_bytes) = (FastChainLimit::new(uplink_mbit), 0);
        for (index, rate_mbit) in (0..).zip(arrival_rates_mbit) {
            total_bytes += rate_mbit * 20_000 / 8;
            limit.record_arrivals(total_bytes, Duration::from_millis(20 * index));
        }
        limit.get_bytes()
    }

    #[test]
    fn follow_the_recent_arrivals_up_to_the_uplink() {
        assert_eq!(compute_limit(700, &[100; 20]), MIN_FAST_CHAIN_BYTES);
        assert_eq!(compute_limit(700, &[300; 20]), 3_000_000);
        assert_eq!(compute_limit(700, &[900; 20]), MAX_FAST_CHAIN_BYTES);
        assert_eq!(compute_limit(200, &[900; 20]), 2_000_000);
        assert_eq!(compute_limit(70, &[900; 20]), MIN_FAST_CHAIN_BYTES);
        assert_eq!(
            compute_limit(700, &[900, 900, 900, 0, 0, 0, 0]),
            MIN_FAST_CHAIN_BYTES
        );
    }

    #[test]
    fn omit_a_faulty_report_beside_honest_ones_above_the_own_limit() {
        let list_oversized = |sizes_mib: &[usize]| {
            let sizes = (0..)
                .map(ReplicaIndex)
                .zip(sizes_mib.iter().map(|size| size << 20));
            let limits = FastChainLimit::new(700).build_report_limits(1);
            limits.list_oversized(&Vec::from_iter(sizes))
        };
        assert_eq!(list_oversized(&[1, 2, 1]), [ReplicaIndex(1)]);
        assert_eq!(list_oversized(&[2, 4, 64]), [ReplicaIndex(2)]);
        assert_eq!(list_oversized(&[2, 64, 64]), []);
    }

    /// After a pause of the process, the sockets deliver what has crossed the link during that pause.
    #[test]
    fn spread_the_arrivals_after_a_pause_over_its_duration() {
        let mut limit = FastChainLimit::new(700);
        limit.record_arrivals(0, Duration::ZERO);
        for time_ms in [400, 425, 450, 475, 500] {
            limit.record_arrivals(time_ms * 12_500, Duration::from_millis(time_ms));
            assert_eq!(limit.get_bytes(), MIN_FAST_CHAIN_BYTES);
        }
    }
}
