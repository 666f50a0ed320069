//! Live feeds. They are not replicated state: a replica that restarts simply sends no more pages.
//!
//! Page boundaries follow from the position of the subscribing request and from block time, so all
//! replicas that executed the request send identical pages.

use std::collections::BTreeSet;

use heronfield_protocol::activity::{HEARTBEAT_INTERVAL_US, MAX_SUBSCRIPTION_US, Page};
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    BankId, Compact, Detail, Outcome, PublicKey, Record, ResultCode, SessionId, Timestamp,
};

use crate::Tables;
use crate::hash_seed::{HashSeed, SeededMap};
use crate::reply_address::ReplyAddress;

/// A further subscription of a bank ends its oldest.
const MAX_BANK_SUBSCRIPTIONS: usize = 8;

type ScheduleKey = (Timestamp, BankId, SessionId);

struct Subscription {
    address: ReplyAddress,
    public_key: PublicKey,
    interval_us: u64,
    ends_at: Timestamp,
    last_sent_at: Timestamp,
    /// The entries since the last page.
    page: Page,
}

impl Subscription {
    /// Returns when the next page is due, with the identity of the subscription.
    fn get_schedule_key(&self) -> ScheduleKey {
        let delay_us = if self.page.entries.is_empty() {
            HEARTBEAT_INTERVAL_US
        } else {
            self.interval_us
        };
        let due_at = Timestamp(self.last_sent_at.0.saturating_add(delay_us)).min(self.ends_at);
        (due_at, self.address.bank_id, self.address.session_id)
    }

    fn is_authorized(&self, tables: &Tables, now: Timestamp) -> bool {
        tables
            .authorize_key(self.address.bank_id, self.public_key, now)
            .is_some()
    }

    /// Ends the page after the last applied record, and sends it unless the key has ended.
    fn send_page(&mut self, tables: &Tables, now: Timestamp, replies: &mut Vec<AddressedMessage>) {
        let end_index = tables.get_record_count();
        let page = Page {
            end_index,
            ..std::mem::replace(&mut self.page, Page::build_empty(end_index))
        };
        if self.is_authorized(tables, now) {
            replies.push(self.address.build_single_reply(Outcome {
                detail: Detail::Page(Box::new(page)),
                ..Outcome::new(ResultCode::Ok, tables.get_sequence())
            }));
        }
    }
}

pub(crate) struct Subscriptions {
    /// Oldest first.
    banks: SeededMap<BankId, Vec<Subscription>>,
    schedule: BTreeSet<ScheduleKey>,
}

impl Subscriptions {
    pub fn new(seed: HashSeed) -> Self {
        Self {
            banks: seed.build_map(),
            schedule: BTreeSet::new(),
        }
    }

    /// Starts a subscription after the last applied record, and sends its empty first page.
    pub fn add_subscription(
        &mut self,
        (address, public_key): (ReplyAddress, PublicKey),
        (interval_us, duration_us): (u64, u64),
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
        let subscriptions = self.banks.entry(address.bank_id).or_default();
        let replaced_index = (subscriptions.iter())
            .position(|other| other.address.session_id == address.session_id)
            .or((subscriptions.len() == MAX_BANK_SUBSCRIPTIONS).then_some(0));
        if let Some(mut replaced) = replaced_index.map(|index| subscriptions.remove(index)) {
            self.schedule.remove(&replaced.get_schedule_key());
            replaced.send_page(tables, now, replies);
        }
        let mut subscription = Subscription {
            address,
            public_key,
            interval_us: interval_us.min(HEARTBEAT_INTERVAL_US),
            ends_at: Timestamp(now.0.saturating_add(duration_us.min(MAX_SUBSCRIPTION_US))),
            last_sent_at: now,
            page: Page::build_empty(tables.get_record_count()),
        };
        subscription.send_page(tables, now, replies);
        self.schedule.insert(subscription.get_schedule_key());
        subscriptions.push(subscription);
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// Adds the record that was just applied to the pages of its parties.
    pub fn publish_record(
        &mut self,
        encoded: &[u8],
        tables: &Tables,
        replies: &mut Vec<AddressedMessage>,
    ) {
        let record = Record::decode_exact(encoded).expect("execution encoded the record");
        for bank_id in record.list_parties() {
            for subscription in self.banks.get_mut(&bank_id).into_iter().flatten() {
                let old_key = subscription.get_schedule_key();
                subscription
                    .page
                    .entries
                    .push_record(tables.get_record_count() - 1, encoded);
                if subscription.page.entries.is_full() {
                    subscription.send_page(tables, record.timestamp, replies);
                }
                let new_key = subscription.get_schedule_key();
                if new_key != old_key {
                    self.schedule.remove(&old_key);
                    self.schedule.insert(new_key);
                }
            }
        }
    }

    /// Sends the pages that are due at the end of the block at `now`.
    pub fn send_due_pages(
        &mut self,
        tables: &Tables,
        now: Timestamp,
        replies: &mut Vec<AddressedMessage>,
    ) {
        while let Some(key @ (_, bank_id, session_id)) =
            self.schedule.first().copied().filter(|key| key.0 <= now)
        {
            self.schedule.remove(&key);
            self.banks
                .entry(bank_id)
                .or_default()
                .retain_mut(|subscription| {
                    if subscription.address.session_id != session_id {
                        return true;
                    }
                    subscription.send_page(tables, now, replies);
                    subscription.last_sent_at = now;
                    let is_live =
                        now < subscription.ends_at && subscription.is_authorized(tables, now);
                    self.schedule
                        .extend(is_live.then(|| subscription.get_schedule_key()));
                    is_live
                });
        }
    }
}
