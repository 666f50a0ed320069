//! Checks that the cluster keeps up with the load, which the absence of stalls does not show.

use std::ops::Range;

use super::call::{CallResult, Row, RowKind};
use super::liveness::{LivenessOptions, list_required_periods};
use super::violation::{ViolationKind, Violations};

const STEP_US: u64 = 100_000;
const MIN_SAVED_PERCENT: i64 = 90;
/// A period in which fewer answers are missing is not reported, since the load is too light to tell.
const MAX_MISSING_COUNT: i64 = 100;

/// Reports the worst period between two outages that lasts at least twice `max_stall_us`, and in
/// which the answers are under 90% of the transfers invoked up to `max_stall_us` before its end.
/// A result that says nothing about the ledger, such as `too_old`, is not an answer.
pub(super) fn check_throughput(
    rows: &[Row],
    options: &LivenessOptions,
    violations: &mut Violations,
) {
    let (mut invoke_times_us, mut answer_times_us) = (Vec::new(), Vec::new());
    for row in rows.iter().filter(|row| row.kind == RowKind::Transfer) {
        invoke_times_us.push(row.invoke_us);
        if row
            .result
            .is_some_and(|result| !CallResult::is_inconclusive(result))
        {
            answer_times_us.push(row.complete_us);
        }
    }
    invoke_times_us.sort_unstable();
    answer_times_us.sort_unstable();
    let count_within = |times_us: &[u64], period_us: Range<u64>| {
        let count_before = |end_us| times_us.partition_point(|&time_us| time_us < end_us) as i64;
        count_before(period_us.end) - count_before(period_us.start)
    };
    let delay_us = options.max_stall_us;
    let count_calls = |period_us: &Range<u64>| {
        (
            count_within(&invoke_times_us, period_us.start..period_us.end - delay_us),
            count_within(&answer_times_us, period_us.clone()),
        )
    };
    let count_missing = |period_us: &Range<u64>| {
        let (invoked_count, answered_count) = count_calls(period_us);
        invoked_count * MIN_SAVED_PERCENT / 100 - answered_count
    };
    let load_us = 0..invoke_times_us.last().copied().unwrap_or(0);
    for required_us in list_required_periods(load_us, &options.outages_us) {
        // The worst start for one end is also the worst among the same starts for any later end.
        let (mut worst_start_us, mut worst_us) = (required_us.start, None);
        let min_length_us = delay_us.saturating_mul(2);
        let first_end_us = required_us.start.saturating_add(min_length_us);
        for end_us in (first_end_us..=required_us.end).step_by(STEP_US as usize) {
            let starts_us = [worst_start_us, end_us - min_length_us];
            let period_us = starts_us
                .into_iter()
                .map(|start_us| start_us..end_us)
                .max_by_key(count_missing)
                .expect("starts_us is not empty");
            worst_start_us = period_us.start;
            worst_us = worst_us
                .into_iter()
                .chain([period_us])
                .max_by_key(count_missing);
        }
        if let Some(period_us) = worst_us.filter(|worst| count_missing(worst) > MAX_MISSING_COUNT) {
            let (invoked_count, answered_count) = count_calls(&period_us);
            let message = format_args!(
                "answered_count={answered_count} in {period_us:?}, but invoked_count={invoked_count} \
                 up to {delay_us} us before its end"
            );
            violations.add_violation(ViolationKind::ThroughputCollapse, message);
        }
    }
}
