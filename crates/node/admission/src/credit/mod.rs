//! Grants credit to the banks' sessions, so that together they send no more than the replica's link carries.
//!
//! TCP gives each of hundreds of banks as much of a full link as a peer, which stops the votes. So one token
//! bucket pays for every grant and for every request without one, and demands wait for it in a fair queue.
//!
//! While the link is idle, each request that has arrived returns its bytes to the bucket. The rate then bounds
//! only how fast the bytes on their way may grow, so a sender waits only behind bytes that the link has not delivered.
//!
//! While the link is full, what a bank sends beyond its grants and its fair share is a debt. That waits in the same
//! queue, and the bank is not read until the bucket has paid it.

mod excess;
mod jitter;
mod loss;
mod rate;
mod reply_bucket;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::{Allowance, Demand, Grant, MAX_GRANT_BYTES, MIN_GRANT_BYTES};
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{BankMessage, Principal, ReplicaIndex, SessionId};
use heronfield_transport::MAX_CLIENT_READ_SIZE;
use parking_lot::Mutex;

use self::excess::Excesses;
use self::rate::RateController;
use self::reply_bucket::ReplyBucket;

/// The bucket holds the rate of this time: otherwise, and while the replica is limiting.
const BURST_DURATIONS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(10)];
/// The waiting sessions share the rate of this time in one round of grants: otherwise, and while limiting.
const ROUND_DURATIONS: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(100)];
/// Requests without a grant put the bucket into debt by at most the rate of this time.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(100);
/// Grants put it into debt by at most the present rate of this time, although the rate may have been far higher.
const MAX_GRANT_DEBT_DURATION: Duration = ROUND_DURATIONS[0];
/// Requests without a grant leave at least this fraction of the rate to the claims that wait.
const RESERVED_SHARE: f64 = 0.25;
/// The headers of a frame's first packet, and the acknowledgement of its answer.
const FRAME_COST_BYTES: usize = 150;
/// What a request costs the link apart from its operations: its header, signature, digest, demand and packets.
const REQUEST_COST_BYTES: f64 = 400.0;
/// While limiting, that cost of the small requests is at most this fraction of the capacity.
const SMALL_REQUEST_SHARE: f64 = 0.06;
/// Grants are this large if a round then takes at most [`MAX_ROUND_DURATION`].
const EFFICIENT_GRANT_BYTES: usize = 32 << 10;
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
/// The allowances of all sessions add up to the capacity of this time.
const ALLOWANCE_DURATION: Duration = Duration::from_millis(200);
/// The replica is *limiting* when its link is congested and the bucket has been empty for this long.
const MIN_EXHAUSTION: Duration = Duration::from_millis(50);
/// It stays so for this long, which spans the intervals in which the rate is below the capacity.
const LIMITING_DURATION: Duration = Duration::from_secs(1);
/// While limiting, a bank may be this far beyond its grants and its share, plus one burst and two grants.
const MAX_EXCESS_BYTES: usize = 16 << 10;
/// Each receive buffer of a bank that has had a debt holds one grant, but at least these bytes and the rate of this time.
const MIN_RECEIVE_BUFFER_BYTES: usize = 8 << 10;
const RECEIVE_BUFFER_DURATION: Duration = Duration::from_millis(2);
/// A flood that only the link itself slows has no debt for seconds.
const METERING_DURATION: Duration = Duration::from_secs(10);
/// A session is told its allowance when its demand has waited for this long, so that it keeps awaiting this replica.
const WAIT_NOTICE_DELAY: Duration = Duration::from_millis(250);
/// The shortest time between two wake-ups for grants.
pub(crate) const MIN_TIMER_INTERVAL: Duration = Duration::from_millis(1);

/// Threads only try to lock it, so that one that has lost its core delays no other.
pub type SharedCreditScheduler = Arc<Mutex<CreditScheduler>>;

pub(crate) type SessionKey = (Principal, SessionId);

