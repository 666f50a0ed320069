//! Live feeds. They are not replicated state: a replica that restarts simply sends no more pages.
//!
//! Page boundaries follow from the position of the subscribing request and from block time, so all
//! replicas that executed the request send identical pages. A standby replica sends them in batches,
//! because a write to a socket costs many times more than a page.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use heronfield_protocol::activity::{HEARTBEAT_INTERVAL_US, MAX_SUBSCRIPTION_US, Page};
use heronfield_protocol::outcome::OutcomeEncoder;
use heronfield_protocol::record::take_record;
use heronfield_protocol::{
    BankId, Compact, Detail, Digest, Outcome, PublicKey, Record, ReplicaIndex, ReplicaMask,
    ResultCode, SessionId, Timestamp,
};

use super::feed_block::{FeedBlock, FeedPosition};
use crate::hash_seed::{HashSeed, SeededMap};
use crate::reply_address::{LedgerReply, ReplyAddress};
use crate::{RequestContent, Tables};

/// A further subscription of a bank ends its oldest.
const MAX_BANK_SUBSCRIPTIONS: usize = 8;
/// Far more than a bank replaces within the lifetime of a request.
const MAX_REPLACED_DIGESTS: usize = 256;
/// Well below the number of pages that the SDK remembers of each replica.
const MAX_BATCH_PAGE_COUNT: usize = 32;
const MAX_BATCH_BYTES: usize = 64 << 10;
/// A subscription ends with the page that brings one block's entries to this size. The legs of groups
/// can be ten times the size of their block, which would fill the send queue of the payee's connection.
const MAX_BLOCK_ENTRY_BYTES: usize = 4 << 20;
/// Above the size of the outcome of an empty page.
const MAX_PAGE_HEADER_BYTES: usize = 40;

type Timer = Reverse<(Timestamp, BankId, SessionId)>;

/// The pages since standby replicas last sent. All replicas count them alike.
#[derive(Debug, Default)]
struct Batch {
    started_at: Timestamp,
    /// The block time that passes in [`HEARTBEAT_INTERVAL_US`].
    max_duration_us: u64,
    page_count: usize,
    byte_count: usize,
    /// Empty unless this replica is a standby.
    pending_replies: Vec<LedgerReply>,
}

#[derive(Debug)]
pub(crate) struct Subscription {
    address: ReplyAddress,
    public_key: PublicKey,
    /// Whether it has the records of every bank's feed.
    is_supervising: bool,
    standby_replicas: ReplicaMask,
    interval_us: u64,
    pub(super) ends_at: Timestamp,
    last_page_at: Timestamp,
    /// The time of its heartbeat timer, which may precede [`Self::get_heartbeat_time`].
    timer_at: Timestamp,
    /// The entries since the last page.
    page: Page,
    batch: Batch,
    /// The first record index of the last block with an entry, and the size of that block's entries.
    block_entry_bytes: (u64, usize),
}

impl Subscription {
    /// The subscription starts after `record_count` records.
    pub fn new(
        request: &RequestContent<'_>,
        (interval_us, duration_us, standby_replicas): (u64, u64, ReplicaMask),
        is_supervising: bool,
        record_count: u64,
        now: Timestamp,
    ) -> Self {
        Self {
            address: ReplyAddress::new(request),
            public_key: request.header.public_key,
            is_supervising,
            standby_replicas,
            interval_us,
            ends_at: Timestamp(now.0.saturating_add(duration_us.min(MAX_SUBSCRIPTION_US))),
            last_page_at: now,
            timer_at: now,
            page: Page::build_empty(record_count),
            batch: Batch::default(),
            block_entry_bytes: (record_count, 0),
        }
    }

    pub(super) fn is_authorized(&self, tables: &Tables, now: Timestamp) -> bool {
        tables
            .authorize_key(self.address.bank_id, self.public_key, now)
            .is_some()
    }

    fn get_heartbeat_time(&self) -> Timestamp {
        Timestamp(
            self.batch
                .started_at
                .0
                .saturating_add(self.batch.max_duration_us),
        )
        .min(self.ends_at)
    }

    fn get_due_time(&self) -> Timestamp {
        match self.page.entries.is_empty() {
            true => self.get_heartbeat_time(),
            false => Timestamp(self.last_page_at.0.saturating_add(self.interval_us))
                .min(self.get_heartbeat_time()),
        }
    }

    fn build_timer(&self, time: Timestamp) -> Timer {
        Reverse((time, self.address.bank_id, self.address.session_id))
    }

