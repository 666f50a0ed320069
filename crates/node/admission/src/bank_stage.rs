//! The sessions of a share of the banks: admits their requests and finds the connection of a reply.
//!
//! A connection that causes refusals, or whose bank exceeds its request rate, is not read for a
//! while, so a flood waits in its own TCP window.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::Demand;
use heronfield_protocol::request::MAX_BANK_SESSION_COUNT;
use heronfield_protocol::{BankId, BankMessage, ClusterId, PublicKey, RefusalReason, SessionId};

use crate::budget::{ByteBudget, Charge};
use crate::credit::{
    CreditEvent, CreditOutput, MAX_SESSION_PAUSE, MIN_TIMER_INTERVAL, SessionKey,
    SharedCreditScheduler,
};
use crate::reply_backlog::ReplyBacklog;
use crate::request_limiter::RequestLimiter;
use crate::{AdmissionOutput, AdmissionStage, ConnectionTable, KeyDirectory, PauseSchedule};

/// The most memory in requests that one stage may have queued for ordering.
const ORDERING_BUDGET_SIZE: usize = 32 << 20;
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// An invalid signature fails the batch for every bank in it, so it causes a long pause.
const UNAUTHORIZED_PAUSE: Duration = Duration::from_secs(1);
/// A smaller read is charged only with its frame, which saves an event for each single call.
const MIN_CHARGED_READ_BYTES: usize = 1 << 10;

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

struct Bank<Id> {
    /// Oldest first.
    sessions: Vec<(BankSession, Id)>,
    limiter: RequestLimiter,
    /// When the pause for exceeding its credit ends.
    credit_pause_end: Instant,
}

/// The policy of one bank loop.
pub struct BankStage<Id> {
    admission: AdmissionStage,
    /// An entry outlives the bank's connections, so reconnecting does not reset its limiter.
    banks: HashMap<BankId, Bank<Id>>,
    ordering_budget: ByteBudget,
    pauses: PauseSchedule<Id>,
    reply_backlog: ReplyBacklog<Id>,
    credit_scheduler: SharedCreditScheduler,
    /// What the scheduler has yet to learn.
    credit_events: Vec<(SessionKey, CreditEvent)>,
    /// When demands are due, if this stage has left any waiting.
    next_grant_at: Option<Instant>,
}