/// What a bank loop has seen of a session.
#[derive(Clone, Copy)]
pub(crate) enum CreditEvent {
    /// Bytes from the socket, whose frames follow.
    Read {
        byte_count: usize,
    },
    /// Such bytes, which may be none, and the end of a request.
    Request {
        byte_count: usize,
    },
    Demand(Demand),
    /// A packet of the connection was lost.
    Loss,
    Closed,
}

/// How the connections of a bank are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadState {
    Unlimited,
    /// It has had a debt within [`METERING_DURATION`], and the replica is still limiting.
    Metered,
    /// It has a debt.
    Paused,
}

#[derive(Default)]
pub(crate) struct CreditOutput {
    /// For the sessions of any bank loop.
    pub messages: Vec<AddressedMessage>,
    /// The banks of the events that have become [`ReadState::Paused`].
    pub debtors: Vec<Principal>,
}

/// The virtual time at which a demand's bytes would be through, and its number in order of arrival.
type QueueKey = (u64, u64);

#[derive(Clone, Copy)]
struct WaitingDemand {
    session_id: SessionId,
    demand: Demand,
    queued_at: Instant,
}

impl WaitingDemand {
    fn is_backlog(&self) -> bool {
        compute_grant_bytes(self.demand, MIN_GRANT_BYTES) >= MIN_GRANT_BYTES
    }
}

/// What waits for the bucket.
#[derive(Clone, Copy)]
enum Claim {
    Demand(WaitingDemand),
    Debt,
}

impl Claim {
    fn is_backlog(&self) -> bool {
        !matches!(self, Self::Demand(waiting) if !waiting.is_backlog())
    }
}

#[derive(Default)]
struct BankCredit {
    /// The demands of its sessions' backlogs. Only the first is in the queue, so that the bank has one share.
    backlogs: VecDeque<WaitingDemand>,
    /// The expected size of the grant for its last demand.
    demanded_bytes: usize,
    debt_bytes: usize,
    metered_until: Option<Instant>,
}

#[derive(Default)]
struct SessionCredit {
    /// What has not arrived of the last grant.
    granted_bytes: usize,
    queue_key: Option<QueueKey>,
    /// When its waiting demand has arrived.
    demanded_at: Option<Instant>,
    /// What the session was last told, or `None` if it has never sent a demand.
    allowance: Option<Allowance>,
    active_at: Option<Instant>,
}

/// Counts the sessions that have sent a frame in the current or the previous [`MAX_ROUND_DURATION`].
struct ActiveSessions {
    period_start: Instant,
    counts: [usize; 2],
}

impl ActiveSessions {
    /// `active_at` is the time of the session's last frame.
    fn record_frame(&mut self, active_at: &mut Option<Instant>, now: Instant) {
        if now >= self.period_start + MAX_ROUND_DURATION {
            (self.period_start, self.counts) = (now, [self.counts[1], 0]);
        }
        self.counts[1] += usize::from(active_at.replace(now) < Some(self.period_start));
    }

    fn get_count(&self) -> usize {
        self.counts[0].max(self.counts[1])
    }
}

/// The credit of all sessions of one replica. Its bank loops share it.
pub struct CreditScheduler {
    rate: RateController,
    /// The tokens at `refilled_at`. A grant needs only a positive balance.
    balance_bytes: f64,
    /// The tokens of [`RESERVED_SHARE`], which pay only for claims. A positive balance of them also suffices.
    reserved_bytes: f64,
    refilled_at: Instant,
    exhausted_since: Option<Instant>,
    limiting_until: Instant,
    is_catching_up: bool,
    sessions: HashMap<SessionKey, SessionCredit>,
    active_sessions: ActiveSessions,
    /// An entry outlives the bank's sessions.
    banks: HashMap<Principal, BankCredit>,
    queue: BTreeMap<QueueKey, (Principal, Claim)>,
    /// The number of those that are not small demands.
    backlog_count: usize,
    /// The arrival times of the demands within [`WAIT_NOTICE_DELAY`], oldest first.
    recent_demands: VecDeque<(Instant, SessionKey)>,
    /// The bytes that a bank would have been granted if it had always waited.
    virtual_time: u64,
    claim_count: u64,
    /// The size of the last grant for a backlog, and until when it counts.
    backlog_grant: (usize, Instant),
    excesses: Excesses,
    pub(crate) reply_bucket: ReplyBucket,
}

