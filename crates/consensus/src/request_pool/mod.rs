//! Verified requests that wait to be committed.
//!
//! A request stays in the pool until it commits or expires, so a block that a view change abandons
//! loses nothing. Each bank and each peer has a FIFO queue of digests; an item whose request has left
//! the pool is dropped when it reaches the front.

#[cfg(test)]
pub(crate) mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::block::{MAX_BLOCK_BYTES, MAX_BLOCK_OPERATIONS};
use heronfield_protocol::request::{BANK_WINDOW_BYTES, REQUEST_OVERHEAD_BYTES};
use heronfield_protocol::{
    AuthenticatedRequest, BankId, Digest, ReplicaIndex, Request, Timestamp, VerifiedRequest, View,
};

/// Even in a full pool, each bank may hold one request or this many bytes.
const GUARANTEED_BANK_BYTES: usize = 16 << 10;
/// The room for the requests that one peer forwards or sends ahead of its proposals.
const PEER_QUEUE_BYTES: usize = 16 << 20;
/// A request known only from a peer is dropped after this long.
const PEER_REQUEST_LIFETIME: Duration = Duration::from_secs(5);
/// A queue's turn ends with the request that reaches this weight. Later turns deduct the excess.
const TURN_WEIGHT: usize = 16 << 10;
/// Forwards earn half of each block's bytes, and may save up this much. Honest followers' largest
/// forwards then fit into two blocks, while faulty followers still leave the banks half on average.
const MAX_FORWARD_CREDIT_BYTES: usize = 2 * MAX_BLOCK_BYTES;
/// A search for overdue requests gives this many banks a turn before it takes the oldest requests.
const OVERDUE_TURN_COUNT: usize = 128;
/// About the size of a transfer.
const OPERATION_WEIGHT: usize = 64;
/// A request that a block names is overdue this much later than one that no block names.
pub(crate) const PROPOSED_GRACE_PERIOD: Duration = Duration::from_millis(200);

/// Returns the share of a block that `request` takes, in bytes. Blocks are limited in operations too,
/// and a request of a few bytes can declare thousands of them.
pub(crate) fn compute_weight(request: &Request) -> usize {
    let operation_weight = request.get_operation_count() * OPERATION_WEIGHT;
    request.as_bytes().len().max(operation_weight)
}

/// Returns the approximate size of `request` on the link to one follower, which gets only its own MAC.
pub(crate) fn count_inline_bytes(request: &Request) -> usize {
    REQUEST_OVERHEAD_BYTES + request.get_payload().len()
}

/// How far a request has got in one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RequestState {
    /// No block of the view names it.
    Waiting,
    /// A block of the view names it. A faulty leader may never let that block commit.
    Proposed,
    /// It has committed or expired.
    Removed,
}

/// Why an overdue request is not forwarded yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForwardLimit {
    /// Its own bank has too many forwards outstanding, or a grace period applies.
    Bank,
    /// Other banks have. The next search starts at the first bank that meets this limit.
    Shared,
}

/// Where a request came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Peer(ReplicaIndex),
    Bank(BankId),
}

#[derive(Debug)]
struct Entry {
    request: Request,
    /// The latest view in which a block named the request.
    proposed_in: Option<View>,
    is_from_bank: bool,
    /// False if only its MAC was checked. It then completes blocks, but is never proposed.
    has_valid_signature: bool,
}

impl Entry {
    /// A forward that the leader also has from its bank is a sign of congestion, which sending it to
    /// every follower would add to.
    fn is_needed_by_all(&self) -> bool {
        self.request.get_header().route.is_direct() || !self.is_from_bank
    }
}

#[derive(Debug)]
struct Item {
    digest: Digest,
    byte_count: usize,
    arrived_at: Duration,
}

#[derive(Debug, Default)]
struct Queue {
    items: VecDeque<Item>,
    byte_count: usize,
    /// The number of leading items that were proposed (leader) or forwarded (follower) in this view.
    handled_count: usize,
    is_scheduled: bool,
    /// The weight by which earlier turns in blocks were too long.
    excess_weight: usize,
}

impl Queue {
    fn pop_front(&mut self) {
        if let Some(item) = self.items.pop_front() {
            self.byte_count -= item.byte_count;
            self.handled_count = self.handled_count.saturating_sub(1);
        }
    }
}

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

#[derive(Debug)]
pub(crate) struct RequestPool {
    entries: HashMap<Digest, Entry>,
    queues: BTreeMap<Source, Queue>,
    /// The queues with unhandled items, in round-robin order: of peers, then of banks.
    schedules: [VecDeque<Source>; 2],
    /// The bank at which the next search for overdue requests starts.
    overdue_cursor: BankId,
    /// The bytes that forwards may take in the next block.
    forward_credit_bytes: usize,
    memory_bytes: usize,
    capacity_bytes: usize,
    /// An upper bound on the operations that no block of this view names.
    waiting_operation_count: usize,
    /// Whether the last block left out a request because of [`BatchRules::max_inline_bytes`].
    is_inline_limited: bool,
}