impl<Id: Copy + Ord> BankStage<Id> {
    /// Creates a stage that accepts signatures made for `cluster_id`.
    pub fn new(cluster_id: ClusterId, credit_scheduler: SharedCreditScheduler) -> Self {
        Self {
            admission: AdmissionStage::new(cluster_id),
            banks: HashMap::new(),
            ordering_budget: ByteBudget::new(ORDERING_BUDGET_SIZE),
            pauses: PauseSchedule::default(),
            reply_backlog: ReplyBacklog::default(),
            credit_scheduler,
            credit_events: Vec::new(),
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
        let Bank {
            sessions,
            limiter,
            credit_pause_end,
        } = self.banks.entry(session.bank_id).or_insert_with(|| Bank {
            sessions: Vec::new(),
            limiter: RequestLimiter::new(now),
            credit_pause_end: now,
        });
        let credit_pause = (now < *credit_pause_end).then(|| *credit_pause_end - now);
        if let Some(duration) = limiter.get_required_pause(now).max(credit_pause) {
            self.pauses.pause_connection(connections, id, duration);
        }
        let replaced_index = sessions
            .iter()
            .position(|(other, _)| other.session_id == session.session_id);
        if let Some(index) =
            replaced_index.or((sessions.len() >= MAX_BANK_SESSION_COUNT).then_some(0))
        {
            let (old_session, old_id) = sessions.remove(index);
            connections.close_connection(old_id);
            self.credit_events.push((
                (session.bank_id, old_session.session_id),
                CreditEvent::Closed,
            ));
        }
        sessions.push((session, id));
        // The key may have been revoked since the handshake.
        self.close_revoked_sessions(connections, session.bank_id, directory);
    }

    /// Forgets the closed connection `id` of `bank_id`.
    pub fn remove_session(&mut self, id: Id, bank_id: BankId) {
        if let Some(bank) = self.banks.get_mut(&bank_id) {
            for (session, _) in bank.sessions.extract_if(.., |(_, other)| *other == id) {
                self.credit_events
                    .push(((bank_id, session.session_id), CreditEvent::Closed));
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
        for (session, id) in self.get_sessions(bank_id) {
            if !directory.is_bank_key(bank_id, &session.public_key) {
                connections.close_connection(*id);
            }
        }
    }

    /// Counts a frame of `bank_id`, and pauses all its connections if it exceeds its rate.
    pub fn limit_request_rate(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        bank_id: BankId,
    ) {
        self.update_limiter(connections, bank_id, RequestLimiter::record_request);
    }

    /// Makes the operations of `bank_id` count toward its rate for a while, because its look-ups were throttled.
    pub fn limit_operation_rate(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        bank_id: BankId,
    ) {
        self.update_limiter(connections, bank_id, RequestLimiter::limit_operations);
    }

    fn update_limiter(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        bank_id: BankId,
        update: impl FnOnce(&mut RequestLimiter, Instant),
    ) {
        let Some(bank) = self.banks.get_mut(&bank_id) else {
            return;
        };
        let now = connections.get_time();
        update(&mut bank.limiter, now);
        if let Some(duration) = bank.limiter.get_required_pause(now) {
            for &(_, id) in &bank.sessions {
                self.pauses.pause_connection(connections, id, duration);
            }
        }
    }

    /// Charges `byte_count` bytes from the socket of the session `key` to its credit, before their frame is complete.
    pub fn record_read(&mut self, key: (BankId, SessionId), byte_count: usize) {
        if byte_count >= MIN_CHARGED_READ_BYTES {
            self.credit_events
                .push((key, CreditEvent::Read { byte_count }));
        }
    }

    /// Queues a demand from the connection `id`, or adds a request to the batch. Any other frame closes the connection.
    pub fn handle_frame(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
        id: Id,
        (bank_id, session_id): (BankId, SessionId),
        frame: &[u8],
    ) {
        let key = (bank_id, session_id);
        if let Some(demand) = Demand::parse_frame(frame) {
            return self.credit_events.push((key, CreditEvent::Demand(demand)));
        }
        let byte_count = frame.len();
        self.credit_events
            .push((key, CreditEvent::Request { byte_count }));
        match self.admission.handle_frame(bank_id, session_id, frame) {
            Ok(operation_count) => self.update_limiter(connections, bank_id, |limiter, now| {
                limiter.record_operations(operation_count, now)
            }),
            Err(error) => {
                tracing::debug!(%bank_id, %error, "malformed request");
                connections.close_connection(id);
            }
        }
    }

    /// Returns the messages about credit that are due, which may be for the banks of any loop, and pauses
    /// the banks that ignore their credit.
    pub fn schedule_credit(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Vec<AddressedMessage> {
        let now = connections.get_time();
        if self.credit_events.is_empty() && self.next_grant_at.is_none_or(|time| now < time) {
            return Vec::new();
        }
        let mut output = CreditOutput::default();
        self.next_grant_at = match self.credit_scheduler.try_lock() {
            Some(mut scheduler) => {
                scheduler.schedule_grants(self.credit_events.drain(..), now, &mut output)
            }
            None => Some(now + MIN_TIMER_INTERVAL),
        };
        for ((bank_id, _), duration) in output.pauses {
            if let Some(bank) = self.banks.get_mut(&bank_id) {
                let duration = duration.min(MAX_SESSION_PAUSE * bank.sessions.len().max(1) as u32);
                bank.credit_pause_end = bank.credit_pause_end.max(now + duration);
                for &(_, id) in &bank.sessions {
                    self.pauses.pause_connection(connections, id, duration);
                }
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

    /// Calls `send_frame` with the connection of the session that `addressed` names, if it has one.
    pub fn send_message<Table: ConnectionTable<Id = Id>>(
        &mut self,
        connections: &mut Table,
        addressed: &AddressedMessage,
        send_frame: impl FnOnce(&mut Table, Id),
    ) {
        let Some(id) = self.find_connection((addressed.bank_id, addressed.session_id)) else {
            return;
        };
        if let BankMessage::Refusal { reason, .. } = addressed.message
            && let Some(duration) = get_refusal_pause(reason)
        {
            self.pauses.pause_connection(connections, id, duration);
        }
        send_frame(connections, id);
        self.reply_backlog.record_send(connections, id);
    }

    /// Returns a copy of `message` for every connected session, in order of bank id.
    pub fn address_all_sessions(&self, message: &BankMessage) -> Vec<AddressedMessage> {
        let sessions = self.banks.values().flat_map(|bank| &bank.sessions);
        let mut messages = Vec::from_iter(sessions.map(|(session, _)| AddressedMessage {
            bank_id: session.bank_id,
            session_id: session.session_id,
            message: message.clone(),
        }));
        messages.sort_by_key(|addressed| addressed.bank_id);
        messages
    }

    /// Resumes the connections whose pause has ended. Returns when it and [`Self::schedule_credit`] must be
    /// called next.
    pub fn resume_connections(
        &mut self,
        connections: &mut impl ConnectionTable<Id = Id>,
    ) -> Option<Instant> {
        let resume_at = self.pauses.resume_connections(connections);
        resume_at.into_iter().chain(self.next_grant_at).min()
    }

    fn find_connection(&self, (bank_id, session_id): SessionKey) -> Option<Id> {
        let mut sessions = self.get_sessions(bank_id).iter();
        Some(
            sessions
                .find(|(other, _)| other.session_id == session_id)?
                .1,
        )
    }

    fn get_sessions(&self, bank_id: BankId) -> &[(BankSession, Id)] {
        self.banks.get(&bank_id).map_or(&[], |bank| &bank.sessions)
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
    use std::collections::BTreeSet;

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

        fn set_paused(&mut self, id: u32, is_paused: bool) {
            match is_paused {
                true => self.1.insert(id),
                false => self.1.remove(&id),
            };
        }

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
        for header in headers {
            let session = BankSession {
                bank_id: header.bank_id,
                session_id: header.session_id,
                public_key: header.public_key,
            };
            let id = header.bank_id.0;
            stage.add_session(&mut connections, id, session, &KeyDirectory::default());
        }
        stage.limit_operation_rate(&mut connections, BankId(2));
        for header in headers {
            let request = Request::build_signed(header, b"payload", cluster_id, &key).unwrap();
            let (id, sender) = (header.bank_id.0, (header.bank_id, header.session_id));
            for _ in 0..6 {
                stage.handle_frame(&mut connections, id, sender, request.as_bytes());
            }
        }
        assert_eq!(connections.1, BTreeSet::from([2]));
    }

    /// Each of the 16 sessions stays below one request, and completes no frame.
    #[test]
    fn pause_every_session_of_a_bank_whose_reads_together_exceed_its_credit() {
        let public_key = SigningKey::from_seed([1; 32]).get_public_key();
        let mut connections = PausedConnections(Instant::now(), BTreeSet::new());
        let scheduler = CreditScheduler::new_shared(connections.0);
        let mut stage = BankStage::new(ClusterId::default(), scheduler.clone());
        let get_key = |id: u32| (BankId(id / 100), SessionId(id.into()));
        let add_session = |stage: &mut BankStage<u32>, connections: &mut PausedConnections, id| {
            let (bank_id, session_id) = get_key(id);
            let session = BankSession {
                bank_id,
                session_id,
                public_key,
            };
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
            stage.record_read(get_key(id), 32 << 10);
            stage.schedule_credit(&mut connections);
        }
        add_session(&mut stage, &mut connections, 116);
        assert_eq!(connections.1, BTreeSet::from_iter(100..117));
    }
}
