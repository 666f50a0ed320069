//! Lengthens the views while they end only because their blocks are still being fetched, or synced by a slow voter.
//!
//! A faulty leader can claim to fetch, so the first f+1 such views get no extra time. One of them has had
//! an honest leader. Each further one gets twice as much as the one before.

use std::time::Duration;

use super::{BACK_OFF_FACTOR, MAX_BACK_OFF_DOUBLINGS, PROGRESS_MARGIN};

/// The time for fetches that is added to the timeouts of the current view. A commit resets it.
#[derive(Debug, Default)]
pub(super) struct TimeoutExtension {
    /// How long the current view has waited for fetches.
    fetch_time: Duration,
    /// The views that ended after such a wait, less those whose leader failed without one.
    fetching_view_count: usize,
}

impl TimeoutExtension {
    pub(super) fn record_fetch_time(&mut self, elapsed: Duration) {
        self.fetch_time += elapsed;
    }

    pub(super) fn enter_view(&mut self, has_leader_failed: bool) {
        self.fetching_view_count = match std::mem::take(&mut self.fetch_time) > PROGRESS_MARGIN / 2
        {
            true => self.fetching_view_count + 1,
            false => self
                .fetching_view_count
                .saturating_sub(has_leader_failed.into()),
        };
    }

    /// Returns the most time for fetches that the deadlines of the current view leave out.
    pub(super) fn compute_limit(&self, fault_limit: usize) -> Duration {
        let doubling_count = self.fetching_view_count.checked_sub(fault_limit + 1);
        doubling_count.map_or(Duration::ZERO, |count| {
            (BACK_OFF_FACTOR << count.min(MAX_BACK_OFF_DOUBLINGS)) * PROGRESS_MARGIN
        })
    }

    /// Returns the time that they leave out so far.
    pub(super) fn compute_extension(&self, fault_limit: usize) -> Duration {
        self.fetch_time.min(self.compute_limit(fault_limit))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after views that each waited for fetches or did not, with f = 2.
    fn compute_limit_ms(views: &[bool]) -> u128 {
        let mut extension = TimeoutExtension::default();
        for &has_waited in views {
            extension.record_fetch_time(PROGRESS_MARGIN * u32::from(has_waited));
            extension.enter_view(true);
        }
        extension.compute_limit(2).as_millis()
    }

    #[test]
    fn keep_the_count_across_views_of_absent_leaders() {
        let mut extension = TimeoutExtension::default();
        for is_present in [true, true, false, false, true] {
            extension.record_fetch_time(PROGRESS_MARGIN * u32::from(is_present));
            extension.enter_view(is_present);
        }
        assert_eq!(extension.compute_limit(2).as_millis(), 1_350);
    }

    #[test]
    fn double_the_limit_only_for_honest_leaders() {
        let limits_ms = [2, 3, 4, 8, 100].map(|count| compute_limit_ms(&vec![true; count]));
        assert_eq!(limits_ms, [0, 1_350, 2_700, 43_200, 43_200]);
        let two_faulty_leaders = [false, false, false, false, false, true, true];
        assert_eq!(compute_limit_ms(&two_faulty_leaders.repeat(100)), 0);
    }
}
