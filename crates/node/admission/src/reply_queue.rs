//! The large replies of one loop that wait for the replica's uplink. Banks take turns, and small replies pass them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{BankId, BankMessage};

use crate::ConnectionTable;
use crate::credit::{MIN_TIMER_INTERVAL, SharedCreditScheduler};

/// The credit of its request bounds a smaller reply well enough.
const MIN_QUEUED_BYTES: usize = 16 << 10;
/// Above this, the bank with the most queued bytes loses its newest reply, and asks again.
const MAX_TOTAL_BYTES: usize = 64 << 20;
/// A bank with this much queued loses further replies. It is the size of one connection's send queue.
const MAX_BANK_BYTES: usize = 16 << 20;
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

fn count_payload_bytes(addressed: &AddressedMessage) -> usize {
    match &addressed.message {
        BankMessage::Reply(reply) => reply.payload.len(),
        _ => 0,
    }
}

impl<Id: Copy + Ord> ReplyQueue<Id> {
    /// Returns `addressed` unless it must wait.
    pub fn queue_reply(&mut self, addressed: AddressedMessage) -> Option<AddressedMessage> {
        let byte_count = count_payload_bytes(&addressed);
        if byte_count < MIN_QUEUED_BYTES {
            return Some(addressed);
        }
        let bank = self.banks.get(&addressed.bank_id);
        if bank.is_some_and(|bank| bank.byte_count >= MAX_BANK_BYTES) {
            return None;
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

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Digest, ReplicaIndex, Reply, SessionId, View};

    use super::*;
    use crate::CreditScheduler;

    /// One connection that stands for the uplink, with the bytes in its queue.
    struct Uplink(Instant, usize);

    impl ConnectionTable for Uplink {
        type Id = ();

        fn get_time(&self) -> Instant {
            self.0
        }

        fn get_queued_size(&self, (): ()) -> Option<usize> {
            Some(0)
        }

        fn count_undelivered_bytes(&self, (): ()) -> Option<usize> {
            Some(self.1)
        }

        fn set_paused(&mut self, (): (), _: bool) {}

        fn limit_receive_buffer(&mut self, (): (), _: Option<usize>) {}

        fn close_connection(&mut self, (): ()) {}
    }

    fn build_reply(bank_id: u32, request_byte: u8, byte_count: usize) -> AddressedMessage {
        AddressedMessage {
            bank_id: BankId(bank_id),
            session_id: SessionId(1),
            message: BankMessage::Reply(Reply {
                request_digest: Digest([request_byte; 32]),
                view: View::default(),
                payload: vec![0; byte_count].into(),
            }),
        }
    }

    #[test]
    fn let_small_replies_pass_a_large_one() {
        let mut queue = ReplyQueue::<()>::default();
        let has_passed = [(1, 100_000), (2, 100), (1, 100)]
            .map(|(request_byte, size)| queue.queue_reply(build_reply(1, request_byte, size)))
            .map(|addressed| addressed.is_some());
        assert_eq!(has_passed, [false, true, true]);
    }

    #[test]
    fn send_the_pages_of_300_banks_no_faster_than_the_uplink_drains() {
        const LINK_BYTES_PER_MS: usize = 2_500;
        let mut uplink = Uplink(Instant::now(), 0);
        let scheduler = CreditScheduler::new_shared(uplink.0);
        let mut queue = ReplyQueue::default();
        let pages = (0..300).map(|bank_id| build_reply(bank_id, 1, 50_000));
        let mut replies = Vec::from_iter(pages.filter_map(|page| queue.queue_reply(page)));
        let (mut sent_count, mut max_delay_ms) = (0, 0);
        for _ in 0..7_500 {
            replies.extend(queue.release_replies(&uplink, &scheduler));
            for reply in replies.drain(..) {
                queue.record_send((), &reply);
                (uplink.1, sent_count) = (uplink.1 + count_payload_bytes(&reply), sent_count + 1);
            }
            let delay = Duration::from_millis((uplink.1 / LINK_BYTES_PER_MS) as u64);
            max_delay_ms = delay.as_millis().max(max_delay_ms);
            uplink.0 += Duration::from_millis(1);
            uplink.1 = uplink.1.saturating_sub(LINK_BYTES_PER_MS);
            let mut scheduler = scheduler.lock();
            scheduler.record_output_delay(ReplicaIndex(1), delay, uplink.0);
        }
        assert!(
            sent_count == 300 && max_delay_ms < 200,
            "sent_count={sent_count}, max_delay_ms={max_delay_ms}"
        );
    }
}
