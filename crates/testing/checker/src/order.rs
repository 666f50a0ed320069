//! Checks that the claimed total order respects real time and replays on the model (P1, P2, P8).

use rayon::slice::ParallelSliceMut;

use super::call::{Row, RowKind};
use super::model::Model;
use super::violation::{ViolationKind, Violations};

/// A write sorts before the reads that name its sequence number. Those reads are unordered.
fn get_position(row: &Row) -> (u64, bool) {
    (row.sequence, !row.is_write())
}

/// Checks `rows`, which hold the answered reads and one row per saved write.
pub(super) fn check_order(
    rows: &mut [Row],
    model: &mut Model,
    unresolved_count: u64,
    violations: &mut Violations,
) {
    rows.par_sort_unstable_by_key(|row| (get_position(row), row.invoke_us, row.id));
    check_real_time(rows, violations);
    replay_rows(rows, model, unresolved_count, violations);
}

fn check_real_time(rows: &[Row], violations: &mut Violations) {
    let mut last_invoked: Option<&Row> = None;
    for group in rows.chunk_by(|a, b| get_position(a) == get_position(b)) {
        if let Some(earlier) = last_invoked {
            for row in group
                .iter()
                .filter(|row| row.complete_us < earlier.invoke_us)
            {
                let message = format_args!("{earlier} is ordered before {row}, which preceded it");
                violations.add_violation(ViolationKind::RealTimeOrder, message);
            }
        }
        last_invoked = last_invoked
            .into_iter()
            .chain(group)
            .max_by_key(|row| row.invoke_us);
    }
}

fn replay_rows(
    rows: &[Row],
    model: &mut Model,
    unresolved_count: u64,
    violations: &mut Violations,
) {
    // The history may start at any sequence number, so unresolved transfers may precede it.
    model.skip_unclaimed_positions();
    let mut unclaimed_count = 0_u64;
    for (index, row) in rows.iter().enumerate() {
        if let Some(previous) = index.checked_sub(1).map(|index| &rows[index]) {
            match (row.sequence - previous.sequence).checked_sub(row.is_write().into()) {
                None => violations.add_violation(
                    ViolationKind::SequenceReused,
                    format_args!("{previous} and {row}"),
                ),
                Some(0) => {}
                Some(gap_count) => {
                    model.skip_unclaimed_positions();
                    unclaimed_count += gap_count;
                    if unclaimed_count > unresolved_count {
                        let message = format_args!(
                            "no call explains the {gap_count} writes between {previous} and {row}"
                        );
                        violations.add_violation(ViolationKind::UnexplainedWrites, message);
                    }
                }
            }
        }
        match row.kind {
            RowKind::Transfer => model.apply_transfer(row, violations),
            RowKind::GetAccount => model.check_read(row, violations),
            RowKind::GetTransfer | RowKind::Govern => {}
        }
    }
}
