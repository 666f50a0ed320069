//! The demands that wait for a slot, and those that hold one. All sessions of a bank share a slot.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use heronfield_protocol::{BankId, SessionId};

/// Identifies a demand, and orders it among the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub time: Duration,
    pub bank_id: BankId,
    pub session_id: SessionId,
}

/// A multiset of banks.
#[derive(Default)]
struct SessionCounts(HashMap<BankId, usize>);

impl SessionCounts {
    fn add_session(&mut self, bank_id: BankId) {
        *self.0.entry(bank_id).or_default() += 1;
    }

    fn remove_session(&mut self, bank_id: BankId) {
        if let Some(count @ 2..) = self.0.remove(&bank_id) {
            self.0.insert(bank_id, count - 1);
        }
    }
}

#[derive(Default)]
pub(super) struct DemandQueue {
    waiting: BTreeSet<Position>,
    waiting_banks: SessionCounts,
    /// With the time at which each loses its slot.
    granted: BTreeMap<Position, Duration>,
    granted_banks: SessionCounts,
    /// No later than the earliest time in `granted`.
    next_expiry: Option<Duration>,
}

impl DemandQueue {
    pub fn insert_demand(&mut self, position: Position) {
        self.waiting.insert(position);
        self.waiting_banks.add_session(position.bank_id);
    }

    /// Returns whether the demand held a slot.
    pub fn remove_demand(&mut self, position: Position) -> bool {
        if self.waiting.remove(&position) {
            self.waiting_banks.remove_session(position.bank_id);
        }
        let had_slot = self.granted.remove(&position).is_some();
        if had_slot {
            self.granted_banks.remove_session(position.bank_id);
        }
        had_slot
    }

    /// Returns the first demand among those of the lowest rank, if one of `slot_count` slots is free.
    ///
    /// A demand that precedes all granted ones needs no slot. Those may wait for other replicas,
    /// whose slots this one holds.
    pub fn select_demand(
        &self,
        slot_count: usize,
        get_rank: impl Fn(BankId) -> usize,
    ) -> Option<Position> {
        let has_first_rank = |position: &Position| get_rank(position.bank_id) == 0;
        let mut waiting = self.waiting.iter().copied();
        if self.granted_banks.0.len() >= slot_count {
            let first_granted = self.granted.keys().next()?;
            return waiting
                .next()
                .filter(|first| first < first_granted && has_first_rank(first));
        }
        let first = waiting.clone().find(has_first_rank);
        first.or_else(|| waiting.min_by_key(|position| get_rank(position.bank_id)))
    }

    pub fn grant_demand(&mut self, position: Position, expires_at: Duration) {
        self.remove_demand(position);
        self.granted.insert(position, expires_at);
        self.granted_banks.add_session(position.bank_id);
        self.next_expiry = self.next_expiry.into_iter().chain([expires_at]).min();
    }

    pub fn extend_grant(&mut self, position: Position, duration: Duration) {
        if let Some(expires_at) = self.granted.get_mut(&position) {
            *expires_at += duration;
        }
    }

    pub fn expire_grants(&mut self, now: Duration) {
        if self.next_expiry.is_some_and(|time| time <= now) {
            for (position, _) in self.granted.extract_if(.., |_, time| *time <= now) {
                self.granted_banks.remove_session(position.bank_id);
            }
            self.next_expiry = self.granted.values().copied().min();
        }
    }

    /// Returns when a slot may become free for a waiting demand.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.next_expiry.filter(|_| !self.waiting.is_empty())
    }

    pub fn count_waiting_banks(&self) -> usize {
        self.waiting_banks.0.len()
    }

    /// Counts a bank twice if it both waits and holds a slot.
    pub fn count_banks(&self) -> usize {
        self.count_waiting_banks() + self.granted_banks.0.len()
    }
}
