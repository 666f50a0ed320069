//! Drives the sessions of any number of banks on one event loop.
//!
//! A caller only appends to the session's queue, and wakes this thread only if that opens a new
//! batch, so a busy bank costs one wake-up per request, not per operation. Signing, sending and
//! callbacks happen here, outside the queue's lock.

mod epochs;
mod signing_queue;

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::RefusalReason;
use heronfield_protocol::{
    BankMessage, Compact, Digest, Now, Operation, ReplicaIndex, Signature, decode_value,
    encode_value,
};
use heronfield_transport::{CloseReason, ConnectionId, Connections, DialOptions, Handler, Peer};
use parking_lot::Mutex;
use tokio::sync::watch;

pub(crate) use self::signing_queue::SigningQueue;
use crate::CallResult;
use crate::epoch_follower::EpochFollower;
use crate::query::{QUERY_RESEND_DELAY, QueryCommand, QueryTable};
use crate::session::{Action, BatchQueue, Input, Session, can_queue_request};
use crate::targets::ReplicaTargets;

/// A thread with this many clients reads its sockets at intervals, which saves a fifth of its CPU time.
const MIN_CLIENTS_FOR_INPUT_INTERVAL: usize = 32;
/// That interval is the base latency of a request over this, so it adds about 0.5% to the latency.
const INPUT_INTERVAL_DIVISOR: u32 = 96;
/// A timer for a shorter interval would cost more than it saves.
const MIN_INPUT_INTERVAL: Duration = Duration::from_micros(200);
const MAX_INPUT_INTERVAL: Duration = Duration::from_millis(1);

/// Receives the results of one submission.
pub(crate) type Callback = Box<dyn FnOnce(&[CallResult]) + Send>;

/// The state that a client shares with its network thread.
pub(crate) struct SharedSession {
    pub queue: Arc<Mutex<BatchQueue<Callback>>>,
    pub request_count: AtomicU64,
    pub link_bytes: watch::Sender<usize>,
    /// The reset number in the replies to the batch whose callbacks are running.
    pub reset_number: AtomicU64,
    /// The highest reset number of any answer to a query that a caller has received.
    pub query_reset_number: AtomicU64,
    /// Why each replica is not connected.
    pub connection_errors: Mutex<Vec<Option<ConnectionError>>>,
    pub targets: ReplicaTargets,
}

impl SharedSession {
    /// Returns whether so many replicas do not know the client's key that the others cannot answer a call.
    pub fn is_key_unknown(&self) -> bool {
        let errors = self.connection_errors.lock();
        let refusals = errors.iter().flatten().filter(|error| error.is_key_unknown);
        3 * refusals.count() > 2 * errors.len()
    }
}

/// Why a replica is not connected.
#[derive(Clone)]
pub(crate) struct ConnectionError {
    pub description: Cow<'static, str>,
    is_key_unknown: bool,
}

impl ConnectionError {
    pub const NOT_CONNECTED: Self = Self {
        description: Cow::Borrowed("not connected yet"),
        is_key_unknown: false,
    };
}

/// What a client asks of its network thread. A client is named by its index within the pool.
pub(crate) enum Command {
    Open {
        client_index: u32,
        session: Box<Session<Callback>>,
        shared: Arc<SharedSession>,
        signing_queue: Box<SigningQueue>,
        queries: Box<QueryTable>,
    },
    /// The HSM has signed the request `digest`, or has failed to.
    Signed {
        client_index: u32,
        digest: Digest,
        signature: Option<Signature>,
    },
    Wake {
        client_index: u32,
    },
    Query {
        client_index: u32,
        command: QueryCommand,
    },
    Abandon {
        client_index: u32,
    },
    Close {
        client_index: u32,
    },
    /// The pool has verified a later committee.
    FollowCommittee,
}

