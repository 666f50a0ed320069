//! The two times of a block, and the local clocks that they are chosen by and checked against.
//!
//! *Calendar time* follows the wall clocks and decides only which requests are valid. It decreases only
//! after a long backward step of a quorum's clocks, so that an expiry is final.
//!
//! *Block time* never decreases and expires holds, keys and ids, so it follows the *filtered
//! clocks* of a quorum: their wall clocks without any step that is not yet confirmed. While block time is
//! ahead of those, it runs at half speed.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::peer_message::ClockReport;
use heronfield_protocol::time::convert_to_microseconds;
use heronfield_protocol::{Block, BlockContext, Now, ReplicaIndex, Timestamp};

use crate::validation::{
    InvalidBlock, check_calendar_order, find_min_calendar_time, get_min_timestamp,
};

/// How far a block's times may be from a voter's clocks. A smaller clock step needs no confirmation.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);
/// A leader takes block time from its own clock while that is at most this far ahead of a quorum's.
const MAX_LEADER_LEAD: Duration = Duration::from_millis(100);
/// A voter waits until block time is at most this far ahead of its own clock, or of f+1 replicas' clocks.
const MAX_BLOCK_TIME_LEAD: Duration = Duration::from_millis(500);
/// A leader keeps its parent's calendar time while that is at most this far ahead of the clocks. Voters
/// allow [`MAX_CLOCK_SKEW`] more, and allow a decrease from as much less.
const MAX_CALENDAR_LEAD: Duration = MAX_CLOCK_SKEW.saturating_mul(3);
/// A clock step that nobody has corrected after this long is confirmed.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_secs(15 * 60);

/// A clock that runs at the rate of the local monotonic clock: its offset from that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct RunningClock(i128);

impl RunningClock {
    fn new(time: Timestamp, monotonic: Duration) -> Self {
        Self(i128::from(time.0) - i128::from(convert_to_microseconds(monotonic)))
    }

    fn read_time(self, monotonic: Duration) -> Timestamp {
        let time = self.0 + i128::from(convert_to_microseconds(monotonic));
        Timestamp(time.clamp(0, u64::MAX.into()) as u64)
    }
}

/// This replica's clocks, and the last that each peer has reported.
#[derive(Debug)]
pub(crate) struct BlockClock {
    own_index: ReplicaIndex,
    fault_limit: usize,
    filtered: RunningClock,
    /// Since when the wall clock has been more than [`MAX_CLOCK_SKEW`] from `filtered`, and the part of
    /// that step which has lasted throughout.
    step: Option<(Duration, RunningClock)>,
    /// The last wall and filtered clock of each replica, including this one.
    reports: BTreeMap<ReplicaIndex, [RunningClock; 2]>,
    /// The longest time for which each peer's last report may have been in transit.
    max_report_delays: BTreeMap<ReplicaIndex, Duration>,
    median_wall: RunningClock,
    /// The highest filtered clock that f+1 replicas have reached, and so an honest one.
    confirmed_filtered: RunningClock,
    /// The highest filtered clock that all but f of the reporting replicas have reached. A replica without a report is
    /// among the faulty ones, so those include f+1 honest replicas, and every honest leader confirms the same step.
    quorum_filtered: RunningClock,
    /// Certified block time, continued at three quarters of the monotonic rate. It bounds block time
    /// that is ahead of the clocks, which therefore catch up under a faulty leader too. It stays within
    /// [`MAX_CLOCK_SKEW`] of the certified time, so that no single block can expire holds early.
    slew_limit: RunningClock,
}

impl BlockClock {
    /// Trusts the wall clock: without an earlier reading, a step looks like an outage.
    pub(crate) fn new(own_index: ReplicaIndex, fault_limit: usize, now: Now) -> Self {
        let wall = RunningClock::new(now.wall, now.monotonic);
        Self {
            own_index,
            fault_limit,
            filtered: wall,
            step: None,
            reports: BTreeMap::new(),
            max_report_delays: BTreeMap::new(),
            median_wall: wall,
            confirmed_filtered: wall,
            quorum_filtered: wall,
            slew_limit: RunningClock(i128::MIN),
        }
    }

