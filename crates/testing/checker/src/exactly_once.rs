//! Checks that all calls with one id agree, and merges them into one write (P1, P8).

use rayon::slice::ParallelSliceMut;

use super::call::{CallResult, Row, RowKind};
use super::model::Model;
use super::violation::{ViolationKind, Violations};

/// Numbers of distinct transfers in a history.
#[derive(Default)]
pub(super) struct TransferCounts {
    pub saved_count: u64,
    pub unresolved_count: u64,
}

/// Reports each call that was answered `too_old` before `retained_until_us`.
pub(super) fn check_retention(rows: &[Row], retained_until_us: u64, violations: &mut Violations) {
    for row in rows {
        if matches!(row.result, Some(CallResult::TooOld | CallResult::IdUsed))
            && row.complete_us < retained_until_us
        {
            let message = format_args!("{row} precedes retained_until_us={retained_until_us}");
            violations.add_violation(ViolationKind::WrongResult, message);
        }
    }
}

/// Leaves in `rows` the answered reads and one row per saved transfer, and registers the
/// unresolved transfers with `model`.
pub(super) fn merge_attempts(
    rows: &mut Vec<Row>,
    model: &mut Model,
    violations: &mut Violations,
) -> TransferCounts {
    let get_key = |row: &Row| (row.kind == RowKind::GetAccount, row.bank_id, row.id);
    rows.par_sort_unstable_by_key(|row| (get_key(row), row.kind, row.complete_us, row.invoke_us));
    let mut counts = TransferCounts::default();
    let transfer_row_count = rows.partition_point(|row| row.kind != RowKind::GetAccount);
    for group in rows[..transfer_row_count].chunk_by_mut(|a, b| get_key(a) == get_key(b)) {
        let attempt_count = group.partition_point(|row| row.kind == RowKind::Transfer);
        let (attempts, lookups) = group.split_at_mut(attempt_count);
        if let Some(saved) = attempts.iter().copied().find(Row::has_position) {
            counts.saved_count += 1;
            check_attempts(&saved, attempts, violations);
            check_lookups_of_saved(&saved, lookups, violations);
            replace_attempts(saved, attempts, violations);
        } else {
            counts.unresolved_count += u64::from(register_unresolved(attempts, model));
            check_calls_of_unsaved(attempts, lookups, violations);
        }
    }
    rows.retain(Row::has_position);
    counts
}

/// Returns one row for each saved write among the operators' submissions `rows`.
pub(super) fn merge_operator_writes(mut rows: Vec<Row>, violations: &mut Violations) -> Vec<Row> {
    rows.sort_unstable_by_key(|row| (row.id, row.complete_us));
    for attempts in rows.chunk_by_mut(|a, b| a.id == b.id) {
        if let Some(saved) = attempts.iter().copied().find(Row::has_position) {
            check_attempts(&saved, attempts, violations);
            replace_attempts(saved, attempts, violations);
        }
    }
    rows.retain(Row::has_position);
    rows
}

fn check_attempts(saved: &Row, attempts: &[Row], violations: &mut Violations) {
    for attempt in attempts {
        let Some(result) = attempt.result.filter(|result| !result.is_inconclusive()) else {
            continue;
        };
        let is_conflict = result == CallResult::IdConflict;
        let kind = if !is_conflict && attempt.sequence != saved.sequence {
            ViolationKind::DuplicateExecution
        } else if is_conflict == attempt.has_same_parameters(saved) {
            ViolationKind::WrongResult
        } else if !is_conflict && attempt.result != saved.result {
            ViolationKind::ResultChanged
        } else {
            continue;
        };
        violations.add_violation(kind, format_args!("{attempt} contradicts {saved}"));
    }
}

fn check_lookups_of_saved(saved: &Row, lookups: &[Row], violations: &mut Violations) {
    for lookup in lookups.iter().filter(|lookup| lookup.has_position()) {
        let is_found = lookup.result != Some(CallResult::NotFound);
        let kind = match (lookup.sequence >= saved.sequence, is_found) {
            (true, false) => ViolationKind::LostTransfer,
            (true, true) if lookup.result != saved.result => ViolationKind::ResultChanged,
            (false, true) => ViolationKind::WrongResult,
            _ => continue,
        };
        violations.add_violation(kind, format_args!("{lookup} contradicts {saved}"));
    }
}

/// Replaces `attempts` with one row. The write took effect after the first attempt with its
/// parameters was invoked, and before any attempt that observed it completed.
fn replace_attempts(mut saved: Row, attempts: &mut [Row], violations: &mut Violations) {
    for attempt in attempts.iter_mut() {
        if attempt.has_same_parameters(&saved) {
            saved.invoke_us = saved.invoke_us.min(attempt.invoke_us);
        }
        if attempt
            .result
            .take()
            .is_some_and(|result| !result.is_inconclusive())
        {
            saved.complete_us = saved.complete_us.min(attempt.complete_us);
        }
    }
    if saved.complete_us < saved.invoke_us {
        let message = format_args!("an id conflict revealed {saved} before it was invoked");
        violations.add_violation(ViolationKind::RealTimeOrder, message);
    }
    attempts[0] = saved;
}

/// An attempt with an inconclusive result may have been applied by an earlier copy of its request.
fn is_unresolved(attempt: &Row) -> bool {
    attempt.result.is_none_or(CallResult::is_inconclusive)
}

/// Returns whether any of `attempts` may have been applied.
fn register_unresolved(attempts: &[Row], model: &mut Model) -> bool {
    let mut previous: Option<&Row> = None;
    for attempt in attempts.iter().filter(|attempt| is_unresolved(attempt)) {
        if previous.is_none_or(|previous| !previous.has_same_parameters(attempt)) {
            model.register_unresolved(attempt);
        }
        previous = Some(attempt);
    }
    previous.is_some()
}

/// Checks the calls with an id for which no attempt learned a position.
fn check_calls_of_unsaved(attempts: &[Row], lookups: &[Row], violations: &mut Violations) {
    let first_invoke_us = attempts
        .iter()
        .filter(|row| is_unresolved(row))
        .map(|row| row.invoke_us)
        .min();
    let is_found = |row: &&Row| {
        row.result
            .is_some_and(|result| !result.is_inconclusive() && result != CallResult::NotFound)
    };
    for row in attempts.iter().chain(lookups).filter(is_found) {
        if first_invoke_us.is_none_or(|invoke_us| row.complete_us < invoke_us) {
            let message = format_args!("{row} observed a transfer that was not submitted");
            violations.add_violation(ViolationKind::WrongResult, message);
        }
    }
    if let Some(first_found) = lookups
        .iter()
        .filter(is_found)
        .min_by_key(|row| row.sequence)
    {
        check_lookups_of_saved(first_found, lookups, violations);
    }
}
