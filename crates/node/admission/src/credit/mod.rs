//! Grants credit to the banks' sessions, so that together they send no more than the replica's link carries.
//!
//! TCP gives each of hundreds of banks as much of a full link as a peer, which stops the votes. So one token
//! bucket pays for every grant and for every request without one, and demands wait for it in a fair queue.
//!
//! While the link is idle, each request that has arrived returns its bytes to the bucket. The rate then bounds
//! only how fast the bytes on their way may grow, so a sender waits only behind bytes that the link has not delivered.

mod excess;
mod rate;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::credit::{Allowance, Demand, Grant, MAX_GRANT_BYTES, MIN_GRANT_BYTES};
use heronfield_protocol::request::{MAX_BANK_SESSION_COUNT, MAX_REQUEST_BYTES};
use heronfield_protocol::{BankMessage, Principal, ReplicaIndex, SessionId};
use parking_lot::Mutex;

use self::excess::Excess;
use self::rate::RateController;

/// The bucket holds the rate of this time: otherwise, and while the replica is limiting.
const BURST_DURATIONS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(10)];
/// The waiting sessions share the rate of this time in one round of grants: otherwise, and while limiting.
const ROUND_DURATIONS: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(100)];
/// Requests without a grant put the bucket into debt by at most the rate of this time.
const MAX_DEBT_DURATION: Duration = Duration::from_millis(100);
/// The headers of a frame's first packet, and the acknowledgement of its answer.
const FRAME_COST_BYTES: usize = 150;
/// What TLS and the frame header add to a record of a frame, and the most payload in one.
const RECORD_HEADER_BYTES: usize = 26;
const MAX_RECORD_BYTES: usize = 16 << 10;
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
/// While limiting, a bank that sends more than this beyond its grants and its share is not read for a while.
const MAX_EXCESS_BYTES: f64 = 65_536.0;
/// That share over what this replica grants to a backlog. A session needs only the grants of the faster replicas.
const SHARE_GAIN: f64 = 1.25;
/// While limiting, a bank's share is at most this fraction of the capacity, so one that fills the link has an excess.
const MAX_CAPACITY_SHARE: f64 = 0.75;
/// The longest pause of a bank, for each of its sessions: every connection is read once between two pauses.
pub(crate) const MAX_SESSION_PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = MAX_SESSION_PAUSE.saturating_mul(MAX_BANK_SESSION_COUNT as u32);
/// How long a pause is remembered after its end.
const PAUSE_RETENTION: Duration = Duration::from_secs(4);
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
    Request {
        byte_count: usize,
    },
    Demand(Demand),
    Closed,
}

#[derive(Default)]
pub(crate) struct CreditOutput {
    /// For the sessions of any bank loop.
    pub messages: Vec<AddressedMessage>,
    /// Sessions of the events that ignore their credit, and how long no session of their bank must be read.
    pub pauses: Vec<(SessionKey, Duration)>,
}

/// The virtual time at which a demand's bytes would be through, and its number in order of arrival.
type QueueKey = (u64, u64);

#[derive(Default)]
struct SessionCredit {
    /// What has not arrived of the last grant.
    granted_bytes: usize,
    queue_key: Option<QueueKey>,
    /// What the session was last told, or `None` if it has never sent a demand.
    allowance: Option<Allowance>,
    /// The bytes that were charged when they were read, and whose frames have not arrived.
    read_ahead_bytes: usize,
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
    refilled_at: Instant,
    exhausted_since: Option<Instant>,
    limiting_until: Instant,
    sessions: HashMap<SessionKey, SessionCredit>,
    active_sessions: ActiveSessions,
    queue: BTreeMap<QueueKey, (SessionKey, Demand, Instant)>,
    /// The bytes that a session would have been granted if it had always waited.
    virtual_time: u64,
    demand_count: u64,
    /// An entry outlives the bank's sessions.
    excesses: HashMap<Principal, Excess>,
    /// When the last pause of each bank that ignores its credit ends.
    pause_ends: BTreeMap<Principal, Instant>,
}