    /// Continues the filtered clock of `previous`, so that a new epoch confirms no step.
    pub(crate) fn inherit_filter(&mut self, previous: &Self) {
        (self.filtered, self.step) = (previous.filtered, previous.step);
        (self.quorum_filtered, self.slew_limit) = (previous.quorum_filtered, previous.slew_limit);
        self.confirmed_filtered = previous.confirmed_filtered;
    }

    /// Makes the filtered clock follow the wall clock, except across an unconfirmed step. `certified_timestamp` is that
    /// of the last committed block, or of the certified one that has opened a starting view.
    pub(crate) fn observe_clocks(&mut self, certified_timestamp: Timestamp, now: Now) {
        let wall = RunningClock::new(now.wall, now.monotonic);
        let (stepped_at, stepped) = self.step.unwrap_or((now.monotonic, wall));
        let stepped = wall.clamp(stepped.min(self.filtered), stepped.max(self.filtered));
        (self.filtered, self.step) =
            if is_within_skew(now.wall, self.filtered.read_time(now.monotonic)) {
                (wall, None)
            } else if now.monotonic >= stepped_at + STEP_CONFIRMATION_DELAY {
                (stepped, None)
            } else {
                (self.filtered, Some((stepped_at, stepped)))
            };
        let [min_limit, max_limit] = [Duration::ZERO, MAX_CLOCK_SKEW].map(|margin| {
            RunningClock::new(
                certified_timestamp.saturating_add(margin),
                get_slewed_monotonic(now),
            )
        });
        self.slew_limit = self.slew_limit.clamp(min_limit, max_limit);
    }

    pub(crate) fn build_report(&self, now: Now) -> ClockReport {
        ClockReport {
            wall: now.wall,
            filtered: now.wall.min(self.filtered.read_time(now.monotonic)),
        }
    }

    /// Records a peer's clocks. A forward step is confirmed once f+1 replicas have adopted it.
    pub(crate) fn record_report(&mut self, sender: ReplicaIndex, report: ClockReport, now: Now) {
        for (index, report) in [(sender, report), (self.own_index, self.build_report(now))] {
            let clocks = [report.wall, report.filtered];
            let [wall, mut filtered] = clocks.map(|time| RunningClock::new(time, now.monotonic));
            // A delayed report makes a clock look earlier, so the last reading stays while the delay explains the difference.
            if let Some([_, previous]) = self.reports.get(&index) {
                let max_delay = self.max_report_delays.get(&index).copied();
                let latest = report
                    .filtered
                    .saturating_add(max_delay.unwrap_or_default());
                filtered = (*previous).clamp(filtered, RunningClock::new(latest, now.monotonic));
            }
            self.reports.insert(index, [wall, filtered]);
        }
        let [walls, filtered] = [0, 1].map(|kind| {
            let mut clocks = Vec::from_iter(self.reports.values().map(|clocks| clocks[kind]));
            clocks.sort_unstable_by(|first, second| second.cmp(first));
            clocks
        });
        self.median_wall = walls[walls.len() / 2];
        self.quorum_filtered = filtered[(filtered.len() - 1).saturating_sub(self.fault_limit)];
        self.confirmed_filtered = filtered[self.fault_limit.min(filtered.len() - 1)];
        if let Some(&confirmed) = filtered.get(self.fault_limit) {
            let wall = RunningClock::new(now.wall, now.monotonic);
            self.filtered = self.filtered.max(confirmed.min(wall));
        }
    }

    /// Records that the next report of `sender` has been in transit for at most `max_delay`.
    pub(crate) fn record_max_report_delay(&mut self, sender: ReplicaIndex, max_delay: Duration) {
        self.max_report_delays.insert(sender, max_delay);
    }

