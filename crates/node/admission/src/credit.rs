//! Decides which sessions may send their backlog, so that banks do not fill the replica's link.
//!
//! TCP shares a full link equally among its flows, so hundreds of sending banks would leave the
//! replicas' own connections nothing. A backlog therefore waits at its bank until its demand is
//! granted, and only a limited number of banks hold a grant at a time:
//!
//! ```text
//! slots = max(MIN_SLOT_COUNT, 1 + the banks that completed a grant within their target delay)
//! ```
//!
//! By Little's law, a grant then takes about the target delay on a full link. On any other the number
//! of slots multiplies with each round trip. While answers lag, the minimum is one slot and the target
//! one round trip, which leaves part of the link idle. `docs/protocol.md` states the rules.

mod answer_lag;
mod demand_queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use heronfield_protocol::bank_message::{AddressedMessage, Credit, Demand, MAX_CREDIT_BYTES};
use heronfield_protocol::request::MAX_REQUEST_BYTES;
use heronfield_protocol::{BankId, BankMessage, Now, SessionId};

use self::answer_lag::AnswerLag;
use self::demand_queue::{DemandQueue, Position};

/// This many banks can always hold a grant. So few flows cannot starve another connection.
pub const MIN_SLOT_COUNT: usize = 8;
/// The separate slots of the banks whose last grant was held and not used.
const PROBATION_SLOT_COUNT: usize = 2;
/// The target delay of a grant is 1.5 round trips plus this.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// Grants are sized so that every waiting bank gets one within this time.
const ROUND_DURATION: Duration = Duration::from_millis(500);
/// What the slowest supported link, 20 Mbit/s, carries in one round.
const MIN_ROUND_BYTES: usize = 1 << 20;
/// Headers and signatures would take over a tenth of a smaller grant.
const MIN_GRANT_BYTES: usize = 4 << 10;
/// A grant loses its slot this long after its bytes were due. TCP retransmits after 200 ms.
const GRANT_TIMEOUT: Duration = Duration::from_millis(250);
/// A grant is unused if less than this fraction of it arrives.
const UNUSED_DIVISOR: usize = 8;
/// How far a bank's clock can move its demand in the queue.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(500);
/// Demands up to this age keep their order when their sessions reconnect after an outage.
const MAX_DEMAND_AGE: Duration = Duration::from_secs(3600);

/// The newest demand of a session.
struct OpenDemand {
    demand: Demand,
    position: Position,
    is_on_probation: bool,
    round_trip: Duration,
    target_delay: Duration,
    /// When it was granted, and how many bytes.
    grant: Option<(Duration, usize)>,
    received_bytes: usize,
}

/// It outlives the bank's connections, so reconnecting resets nothing.
#[derive(Default)]
struct BankUsage {
    /// The value of `equal_share_bytes` at which all banks have had as much as this one.
    served_bytes: usize,
    is_on_probation: bool,
    /// Its demands cannot precede this time, which each grant advances.
    min_position_time: Duration,
    /// Its key in `added_slots`.
    slot_expires_at: Duration,
}

/// The demands and grants of one replica, which its bank loops share.
#[derive(Default)]
pub struct CreditScheduler {
    demands: HashMap<(BankId, SessionId), OpenDemand>,
    banks: HashMap<BankId, BankUsage>,
    answer_lag: AnswerLag,
    queue: DemandQueue,
    probation_queue: DemandQueue,
    /// One for each bank that has lately completed a grant, with its expiry.
    added_slots: BTreeSet<(Duration, BankId)>,
    /// What a bank would have sent during congestion, had it always had an equal share.
    equal_share_bytes: usize,
    max_served_bytes: usize,
    /// The bytes received in the previous and the current round.
    round_bytes: [usize; 2],
    round_ends_at: Duration,
    /// The latest monotonic time that a bank loop has passed.
    now: Duration,
}

