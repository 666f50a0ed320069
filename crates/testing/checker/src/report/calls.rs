//! The figures of one period, from the times at which each bank's calls started and ended.

use std::fmt::{self, Display};
use std::ops::Range;

use serde::Serialize;

/// A backlog has drained once no call takes longer than this.
const MAX_DRAINED_LATENCY_US: u64 = 500_000;
/// The share of a bank with fewer calls in the period is mostly noise. Its stalls still count.
const MIN_SHARE_CALL_COUNT: usize = 200;

/// The time for which one call waited. `end_us` is `u64::MAX` while it waits.
#[derive(Clone, Copy)]
pub struct Wait {
    /// When the call was submitted.
    pub start_us: u64,
    /// When the call ended.
    pub end_us: u64,
    /// Whether it ended with f+1 matching replies.
    pub is_answered: bool,
}

/// One bank's calls within a period.
#[derive(Clone, Copy)]
struct CallCounts {
    offered: usize,
    answered: usize,
}

/// What the banks saw during one period. An infinite time is `null` in JSON.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CallReport {
    /// The calls that were submitted, reads included.
    pub offered_per_s: f64,
    /// The calls that were answered, whenever they were submitted.
    pub answered_per_s: f64,
    /// The median latency of the submitted calls. A call without an answer is infinitely slow.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// Their maximum.
    pub max_ms: f64,
    /// The longest time in which calls were waiting and none was answered.
    pub max_commit_gap_ms: f64,
    /// The longest such time for one bank.
    pub max_bank_stall_ms: f64,
    /// The time until the first answer.
    pub first_answer_ms: f64,
    /// The time until the last call that took over 500 ms ended. Infinite if one outlasts the period.
    pub drain_ms: f64,
    /// The calls that were waiting at the start.
    pub backlog_count: usize,
    /// The lowest ratio of a bank's answered calls to its submitted ones.
    pub min_bank_share: f64,
    /// The lowest ratio of a bank's answered calls to its max-min fair share of all answered calls.
    pub min_fair_share: f64,
}

impl CallReport {
    /// Measures the period `times_us`. Each item of `banks` holds the calls of one bank.
    pub fn measure_period(
        banks: impl Iterator<Item = impl Iterator<Item = Wait>>,
        times_us: &Range<u64>,
    ) -> Self {
        let overlaps_period =
            |wait: &Wait| wait.start_us < times_us.end && wait.end_us >= times_us.start;
        let is_offered = |wait: &&Wait| wait.start_us >= times_us.start;
        let is_answered = |wait: &&Wait| wait.is_answered && wait.end_us < times_us.end;
        let (mut waits, mut counts, mut max_bank_stall_us) = (Vec::new(), Vec::new(), 0);
        for bank in banks {
            let first_index = waits.len();
            waits.extend(bank.filter(overlaps_period));
            let bank_waits = &mut waits[first_index..];
            max_bank_stall_us = max_bank_stall_us.max(find_longest_stall(bank_waits, times_us));
            counts.push(CallCounts {
                offered: bank_waits.iter().filter(is_offered).count(),
                answered: bank_waits.iter().filter(is_answered).count(),
            });
        }
        let latencies_us = list_sorted_latencies(&waits, times_us.start);
        let [p50_ms, p99_ms] = [50, 99].map(|percent| {
            let latency_us = latencies_us.get(latencies_us.len() * percent / 100);
            latency_us.copied().map_or(f64::INFINITY, convert_to_ms)
        });
        let answered_count: usize = counts.iter().map(|counts| counts.answered).sum();
        let answers = waits.iter().filter(is_answered);
        let first_answer_us = answers.map(|wait| wait.end_us - times_us.start).min();
        let seconds = (times_us.end - times_us.start) as f64 / 1e6;
        Self {
            offered_per_s: latencies_us.len() as f64 / seconds,
            answered_per_s: answered_count as f64 / seconds,
            p50_ms,
            p99_ms,
            max_ms: convert_to_ms(latencies_us.last().copied().unwrap_or(u64::MAX)),
            max_commit_gap_ms: convert_to_ms(find_longest_stall(&mut waits, times_us)),
            max_bank_stall_ms: convert_to_ms(max_bank_stall_us),
            first_answer_ms: first_answer_us.map_or(f64::INFINITY, convert_to_ms),
            drain_ms: convert_to_ms(find_drain_time(&waits, times_us)),
            backlog_count: waits.len() - latencies_us.len(),
            min_bank_share: find_lowest_share(&counts, f64::INFINITY),
            min_fair_share: find_lowest_share(&counts, compute_fair_limit(&counts, answered_count)),
        }
    }
}

impl Display for CallReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.0} of {:.0} calls/s, p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms, commit gap {:.0} ms, \
             bank stall {:.0} ms, drain {:.0} ms, bank share {:.2}, fair share {:.2}",
            self.answered_per_s,
            self.offered_per_s,
            self.p50_ms,
            self.p99_ms,
            self.max_ms,
            self.max_commit_gap_ms,
            self.max_bank_stall_ms,
            self.drain_ms,
            self.min_bank_share,
            self.min_fair_share,
        )
    }
}

