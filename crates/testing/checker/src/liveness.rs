//! Checks that commits resume in time (P5).
//!
//! A stall is a time in which transfers were waiting and none was saved. An answered transfer
//! waits until its answer. An unanswered one waits until the next transfer is saved, or the
//! history ends: the history does not say when its client gave up.

use std::cmp::Reverse;
use std::iter::once;
use std::ops::Range;

use hashbrown::HashMap;
use rayon::slice::ParallelSliceMut;

use super::call::{Row, RowKind};
use super::violation::{ViolationKind, Violations};

/// When and how soon commits are required.
#[derive(Clone, Debug)]
pub struct LivenessOptions {
    /// The longest stall allowed, for the cluster and for each bank.
    pub max_stall_us: u64,
    /// Times, sorted by start, in which more than f replicas were faulty or still recovering.
    /// A stall is measured anew from the end of each.
    pub outages_us: Vec<Range<u64>>,
}

impl Default for LivenessOptions {
    fn default() -> Self {
        Self {
            max_stall_us: 5_000_000,
            outages_us: Vec::new(),
        }
    }
}

/// Reports every stall that is too long, and returns the length of the longest one.
pub(super) fn check_liveness(
    rows: &mut [Row],
    options: &LivenessOptions,
    violations: &mut Violations,
) -> u64 {
    let get_time_us = |row: &Row| row.result.map_or(row.invoke_us, |_| row.complete_us);
    rows.par_sort_unstable_by_key(get_time_us);
    let mut longest_stall_us = 0;
    let mut check_gap = |gap_us: Range<u64>| {
        let stall_us = find_longest_stall(gap_us, &options.outages_us);
        let length_us = stall_us.end - stall_us.start;
        longest_stall_us = longest_stall_us.max(length_us);
        if length_us > options.max_stall_us {
            let message = format_args!("no transfer was saved for {length_us} us, in {stall_us:?}");
            violations.add_violation(ViolationKind::CommitStall, message);
        }
    };
    // Walks backwards in time, so the earliest invocation among later answers is a running minimum.
    let mut gap_end_us = rows.last().map_or(0, get_time_us);
    let (mut answered_invoke_us, mut waiting_since_us) = (u64::MAX, u64::MAX);
    for row in rows
        .iter()
        .rev()
        .filter(|row| row.kind == RowKind::Transfer)
    {
        if row.result.is_some() {
            check_gap(waiting_since_us.max(row.complete_us)..gap_end_us);
            gap_end_us = row.complete_us;
            answered_invoke_us = answered_invoke_us.min(row.invoke_us);
            waiting_since_us = answered_invoke_us;
        } else {
            waiting_since_us = waiting_since_us.min(row.invoke_us);
        }
    }
    check_gap(waiting_since_us..gap_end_us);
    longest_stall_us
}

/// Reports every time that one bank waited too long for an answer to any of its transfers, and returns
/// the longest wait. `rows` must be in the order that [`check_liveness`] leaves.
pub(super) fn check_bank_liveness(
    rows: &[Row],
    options: &LivenessOptions,
    violations: &mut Violations,
) -> u64 {
    let (mut last_answers_us, mut longest_stall_us) = (HashMap::new(), 0);
    for row in rows
        .iter()
        .filter(|row| row.kind == RowKind::Transfer && row.result.is_some())
    {
        let last_answer_us = last_answers_us.insert(row.bank_id, row.complete_us);
        let gap_us = row.invoke_us.max(last_answer_us.unwrap_or(0))..row.complete_us;
        let stall_us = find_longest_stall(gap_us, &options.outages_us);
        let length_us = stall_us.end - stall_us.start;
        longest_stall_us = longest_stall_us.max(length_us);
        if length_us > options.max_stall_us {
            let message = format_args!(
                "bank_id={} got no answer for {length_us} us, in {stall_us:?}",
                row.bank_id
            );
            violations.add_violation(ViolationKind::CommitStall, message);
        }
    }
    longest_stall_us
}

/// Returns the longest part of `gap_us` that overlaps no outage. An inverted gap is empty.
fn find_longest_stall(gap_us: Range<u64>, outages_us: &[Range<u64>]) -> Range<u64> {
    list_required_periods(gap_us, outages_us)
        .min_by_key(|period_us| Reverse(period_us.end - period_us.start))
        .unwrap_or(0..0)
}

/// Returns the non-empty parts of `range_us` that overlap no outage.
pub(super) fn list_required_periods(
    range_us: Range<u64>,
    outages_us: &[Range<u64>],
) -> impl Iterator<Item = Range<u64>> {
    let mut start_us = range_us.start;
    outages_us
        .iter()
        .cloned()
        .chain(once(range_us.end..u64::MAX))
        .filter_map(move |outage_us| {
            let period_us = start_us..outage_us.start.min(range_us.end);
            start_us = start_us.max(outage_us.end);
            (!period_us.is_empty()).then_some(period_us)
        })
}