struct ClientEntry {
    queries: QueryTable,
    session: Box<Session<Callback>>,
    shared: Arc<SharedSession>,
    signing_queue: Box<SigningQueue>,
    /// By replica index.
    connection_ids: Vec<ConnectionId>,
    /// This client's entry in `NetworkThread::timers`.
    deadline: Option<Duration>,
}

pub(crate) struct NetworkThread {
    /// The zero of monotonic time.
    origin: Instant,
    follower: Arc<EpochFollower>,
    clients: HashMap<u32, ClientEntry>,
    timers: BTreeSet<(Duration, u32)>,
    /// When and where to resend each refused query, earliest first.
    query_resends: VecDeque<(Duration, ConnectionId, Digest)>,
    /// When the age of the confirmation of the epoch is next checked.
    next_renewal_at: Duration,
    actions: Vec<Action<Callback>>,
    /// That of the client that last completed a request.
    base_latency: Duration,
}

fn build_tag(client_index: u32, replica_index: usize) -> u64 {
    u64::from(client_index) << 16 | replica_index as u64
}

fn split_tag(id: ConnectionId) -> (u32, ReplicaIndex) {
    (
        (id.get_tag() >> 16) as u32,
        ReplicaIndex(id.get_tag() as u16),
    )
}

impl NetworkThread {
    pub(crate) fn new(origin: Instant, follower: Arc<EpochFollower>) -> Self {
        Self {
            origin,
            follower,
            clients: HashMap::new(),
            timers: BTreeSet::new(),
            query_resends: VecDeque::new(),
            next_renewal_at: Duration::ZERO,
            actions: Vec::new(),
            base_latency: Duration::ZERO,
        }
    }

    fn apply_input(&mut self, connections: &mut Connections, client_index: u32, input: Input) {
        let Some(client) = self.clients.get_mut(&client_index) else {
            return;
        };
        let session = &mut client.session;
        let now = Now::read_clocks(self.origin);
        let get_id = |replica| client.connection_ids[usize::from(replica)];
        let count_bytes = |replica| {
            connections
                .count_undelivered_bytes(get_id(replica))
                .unwrap_or(0)
        };
        for replica in session
            .discard_backlog(count_bytes, now.monotonic)
            .list_replicas()
        {
            connections.abort_connection(get_id(replica));
        }
        session.set_signer_ready_time(client.signing_queue.get_ready_time());
        session.handle_input(input, now, &mut self.actions);
        let deadline = session.get_next_deadline();
        client
            .shared
            .request_count
            .store(session.get_request_count(), Ordering::Relaxed);
        let link_bytes = session.get_link_bytes();
        if *client.shared.link_bytes.borrow() != link_bytes {
            client.shared.link_bytes.send_replace(link_bytes);
        }
        if deadline != client.deadline {
            if let Some(previous) = std::mem::replace(&mut client.deadline, deadline) {
                self.timers.remove(&(previous, client_index));
            }
            self.timers
                .extend(deadline.map(|deadline| (deadline, client_index)));
        }
        let mut has_failure = false;
        for action in self.actions.drain(..) {
            match action {
                Action::Send(replica, request) => {
                    let id = client.connection_ids[usize::from(replica)];
                    if connections
                        .get_queued_size(id)
                        .is_some_and(can_queue_request)
                    {
                        client.signing_queue.send_batch(connections, id, &request);
                    }
                }
                Action::Demand(replica, demand) => {
                    let id = client.connection_ids[usize::from(replica)];
                    client
                        .signing_queue
                        .send_encoded(connections, id, encode_value(&demand));
                }
                Action::Complete(mut completion) => {
                    has_failure |= completion.result.is_err();
                    completion.result = completion
                        .result
                        .map_err(|error| client.signing_queue.explain_error(error));
                    self.base_latency = client.session.get_base_latency();
                    // A failed call has no replies, so its `reset_number` is 0.
                    if completion.result.is_ok() {
                        client
                            .shared
                            .reset_number
                            .store(completion.reset_number, Ordering::Relaxed);
                    }
                    completion.deliver_results(|callback, results| callback(results))
                }
            }
        }
        if has_failure {
            client
                .signing_queue
                .retain_batches(connections, |digest| client.session.is_in_flight(digest));
        }
    }

