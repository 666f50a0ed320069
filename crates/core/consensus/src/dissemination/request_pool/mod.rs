//! Verified requests that wait to be committed.
//!
//! A request stays in the pool until it commits or expires, so a block that a view change abandons
//! loses nothing. Each bank and each peer has a FIFO queue of digests; an item whose request has left
//! the pool is dropped when it reaches the front.

mod batch;
mod invariants;
mod refused;
mod schedule;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::request::BANK_WINDOW_BYTES;
use heronfield_protocol::{
    AuthenticatedRequest, BankId, Digest, PublicKey, RefusalReason, ReplicaIndex, Request,
    Timestamp, VerifiedRequest, View,
};

pub(crate) use self::batch::{Batch, BatchRules, Credit};
use self::refused::RefusedRequests;
use self::schedule::Schedule;
use crate::dissemination::inventory::{MAX_REPORTED_COUNT, get_short_id, is_large_broadcast};

/// Even in a full pool, each bank may hold one request or this many bytes.
const GUARANTEED_BANK_BYTES: usize = 16 << 10;
/// The room for the requests that one peer announces or sends ahead of its proposals.
const PEER_QUEUE_BYTES: usize = 16 << 20;
/// A request known only from a peer is dropped after this long.
const PEER_REQUEST_LIFETIME: Duration = Duration::from_secs(5);
/// About the size of a transfer.
const OPERATION_WEIGHT: usize = 64;

/// Returns the share of a block that `request` takes, in bytes. Blocks are limited in operations too,
/// and a request of a few bytes can declare thousands of them.
pub(crate) fn compute_weight(request: &Request) -> usize {
    (request.get_operation_count() * OPERATION_WEIGHT).max(request.as_bytes().len())
}

/// Where a request came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Source {
    Peer(ReplicaIndex),
    /// With the index of the replica whose operator has signed, so that each operator has a queue.
    Bank(BankId, Option<u16>),
}

/// The queues that compete in one [`Schedule`].
#[derive(Clone, Copy, Debug)]
enum Class {
    Lanes,
    Banks,
}

impl Source {
    fn get_class(self) -> Class {
        match self {
            Self::Peer(_) => Class::Lanes,
            Self::Bank(..) => Class::Banks,
        }
    }
}

#[derive(Debug)]
struct Entry {
    request: Request,
    /// The latest view in which a block named the request.
    proposed_in: Option<View>,
    /// When it first and last entered a queue.
    inserted_at: Duration,
    enqueued_at: Duration,
    is_from_bank: bool,
    /// False if only its MAC was checked. It then completes blocks, but is never proposed.
    has_valid_signature: bool,
}

impl Entry {
    /// Returns `false` if a bank's item has outlived its entry, and a peer has sent this new copy.
    fn matches_source(&self, source: Source) -> bool {
        self.is_from_bank || matches!(source, Source::Peer(_))
    }

    /// Without a refusal, the bank would wait as if the request were still queued.
    fn build_expiry_refusal(&self) -> Option<AddressedMessage> {
        self.is_from_bank
            .then(|| AddressedMessage::build_refusal(&self.request, RefusalReason::InvalidExpiry))
    }
}

#[derive(Debug)]
struct Item {
    digest: Digest,
    byte_count: usize,
    weight: usize,
    arrived_at: Duration,
}

#[derive(Debug, Default)]
struct Queue {
    items: VecDeque<Item>,
    byte_count: usize,
    /// The number of leading items that were proposed (leader) or announced (follower) in this view.
    handled_count: usize,
    is_scheduled: bool,
    /// The virtual time at which the service of the next item starts. See [`Schedule`].
    start_tag: u64,
}

impl Queue {
    fn get_finish_tag(&self) -> Option<u64> {
        Some(self.start_tag + self.items.get(self.handled_count)?.weight as u64)
    }

    fn pop_front(&mut self) {
        if let Some(item) = self.items.pop_front() {
            self.byte_count -= item.byte_count;
            self.handled_count = self.handled_count.saturating_sub(1);
        }
    }
}