impl CreditScheduler {
    /// Creates a scheduler that knows nothing of the link.
    pub fn new_shared(now: Instant) -> SharedCreditScheduler {
        Arc::new(Mutex::new(Self {
            rate: RateController::new(now),
            balance_bytes: 0.0,
            reserved_bytes: 0.0,
            refilled_at: now,
            exhausted_since: None,
            limiting_until: now,
            is_catching_up: false,
            sessions: HashMap::new(),
            active_sessions: ActiveSessions {
                period_start: now,
                counts: [0; 2],
            },
            banks: HashMap::new(),
            queue: BTreeMap::new(),
            backlog_count: 0,
            recent_demands: VecDeque::new(),
            virtual_time: 0,
            claim_count: 0,
            backlog_grant: (0, now),
            excesses: Excesses::default(),
            reply_bucket: ReplyBucket::new(now),
        }))
    }

    /// Records the queueing delay of the input on the consensus connection of `peer`.
    pub fn record_peer_delay(&mut self, peer: ReplicaIndex, delay: Duration, now: Instant) {
        self.rate.update_estimates(self.is_limiting(now), now);
        self.rate.record_peer_delay(peer, delay, now);
    }

    /// Records the queueing delay that `peer` has reported of this replica's output.
    pub fn record_output_delay(&mut self, peer: ReplicaIndex, delay: Duration, now: Instant) {
        self.reply_bucket.refill_tokens(0, now);
        self.reply_bucket.rate.record_peer_delay(peer, delay, now);
    }