    /// Returns the wall clock, or the replicas' median if that is later or they would refuse the wall clock.
    /// A proposal is also a vote, so a median that the wall clock contradicts needs the clocks of a quorum.
    fn get_calendar_time(&self, now: Now) -> Timestamp {
        let median = self.median_wall.read_time(now.monotonic);
        match self.is_skewed(now) {
            true if self.count_clocks_near_median(now) > 2 * self.fault_limit => median,
            true => now.wall,
            false => median.max(now.wall),
        }
    }

    fn count_clocks_near_median(&self, now: Now) -> usize {
        self.reports
            .values()
            .filter(|[wall, _]| !self.is_far_from_median(wall.read_time(now.monotonic), now))
            .count()
    }

    /// Returns the calendar time of a child of `parent` that is proposed now.
    pub(crate) fn choose_calendar_time(&self, parent: &BlockContext, now: Now) -> Timestamp {
        let time = self.get_calendar_time(now);
        find_min_calendar_time(parent)
            .filter(|min_time| min_time.duration_since(time) <= MAX_CALENDAR_LEAD)
            .map_or(time, |min_time| min_time.max(time))
    }

    /// Returns the block time of a block proposed `elapsed` after its parent.
    pub(crate) fn choose_timestamp(
        &self,
        parent_timestamp: Timestamp,
        elapsed: Duration,
        now: Now,
    ) -> Timestamp {
        let quorum_time = self.quorum_filtered.read_time(now.monotonic);
        Some(self.filtered.read_time(now.monotonic))
            .filter(|time| time.duration_since(quorum_time) <= MAX_LEADER_LEAD)
            .map_or(quorum_time, |time| time.max(quorum_time))
            .min(self.get_calendar_time(now))
            .max(parent_timestamp.saturating_add(elapsed.min(MAX_CLOCK_SKEW) / 2))
            .max(get_min_timestamp(parent_timestamp))
    }

    /// Checks the times of a block that no certificate covers, which may have been proposed long ago.
    /// Returns `false` if its block time is too far ahead for now.
    pub(crate) fn check_uncertified(
        &self,
        block: &Block,
        parent: &BlockContext,
        now: Now,
    ) -> Result<bool, InvalidBlock> {
        check_calendar_order(block, parent, now.wall)?;
        let is_unchanged = find_min_calendar_time(parent) == Some(block.calendar_time)
            && block.calendar_time.duration_since(now.wall) <= MAX_CALENDAR_LEAD + MAX_CLOCK_SKEW;
        let earliest_time = parent.timestamp.min(now.wall);
        let nearest_time = block.calendar_time.clamp(earliest_time, now.wall);
        if !is_unchanged && !is_within_skew(block.calendar_time, nearest_time) {
            return Err(InvalidBlock::ClockSkew(block.calendar_time));
        }
        Ok(self.has_reached_timestamp(block, parent, now))
    }

    /// Returns whether the block time of `block` is at most [`MAX_BLOCK_TIME_LEAD`] ahead of the clocks, or within
    /// the slew limit.
    pub(crate) fn has_reached_timestamp(
        &self,
        block: &Block,
        parent: &BlockContext,
        now: Now,
    ) -> bool {
        let own_time = self.build_report(now).filtered;
        let max_timestamp = own_time
            .max(self.confirmed_filtered.read_time(now.monotonic))
            .saturating_add(MAX_BLOCK_TIME_LEAD)
            .min(own_time.saturating_add(MAX_CLOCK_SKEW))
            .max(self.slew_limit.read_time(get_slewed_monotonic(now)))
            .max(get_min_timestamp(parent.timestamp));
        block.timestamp <= max_timestamp
    }

    /// Checks that the block of a vote holds neither time far behind.
    pub(crate) fn check_fresh(&self, block: &Block, now: Now) -> Result<(), InvalidBlock> {
        let quorum_time = self.quorum_filtered.read_time(now.monotonic).min(now.wall);
        let pairs = [
            (block.calendar_time, now.wall),
            (block.timestamp, quorum_time),
        ];
        match pairs
            .into_iter()
            .find(|&(time, clock)| clock.duration_since(time) > MAX_CLOCK_SKEW)
        {
            Some((time, _)) => Err(InvalidBlock::ClockSkew(time)),
            None => Ok(()),
        }
    }

