//! What happens to queued transfers without a request. Each step is a record, so applying decides nothing.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::{Event, PaymentEnd, PaymentEndEvent, Timestamp};

use super::decide::check_reserved_transfer;
use super::recorder::Recorder;
use crate::tables::QueuedRows;
use crate::{ApplyError, Tables};

/// Bounds each kind of work in one block: expiries, starts, releases, and the candidates of offsetting.
const MAX_STEP_COUNT: usize = 4096;
const OFFSETTING_INTERVAL_US: u64 = 1_000_000;

/// Before a block's requests: ends the transfers that have expired, and starts those that are due.
pub(super) fn advance_queue_time(recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
    for _ in 0..MAX_STEP_COUNT {
        let Some(expired) = recorder
            .get_tables()
            .find_expired_queued(recorder.timestamp)
        else {
            break;
        };
        recorder.record_event(Event::PaymentEnded(expired.build_end(PaymentEnd::Expired)))?;
    }
    for _ in 0..MAX_STEP_COUNT {
        let Some(key) = recorder
            .get_tables()
            .find_starting_queued(recorder.timestamp)
        else {
            break;
        };
        recorder.record_event(Event::PaymentDue(key))?;
    }
    Ok(())
}

/// After a block's requests: ends the transfers that have their funds, and then those that have them together.
pub(super) fn settle_queued_transfers(recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
    for _ in 0..MAX_STEP_COUNT {
        let Some(key) = recorder.find_funded_queued() else {
            break;
        };
        let tables = recorder.get_tables();
        let rows = tables.find_queued(key).expect("it was found above");
        let end = decide_end(tables, rows, recorder.timestamp);
        recorder.record_event(Event::PaymentEnded(rows.build_end(end)))?;
    }
    let (tables, timestamp) = (recorder.get_tables(), recorder.timestamp);
    if tables.count_due_queued() > 1
        && timestamp.0
            >= tables
                .get_offsetting_time()
                .0
                .saturating_add(OFFSETTING_INTERVAL_US)
    {
        let ends = select_offsetting_set(tables, timestamp);
        recorder.record_event(Event::QueueOffset)?;
        for ended in ends {
            recorder.record_event(Event::PaymentEnded(Box::new(ended)))?;
        }
    }
    Ok(())
}

/// Returns how the transfer ends if it has its funds.
fn decide_end(tables: &Tables, rows: QueuedRows<'_>, timestamp: Timestamp) -> PaymentEnd {
    if rows.row.expires_at <= timestamp.0 {
        return PaymentEnd::Expired;
    }
    let transfer = rows.to_entry().terms.build_transfer();
    check_reserved_transfer(tables, &transfer, [rows.debit, rows.credit])
        .map_or_else(PaymentEnd::Rejected, |()| PaymentEnd::Settled)
}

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
fn select_offsetting_set(tables: &Tables, timestamp: Timestamp) -> Vec<PaymentEndEvent> {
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
    Vec::from_iter(
        selected
            .into_iter()
            .map(|rows| *rows.build_end(PaymentEnd::Settled)),
    )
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
