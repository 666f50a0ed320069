//! Tracks whether a catch-up converges, over its state transfers and its fetches and execution of blocks.

use std::ops::Range;
use std::time::Duration;

use heronfield_protocol::Timestamp;

/// A recovery normally needs one state transfer. This many without becoming ready raise an alarm.
const STALLED_TRANSFER_COUNT: u32 = 4;
/// A lag that has not shrunk over this period raises an alarm.
const LAG_PERIOD: Duration = Duration::from_secs(20);
/// A shorter transfer consists mostly of round trips and syncs, so a free link would not shorten it.
const LONG_TRANSFER_DURATION: Duration = Duration::from_secs(5);
/// A backlog that spans less block time than this is always executed.
const MIN_SKIPPED_BACKLOG: Duration = Duration::from_secs(2);
/// The time over which the progress through a backlog is measured.
const BACKLOG_PERIOD: Duration = Duration::from_secs(1);
/// A backlog is skipped if its execution would take more periods than this.
const MAX_BACKLOG_PERIOD_COUNT: u32 = 3;

/// What has happened since the replica last became ready.
#[derive(Debug, Default)]
pub(super) struct CatchUp {
    transfer_count: u32,
    transfer_started_at: Option<Duration>,
    /// The durations of the last transfer and of the one before it.
    transfer_durations: [Duration; 2],
    /// Whether the current or last transfer has had the link alone.
    is_transfer_exclusive: bool,
    /// The time and the lag in blocks at the start of the current period.
    lag_sample: Option<(Duration, u64)>,
    /// The lags at the start and the end of the last period, if the second is not smaller.
    stalled_lags: Option<(u64, u64)>,
    /// The time and the backlog at the start of the current [`BACKLOG_PERIOD`].
    backlog_sample: Option<(Duration, Range<Timestamp>)>,
    /// How often a backlog was skipped.
    skip_count: u32,
    /// The backlog that the last skip has left, which the next must halve. `None` until it is measured.
    backlog_after_skip: Option<Duration>,
}

impl CatchUp {
    /// Records the start of a transfer, and returns whether it should have the link alone.
    ///
    /// The blocks that were fetched during the last transfer were of no use, and crossed the link again
    /// as records. Repeating that diverges unless the link is twice as fast as the load. So transfers
    /// run alone for as long as that shortens them.
    pub(super) fn start_transfer(&mut self, now: Duration) -> bool {
        let [last, earlier] = self.transfer_durations;
        self.is_transfer_exclusive =
            last > LONG_TRANSFER_DURATION && (!self.is_transfer_exclusive || last < earlier);
        self.transfer_count = self.transfer_count.saturating_add(1);
        self.transfer_started_at = Some(now);
        self.is_transfer_exclusive
    }

    /// Records the `backlog` between execution and the stable checkpoint, and returns whether a transfer is to skip it.
    ///
    /// With execution as fast as its peers', and those busy for a fraction u of the time, a backlog of B seconds
    /// takes B u / (1 - u). A transfer replays the records on many threads, and repeats no read.
    pub(super) fn skip_backlog(
        &mut self,
        backlog: Option<Range<Timestamp>>,
        now: Duration,
    ) -> bool {
        let Some(backlog) = backlog else {
            self.backlog_sample = None;
            self.backlog_after_skip.get_or_insert_default();
            return false;
        };
        let get_span = |backlog: &Range<Timestamp>| backlog.end.duration_since(backlog.start);
        let span = get_span(&backlog);
        let left_span = match self.skip_count {
            0 => Duration::ZERO,
            _ => *self.backlog_after_skip.get_or_insert(span),
        };
        let (sampled_at, earlier) = self.backlog_sample.get_or_insert((now, backlog.clone()));
        if now < *sampled_at + BACKLOG_PERIOD {
            return false;
        }
        let gain = get_span(earlier).saturating_sub(span);
        // Without new checkpoints the backlog ends anyway, and the peers may be unable to serve.
        let should_skip = earlier.end < backlog.end
            && span >= MIN_SKIPPED_BACKLOG.max(2 * left_span)
            && span > gain * MAX_BACKLOG_PERIOD_COUNT;
        self.backlog_sample = (!should_skip).then_some((now, backlog));
        if should_skip {
            (self.skip_count, self.backlog_after_skip) = (self.skip_count.saturating_add(1), None);
        }
        should_skip
    }

    /// Records that a state is loaded.
    pub(super) fn finish_transfer(&mut self, now: Duration) {
        if let Some(started_at) = self.transfer_started_at.take() {
            self.transfer_durations = [now - started_at, self.transfer_durations[0]];
        }
        self.backlog_sample = None;
        // The first transfer lasts as long as the size of the state requires, and so may add to the lag.
        if self.transfer_count + self.skip_count <= 1 {
            self.lag_sample = None;
        }
    }

    /// Records the count of unexecuted committed blocks, or `None` if the replica has caught up.
    pub(super) fn record_lag(&mut self, lag: Option<u64>, now: Duration) {
        let Some(lag) = lag else {
            (self.lag_sample, self.stalled_lags) = (None, None);
            return;
        };
        let (sampled_at, earlier_lag) = *self.lag_sample.get_or_insert((now, lag));
        if now >= sampled_at + LAG_PERIOD {
            self.lag_sample = Some((now, lag));
            self.stalled_lags = (lag >= earlier_lag).then_some((earlier_lag, lag));
        }
    }

    /// Returns the text of the alarm `catch_up_stalled`, if it is raised.
    pub(super) fn describe_stall(&self, catch_up_bytes: usize) -> Option<String> {
        if self.transfer_count >= STALLED_TRANSFER_COUNT {
            return Some(format!(
                "{} state transfers ended after the next block was evicted; \
                 raise consensus.catch_up_bytes ({catch_up_bytes}) or speed up this replica's disk and network",
                self.transfer_count - 1,
            ));
        }
        if self.skip_count >= STALLED_TRANSFER_COUNT {
            return Some(format!(
                "{} state transfers have replaced blocks that waited for execution; \
                 this replica's execution is not faster than the load",
                self.skip_count
            ));
        }
        let (earlier_lag, lag) = self.stalled_lags?;
        Some(format!(
            "the lag went from {earlier_lag} to {lag} blocks in {} s or more; \
             this replica's network, disk or execution is not faster than the load",
            LAG_PERIOD.as_secs()
        ))
    }
}
