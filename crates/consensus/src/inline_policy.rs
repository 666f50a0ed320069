//! Decides which request bodies a leader sends ahead of its proposals.
//!
//! A fetch costs a follower a round trip and delays every later block, so a bank that caused one has
//! its bodies sent inline to that follower for a while, and so have all banks while fetches are
//! frequent.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{BankId, ReplicaIndex, Request, TokenBucket};

const INLINE_DURATION: Duration = Duration::from_secs(2);
/// Fetches are frequent beyond 16 a second.
const FETCH_COST: Duration = Duration::from_millis(60);
const FETCH_BURST: Duration = Duration::from_secs(1);
const MAX_BANK_COUNT: usize = 4096;

#[derive(Debug)]
struct Follower {
    inline_until_by_bank: HashMap<BankId, Duration>,
    all_inline_until: Duration,
    fetch_budget: TokenBucket,
    last_fetch_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct InlinePolicy {
    followers: BTreeMap<ReplicaIndex, Follower>,
}

impl InlinePolicy {
    pub(crate) fn record_fetch(&mut self, peer: ReplicaIndex, requests: &[Request], now: Duration) {
        let follower = self.followers.entry(peer).or_insert_with(|| Follower {
            inline_until_by_bank: HashMap::new(),
            all_inline_until: Duration::ZERO,
            fetch_budget: TokenBucket::new(FETCH_BURST),
            last_fetch_at: now,
        });
        follower.last_fetch_at = now;
        let until = now + INLINE_DURATION;
        let banks = &mut follower.inline_until_by_bank;
        if follower.fetch_budget.has_capacity(now) && banks.len() < MAX_BANK_COUNT {
            follower.fetch_budget.charge_cost(FETCH_COST, now);
            banks.extend(
                requests
                    .iter()
                    .map(|request| (request.get_header().bank_id, until)),
            );
        } else {
            follower.all_inline_until = until;
        }
    }

    pub(crate) fn should_inline(
        &self,
        peer: ReplicaIndex,
        request: &Request,
        now: Duration,
    ) -> bool {
        self.followers.get(&peer).is_some_and(|follower| {
            let until = follower
                .inline_until_by_bank
                .get(&request.get_header().bank_id);
            now < follower.all_inline_until || until.is_some_and(|&until| now < until)
        })
    }

    pub(crate) fn drop_expired(&mut self, now: Duration) {
        self.followers.retain(|_, follower| {
            follower
                .inline_until_by_bank
                .retain(|_, until| now < *until);
            now < follower.last_fetch_at + INLINE_DURATION
        });
    }
}
