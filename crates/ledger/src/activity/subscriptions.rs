//! Live feeds. They are not replicated state: a replica that restarts simply sends no more pages.
//!
//! Page boundaries follow from the position of the subscribing request and from block time, so all
//! replicas that executed the request send identical pages. A standby replica sends them in batches,
//! because a write to a socket costs many times more than a page.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use heronfield_protocol::activity::{HEARTBEAT_INTERVAL_US, MAX_SUBSCRIPTION_US, Page};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::outcome::OutcomeEncoder;
use heronfield_protocol::{
    BankId, Detail, Outcome, PublicKey, ReplicaIndex, ReplicaSet, ResultCode, SessionId, Timestamp,
};

use crate::Tables;
use crate::hash_seed::{HashSeed, SeededMap};
use crate::reply_address::ReplyAddress;

/// A further subscription of a bank ends its oldest.
const MAX_BANK_SUBSCRIPTIONS: usize = 8;
/// Well below the number of pages that the SDK remembers of each replica.
const MAX_BATCH_PAGE_COUNT: usize = 32;
const MAX_BATCH_BYTES: usize = 64 << 10;
/// Above the size of the outcome of an empty page.
const MAX_PAGE_HEADER_BYTES: usize = 40;

type Timer = Reverse<(Timestamp, BankId, SessionId)>;

/// The pages since standby replicas last sent. All replicas count them alike.
#[derive(Default)]
struct Batch {
    started_at: Timestamp,
    page_count: usize,
    byte_count: usize,
    /// Empty unless this replica is a standby.
    pending_replies: Vec<AddressedMessage>,
}

struct Subscription {
    address: ReplyAddress,
    public_key: PublicKey,
    standby_replicas: ReplicaSet,
    interval_us: u64,
    ends_at: Timestamp,
    last_page_at: Timestamp,
    /// The time of its heartbeat timer, which may precede [`Self::get_heartbeat_time`].
    timer_at: Timestamp,
    /// The entries since the last page.
    page: Page,
    batch: Batch,
}

impl Subscription {
    fn get_heartbeat_time(&self) -> Timestamp {
        Timestamp((self.batch.started_at.0).saturating_add(HEARTBEAT_INTERVAL_US)).min(self.ends_at)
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
        let min_duration_us = HEARTBEAT_INTERVAL_US / 2;
        let duration_us = min_duration_us + self.address.session_id.0 % min_duration_us;
        now.0 >= self.batch.started_at.0.saturating_add(duration_us)
            || now >= self.ends_at
            || self.batch.page_count >= MAX_BATCH_PAGE_COUNT
            || self.batch.byte_count >= MAX_BATCH_BYTES
    }

    fn send_batch(&mut self, now: Timestamp, replies: &mut Vec<AddressedMessage>) {
        let batch = &mut self.batch;
        (batch.started_at, batch.page_count, batch.byte_count) = (now, 0, 0);
        replies.append(&mut batch.pending_replies);
    }

    /// Ends the page after the last applied record. If the key has ended, so does the subscription.
    fn finish_page(
        &mut self,
        replica: Option<ReplicaIndex>,
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
        let end_index = tables.get_record_count();
        let page = Page {
            end_index,
            ..std::mem::replace(&mut self.page, Page::build_empty(end_index))
        };
        if (tables.authorize_key(self.address.bank_id, self.public_key, now)).is_none() {
            self.ends_at = now;
            return;
        }
        let mut payload = Vec::with_capacity(MAX_PAGE_HEADER_BYTES + page.entries.get_byte_count());
        OutcomeEncoder::new(&mut payload).push_outcome(&Outcome {
            detail: Detail::Page(Box::new(page)),
            ..Outcome::new(ResultCode::Ok, tables.get_sequence())
        });
        self.batch.page_count += 1;
        self.batch.byte_count += payload.len();
        let reply = self.address.build_reply(payload.into());
        match replica.is_some_and(|replica| self.standby_replicas.contains_replica(replica)) {
            true => self.batch.pending_replies.push(reply),
            false => replies.push(reply),
        }
        if self.is_batch_complete(now) {
            self.send_batch(now, replies);
        }
    }
}

pub(crate) struct Subscriptions {
    /// This replica, if it answers the current block.
    pub replica: Option<ReplicaIndex>,
    /// Oldest first.
    banks: SeededMap<BankId, Vec<Subscription>>,
    /// One valid timer per subscription, and those of replaced subscriptions until they expire.
    heartbeat_timers: BinaryHeap<Timer>,
    /// One timer per page that has entries.
    page_timers: BinaryHeap<Timer>,
}

impl Subscriptions {
    pub fn new(seed: HashSeed) -> Self {
        Self {
            replica: None,
            banks: seed.build_map(),
            heartbeat_timers: BinaryHeap::new(),
            page_timers: BinaryHeap::new(),
        }
    }

    /// Starts a subscription after the last applied record, and sends its empty first page.
    pub fn add_subscription(
        &mut self,
        (address, public_key): (ReplyAddress, PublicKey),
        (interval_us, duration_us, standby_replicas): (u64, u64, ReplicaSet),
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
        let subscriptions = self.banks.entry(address.bank_id).or_default();
        let replaced_index = (subscriptions.iter())
            .position(|other| other.address.session_id == address.session_id)
            .or((subscriptions.len() == MAX_BANK_SUBSCRIPTIONS).then_some(0));
        if let Some(mut replaced) = replaced_index.map(|index| subscriptions.remove(index)) {
            replaced.ends_at = now;
            replaced.finish_page(self.replica, tables, now, replies);
        }
        let mut subscription = Subscription {
            address,
            public_key,
            standby_replicas,
            interval_us,
            ends_at: Timestamp(now.0.saturating_add(duration_us.min(MAX_SUBSCRIPTION_US))),
            last_page_at: now,
            timer_at: now,
            page: Page::build_empty(tables.get_record_count()),
            batch: Batch::default(),
        };
        subscription.finish_page(self.replica, tables, now, replies);
        subscription.send_batch(now, replies);
        self.heartbeat_timers.push(subscription.build_timer(now));
        subscriptions.push(subscription);
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        !self.heartbeat_timers.is_empty()
    }

    /// Adds the record that was just applied to the pages of its parties.
    #[inline(never)]
    pub fn publish_record(
        &mut self,
        encoded: &[u8],
        parties: impl Iterator<Item = BankId>,
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
        for bank_id in parties {
            for subscription in self.banks.get_mut(&bank_id).into_iter().flatten() {
                let entries = &mut subscription.page.entries;
                let is_first_entry = entries.is_empty();
                entries.push_record(tables.get_record_count() - 1, encoded);
                if entries.is_full() {
                    subscription.finish_page(self.replica, tables, now, replies);
                } else if is_first_entry {
                    (self.page_timers).push(subscription.build_timer(subscription.get_due_time()));
                }
            }
        }
    }

    /// Finishes the pages that are due at the end of the block at `now`.
    pub fn send_due_pages(
        &mut self,
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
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
                    subscription.finish_page(self.replica, tables, now, replies);
                    subscription.last_page_at = now;
                }
                let is_live = now < subscription.ends_at;
                if is_live && subscription.timer_at <= now {
                    subscription.timer_at = subscription.get_heartbeat_time();
                    (self.heartbeat_timers).push(subscription.build_timer(subscription.timer_at));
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
