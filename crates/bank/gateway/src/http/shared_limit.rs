//! A limit that the tokens share, of which no token can take what the others need.

use std::collections::HashMap;
use std::sync::Arc;

use heronfield_protocol::Digest;
use parking_lot::Mutex;

use super::tokens::Caller;

/// A token holds at most this many times what is still free.
const SHARE_RATIO: usize = 3;

struct Usage {
    capacity: usize,
    total: usize,
    /// By the hash of the token.
    counts: HashMap<Digest, usize>,
}

/// Each token can take three quarters of what the others leave.
#[derive(Clone)]
pub(super) struct SharedLimit(Arc<Mutex<Usage>>);

/// A token's part of a [`SharedLimit`], until it is dropped.
pub(super) struct SharedPermit {
    limit: SharedLimit,
    token_hash: Digest,
    count: usize,
}

impl SharedLimit {
    /// One token alone can take `max_token_count`.
    pub fn new(max_token_count: usize) -> Self {
        Self(Arc::new(Mutex::new(Usage {
            capacity: max_token_count + max_token_count.div_ceil(SHARE_RATIO),
            total: 0,
            counts: HashMap::new(),
        })))
    }

    pub fn acquire_permit(&self, caller: &Caller, count: usize) -> Option<SharedPermit> {
        let mut permit = SharedPermit {
            limit: self.clone(),
            token_hash: caller.hash,
            count: 0,
        };
        permit.increase_count(count).then_some(permit)
    }

    pub fn get_total(&self) -> usize {
        self.0.lock().total
    }
}

impl SharedPermit {
    /// Returns whether the token's share has room for `count` more.
    pub fn increase_count(&mut self, count: usize) -> bool {
        let usage = &mut *self.limit.0.lock();
        let token_count = usage.counts.entry(self.token_hash).or_default();
        let free_count = usage.capacity.saturating_sub(usage.total + count);
        let has_room = *token_count + count <= SHARE_RATIO * free_count;
        if has_room {
            *token_count += count;
            usage.total += count;
            self.count += count;
        }
        has_room || count == 0
    }
}

impl Drop for SharedPermit {
    fn drop(&mut self) {
        let usage = &mut *self.limit.0.lock();
        usage.total -= self.count;
        *usage.counts.entry(self.token_hash).or_default() -= self.count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_a_share_for_each_further_token() {
        let limit = SharedLimit::new(256);
        let take_all = |seed| {
            let caller = Caller::build_unrestricted(seed);
            Vec::from_iter(std::iter::from_fn(|| limit.acquire_permit(&caller, 1)))
        };
        let permits = [0, 1, 2].map(take_all);
        assert_eq!(permits.each_ref().map(Vec::len), [256, 64, 16]);
        drop(permits);
        assert_eq!((limit.get_total(), take_all(2).len()), (0, 256));
    }
}