impl CreditScheduler {
    /// Creates a scheduler that knows nothing of the link.
    pub fn new_shared(now: Instant) -> SharedCreditScheduler {
        Arc::new(Mutex::new(Self {
            rate: RateController::new(now),
            balance_bytes: 0.0,
            refilled_at: now,
            exhausted_since: None,
            limiting_until: now,
            sessions: HashMap::new(),
            active_sessions: ActiveSessions {
                period_start: now,
                counts: [0; 2],
            },
            queue: BTreeMap::new(),
            virtual_time: 0,
            demand_count: 0,
            excesses: HashMap::new(),
            pause_ends: BTreeMap::new(),
        }))
    }

    /// Records the queueing delay of the input on the consensus connection of `peer`.
    pub fn record_peer_delay(&mut self, peer: ReplicaIndex, delay: Duration, now: Instant) {
        self.rate.update_estimates(self.is_limiting(now), now);
        self.rate.record_peer_delay(peer, delay, now);
    }

    /// Returns the bytes per second that the link is known to carry for the banks.
    pub fn get_capacity(&self) -> f64 {
        self.rate.get_capacity()
    }

    /// Returns whether the link was full within the last second, so that sessions must ask for credit.
    pub fn is_limiting(&self, now: Instant) -> bool {
        now < self.limiting_until
    }

