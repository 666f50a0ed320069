//! The commit gap: the longest time in which transfers were waiting and none was saved.
//!
//! Transfers are recorded in any order into one bin per millisecond. The gap is the longest run of
//! bins that have a waiting transfer, measured from one save to the next, so its resolution is 1 ms.

/// What changed during one millisecond.
#[derive(Clone, Copy, Default)]
struct Bin {
    /// Transfers scheduled minus transfers that stopped waiting.
    waiting_change: i64,
    saved_count: u64,
}

/// Collects the waiting intervals of transfers.
#[derive(Default)]
pub(super) struct CommitGap {
    bins: Vec<Bin>,
}

impl CommitGap {
    /// Records a submission that waited from `scheduled_us` to `end_us`, and how many of its
    /// transfers were saved.
    pub(super) fn record_wait(&mut self, scheduled_us: u64, end_us: u64, saved_count: u64) {
        let first_index = (scheduled_us / 1000) as usize;
        let last_index = first_index.max((end_us / 1000) as usize);
        if self.bins.len() <= last_index {
            self.bins.resize(last_index + 1, Bin::default());
        }
        self.bins[first_index].waiting_change += 1;
        self.bins[last_index].waiting_change -= 1;
        self.bins[last_index].saved_count += saved_count;
    }

    /// Returns how many transfers were saved before `end_us`.
    pub(super) fn count_saved_before(&self, end_us: u64) -> u64 {
        self.bins
            .iter()
            .take(end_us.div_ceil(1000) as usize)
            .map(|bin| bin.saved_count)
            .sum()
    }

    /// Returns the longest gap in milliseconds.
    pub(super) fn compute_maximum_ms(&self) -> u64 {
        let (mut waiting_count, mut gap_ms, mut maximum_ms) = (0, 0, 0);
        for bin in &self.bins {
            waiting_count += bin.waiting_change;
            if bin.saved_count > 0 || waiting_count == 0 {
                gap_ms = 0;
            }
            gap_ms += u64::from(waiting_count > 0);
            maximum_ms = maximum_ms.max(gap_ms);
        }
        maximum_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_gap_ms(waits_ms: &[(u64, u64, bool)]) -> u64 {
        let mut gap = CommitGap::default();
        for &(scheduled_ms, end_ms, is_saved) in waits_ms {
            gap.record_wait(scheduled_ms * 1000, end_ms * 1000, is_saved.into());
        }
        gap.compute_maximum_ms()
    }

    #[test]
    fn exclude_idle_time() {
        assert_eq!(compute_gap_ms(&[(0, 5, true), (900, 907, true)]), 7);
    }

    #[test]
    fn end_gap_at_any_save() {
        assert_eq!(compute_gap_ms(&[(0, 100, true), (50, 60, true)]), 60);
    }

    #[test]
    fn continue_gap_across_a_timeout() {
        assert_eq!(compute_gap_ms(&[(40, 300, true), (10, 110, false)]), 290);
    }
}
