//! Moves batches from the queue into flight, as the pacer, the window and the credit allow.

use std::time::Duration;

use heronfield_protocol::credit::{Allowance, MIN_GRANT_BYTES};
use heronfield_protocol::request::REQUEST_OVERHEAD_BYTES;
use heronfield_protocol::{Digest, Now, PublicKey, ReplicaIndex};

use super::credit::compute_backlog_cost;
use super::in_flight::InFlightBatch;
use super::queue::{Batch, BatchQueue};
use super::reply_quorum::ReplyQuorum;
use super::retry_timer::MAX_RETRY_INTERVAL;
use super::routing::Path;
use super::window::TARGET_LATENCY;
use super::witnesses::Witnesses;
use super::{Action, Session};

/// The request, the proposal, two votes and the reply take two and a half.
const COMMIT_ROUND_TRIP_COUNT: u32 = 3;
/// Each of two votes may wait for a sync in progress, and then for its own.
const COMMIT_SYNC_COUNT: u32 = 4;

/// The batch that is sent next.
pub(super) struct NextBatch {
    index: usize,
    request_bytes: usize,
    /// About the size of a request with only its first submission.
    pub min_bytes: usize,
    backlog_bytes: usize,
    pub due_at: Duration,
    allowed_bytes: usize,
}

impl NextBatch {
    pub(super) fn needs_grant(&self) -> bool {
        self.min_bytes > self.allowed_bytes
    }
}

impl<Token> Session<Token> {
    /// Names `public_key` in each request. The driver must then replace the signatures.
    pub(crate) fn with_public_key(self, public_key: PublicKey) -> Self {
        Self { public_key, ..self }
    }

    /// Keeps batches open until the monotonic time `ready_at`, so that a slow signer signs larger requests.
    pub(crate) fn set_signer_ready_time(&mut self, ready_at: Duration) {
        self.signer_ready_at = ready_at;
    }

    /// Returns whether `digest` is the current request of a batch in flight.
    pub(crate) fn is_in_flight(&self, digest: Digest) -> bool {
        self.in_flight
            .iter()
            .any(|batch| batch.attempt.request.get_digest() == digest)
    }

    /// Returns the longest latency of a request that waits in no queue.
    pub(super) fn estimate_commit_time(&self) -> Duration {
        let fault_limit = self.cluster.committee.get_fault_limit();
        let sync_time = self
            .sync_times
            .get_quorum_sync_time(fault_limit, self.last_input_at);
        COMMIT_ROUND_TRIP_COUNT * self.credit.get_round_trip() + COMMIT_SYNC_COUNT * sync_time
    }

    pub(super) fn record_allowance(&mut self, replica: ReplicaIndex, allowance: Allowance) {
        self.credit
            .record_allowance(replica, allowance, &self.leaders);
        let interval = self.credit.get_request_interval();
        self.queue.lock().request_interval = interval.min(TARGET_LATENCY).min(self.timeout / 4);
    }

