//! The SDK's protocol logic, without sockets, clocks, threads or a random source.
//!
//! ```text
//! submit ─► queue ── pacer, window, credit ─► in flight ── f+1 matching replies ─► Complete
//!                                             │ timer, request lost: sign the same operations again
//!                                             │ timer, otherwise: send the same bytes to replicas that refused
//!                                             └ deadline ─► Complete, outcome unknown
//! ```
//!
//! Every accepted submission appears in exactly one [`Completion`]. Signing again is safe because
//! writes are deduplicated by id, and a read that a second execution has reordered is not reported.

mod credit;
mod epoch;
mod grants;
mod in_flight;
mod interface;
mod leaders;
mod pacer;
mod queue;
mod read_order;
mod reply_quorum;
mod resending;
mod retry_timer;
mod routing;
mod sending;
mod submission;
mod sync_times;
#[cfg(test)]
mod tests;
mod window;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::credit::Allowance;
use heronfield_protocol::outcome::peek_step_count;
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{
    BankId, BankMessage, Digest, Now, PublicKey, RefusalReason, ReplicaIndex, ReplicaMask, Reply,
    Request, RequestHeader, SessionId, SigningKey, Timestamp, View,
};
use parking_lot::Mutex;

use self::credit::CreditTracker;
use self::in_flight::{Attempt, InFlightBatch, PROBE_DELAY};
pub use self::interface::{Action, ClusterParameters, Completion, Input, Limits};
use self::leaders::LeaderTracker;
use self::pacer::Pacer;
pub(crate) use self::queue::BatchQueue;
use self::queue::MAX_OPEN_BYTES;
use self::read_order::ConfirmedSequence;
pub use self::read_order::discard_reordered_reads;
use self::retry_timer::{MAX_PAUSE, MAX_RETRY_INTERVAL, RetryTimer};
pub(crate) use self::routing::Path;
use self::routing::{Receiver, Router};
pub use self::submission::Batchable;
use self::sync_times::SyncTimes;
use self::window::Window;
pub use self::window::can_queue_request;
use self::witnesses::Witnesses;
use crate::{ClientError, NotSent, OutcomeUnknown};

/// The time from signing a request to its `expires_at`, unless the genesis file allows less.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(30);
/// How long a request stays valid, by the signer's clock, after the end of its attempt. A look-up is final
/// [`REQUEST_LIFETIME`] after that end, so the signer's clock may be 10 s ahead of the ledger's and the reader's.
pub const MAX_VALIDITY_AFTER_ATTEMPT: Duration = Duration::from_secs(20);

/// One client of one bank. `Token` identifies a submission to its caller.
pub struct Session<Token> {
    cluster: ClusterParameters,
    bank_id: BankId,
    session_id: SessionId,
    key: SigningKey,
    public_key: PublicKey,
    /// By replica index.
    session_keys: Vec<SessionKey>,
    /// No batch is closed before this time.
    signer_ready_at: Duration,
    timeout: Duration,
    /// The backward steps of calendar time that the ledger last reported. Each nonce states it.
    step_count: u32,
    /// The number of signed requests, which makes each nonce new.
    request_count: u64,
    leaders: LeaderTracker,
    router: Router,
    /// Shared with callers on other threads. It is never locked while a request is signed.
    queue: Arc<Mutex<BatchQueue<Token>>>,
    pacer: Pacer,
    /// In order of first signing.
    in_flight: Vec<InFlightBatch<Token>>,
    window: Window,
    credit: CreditTracker,
    sync_times: SyncTimes,
    retry_timer: RetryTimer,
    /// Since when requests have been sent and none has been answered.
    unanswered_since: Option<Duration>,
    /// Since when the next batch has been due without credit.
    lacks_credit_since: Option<Duration>,
    /// When a reported view last moved the direct requests to another replica.
    leader_moved_at: Option<Duration>,
    /// When the newest answered request was signed.
    answered_until: Duration,
    confirmed_sequence: ConfirmedSequence,
    /// The monotonic time of the last input.
    last_input_at: Duration,
}

