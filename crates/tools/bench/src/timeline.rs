//! Rate and latency over time, in a bounded number of intervals.

use super::latency::Latencies;

/// When a run exceeds this count, neighbouring intervals are merged.
const MAXIMUM_INTERVAL_COUNT: usize = 1024;
const INITIAL_INTERVAL_US: u64 = 100_000;

/// One interval of a run.
#[derive(Clone)]
pub(super) struct Interval {
    /// Transfers scheduled in the interval.
    pub offered_count: u64,
    /// Transfers saved in the interval.
    pub saved_count: u64,
    /// Latency of the operations scheduled in the interval.
    pub latencies: Latencies,
}

/// Consecutive intervals of equal length from the start of a run.
pub(super) struct Timeline {
    pub interval_us: u64,
    pub intervals: Vec<Interval>,
}

impl Default for Timeline {
    fn default() -> Self {
        Self {
            interval_us: INITIAL_INTERVAL_US,
            intervals: Vec::new(),
        }
    }
}

impl Timeline {
    /// Returns the interval that contains `offset_us`, extending the timeline if necessary.
    pub(super) fn get_interval_at(&mut self, offset_us: u64) -> &mut Interval {
        while (offset_us / self.interval_us) as usize >= MAXIMUM_INTERVAL_COUNT {
            self.halve_resolution();
        }
        let index = (offset_us / self.interval_us) as usize;
        if self.intervals.len() <= index {
            let empty = Interval {
                offered_count: 0,
                saved_count: 0,
                latencies: Latencies::with_precision(2),
            };
            self.intervals.resize(index + 1, empty);
        }
        &mut self.intervals[index]
    }

    fn halve_resolution(&mut self) {
        let merge_pair = |pair: &[Interval]| {
            let mut merged = pair[0].clone();
            if let Some(second) = pair.get(1) {
                merged.offered_count += second.offered_count;
                merged.saved_count += second.saved_count;
                merged.latencies.merge_from(&second.latencies);
            }
            merged
        };
        self.intervals = self.intervals.chunks(2).map(merge_pair).collect();
        self.interval_us *= 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_totals_within_bounded_intervals() {
        let mut timeline = Timeline::default();
        for second in 0..3600 {
            timeline.get_interval_at(second * 1_000_000).saved_count += 1;
        }
        assert!(timeline.intervals.len() <= MAXIMUM_INTERVAL_COUNT);
        assert_eq!(
            timeline
                .intervals
                .iter()
                .map(|interval| interval.saved_count)
                .sum::<u64>(),
            3600
        );
    }
}