    /// Returns `None` if `queue` is empty or must wait for a request in flight.
    pub(super) fn find_next_batch(&self, queue: &BatchQueue<Token>) -> Option<NextBatch> {
        // One at a time, so that a program which sends many stays within bounds.
        if let Some((index, batch)) = queue.find_priority_batch()
            && !self.in_flight.iter().any(|batch| batch.has_priority)
        {
            let request_bytes = batch.get_request_bytes();
            return Some(NextBatch {
                index,
                request_bytes,
                min_bytes: request_bytes,
                backlog_bytes: request_bytes,
                due_at: batch.opened_at,
                allowed_bytes: usize::MAX,
            });
        }
        if self.count_waiting_resend_bytes().is_some() {
            return None;
        }
        let retry_timeout = self.retry_timer.get_timeout();
        // Under a lasting backlog the oldest batch is always about to expire. If it went first, every
        // batch would expire in flight.
        let max_latency = (retry_timeout + TARGET_LATENCY)
            .min(self.timeout / 2)
            .max(self.get_silence());
        let min_opened_at = (self.last_input_at + max_latency).saturating_sub(self.timeout);
        let (index, batch) = queue.find_batch(min_opened_at)?;
        // A new leader gets the queue at once, or its calls would wait for a further commit.
        let stall_time = self
            .leader_moved_at
            .map_or(Duration::MAX, |time| self.last_input_at - time)
            .min(self.get_silence());
        let is_stalled = !self.in_flight.is_empty()
            && stall_time >= retry_timeout.max(MAX_RETRY_INTERVAL + self.estimate_commit_time());
        let request_bytes = batch.get_request_bytes();
        let min_bytes = batch.estimate_min_bytes();
        let backlog_bytes = REQUEST_OVERHEAD_BYTES + queue.get_queued_bytes();
        let earliest_time = match backlog_bytes {
            ..MIN_GRANT_BYTES => self.credit.get_next_slot(queue.request_interval),
            _ => Duration::ZERO,
        };
        (!is_stalled && self.window.has_capacity_for(request_bytes)).then(|| NextBatch {
            index,
            request_bytes,
            min_bytes,
            backlog_bytes,
            due_at: match queue.is_sealed(index) {
                true => batch.opened_at,
                false => self.pacer.get_next_send_time().max(earliest_time),
            }
            .max(self.signer_ready_at),
            allowed_bytes: self.credit.count_allowed_bytes(
                min_bytes,
                backlog_bytes,
                self.estimate_commit_time(),
                self.last_input_at,
            ),
        })
    }

    pub(super) fn send_batches(&mut self, now: Now, actions: &mut Vec<Action<Token>>) {
        let first_action_index = actions.len();
        let grant = self.credit.take_grant(&self.leaders, now.monotonic);
        let granted_cost = grant.map(|_| self.compute_backlog_cost());
        let unused_bytes = grant.map(|byte_count| self.spend_grant(byte_count, now, actions));
        let waiting_batch = loop {
            let mut queue = self.queue.lock();
            let next = self.find_next_batch(&queue);
            let batch = next
                .as_ref()
                .filter(|next| !next.needs_grant() && next.due_at <= now.monotonic)
                .and_then(|next| queue.remove_batch(next.index, next.allowed_bytes));
            drop(queue);
            match batch {
                Some(batch) => self.send_batch(batch, false, now, actions),
                None => break next.filter(NextBatch::needs_grant),
            }
        };
        if let Some(cost_bytes) = granted_cost
            && waiting_batch.is_none()
            && self.queue.lock().get_queued_bytes() < MIN_GRANT_BYTES
        {
            self.credit.record_granted_backlog(
                cost_bytes,
                self.estimate_commit_time(),
                now.monotonic,
            );
        }
        let sent_sizes = actions[first_action_index..]
            .iter()
            .map(|action| match action {
                Action::Send(_, request) => request.as_bytes().len(),
                _ => 0,
            });
        let sent_bytes = sent_sizes.sum::<usize>() / self.cluster.committee.get_replica_count();
        let is_grant_due = waiting_batch
            .as_ref()
            .is_some_and(|next| grant.is_some() || next.due_at <= now.monotonic);
        self.lacks_credit_since =
            is_grant_due.then(|| self.lacks_credit_since.unwrap_or(now.monotonic));
        let resend_bytes = self.count_waiting_resend_bytes();
        let lacks_demand = |next: &NextBatch| !self.credit.has_demand_for(next.min_bytes);
        if is_grant_due && waiting_batch.as_ref().is_some_and(lacks_demand)
            || resend_bytes.is_some_and(|(min_bytes, _)| !self.credit.is_waiting_for(min_bytes))
            // A demand returns the rest of a grant to the replicas.
            || unused_bytes.is_some_and(|byte_count| byte_count > MIN_GRANT_BYTES)
            || self.credit.can_measure_link(sent_bytes)
        {
            let (min_bytes, backlog_bytes) = resend_bytes
                .or(waiting_batch.map(|next| (next.min_bytes, next.backlog_bytes)))
                .unwrap_or_default();
            let demand =
                self.credit
                    .start_demand(min_bytes, backlog_bytes, sent_bytes, now.monotonic);
            self.credit
                .record_demanded_backlog(self.compute_backlog_cost(), now.monotonic);
            let replicas = self.leaders.get_connected().list_replicas();
            actions.extend(replicas.map(|replica| Action::Demand(replica, demand)));
        }
    }

