//! Limits a peer's fetches to what an honest one can need.
//!
//! An honest peer fetches each block once, and again only after a lost response or a restart. So its quota grows with
//! the blocks that this replica stores, and a faulty peer costs the uplink about as much as two that lack every block.

use std::time::Duration;

/// How often a peer may fetch each block.
const COPY_COUNT: u64 = 2;
/// What a peer may fetch beyond that, for repeated restarts in an idle network.
const BYTES_PER_MILLISECOND: u64 = 1_000;
/// The most unused quota, which covers the default tail twice.
const MAX_BYTES: u64 = 192 << 20;

/// The bytes that one peer has fetched, against those that it has earned.
#[derive(Debug, Default)]
pub(crate) struct FetchQuota {
    /// Includes the quota that has lapsed.
    spent_bytes: u64,
}

impl FetchQuota {
    /// Returns whether the peer may fetch, once this replica has stored blocks of `stored_bytes`.
    pub(crate) fn has_capacity(&mut self, stored_bytes: u64, now: Duration) -> bool {
        let earned_bytes =
            COPY_COUNT * stored_bytes + BYTES_PER_MILLISECOND * now.as_millis() as u64;
        self.spent_bytes = self.spent_bytes.max(earned_bytes.saturating_sub(MAX_BYTES));
        self.spent_bytes <= earned_bytes
    }

    /// Charges a response, which may exceed the quota.
    pub(crate) fn charge_bytes(&mut self, byte_count: usize) {
        self.spent_bytes += byte_count as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many responses of 1 MB the peer gets at once.
    fn count_responses(quota: &mut FetchQuota, stored_mb: u64, now_s: u64) -> usize {
        let fetch = || {
            let has_capacity =
                quota.has_capacity(stored_mb * 1_000_000, Duration::from_secs(now_s));
            has_capacity.then(|| quota.charge_bytes(1_000_000))
        };
        std::iter::from_fn(fetch).count()
    }

    #[test]
    fn serve_each_block_twice_and_save_a_limited_quota() {
        let mut quota = FetchQuota::default();
        let counts = [(10, 0), (10, 0), (15, 0), (15, 3), (5_000, 1_000)]
            .map(|(stored_mb, now_s)| count_responses(&mut quota, stored_mb, now_s));
        assert_eq!(counts, [21, 0, 10, 3, 202]);
    }
}