#[derive(Debug)]
pub(crate) struct RequestPool {
    /// The unsent refusals of requests that have expired in the pool.
    pub(crate) expiry_refusals: Vec<AddressedMessage>,
    pub(crate) refused: RefusedRequests,
    entries: HashMap<Digest, Entry>,
    queues: BTreeMap<Source, Queue>,
    /// The queues with unhandled items, by [`Class`].
    schedules: [Schedule; 2],
    memory_bytes: usize,
    capacity_bytes: usize,
    /// By replica index.
    operator_keys: Vec<PublicKey>,
    /// The requests that the leader of this view has not been told of.
    unreported: Vec<Digest>,
    /// Whether the leader may be waiting for the report of one of them.
    has_urgent_report: bool,
}

impl RequestPool {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self {
            expiry_refusals: Vec::new(),
            refused: RefusedRequests::default(),
            entries: HashMap::new(),
            queues: BTreeMap::new(),
            schedules: Default::default(),
            memory_bytes: 0,
            capacity_bytes,
            operator_keys: Vec::new(),
            unreported: Vec::new(),
            has_urgent_report: false,
        }
    }

    pub(crate) fn with_operator_keys(self, operator_keys: Vec<PublicKey>) -> Self {
        Self {
            operator_keys,
            ..self
        }
    }

    /// Returns the source of `request` if its sender delivers it. Keys that no operator has share one queue.
    pub(crate) fn identify_sender(&self, request: &Request) -> Source {
        let header = request.get_header();
        let operator_index = match header.bank_id {
            BankId::OPERATORS => self
                .operator_keys
                .iter()
                .position(|key| *key == header.public_key),
            _ => None,
        };
        Source::Bank(header.bank_id, operator_index.map(|index| index as u16))
    }

    pub(crate) fn clear_requests(&mut self) {
        *self = Self {
            refused: std::mem::take(&mut self.refused),
            operator_keys: std::mem::take(&mut self.operator_keys),
            ..Self::new(self.capacity_bytes)
        };
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns whether a queue that `credit` allows to be served has a request.
    pub(crate) fn has_waiting_requests(&self, credit: Credit) -> bool {
        [Class::Lanes, Class::Banks].into_iter().any(|class| {
            credit.can_serve(class) && self.schedules[class as usize].count_queues() > 0
        })
    }

    pub(crate) fn has_urgent_report(&self) -> bool {
        self.has_urgent_report
    }

    /// Returns the new requests that no block of `view` names. Each is returned once per view.
    pub(crate) fn take_report(&mut self, view: View) -> Vec<u64> {
        self.has_urgent_report = false;
        let count = self.unreported.len().min(MAX_REPORTED_COUNT);
        let is_waiting = |digest: &Digest| {
            self.entries
                .get(digest)
                .is_some_and(|entry| entry.proposed_in != Some(view))
        };
        let digests = self.unreported.drain(..count).filter(is_waiting);
        digests.map(|digest| get_short_id(&digest)).collect()
    }

    /// Adds `digest` to the next report although only its MAC was checked.
    pub(crate) fn queue_report(&mut self, digest: Digest) {
        self.unreported.push(digest);
    }

    pub(crate) fn clear_report(&mut self) {
        self.unreported.clear();
        self.has_urgent_report = false;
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

    /// Adds a body that `peer` has sent ahead of its proposal, unless there is no room.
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
        let is_from_bank = matches!(source, Source::Bank(..));
        let entry = self.entries.entry(digest);
        if let hashbrown::hash_map::Entry::Occupied(existing) = &entry
            && is_from_bank
            && existing.get().is_from_bank
        {
            return Ok(());
        }
        let queue = self.queues.entry(source).or_default();
        let free_bytes = self
            .capacity_bytes
            .saturating_mul(4)
            .saturating_sub(self.memory_bytes);
        let limit = match source {
            Source::Peer(_) => PEER_QUEUE_BYTES,
            Source::Bank(..) if free_bytes == 0 => GUARANTEED_BANK_BYTES,
            // One bank alone stops at `capacity_bytes`, and many reach equal shares of four times that.
            Source::Bank(..) => {
                (free_bytes / 3).clamp(GUARANTEED_BANK_BYTES.max(byte_count), BANK_WINDOW_BYTES)
            }
        };
        if queue.byte_count + byte_count > limit {
            return Err(request);
        }
        queue.byte_count += byte_count;
        queue.items.push_back(Item {
            digest,
            byte_count,
            weight: compute_weight(&request),
            arrived_at: now,
        });
        if !std::mem::replace(&mut queue.is_scheduled, true) {
            let schedule = &mut self.schedules[source.get_class() as usize];
            queue.start_tag = queue.start_tag.max(schedule.get_virtual_time());
            schedule.push_queue(queue.start_tag + compute_weight(&request) as u64, source);
        }
        let entry = entry.or_insert_with(|| {
            self.memory_bytes += request.get_memory_bytes();
            if has_valid_signature {
                self.unreported.push(digest);
                self.has_urgent_report |= is_large_broadcast(&request);
            }
            Entry {
                request: request.clone(),
                proposed_in: None,
                inserted_at: now,
                enqueued_at: now,
                is_from_bank,
                has_valid_signature,
            }
        });
        entry.enqueued_at = now;
        entry.is_from_bank |= is_from_bank;
        if has_valid_signature && !entry.has_valid_signature {
            (entry.request, entry.has_valid_signature) = (request, true);
        }
        Ok(())
    }

    /// Returns the request, and notes that a block of `view` names it.
    pub(crate) fn claim_request(&mut self, digest: &Digest, view: View) -> Option<Request> {
        let Some(entry) = self.entries.get_mut(digest) else {
            return self.refused.get_request(digest).cloned();
        };
        entry.proposed_in = entry.proposed_in.max(Some(view));
        Some(entry.request.clone())
    }

    pub(crate) fn has_request(&self, digest: &Digest) -> bool {
        self.entries.contains_key(digest)
    }

    pub(crate) fn is_proposed_in(&self, digest: &Digest, view: View) -> bool {
        self.entries
            .get(digest)
            .is_some_and(|entry| entry.proposed_in == Some(view))
    }

    /// Returns whether the request has waited since `time`. A copy that arrived after its commit has not.
    pub(crate) fn has_request_since(&self, digest: &Digest, time: Duration) -> bool {
        self.entries
            .get(digest)
            .is_some_and(|entry| entry.inserted_at <= time)
    }

    pub(crate) fn remove_request(&mut self, digest: &Digest) {
        self.refused.remove_request(digest);
        let Some(entry) = self.entries.remove(digest) else {
            return;
        };
        self.memory_bytes -= entry.request.get_memory_bytes();
        let source = self.identify_sender(&entry.request);
        if let Some(queue) = self.queues.get_mut(&source) {
            while queue.items.front().is_some_and(|item| {
                self.entries
                    .get(&item.digest)
                    .is_none_or(|entry| !entry.matches_source(source))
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
                if let Some(entry) = self.entries.get(&item.digest)
                    && entry.matches_source(*source)
                {
                    let is_stale_copy = matches!(source, Source::Peer(_))
                        && (entry.is_from_bank && queue.handled_count > 0
                            || now > item.arrived_at + PEER_REQUEST_LIFETIME);
                    let is_expired = entry.request.get_header().expires_at <= block_time;
                    let is_last_copy = !entry.is_from_bank && entry.enqueued_at <= item.arrived_at;
                    if is_expired || (is_stale_copy && is_last_copy) {
                        self.expiry_refusals.extend(entry.build_expiry_refusal());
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

    /// Makes every request eligible again for proposing, announcing and reporting.
    pub(crate) fn reschedule_all(&mut self) {
        self.schedules = Default::default();
        for (source, queue) in &mut self.queues {
            (queue.handled_count, queue.start_tag) = (0, 0);
            queue.is_scheduled = !queue.items.is_empty();
            if let Some(finish_tag) = queue.get_finish_tag() {
                self.schedules[source.get_class() as usize].push_queue(finish_tag, *source);
            }
        }
        let items = self.queues.values().flat_map(|queue| &queue.items);
        self.unreported = items.map(|item| item.digest).collect();
    }
}
