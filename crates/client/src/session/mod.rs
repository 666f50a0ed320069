//! The SDK's protocol logic, without sockets, clocks, threads or a random source.
//!
//! ```text
//! submit ─► queue ── pacer, window ─► in flight ── f+1 matching replies ─► Complete
//!                                       │ refusal, reconnect: send the same bytes again
//!                                       │ no progress: sign the same operations again
//!                                       └ deadline ─► Complete, outcome unknown
//! ```
//!
//! Every accepted submission appears in exactly one [`Completion`]. A request is broadcast or
//! direct; a direct one that fails in any way is signed again and broadcast. Signing again is safe because writes are deduplicated by id and reads have no effect.

mod in_flight;
mod interface;
mod pacer;
mod queue;
mod reply_quorum;
mod routing;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfield_protocol::authenticator::{SessionCredential, SessionKey};
use heronfield_protocol::{
    BankId, BankMessage, Compact, Now, PublicKey, RefusalReason, ReplicaIndex, Reply, Request,
    RequestHeader, Route, SessionId, SigningKey, Timestamp,
};
use parking_lot::Mutex;

use self::in_flight::{InFlightBatch, RetryTimeouts};
pub use self::interface::{Action, ClusterParameters, Completion, Input, Limits};
use self::pacer::Pacer;
use self::queue::Batch;
pub(crate) use self::queue::BatchQueue;
use self::routing::Router;
use self::window::Window;
pub use self::window::can_queue_request;
use crate::{ClientError, NotSent, OutcomeUnknown};

const MAX_IN_FLIGHT_BATCHES: usize = 128;
/// The time without progress after which a batch is signed again, while latency is low.
const MIN_RETRY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(8);
/// The time from signing a request to its `expires_at`, unless the genesis file allows less.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(30);