impl<Token> Session<Token> {
    /// Creates a session with no connection. `session_id` must be new for `bank_id`.
    pub fn new(
        cluster: ClusterParameters,
        bank_id: BankId,
        session_id: SessionId,
        key: SigningKey,
        limits: Limits,
    ) -> Self {
        let (committee, limits) = (&cluster.committee, limits.clamp_timeout());
        let derive_key = |replica| {
            SessionKey::derive_from_bank_key(&key, committee.get_cluster_id(), session_id, replica)
        };
        // Fibonacci hashing, so that even consecutive ids spread evenly.
        let jitter = (f64::from((session_id.0 as u32) ^ bank_id.0) * 0.618_033_988_749_895).fract();
        Self {
            session_keys: committee.list_replicas().map(derive_key).collect(),
            leaders: LeaderTracker::new(committee.clone()),
            credit: CreditTracker::new(committee.get_replica_count(), jitter),
            cluster,
            bank_id,
            session_id,
            public_key: key.get_public_key(),
            key,
            signer_ready_at: Duration::ZERO,
            timeout: limits.timeout,
            step_count: 0,
            request_count: 0,
            router: Router::new(session_id.0.wrapping_mul(bank_id.0.max(1).into()), jitter),
            queue: Arc::new(Mutex::new(BatchQueue::new(limits))),
            pacer: Pacer::default(),
            sync_times: SyncTimes::default(),
            in_flight: Vec::new(),
            window: Window::new(limits.timeout),
            retry_timer: RetryTimer::new(limits.timeout, jitter),
            unanswered_since: None,
            lacks_credit_since: None,
            leader_moved_at: None,
            answered_until: Duration::ZERO,
            confirmed_sequence: ConfirmedSequence::default(),
            last_input_at: Duration::ZERO,
        }
    }

    /// Queues `operations`, which stay together and in order in one request, or returns `token`
    /// with the reason why not. `now` is monotonic time. A later [`Input::Tick`] sends them.
    pub fn submit_operations<'a>(
        &mut self,
        operations: &[impl Batchable<'a>],
        token: Token,
        now: Duration,
    ) -> Result<(), (Token, NotSent)> {
        let can_share_request = Batchable::can_share_request(operations);
        self.queue
            .lock()
            .push_submission(operations, can_share_request, None, token, now)
            .map(drop)
    }

    /// Returns the queue, for callers on other threads. A new batch calls for an [`Input::Tick`].
    pub(crate) fn share_queue(&self) -> Arc<Mutex<BatchQueue<Token>>> {
        self.queue.clone()
    }

    /// Applies `input`, performs all work that is due at `now`, and appends to `actions`.
    pub fn handle_input(&mut self, input: Input, now: Now, actions: &mut Vec<Action<Token>>) {
        self.last_input_at = now.monotonic;
        match input {
            Input::Connected(replica) => self.record_connection(replica, now.monotonic, actions),
            Input::Disconnected(replica) => {
                self.record_disconnection(replica, now.monotonic, actions)
            }
            Input::Message(replica, BankMessage::LeaderChange(view)) => {
                self.record_view(replica, view, now.monotonic, actions)
            }
            Input::Message(replica, BankMessage::Redirect) => {
                self.router
                    .record_redirect(replica, &self.leaders, now.monotonic)
            }
            Input::Message(replica, BankMessage::Forwarded(digest)) => {
                let mut attempts = self.in_flight.iter_mut().map(|batch| &mut batch.attempt);
                if let Some(attempt) =
                    attempts.find(|attempt| attempt.request.get_digest() == digest)
                {
                    attempt.forwarders.insert_replica(replica);
                }
            }
            Input::Message(replica, BankMessage::Reply(reply)) => {
                let action_count = actions.len();
                self.record_view(replica, reply.view, now.monotonic, actions);
                self.count_reply(replica, reply, now.monotonic, actions);
                // Most replies complete nothing. What is due has its deadline, and so gets a tick.
                if actions.len() == action_count {
                    return;
                }
            }
            Input::Message(
                replica,
                BankMessage::Refusal {
                    request_digest,
                    reason,
                },
            ) => self.record_refusal(replica, request_digest, reason, now.monotonic),
            Input::Message(replica, BankMessage::Grant(grant)) => {
                self.credit.record_grant(replica, grant, now.monotonic)
            }
            Input::Message(replica, BankMessage::Allowance(allowance)) => {
                self.credit.record_response(replica);
                self.record_allowance(replica, allowance)
            }
            Input::Message(replica, BankMessage::SlowSyncs { sync_time_ms }) => {
                let sync_time = Duration::from_millis(sync_time_ms.into());
                self.sync_times
                    .record_announcement(replica, sync_time, now.monotonic)
            }
            // The driver verifies the proof, and calls `enter_epoch`.
            Input::Message(_, BankMessage::EpochProof(_)) | Input::Tick => {}
            Input::Abandon => {
                for batch in &mut self.in_flight {
                    batch.deadline = now.monotonic;
                }
                while let Some(batch) = self.queue.lock().pop_oldest_if(|_| true) {
                    push_failure(
                        batch.submissions,
                        NotSent::Timeout(self.timeout).into(),
                        actions,
                    );
                }
            }
        }
        self.expire_batches(now.monotonic, actions);
        self.retry_batches(now, actions);
        self.send_batches(now, actions);
    }

