//! The requests that the newest retained [`RequestCharged`](heronfield_protocol::Event) records name.

use std::collections::BTreeSet;

use heronfield_protocol::record::DigestPrefix;

/// Bounds the memory to about 35 MB. A forgotten request is charged and recorded once more.
const MAX_REQUEST_COUNT: usize = 1 << 19;

/// The content depends on the records, but not on the order in which they are added.
#[derive(Default)]
pub(crate) struct ChargedRequests {
    by_record_index: BTreeSet<(u64, DigestPrefix)>,
    by_digest: BTreeSet<(DigestPrefix, u64)>,
}

impl ChargedRequests {
    pub fn has_request(&self, digest_prefix: DigestPrefix) -> bool {
        let mut entries = self
            .by_digest
            .range((digest_prefix, 0)..=(digest_prefix, u64::MAX));
        entries.next().is_some()
    }

    #[cold]
    pub fn add_request(&mut self, record_index: u64, digest_prefix: DigestPrefix) {
        self.by_record_index.insert((record_index, digest_prefix));
        self.by_digest.insert((digest_prefix, record_index));
        if self.by_record_index.len() > MAX_REQUEST_COUNT {
            self.remove_oldest();
        }
    }

    pub fn merge_requests(&mut self, other: Self) {
        for (record_index, digest_prefix) in other.by_record_index {
            self.add_request(record_index, digest_prefix);
        }
    }

    pub fn expire_requests(&mut self, first_retained_index: u64) {
        while self
            .by_record_index
            .first()
            .is_some_and(|entry| entry.0 < first_retained_index)
        {
            self.remove_oldest();
        }
    }

    fn remove_oldest(&mut self) {
        if let Some((record_index, digest_prefix)) = self.by_record_index.pop_first() {
            self.by_digest.remove(&(digest_prefix, record_index));
        }
    }
}