impl RequestPool {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self {
            entries: HashMap::new(),
            queues: BTreeMap::new(),
            schedules: Default::default(),
            overdue_cursor: BankId::default(),
            forward_credit_bytes: MAX_FORWARD_CREDIT_BYTES,
            memory_bytes: 0,
            capacity_bytes,
            waiting_operation_count: 0,
            is_inline_limited: false,
        }
    }

    pub(crate) fn clear_requests(&mut self) {
        *self = Self::new(self.capacity_bytes);
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn has_waiting_requests(&self) -> bool {
        self.schedules.iter().any(|schedule| !schedule.is_empty())
    }

    pub(crate) fn can_fill_block(&self) -> bool {
        self.is_inline_limited || self.waiting_operation_count >= MAX_BLOCK_OPERATIONS
    }

    /// Adds `request` to the queue of `source`, or returns it if there is no room.
    pub(crate) fn insert_request(
        &mut self,
        source: Source,
        request: VerifiedRequest,
        now: Duration,
    ) -> Result<(), Request> {
        self.enqueue_request(source, request.into_request(), true, now)
    }

    /// Adds a body that the leader `peer` has sent ahead of its proposal, unless there is no room.
    pub(crate) fn insert_authenticated(
        &mut self,
        peer: ReplicaIndex,
        request: AuthenticatedRequest,
        now: Duration,
    ) {
        let _ = self.enqueue_request(Source::Peer(peer), request.into_request(), false, now);
    }

    /// Adds a request that the pool already holds to the queue of `peer` too. Returns `false` if the
    /// pool does not hold it with a valid signature.
    pub(crate) fn promote_request(
        &mut self,
        peer: ReplicaIndex,
        digest: &Digest,
        now: Duration,
    ) -> bool {
        let Some(request) = self
            .entries
            .get(digest)
            .filter(|entry| entry.has_valid_signature)
            .map(|entry| entry.request.clone())
        else {
            return false;
        };
        // A full peer queue leaves the request where it is.
        let _ = self.enqueue_request(Source::Peer(peer), request, true, now);
        true
    }

    fn enqueue_request(
        &mut self,
        source: Source,
        request: Request,
        has_valid_signature: bool,
        now: Duration,
    ) -> Result<(), Request> {
        let (digest, byte_count) = (request.get_digest(), request.as_bytes().len());
        let is_from_bank = matches!(source, Source::Bank(_));
        let entry = self.entries.entry(digest);
        if let hashbrown::hash_map::Entry::Occupied(existing) = &entry
            && is_from_bank
            && existing.get().is_from_bank
        {
            return Ok(());
        }
        let queue = self.queues.entry(source).or_default();
        let limit = match source {
            Source::Peer(_) => PEER_QUEUE_BYTES,
            Source::Bank(_) if self.memory_bytes < self.capacity_bytes => BANK_WINDOW_BYTES,
            Source::Bank(_) if self.memory_bytes < 4 * self.capacity_bytes => {
                GUARANTEED_BANK_BYTES.max(byte_count)
            }
            Source::Bank(_) => GUARANTEED_BANK_BYTES,
        };
        if queue.byte_count + byte_count > limit {
            return Err(request);
        }
        queue.byte_count += byte_count;
        queue.items.push_back(Item {
            digest,
            byte_count,
            arrived_at: now,
        });
        if !std::mem::replace(&mut queue.is_scheduled, true) {
            self.schedules[usize::from(is_from_bank)].push_back(source);
        }
        let entry = entry.or_insert_with(|| {
            self.memory_bytes += request.get_memory_bytes();
            self.waiting_operation_count += request.get_operation_count();
            Entry {
                request: request.clone(),
                proposed_in: None,
                is_from_bank,
                has_valid_signature,
            }
        });
        entry.is_from_bank |= is_from_bank;
        if has_valid_signature && !entry.has_valid_signature {
            (entry.request, entry.has_valid_signature) = (request, true);
        }
        Ok(())
    }

    /// Returns the request, and notes that a block of `view` names it.
    pub(crate) fn claim_request(&mut self, digest: &Digest, view: View) -> Option<Request> {
        let entry = self.entries.get_mut(digest)?;
        entry.proposed_in = entry.proposed_in.max(Some(view));
        Some(entry.request.clone())
    }

    /// Returns whether no follower can be expected to have the request.
    pub(crate) fn is_needed_by_all(&self, digest: &Digest) -> bool {
        self.entries.get(digest).is_none_or(Entry::is_needed_by_all)
    }

    /// Returns the request if it has arrived on its bank's own connection.
    pub(crate) fn get_bank_request(&self, digest: &Digest) -> Option<&Request> {
        let entry = self.entries.get(digest)?;
        entry.is_from_bank.then_some(&entry.request)
    }

    pub(crate) fn get_state(&self, digest: &Digest, view: View) -> RequestState {
        match self.entries.get(digest) {
            Some(entry) if entry.proposed_in == Some(view) => RequestState::Proposed,
            Some(_) => RequestState::Waiting,
            None => RequestState::Removed,
        }
    }

    pub(crate) fn remove_request(&mut self, digest: &Digest) {
        let Some(entry) = self.entries.remove(digest) else {
            return;
        };
        self.memory_bytes -= entry.request.get_memory_bytes();
        let source = Source::Bank(entry.request.get_header().bank_id);
        if let Some(queue) = self.queues.get_mut(&source) {
            while queue.items.front().is_some_and(|item| {
                item.digest == *digest || !self.entries.contains_key(&item.digest)
            }) {
                queue.pop_front();
            }
        }
    }

    /// Drops, from the front of each queue, the requests that are committed, expired at
    /// `block_time`, or stale copies from a peer.
    pub(crate) fn drop_stale(&mut self, block_time: Timestamp, now: Duration) {
        for (source, queue) in &mut self.queues {
            while let Some(item) = queue.items.front() {
                if let Some(entry) = self.entries.get(&item.digest) {
                    let is_stale_copy = matches!(source, Source::Peer(_))
                        && (entry.is_from_bank && queue.handled_count > 0
                            || now > item.arrived_at + PEER_REQUEST_LIFETIME);
                    let is_expired = entry.request.get_header().expires_at <= block_time;
                    if is_expired || (is_stale_copy && !entry.is_from_bank) {
                        self.memory_bytes -= entry.request.get_memory_bytes();
                        self.entries.remove(&item.digest);
                    } else if !is_stale_copy {
                        break;
                    }
                }
                queue.pop_front();
            }
        }
    }

    /// Makes every request eligible again for proposing and forwarding.
    pub(crate) fn reschedule_all(&mut self) {
        self.schedules = Default::default();
        for (source, queue) in &mut self.queues {
            queue.handled_count = 0;
            queue.is_scheduled = !queue.items.is_empty();
            if queue.is_scheduled {
                self.schedules[usize::from(matches!(source, Source::Bank(_)))].push_back(*source);
            }
        }
        let requests = self.entries.values().map(|entry| &entry.request);
        self.waiting_operation_count = requests.map(Request::get_operation_count).sum();
    }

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

    /// Returns banks' requests that arrived before `arrived_before`, or a grace period earlier if a
    /// block of `view` names them, up to each bank's first request that `admit` refuses. `admit` also
    /// gets whether a block names it. Each is returned once per view.
    ///
    /// Banks first take turns with one request each, so that no backlog hides a censored bank. The
    /// oldest requests follow, because a busy bank needs more than one per round.
    pub(crate) fn take_overdue(
        &mut self,
        view: View,
        arrived_before: Duration,
        mut admit: impl FnMut(&Request, bool) -> Result<(), ForwardLimit>,
    ) -> Vec<Request> {
        let get_arrival_time = |queue: &Queue| {
            let arrived_at = queue.items.get(queue.handled_count)?.arrived_at;
            (arrived_at < arrived_before).then_some(arrived_at)
        };
        let (mut requests, mut next_cursor) = (Vec::new(), None);
        let mut take_request = |queue: &mut Queue| {
            while let Some(arrived_at) = get_arrival_time(queue) {
                let entry = self.entries.get(&queue.items[queue.handled_count].digest);
                // The item may have outlived its entry, and a peer may have sent a new copy.
                let Some(entry) = entry.filter(|entry| entry.is_from_bank) else {
                    queue.handled_count += 1;
                    continue;
                };
                let is_proposed = entry.proposed_in == Some(view);
                if is_proposed && arrived_at + PROPOSED_GRACE_PERIOD >= arrived_before {
                    break;
                }
                admit(&entry.request, is_proposed)?;
                requests.push(entry.request.clone());
                queue.handled_count += 1;
                return Ok(());
            }
            Err(ForwardLimit::Bank)
        };
        let queues = self.queues.iter_mut();
        let mut banks = Vec::from_iter(queues.filter_map(|(source, queue)| match source {
            Source::Bank(bank_id) => get_arrival_time(queue).map(|_| (*bank_id, queue)),
            Source::Peer(_) => None,
        }));
        let first_index = banks.partition_point(|(bank_id, _)| *bank_id < self.overdue_cursor);
        banks.rotate_left(first_index);
        let (mut turn_count, mut oldest_first) = (0, BinaryHeap::new());
        for (index, (bank_id, queue)) in banks.iter_mut().enumerate() {
            let result = match turn_count < OVERDUE_TURN_COUNT {
                true => take_request(queue),
                false => Err(ForwardLimit::Shared),
            };
            match result {
                Ok(()) => turn_count += 1,
                Err(ForwardLimit::Shared) => next_cursor = next_cursor.or(Some(*bank_id)),
                Err(ForwardLimit::Bank) => continue,
            }
            oldest_first.extend(get_arrival_time(queue).map(|time| Reverse((time, index))));
        }
        while let Some(Reverse((_, index))) = oldest_first.pop() {
            let queue = &mut *banks[index].1;
            if take_request(queue).is_ok() {
                oldest_first.extend(get_arrival_time(queue).map(|time| Reverse((time, index))));
            }
        }
        self.overdue_cursor = next_cursor.unwrap_or(self.overdue_cursor);
        requests
    }
}