    /// Records whether the replica lacks committed blocks. It then grants nothing to backlogs while its link is full.
    ///
    /// A session awaits this replica's grant only if the quorum needs its vote, and so no request commits before
    /// those blocks have arrived.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.is_catching_up = is_catching_up;
    }

    /// Returns the bytes per second that the link is known to carry for the banks.
    pub fn get_capacity(&self) -> f64 {
        self.rate.get_capacity()
    }

    /// Returns whether the link was full within the last second, so that sessions must ask for credit.
    pub fn is_limiting(&self, now: Instant) -> bool {
        now < self.limiting_until
    }

    pub(crate) fn get_read_state(&self, principal: Principal) -> ReadState {
        match self.banks.get(&principal) {
            _ if !self.is_limiting(self.refilled_at) => ReadState::Unlimited,
            Some(bank) if bank.debt_bytes > 0 => ReadState::Paused,
            Some(bank) if Some(self.refilled_at) < bank.metered_until => ReadState::Metered,
            _ => ReadState::Unlimited,
        }
    }

    /// Returns the receive buffer for each connection of a bank that is not [`ReadState::Unlimited`].
    pub(crate) fn get_receive_buffer_bytes(&self, principal: Principal) -> usize {
        let bank = self.banks.get(&principal);
        let link_bytes = self.count_bytes_in(RECEIVE_BUFFER_DURATION) as usize;
        let demanded_bytes = bank.map_or(0, |bank| bank.demanded_bytes);
        MIN_RECEIVE_BUFFER_BYTES.max(link_bytes).max(demanded_bytes)
    }

    /// Applies `events` and grants what is due. Returns when to call it again, if claims wait.
    pub(crate) fn schedule_grants(
        &mut self,
        events: impl IntoIterator<Item = (SessionKey, CreditEvent)>,
        now: Instant,
        output: &mut CreditOutput,
    ) -> Option<Instant> {
        // The bank loops read their clocks before they get here.
        let now = now.max(self.refilled_at);
        self.refill_bucket(now);
        for (key, event) in events {
            match event {
                CreditEvent::Read { byte_count } => self.charge_input(key, byte_count, 0, output),
                CreditEvent::Request { byte_count } => {
                    self.charge_frame(key, byte_count, output);
                    self.rate.window.record_request(key.0, now);
                }
                CreditEvent::Demand(demand) => self.queue_demand(key, demand, output),
                CreditEvent::Loss => self.rate.loss.record_loss(key.0, now),
                CreditEvent::Closed => {
                    self.rate.loss.record_frame(key, now);
                    self.cancel_credit(key);
                    self.sessions.remove(&key);
                }
            }
            self.update_allowance(key, output);
        }
        self.rate.update_estimates(self.is_limiting(now), now);
        while self.balance_bytes.max(self.reserved_bytes) > 0.0
            && self.rate.window.is_open()
            && self.serve_next_claim(output)
        {}
        self.send_wait_notices(output);
        let debt_time = (-self.balance_bytes).max(0.0) / self.rate.get_rate();
        let interval = Duration::from_secs_f64(debt_time);
        (!self.queue.is_empty())
            .then(|| now + interval.clamp(MIN_TIMER_INTERVAL, BURST_DURATIONS[1]))
    }

    fn count_bytes_in(&self, duration: Duration) -> f64 {
        self.rate.get_rate() * duration.as_secs_f64()
    }

    fn choose_duration(&self, durations: [Duration; 2]) -> Duration {
        durations[usize::from(self.is_limiting(self.refilled_at))]
    }

    fn add_tokens(&mut self, byte_count: f64) {
        let max_bytes = self.count_bytes_in(self.choose_duration(BURST_DURATIONS));
        self.balance_bytes = max_bytes.min(self.balance_bytes + byte_count);
    }

    fn refill_bucket(&mut self, now: Instant) {
        self.rate.probe_suspended_until = self.reply_bucket.busy_until;
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        let byte_count = self.count_bytes_in(elapsed);
        let min_balance = -self.count_bytes_in(MAX_GRANT_DEBT_DURATION);
        self.balance_bytes = self.balance_bytes.max(min_balance);
        self.add_tokens(byte_count);
        // A first claim waits as long as the bucket may need after a burst of requests without a grant.
        let initial_bytes = -RESERVED_SHARE * self.count_bytes_in(MAX_DEBT_DURATION);
        self.reserved_bytes = match self.queue.is_empty() {
            true => self.reserved_bytes.min(initial_bytes),
            false => self.reserved_bytes.clamp(min_balance, 0.0) + RESERVED_SHARE * byte_count,
        };
        self.excesses.share_bytes(byte_count, self.backlog_count);
        if self.balance_bytes > 0.0 && self.queue.is_empty() {
            self.exhausted_since = None;
        } else if now >= *self.exhausted_since.get_or_insert(now) + MIN_EXHAUSTION
            && self.rate.is_congested()
        {
            self.limiting_until = now + LIMITING_DURATION;
        }
    }

    fn charge_bucket(&mut self, cost_bytes: usize) {
        let min_balance = self
            .balance_bytes
            .min(-self.count_bytes_in(MAX_DEBT_DURATION));
        self.balance_bytes = min_balance.max(self.balance_bytes - cost_bytes as f64);
    }

    fn charge_frame(&mut self, key: SessionKey, byte_count: usize, output: &mut CreditOutput) {
        let session = self.sessions.entry(key).or_default();
        self.active_sessions
            .record_frame(&mut session.active_at, self.refilled_at);
        self.charge_input(key, byte_count, FRAME_COST_BYTES, output);
        self.rate.loss.record_frame(key, self.refilled_at);
    }

    /// Charges `byte_count` bytes from a socket, and `overhead_bytes`, which no grant covers.
    fn charge_input(
        &mut self,
        key: SessionKey,
        byte_count: usize,
        overhead_bytes: usize,
        output: &mut CreditOutput,
    ) {
        let session = self.sessions.entry(key).or_default();
        if session.granted_bytes > 0 && (byte_count > 0 || overhead_bytes == 0) {
            self.rate.loss.record_granted_input(key, self.refilled_at);
        }
        let ungranted_bytes = byte_count.saturating_sub(session.granted_bytes) + overhead_bytes;
        session.granted_bytes = session.granted_bytes.saturating_sub(byte_count);
        self.rate.record_arrival(byte_count + overhead_bytes);
        let debt_bytes = match self.is_limiting(self.refilled_at) {
            true => self.charge_excess(key.0, ungranted_bytes, output),
            false => 0,
        };
        self.charge_bucket(ungranted_bytes - debt_bytes);
        if self.rate.is_idle() {
            self.add_tokens((byte_count + overhead_bytes) as f64);
        }
    }

    fn compute_max_excess_bytes(&self, principal: Principal) -> usize {
        let bank = self.banks.get(&principal);
        let burst_bytes = self.count_bytes_in(BURST_DURATIONS[1]) as usize;
        // A bank without a demand may send in units as large as those of the other banks.
        let (grant_bytes, expires_at) = self.backlog_grant;
        let grant_bytes = usize::from(self.refilled_at < expires_at) * grant_bytes;
        let demanded_bytes = bank.map_or(0, |bank| bank.demanded_bytes);
        MAX_EXCESS_BYTES + burst_bytes + 2 * demanded_bytes.max(grant_bytes)
    }

    /// Returns how many of `byte_count` bytes without a grant have become a debt.
    fn charge_excess(
        &mut self,
        principal: Principal,
        byte_count: usize,
        output: &mut CreditOutput,
    ) -> usize {
        let max_bytes = self.compute_max_excess_bytes(principal);
        let bank = self.banks.entry(principal).or_default();
        let debt_bytes = self.excesses.add_bytes(principal, byte_count, max_bytes);
        // A bank is paused after one read. More has arrived only before its loop knew of the debt.
        let debt_bytes = debt_bytes.min(MAX_CLIENT_READ_SIZE - bank.debt_bytes);
        bank.debt_bytes += debt_bytes;
        if debt_bytes > 0 && bank.debt_bytes == debt_bytes {
            self.push_claim(principal, Claim::Debt, debt_bytes);
            output.debtors.push(principal);
        }
        debt_bytes
    }

    /// Returns the most bytes that one of `bank_count` waiting banks is granted in one round, unless its request is larger.
    fn compute_share_bytes(&self, bank_count: usize) -> usize {
        let divide_rate = |duration| self.count_bytes_in(duration) as usize / bank_count.max(1);
        divide_rate(MAX_ROUND_DURATION)
            .clamp(MIN_GRANT_BYTES, EFFICIENT_GRANT_BYTES)
            .max(divide_rate(self.choose_duration(ROUND_DURATIONS)))
    }

    /// Queues a `claim` of at least `min_bytes`.
    fn push_claim(&mut self, principal: Principal, claim: Claim, min_bytes: usize) -> QueueKey {
        self.backlog_count += usize::from(claim.is_backlog());
        self.claim_count += 1;
        let queue_key = (self.virtual_time + min_bytes as u64, self.claim_count);
        self.queue.insert(queue_key, (principal, claim));
        queue_key
    }

    fn push_demand(&mut self, principal: Principal, waiting: WaitingDemand) {
        let min_bytes = compute_grant_bytes(waiting.demand, MIN_GRANT_BYTES);
        let queue_key = self.push_claim(principal, Claim::Demand(waiting), min_bytes);
        let session = self.sessions.entry((principal, waiting.session_id));
        session.or_default().queue_key = Some(queue_key);
    }

    /// Removes a claim. The next backlog of a bank replaces its first.
    fn remove_claim(&mut self, queue_key: QueueKey) -> Option<(Principal, Claim)> {
        let (principal, claim) = self.queue.remove(&queue_key)?;
        self.backlog_count -= usize::from(claim.is_backlog());
        if matches!(claim, Claim::Demand(waiting) if waiting.is_backlog()) {
            let backlogs = &mut self.banks.entry(principal).or_default().backlogs;
            backlogs.pop_front();
            if let Some(&next) = backlogs.front() {
                self.push_demand(principal, next);
            }
        }
        Some((principal, claim))
    }

    /// Removes the session's demand, and returns its unused grant to the bucket.
    fn cancel_credit(&mut self, key: SessionKey) {
        let session = self.sessions.entry(key).or_default();
        let unused_bytes = std::mem::take(&mut session.granted_bytes);
        session.demanded_at = None;
        if let Some(queue_key) = session.queue_key.take() {
            self.remove_claim(queue_key);
        } else if let Some(bank) = self.banks.get_mut(&key.0) {
            bank.backlogs.retain(|waiting| waiting.session_id != key.1);
        }
        self.add_tokens(unused_bytes as f64);
    }

    fn queue_demand(&mut self, key: SessionKey, demand: Demand, output: &mut CreditOutput) {
        self.cancel_credit(key);
        self.charge_frame(key, 0, output);
        let session = self.sessions.entry(key).or_default();
        session.allowance.get_or_insert_default();
        if demand.max_bytes == 0 {
            return push_message(key, BankMessage::Grant(demand.build_full_grant()), output);
        }
        session.demanded_at = Some(self.refilled_at);
        self.recent_demands.push_back((self.refilled_at, key));
        let expected_bytes =
            compute_grant_bytes(demand, self.compute_share_bytes(self.backlog_count));
        let bank = self.banks.entry(key.0).or_default();
        bank.demanded_bytes = expected_bytes;
        let waiting = WaitingDemand {
            session_id: key.1,
            demand,
            queued_at: self.refilled_at,
        };
        bank.backlogs
            .extend(waiting.is_backlog().then_some(waiting));
        if !waiting.is_backlog() || bank.backlogs.len() == 1 {
            self.push_demand(key.0, waiting);
        }
    }

    /// Returns whether a claim was served.
    fn serve_next_claim(&mut self, output: &mut CreditOutput) -> bool {
        let waiting_count = self.queue.len();
        let share_bytes = self.compute_share_bytes(waiting_count);
        let must_defer_backlogs = self.is_catching_up && self.is_limiting(self.refilled_at);
        let queue_key = self
            .queue
            .iter()
            .find_map(|(&key, (_, claim))| match claim {
                Claim::Demand(waiting) if must_defer_backlogs && waiting.is_backlog() => None,
                _ => Some(key),
            });
        let Some((principal, claim)) = queue_key.and_then(|key| self.remove_claim(key)) else {
            return false;
        };
        let byte_count = match claim {
            Claim::Debt => self.clear_debt(principal),
            Claim::Demand(WaitingDemand {
                session_id,
                demand,
                queued_at,
            }) => {
                let byte_count = compute_grant_bytes(demand, share_bytes);
                if byte_count >= MIN_GRANT_BYTES {
                    let expires_at = self.refilled_at + MAX_ROUND_DURATION;
                    self.backlog_grant = (byte_count.min(share_bytes), expires_at);
                }
                let wait_us = (self.refilled_at - queued_at).as_micros();
                let grant = Grant {
                    demand_number: demand.number,
                    byte_count: byte_count as u32,
                    wait_us: wait_us.try_into().unwrap_or(u32::MAX),
                };
                self.send_grant((principal, session_id), grant, output);
                byte_count
            }
        };
        self.balance_bytes -= byte_count as f64;
        self.reserved_bytes = -(byte_count as f64);
        self.virtual_time += byte_count.div_ceil(waiting_count) as u64;
        true
    }

    /// Returns the size of the debt.
    fn clear_debt(&mut self, principal: Principal) -> usize {
        let max_bytes = self.compute_max_excess_bytes(principal);
        let bank = self.banks.entry(principal).or_default();
        // The bank has spent its share of the wait on the debt.
        self.excesses.add_bytes(principal, max_bytes, max_bytes);
        bank.metered_until = Some(self.refilled_at + METERING_DURATION);
        std::mem::take(&mut bank.debt_bytes)
    }

    fn send_grant(&mut self, key: SessionKey, grant: Grant, output: &mut CreditOutput) {
        let session = self.sessions.entry(key).or_default();
        (session.granted_bytes, session.queue_key) = (grant.byte_count as usize, None);
        session.demanded_at = None;
        (self.rate.window).record_grant(key.0, session.granted_bytes, self.refilled_at);
        self.update_allowance(key, output);
        push_message(key, BankMessage::Grant(grant), output);
    }

    /// Returns each active session's share of small requests per minute. Only its two highest bits are
    /// kept, so that it seldom changes.
    fn compute_small_request_rate(&self) -> u16 {
        let total_rate = 60.0 * SMALL_REQUEST_SHARE * self.rate.get_capacity() / REQUEST_COST_BYTES;
        let rate = ((total_rate / self.active_sessions.get_count().max(1) as f64) as u16).max(2);
        let shift = rate.ilog2() - 1;
        rate >> shift << shift
    }

    fn compute_allowance(&self) -> Allowance {
        let total_bytes = self.rate.get_capacity() * ALLOWANCE_DURATION.as_secs_f64();
        let share_bytes = MAX_GRANT_BYTES.min(total_bytes as usize / self.sessions.len().max(1));
        match share_bytes {
            _ if self.is_limiting(self.refilled_at) => Allowance::Congested {
                small_requests_per_minute: self.compute_small_request_rate(),
            },
            ..MIN_GRANT_BYTES => Allowance::default(),
            _ => Allowance::Burst(1 << share_bytes.ilog2()),
        }
    }

    /// Tells each session whose demand has just waited for [`WAIT_NOTICE_DELAY`] its allowance, unless it knows of the congestion.
    fn send_wait_notices(&mut self, output: &mut CreditOutput) {
        let now = self.refilled_at;
        let is_due = |(time, _): &mut (Instant, SessionKey)| *time + WAIT_NOTICE_DELAY <= now;
        while let Some((demanded_at, key)) = self.recent_demands.pop_front_if(is_due) {
            let allowance = self.compute_allowance();
            if let Some(session) = self.sessions.get_mut(&key)
                && session.demanded_at == Some(demanded_at)
                && matches!(session.allowance, Some(Allowance::Burst(_)))
            {
                session.allowance = Some(allowance);
                push_message(key, BankMessage::Allowance(allowance), output);
            }
        }
    }

    /// Tells an active session its allowance, if that has changed. An idle one costs no message.
    fn update_allowance(&mut self, key: SessionKey, output: &mut CreditOutput) {
        let allowance = self.compute_allowance();
        if let Some(session) = self.sessions.get_mut(&key)
            && session.allowance.is_some_and(|told| told != allowance)
        {
            session.allowance = Some(allowance);
            push_message(key, BankMessage::Allowance(allowance), output);
        }
    }
}

/// Returns the size of the grant for `demand`, if a session's share is `share_bytes`.
fn compute_grant_bytes(demand: Demand, share_bytes: usize) -> usize {
    let min_bytes = MAX_REQUEST_BYTES.min(demand.min_bytes as usize);
    share_bytes
        .min(demand.max_bytes as usize)
        .clamp(min_bytes, MAX_GRANT_BYTES)
}

fn push_message(
    (principal, session_id): SessionKey,
    message: BankMessage,
    output: &mut CreditOutput,
) {
    output.messages.push(AddressedMessage {
        bank_id: principal.bank_id,
        session_id,
        message,
    });
}
