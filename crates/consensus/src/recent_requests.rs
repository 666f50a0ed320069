//! The requests of recently committed blocks, so that a late copy does not linger in the pool.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{Digest, Timestamp};

use crate::FullBlock;

const GENERATION_REQUEST_COUNT: usize = 900_000;
const GENERATION_DURATION: Duration = Duration::from_secs(5);

/// Two generations of digest prefixes. Forgetting a request, or a collision, is harmless: execution
/// is idempotent, and a bank without replies signs a new request.
#[derive(Debug, Default)]
pub(crate) struct RecentRequests {
    current: HashMap<u64, Timestamp>,
    previous: HashMap<u64, Timestamp>,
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
        let digests = full.block.request_digests.iter();
        self.current
            .extend(digests.map(|digest| (get_prefix(digest), timestamp)));
    }

    /// Returns the timestamp of the block that committed `digest`, if that was recent.
    pub(crate) fn get_commit_time(&self, digest: &Digest) -> Option<Timestamp> {
        let prefix = get_prefix(digest);
        let timestamp = self.current.get(&prefix);
        timestamp.or_else(|| self.previous.get(&prefix)).copied()
    }
}

fn get_prefix(digest: &Digest) -> u64 {
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}
