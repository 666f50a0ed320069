//! The requests of recently committed blocks, so that a late copy does not linger in the pool.
//!
//! Direct requests are left out. Their only copy goes to the leader, so none is late, and they are so
//! many that growing the map would stall ordering for tens of milliseconds.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{Digest, Timestamp};

use crate::FullBlock;

const GENERATION_REQUEST_COUNT: usize = 900_000;
const GENERATION_DURATION: Duration = Duration::from_secs(5);

/// Long enough that a bank cannot find a collision, with which a leader would ignore a forwarded
/// request and be suspected for it.
type Prefix = [u8; 16];

/// Two generations of digest prefixes. Forgetting a request is harmless: execution is idempotent.
#[derive(Debug, Default)]
pub(crate) struct RecentRequests {
    current: HashMap<Prefix, Timestamp>,
    previous: HashMap<Prefix, Timestamp>,
    generation_start: Timestamp,
}

impl RecentRequests {
    pub(crate) fn insert_block(&mut self, full: &FullBlock) {
        let timestamp = full.block.timestamp;
        if self.current.len() >= GENERATION_REQUEST_COUNT
            || timestamp.duration_since(self.generation_start) >= GENERATION_DURATION
        {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.generation_start = timestamp;
        }
        let requests = full.requests.iter();
        let broadcasts = requests.filter(|request| !request.get_header().route.is_direct());
        self.current
            .extend(broadcasts.map(|request| (get_prefix(&request.get_digest()), timestamp)));
    }

    /// Returns the timestamp of the block that committed `digest`, if that was recent.
    pub(crate) fn get_commit_time(&self, digest: &Digest) -> Option<Timestamp> {
        let prefix = get_prefix(digest);
        let timestamp = self.current.get(&prefix);
        timestamp.or_else(|| self.previous.get(&prefix)).copied()
    }
}

fn get_prefix(digest: &Digest) -> Prefix {
    digest.0.as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Block, BlockHeader, Height, RulesVersion, View};

    use super::*;
    use crate::request_pool::tests::build_request;

    #[test]
    fn distinguish_digests_with_equal_first_64_bits() {
        let request = build_request(1, 0, 1).into_request();
        let (committed, mut other) = (request.get_digest(), request.get_digest());
        other.0[8] ^= 1;
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: 0,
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
        assert_eq!(recent.get_commit_time(&committed), Some(Timestamp(7)));
        assert_eq!(recent.get_commit_time(&other), None);
    }
}
