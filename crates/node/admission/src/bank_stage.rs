//! The sessions of a share of the banks: admits their requests and finds the connection of a reply.
//!
//! A connection that causes refusals, or whose [`Principal`] exceeds its request rate or its credit, is not read
//! for a while, so a flood waits in its own TCP window.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::Demand;
use heronfield_protocol::request::MAX_BANK_SESSION_COUNT;
use heronfield_protocol::{
    BankId, BankMessage, ClusterId, Principal, PublicKey, RefusalReason, SessionId,
};

use crate::budget::{ByteBudget, Charge};
use crate::credit::{
    CreditEvent, CreditOutput, MIN_TIMER_INTERVAL, ReadState, SessionKey, SharedCreditScheduler,
};
use crate::reply_backlog::ReplyBacklog;
use crate::reply_queue::ReplyQueue;
use crate::request_limiter::{OperationLimit, RequestLimiter, SessionUsage};
use crate::{AdmissionOutput, AdmissionStage, ConnectionTable, KeyDirectory, PauseSchedule};

/// The most memory in requests that one stage may have queued for ordering.
const ORDERING_BUDGET_SIZE: usize = 32 << 20;
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// An invalid signature fails the batch for every bank in it, so it causes a long pause.
const UNAUTHORIZED_PAUSE: Duration = Duration::from_secs(1);
/// A smaller read is not checked for a loss, which saves a system call for each single call.
const MIN_SAMPLED_READ_BYTES: usize = 1 << 10;

/// The authenticated remote end of a bank's connection.
#[derive(Clone, Copy, Debug)]
pub struct BankSession {
    /// The bank that the connection claims to be.
    pub bank_id: BankId,
    /// The client within that bank.
    pub session_id: SessionId,
    /// The key that the connection has proven.
    pub public_key: PublicKey,
}

impl BankSession {
    fn get_principal(&self) -> Principal {
        Principal::new(self.bank_id, &self.public_key)
    }

    fn get_key(&self) -> SessionKey {
        (self.get_principal(), self.session_id)
    }
}

struct OpenSession<Id> {
    session: BankSession,
    id: Id,
    /// Whether it has sent a request since a refusal last paused it.
    has_sent_request: bool,
    /// What has not arrived of its last demand.
    demanded_bytes: usize,
    usage: SessionUsage,
}

/// What one [`Principal`] uses.
struct Sender<Id> {
    principal: Principal,
    /// Oldest first.
    sessions: Vec<OpenSession<Id>>,
    limiter: RequestLimiter,
    read_state: ReadState,
    /// `None` while it is [`ReadState::Unlimited`].
    receive_buffer_bytes: Option<usize>,
    /// The connection that was last read while it was [`ReadState::Metered`].
    last_read_id: Option<Id>,
}

impl<Id: Copy + Ord> Sender<Id> {
    /// Calls `update`, and pauses all connections if the sender then exceeds its rate.
    fn update_limiter(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        pauses: &mut PauseSchedule<Id>,
        update: impl FnOnce(&mut RequestLimiter, Instant),
    ) {
        let now = connections.get_time();
        update(&mut self.limiter, now);
        if let Some(duration) = self.limiter.get_required_pause(now) {
            for open in &self.sessions {
                pauses.pause_connection(connections, open.id, duration);
            }
        }
    }

    /// The loop reads connections in the order in which they resume, so they take turns at being first.
    fn set_read_state(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        pauses: &mut PauseSchedule<Id>,
        state: ReadState,
    ) {
        if std::mem::replace(&mut self.read_state, state) == state {
            return;
        }
        let mut ids = Vec::from_iter(self.sessions.iter().map(|open| open.id));
        let last_index = ids.iter().position(|&id| Some(id) == self.last_read_id);
        ids.rotate_left(last_index.map_or(0, |index| index + 1));
        for id in ids {
            pauses.set_suspended(connections, id, state == ReadState::Paused);
        }
    }
}

