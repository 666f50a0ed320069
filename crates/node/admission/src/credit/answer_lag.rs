//! Whether the cluster answers the granted requests as fast as this replica receives them.
//!
//! It does not while commits stall, or while the leader's link is fuller than this one. Only spare
//! bandwidth ends either state.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use heronfield_protocol::BankId;

/// A request is overdue after twice the lowest recent latency plus this.
const LATENCY_MARGIN: Duration = Duration::from_millis(50);
/// Fewer banks with an overdue request may have lost a packet, or be faulty.
const MIN_OVERDUE_COUNT: usize = 4;
/// Requests and latencies are forgotten after this time.
const MAX_AGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct AnswerLag {
    /// When each bank's first granted request since its last answer arrived.
    arrival_times: HashMap<BankId, Duration>,
    arrivals: BTreeSet<(Duration, BankId)>,
    min_latency: Duration,
    min_latency_expires_at: Duration,
}

impl AnswerLag {
    pub fn record_request(&mut self, bank_id: BankId, now: Duration) {
        let arrived_at = *self.arrival_times.entry(bank_id).or_insert(now);
        self.arrivals.insert((arrived_at, bank_id));
    }

    pub fn record_answer(&mut self, bank_id: BankId, now: Duration) {
        let Some(arrived_at) = self.arrival_times.remove(&bank_id) else {
            return;
        };
        self.arrivals.remove(&(arrived_at, bank_id));
        if now - arrived_at <= self.min_latency || now >= self.min_latency_expires_at {
            (self.min_latency, self.min_latency_expires_at) = (now - arrived_at, now + MAX_AGE);
        }
    }

    pub fn expire_requests(&mut self, now: Duration) {
        while let Some(&(arrived_at, bank_id)) = self.arrivals.first()
            && arrived_at + MAX_AGE <= now
        {
            self.arrivals.pop_first();
            self.arrival_times.remove(&bank_id);
        }
    }

    pub fn is_lagging(&self, now: Duration) -> bool {
        let arrival = self.arrivals.iter().nth(MIN_OVERDUE_COUNT - 1);
        arrival.is_some_and(|arrival| arrival.0 + 2 * self.min_latency + LATENCY_MARGIN < now)
    }
}
