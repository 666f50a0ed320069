//! What happens to queued transfers without a request. Each step is a record, so applying decides nothing.

use heronfield_protocol::{Event, PaymentEnd, RuleSwitches, Timestamp};

use super::decide::check_reserved_transfer;
use super::recorder::Recorder;
use super::{offsetting, offsetting_v4};
use crate::tables::QueuedRows;
use crate::{ApplyError, Tables};

/// Bounds each kind of work in one block: expiries, starts, releases, and the candidates of offsetting.
pub(super) const MAX_STEP_COUNT: usize = 4096;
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
pub(super) fn settle_queued_transfers(
    recorder: &mut Recorder<'_>,
    rules: RuleSwitches,
) -> Result<(), ApplyError> {
    let due_time = rules.waits_for_due_transfers.then_some(recorder.timestamp);
    for _ in 0..MAX_STEP_COUNT {
        let Some(key) = recorder.find_funded_queued(due_time) else {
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
        let selected = match rules.offsets_cycles {
            true => offsetting::select_offsetting_set(tables, timestamp, MAX_STEP_COUNT),
            false => offsetting_v4::select_offsetting_set(tables, timestamp),
        };
        let ends = Vec::from_iter(
            selected
                .iter()
                .map(|rows| rows.build_end(PaymentEnd::Settled)),
        );
        recorder.record_event(Event::QueueOffset)?;
        for ended in ends {
            recorder.record_event(Event::PaymentEnded(ended))?;
        }
    }
    Ok(())
}

/// Returns how the transfer ends if it has its funds.
pub(super) fn decide_end(
    tables: &Tables,
    rows: QueuedRows<'_>,
    timestamp: Timestamp,
) -> PaymentEnd {
    if rows.row.expires_at <= timestamp.0 {
        return PaymentEnd::Expired;
    }
    let transfer = rows.to_entry().terms.build_transfer();
    check_reserved_transfer(tables, &transfer, [rows.debit, rows.credit])
        .map_or_else(PaymentEnd::Rejected, |()| PaymentEnd::Settled)
}