/// One client of one bank. `Token` identifies a submission to its caller.
pub struct Session<Token> {
    cluster: ClusterParameters,
    bank_id: BankId,
    session_id: SessionId,
    key: SigningKey,
    public_key: PublicKey,
    /// By replica index.
    session_keys: Vec<SessionKey>,
    timeout: Duration,
    /// The nonce of the next request.
    request_count: u64,
    router: Router,
    /// Shared with callers on other threads. It is never locked while a request is signed.
    queue: Arc<Mutex<BatchQueue<Token>>>,
    pacer: Pacer,
    /// In order of first signing.
    in_flight: Vec<InFlightBatch<Token>>,
    window: Window,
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
        let replicas = (0..).map(ReplicaIndex).take(cluster.replica_count);
        Self {
            session_keys: replicas
                .map(|replica| {
                    SessionKey::derive_from_bank_key(&key, cluster.cluster_id, session_id, replica)
                })
                .collect(),
            cluster,
            bank_id,
            session_id,
            public_key: key.get_public_key(),
            key,
            timeout: limits.timeout,
            request_count: 0,
            router: Router::new(cluster.replica_count, session_id),
            queue: Arc::new(Mutex::new(BatchQueue::new(limits.max_queued_bytes))),
            pacer: Pacer::default(),
            in_flight: Vec::new(),
            window: Window::default(),
        }
    }

    /// Queues `operations`, which stay together and in order in one request, or returns `token`
    /// with the reason why not. `now` is monotonic time. A later [`Input::Tick`] sends them.
    pub fn submit_operations<'a>(
        &mut self,
        operations: &[impl Compact<'a>],
        token: Token,
        now: Duration,
    ) -> Result<(), (Token, NotSent)> {
        self.queue
            .lock()
            .push_submission(operations, None, token, now)
            .map(drop)
    }

    /// Returns the queue, for callers on other threads. A new batch calls for an [`Input::Tick`].
    pub(crate) fn share_queue(&self) -> Arc<Mutex<BatchQueue<Token>>> {
        self.queue.clone()
    }

    /// Applies `input`, performs all work that is due at `now`, and appends to `actions`.
    pub fn handle_input(&mut self, input: Input, now: Now, actions: &mut Vec<Action<Token>>) {
        match input {
            Input::Connected(replica) => {
                self.record_connection_change(replica, true, now.monotonic);
                let broadcasts = self.in_flight.iter().filter(|batch| batch.leader.is_none());
                actions
                    .extend(broadcasts.map(|batch| Action::Send(replica, batch.request.clone())));
            }
            Input::Disconnected(replica) => {
                self.record_connection_change(replica, false, now.monotonic)
            }
            Input::Message(replica, BankMessage::Reply(reply)) => {
                self.count_reply(replica, reply, now.monotonic, actions)
            }
            Input::Message(
                replica,
                BankMessage::Refusal {
                    request_digest,
                    reason,
                },
            ) => {
                if let Some(batch) = self
                    .in_flight
                    .iter_mut()
                    .find(|batch| batch.request.get_digest() == request_digest)
                {
                    batch.record_refusal(replica, reason, now.monotonic);
                    if reason == RefusalReason::Busy {
                        if batch.is_refusal_credible(self.cluster.replica_count / 3) {
                            self.window.record_busy_refusal();
                        }
                    } else if batch.leader == Some(replica) {
                        self.router.forget_route();
                    }
                }
            }
            Input::Tick => {}
        }
        self.expire_batches(now.monotonic, actions);
        self.retry_batches(now, actions);
        self.send_batches(now, actions);
    }

    /// Returns the monotonic time of the next [`Input::Tick`], which may be in the past.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let retry_timeout = self.get_retry_timeout();
        let timers = self.in_flight.iter().map(|batch| {
            batch
                .deadline
                .min(batch.get_resend_time())
                .min(batch.get_retry_time(retry_timeout))
        });
        timers.chain(self.get_queue_deadline()).min()
    }

    fn get_queue_deadline(&self) -> Option<Duration> {
        let queue = self.queue.lock();
        let expires_at = queue.get_oldest()?.opened_at + self.timeout;
        Some(
            self.get_send_time(&queue)
                .map_or(expires_at, |send_time| send_time.min(expires_at)),
        )
    }

    /// Completes every pending submission with an error.
    pub fn abort_submissions(&mut self) -> Vec<Completion<Token>> {
        self.window = Window::default();
        let sent = self
            .in_flight
            .drain(..)
            .map(|batch| (batch.submissions, OutcomeUnknown::Closed.into()));
        let queued = std::iter::from_fn(|| self.queue.lock().pop_oldest_if(|_| true))
            .map(|batch| (batch.submissions, NotSent::Closed.into()));
        sent.chain(queued)
            .map(|(submissions, error)| Completion {
                submissions,
                result: Err(error),
            })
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

    /// Returns how many requests have been signed, including those signed again.
    pub fn get_request_count(&self) -> u64 {
        self.request_count
    }

    fn record_connection_change(
        &mut self,
        replica: ReplicaIndex,
        is_connected: bool,
        now: Duration,
    ) {
        self.router.set_connected(replica, is_connected);
        for batch in &mut self.in_flight {
            batch.record_connection_change(replica, &self.router, now);
        }
    }

    fn count_reply(
        &mut self,
        replica: ReplicaIndex,
        reply: Reply,
        now: Duration,
        actions: &mut Vec<Action<Token>>,
    ) {
        self.router.record_view(replica, reply.view);
        let find_attempt = |(index, batch): (usize, &InFlightBatch<Token>)| {
            Some((index, batch.find_attempt(reply.request_digest)?))
        };
        let Some((index, signed_at)) = self.in_flight.iter().enumerate().find_map(find_attempt)
        else {
            return;
        };
        let fault_limit = self.cluster.replica_count / 3;
        self.in_flight[index].first_reply_at.get_or_insert(now);
        if self.in_flight[index]
            .quorum
            .add_reply(replica, &reply.payload)
            <= fault_limit
        {
            return;
        }
        let batch = self.in_flight.remove(index);
        let latency = now - signed_at;
        let has_fallback_won = signed_at > batch.first_signed_at;
        if batch.leader.is_none() && reply.request_digest == batch.request.get_digest() {
            self.router.record_broadcast(
                batch.quorum.list_senders(&reply.payload),
                self.session_id.0.wrapping_add(self.request_count),
                latency,
            );
        }
        // A bank's requests are ordered first in, first out, so later ones are queued and not lost.
        self.in_flight[index..]
            .iter_mut()
            .for_each(|later| later.record_earlier_completion(has_fallback_won, now));
        let queueing_delay = self.pacer.record_latency(latency, now);
        self.window
            .record_completion(batch.window_bytes, queueing_delay);
        push_completion(batch.submissions, Ok(reply.payload), actions);
    }

    fn expire_batches(&mut self, now: Duration, actions: &mut Vec<Action<Token>>) {
        let timeout = self.timeout;
        for batch in self.in_flight.extract_if(.., |batch| batch.deadline <= now) {
            self.window
                .record_completion(batch.window_bytes, now - batch.first_signed_at);
            let cause = OutcomeUnknown::Timeout {
                timeout,
                connected_count: self.router.list_connected().count(),
                last_refusal: batch.last_refusal,
            };
            push_completion(batch.submissions, Err(cause.into()), actions);
        }
        while let Some(batch) = self
            .queue
            .lock()
            .pop_oldest_if(|batch| batch.opened_at + timeout <= now)
        {
            push_completion(
                batch.submissions,
                Err(NotSent::Timeout(timeout).into()),
                actions,
            );
        }
    }

    /// Returns the age beyond which a batch is not sent, because it could expire before its reply.
    /// Under a backlog every batch is that old, so no reply would ever open the window again.
    fn get_queue_timeout(&self) -> Duration {
        self.timeout - self.get_retry_timeout().broadcast.min(self.timeout / 2)
    }

    fn get_retry_timeout(&self) -> RetryTimeouts {
        RetryTimeouts {
            direct: self.router.get_direct_timeout(),
            broadcast: (2 * self.pacer.get_smoothed_latency())
                .clamp(MIN_RETRY_TIMEOUT, MAX_RETRY_TIMEOUT),
        }
    }

    fn retry_batches(&mut self, now: Now, actions: &mut Vec<Action<Token>>) {
        let retry_timeout = self.get_retry_timeout();
        for index in 0..self.in_flight.len() {
            let batch = &mut self.in_flight[index];
            if batch.get_retry_time(retry_timeout) <= now.monotonic {
                if batch.max_expires_at.is_some_and(|time| time < now.wall) {
                    // No new request could execute, so the batch times out now.
                    batch.deadline = now.monotonic;
                    continue;
                }
                if let Some(sent_at) = batch.get_direct_timeout_start() {
                    self.router.record_timeout(sent_at, now.monotonic);
                    // The later requests may only be queued. The reply to this one will tell.
                    self.in_flight[index + 1..]
                        .iter_mut()
                        .for_each(InFlightBatch::postpone_fallback);
                }
                let batch = &self.in_flight[index];
                let previous = batch.request.clone();
                let request = self.send_request(
                    previous.get_payload(),
                    previous.get_operation_count(),
                    batch.max_expires_at,
                    None,
                    now,
                    actions,
                );
                self.in_flight[index].replace_request(request, now.monotonic);
            } else if batch.get_resend_time() <= now.monotonic {
                let mut replicas = batch.take_refusing_replicas();
                replicas.retain(|&replica| self.router.is_connected(replica));
                actions.extend(
                    replicas
                        .into_iter()
                        .map(|replica| Action::Send(replica, batch.request.clone())),
                );
            }
        }
    }

    /// Returns when the oldest queued batch is due, or `None` if it must wait for the window.
    fn get_send_time(&self, queue: &BatchQueue<Token>) -> Option<Duration> {
        let batch = queue.get_oldest()?;
        let fits_in_window = self.in_flight.len() < MAX_IN_FLIGHT_BATCHES
            && self.window.has_room_for(batch.get_request_bytes());
        fits_in_window.then(|| {
            if queue.is_oldest_sealed() {
                batch.opened_at
            } else {
                self.pacer.get_next_send_time()
            }
        })
    }

    fn pop_due_batch(&self, now: Duration) -> Option<Batch<Token>> {
        let mut queue = self.queue.lock();
        let is_due = self
            .get_send_time(&queue)
            .is_some_and(|send_time| send_time <= now);
        queue.pop_oldest_if(|_| is_due)
    }

    fn send_batches(&mut self, now: Now, actions: &mut Vec<Action<Token>>) {
        while let Some(batch) = self.pop_due_batch(now.monotonic) {
            let queued_time = now.monotonic.saturating_sub(batch.opened_at);
            if queued_time > self.get_queue_timeout() {
                let error = NotSent::Timeout(queued_time).into();
                push_completion(batch.submissions, Err(error), actions);
                continue;
            }
            let direct_route = self
                .router
                .choose_direct_route(batch.payload.as_bytes().len(), now.monotonic);
            let request = self.send_request(
                batch.payload.as_bytes(),
                batch.operation_count,
                batch.max_expires_at,
                direct_route,
                now,
                actions,
            );
            let oldest_age = self
                .in_flight
                .first()
                .map(|oldest| now.monotonic - oldest.first_signed_at);
            self.pacer.record_send(
                batch.operation_count,
                oldest_age.unwrap_or_default(),
                now.monotonic,
            );
            self.window.record_send(request.as_bytes().len());
            let mut sent = InFlightBatch::new(
                request,
                direct_route.map(|(leader, _)| leader),
                batch.submissions,
                batch.opened_at + self.timeout,
                batch.max_expires_at,
                now.monotonic,
            );
            // One fall-back at a time lets a full link drain.
            if self.router.is_broadcast_slow()
                && self.in_flight.iter().any(InFlightBatch::is_signed_again)
            {
                sent.postpone_fallback();
            }
            self.in_flight.push(sent);
        }
    }

    /// Signs a new request and sends it to the leader of `direct_route`, or else to all replicas.
    fn send_request(
        &mut self,
        payload: &[u8],
        operation_count: usize,
        max_expires_at: Option<Timestamp>,
        direct_route: Option<(ReplicaIndex, Route)>,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) -> Request {
        let route = direct_route.map_or(Route::BROADCAST, |(_, route)| route);
        let request = self.sign_request(payload, operation_count, max_expires_at, route, now);
        let receivers = self
            .router
            .list_connected()
            .filter(|&replica| direct_route.is_none_or(|(leader, _)| replica == leader));
        actions.extend(receivers.map(|replica| Action::Send(replica, request.clone())));
        request
    }

    /// Signs `payload`, which must fit in a request, under the next nonce.
    pub(crate) fn sign_request(
        &mut self,
        payload: &[u8],
        operation_count: usize,
        max_expires_at: Option<Timestamp>,
        route: Route,
        now: Now,
    ) -> Request {
        let lifetime = REQUEST_LIFETIME.min(self.cluster.max_request_lifetime / 2);
        let expires_at = now.wall.saturating_add(lifetime);
        let header = RequestHeader {
            bank_id: self.bank_id,
            public_key: self.public_key,
            session_id: self.session_id,
            route,
            nonce: self.request_count,
            expires_at: max_expires_at.map_or(expires_at, |time| time.min(expires_at)),
            operation_count: operation_count as u16,
        };
        self.request_count += 1;
        Request::sign_and_authenticate(
            header,
            payload,
            self.cluster.cluster_id,
            &self.key,
            &self.session_keys,
        )
        .expect("the payload is within the request limits")
    }
}

fn push_completion<Token>(
    submissions: Vec<(Token, usize)>,
    result: Result<Bytes, ClientError>,
    actions: &mut Vec<Action<Token>>,
) {
    actions.push(Action::Complete(Completion {
        submissions,
        result,
    }));
}