impl CreditScheduler {
    /// Queues `demand`, which ends the session's previous one. Returns the answer to an empty demand.
    pub fn record_demand(
        &mut self,
        (bank_id, session_id): (BankId, SessionId),
        demand: Demand,
        round_trip: Duration,
        now: Now,
    ) -> Option<AddressedMessage> {
        self.advance_time(now.monotonic);
        self.close_demand((bank_id, session_id));
        // A session needs the grants of most replicas, so all must serve the demands in one order.
        let earliest_us = now.wall.0.saturating_sub(MAX_DEMAND_AGE.as_micros() as u64);
        let offset = Duration::from_micros(demand.demanded_at.0.saturating_sub(earliest_us));
        let time = now.monotonic + offset.min(MAX_DEMAND_AGE + MAX_CLOCK_OFFSET);
        let bank = self.banks.entry(bank_id).or_default();
        let is_on_probation = bank.is_on_probation;
        let position = Position {
            time: time.max(bank.min_position_time),
            bank_id,
            session_id,
        };
        if demand.max_bytes == 0 {
            return Some(self.build_credit(position, demand, 0));
        }
        self.get_queue(is_on_probation).insert_demand(position);
        let open_demand = OpenDemand {
            demand,
            position,
            is_on_probation,
            round_trip,
            target_delay: round_trip * 3 / 2 + TARGET_QUEUE_DELAY,
            grant: None,
            received_bytes: 0,
        };
        self.demands.insert((bank_id, session_id), open_demand);
        None
    }

    /// Ends the demand of `sender`, whose granted bytes have all arrived or never will.
    pub fn close_demand(&mut self, sender: (BankId, SessionId)) {
        let now = self.now;
        let Some(open) = self.demands.remove(&sender) else {
            return;
        };
        let had_slot = self
            .get_queue(open.is_on_probation)
            .remove_demand(open.position);
        let Some((granted_at, granted_bytes)) = open.grant else {
            return;
        };
        let bank = self.banks.entry(sender.0).or_default();
        let is_used = open.received_bytes >= granted_bytes.max(MIN_GRANT_BYTES) / UNUSED_DIVISOR;
        bank.is_on_probation =
            !is_used && (bank.is_on_probation || now > granted_at + open.target_delay);
        if had_slot {
            self.added_slots.remove(&(bank.slot_expires_at, sender.0));
            bank.slot_expires_at = now
                + match self.answer_lag.is_lagging(now) {
                    true => open.round_trip,
                    false => open.target_delay,
                };
            self.added_slots.insert((bank.slot_expires_at, sender.0));
        }
    }

    /// Counts a request of `byte_count` bytes, with or without credit. Returns [`Self::is_overdrawn`].
    pub fn record_request(&mut self, sender: (BankId, SessionId), byte_count: usize) -> bool {
        self.round_bytes[1] += byte_count;
        if self.is_congested() {
            let bank_count = self.queue.count_banks();
            let bank = self.banks.entry(sender.0).or_default();
            bank.served_bytes = bank.served_bytes.max(self.equal_share_bytes) + byte_count;
            self.max_served_bytes = self.max_served_bytes.max(bank.served_bytes);
            self.equal_share_bytes += byte_count.div_ceil(bank_count);
        }
        if let Some(open) = self.demands.get_mut(&sender) {
            open.received_bytes += byte_count;
            self.answer_lag.record_request(sender.0, self.now);
            if open
                .grant
                .is_some_and(|(_, granted_bytes)| open.received_bytes < granted_bytes)
            {
                let (position, is_on_probation) = (open.position, open.is_on_probation);
                self.get_queue(is_on_probation)
                    .extend_grant(position, compute_transfer_time(byte_count));
            }
        }
        self.is_overdrawn(sender.0)
    }

    /// Records a reply or a refusal to `bank_id`.
    pub fn record_answer(&mut self, bank_id: BankId) {
        self.answer_lag.record_answer(bank_id, self.now);
    }

    /// Returns whether `bank_id` sends so far beyond its credit that it must not be read.
    pub fn is_overdrawn(&self, bank_id: BankId) -> bool {
        self.is_congested()
            && self.count_excess_bytes(bank_id) > MAX_REQUEST_BYTES + 2 * self.compute_share_bytes()
    }

    /// Grants as many demands as there are free slots, and appends the messages to `credits`.
    pub fn grant_credits(&mut self, now: Duration, credits: &mut Vec<AddressedMessage>) {
        self.advance_time(now);
        let slot_count = match self.answer_lag.is_lagging(now) {
            true => self.added_slots.len() + 1,
            false => MIN_SLOT_COUNT.max(self.added_slots.len() + 1),
        };
        let share_bytes = self.compute_share_bytes();
        for (is_on_probation, slot_count) in [(false, slot_count), (true, PROBATION_SLOT_COUNT)] {
            while let Some(position) = self.select_demand(is_on_probation, slot_count, share_bytes)
            {
                credits.push(self.grant_demand(position, share_bytes, now));
            }
        }
    }