    /// A batch lasts half to all of the heartbeat interval, so that its last page rarely is an
    /// additional, empty one. Sessions differ, because after an outage all subscribe at once.
    fn is_batch_complete(&self, now: Timestamp) -> bool {
        let min_duration_us = (self.batch.max_duration_us / 2).max(1);
        let duration_us = min_duration_us + self.address.session_id.0 % min_duration_us;
        now.0 >= self.batch.started_at.0.saturating_add(duration_us)
            || now >= self.ends_at
            || self.batch.page_count >= MAX_BATCH_PAGE_COUNT
            || self.batch.byte_count >= MAX_BATCH_BYTES
    }

    fn send_batch(&mut self, position: FeedPosition, replies: &mut Vec<LedgerReply>) {
        let batch = &mut self.batch;
        (batch.started_at, batch.page_count, batch.byte_count) = (position.timestamp, 0, 0);
        batch.max_duration_us = match position.is_time_ahead {
            true => HEARTBEAT_INTERVAL_US / 2,
            false => HEARTBEAT_INTERVAL_US,
        };
        replies.append(&mut batch.pending_replies);
    }

    /// Ends the page at `position`.
    fn finish_page(&mut self, position: FeedPosition, replies: &mut Vec<LedgerReply>) {
        let end_index = position.record_count;
        let page = Page {
            end_index,
            ..std::mem::replace(&mut self.page, Page::build_empty(end_index))
        };
        let mut payload = Vec::with_capacity(MAX_PAGE_HEADER_BYTES + page.entries.get_byte_count());
        OutcomeEncoder::new(&mut payload).push_outcome(&Outcome {
            detail: Detail::Page(Box::new(page)),
            ..Outcome::new(ResultCode::Ok, position.sequence)
        });
        self.batch.page_count += 1;
        self.batch.byte_count += payload.len();
        let reply = self.address.build_reply(payload.into());
        match position.replier {
            Some(replica) if self.standby_replicas.contains_replica(replica) => {
                self.batch.pending_replies.push(reply)
            }
            Some(_) => replies.push(reply),
            None => self.batch.pending_replies.clear(),
        }
        if self.is_batch_complete(position.timestamp) {
            self.send_batch(position, replies);
        }
    }
}

/// Cuts the pages of live feeds from executed blocks. It runs on its own thread, off the latency path
/// of a transfer.
pub struct Subscriptions {
    /// Oldest first.
    banks: SeededMap<BankId, Vec<Subscription>>,
    /// The delegates among `banks` whose subscriptions have every record. Each has one key, so all or none do.
    supervisor_ids: Vec<BankId>,
    /// The requests of replaced subscriptions, newest first. A faulty replica may order copies of
    /// them, which must not replace their successors.
    replaced_digests: SeededMap<BankId, VecDeque<Digest>>,
    /// One valid timer per subscription, and those of ended subscriptions until they expire.
    heartbeat_timers: BinaryHeap<Timer>,
    /// One timer per page that has entries.
    page_timers: BinaryHeap<Timer>,
    replies: Vec<LedgerReply>,
}

impl Subscriptions {
    /// Starts without subscriptions.
    pub fn new(seed: HashSeed) -> Self {
        Self {
            banks: seed.build_map(),
            supervisor_ids: Vec::new(),
            replaced_digests: seed.build_map(),
            heartbeat_timers: BinaryHeap::new(),
            page_timers: BinaryHeap::new(),
            replies: Vec::new(),
        }
    }

    /// Returns the pages that `replier` sends after `block`, whose encoded records are `records`.
    /// Without a `replier`, none is sent.
    pub fn publish_block(
        &mut self,
        block: FeedBlock,
        mut records: &[u8],
        replier: Option<ReplicaIndex>,
    ) -> Vec<LedgerReply> {
        if block.is_first {
            self.banks.clear();
        }
        for (bank_id, keys) in block.bank_keys.into_iter().flatten() {
            if let Some(subscriptions) = self.banks.get_mut(&bank_id) {
                subscriptions.retain(|subscription| keys.contains(&subscription.public_key));
            }
        }
        let has_subscriptions =
            |id: &BankId| self.banks.get(id).is_some_and(|list| !list.is_empty());
        self.supervisor_ids.retain(has_subscriptions);
        let mut position = FeedPosition {
            replier,
            ..block.start
        };
        let mut new_subscriptions = block.new_subscriptions.into_iter().peekable();
        loop {
            while let Some(subscription) =
                new_subscriptions.next_if(|next| next.page.start_index == position.record_count)
            {
                self.add_subscription(subscription, position);
            }
            let Ok(encoded) = take_record(&mut records) else {
                break;
            };
            let record = Record::decode_exact(encoded).expect("execution encoded the record");
            (position.record_count, position.sequence) =
                (position.record_count + 1, record.sequence);
            for bank_id in record.list_parties() {
                if !self.supervisor_ids.contains(&bank_id) {
                    self.add_entry(bank_id, encoded, block.start.record_count, position);
                }
            }
            if !self.supervisor_ids.is_empty() && record.list_parties().next().is_some() {
                for index in 0..self.supervisor_ids.len() {
                    self.add_entry(
                        self.supervisor_ids[index],
                        encoded,
                        block.start.record_count,
                        position,
                    );
                }
            }
        }
        self.finish_due_pages(position);
        std::mem::take(&mut self.replies)
    }

