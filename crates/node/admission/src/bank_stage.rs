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
use heronfield_transport::MAX_CLIENT_READ_SIZE;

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
/// For this long after a debt, a bank's demand announces only what this replica grants.
const GRANT_REQUIRED_DURATION: Duration = Duration::from_secs(1);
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
    /// What has not arrived of this replica's last grant.
    granted_bytes: usize,
    /// The [`Sender::read_offset`] at which its last read ended.
    read_offset: u64,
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
    /// The virtual time of a fair queue of its sessions: the bytes that each could have been read while it was
    /// [`ReadState::Metered`].
    read_offset: u64,
    /// [`GRANT_REQUIRED_DURATION`] after its last debt.
    grant_required_until: Instant,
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

    /// A session that has been idle is at most one read behind the others.
    fn record_metered_read(&mut self, id: Id, byte_count: usize) {
        if let Some(open) = self.sessions.iter_mut().find(|open| open.id == id) {
            let min_offset = self.read_offset.saturating_sub(MAX_CLIENT_READ_SIZE as u64);
            self.read_offset = self.read_offset.max(open.read_offset);
            open.read_offset = open.read_offset.max(min_offset) + byte_count as u64;
        }
    }

    /// The loop reads connections in the order in which they resume, so the one that was read least is first.
    fn set_read_state(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        pauses: &mut PauseSchedule<Id>,
        state: ReadState,
    ) {
        if std::mem::replace(&mut self.read_state, state) == state {
            return;
        }
        let mut turns =
            Vec::from_iter(self.sessions.iter().map(|open| (open.read_offset, open.id)));
        turns.sort_unstable();
        for (_, id) in turns {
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
                read_offset: 0,
                grant_required_until: now,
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
            granted_bytes: 0,
            read_offset: 0,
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
            sender.record_metered_read(id, byte_count);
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
        let now = connections.get_time();
        // A session that follows the grants of faster replicas has no debt, unless this replica cannot keep up.
        let is_admitted = open.granted_bytes > 0
            || open.demanded_bytes > 0 && now >= sender.grant_required_until
            || (sender.limiter).admit_undemanded_request(&mut open.usage, frame.len(), now);
        open.granted_bytes = open.granted_bytes.saturating_sub(frame.len());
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
        for &principal in &output.debtors {
            let sender = self.senders.find_sender(principal);
            // Otherwise one demand would announce a whole flood, and each grant admit a request of any size.
            for open in sender.into_iter().flat_map(|sender| &mut sender.sessions) {
                (open.demanded_bytes, open.granted_bytes) = (0, 0);
            }
        }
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
                if state == ReadState::Paused {
                    sender.grant_required_until = now + GRANT_REQUIRED_DURATION;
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
            if let BankMessage::Grant(grant) = addressed.message {
                open.granted_bytes = grant.byte_count as usize;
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

    /// The time, the paused connections, and the resumed ones in that order.
    struct PausedConnections(Instant, BTreeSet<u32>, Vec<u32>);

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
            self.2.extend((!is_paused).then_some(id));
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
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new(), Vec::new());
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
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new(), Vec::new());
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

    /// A stage on a full link. The connections 100 to 199 are sessions of bank 1.
    struct FullLink {
        connections: PausedConnections,
        stage: BankStage<u32>,
    }

    fn build_session(id: u32) -> BankSession {
        BankSession {
            bank_id: BankId(id / 100),
            session_id: SessionId(id.into()),
            public_key: SigningKey::from_seed([1; 32]).get_public_key(),
        }
    }

    impl FullLink {
        /// Reads the sessions 100 to 115 until they are paused. Each stays below one request, and completes no frame.
        fn start_flood() -> Self {
            let connections = PausedConnections(Instant::now(), BTreeSet::new(), Vec::new());
            let scheduler = CreditScheduler::new_shared(connections.0);
            let stage = BankStage::new(ClusterId::default(), scheduler);
            let mut link = Self { connections, stage };
            (100..116).chain([200]).for_each(|id| link.add_session(id));
            for id in (100..116).cycle().take(16 * 15) {
                if link.connections.1.contains(&id) {
                    break;
                }
                link.read_bytes(id, 32 << 10);
                link.advance_time(50);
            }
            link
        }

        fn add_session(&mut self, id: u32) {
            let (session, directory) = (build_session(id), KeyDirectory::default());
            (self.stage).add_session(&mut self.connections, id, session, &directory);
        }

        fn read_bytes(&mut self, id: u32, byte_count: usize) {
            (self.stage).record_read(&mut self.connections, id, &build_session(id), byte_count);
        }

        /// Advances the time by 5 ms, in which the peers' input has waited for `delay_ms`.
        fn advance_time(&mut self, delay_ms: u64) {
            self.connections.0 += Duration::from_millis(5);
            let (delay, now) = (Duration::from_millis(delay_ms), self.connections.0);
            (self.stage.credit_scheduler.lock()).record_peer_delay(ReplicaIndex(1), delay, now);
            for addressed in self.stage.schedule_credit(&mut self.connections) {
                (self.stage).send_message(&mut self.connections, &addressed, |_, _| {});
            }
        }

        fn send_demand(&mut self, id: u32, max_bytes: u32) {
            let demand = heronfield_protocol::encode_value(&Demand {
                min_bytes: 128_000,
                max_bytes,
                ..Demand::default()
            });
            (self.stage).handle_frame(&mut self.connections, id, &build_session(id), &demand);
        }

        /// Returns how many of 16 requests of 8 kB are admitted.
        fn count_admitted_requests(&mut self, id: u32) -> usize {
            let session = build_session(id);
            let header = RequestHeader {
                bank_id: session.bank_id,
                public_key: session.public_key,
                session_id: session.session_id,
                route: Route::BROADCAST,
                nonce: 0,
                expires_at: Timestamp(1),
                operation_count: 1,
            };
            let key = SigningKey::from_seed([1; 32]);
            let request = Request::build_signed(header, &[0; 8_000], ClusterId::default(), &key);
            for _ in 0..16 {
                let frame = request.as_ref().unwrap().as_bytes();
                (self.stage).handle_frame(&mut self.connections, id, &session, frame);
            }
            self.stage.flush_batch().0.requests.len()
        }
    }

    #[test]
    fn pause_every_session_of_a_bank_whose_reads_together_exceed_its_credit() {
        let mut link = FullLink::start_flood();
        link.add_session(116);
        assert_eq!(link.connections.1, BTreeSet::from_iter(100..117));
    }

    #[test]
    fn admit_few_requests_of_a_bank_with_a_debt_until_its_demand_is_granted() {
        let mut link = FullLink::start_flood();
        assert_eq!(link.count_admitted_requests(100), 2);
        link.send_demand(100, u32::MAX);
        assert_eq!(link.count_admitted_requests(100), 0);
        (0..190).for_each(|_| link.advance_time(50));
        assert_eq!(link.count_admitted_requests(100), 16);
    }

    #[test]
    fn end_the_demands_and_grants_of_a_bank_with_its_next_debt() {
        let mut link = FullLink::start_flood();
        link.send_demand(100, u32::MAX);
        (0..190).for_each(|_| link.advance_time(50));
        for _ in 0..16 {
            link.read_bytes(101, 32 << 10);
        }
        link.advance_time(50);
        assert!(link.count_admitted_requests(100) < 8);
    }

    /// The bank follows the grants of the faster replicas.
    #[test]
    fn admit_the_demanded_requests_of_a_bank_a_second_after_its_debt() {
        let mut link = FullLink::start_flood();
        for _ in 0..400 {
            // The backlog of another bank keeps the replica limiting.
            link.send_demand(200, u32::MAX);
            link.read_bytes(200, 20_000);
            link.advance_time(50);
        }
        assert!(link.count_admitted_requests(100) < 8);
        link.send_demand(100, 200_000);
        assert_eq!(link.count_admitted_requests(100), 16);
    }

    #[test]
    fn resume_a_nearly_idle_session_before_those_of_a_flood() {
        let mut link = FullLink::start_flood();
        link.add_session(116);
        let (mut turn_count, mut flooding_ids) = (0, BTreeSet::new());
        for _ in 0..1_000 {
            link.connections.2.clear();
            link.advance_time(10);
            let ids = std::mem::take(&mut link.connections.2);
            let Some(&flooding_id) = ids.iter().find(|&&id| id != 116) else {
                continue;
            };
            turn_count += 1;
            // The session 116 has a call at every other turn, once each session has been read.
            if turn_count > 16 && turn_count % 2 == 0 {
                assert_eq!(ids[0], 116, "turn_count={turn_count}");
                link.read_bytes(116, 300);
            } else {
                link.read_bytes(flooding_id, 32 << 10);
                flooding_ids.insert(flooding_id);
            }
        }
        assert!(turn_count > 40, "turn_count={turn_count}");
        assert_eq!(flooding_ids, BTreeSet::from_iter(101..116));
    }
}
