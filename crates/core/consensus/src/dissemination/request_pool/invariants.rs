//! What holds for a [`RequestPool`] between any two calls.

use hashbrown::HashSet;
use heronfield_protocol::Digest;
use heronfield_protocol::request::BANK_WINDOW_BYTES;

use super::{PEER_QUEUE_BYTES, RequestPool, Schedule, Source};

impl RequestPool {
    /// Panics unless the counters are exact, the queues are within their limits, and every request
    /// is in a queue that will be served.
    pub(crate) fn check_invariants(&self) {
        let requests = self.entries.values().map(|entry| &entry.request);
        let memory_bytes: usize = requests.map(|request| request.get_memory_bytes()).sum();
        assert_eq!(
            self.memory_bytes, memory_bytes,
            "memory_bytes differs from the entries"
        );
        let mut queued_digests = HashSet::<Digest>::with_capacity(self.entries.len());
        let mut scheduled_count = 0;
        for (source, queue) in &self.queues {
            let byte_count: usize = queue.items.iter().map(|item| item.byte_count).sum();
            assert_eq!(queue.byte_count, byte_count, "byte_count of {source:?}");
            let max_byte_count = match source {
                Source::Peer(_) => PEER_QUEUE_BYTES,
                Source::Bank(..) => BANK_WINDOW_BYTES,
            };
            assert!(
                byte_count <= max_byte_count,
                "{source:?} holds {byte_count} bytes"
            );
            assert!(
                queue.handled_count <= queue.items.len(),
                "handled_count of {source:?}"
            );
            assert!(
                queue.is_scheduled || queue.handled_count == queue.items.len(),
                "{source:?} has unhandled items but is not scheduled"
            );
            scheduled_count += usize::from(queue.is_scheduled);
            queued_digests.extend(queue.items.iter().map(|item| item.digest));
        }
        let schedule_length: usize = self.schedules.iter().map(Schedule::count_queues).sum();
        assert_eq!(
            schedule_length, scheduled_count,
            "a queue has no turn or several"
        );
        for (digest, entry) in &self.entries {
            assert!(
                queued_digests.contains(digest),
                "{:?} is in no queue, so it would never expire",
                entry.request
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use heronfield_protocol::BankId;

    use super::*;
    use crate::dissemination::request_pool::tests::build_request;

    const SOURCE: Source = Source::Bank(BankId(1), None);

    fn build_pool() -> RequestPool {
        let mut pool = RequestPool::new(1 << 20);
        pool.insert_request(SOURCE, build_request(1, 0, 1), Duration::ZERO)
            .unwrap();
        pool
    }

    #[test]
    #[should_panic(expected = "is in no queue")]
    fn detect_leaked_request() {
        let mut pool = build_pool();
        pool.queues.get_mut(&SOURCE).unwrap().pop_front();
        pool.check_invariants();
    }

    #[test]
    #[should_panic(expected = "no turn or several")]
    fn detect_bank_with_two_turns() {
        let mut pool = build_pool();
        pool.schedules[SOURCE.get_class() as usize].push_queue(0, SOURCE);
        pool.check_invariants();
    }
}
