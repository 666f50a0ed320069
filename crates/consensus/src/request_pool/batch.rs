//! Selects the requests of a leader's next block.

use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::{Request, View};

use super::{RequestPool, compute_weight, count_inline_bytes};

/// A queue's turn ends with the request that reaches this weight. Later turns deduct the excess.
const TURN_WEIGHT: usize = 16 << 10;
/// Forwards earn half of each block's bytes, and may save up this much. Honest followers' largest
/// forwards then fit into two blocks, while faulty followers still leave the banks half on average.
pub(super) const MAX_FORWARD_CREDIT_BYTES: usize = 2 * MAX_BLOCK_BYTES;

/// What a block may hold, apart from the protocol's size limits.
#[derive(Clone, Copy)]
pub(crate) struct BatchRules<'a> {
    /// A request that fails this check leaves the pool.
    pub(crate) is_valid: &'a dyn Fn(&Request) -> bool,
    /// Whether over f followers get a request inline although its bank has broadcast it.
    pub(crate) is_often_fetched: &'a dyn Fn(&Request) -> bool,
    /// Once its inline bodies reach this size, the block takes only requests that followers have.
    pub(crate) max_inline_bytes: usize,
}

/// The requests of a block that is being filled.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub(crate) requests: Vec<Request>,
    operation_count: usize,
    byte_count: usize,
    inline_bytes: usize,
    pub(crate) weight: usize,
}

impl Batch {
    fn has_room_for(&self, request: &Request, max_operations: usize, max_bytes: usize) -> bool {
        self.operation_count + request.get_operation_count() <= max_operations
            && self.byte_count + request.as_bytes().len() <= max_bytes
    }

    fn push_request(&mut self, request: Request) {
        self.operation_count += request.get_operation_count();
        self.byte_count += request.as_bytes().len();
        self.weight += compute_weight(&request);
        self.requests.push(request);
    }
}

impl RequestPool {
    /// Fills a block of `view`: forwarded requests first, within their share, then banks in turn.
    pub(crate) fn take_batch(&mut self, view: View, rules: BatchRules<'_>) -> Batch {
        let mut batch = Batch::default();
        self.is_inline_limited = false;
        self.fill_batch(&mut batch, false, view, rules);
        self.forward_credit_bytes = MAX_FORWARD_CREDIT_BYTES
            .min(self.forward_credit_bytes - batch.byte_count + MAX_BLOCK_BYTES / 2);
        self.fill_batch(&mut batch, true, view, rules);
        self.waiting_operation_count = if self.has_waiting_requests() {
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
        let schedule = &mut self.schedules[usize::from(is_from_bank)];
        let (max_operations, max_bytes) = match is_from_bank {
            true => (MAX_BLOCK_OPERATIONS, MAX_BLOCK_BYTES),
            false => (
                MAX_BLOCK_OPERATIONS / 2,
                MAX_BLOCK_BYTES.min(self.forward_credit_bytes),
            ),
        };
        // Banks get their half even if one large forward has exceeded the whole limit.
        let half_inline_bytes = rules.max_inline_bytes.div_ceil(2);
        let max_inline_bytes = match is_from_bank {
            true => rules
                .max_inline_bytes
                .max(batch.inline_bytes + half_inline_bytes),
            false => half_inline_bytes,
        };
        let mut deferred_sources = Vec::new();
        'turns: while let Some(source) = schedule.pop_front() {
            let queue = self
                .queues
                .get_mut(&source)
                .expect("queues are never removed");
            let deducted_weight = queue.excess_weight.min(TURN_WEIGHT);
            let turn_start = batch.weight;
            let turn_end = turn_start + TURN_WEIGHT - deducted_weight;
            while let Some(item) = queue.items.get(queue.handled_count)
                && batch.weight < turn_end
            {
                match self.entries.get_mut(&item.digest) {
                    Some(entry)
                        if entry.proposed_in == Some(view) || !entry.has_valid_signature => {}
                    Some(entry) if !(rules.is_valid)(&entry.request) => {
                        self.expiry_refusals.extend(entry.build_expiry_refusal());
                        self.memory_bytes -= entry.request.get_memory_bytes();
                        self.entries.remove(&item.digest);
                    }
                    Some(entry)
                        if !batch.has_room_for(&entry.request, max_operations, max_bytes) =>
                    {
                        schedule.push_front(source);
                        break 'turns;
                    }
                    Some(entry) => {
                        if entry.is_needed_by_all() || (rules.is_often_fetched)(&entry.request) {
                            if batch.inline_bytes >= max_inline_bytes {
                                // A partial turn counts, or one queue could stay in front forever.
                                if batch.weight > turn_start {
                                    break;
                                }
                                deferred_sources.push(source);
                                continue 'turns;
                            }
                            batch.inline_bytes += count_inline_bytes(&entry.request);
                        }
                        entry.proposed_in = Some(view);
                        batch.push_request(entry.request.clone());
                    }
                    None => {}
                }
                queue.handled_count += 1;
            }
            queue.excess_weight += batch.weight.saturating_sub(turn_end);
            queue.excess_weight -= deducted_weight;
            queue.is_scheduled = queue.handled_count < queue.items.len();
            if queue.is_scheduled {
                schedule.push_back(source);
            }
        }
        self.is_inline_limited |= !deferred_sources.is_empty();
        for source in deferred_sources.into_iter().rev() {
            schedule.push_front(source);
        }
    }
}