    /// Gives up all requests in flight if they are stuck in the bank's own link, and returns the replicas whose
    /// connections the driver must then abort. Call it before each [`Self::handle_input`].
    ///
    /// A link that suddenly slows down holds a whole window, which may take minutes. Each of those requests
    /// would arrive after its timeout, and so would each new one behind them. `count_undelivered_bytes`
    /// includes the socket of a replica's connection, and is called only when a batch times out.
    pub fn discard_backlog(
        &mut self,
        count_undelivered_bytes: impl Fn(ReplicaIndex) -> usize,
        now: Duration,
    ) -> ReplicaMask {
        let has_timed_out = |batch: &InFlightBatch<Token>| {
            batch.deadline <= now && now - batch.get_first_signing_time() >= self.timeout / 2
        };
        if !self.in_flight.iter().any(has_timed_out) {
            return ReplicaMask::default();
        }
        let in_flight_bytes: usize = self
            .in_flight
            .iter()
            .map(InFlightBatch::get_request_bytes)
            .sum();
        let min_bytes = MAX_OPEN_BYTES.max(in_flight_bytes / 2);
        let replicas: ReplicaMask = self
            .leaders
            .get_connected()
            .list_replicas()
            .filter(|&replica| count_undelivered_bytes(replica) >= min_bytes)
            .collect();
        // Faulty replicas may simply not read.
        if replicas.count_replicas() < self.get_weak_quorum_size() {
            return ReplicaMask::default();
        }
        self.in_flight
            .iter_mut()
            .for_each(|batch| batch.deadline = now);
        replicas
    }