    fn compute_backlog_cost(&self) -> usize {
        let queue = self.queue.lock();
        compute_backlog_cost(queue.get_queued_bytes(), queue.get_submission_count())
    }

    /// Sends at least one submission, and returns the unused bytes. Only the first batch is divided.
    fn spend_grant(
        &mut self,
        granted_bytes: usize,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) -> usize {
        let mut sent_bytes = self.spend_grant_on_resends(granted_bytes, now, actions);
        loop {
            let mut queue = self.queue.lock();
            let has_credit = |next: &NextBatch| {
                sent_bytes == 0 || sent_bytes + next.request_bytes <= granted_bytes
            };
            let next = self.find_next_batch(&queue).filter(has_credit);
            let Some(batch) = next.and_then(|next| queue.remove_batch(next.index, granted_bytes))
            else {
                return granted_bytes.saturating_sub(sent_bytes);
            };
            drop(queue);
            sent_bytes += batch.get_request_bytes();
            self.send_batch(batch, true, now, actions);
        }
    }

    fn send_batch(
        &mut self,
        batch: Batch<Token>,
        is_granted: bool,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) {
        let (payload, count) = (batch.payload.as_bytes(), batch.operation_count);
        let backlog_bytes = payload.len() + self.queue.lock().get_queued_bytes();
        // Only the oldest overdue request is retried, so followers would learn of a dropped one a whole commit late.
        if self
            .pacer
            .get_base_latency()
            .min(self.estimate_commit_time())
            > MAX_RETRY_INTERVAL
        {
            self.router.bypass_leader(now.monotonic);
        }
        // A leader whose link may be full cannot also carry a copy for each follower.
        let is_limited = self.credit.is_congested()
            || self.credit.was_delayed && (is_granted || self.credit.is_waiting());
        let path = match batch.has_ordered_reads || batch.has_priority || is_limited {
            true => Path::BROADCAST,
            false => self
                .router
                .choose_path(backlog_bytes, &self.leaders, now.monotonic),
        };
        let deadline = batch.opened_at + self.timeout;
        let max_expires_at = super::limit_expiry(batch.max_expires_at, deadline, now);
        let attempt = self.send_request(payload, count, max_expires_at, path, now, actions);
        let oldest_age = self.in_flight.first().map_or(Duration::ZERO, |oldest| {
            oldest
                .attempt
                .path
                .normalize_latency(now.monotonic - oldest.get_first_signing_time())
        });
        self.pacer.record_send(count, oldest_age, now.monotonic);
        let credit_offset =
            self.credit
                .record_send(batch.get_request_bytes(), is_granted, now.monotonic);
        let was_queued = self.window.record_send(batch.get_request_bytes());
        self.unanswered_since.get_or_insert(now.monotonic);
        self.in_flight.push(InFlightBatch {
            retry_at: now.monotonic + attempt.get_first_interval(),
            order_check: batch
                .has_ordered_reads
                .then(|| self.confirmed_sequence.start_check(attempt.request.clone())),
            attempt,
            earlier_attempts: Vec::new(),
            deadline,
            max_expires_at: batch.max_expires_at,
            submissions: batch.submissions,
            quorum: ReplyQuorum::default(),
            witnesses: batch
                .has_ordered_reads
                .then(|| Witnesses::new(self.leaders.get_connected())),
            last_refusal: None,
            was_queued,
            credit_offset,
            credit_wait: self.lacks_credit_since.map_or(Duration::ZERO, |time| {
                now.monotonic.saturating_sub(time.max(batch.opened_at))
            }),
            has_priority: batch.has_priority,
            was_cut_off: false,
            waiting_resend: None,
        });
    }
}