    /// Returns the clocks by which the followers judge the proposals of this leader.
    pub(crate) fn estimate_voter_clocks(&self, now: Now) -> Now {
        let wall = self.get_calendar_time(now);
        Now { wall, ..now }
    }

    /// Returns the wall clock minus the replicas' median.
    pub(crate) fn get_offset_us(&self, now: Now) -> i64 {
        subtract_times(now.wall, self.median_wall.read_time(now.monotonic))
    }

    /// Returns the part of [`Self::get_offset_us`] that the transit times of the reports cannot explain.
    /// A delayed report makes its sender's clock look earlier, never later.
    fn compute_proven_offset_us(&self, now: Now) -> i64 {
        let mut min_offsets_us = Vec::from_iter(self.reports.iter().map(|(index, [wall, _])| {
            let max_delay = self.max_report_delays.get(index).copied();
            let latest_time = wall.read_time(now.monotonic + max_delay.unwrap_or_default());
            subtract_times(now.wall, latest_time).max(0)
        }));
        min_offsets_us.sort_unstable();
        let median_us = min_offsets_us.get(min_offsets_us.len() / 2);
        self.get_offset_us(now).min(*median_us.unwrap_or(&i64::MAX))
    }

    /// Returns whether this replica refuses the blocks of a leader with the median clock.
    pub(crate) fn is_skewed(&self, now: Now) -> bool {
        self.is_far_from_median(now.wall, now)
    }

    /// Like [`Self::is_skewed`], but false if the transit times of the reports can explain that.
    pub(crate) fn has_proven_skew(&self, now: Now) -> bool {
        self.compute_proven_offset_us(now).unsigned_abs() > convert_to_microseconds(MAX_CLOCK_SKEW)
    }

    /// Like [`Self::is_skewed`] for a replica whose wall clock shows `wall`.
    pub(crate) fn is_far_from_median(&self, wall: Timestamp, now: Now) -> bool {
        !is_within_skew(wall, self.median_wall.read_time(now.monotonic))
    }

    pub(crate) fn list_alarms(
        &self,
        committed_timestamp: Timestamp,
        now: Now,
    ) -> Vec<(String, String)> {
        let mut alarms = Vec::new();
        let mut check_offset = |kind: &str, offset_us: i64, limit: Duration, text: &str| {
            if offset_us.unsigned_abs() > convert_to_microseconds(limit) {
                let seconds = offset_us as f64 / 1e6;
                alarms.push((kind.to_owned(), format!("{text} by {seconds:+.1} s")));
            }
        };
        check_offset(
            "clock_offset",
            self.compute_proven_offset_us(now),
            MAX_CLOCK_SKEW / 2,
            "the wall clock differs from the median of the replicas",
        );
        check_offset(
            "clock_step",
            subtract_times(now.wall, self.build_report(now).filtered),
            MAX_CLOCK_SKEW,
            "block time ignores for 15 minutes that the wall clock has stepped",
        );
        check_offset(
            "block_time_ahead",
            subtract_times(committed_timestamp, self.get_calendar_time(now)).max(0),
            2 * MAX_CLOCK_SKEW,
            "block time runs at half speed because it is ahead of the clocks",
        );
        alarms
    }
}

fn get_slewed_monotonic(now: Now) -> Duration {
    now.monotonic * 3 / 4
}

fn is_within_skew(first: Timestamp, second: Timestamp) -> bool {
    first.0.abs_diff(second.0) <= convert_to_microseconds(MAX_CLOCK_SKEW)
}

fn subtract_times(first: Timestamp, second: Timestamp) -> i64 {
    let difference = i128::from(first.0) - i128::from(second.0);
    difference.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
