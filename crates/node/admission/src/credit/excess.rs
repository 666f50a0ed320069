//! How fast a bank that ignores its credit is read.

use std::time::{Duration, Instant};

use super::MAX_SESSION_PAUSE;

/// The share of a bank that keeps being paused halves in this time of limiting, and doubles in that time without.
const SHARE_HALVING_TIME: Duration = Duration::from_millis(300);
const SHARE_DOUBLING_TIME: Duration = Duration::from_secs(5);
/// It does not fall below these bytes per second.
const MIN_PAUSED_RATE: f64 = 32_768.0;

/// What the sessions of one bank have sent beyond their grants and its share.
#[derive(Clone, Copy)]
pub(super) struct Excess {
    pub byte_count: f64,
    pub updated_at: Instant,
    /// The most bytes per second of the bank's share.
    pub max_rate: f64,
}

impl Excess {
    /// Returns `max_rate` at `now` for a bank that keeps being paused.
    ///
    /// Replicas read such a bank at different times and fetch from each other what they lack, so its requests fill
    /// the links at a fraction of their capacity.
    pub fn compute_max_rate(&self, limiting_until: Instant, now: Instant) -> f64 {
        let limiting_end = limiting_until.clamp(self.updated_at, now);
        // A long pause shows nothing about the rate that the links bear.
        let idle_time = MAX_SESSION_PAUSE.min(now - limiting_end);
        let exponent = idle_time.div_duration_f64(SHARE_DOUBLING_TIME)
            - (limiting_end - self.updated_at).div_duration_f64(SHARE_HALVING_TIME);
        MIN_PAUSED_RATE.max(self.max_rate * exponent.exp2())
    }
}
