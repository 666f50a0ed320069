//! The requests of recently committed blocks, so that a late copy does not linger in the pool.
//!
//! Direct requests are so many that one map for all would stall ordering for tens of milliseconds while
//! it grows. They have a smaller one, so they cannot displace the broadcasts either.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{Delivery, Digest, Timestamp};

use crate::FullBlock;

/// For broadcasts and for direct requests.
const GENERATION_REQUEST_COUNTS: [usize; 2] = [900_000, 100_000];
const GENERATION_DURATION: Duration = Duration::from_secs(5);

/// Long enough that a bank cannot find a collision, with which a leader would ignore an announced
/// request and be suspected for it.
type Prefix = [u8; 16];

/// Two generations of digest prefixes. Forgetting a request is harmless: execution is idempotent.
#[derive(Debug, Default)]
struct Generations {
    current: HashMap<Prefix, Timestamp>,
    previous: HashMap<Prefix, Timestamp>,
    started_at: Timestamp,
}

/// The generations of broadcasts and of direct requests.
#[derive(Debug, Default)]
pub(crate) struct RecentRequests([Generations; 2]);

impl RecentRequests {
    pub(crate) fn insert_block(&mut self, full: &FullBlock) {
        let timestamp = full.block.timestamp;
        for (generations, max_count) in self.0.iter_mut().zip(GENERATION_REQUEST_COUNTS) {
            if generations.current.len() >= max_count
                || timestamp.duration_since(generations.started_at) >= GENERATION_DURATION
            {
                std::mem::swap(&mut generations.current, &mut generations.previous);
                generations.current.clear();
                generations.started_at = timestamp;
            }
        }
        for request in full.requests.iter() {
            let is_relayed = request.get_header().get_delivery() != Delivery::Copied;
            let generations = &mut self.0[usize::from(is_relayed)];
            generations
                .current
                .insert(get_prefix(&request.get_digest()), timestamp);
        }
    }

    pub(crate) fn has_request(&self, digest: &Digest) -> bool {
        let prefix = get_prefix(digest);
        let mut maps = self
            .0
            .iter()
            .flat_map(|maps| [&maps.current, &maps.previous]);
        maps.any(|map| map.contains_key(&prefix))
    }

    /// Forgets `digest` if the timestamp of its block is at most `max_timestamp`.
    pub(crate) fn forget_commit(&mut self, digest: &Digest, max_timestamp: Timestamp) {
        let prefix = get_prefix(digest);
        for map in self
            .0
            .iter_mut()
            .flat_map(|maps| [&mut maps.current, &mut maps.previous])
        {
            if map
                .get(&prefix)
                .is_some_and(|&timestamp| timestamp <= max_timestamp)
            {
                map.remove(&prefix);
            }
        }
    }
}

fn get_prefix(digest: &Digest) -> Prefix {
    digest.0.as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Block, BlockHeader, Epoch, Height, RulesVersion, View};

    use super::*;
    use crate::dissemination::request_pool::tests::build_request;

    #[test]
    fn distinguish_digests_with_equal_first_64_bits() {
        let request = build_request(1, 0, 1).into_request();
        let (committed, mut other) = (request.get_digest(), request.get_digest());
        other.0[8] ^= 1;
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: Epoch(0),
            view: View(1),
            height: Height(1),
            parent_digest: Digest::default(),
            timestamp: Timestamp(7),
            calendar_time: Timestamp(7),
            request_digests: vec![committed],
        });
        let mut recent = RecentRequests::default();
        let requests = [request].into();
        recent.insert_block(&FullBlock { block, requests });
        assert!(!recent.has_request(&other));
        recent.forget_commit(&committed, Timestamp(6));
        assert!(recent.has_request(&committed));
        recent.forget_commit(&committed, Timestamp(7));
        assert!(!recent.has_request(&committed));
    }
}