    /// Returns when [`Self::grant_credits`] must be called if no frame arrives.
    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [&self.queue, &self.probation_queue].map(DemandQueue::get_deadline);
        deadlines.into_iter().flatten().min()
    }

    /// Returns the size of a grant with which every bank gets one in a round.
    fn compute_share_bytes(&self) -> usize {
        let round_bytes = self
            .round_bytes
            .into_iter()
            .fold(MIN_ROUND_BYTES, usize::max);
        (round_bytes / self.queue.count_banks().max(1)).clamp(MIN_GRANT_BYTES, MAX_CREDIT_BYTES)
    }

    fn is_congested(&self) -> bool {
        self.queue.count_waiting_banks() >= MIN_SLOT_COUNT
    }

    fn count_excess_bytes(&self, bank_id: BankId) -> usize {
        let served_bytes = self.banks.get(&bank_id).map_or(0, |bank| bank.served_bytes);
        served_bytes.saturating_sub(self.equal_share_bytes)
    }

    fn get_queue(&mut self, is_on_probation: bool) -> &mut DemandQueue {
        match is_on_probation {
            true => &mut self.probation_queue,
            false => &mut self.queue,
        }
    }

    fn advance_time(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.answer_lag.expire_requests(now);
        self.queue.expire_grants(now);
        self.probation_queue.expire_grants(now);
        while self.added_slots.first().is_some_and(|slot| slot.0 <= now) {
            self.added_slots.pop_first();
        }
        if now >= self.round_ends_at {
            let is_recent = now < self.round_ends_at + ROUND_DURATION;
            self.round_bytes = [if is_recent { self.round_bytes[1] } else { 0 }, 0];
            self.round_ends_at = now + ROUND_DURATION;
        }
        if self.queue.count_waiting_banks() == 0 {
            self.equal_share_bytes = self.equal_share_bytes.max(self.max_served_bytes);
        }
    }

    /// A bank with many sessions or large requests lets the others pass until they have had as much.
    fn select_demand(
        &self,
        is_on_probation: bool,
        slot_count: usize,
        share_bytes: usize,
    ) -> Option<Position> {
        let queue = if is_on_probation {
            &self.probation_queue
        } else {
            &self.queue
        };
        queue.select_demand(slot_count, |bank_id| {
            self.count_excess_bytes(bank_id) / (2 * share_bytes)
        })
    }

    fn grant_demand(
        &mut self,
        position: Position,
        share_bytes: usize,
        now: Duration,
    ) -> AddressedMessage {
        let open = self
            .demands
            .get_mut(&(position.bank_id, position.session_id));
        let open = open.expect("every queued position has a demand");
        let (demand, is_on_probation) = (open.demand, open.is_on_probation);
        let min_bytes = (demand.min_bytes as usize).min(MAX_REQUEST_BYTES);
        let byte_count = share_bytes.min(demand.max_bytes as usize).max(min_bytes);
        open.grant = Some((now, byte_count));
        let expires_at = now + open.target_delay + compute_transfer_time(min_bytes) + GRANT_TIMEOUT;
        self.get_queue(is_on_probation)
            .grant_demand(position, expires_at);
        self.banks
            .entry(position.bank_id)
            .or_default()
            .min_position_time = now + MAX_DEMAND_AGE - MAX_CLOCK_OFFSET;
        self.build_credit(position, demand, byte_count)
    }

    fn build_credit(
        &self,
        position: Position,
        demand: Demand,
        byte_count: usize,
    ) -> AddressedMessage {
        AddressedMessage {
            bank_id: position.bank_id,
            session_id: position.session_id,
            message: BankMessage::Credit(Credit {
                demand_number: demand.number,
                byte_count: byte_count as u32,
                is_congested: self.is_congested(),
            }),
        }
    }
}

/// Returns how long `byte_count` bytes take in one slot of the slowest supported link.
fn compute_transfer_time(byte_count: usize) -> Duration {
    ROUND_DURATION.mul_f64((byte_count * MIN_SLOT_COUNT) as f64 / MIN_ROUND_BYTES as f64)
}
