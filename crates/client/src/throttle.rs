//! Keeps a bank's resends from starving its queries, on which the id index and so its new payments depend.
//!
//! The ledger admits writes up to the whole read budget, but queries only up to half of it. So a client
//! whose writes exhaust the budget sends none until most of it has refilled. The wall clock schedules that
//! pause, so that all processes of the bank make it together.

use std::time::{Duration, Instant};

use futures_timer::Delay;
use heronfield_protocol::Timestamp;

use crate::Client;

/// The time from one pause to the next. This and the next two are percentages of `read_budget_us`.
const PERIOD_PERCENT: u64 = 200;
/// Less than the budget holds, so a pause wastes none of it.
const PAUSE_PERCENT: u64 = 80;
/// This far into a pause, the debt is below the limit for queries.
const QUERY_OFFSET_PERCENT: u64 = 60;

/// A time relative to the periodic pauses.
struct PausePhase {
    budget_us: u64,
    now: Timestamp,
}

impl PausePhase {
    fn scale_budget(&self, percent: u64) -> Duration {
        Duration::from_micros(self.budget_us.saturating_mul(percent) / 100)
    }

    /// Returns the time since the start of the last pause.
    fn get_offset(&self) -> Duration {
        let period_us = self.scale_budget(PERIOD_PERCENT).as_micros() as u64;
        Duration::from_micros(self.now.0 % period_us.max(1))
    }

    /// Returns how long a write waits if the last one was throttled `throttling_age` ago.
    fn get_write_delay(&self, throttling_age: Duration) -> Duration {
        // Two periods always include a whole pause.
        match throttling_age < self.scale_budget(2 * PERIOD_PERCENT) {
            true => (self.scale_budget(PAUSE_PERCENT)).saturating_sub(self.get_offset()),
            false => Duration::ZERO,
        }
    }

    fn get_query_delay(&self) -> Duration {
        let (query_offset, offset) = (self.scale_budget(QUERY_OFFSET_PERCENT), self.get_offset());
        (query_offset.checked_sub(offset))
            .unwrap_or(query_offset + self.scale_budget(PERIOD_PERCENT) - offset)
    }
}

impl Client {
    fn read_pause_phase(&self) -> PausePhase {
        PausePhase {
            budget_us: self.get_genesis().parameters.read_budget_us,
            now: Timestamp::read_clock(),
        }
    }

    /// Notes that a write was `throttled` by the read budget. See [`Self::wait_for_read_budget`].
    pub fn record_throttled_write(&self) {
        *self.get_write_throttling_time().lock() = Some(Instant::now());
    }

    /// Shortly after [`Self::record_throttled_write`], waits for the end of the current pause, in which the
    /// read budget refills for the bank's queries. It never takes more than half of the remaining time.
    ///
    /// [`Self::execute_batch`] calls both. So should a caller that resends with [`Self::submit_operations`].
    pub async fn wait_for_read_budget(&self) {
        let Some(throttled_at) = *self.get_write_throttling_time().lock() else {
            return;
        };
        let delay = (self.read_pause_phase()).get_write_delay(throttled_at.elapsed());
        if !delay.is_zero() && delay <= self.get_remaining_time() / 2 {
            Delay::new(delay).await;
        }
    }

    /// Returns the time until a pause of the bank's writes next admits a query.
    pub(crate) fn get_query_delay(&self) -> Duration {
        self.read_pause_phase().get_query_delay()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn schedule_queries_within_the_pause_of_throttled_writes() {
        for (now_ms, age_ms, write_delay_ms, query_delay_ms) in [
            (7_000, 0, 400, 300),
            (7_350, 1_999, 50, 950),
            (7_400, 0, 0, 900),
            (7_100, 2_000, 0, 200),
        ] {
            let phase = PausePhase {
                budget_us: 500_000,
                now: Timestamp(now_ms * 1_000),
            };
            let write_delay = phase.get_write_delay(Duration::from_millis(age_ms));
            assert_eq!(write_delay.as_millis(), write_delay_ms);
            assert_eq!(phase.get_query_delay().as_millis(), query_delay_ms);
        }
    }
}
