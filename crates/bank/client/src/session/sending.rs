//! Moves batches from the queue into flight, as the pacer, the window and the credit allow.

use std::time::Duration;

use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{Now, Route};

use super::credit::REQUEST_COST_BYTES;
use super::in_flight::InFlightBatch;
use super::queue::{Batch, BatchQueue};
use super::reply_quorum::ReplyQuorum;
use super::retry_timer::MAX_RETRY_INTERVAL;
use super::window::TARGET_LATENCY;
use super::witnesses::Witnesses;
use super::{Action, Session};

/// The batch that is sent next.
pub(super) struct NextBatch {
    index: usize,
    request_bytes: usize,
    /// The size of its smallest part.
    min_bytes: usize,
    backlog_bytes: usize,
    pub due_at: Duration,
    pub is_within_allowance: bool,
}

impl<Token> Session<Token> {
    /// Returns `None` if `queue` is empty or must wait for a request in flight.
    pub(super) fn find_next_batch(&self, queue: &BatchQueue<Token>) -> Option<NextBatch> {
        let retry_timeout = self.retry_timer.get_timeout();
        // Under a lasting backlog the oldest batch is always about to expire. If it went first, every
        // batch would expire in flight.
        let max_latency = (retry_timeout + TARGET_LATENCY)
            .min(self.timeout / 2)
            .max(self.get_silence());
        let min_opened_at = (self.last_input_at + max_latency).saturating_sub(self.timeout);
        let (index, batch) = queue.find_batch(min_opened_at)?;
        let is_stalled = !self.in_flight.is_empty()
            && self.get_silence() >= retry_timeout.max(MAX_RETRY_INTERVAL);
        let has_room = !is_stalled && self.window.has_room_for(batch.get_request_bytes());
        let request_bytes = batch.get_request_bytes();
        let backlog_bytes = REQUEST_OVERHEAD_BYTES + queue.get_queued_bytes();
        has_room.then(|| NextBatch {
            index,
            request_bytes,
            min_bytes: batch.estimate_min_bytes(),
            backlog_bytes,
            due_at: match queue.is_sealed(index) {
                true => batch.opened_at,
                false => self.pacer.get_next_send_time(),
            },
            is_within_allowance: self.credit.is_within_allowance(
                self.window.count_in_flight_bytes() + self.in_flight.len() * REQUEST_COST_BYTES,
                request_bytes,
                backlog_bytes,
                self.last_input_at,
            ),
        })
    }

    pub(super) fn send_batches(&mut self, now: Now, actions: &mut Vec<Action<Token>>) {
        let grant = self.credit.take_grant(&self.leaders, now.monotonic);
        let credited_bytes = grant.map(|byte_count| self.spend_credit(byte_count, now, actions));
        let next = loop {
            let mut queue = self.queue.lock();
            let next = self.find_next_batch(&queue);
            let is_sendable =
                |next: &&NextBatch| next.is_within_allowance && next.due_at <= now.monotonic;
            let index = next.as_ref().filter(is_sendable).map(|next| next.index);
            let Some(batch) = index.and_then(|index| queue.remove_batch(index, usize::MAX)) else {
                break next.filter(|next| !next.is_within_allowance);
            };
            drop(queue);
            self.send_batch(batch, false, now, actions);
        };
        let is_due = next
            .as_ref()
            .is_some_and(|next| next.due_at <= now.monotonic);
        // Even an empty demand frees the slots of the last grant.
        if grant.is_some() || is_due && !self.credit.is_waiting() {
            let (min_bytes, backlog_bytes) =
                next.map_or((0, 0), |next| (next.min_bytes, next.backlog_bytes));
            let demand = self.credit.start_demand(
                min_bytes,
                backlog_bytes,
                credited_bytes.unwrap_or(0),
                now,
            );
            let replicas = self.leaders.get_connected().list_replicas();
            actions.extend(replicas.map(|replica| Action::Demand(replica, demand)));
        }
    }

    /// Sends at least one submission, and returns the bytes sent. Only the first batch is divided.
    fn spend_credit(
        &mut self,
        credit_bytes: usize,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) -> usize {
        let mut sent_bytes = 0;
        loop {
            let mut queue = self.queue.lock();
            let has_credit = |next: &NextBatch| {
                sent_bytes == 0 || sent_bytes + next.request_bytes <= credit_bytes
            };
            let next = self.find_next_batch(&queue).filter(has_credit);
            let Some(batch) = next.and_then(|next| queue.remove_batch(next.index, credit_bytes))
            else {
                return sent_bytes;
            };
            drop(queue);
            sent_bytes += batch.get_request_bytes();
            // During congestion the leader cannot also carry six copies.
            self.send_batch(batch, self.credit.is_congested(), now, actions);
        }
    }

    fn send_batch(
        &mut self,
        batch: Batch<Token>,
        must_broadcast: bool,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) {
        let (payload, count) = (batch.payload.as_bytes(), batch.operation_count);
        let replica_count = self.cluster.committee.get_replica_count();
        let backlog_bytes = payload.len() + self.queue.lock().get_queued_bytes();
        if self.leaders.is_successor_overdue(now.monotonic) {
            self.router.forget_route();
        }
        let route = match must_broadcast || batch.has_ordered_reads {
            true => Route::BROADCAST,
            false => self.router.choose_route(backlog_bytes, replica_count),
        };
        let attempt = self.send_request(payload, count, batch.max_expires_at, route, now, actions);
        let oldest_age = self.in_flight.first().map_or(Duration::ZERO, |oldest| {
            now.monotonic - oldest.get_first_signing_time()
        });
        self.pacer.record_send(count, oldest_age, now.monotonic);
        self.credit.record_send(now.monotonic);
        let was_queued = self.window.record_send(batch.get_request_bytes());
        self.unanswered_since.get_or_insert(now.monotonic);
        self.in_flight.push(InFlightBatch {
            retry_at: now.monotonic + attempt.get_first_interval(),
            attempt,
            earlier_attempts: Vec::new(),
            deadline: batch.opened_at + self.timeout,
            max_expires_at: batch.max_expires_at,
            submissions: batch.submissions,
            quorum: ReplyQuorum::default(),
            witnesses: batch
                .has_ordered_reads
                .then(|| Witnesses::new(self.leaders.get_connected())),
            last_refusal: None,
            has_lost_connection: false,
            was_queued,
        });
    }
}
