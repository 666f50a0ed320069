//! Lengthens the timeouts after f failed views in a row. The next leader is then honest, or the timeouts were
//! too short.

use std::time::Duration;

use heronfield_protocol::ReplicaIndex;

/// What the first back-off adds to each timeout.
const EXTENSION: Duration = Duration::from_millis(900);
/// The failed views are forgotten once a leader has met the plain timeouts for this long.
const RECOVERY_TIME: Duration = Duration::from_millis(1_400);
/// Limits the extension to 29 s, and the time for which it lasts to 45 s.
const MAX_DOUBLING_COUNT: usize = 5;

/// What the views since the last commit say about one peer.
#[derive(Clone, Copy, Debug, Default)]
struct Attendance {
    is_present: bool,
    /// The empty views in a row, up to the last, throughout which it could not vote.
    missed_view_count: usize,
    /// The `empty_view_count` from which its return counts again. It doubles, so that a faulty peer cannot keep
    /// the timeouts too short for good.
    min_view_count: usize,
}

/// All times are on the monitor's clock.
#[derive(Debug, Default)]
pub(super) struct BackOff {
    fault_limit: usize,
    failed_view_count: usize,
    /// The failed views that have committed nothing, since the last commit.
    empty_view_count: usize,
    /// By replica index.
    attendance: Vec<Attendance>,
    /// When the view first and last committed.
    commit_times: Option<(Duration, Duration)>,
    /// When the view started, or its leader last exceeded a plain timeout.
    exceeded_at: Duration,
}

impl BackOff {
    pub(super) fn new(fault_limit: usize) -> Self {
        Self {
            fault_limit,
            attendance: vec![Attendance::default(); 3 * fault_limit + 1],
            ..Self::default()
        }
    }

    pub(super) fn enter_view(&mut self, has_failed: bool, time: Duration) {
        self.failed_view_count += usize::from(has_failed);
        let is_empty = self.commit_times.take().is_none() && has_failed;
        self.empty_view_count += usize::from(is_empty);
        for peer in &mut self.attendance {
            peer.missed_view_count +=
                usize::from(!std::mem::take(&mut peer.is_present) && is_empty);
        }
        self.exceeded_at = time;
    }

    /// Records that `voter` can vote. The views that failed without it do not show that the timeouts are too short now.
    pub(super) fn record_voter(&mut self, voter: ReplicaIndex) {
        let peer = &mut self.attendance[usize::from(voter)];
        peer.is_present = true;
        let missed_count = std::mem::take(&mut peer.missed_view_count);
        if missed_count > 0 && self.empty_view_count >= peer.min_view_count {
            peer.min_view_count = 2 * self.empty_view_count;
            self.empty_view_count = self.empty_view_count.saturating_sub(missed_count);
        }
    }

    pub(super) fn record_excess(&mut self, time: Duration) {
        self.exceeded_at = time;
    }

    pub(super) fn record_commit(&mut self, time: Duration) {
        self.commit_times.get_or_insert((time, time)).1 = time;
        self.empty_view_count = 0;
        self.attendance.fill(Attendance::default());
        if time >= self.exceeded_at + RECOVERY_TIME {
            self.failed_view_count = 0;
        }
    }

    /// Returns whether over f views in a row, and so one with an honest leader, have committed nothing.
    pub(super) fn has_honest_view_failed(&self) -> bool {
        self.empty_view_count > self.fault_limit
    }

    /// Returns what is added to each timeout. It doubles with each honest view that commits nothing. It must end
    /// in a view that commits, or it would keep a slow leader, but each failed view doubles how long it lasts.
    pub(super) fn compute_extension(&self) -> Duration {
        let double = |time: Duration, count: usize| time * (1 << count.min(MAX_DOUBLING_COUNT));
        let commit_period = self
            .commit_times
            .map_or(Duration::ZERO, |(first, last)| last - first);
        match self.failed_view_count.checked_sub(self.fault_limit) {
            Some(count) if commit_period < double(RECOVERY_TIME, count) => {
                double(EXTENSION, self.empty_view_count / (self.fault_limit + 1))
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail_views(view_count: usize) -> BackOff {
        let mut back_off = BackOff::new(2);
        (0..view_count).for_each(|_| back_off.enter_view(true, Duration::ZERO));
        back_off
    }

    #[test]
    fn double_the_extension_only_for_honest_leaders() {
        let compute_ms = |count| fail_views(count).compute_extension().as_millis();
        let extensions_ms = [1, 2, 3, 5, 6, 100].map(compute_ms);
        assert_eq!(extensions_ms, [0, 900, 1_800, 1_800, 3_600, 28_800]);
    }

    #[test]
    fn reach_the_longest_extension_although_two_peers_keep_leaving_and_returning() {
        for absence in 1..20 {
            let mut back_off = BackOff::new(2);
            let view_count = (0..200).position(|view| {
                let voters =
                    (1..7).filter(|&voter| voter < 5 || (view + voter) % (absence + 1) == 0);
                voters.for_each(|voter| back_off.record_voter(ReplicaIndex(voter)));
                back_off.enter_view(true, Duration::ZERO);
                back_off.compute_extension() == EXTENSION * 32
            });
            assert!(view_count.is_some(), "absence={absence}");
        }
    }

    #[test]
    fn count_no_handover() {
        let mut back_off = BackOff::new(2);
        (0..10).for_each(|_| back_off.enter_view(false, Duration::ZERO));
        assert_eq!(back_off.compute_extension(), Duration::ZERO);
    }

    #[test]
    fn end_the_back_off_under_a_leader_that_commits_once_a_second() {
        let measure_duration_s = |view_count| {
            let mut back_off = fail_views(view_count);
            (0..100).find(|&time_s| {
                back_off.record_excess(Duration::from_secs(time_s));
                back_off.record_commit(Duration::from_secs(time_s));
                back_off.compute_extension().is_zero()
            })
        };
        let durations_s = [1, 2, 3, 4, 8, 100].map(measure_duration_s);
        assert_eq!(durations_s, [0, 2, 3, 6, 45, 45].map(Some));
    }
}
