//! The rate limit on view changes that no proven fault justifies.

use std::time::Duration;

use heronfield_protocol::TokenBucket;

const VIEW_CHANGE_INTERVAL: Duration = Duration::from_secs(20);
const BURST_COUNT: u32 = 4;

/// Allows one view change per [`VIEW_CHANGE_INTERVAL`], and [`BURST_COUNT`] in a row.
#[derive(Debug)]
pub(crate) struct ViewChangeBudget(TokenBucket);

impl Default for ViewChangeBudget {
    fn default() -> Self {
        Self(TokenBucket::new(VIEW_CHANGE_INTERVAL * BURST_COUNT))
    }
}

impl ViewChangeBudget {
    pub(crate) fn has_capacity(&self, now: Duration) -> bool {
        self.0.has_capacity(now)
    }

    pub(crate) fn charge_view_change(&mut self, now: Duration) {
        self.0.charge_cost(VIEW_CHANGE_INTERVAL, now);
    }
}
