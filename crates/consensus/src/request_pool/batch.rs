//! Selects the requests of a leader's next block, or of a follower's next announcement.

use std::time::Duration;

use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::{Request, View};

use super::{Entry, RequestPool, Source, compute_weight, count_inline_bytes};
use crate::lane::compute_lane_weight;

/// The lanes earn half of each block's bytes, and may save up this much. Honest followers' largest
/// requests then fit into two blocks, while faulty followers still leave the banks half on average.
pub(super) const MAX_LANE_CREDIT_BYTES: usize = 2 * MAX_BLOCK_BYTES;

/// What a block may hold, apart from the protocol's size limits.
#[derive(Clone, Copy)]
pub(crate) struct BatchRules<'a> {
    /// A request that fails this check leaves the pool.
    pub(crate) is_valid: &'a dyn Fn(&Request) -> bool,
    /// Whether over f followers get a source's requests inline although it should send them itself.
    pub(crate) is_often_fetched: &'a dyn Fn(Source) -> bool,
    /// Once its inline bodies reach this size, the block takes only requests that followers have.
    pub(crate) max_inline_bytes: usize,
    /// Whether it may take from peers' queues, and from banks' queues.
    pub(crate) has_credit: [bool; 2],
}

/// The requests of a block that is being filled.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub(crate) requests: Vec<Request>,
    operation_count: usize,
    byte_count: usize,
    /// The queue from which each request was taken.
    pub(crate) sources: Vec<Source>,
    inline_bytes: usize,
    pub(crate) weight: usize,
    /// The part of `weight` from peers' queues.
    pub(crate) lane_weight: usize,
}

impl Batch {
    fn has_room_for(&self, request: &Request, max_operations: usize, max_bytes: usize) -> bool {
        self.operation_count + request.get_operation_count() <= max_operations
            && self.byte_count + request.as_bytes().len() <= max_bytes
    }

    fn push_request(&mut self, request: Request, source: Source) {
        self.sources.push(source);
        self.operation_count += request.get_operation_count();
        self.byte_count += request.as_bytes().len();
        self.weight += compute_weight(&request);
        self.requests.push(request);
    }
}

/// What happens to the next request of a queue.
enum Selection {
    /// Its queue is charged this weight, which is 0 if it is passed over.
    Take(usize),
    /// It waits, and its queue goes first next time.
    Defer,
    /// All requests wait.
    Stop,
}

impl RequestPool {
    /// Fills a block of `view`: announced requests first, within their share, then banks in turn.
    pub(crate) fn take_batch(&mut self, view: View, rules: BatchRules<'_>) -> Batch {
        let mut batch = Batch::default();
        self.is_inline_limited = false;
        self.fill_batch(&mut batch, false, view, rules);
        batch.lane_weight = batch.weight;
        self.lane_credit_bytes = MAX_LANE_CREDIT_BYTES
            .min(self.lane_credit_bytes - batch.byte_count + MAX_BLOCK_BYTES / 2);
        self.fill_batch(&mut batch, true, view, rules);
        self.waiting_operation_count = if self.has_waiting_requests([true; 2]) {
            self.waiting_operation_count
                .saturating_sub(batch.operation_count)
        } else {
            0
        };
        batch
    }