    fn apply_query_command(
        &mut self,
        connections: &mut Connections,
        client_index: u32,
        command: QueryCommand,
    ) {
        let Some(client) = self.clients.get_mut(&client_index) else {
            return;
        };
        let sign_query = |query| {
            client.session.sign_request(
                &Operation::Query(query).encode_to_vec(),
                1,
                None,
                crate::session::Path::BROADCAST,
                Now::read_clocks(self.origin),
            )
        };
        if let Some(request) = client.queries.apply_command(command, sign_query) {
            for &id in &client.connection_ids {
                client.signing_queue.send_query(connections, id, &request);
            }
        }
    }

    /// Calls `update` with the current time, and renews the subscription if that has changed it.
    fn update_queries<T>(
        &mut self,
        connections: &mut Connections,
        client_index: u32,
        update: impl FnOnce(&mut QueryTable, Duration) -> T,
    ) -> Option<T> {
        let now = connections.get_time().duration_since(self.origin);
        let queries = self.get_queries(client_index)?;
        let result = update(queries, now);
        if let Some(command) = queries.take_pending_command() {
            self.apply_query_command(connections, client_index, command);
        }
        Some(result)
    }

    fn resend_refused_queries(&mut self, connections: &mut Connections, now: Duration) {
        while let Some((_, id, digest)) = self.query_resends.pop_front_if(|resend| resend.0 <= now)
        {
            let (client_index, replica) = split_tag(id);
            if let Some(client) = self.clients.get_mut(&client_index)
                && let Some(request) = client.queries.take_refused_request(replica, digest)
            {
                client.signing_queue.send_query(connections, id, request);
            }
        }
    }

    fn get_queries(&mut self, client_index: u32) -> Option<&mut QueryTable> {
        Some(&mut self.clients.get_mut(&client_index)?.queries)
    }

    fn set_connection_error(&self, id: ConnectionId, reason: Option<&CloseReason>) {
        let (client_index, replica) = split_tag(id);
        if let Some(client) = self.clients.get(&client_index) {
            client.shared.connection_errors.lock()[usize::from(replica)] =
                reason.map(|reason| ConnectionError {
                    description: self.describe_closure(reason).into(),
                    is_key_unknown: matches!(reason, CloseReason::UnknownLocalKey),
                });
        }
    }

    fn close_client(&mut self, connections: &mut Connections, client_index: u32) {
        let Some(mut client) = self.clients.remove(&client_index) else {
            return;
        };
        client
            .connection_ids
            .into_iter()
            .for_each(|id| connections.remove_connection(id));
        if let Some(deadline) = client.deadline {
            self.timers.remove(&(deadline, client_index));
        }
        for completion in client.session.abort_submissions() {
            completion.deliver_results(|callback, results| callback(results));
        }
    }
}

impl Handler for NetworkThread {
    type Command = Command;

    const DEFERS_COMMANDS: bool = true;