    /// Returns the monotonic time of the next [`Input::Tick`], which may be in the past.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let timers = self
            .in_flight
            .iter()
            .map(|batch| batch.deadline.min(batch.retry_at));
        let release = self.credit.find_release(&self.leaders);
        let timers = timers.chain(release.map(|release| release.due_at));
        timers.chain(self.get_queue_deadline()).min()
    }

    fn get_queue_deadline(&self) -> Option<Duration> {
        let queue = self.queue.lock();
        let expires_at = queue.get_oldest()?.opened_at + self.timeout;
        let next = self.find_next_batch(&queue);
        let next =
            next.filter(|next| !(next.needs_grant() && self.credit.has_demand_for(next.min_bytes)));
        Some(next.map_or(expires_at, |next| next.due_at.min(expires_at)))
    }

    /// Completes every pending submission with an error.
    pub fn abort_submissions(&mut self) -> Vec<Completion<Token>> {
        self.window = Window::new(self.timeout);
        let sent = self
            .in_flight
            .drain(..)
            .map(|batch| (batch.submissions, OutcomeUnknown::Closed.into()));
        let queued = std::iter::from_fn(|| self.queue.lock().pop_oldest_if(|_| true))
            .map(|batch| (batch.submissions, NotSent::Closed.into()));
        sent.chain(queued)
            .map(|(submissions, error)| Completion::from_error(submissions, error))
            .collect()
    }

    /// Returns what a connection of this session proves to `replica`.
    pub fn get_credential(&self, replica: ReplicaIndex) -> SessionCredential {
        SessionCredential {
            bank_id: self.bank_id,
            session_id: self.session_id,
            public_key: self.public_key,
            session_key: self.session_keys[usize::from(replica)],
        }
    }

    /// Returns the lowest recent latency of a request, or zero before the first reply.
    pub(crate) fn get_base_latency(&self) -> Duration {
        self.pacer.get_base_latency()
    }

    /// See [`crate::Client::get_link_bytes`].
    pub(crate) fn get_link_bytes(&self) -> usize {
        self.credit.get_link_bytes().min(MAX_REQUEST_BYTES)
    }

    /// Returns how many requests have been signed, including those signed again.
    pub fn get_request_count(&self) -> u64 {
        self.request_count
    }

    fn get_weak_quorum_size(&self) -> usize {
        self.cluster.committee.get_weak_quorum_size()
    }

    fn record_connection(
        &mut self,
        replica: ReplicaIndex,
        now: Duration,
        actions: &mut Vec<Action<Token>>,
    ) {
        self.leaders.record_connection(replica, now);
        self.record_allowance(replica, Allowance::default());
        actions.push(Action::Demand(
            replica,
            self.credit.record_connection(replica, now),
        ));
        if replica == self.leaders.get_confirmed_leader() {
            // It may have lost its view while this session was idle.
            self.router.forget_route();
        }
        let weak_quorum_size = self.get_weak_quorum_size();
        for batch in &mut self.in_flight {
            batch.record_finished_replica(replica, false, weak_quorum_size, now);
        }
        self.send_copies(actions);
    }

    fn record_disconnection(
        &mut self,
        replica: ReplicaIndex,
        now: Duration,
        actions: &mut Vec<Action<Token>>,
    ) {
        self.leaders.record_disconnection(replica, now);
        self.record_allowance(replica, Allowance::default());
        self.router.replace_replier(replica, &self.leaders);
        let connected_count = self.leaders.get_connected().count_replicas();
        for batch in &mut self.in_flight {
            batch.was_cut_off |= connected_count < self.cluster.committee.get_quorum_size();
            batch.record_disconnection(replica, &self.leaders, now);
        }
        self.send_copies(actions);
    }

    fn record_view(
        &mut self,
        replica: ReplicaIndex,
        view: View,
        now: Duration,
        actions: &mut Vec<Action<Token>>,
    ) {
        let previous_leader = self.leaders.get_confirmed_leader();
        let previous_receiver = self.leaders.get_leader();
        if self.leaders.record_view(replica, view, now) {
            if self.leaders.get_leader() != previous_receiver {
                self.leader_moved_at = Some(now);
            }
            if self.leaders.get_confirmed_leader() != previous_leader {
                self.router.replace_replier(previous_leader, &self.leaders);
                self.router.record_leader_change();
            }
            self.send_copies(actions);
        }
    }

    fn record_refusal(
        &mut self,
        replica: ReplicaIndex,
        request_digest: Digest,
        reason: RefusalReason,
        now: Duration,
    ) {
        let weak_quorum_size = self.get_weak_quorum_size();
        let Some(batch) = self
            .in_flight
            .iter_mut()
            .find(|batch| batch.attempt.request.get_digest() == request_digest)
        else {
            return;
        };
        batch.last_refusal = Some(reason);
        let refusal_count = batch.attempt.record_refusal(replica, reason);
        if reason == RefusalReason::Busy {
            if refusal_count >= weak_quorum_size {
                self.window.record_busy_refusal();
            }
        } else if batch.attempt.is_relayer(replica, &self.leaders) {
            batch.retry_at = now;
        }
    }

    fn count_reply(
        &mut self,
        replica: ReplicaIndex,
        reply: Reply,
        now: Duration,
        actions: &mut Vec<Action<Token>>,
    ) {
        let find_attempt = |(index, batch): (usize, &InFlightBatch<Token>)| {
            Some((index, batch.find_attempt(reply.request_digest)?))
        };
        let Some((index, (signed_at, path))) =
            self.in_flight.iter().enumerate().find_map(find_attempt)
        else {
            return;
        };
        let weak_quorum_size = self.get_weak_quorum_size();
        let batch = &mut self.in_flight[index];
        let is_newest_attempt = reply.request_digest == batch.attempt.request.get_digest();
        if is_newest_attempt {
            batch.record_finished_replica(replica, true, weak_quorum_size, now);
            batch.attempt.first_reply_at.get_or_insert(now);
        }
        let answer = (reply.view.get_reset_number(), reply.payload);
        let witnesses = batch.witnesses.as_mut();
        let witness_count =
            witnesses.map_or(0, |witnesses| witnesses.record_reply(replica, &answer));
        if batch.quorum.add_reply(replica, &answer) < weak_quorum_size {
            return;
        }
        if let Some(step_count) = peek_step_count(&answer.1) {
            if is_newest_attempt {
                self.step_count = step_count;
                batch.record_clock_step(now);
            }
            return;
        }
        let is_quorum_expected =
            |witnesses: &Witnesses| witnesses.is_quorum_expected(&self.cluster.committee);
        if witness_count < weak_quorum_size
            && batch.witnesses.as_ref().is_some_and(is_quorum_expected)
        {
            return;
        }
        let batch = self.in_flight.remove(index);
        batch.log_phases(reply.request_digest, replica, self.timeout, now);
        // Only the oldest request is copied while it may be on time, so the next one need not wait for its timer.
        if let Some(oldest) = self
            .in_flight
            .first_mut()
            .filter(|oldest| index == 0 && oldest.attempt.is_relayed)
            && now >= oldest.attempt.signed_at + MAX_RETRY_INTERVAL
        {
            oldest.retry_at = oldest.retry_at.min(now + MAX_PAUSE);
        }
        let latency = now - signed_at;
        let is_broadcast = path.receiver == Receiver::All;
        // The wait for a new leader is no queue, and neither batches nor broadcasts would shorten it.
        let has_same_leader = !self.leaders.has_changed_since(signed_at);
        if !path.route.is_direct() {
            let repliers = batch.quorum.find_senders(&answer);
            self.router.record_broadcast(repliers, &self.leaders, now);
        } else if has_same_leader && latency < PROBE_DELAY {
            // A longer latency is that of an outage, which says nothing about the route.
            // A reply is not late before the usual latency, however near or faulty the first replier is.
            // Faulty replicas can also slow the commit a little, which must not extend their allowance.
            let first_reply_at = batch.attempt.first_reply_at.unwrap_or(now);
            let first_reply_at = first_reply_at.saturating_sub(retry_timer::MAX_PAUSE / 2);
            let due_at = first_reply_at.max(signed_at + self.pacer.get_base_latency());
            self.router
                .record_reply_delay(now.saturating_sub(due_at), &self.leaders, now);
        }
        self.answered_until = self.answered_until.max(signed_at);
        self.unanswered_since = (!self.in_flight.is_empty()).then_some(now);
        if has_same_leader {
            self.pacer
                .record_latency(path.normalize_latency(latency), now);
            let was_slow = match is_broadcast {
                true => latency > 2 * self.pacer.get_base_latency() + MAX_PAUSE,
                false => {
                    !batch.attempt.is_relayed && self.retry_timer.is_slower_than_broadcast(latency)
                }
            };
            self.router
                .record_latency(path.receiver, was_slow, signed_at, &self.leaders, now);
            // Another follower relays as well as this one, so one notice suffices after a retry.
            let min_notice_count = match path.receiver {
                Receiver::Follower(_) if !batch.attempt.is_relayed => 1,
                _ => weak_quorum_size,
            };
            let was_forwarded = batch.attempt.forwarders.count_replicas() >= min_notice_count;
            self.router.record_forwarding(
                path.receiver,
                was_forwarded,
                batch.attempt.queued_at,
                &self.leaders,
                now,
            );
        }
        self.retry_timer.record_latency(latency, is_broadcast);
        // Only the age of a batch shows an outage: its last request may have been signed afterwards.
        let age = now - batch.get_first_signing_time();
        if self.router.has_late_replies_since(now - age) {
            self.pacer.discard_queueing_delay();
        }
        self.credit.acknowledge_requests(batch.credit_offset, now);
        self.window.record_answer(
            batch.get_request_bytes(),
            batch.was_queued,
            age,
            self.estimate_commit_time(),
            now,
        );
        actions.push(Action::Complete(Completion {
            order_check: batch.order_check,
            confirmed_sequence: self.confirmed_sequence.clone(),
            submissions: batch.submissions,
            reset_number: answer.0,
            result: Ok(answer.1),
        }));
    }

    fn expire_batches(&mut self, now: Duration, actions: &mut Vec<Action<Token>>) {
        let timeout = self.timeout;
        let expired = self.in_flight.extract_if(.., |batch| batch.deadline <= now);
        for batch in Vec::from_iter(expired) {
            self.retry_timer.record_latency(
                now - batch.get_first_signing_time(),
                batch.attempt.path.receiver == Receiver::All,
            );
            self.window.record_timeout(batch.get_request_bytes());
            self.credit.record_timeout();
            let cause = OutcomeUnknown::Timeout {
                timeout,
                connected_count: self.leaders.get_connected().count_replicas(),
                last_refusal: batch.last_refusal,
            };
            push_failure(batch.submissions, cause.into(), actions);
        }
        while let Some(batch) = self
            .queue
            .lock()
            .pop_oldest_if(|batch| batch.opened_at + timeout <= now)
        {
            push_failure(batch.submissions, NotSent::Timeout(timeout).into(), actions);
        }
    }

    fn retry_batches(&mut self, now: Now, actions: &mut Vec<Action<Token>>) {
        for index in 0..self.in_flight.len() {
            if self.in_flight[index].retry_at <= now.monotonic {
                self.retry_batch(index, now, actions);
            }
        }
    }

    fn retry_batch(&mut self, index: usize, now: Now, actions: &mut Vec<Action<Token>>) {
        let (weak_quorum_size, silence) = (self.get_weak_quorum_size(), self.get_silence());
        let retry_timeout = self.retry_timer.get_timeout();
        let batch = &mut self.in_flight[index];
        batch.retry_at = now.monotonic + MAX_RETRY_INTERVAL;
        if batch.attempt.is_on_time(self.answered_until, now.monotonic) {
            // The latency is high. The oldest request suffices to expose a leader that drops them, and
            // copies of the others would keep a full link of the bank full.
            if index > 0 && !self.router.is_path_broken() {
                return;
            }
        } else if batch.attempt.is_merely_late() {
            // While nothing is answered, the cause is probably a stall, which copies would only lengthen. So the
            // budget is one request, and the others follow once answers arrive.
            if silence < retry_timeout / 2 {
                self.router.forget_route();
            } else if index > 0 && !self.router.is_path_broken() {
                batch.retry_at = now.monotonic + retry_timeout / 4;
                return;
            }
        } else if batch.attempt.is_relayed {
            self.router.forget_route();
        }
        let needs_new_request = batch.is_lost(weak_quorum_size, self.answered_until, now)
            || index == 0 && batch.needs_probe(silence, retry_timeout, now.monotonic);
        if !needs_new_request {
            batch.attempt.record_retry(weak_quorum_size, now.monotonic);
            self.send_batch_copies(index, actions);
        } else if batch.is_past_max_expiry(weak_quorum_size, now) {
            batch.deadline = now.monotonic;
        } else {
            if batch.attempt.get_route().is_direct() && !batch.quorum.is_empty() {
                self.router.record_withheld_replies(now.monotonic);
            }
            self.replace_request(index, now, actions);
        }
    }

    /// Returns for how long requests have been sent and none has been answered.
    fn get_silence(&self) -> Duration {
        self.unanswered_since
            .map_or(Duration::ZERO, |since| self.last_input_at - since)
    }

    fn send_request(
        &mut self,
        payload: &[u8],
        operation_count: usize,
        max_expires_at: Timestamp,
        path: Path,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) -> Attempt {
        let request = self.sign_request(payload, operation_count, Some(max_expires_at), path, now);
        let mut attempt =
            Attempt::new(request, path, self.retry_timer.get_timeout(), now.monotonic);
        attempt.send_copies(&self.leaders, actions);
        attempt
    }

    /// Signs `payload`, which must fit in a request, under the next nonce.
    pub(crate) fn sign_request(
        &mut self,
        payload: &[u8],
        operation_count: usize,
        max_expires_at: Option<Timestamp>,
        path: Path,
        now: Now,
    ) -> Request {
        let lifetime = REQUEST_LIFETIME.min(self.cluster.max_request_lifetime / 2);
        let expires_at = now.wall.saturating_add(lifetime);
        let header = RequestHeader {
            bank_id: self.bank_id,
            public_key: self.public_key,
            session_id: self.session_id,
            route: path.route,
            nonce: RequestHeader::build_nonce(
                self.step_count,
                path.get_delivery(&self.leaders),
                self.request_count,
            ),
            expires_at: max_expires_at.map_or(expires_at, |time| time.min(expires_at)),
            operation_count: operation_count as u16,
        };
        self.request_count += 1;
        Request::sign_and_authenticate(
            header,
            payload,
            self.cluster.committee.get_cluster_id(),
            &self.key,
            &self.session_keys,
        )
        .expect("the payload is within the request limits")
    }
}

/// Returns the latest `expires_at` for a request of a batch with `max_expires_at` that times out at `deadline`.
fn limit_expiry(max_expires_at: Option<Timestamp>, deadline: Duration, now: Now) -> Timestamp {
    let remaining_time = deadline.saturating_sub(now.monotonic);
    let limit =
        (now.wall).saturating_add(remaining_time.saturating_add(MAX_VALIDITY_AFTER_ATTEMPT));
    max_expires_at.map_or(limit, |time| time.min(limit))
}

fn push_failure<Token>(
    submissions: Vec<(Token, usize)>,
    error: ClientError,
    actions: &mut Vec<Action<Token>>,
) {
    actions.push(Action::Complete(Completion::from_error(submissions, error)));
}
