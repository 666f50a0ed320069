//! Weighted fair queuing among the pool's queues.
//!
//! The next request is the one that would finish first if all queues were served simultaneously, at
//! equal rates. A bank below that rate waits for about one request of the others. Under round robin
//! it would wait for one of each, which takes seconds in a lane.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use heronfield_protocol::request::MAX_REQUEST_BYTES;

use super::Source;

/// The queues with unhandled items. A tag is a point in virtual time, whose unit is request weight.
#[derive(Debug, Default)]
pub(super) struct Schedule {
    finish_tags: BinaryHeap<Reverse<(u64, Source)>>,
    /// The weight that a queue would have been served if it had never been empty.
    virtual_time: u64,
    max_served_tag: u64,
    /// The most queues that have competed since [`Self::end_busy_period`].
    max_queue_count: usize,
}

impl Schedule {
    pub(super) fn count_queues(&self) -> usize {
        self.finish_tags.len()
    }

    pub(super) fn get_virtual_time(&self) -> u64 {
        self.virtual_time
    }

    pub(super) fn push_queue(&mut self, finish_tag: u64, source: Source) {
        self.finish_tags.push(Reverse((finish_tag, source)));
    }

    pub(super) fn pop_queue(&mut self) -> Option<(u64, Source)> {
        self.max_queue_count = self.max_queue_count.max(self.count_queues());
        Some(self.finish_tags.pop()?.0)
    }

    /// Records that the queue just popped was served `weight` from `start_tag`. Returns its next start tag.
    pub(super) fn record_service(&mut self, start_tag: u64, weight: usize) -> u64 {
        let finish_tag = start_tag + weight as u64;
        self.max_served_tag = self.max_served_tag.max(finish_tag);
        // The lower bound limits the head start of a new queue after others have become empty.
        self.virtual_time = (self.virtual_time + (weight / self.max_queue_count) as u64)
            .max(finish_tag.saturating_sub(MAX_REQUEST_BYTES as u64));
        finish_tag.max(self.virtual_time)
    }

    /// Forgets past service. Call it when no request waits for lack of capacity.
    pub(super) fn end_busy_period(&mut self) {
        self.virtual_time = self.virtual_time.max(self.max_served_tag);
        self.max_queue_count = 0;
    }
}