    fn handle_command(&mut self, connections: &mut Connections, command: Command) {
        match command {
            Command::Open {
                client_index,
                session,
                shared,
                signing_queue,
                queries,
            } => {
                let replicas = shared.targets.list_dial_options(session.get_committee());
                let dial_replica = |(index, options)| {
                    connections.dial_destination(DialOptions {
                        tag: build_tag(client_index, index),
                        ..options
                    })
                };
                let connection_ids = replicas.into_iter().enumerate().map(dial_replica).collect();
                self.clients.insert(
                    client_index,
                    ClientEntry {
                        queries: *queries,
                        session,
                        shared,
                        signing_queue,
                        connection_ids,
                        deadline: None,
                    },
                );
                self.follow_committee(connections, client_index);
            }
            Command::Signed {
                client_index,
                digest,
                signature,
            } => {
                if let Some(client) = self.clients.get_mut(&client_index) {
                    client
                        .signing_queue
                        .record_signature(connections, digest, signature);
                }
                self.apply_input(connections, client_index, Input::Tick)
            }
            Command::FollowCommittee => {
                for client_index in Vec::from_iter(self.clients.keys().copied()) {
                    self.follow_committee(connections, client_index);
                }
            }
            Command::Wake { client_index } => {
                self.apply_input(connections, client_index, Input::Tick)
            }
            Command::Query {
                client_index,
                command,
            } => self.apply_query_command(connections, client_index, command),
            Command::Abandon { client_index } => {
                self.apply_input(connections, client_index, Input::Abandon)
            }
            Command::Close { client_index } => self.close_client(connections, client_index),
        }
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        if !self.check_trust(id) {
            return connections.close_connection(id);
        }
        let (client_index, replica) = split_tag(id);
        self.set_connection_error(id, None);
        self.apply_input(connections, client_index, Input::Connected(replica));
        self.update_queries(connections, client_index, |queries, now| {
            queries.set_connected(replica, true, now)
        });
        if let Some(client) = self.clients.get_mut(&client_index) {
            for request in client.queries.list_unanswered_requests() {
                client.signing_queue.send_query(connections, id, request);
            }
        }
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        let (client_index, replica) = split_tag(id);
        match decode_value(frame) {
            Ok(BankMessage::Reply(reply))
                if self.update_queries(connections, client_index, |queries, now| {
                    queries.handle_reply(replica, &reply, now)
                }) == Some(true) => {}
            Ok(BankMessage::Refusal {
                request_digest,
                reason: RefusalReason::NotReady,
                ..
            }) if self
                .get_queries(client_index)
                .is_some_and(|queries| queries.record_refusal(replica, request_digest)) =>
            {
                let resend_at = self.origin.elapsed() + QUERY_RESEND_DELAY;
                self.query_resends
                    .push_back((resend_at, id, request_digest));
            }
            Ok(BankMessage::EpochProof(proof)) => self.handle_proof(connections, id, *proof),
            Ok(message) => {
                self.apply_input(connections, client_index, Input::Message(replica, message))
            }
            Err(_) => connections.close_connection(id),
        }
    }

    fn handle_disconnected(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        reason: &CloseReason,
    ) {
        let (client_index, replica) = split_tag(id);
        self.set_connection_error(id, Some(reason));
        self.apply_input(connections, client_index, Input::Disconnected(replica));
        self.update_queries(connections, client_index, |queries, now| {
            queries.set_connected(replica, false, now)
        });
    }

    fn handle_dial_failed(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.set_connection_error(id, Some(reason));
        self.look_for_epochs(id, reason);
    }

    fn get_input_interval(&self) -> Duration {
        let interval = (self.base_latency / INPUT_INTERVAL_DIVISOR).min(MAX_INPUT_INTERVAL);
        match self.clients.len() >= MIN_CLIENTS_FOR_INPUT_INTERVAL && interval >= MIN_INPUT_INTERVAL
        {
            true => interval,
            false => Duration::ZERO,
        }
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        let now = self.origin.elapsed();
        // A tick performs all work that is due, so it moves the client's deadline past `now`.
        while let Some(&(_, client_index)) = self.timers.first().filter(|timer| timer.0 <= now) {
            self.apply_input(connections, client_index, Input::Tick);
        }
        self.resend_refused_queries(connections, now);
        self.renew_confirmation(now);
        let deadlines = [
            self.timers.first().map(|timer| timer.0),
            self.query_resends.front().map(|resend| resend.0),
        ];
        self.origin
            .checked_add(deadlines.into_iter().flatten().min()?)
    }
}
