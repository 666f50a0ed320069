//! The broadcasts that a replica has refused while it was not ready. They only complete blocks, which
//! saves fetching them over the same link again. They are never proposed or announced.

use std::collections::VecDeque;
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{Digest, Request, VerifiedRequest};

/// The refused requests by digest, within a limit on their memory.
#[derive(Debug, Default)]
pub(crate) struct RefusedRequests {
    requests: HashMap<Digest, Request>,
    /// The digest, the memory and the arrival time of each, oldest first. An item outlasts the commit.
    arrivals: VecDeque<(Digest, usize, Duration)>,
    /// The memory of all `arrivals`.
    memory_bytes: usize,
}

impl RefusedRequests {
    /// Keeps `request`, and drops the oldest ones beyond `capacity_bytes`.
    pub(crate) fn insert_request(
        &mut self,
        request: &VerifiedRequest,
        capacity_bytes: usize,
        now: Duration,
    ) {
        let (digest, byte_count) = (request.get_digest(), request.get_memory_bytes());
        if self.requests.insert(digest, (**request).clone()).is_none() {
            self.arrivals.push_back((digest, byte_count, now));
            self.memory_bytes += byte_count;
        }
        while self.memory_bytes > capacity_bytes {
            self.drop_oldest();
        }
    }

    /// Drops the requests that arrived before `time`.
    pub(crate) fn drop_before(&mut self, time: Duration) {
        while self.arrivals.front().is_some_and(|item| item.2 < time) {
            self.drop_oldest();
        }
    }

    pub(super) fn get_request(&self, digest: &Digest) -> Option<&Request> {
        self.requests.get(digest)
    }

    pub(super) fn remove_request(&mut self, digest: &Digest) {
        self.requests.remove(digest);
    }

    fn drop_oldest(&mut self) {
        if let Some((digest, byte_count, _)) = self.arrivals.pop_front() {
            self.requests.remove(&digest);
            self.memory_bytes -= byte_count;
        }
        if self.arrivals.is_empty() {
            *self = Self::default();
        }
    }
}
