//! The large replies of one loop that wait for the replica's uplink. Banks take turns, and small replies pass them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankId, BankMessage, Reply};

use crate::ConnectionTable;
use crate::credit::{MIN_TIMER_INTERVAL, SharedCreditScheduler};

/// The credit of its request bounds a smaller reply well enough.
const MIN_QUEUED_BYTES: usize = 16 << 10;
/// Above this, the bank with the most queued bytes loses its newest reply, and asks again.
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// How often, and of how many connections at most, the kernel is asked what the banks have acknowledged.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_COUNT: usize = 64;

#[derive(Default)]
struct BankReplies {
    messages: VecDeque<AddressedMessage>,
    byte_count: usize,
}

pub(crate) struct ReplyQueue<Id> {
    banks: BTreeMap<BankId, BankReplies>,
    /// The keys of `banks`, in the order of their turns.
    turns: VecDeque<BankId>,
    total_bytes: usize,
    /// The bytes of large replies that each connection was last known not to have delivered.
    undelivered_bytes: VecDeque<(Id, usize)>,
    /// What the scheduler has yet to learn.
    delivered_bytes: usize,
    polled_at: Option<Instant>,
    /// When [`Self::release_replies`] is due.
    pub due_at: Option<Instant>,
}

impl<Id> Default for ReplyQueue<Id> {
    fn default() -> Self {
        Self {
            banks: BTreeMap::new(),
            turns: VecDeque::new(),
            total_bytes: 0,
            undelivered_bytes: VecDeque::new(),
            delivered_bytes: 0,
            polled_at: None,
            due_at: None,
        }
    }
}

fn get_reply(addressed: &AddressedMessage) -> Option<&Reply> {
    match &addressed.message {
        BankMessage::Reply(reply) => Some(reply),
        _ => None,
    }
}

fn count_payload_bytes(addressed: &AddressedMessage) -> usize {
    get_reply(addressed).map_or(0, |reply| reply.payload.len())
}

impl<Id: Copy + Ord> ReplyQueue<Id> {
    /// Returns `addressed` unless it must wait. The pages of one subscription stay in order.
    pub fn queue_reply(&mut self, addressed: AddressedMessage) -> Option<AddressedMessage> {
        let get_digest = |addressed| get_reply(addressed).map(|reply| reply.request_digest);
        let is_same_request = |other| get_digest(other) == get_digest(&addressed);
        let byte_count = count_payload_bytes(&addressed);
        let bank = self.banks.get(&addressed.bank_id);
        if byte_count < MIN_QUEUED_BYTES
            && !bank.is_some_and(|bank| bank.messages.iter().any(is_same_request))
        {
            return Some(addressed);
        }
        self.turns
            .extend(bank.is_none().then_some(addressed.bank_id));
        let bank = self.banks.entry(addressed.bank_id).or_default();
        bank.messages.push_back(addressed);
        bank.byte_count += byte_count;
        self.total_bytes += byte_count;
        while self.total_bytes > MAX_TOTAL_BYTES
            && let Some(bank) = self.banks.values_mut().max_by_key(|bank| bank.byte_count)
        {
            let byte_count = bank
                .messages
                .pop_back()
                .as_ref()
                .map_or(0, count_payload_bytes);
            bank.byte_count -= byte_count;
            self.total_bytes -= byte_count;
        }
        None
    }

    /// Notes that `addressed` was sent on `id`.
    pub fn record_send(&mut self, id: Id, addressed: &AddressedMessage) {
        let byte_count = count_payload_bytes(addressed);
        if byte_count < MIN_QUEUED_BYTES {
            return;
        }
        match self
            .undelivered_bytes
            .iter_mut()
            .find(|entry| entry.0 == id)
        {
            Some(entry) => entry.1 += byte_count,
            None => self.undelivered_bytes.push_back((id, byte_count)),
        }
    }

    /// Returns the replies that the uplink has room for.
    pub fn release_replies(
        &mut self,
        connections: &impl ConnectionTable<Id = Id>,
        scheduler: &SharedCreditScheduler,
    ) -> Vec<AddressedMessage> {
        let (mut released, now) = (Vec::new(), connections.get_time());
        self.poll_deliveries(connections);
        let mut timeout = (!self.undelivered_bytes.is_empty()).then_some(POLL_INTERVAL);
        if !self.turns.is_empty() || self.delivered_bytes > 0 {
            timeout = Some(MIN_TIMER_INTERVAL);
            if let Some(mut scheduler) = scheduler.try_lock() {
                let bucket = &mut scheduler.reply_bucket;
                bucket.refill_tokens(std::mem::take(&mut self.delivered_bytes), now);
                let result = self.take_turns(|size| bucket.take_tokens(size), &mut released);
                timeout = Some(result.err().unwrap_or(POLL_INTERVAL));
            }
        }
        self.due_at = timeout.map(|timeout| now + timeout);
        released
    }

    fn take_turns(
        &mut self,
        mut take_tokens: impl FnMut(usize) -> Result<(), Duration>,
        released: &mut Vec<AddressedMessage>,
    ) -> Result<(), Duration> {
        while let Some(&bank_id) = self.turns.front() {
            let bank = self.banks.entry(bank_id).or_default();
            let byte_count = bank.messages.front().map_or(0, count_payload_bytes);
            take_tokens(byte_count)?;
            released.extend(bank.messages.pop_front());
            bank.byte_count -= byte_count;
            self.total_bytes -= byte_count;
            self.turns.pop_front();
            match bank.messages.is_empty() {
                true => drop(self.banks.remove(&bank_id)),
                false => self.turns.push_back(bank_id),
            }
        }
        Ok(())
    }

    fn poll_deliveries(&mut self, connections: &impl ConnectionTable<Id = Id>) {
        let now = connections.get_time();
        if self
            .polled_at
            .is_some_and(|time| now < time + POLL_INTERVAL)
        {
            return;
        }
        self.polled_at = Some(now);
        for _ in 0..self.undelivered_bytes.len().min(MAX_POLL_COUNT) {
            if let Some((id, previous_bytes)) = self.undelivered_bytes.pop_front()
                && let Some(byte_count) = connections.count_undelivered_bytes(id)
            {
                let byte_count = byte_count.min(previous_bytes);
                self.delivered_bytes += previous_bytes - byte_count;
                self.undelivered_bytes
                    .extend((byte_count > 0).then_some((id, byte_count)));
            }
        }
    }
}
