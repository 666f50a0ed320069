//! Tells the leader's bank loops when the next block is due, so that they read in step with the blocks.
//!
//! A request that arrives earlier only waits in the pool. If it waits in its socket instead, it shares one
//! wake-up and one batch of signatures with the others, and still joins the same block.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// With a shorter block interval, a batch saves little and the reads would take most of it.
const MIN_INTERVAL: Duration = Duration::from_micros(1200);

/// The last batch before a block delays its requests by its own duration, so it should be short.
const READS_PER_BLOCK: u32 = 2;
/// About the time that a bank loop and then the ordering loop take to wake up.
const WAKE_UP_TIME: Duration = Duration::from_micros(100);

/// The time of this replica's last proposal and the block interval, while it leads.
#[derive(Default)]
pub(super) struct BlockSchedule(Mutex<Option<(Instant, Duration)>>);

impl BlockSchedule {
    pub fn record_proposal(&self, now: Instant, interval: Duration) {
        *self.0.lock() = (interval >= MIN_INTERVAL).then_some((now, interval));
    }

    /// Returns the first time after `last_read_at` in the sequence of reads of which one precedes each
    /// block by `lead_time`, or `None` if blocks are not paced.
    pub fn find_read_time(&self, last_read_at: Instant, lead_time: Duration) -> Option<Instant> {
        let (proposed_at, block_interval) = (*self.0.lock())?;
        let interval = block_interval / READS_PER_BLOCK;
        let first_read_at = proposed_at + interval - lead_time.min(interval);
        // A small change of the phase or of `lead_time` must not repeat the last read.
        let elapsed = (last_read_at + interval / 4).checked_duration_since(first_read_at);
        let skipped_count = elapsed.map_or(0, |time| time.as_nanos() / interval.as_nanos() + 1);
        let read_at = first_read_at + interval * u32::try_from(skipped_count).ok()?;
        // A proposal must not postpone a read that is overdue.
        Some(read_at.min(last_read_at + interval + interval / 2))
    }
}

/// How long before a block a bank loop must start to read.
#[derive(Default)]
pub(super) struct LeadTime {
    mean_batch_time: Duration,
}

impl LeadTime {
    /// Records the time from the start of a read until its requests were verified.
    pub fn record_batch(&mut self, batch_time: Duration) {
        self.mean_batch_time = (self.mean_batch_time * 15 + batch_time) / 16;
    }

    pub fn get_duration(&self) -> Duration {
        self.mean_batch_time * 2 + WAKE_UP_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_just_before_each_block_and_once_in_between() {
        let (schedule, origin) = (BlockSchedule::default(), Instant::now());
        let get_time = |offset_us| origin + Duration::from_micros(offset_us);
        let lead_time = Duration::from_micros(400);
        assert_eq!(schedule.find_read_time(origin, lead_time), None);
        schedule.record_proposal(get_time(10_000), Duration::from_micros(2500));
        for (last_read_us, expected_us) in [
            (0, 1875),
            (9600, 10_850),
            (10_800, 12_100),
            (12_150, 13_350),
            (21_000, 22_100),
        ] {
            let actual = schedule.find_read_time(get_time(last_read_us), lead_time);
            assert_eq!(actual, Some(get_time(expected_us)));
        }
        schedule.record_proposal(origin, Duration::from_micros(800));
        assert_eq!(schedule.find_read_time(origin, lead_time), None);
    }
}
