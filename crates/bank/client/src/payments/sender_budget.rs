//! Limits the share of a client's queries that the records of any one other bank can cause.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use heronfield_protocol::BankId;
use parking_lot::Mutex;

/// How long one sender's records may occupy all of the client's queries at once.
const BURST_TIME: Duration = Duration::from_secs(4);
/// Afterwards they get this fraction of the time.
const SHARE_DIVISOR: u32 = 4;
/// Queries that were in flight together can exceed the burst, up to this factor.
const MAX_DEBT_FACTOR: u32 = 2;

/// A token bucket per sender, as the time at which it is full again.
#[derive(Default)]
pub(super) struct SenderBudgets(Mutex<HashMap<BankId, Instant>>);

impl SenderBudgets {
    pub(super) fn has_budget(&self, sender_id: BankId, now: Instant) -> bool {
        let refilled_at = self.0.lock().get(&sender_id).copied();
        refilled_at.is_none_or(|time| time < now + BURST_TIME * SHARE_DIVISOR)
    }

    pub(super) fn add_cost(&self, sender_id: BankId, cost: Duration, now: Instant) {
        let mut buckets = self.0.lock();
        let refilled_at = buckets.entry(sender_id).or_insert(now);
        let max_time = now + BURST_TIME * SHARE_DIVISOR * MAX_DEBT_FACTOR;
        *refilled_at = max_time.min(now.max(*refilled_at) + cost * SHARE_DIVISOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_a_flooding_sender_to_its_share_and_no_other_sender() {
        let (budgets, start) = (SenderBudgets::default(), Instant::now());
        let (step, mut used_time) = (Duration::from_millis(10), Duration::ZERO);
        for now in (0..10_000).map(|index| start + step * index) {
            if budgets.has_budget(BankId(1), now) {
                budgets.add_cost(BankId(1), step, now);
                used_time += step;
            }
            assert!(budgets.has_budget(BankId(2), now));
        }
        assert_eq!(used_time.as_secs_f64().round(), 100.0 / 4.0 + 4.0);
    }
}
