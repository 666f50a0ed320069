//! Offsetting under rules version 4.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{PaymentEnd, Timestamp};

use super::queue::{MAX_STEP_COUNT, decide_end};
use crate::Tables;
use crate::tables::QueuedRows;

/// An account's available funds after the selected transfers, and those of them that debit it.
struct Position<'a> {
    available: i128,
    /// By amount and record index.
    debits: BTreeMap<(i64, u64), QueuedRows<'a>>,
}

/// Returns transfers after which no account that they debit is overdrawn, in the order of their writes.
///
/// While an account is overdrawn, its smallest transfer that covers the deficit is removed, or else its largest.
/// Each bank has an equal share of the candidates, so that none can exclude the others with transfers
/// that it will never fund.
pub(super) fn select_offsetting_set(tables: &Tables, timestamp: Timestamp) -> Vec<QueuedRows<'_>> {
    let is_candidate = |rows: &QueuedRows<'_>| {
        let first = tables.find_first_queued(rows.row.account_indexes[0]);
        first.is_some_and(|first| {
            first.row.is_urgent == 0 || first.row.record_index == rows.row.record_index
        }) && decide_end(tables, *rows, timestamp) == PaymentEnd::Settled
    };
    let mut positions = BTreeMap::new();
    for rows in tables
        .iterate_largest_queued(MAX_STEP_COUNT)
        .filter(is_candidate)
    {
        let amount = rows.row.amount;
        for (account, change) in [(rows.credit, amount), (rows.debit, -amount)] {
            let position = positions
                .entry(account.account_id)
                .or_insert_with(|| Position {
                    available: account.compute_available(),
                    debits: BTreeMap::new(),
                });
            position.available += i128::from(change);
            position
                .debits
                .extend((change < 0).then_some(((amount, rows.row.record_index), rows)));
        }
    }
    let mut unchecked_ids = BTreeSet::from_iter(positions.keys().copied());
    while let Some(account_id) = unchecked_ids.pop_first() {
        let position = positions.get_mut(&account_id).expect("it has a candidate");
        let deficit = i64::try_from(-position.available).unwrap_or(i64::MAX);
        let covering = position.debits.range((deficit, 0)..).next();
        let removed = covering.or(position.debits.last_key_value());
        if let Some((&key, &rows)) = removed.filter(|_| position.available < 0) {
            position.debits.remove(&key);
            position.available += i128::from(rows.row.amount);
            let payee = positions.entry(rows.credit.account_id);
            payee.and_modify(|payee| payee.available -= i128::from(rows.row.amount));
            unchecked_ids.extend([account_id, rows.credit.account_id]);
        }
    }
    let mut selected = Vec::from_iter(
        positions
            .into_values()
            .flat_map(|position| position.debits.into_values()),
    );
    selected.sort_unstable_by_key(|rows| rows.row.record_index);
    if has_overflow(&selected) {
        return Vec::new();
    }
    selected
}

/// Returns whether a balance leaves its range while `transfers` are applied in order.
fn has_overflow(transfers: &[QueuedRows<'_>]) -> bool {
    let mut balances = BTreeMap::new();
    let mut changes = transfers.iter().flat_map(|rows| {
        [
            (rows.debit, -rows.row.amount),
            (rows.credit, rows.row.amount),
        ]
    });
    changes.any(|(account, change)| {
        let balance = balances
            .entry(account.account_id)
            .or_insert(account.balance);
        balance
            .checked_add(change)
            .map(|sum| *balance = sum)
            .is_none()
    })
}