    fn fill_batch(
        &mut self,
        batch: &mut Batch,
        is_from_bank: bool,
        view: View,
        rules: BatchRules<'_>,
    ) {
        if !rules.has_credit[usize::from(is_from_bank)] {
            return;
        }
        let (max_operations, max_bytes) = match is_from_bank {
            true => (MAX_BLOCK_OPERATIONS, MAX_BLOCK_BYTES),
            false => (
                MAX_BLOCK_OPERATIONS / 2,
                MAX_BLOCK_BYTES.min(self.lane_credit_bytes),
            ),
        };
        // Banks get their half even if one large announced request has exceeded the whole limit.
        let half_inline_bytes = rules.max_inline_bytes.div_ceil(2);
        let max_inline_bytes = match is_from_bank {
            true => rules
                .max_inline_bytes
                .max(batch.inline_bytes + half_inline_bytes),
            false => half_inline_bytes,
        };
        let mut is_inline_limited = false;
        self.serve_queues(is_from_bank, rules.is_valid, |entry, source, _| {
            let request = &entry.request;
            if entry.proposed_in == Some(view) || !entry.has_valid_signature {
                return Selection::Take(0);
            }
            if !batch.has_room_for(request, max_operations, max_bytes) {
                return Selection::Stop;
            }
            if is_from_bank && request.get_header().route.is_direct()
                || (rules.is_often_fetched)(source)
            {
                if batch.inline_bytes >= max_inline_bytes {
                    is_inline_limited = true;
                    return Selection::Defer;
                }
                batch.inline_bytes += count_inline_bytes(request);
            }
            (entry.proposed_in, entry.source) = (Some(view), source);
            batch.push_request(request.clone(), source);
            Selection::Take(compute_weight(request))
        });
        self.is_inline_limited |= is_inline_limited;
    }

    /// Returns banks' requests that arrived before `arrived_before`, until they reach `max_weight`.
    /// Each is returned once per view.
    pub(crate) fn take_overdue(
        &mut self,
        arrived_before: Duration,
        max_weight: usize,
        is_valid: &dyn Fn(&Request) -> bool,
    ) -> Vec<Request> {
        let (mut requests, mut weight) = (Vec::new(), 0);
        self.serve_queues(true, is_valid, |entry, _, arrived_at| {
            if weight >= max_weight {
                Selection::Stop
            } else if arrived_at.max(entry.inserted_at) >= arrived_before {
                Selection::Defer
            } else if entry.is_from_bank {
                weight += compute_lane_weight(&entry.request);
                requests.push(entry.request.clone());
                Selection::Take(compute_lane_weight(&entry.request))
            } else {
                // The item has outlived its entry, and a peer has sent a new copy.
                Selection::Take(0)
            }
        });
        if weight < max_weight {
            self.schedules[1].end_busy_period();
        }
        requests
    }

    /// Offers `select` the unhandled requests with their sources and arrival times, in the order of
    /// [`super::schedule`].
    fn serve_queues(
        &mut self,
        is_from_bank: bool,
        is_valid: &dyn Fn(&Request) -> bool,
        mut select: impl FnMut(&mut Entry, Source, Duration) -> Selection,
    ) {
        let schedule = &mut self.schedules[usize::from(is_from_bank)];
        let mut deferred_queues = Vec::new();
        while let Some((finish_tag, source)) = schedule.pop_queue() {
            let queue = self
                .queues
                .get_mut(&source)
                .expect("queues are never removed");
            // The request for which the queue was scheduled may have left the pool.
            if queue.get_finish_tag().is_some_and(|tag| tag <= finish_tag) {
                let item = &queue.items[queue.handled_count];
                let selection = match self.entries.get_mut(&item.digest) {
                    Some(entry) if !is_valid(&entry.request) => {
                        self.expiry_refusals.extend(entry.build_expiry_refusal());
                        self.memory_bytes -= entry.request.get_memory_bytes();
                        self.entries.remove(&item.digest);
                        Selection::Take(0)
                    }
                    Some(entry) => select(entry, source, item.arrived_at),
                    None => Selection::Take(0),
                };
                let Selection::Take(weight) = selection else {
                    deferred_queues.push((finish_tag, source));
                    match selection {
                        Selection::Stop => break,
                        _ => continue,
                    }
                };
                queue.start_tag = schedule.record_service(queue.start_tag, weight);
                queue.handled_count += 1;
            }
            match queue.get_finish_tag() {
                Some(finish_tag) => schedule.push_queue(finish_tag, source),
                None => queue.is_scheduled = false,
            }
        }
        if deferred_queues.is_empty() {
            schedule.end_busy_period();
        }
        for (finish_tag, source) in deferred_queues {
            schedule.push_queue(finish_tag, source);
        }
    }
}
