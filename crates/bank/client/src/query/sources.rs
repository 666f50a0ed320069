//! Selects the active replicas of a subscription, which send each page immediately.
//!
//! The others are standbys, which send the same pages in batches. So the selection affects only
//! latency: a page gets its quorum at the end of its batch, whatever the active replicas do.
//!
//! The lag of a copy of a page is the time since its first copy. The last page of a batch is not
//! delayed, so its lag is what that standby would achieve as an active replica.

use std::time::Duration;

use heronfield_protocol::{ReplicaIndex, ReplicaMask};

/// A standby replaces an active replica if that saves a page this much on average.
const MIN_GAIN: Duration = Duration::from_millis(10);
/// The weight of earlier pages in that average halves after this time.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// How long the lag of a replaced replica counts against it, so that faulty ones cannot alternate.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// The lag that counts against a replica that disconnects within [`PENALTY_DURATION`] of replacing
/// another. Otherwise each reconnection could delay pages by two renewals.
const DISCONNECTION_PENALTY: Duration = Duration::from_secs(1);
/// The time that a new subscription is allowed to take effect.
const ACTIVATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
struct Source {
    is_active: bool,
    is_connected: bool,
    /// Pages with an earlier first copy do not count in `total_lag`. Zero until it replaces another.
    active_from: Duration,
    /// The weighted time for which pages have waited for this active replica.
    total_lag: Duration,
    /// Its mean lag when it was last replaced.
    penalty: Duration,
    penalty_ends_at: Duration,
    /// The replica that replaced it when it disconnected.
    substitute_index: Option<usize>,
}

impl Source {
    fn set_penalty(&mut self, penalty: Duration, now: Duration) {
        (self.penalty, self.penalty_ends_at) = (penalty, now + PENALTY_DURATION);
    }

    fn get_penalty(&self, now: Duration) -> Duration {
        self.penalty * u32::from(now < self.penalty_ends_at)
    }
}

pub(super) struct FeedSources {
    /// By replica index.
    sources: Vec<Source>,
    /// All replica indexes in a random order, which spreads the banks over the replicas.
    preference: Vec<usize>,
    weak_quorum_size: usize,
    /// The weighted number of pages.
    page_count: u32,
    next_decay_at: Duration,
}

impl FeedSources {
    /// `spare_count` replicas are active beyond f+1.
    pub(super) fn new(preference: Vec<usize>, weak_quorum_size: usize, spare_count: usize) -> Self {
        let active_count = weak_quorum_size.saturating_add(spare_count);
        let mut sources = vec![Source::default(); preference.len()];
        for &index in preference.iter().take(active_count) {
            sources[index].is_active = true;
        }
        Self {
            sources,
            preference,
            weak_quorum_size,
            page_count: 0,
            next_decay_at: Duration::ZERO,
        }
    }

    pub(super) fn get_standby_replicas(&self) -> ReplicaMask {
        let sources = (0..).map(ReplicaIndex).zip(&self.sources);
        sources
            .filter_map(|(replica, source)| (!source.is_active).then_some(replica))
            .collect()
    }

    pub(super) fn set_connected(&mut self, replica: ReplicaIndex, is_connected: bool) {
        self.sources[usize::from(replica)].is_connected = is_connected;
    }

    /// Returns whether the selection has changed.
    pub(super) fn replace_disconnected(&mut self, now: Duration) -> bool {
        let mut has_changed = false;
        while let Some(old_index) = self
            .sources
            .iter()
            .position(|source| source.is_active && !source.is_connected)
            && let Some(&new_index) = self
                .preference
                .iter()
                .filter(|&&index| {
                    !self.sources[index].is_active && self.sources[index].is_connected
                })
                .min_by_key(|&&index| self.sources[index].get_penalty(now))
        {
            self.replace_source(old_index, new_index, now);
            let source = &mut self.sources[old_index];
            source.substitute_index = Some(new_index);
            if !source.active_from.is_zero() && now < source.active_from + PENALTY_DURATION {
                source.set_penalty(DISCONNECTION_PENALTY, now);
            }
            has_changed = true;
        }
        has_changed
    }

    /// Records that `replica` has sent a page after `earlier_senders`, the first of them at
    /// `first_copy_at`. Returns whether the selection has changed.
    pub(super) fn record_copy(
        &mut self,
        replica: ReplicaIndex,
        earlier_senders: ReplicaMask,
        first_copy_at: Duration,
        now: Duration,
    ) -> bool {
        if earlier_senders.contains_replica(replica) {
            return false;
        }
        let is_quorum = earlier_senders.count_replicas() + 1 == self.weak_quorum_size;
        if is_quorum {
            self.record_quorum(earlier_senders, first_copy_at, now);
        }
        // An active replica that is down from the start causes no disconnection.
        (is_quorum && self.replace_disconnected(now))
            || self.activate_if_faster(replica.into(), now.saturating_sub(first_copy_at), now)
    }

    fn record_quorum(
        &mut self,
        earlier_senders: ReplicaMask,
        first_copy_at: Duration,
        now: Duration,
    ) {
        if now >= self.next_decay_at {
            self.next_decay_at = now + HALF_LIFE;
            self.page_count /= 2;
            self.sources
                .iter_mut()
                .for_each(|source| source.total_lag /= 2);
        }
        self.page_count += 1;
        for (replica, source) in (0..).map(ReplicaIndex).zip(&mut self.sources) {
            if source.is_active
                && source.active_from <= first_copy_at
                && !earlier_senders.contains_replica(replica)
            {
                source.total_lag += now.saturating_sub(first_copy_at);
            }
        }
    }