    /// Applies `events` and grants what is due. Returns when to call it again, if demands wait.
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
                CreditEvent::Read { byte_count } => self.charge_read(key, byte_count, output),
                CreditEvent::Request { byte_count } => self.charge_request(key, byte_count, output),
                CreditEvent::Demand(demand) => self.queue_demand(key, demand, output),
                CreditEvent::Closed => {
                    self.cancel_credit(key);
                    self.sessions.remove(&key);
                }
            }
            self.update_allowance(key, output);
        }
        self.rate.update_estimates(self.is_limiting(now), now);
        while self.balance_bytes > 0.0 && self.grant_next_demand(output) {}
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
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.add_tokens(self.count_bytes_in(elapsed));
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

    fn charge_read(&mut self, key: SessionKey, byte_count: usize, output: &mut CreditOutput) {
        let session = self.sessions.entry(key).or_default();
        let request_bytes = session.read_ahead_bytes;
        session.read_ahead_bytes += byte_count;
        self.charge_input(key, byte_count, 0, request_bytes, output);
    }

    fn charge_request(&mut self, key: SessionKey, byte_count: usize, output: &mut CreditOutput) {
        let session = self.sessions.entry(key).or_default();
        self.active_sessions
            .record_frame(&mut session.active_at, self.refilled_at);
        let charged_bytes = byte_count.min(session.read_ahead_bytes);
        let stream_bytes = byte_count + RECORD_HEADER_BYTES * byte_count.div_ceil(MAX_RECORD_BYTES);
        session.read_ahead_bytes = session.read_ahead_bytes.saturating_sub(stream_bytes);
        self.charge_input(
            key,
            byte_count - charged_bytes,
            FRAME_COST_BYTES,
            charged_bytes,
            output,
        );
    }

    /// Charges `byte_count` bytes of a request, which follow `preceding_bytes` of it. No grant covers `overhead_bytes`.
    fn charge_input(
        &mut self,
        key: SessionKey,
        byte_count: usize,
        overhead_bytes: usize,
        preceding_bytes: usize,
        output: &mut CreditOutput,
    ) {
        let session = self.sessions.entry(key).or_default();
        let ungranted_bytes = byte_count.saturating_sub(session.granted_bytes);
        session.granted_bytes = session.granted_bytes.saturating_sub(byte_count);
        let was_paused = self.was_paused(key.0);
        // What has waited in a receive buffer is read faster than any link.
        let buffered_bytes = if was_paused { ungranted_bytes } else { 0 };
        self.rate
            .record_arrival(byte_count - buffered_bytes + overhead_bytes);
        self.charge_bucket(ungranted_bytes + overhead_bytes);
        if self.rate.is_idle() {
            self.add_tokens((byte_count + overhead_bytes) as f64);
        }
        if ungranted_bytes > 0 && (self.is_limiting(self.refilled_at) || was_paused) {
            // One request of any size is never an excess.
            let max_bytes = MAX_EXCESS_BYTES + preceding_bytes.min(MAX_REQUEST_BYTES) as f64;
            let pause = self.charge_excess(key.0, ungranted_bytes as f64, max_bytes);
            output.pauses.extend(pause.map(|duration| (key, duration)));
        }
    }

    /// A pause itself ends the congestion, so a bank's excess counts until it has needed none for a while.
    fn was_paused(&self, principal: Principal) -> bool {
        let pause_end = self.pause_ends.get(&principal);
        pause_end.is_some_and(|&time| self.refilled_at < time + PAUSE_RETENTION)
    }

    /// Returns how long `principal` must not be read, if its excess before `byte_count` is above `max_bytes`.
    fn charge_excess(
        &mut self,
        principal: Principal,
        byte_count: f64,
        max_bytes: f64,
    ) -> Option<Duration> {
        let now = self.refilled_at;
        let initial_rate = MAX_CAPACITY_SHARE * self.rate.get_capacity();
        let excess = self.excesses.entry(principal).or_insert(Excess {
            byte_count: 0.0,
            updated_at: now,
            max_rate: initial_rate,
        });
        let earlier = *excess;
        excess.byte_count += byte_count;
        if earlier.byte_count <= max_bytes {
            return None;
        }
        let max_rate = match self.was_paused(principal) {
            true => earlier.compute_max_rate(self.limiting_until, now),
            false => initial_rate,
        };
        let share = match self.is_limiting(now) {
            true => max_rate.min(SHARE_GAIN * self.compute_bank_rate(principal)),
            false => max_rate,
        };
        let earlier_bytes = (earlier.byte_count - share * (now - earlier.updated_at).as_secs_f64())
            .clamp(0.0, max_bytes + MAX_REQUEST_BYTES as f64);
        let excess = Excess {
            byte_count: earlier_bytes + byte_count,
            updated_at: now,
            max_rate,
        };
        self.excesses.insert(principal, excess);
        (earlier_bytes > max_bytes).then(|| {
            self.pause_ends
                .retain(|_, time| now < *time + PAUSE_RETENTION);
            let pause_s = (earlier_bytes + byte_count - MAX_EXCESS_BYTES) / share;
            let pause = MAX_PAUSE.min(Duration::from_secs_f64(pause_s));
            self.pause_ends.insert(principal, now + pause);
            pause
        })
    }

    /// Returns the bytes per second that the backlogs of `principal` are granted, counting at least one.
    fn compute_bank_rate(&self, principal: Principal) -> f64 {
        let demands = self.queue.values();
        let demand_count = demands.filter(|(key, ..)| key.0 == principal).count();
        self.compute_backlog_rate() * demand_count.max(1) as f64
    }

    /// Returns the bytes per second that a session with a backlog is granted. That includes what the sessions with
    /// small demands leave of an equal share.
    fn compute_backlog_rate(&self) -> f64 {
        let share_bytes = self.compute_share_bytes();
        let demands = self.queue.values();
        let grants = demands.map(|&(_, demand, _)| compute_grant_bytes(demand, share_bytes));
        let round_bytes = grants.sum::<usize>() + self.pause_ends.len() * share_bytes;
        self.rate.get_capacity() * share_bytes as f64 / round_bytes.max(share_bytes) as f64
    }

    /// Returns the most bytes that a waiting session is granted in one round, unless its request is larger.
    fn compute_share_bytes(&self) -> usize {
        let divide_rate =
            |duration| self.count_bytes_in(duration) as usize / self.queue.len().max(1);
        divide_rate(MAX_ROUND_DURATION)
            .clamp(MIN_GRANT_BYTES, EFFICIENT_GRANT_BYTES)
            .max(divide_rate(self.choose_duration(ROUND_DURATIONS)))
    }

    /// Removes the session's demand, and returns its unused grant to the bucket.
    fn cancel_credit(&mut self, key: SessionKey) {
        let session = self.sessions.entry(key).or_default();
        if let Some(queue_key) = session.queue_key.take() {
            self.queue.remove(&queue_key);
        }
        let unused_bytes = std::mem::take(&mut session.granted_bytes);
        self.add_tokens(unused_bytes as f64);
    }

    fn queue_demand(&mut self, key: SessionKey, demand: Demand, output: &mut CreditOutput) {
        self.cancel_credit(key);
        self.rate.record_arrival(FRAME_COST_BYTES);
        self.charge_bucket(FRAME_COST_BYTES);
        let session = self.sessions.entry(key).or_default();
        self.active_sessions
            .record_frame(&mut session.active_at, self.refilled_at);
        session.allowance.get_or_insert_default();
        if demand.max_bytes == 0 {
            return push_message(key, BankMessage::Grant(demand.build_full_grant()), output);
        }
        self.demand_count += 1;
        let byte_count = compute_grant_bytes(demand, MIN_GRANT_BYTES);
        let queue_key = (self.virtual_time + byte_count as u64, self.demand_count);
        session.queue_key = Some(queue_key);
        self.queue
            .insert(queue_key, (key, demand, self.refilled_at));
    }

    /// Returns whether a demand was waiting.
    fn grant_next_demand(&mut self, output: &mut CreditOutput) -> bool {
        let (waiting_count, share_bytes) = (self.queue.len(), self.compute_share_bytes());
        let Some((_, (key, demand, queued_at))) = self.queue.pop_first() else {
            return false;
        };
        let byte_count = compute_grant_bytes(demand, share_bytes);
        self.balance_bytes -= byte_count as f64;
        self.virtual_time += byte_count.div_ceil(waiting_count) as u64;
        let session = self.sessions.entry(key).or_default();
        (session.granted_bytes, session.queue_key) = (byte_count, None);
        self.update_allowance(key, output);
        let wait_us = (self.refilled_at - queued_at).as_micros();
        let grant = Grant {
            demand_number: demand.number,
            byte_count: byte_count as u32,
            wait_us: wait_us.try_into().unwrap_or(u32::MAX),
        };
        push_message(key, BankMessage::Grant(grant), output);
        true
    }

    /// Returns each active session's share of small requests per minute. Only its two highest bits are
    /// kept, so that it seldom changes.
    fn compute_small_request_rate(&self) -> u16 {
        let total_rate = 60.0 * SMALL_REQUEST_SHARE * self.rate.get_capacity() / REQUEST_COST_BYTES;
        let rate = ((total_rate / self.active_sessions.get_count().max(1) as f64) as u16).max(2);
        let shift = rate.ilog2() - 1;
        rate >> shift << shift
    }

    /// Tells an active session its allowance, if that has changed. An idle one costs no message.
    fn update_allowance(&mut self, key: SessionKey, output: &mut CreditOutput) {
        let total_bytes = self.rate.get_capacity() * ALLOWANCE_DURATION.as_secs_f64();
        let share_bytes = MAX_GRANT_BYTES.min(total_bytes as usize / self.sessions.len().max(1));
        let allowance = match share_bytes {
            _ if self.is_limiting(self.refilled_at) => Allowance::Congested {
                small_requests_per_minute: self.compute_small_request_rate(),
            },
            ..MIN_GRANT_BYTES => Allowance::default(),
            _ => Allowance::Burst(1 << share_bytes.ilog2()),
        };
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
