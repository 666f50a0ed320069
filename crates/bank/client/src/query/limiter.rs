//! Bounds the queries that one client has in flight. The thread that signs them and counts their
//! replies also signs the bank's payments.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Instant;

use heronfield_protocol::ActivityQuery;
use parking_lot::Mutex;

use super::budget_shares::BudgetShares;
use super::fair_semaphore::{FairSemaphore, Permit};

/// Enough for the default read budget of 200 queries a second at a latency of 0.6 s.
const MAX_QUERIES_PER_KIND: usize = 128;
/// A late query for details is repeated at all replicas. With more in flight, they would make each other late.
const MAX_DETAILS_QUERIES: usize = 12;

/// Each kind of query has its own limit, so that statements delay neither a receipt nor the first outcome of a used id.
#[derive(Default)]
pub(crate) struct QueryLimiter {
    semaphores: Mutex<HashMap<Discriminant<ActivityQuery>, Arc<FairSemaphore>>>,
    pub(super) budget_shares: BudgetShares,
    throttled_at: Mutex<Option<Instant>>,
    /// Each round of a page reader in flight holds a clone.
    round_token: Arc<()>,
}

impl QueryLimiter {
    /// Waits until `query` may be sent, behind the earlier queries of `caller_id` only.
    pub(super) async fn acquire_permit(&self, query: ActivityQuery, caller_id: u64) -> Permit {
        let max_count = match query {
            ActivityQuery::ReadDetails { .. } => MAX_DETAILS_QUERIES,
            _ => MAX_QUERIES_PER_KIND,
        };
        let semaphore = self
            .semaphores
            .lock()
            .entry(discriminant(&query))
            .or_insert_with(|| FairSemaphore::new(max_count))
            .clone();
        semaphore.acquire_permit(caller_id).await
    }

    /// Returns a token to hold during a round of a page reader.
    pub(super) fn start_round(&self) -> Arc<()> {
        Arc::clone(&self.round_token)
    }

    /// Returns the number of rounds in flight.
    pub(super) fn count_rounds(&self) -> u32 {
        Arc::strong_count(&self.round_token) as u32 - 1
    }

    pub(super) fn record_throttling(&self) {
        *self.throttled_at.lock() = Some(Instant::now());
    }

    /// Returns whether the ledger has answered `throttled` to any query since `time`.
    pub(super) fn is_throttled_since(&self, time: Instant) -> bool {
        *self.throttled_at.lock() >= Some(time)
    }
}