    /// Sends the empty first page.
    fn add_subscription(&mut self, mut subscription: Subscription, position: FeedPosition) {
        let (address, now) = (subscription.address, position.timestamp);
        let replaced_digests = self.replaced_digests.entry(address.bank_id).or_default();
        if replaced_digests.contains(&address.request_digest) {
            return;
        }
        if subscription.is_supervising && !self.supervisor_ids.contains(&address.bank_id) {
            self.supervisor_ids.push(address.bank_id);
        }
        let subscriptions = self.banks.entry(address.bank_id).or_default();
        let replaced_index = subscriptions
            .iter()
            .position(|other| other.address.session_id == address.session_id)
            .or((subscriptions.len() == MAX_BANK_SUBSCRIPTIONS).then_some(0));
        if let Some(mut replaced) = replaced_index.map(|index| subscriptions.remove(index)) {
            if replaced.address.request_digest != address.request_digest {
                replaced_digests.truncate(MAX_REPLACED_DIGESTS - 1);
                replaced_digests.push_front(replaced.address.request_digest);
            }
            replaced.ends_at = now;
            replaced.finish_page(position, &mut self.replies);
        }
        subscription.finish_page(position, &mut self.replies);
        subscription.send_batch(position, &mut self.replies);
        self.heartbeat_timers.push(subscription.build_timer(now));
        subscriptions.push(subscription);
    }

    /// Adds the record before `position`, of the block from `block_start`, to the pages of `bank_id`.
    fn add_entry(
        &mut self,
        bank_id: BankId,
        encoded: &[u8],
        block_start: u64,
        position: FeedPosition,
    ) {
        let Some(subscriptions) = self.banks.get_mut(&bank_id) else {
            return;
        };
        subscriptions.retain_mut(|subscription| {
            let (last_start, last_bytes) = subscription.block_entry_bytes;
            let byte_count = encoded.len()
                + if last_start == block_start {
                    last_bytes
                } else {
                    0
                };
            subscription.block_entry_bytes = (block_start, byte_count);
            let entries = &mut subscription.page.entries;
            let is_first_entry = entries.is_empty();
            entries.push_record(position.record_count - 1, encoded);
            let is_live = !entries.is_full() || byte_count < MAX_BLOCK_ENTRY_BYTES;
            if !is_live {
                subscription.ends_at = position.timestamp;
            }
            if entries.is_full() {
                subscription.finish_page(position, &mut self.replies);
            } else if is_first_entry {
                self.page_timers
                    .push(subscription.build_timer(subscription.get_due_time()));
            }
            is_live
        });
    }

    fn finish_due_pages(&mut self, position: FeedPosition) {
        let now = position.timestamp;
        while let Some(Reverse((_, bank_id, session_id))) =
            pop_due_timer(&mut self.page_timers, now)
                .or_else(|| pop_due_timer(&mut self.heartbeat_timers, now))
        {
            let subscriptions = self.banks.entry(bank_id).or_default();
            subscriptions.retain_mut(|subscription| {
                if subscription.address.session_id != session_id {
                    return true;
                }
                if subscription.get_due_time() <= now {
                    subscription.finish_page(position, &mut self.replies);
                    subscription.last_page_at = now;
                }
                let is_live = now < subscription.ends_at;
                if is_live && subscription.timer_at <= now {
                    subscription.timer_at = subscription.get_heartbeat_time();
                    self.heartbeat_timers
                        .push(subscription.build_timer(subscription.timer_at));
                }
                is_live
            });
        }
    }
}

fn pop_due_timer(timers: &mut BinaryHeap<Timer>, now: Timestamp) -> Option<Timer> {
    let Reverse((time, ..)) = timers.peek()?;
    (*time <= now).then(|| timers.pop())?
}