/// A bank has one sender, and [`BankId::OPERATORS`] has one for each key.
struct Senders<Id>(HashMap<BankId, Vec<Sender<Id>>>);

impl<Id> Senders<Id> {
    fn list_senders(&mut self, bank_id: BankId) -> impl Iterator<Item = &mut Sender<Id>> {
        self.0.get_mut(&bank_id).into_iter().flatten()
    }

    fn find_sender(&mut self, principal: Principal) -> Option<&mut Sender<Id>> {
        self.list_senders(principal.bank_id)
            .find(|sender| sender.principal == principal)
    }
}

/// The policy of one bank loop.
pub struct BankStage<Id> {
    admission: AdmissionStage,
    /// An entry outlives the sender's connections, so reconnecting does not reset its limiter.
    senders: Senders<Id>,
    ordering_budget: ByteBudget,
    pauses: PauseSchedule<Id>,
    reply_backlog: ReplyBacklog<Id>,
    reply_queue: ReplyQueue<Id>,
    credit_scheduler: SharedCreditScheduler,
    /// What the scheduler has yet to learn.
    credit_events: Vec<(SessionKey, CreditEvent)>,
    /// The senders that are not [`ReadState::Unlimited`].
    metered_principals: BTreeSet<Principal>,
    /// When claims are due, if this stage has left any waiting.
    next_grant_at: Option<Instant>,
}

impl<Id: Copy + Ord> BankStage<Id> {
    /// Creates a stage that accepts signatures made for `cluster_id`.
    pub fn new(cluster_id: ClusterId, credit_scheduler: SharedCreditScheduler) -> Self {
        Self {
            admission: AdmissionStage::new(cluster_id),
            senders: Senders(HashMap::new()),
            ordering_budget: ByteBudget::new(ORDERING_BUDGET_SIZE),
            pauses: PauseSchedule::default(),
            reply_backlog: ReplyBacklog::default(),
            reply_queue: ReplyQueue::default(),
            credit_scheduler,
            credit_events: Vec::new(),
            metered_principals: BTreeSet::new(),
            next_grant_at: None,
        }
    }

    /// Makes `id` the connection of `session`, and closes the one that it replaces or displaces.
    pub fn add_session(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        session: BankSession,
        directory: &KeyDirectory,
    ) {
        let now = connections.get_time();
        let principal = session.get_principal();
        let senders = self.senders.0.entry(session.bank_id).or_default();
        let index = senders
            .iter()
            .position(|sender| sender.principal == principal);
        let index = index.unwrap_or_else(|| {
            senders.push(Sender {
                principal,
                sessions: Vec::new(),
                limiter: RequestLimiter::new(now),
                read_state: ReadState::Unlimited,
                receive_buffer_bytes: None,
                last_read_id: None,
            });
            senders.len() - 1
        });
        let Sender {
            sessions,
            limiter,
            read_state,
            receive_buffer_bytes,
            ..
        } = &mut senders[index];
        if *read_state != ReadState::Unlimited {
            connections.limit_receive_buffer(id, *receive_buffer_bytes);
            self.pauses
                .set_suspended(connections, id, *read_state == ReadState::Paused);
        }
        if let Some(duration) = limiter.get_required_pause(now) {
            self.pauses.pause_connection(connections, id, duration);
        }
        let replaced_index = sessions
            .iter()
            .position(|open| open.session.session_id == session.session_id);
        if let Some(index) =
            replaced_index.or((sessions.len() >= MAX_BANK_SESSION_COUNT).then_some(0))
        {
            let old = sessions.remove(index);
            connections.close_connection(old.id);
            self.pauses.remove_connection(old.id);
            self.credit_events
                .push((old.session.get_key(), CreditEvent::Closed));
        }
        sessions.push(OpenSession {
            session,
            id,
            has_sent_request: false,
            demanded_bytes: 0,
            usage: SessionUsage::default(),
        });
        // The key may have been revoked since the handshake.
        self.close_revoked_sessions(connections, session.bank_id, directory);
    }