    fn activate_if_faster(&mut self, index: usize, lag: Duration, now: Duration) -> bool {
        if self.sources[index].is_active {
            return false;
        }
        let expected_lag = lag.max(self.sources[index].get_penalty(now));
        // Otherwise restarts would concentrate all banks on the replicas that have not restarted.
        if let Some(substitute_index) = self.sources[index].substitute_index
            && self.sources[substitute_index].is_active
            && expected_lag < MIN_GAIN
        {
            self.replace_source(substitute_index, index, now);
            return true;
        }
        let (slowest_index, slowest) = self
            .sources
            .iter_mut()
            .enumerate()
            .max_by_key(|(_, source)| source.total_lag)
            .expect("a cluster has replicas");
        let mean_lag = slowest.total_lag / self.page_count.max(1);
        let is_faster = expected_lag + MIN_GAIN < mean_lag;
        if is_faster {
            slowest.set_penalty(mean_lag, now);
            self.replace_source(slowest_index, index, now);
        }
        is_faster
    }

    fn replace_source(&mut self, old_index: usize, new_index: usize, now: Duration) {
        let old = &mut self.sources[old_index];
        (old.is_active, old.total_lag) = (false, Duration::ZERO);
        let new = &mut self.sources[new_index];
        (new.is_active, new.active_from) = (true, now + ACTIVATION_TIMEOUT);
        new.substitute_index = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replicas 0, 1 and 2 are active.
    fn build_sources() -> FeedSources {
        let mut sources = FeedSources::new((0..7).collect(), 3, 0);
        (0..7).for_each(|index| sources.set_connected(ReplicaIndex(index), true));
        sources
    }

    fn list_active(sources: &FeedSources) -> Vec<usize> {
        Vec::from_iter((0..7).filter(|&index| sources.sources[index].is_active))
    }

    /// Delivers the ten pages of one second, and returns the longest wait for a quorum in milliseconds.
    /// The `faulty` replicas act as standbys even while they are active.
    fn deliver_batch(
        sources: &mut FeedSources,
        second: u64,
        delays_ms: [u64; 7],
        faulty: &[usize],
    ) -> u64 {
        let mut copies = Vec::new();
        for (page_index, index) in (0..10).flat_map(|page| (0..7).map(move |index| (page, index))) {
            let is_immediate = sources.sources[index].is_active && !faulty.contains(&index);
            let sent_ms = 1000 * second
                + if is_immediate {
                    100 * page_index as u64
                } else {
                    900
                };
            copies.push((sent_ms + delays_ms[index], index, page_index));
        }
        copies.sort();
        let (mut pages, mut max_wait_ms) = ([None; 10], 0);
        for (time_ms, index, page_index) in copies {
            let (first_ms, senders) =
                pages[page_index].get_or_insert((time_ms, ReplicaMask::default()));
            let [first_copy_at, now] = [*first_ms, time_ms].map(Duration::from_millis);
            sources.record_copy(ReplicaIndex(index as u16), *senders, first_copy_at, now);
            senders.insert_replica(ReplicaIndex(index as u16));
            if senders.count_replicas() == 3 {
                max_wait_ms = max_wait_ms.max(time_ms - *first_ms);
            }
        }
        max_wait_ms
    }

    #[test]
    fn replace_a_disconnected_active_replica_until_it_sends_pages_again() {
        let mut sources = build_sources();
        for (index, expected) in [(3, false), (1, true)] {
            sources.set_connected(ReplicaIndex(index), false);
            assert_eq!(sources.replace_disconnected(Duration::ZERO), expected);
        }
        assert_eq!(list_active(&sources), [0, 2, 4]);
        sources.set_connected(ReplicaIndex(1), true);
        assert_eq!(list_active(&sources), [0, 2, 4]);
        deliver_batch(&mut sources, 1, [1; 7], &[]);
        assert_eq!(list_active(&sources), [0, 1, 2]);
    }

    #[test]
    fn limit_the_renewals_that_two_reconnecting_replicas_cause() {
        let mut sources = build_sources();
        let mut renewal_count = 0;
        for step in 0..100 {
            let replica = ReplicaIndex(2 + step % 2);
            let now = Duration::from_millis(400) * u32::from(step);
            sources.set_connected(replica, false);
            renewal_count += u32::from(sources.replace_disconnected(now));
            sources.set_connected(replica, true);
            // A forged page has no earlier copy, and so no lag.
            renewal_count +=
                u32::from(sources.record_copy(replica, ReplicaMask::default(), now, now));
        }
        assert!(renewal_count <= 6, "renewal_count={renewal_count}");
        assert_eq!(list_active(&sources), [0, 1, 4]);
    }

    #[test]
    fn select_nearer_replicas_only_above_min_gain() {
        for (delays_ms, expected) in [
            ([9, 9, 9, 1, 1, 1, 1], [0, 1, 2]),
            ([80, 80, 30, 80, 60, 1, 30], [2, 5, 6]),
        ] {
            let mut sources = build_sources();
            for second in 0..100 {
                deliver_batch(&mut sources, second, delays_ms, &[]);
                assert!(
                    second < 5 || list_active(&sources) == expected,
                    "second={second}"
                );
            }
        }
    }

    #[test]
    fn limit_two_fast_faulty_replicas_to_one_delayed_batch_each() {
        let mut sources = build_sources();
        let delayed_seconds = (0..100).filter(|&second| {
            deliver_batch(&mut sources, second, [5, 5, 1, 1, 5, 5, 5], &[2, 3]) > 4
        });
        assert_eq!(Vec::from_iter(delayed_seconds), [0, 1]);
    }
}
