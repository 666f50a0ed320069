//! Paces each caller's queries to its share of the bank's read budget.
//!
//! Once that budget is exhausted, the ledger throttles the look-ups and queries of all callers, and the caller with the
//! most retries in flight gets the refill. So no caller may exhaust it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The percentage of the refill that queries get. The rest is for look-ups, whose cost only the ledger knows.
const QUERY_RATE_PERCENT: u32 = 90;
/// Queries are throttled at half of the budget, and a burst takes at most half of that.
const BURST_DIVISOR: u32 = 4;

/// A token bucket per caller, as the time at which it is full again. Those that are not full share the refill equally.
#[derive(Default)]
pub(super) struct BudgetShares(Mutex<HashMap<u64, Instant>>);

impl BudgetShares {
    /// Charges `cost` of a read budget of `capacity` to `caller_id`, and returns the delay before its query may be sent.
    /// Returns `None`, and charges nothing, unless that is below `max_delay`.
    pub fn reserve_cost(
        &self,
        caller_id: u64,
        [cost, capacity]: [Duration; 2],
        now: Instant,
        max_delay: Duration,
    ) -> Option<Duration> {
        let mut buckets = self.0.lock();
        buckets.retain(|_, refilled_at| *refilled_at > now);
        let debt = *buckets.entry(caller_id).or_insert(now) - now;
        let delay = debt.saturating_sub(capacity / BURST_DIVISOR);
        let share_cost = cost * buckets.len() as u32 * 100 / QUERY_RATE_PERCENT;
        (delay < max_delay).then(|| {
            buckets.insert(caller_id, now + debt + share_cost);
            delay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_only_the_caller_that_exceeds_its_share() {
        let (shares, now) = (BudgetShares::default(), Instant::now());
        let reserve_cost = |caller_id| {
            let costs = [9, 400].map(Duration::from_millis);
            let delay = shares.reserve_cost(caller_id, costs, now, Duration::from_millis(200));
            delay.map(|delay| delay.as_millis())
        };
        let delays = Vec::from_iter(std::iter::from_fn(|| reserve_cost(1)));
        assert_eq!((delays.len(), delays[10], delays[29]), (30, 0, 190));
        let delays = Vec::from_iter(std::iter::from_fn(|| reserve_cost(2)));
        assert_eq!((delays.len(), delays[5], delays[14]), (15, 0, 180));
    }
}