    /// Forgets the closed connection `id` of `bank_id`.
    pub fn remove_session(&mut self, id: Id, bank_id: BankId) {
        self.pauses.remove_connection(id);
        for sender in self.senders.list_senders(bank_id) {
            for open in sender.sessions.extract_if(.., |open| open.id == id) {
                self.credit_events
                    .push((open.session.get_key(), CreditEvent::Closed));
            }
        }
    }

    /// Closes the connections of `bank_id` whose key is not in `directory`.
    pub fn close_revoked_sessions(
        &self,
        connections: &mut impl ConnectionTable<Id = Id>,
        bank_id: BankId,
        directory: &KeyDirectory,
    ) {
        let senders = self.senders.0.get(&bank_id).into_iter().flatten();
        for open in senders.flat_map(|sender| &sender.sessions) {
            if !directory.is_bank_key(bank_id, &open.session.public_key) {
                connections.close_connection(open.id);
            }
        }
    }

    /// Counts a frame of `session`, and pauses all connections of its principal if that exceeds its rate.
    pub fn limit_request_rate(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        session: &BankSession,
    ) {
        if let Some(sender) = self.senders.find_sender(session.get_principal()) {
            sender.update_limiter(
                connections,
                &mut self.pauses,
                RequestLimiter::record_request,
            );
        }
    }

    /// Makes the operations of `bank_id` count toward its rate for a while.
    pub fn limit_operation_rate(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        bank_id: BankId,
        limit: OperationLimit,
    ) {
        for sender in self.senders.list_senders(bank_id) {
            sender.update_limiter(connections, &mut self.pauses, |limiter, now| {
                limiter.limit_operations(limit, now)
            });
        }
    }

    /// Charges `byte_count` bytes from the connection `id` to its credit. It precedes the frames of those bytes.
    ///
    /// A bank that has had a debt is read once per call of [`Self::schedule_credit`].
    pub fn record_read(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        session: &BankSession,
        byte_count: usize,
    ) {
        let key = session.get_key();
        self.credit_events
            .push((key, CreditEvent::Read { byte_count }));
        if byte_count >= MIN_SAMPLED_READ_BYTES && connections.take_input_loss(id) {
            self.credit_events.push((key, CreditEvent::Loss));
        }
        if self.metered_principals.contains(&key.0)
            && let Some(sender) = self.senders.find_sender(key.0)
        {
            sender.last_read_id = Some(id);
            sender.set_read_state(connections, &mut self.pauses, ReadState::Paused);
        }
    }

    /// Queues a demand from the connection `id`, or adds a request to the batch. Any other frame closes the connection.
    pub fn handle_frame(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        session: &BankSession,
        frame: &[u8],
    ) {
        let (key, bank_id, session_id) = (session.get_key(), session.bank_id, session.session_id);
        let Some(sender) = self.senders.find_sender(key.0) else {
            return;
        };
        let Some(open) = sender.sessions.iter_mut().find(|open| open.id == id) else {
            return;
        };
        if let Some(demand) = Demand::parse_frame(frame) {
            open.demanded_bytes = demand.max_bytes as usize;
            return self.credit_events.push((key, CreditEvent::Demand(demand)));
        }
        // Most reads hold one request, and then cost one event.
        let is_own_read = |(other, event): &mut (SessionKey, CreditEvent)| {
            *other == key && matches!(event, CreditEvent::Read { .. })
        };
        let byte_count = match self.credit_events.pop_if(is_own_read) {
            Some((_, CreditEvent::Read { byte_count })) => byte_count,
            _ => 0,
        };
        self.credit_events
            .push((key, CreditEvent::Request { byte_count }));
        let is_admitted = open.demanded_bytes > 0
            || sender.limiter.admit_undemanded_request(
                &mut open.usage,
                frame.len(),
                connections.get_time(),
            );
        open.demanded_bytes = open.demanded_bytes.saturating_sub(frame.len());
        open.has_sent_request = true;
        let result = match is_admitted {
            true => self.admission.handle_frame(bank_id, session_id, frame),
            false => self
                .admission
                .refuse_frame(bank_id, session_id, frame, RefusalReason::Busy)
                .map(|()| 0),
        };
        match result {
            Ok(operation_count) => {
                sender.update_limiter(connections, &mut self.pauses, |limiter, now| {
                    limiter.record_operations(operation_count, now)
                })
            }
            Err(error) => {
                tracing::debug!(%bank_id, %error, "malformed request");
                connections.close_connection(id);
            }
        }
    }

