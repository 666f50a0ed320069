//! Decides which request bodies a leader sends ahead of its proposals.
//!
//! A fetch costs a follower a round trip and delays every later block, so a bank that caused one has
//! its bodies sent inline to that follower for a while, and so have all banks while fetches are
//! frequent and the links have spare capacity. Afterwards the bodies still count toward the link windows
//! for a while. Otherwise a backlog would be proposed at once, and the fetches of all followers would
//! fill the leader's uplink.
//!
//! The fetch of an announced request counts against its announcer, not its bank. A bank therefore cannot
//! make an honest follower's lane wait for the leader's uplink.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{ReplicaIndex, TokenBucket};

use crate::request_pool::Source;

const INLINE_DURATION: Duration = Duration::from_secs(2);
/// The same while the links have no spare capacity. Requests then wait in the pool for so long that a
/// bank's own copies arrive, if they were merely late.
const CONGESTED_INLINE_DURATION: Duration = Duration::from_millis(200);
/// After that, a further fetch is expected for this long.
const FETCH_EXPECTED_DURATION: Duration = Duration::from_millis(300);
/// Fetches are frequent beyond 16 a second.
const FETCH_COST: Duration = Duration::from_millis(60);
const FETCH_BURST: Duration = Duration::from_secs(1);
const MAX_SOURCE_COUNT: usize = 4096;
/// The links have no spare capacity for this long after their windows were full.
const CONGESTION_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Follower {
    inline_until_by_source: HashMap<Source, Duration>,
    all_inline_until: Option<Duration>,
    fetch_budget: TokenBucket,
    last_fetch_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct InlinePolicy {
    followers: BTreeMap<ReplicaIndex, Follower>,
    congested_until: Duration,
}

impl InlinePolicy {
    pub(crate) fn record_congestion(&mut self, now: Duration) {
        self.congested_until = now + CONGESTION_DURATION;
    }

    pub(crate) fn record_fetch(
        &mut self,
        peer: ReplicaIndex,
        sources: impl Iterator<Item = Source>,
        now: Duration,
    ) {
        let follower = self.followers.entry(peer).or_insert_with(|| Follower {
            inline_until_by_source: HashMap::new(),
            all_inline_until: None,
            fetch_budget: TokenBucket::new(FETCH_BURST),
            last_fetch_at: now,
        });
        follower.last_fetch_at = now;
        let until = now + INLINE_DURATION;
        let deadlines = &mut follower.inline_until_by_source;
        let free_count = MAX_SOURCE_COUNT.saturating_sub(deadlines.len());
        deadlines.extend(sources.take(free_count).map(|source| (source, until)));
        if follower.fetch_budget.has_capacity(now) && free_count > 0 {
            follower.fetch_budget.charge_cost(FETCH_COST, now);
        } else {
            follower.all_inline_until = Some(until);
        }
    }

    pub(crate) fn should_inline(&self, peer: ReplicaIndex, source: Source, now: Duration) -> bool {
        self.was_fetched_recently(peer, source, Duration::ZERO, now)
    }

    /// Returns whether `peer` gets `source` inline, or is expected to fetch it.
    pub(crate) fn is_likely_missing(
        &self,
        peer: ReplicaIndex,
        source: Source,
        now: Duration,
    ) -> bool {
        self.was_fetched_recently(peer, source, FETCH_EXPECTED_DURATION, now)
    }

    fn was_fetched_recently(
        &self,
        peer: ReplicaIndex,
        source: Source,
        extension: Duration,
        now: Duration,
    ) -> bool {
        self.followers.get(&peer).is_some_and(|follower| {
            let until = follower.inline_until_by_source.get(&source).copied();
            let until = match now < self.congested_until {
                true => until.map(|until| until - INLINE_DURATION + CONGESTED_INLINE_DURATION),
                false => until.max(follower.all_inline_until),
            };
            until.is_some_and(|until| now < until + extension)
        })
    }

    /// Counts the followers for which `source` [`Self::is_likely_missing`].
    pub(crate) fn count_receivers(&self, source: Source, now: Duration) -> usize {
        let peers = self.followers.keys();
        peers
            .filter(|&&peer| self.is_likely_missing(peer, source, now))
            .count()
    }

    pub(crate) fn drop_expired(&mut self, now: Duration) {
        let cutoff = now.saturating_sub(FETCH_EXPECTED_DURATION);
        self.followers.retain(|_, follower| {
            follower
                .inline_until_by_source
                .retain(|_, until| cutoff < *until);
            cutoff < follower.last_fetch_at + INLINE_DURATION
        });
    }
}