fn convert_to_ms(time_us: u64) -> f64 {
    match time_us {
        u64::MAX => f64::INFINITY,
        _ => time_us as f64 / 1e3,
    }
}

fn list_sorted_latencies(waits: &[Wait], start_us: u64) -> Vec<u64> {
    let submitted = waits.iter().filter(|wait| wait.start_us >= start_us);
    let mut latencies_us = Vec::from_iter(submitted.map(|wait| match wait.is_answered {
        true => wait.end_us - wait.start_us,
        false => u64::MAX,
    }));
    latencies_us.sort_unstable();
    latencies_us
}

/// Returns the longest part of `times_us` throughout which a call waited and none was answered.
fn find_longest_stall(waits: &mut [Wait], times_us: &Range<u64>) -> u64 {
    let answers = waits.iter().filter(|wait| wait.is_answered);
    let mut answer_times_us = Vec::from_iter(answers.map(|wait| wait.end_us));
    answer_times_us.sort_unstable();
    let mut answer_times_us = answer_times_us.into_iter().peekable();
    waits.sort_unstable_by_key(|wait| wait.start_us);
    let (mut stall_start_us, mut waiting_until_us, mut longest_us) =
        (times_us.start, times_us.start, 0);
    for wait in waits {
        if wait.start_us > waiting_until_us {
            stall_start_us = wait.start_us;
        }
        waiting_until_us = waiting_until_us.max(wait.end_us.min(times_us.end));
        while let Some(answer_us) = answer_times_us.next_if(|&time_us| time_us <= waiting_until_us)
        {
            longest_us = longest_us.max(answer_us - stall_start_us);
            stall_start_us = answer_us;
        }
        longest_us = longest_us.max(waiting_until_us - stall_start_us);
    }
    longest_us
}

fn find_drain_time(waits: &[Wait], times_us: &Range<u64>) -> u64 {
    let slow_waits = waits
        .iter()
        .filter(|wait| wait.end_us.min(times_us.end) - wait.start_us > MAX_DRAINED_LATENCY_US);
    match slow_waits.map(|wait| wait.end_us).max() {
        Some(end_us) if end_us > times_us.end => u64::MAX,
        end_us => end_us.map_or(0, |end_us| end_us - times_us.start),
    }
}

/// Returns the most calls that any bank gets if `answered_count` are divided by max-min fairness.
fn compute_fair_limit(counts: &[CallCounts], answered_count: usize) -> f64 {
    let mut demands = Vec::from_iter(counts.iter().map(|counts| counts.offered));
    demands.sort_unstable();
    let mut remaining_count = answered_count;
    for (index, &demand) in demands.iter().enumerate() {
        let bank_count = demands.len() - index;
        if demand * bank_count > remaining_count {
            return remaining_count as f64 / bank_count as f64;
        }
        remaining_count -= demand;
    }
    f64::INFINITY
}

/// Returns the lowest ratio of a bank's answered calls to its offered ones, up to `max_call_count`.
fn find_lowest_share(counts: &[CallCounts], max_call_count: f64) -> f64 {
    let busy_banks = counts
        .iter()
        .filter(|counts| counts.offered >= MIN_SHARE_CALL_COUNT);
    let shares = busy_banks
        .map(|counts| counts.answered as f64 / max_call_count.clamp(1.0, counts.offered as f64));
    shares.fold(1.0, f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_stall(calls: &[(u64, u64, bool)], times_us: Range<u64>) -> u64 {
        let build_wait = |&(start_us, end_us, is_answered)| Wait {
            start_us,
            end_us,
            is_answered,
        };
        find_longest_stall(&mut Vec::from_iter(calls.iter().map(build_wait)), &times_us)
    }

    #[test]
    fn end_a_stall_at_an_answer_or_an_idle_time_but_not_at_a_failure() {
        assert_eq!(find_stall(&[(0, 10, true), (500, 520, true)], 0..1000), 20);
        assert_eq!(find_stall(&[(0, 100, true), (10, 70, true)], 0..1000), 70);
        assert_eq!(
            find_stall(&[(0, 100, false), (90, 130, true)], 0..1000),
            130
        );
        assert_eq!(find_stall(&[(0, u64::MAX, false)], 400..1000), 600);
    }

    #[test]
    fn owe_small_banks_their_demand_and_large_banks_equal_shares() {
        let counts = [(200, 200), (5000, 250), (9000, 1750)];
        let counts = counts.map(|(offered, answered)| CallCounts { offered, answered });
        assert_eq!(compute_fair_limit(&counts, 2200), 1000.0);
        assert_eq!(find_lowest_share(&counts, 1000.0), 0.25);
        assert_eq!(find_lowest_share(&counts, f64::INFINITY), 0.05);
    }
}