    /// Returns the messages about credit that are due, which may be for the banks of any loop, and pauses
    /// or resumes the banks that exceed their credit.
    pub fn schedule_credit(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Vec<AddressedMessage> {
        let now = connections.get_time();
        if self.credit_events.is_empty() && self.next_grant_at.is_none_or(|time| now < time) {
            return Vec::new();
        }
        let Some(mut scheduler) = self.credit_scheduler.try_lock() else {
            self.next_grant_at = Some(now + MIN_TIMER_INTERVAL);
            return Vec::new();
        };
        let mut output = CreditOutput::default();
        self.next_grant_at =
            scheduler.schedule_grants(self.credit_events.drain(..), now, &mut output);
        self.metered_principals.extend(output.debtors);
        let get_state = |&principal| {
            let buffer_bytes = scheduler.get_receive_buffer_bytes(principal);
            (principal, scheduler.get_read_state(principal), buffer_bytes)
        };
        let states = Vec::from_iter(self.metered_principals.iter().map(get_state));
        drop(scheduler);
        for (principal, state, buffer_bytes) in states {
            if let Some(sender) = self.senders.find_sender(principal) {
                let buffer_bytes = (state != ReadState::Unlimited).then_some(buffer_bytes);
                if buffer_bytes.is_some() != sender.receive_buffer_bytes.is_some() {
                    sender.receive_buffer_bytes = buffer_bytes;
                    for open in &sender.sessions {
                        connections.limit_receive_buffer(open.id, buffer_bytes);
                    }
                }
                if buffer_bytes.is_some() {
                    sender.limiter.limit_undemanded_requests(now);
                }
                sender.set_read_state(connections, &mut self.pauses, state);
            }
            if state == ReadState::Unlimited {
                self.metered_principals.remove(&principal);
            }
        }
        output.messages
    }

    /// Verifies the batch, or refuses it if too much waits for ordering. If a request is admitted,
    /// also returns a charge, which must live until ordering has handled the batch.
    pub fn flush_batch(&mut self) -> (AdmissionOutput, Option<Charge>) {
        let output = match self.ordering_budget.is_exhausted() {
            true => self.admission.refuse_all(RefusalReason::Busy),
            false => self.admission.flush_batch(),
        };
        let sizes = output
            .requests
            .iter()
            .map(|request| request.get_memory_bytes());
        let charge =
            (!output.requests.is_empty()).then(|| self.ordering_budget.charge_bytes(sizes.sum()));
        (output, charge)
    }

    /// Returns `addressed`, unless it is a large reply, which [`Self::release_replies`] returns later.
    pub fn queue_reply(&mut self, addressed: AddressedMessage) -> Option<AddressedMessage> {
        self.reply_queue.queue_reply(addressed)
    }

    /// Returns the queued replies that the replica's uplink has room for.
    pub fn release_replies(
        &mut self,
        connections: &impl ConnectionTable<Id = Id>,
    ) -> Vec<AddressedMessage> {
        self.reply_queue
            .release_replies(connections, &self.credit_scheduler)
    }

    /// Calls `send_frame` with the connection of each session that `addressed` names. There are several only if one
    /// operator has copied the session id of another, which its replica sees.
    pub fn send_message<Table: ConnectionTable<Id = Id>>(
        &mut self,
        connections: &mut Table,
        addressed: &AddressedMessage,
        mut send_frame: impl FnMut(&mut Table, Id),
    ) {
        let senders = self.senders.list_senders(addressed.bank_id);
        let sessions = senders.flat_map(|sender| &mut sender.sessions);
        for open in sessions.filter(|open| open.session.session_id == addressed.session_id) {
            // An operator can cause refusals for the session of another, which must still be read in between.
            if let BankMessage::Refusal { reason, .. } = addressed.message
                && let Some(duration) = get_refusal_pause(reason)
                && (std::mem::take(&mut open.has_sent_request)
                    || addressed.bank_id != BankId::OPERATORS)
            {
                self.pauses.pause_connection(connections, open.id, duration);
            }
            send_frame(connections, open.id);
            self.reply_backlog.record_send(connections, open.id);
            self.reply_queue.record_send(open.id, addressed);
        }
    }

    /// Returns a copy of `message` for every connected session, in order of bank id.
    pub fn address_all_sessions(&self, message: &BankMessage) -> Vec<AddressedMessage> {
        let sessions = self
            .senders
            .0
            .values()
            .flatten()
            .flat_map(|sender| &sender.sessions);
        let mut messages =
            Vec::from_iter(
                sessions.map(|OpenSession { session, .. }| AddressedMessage {
                    bank_id: session.bank_id,
                    session_id: session.session_id,
                    message: message.clone(),
                }),
            );
        messages.sort_by_key(|addressed| addressed.bank_id);
        messages
    }

    /// Resumes the connections whose pause has ended. Returns when it, [`Self::schedule_credit`] and
    /// [`Self::release_replies`] must be called next.
    pub fn resume_connections(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Option<Instant> {
        let resume_at = self.pauses.resume_connections(connections);
        let deadlines = [resume_at, self.next_grant_at, self.reply_queue.due_at];
        deadlines.into_iter().flatten().min()
    }
}

fn get_refusal_pause(reason: RefusalReason) -> Option<Duration> {
    match reason {
        RefusalReason::Busy | RefusalReason::InvalidExpiry => Some(BUSY_PAUSE),
        RefusalReason::Unauthorized => Some(UNAUTHORIZED_PAUSE),
        RefusalReason::NotReady => None,
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{
        Digest, ReplicaIndex, Request, RequestHeader, Route, SigningKey, Timestamp,
    };

    use super::*;
    use crate::CreditScheduler;

    struct PausedConnections(Instant, BTreeSet<u32>);

    impl ConnectionTable for PausedConnections {
        type Id = u32;

        fn get_time(&self) -> Instant {
            self.0
        }

        fn get_queued_size(&self, _: u32) -> Option<usize> {
            Some(0)
        }

        fn count_undelivered_bytes(&self, _: u32) -> Option<usize> {
            Some(0)
        }

        fn set_paused(&mut self, id: u32, is_paused: bool) {
            match is_paused {
                true => self.1.insert(id),
                false => self.1.remove(&id),
            };
        }

        fn limit_receive_buffer(&mut self, _: u32, _: Option<usize>) {}

        fn close_connection(&mut self, _: u32) {}
    }

    #[test]
    fn pause_only_the_bank_whose_lookups_were_throttled_for_its_operations() {
        let (cluster_id, key) = (ClusterId(Digest([7; 32])), SigningKey::from_seed([1; 32]));
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new());
        let mut stage = BankStage::new(cluster_id, CreditScheduler::new_shared(connections.0));
        let headers = [1, 2].map(|bank_id| RequestHeader {
            bank_id: BankId(bank_id),
            public_key: key.get_public_key(),
            session_id: SessionId(5),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(1),
            operation_count: 4096,
        });
        let build_session = |header: RequestHeader| BankSession {
            bank_id: header.bank_id,
            session_id: header.session_id,
            public_key: header.public_key,
        };
        for header in headers {
            let (id, session) = (header.bank_id.0, build_session(header));
            stage.add_session(&mut connections, id, session, &KeyDirectory::default());
        }
        stage.limit_operation_rate(
            &mut connections,
            BankId(2),
            OperationLimit::LookupsThrottled,
        );
        for header in headers {
            let request = Request::build_signed(header, b"payload", cluster_id, &key).unwrap();
            let (id, sender) = (header.bank_id.0, build_session(header));
            for _ in 0..6 {
                stage.handle_frame(&mut connections, id, &sender, request.as_bytes());
            }
        }
        assert_eq!(connections.1, BTreeSet::from([2]));
    }

    #[test]
    fn serve_an_operator_while_another_floods_and_copies_its_session_id() {
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new());
        let scheduler = CreditScheduler::new_shared(connections.0);
        let mut stage = BankStage::new(ClusterId::default(), scheduler);
        let build_session = |key_byte, session_id| BankSession {
            bank_id: BankId::OPERATORS,
            session_id: SessionId(session_id),
            public_key: PublicKey([key_byte; 32]),
        };
        let directory = KeyDirectory::default();
        stage.add_session(&mut connections, 0, build_session(1, 100), &directory);
        for id in 1..=100 {
            let session = build_session(2, id.into());
            stage.add_session(&mut connections, id, session, &directory);
            (0..100).for_each(|_| stage.limit_request_rate(&mut connections, &session));
        }
        let refusal = AddressedMessage {
            bank_id: BankId::OPERATORS,
            session_id: SessionId(100),
            message: BankMessage::Refusal {
                request_digest: Digest::default(),
                reason: RefusalReason::Unauthorized,
            },
        };
        let mut receivers = Vec::new();
        stage.send_message(&mut connections, &refusal, |_, id| receivers.push(id));
        assert_eq!(receivers, [0, 100]);
        assert!(!connections.1.contains(&0) && connections.1.contains(&100));
    }

    /// Each of the 16 sessions stays below one request, and completes no frame.
    #[test]
    fn pause_every_session_of_a_bank_whose_reads_together_exceed_its_credit() {
        let public_key = SigningKey::from_seed([1; 32]).get_public_key();
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new());
        let scheduler = CreditScheduler::new_shared(connections.0);
        let mut stage = BankStage::new(ClusterId::default(), scheduler.clone());
        let build_session = |id: u32| BankSession {
            bank_id: BankId(id / 100),
            session_id: SessionId(id.into()),
            public_key,
        };
        let add_session = |stage: &mut BankStage<u32>, connections: &mut PausedConnections, id| {
            let session = build_session(id);
            stage.add_session(connections, id, session, &KeyDirectory::default());
        };
        for id in (100..116).chain([200]) {
            add_session(&mut stage, &mut connections, id);
        }
        for id in (100..116).cycle().take(16 * 15) {
            if connections.1.contains(&id) {
                break;
            }
            connections.0 += Duration::from_millis(5);
            let delay = Duration::from_millis(50);
            scheduler
                .lock()
                .record_peer_delay(ReplicaIndex(1), delay, connections.0);
            stage.record_read(&mut connections, id, &build_session(id), 32 << 10);
            stage.schedule_credit(&mut connections);
        }
        add_session(&mut stage, &mut connections, 116);
        assert_eq!(connections.1, BTreeSet::from_iter(100..117));

        // Of 16 requests of 8 kB, the bank is admitted few unless a demand has announced them.
        let header = RequestHeader {
            bank_id: BankId(1),
            public_key,
            session_id: SessionId(116),
            route: Route::BROADCAST,
            nonce: 0,
            expires_at: Timestamp(1),
            operation_count: 1,
        };
        let key = SigningKey::from_seed([1; 32]);
        let request = Request::build_signed(header, &[0; 8_000], ClusterId::default(), &key);
        let admitted_counts = [0, 200_000].map(|max_bytes| {
            let demand = heronfield_protocol::encode_value(&Demand {
                max_bytes,
                ..Demand::default()
            });
            let requests = std::iter::repeat_n(request.as_ref().unwrap().as_bytes(), 16);
            for frame in std::iter::once(&demand[..]).chain(requests) {
                stage.handle_frame(&mut connections, 116, &build_session(116), frame);
            }
            stage.flush_batch().0.requests.len()
        });
        assert_eq!(admitted_counts, [2, 16]);
    }
}
