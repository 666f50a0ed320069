//! The events that block time and the growth of the history cause, without any request.

use heronfield_protocol::{BankId, BlockContext, Event, Parameters, ResultCode, Timestamp};

use super::proposals::copy_proposals;
use super::recorder::Recorder;
use crate::history_index::MAX_RETAINED_RECORD_COUNT;
use crate::{ApplyError, Tables};

/// The most holds and offers that one block releases, which bounds its work when many expire together.
const MAX_HOLD_EXPIRIES: usize = 4096;

/// Paces expiry, because a replica must index the ids of a segment before it executes the next block.
///
/// A segment may expire whenever the clock passes a multiple of `segment_record_count`. It advances by two
/// per record and by 500,000 per second, so a backlog drains under any load.
#[derive(Clone, Copy)]
pub(super) struct ExpiryClock(u64);

impl ExpiryClock {
    /// An idle period counts as at most this long.
    const MAX_IDLE_US: u64 = 1_000_000;

    fn new(record_count: u64, timestamp: Timestamp) -> Self {
        Self(2 * record_count + timestamp.0 / 2)
    }

    pub fn before_block(tables: &Tables, context: BlockContext) -> Self {
        let min_time = Timestamp(context.timestamp.0.saturating_sub(Self::MAX_IDLE_US));
        Self::new(
            tables.get_record_count(),
            tables.get_last_timestamp().max(min_time),
        )
    }
}

/// Records the end of the holds, offers, keys and restrictions whose time has passed.
pub(super) fn expire_holds_and_keys(recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
    while let Some(public_key) = recorder.get_tables().find_expired_key(recorder.timestamp) {
        recorder.record_event(Event::KeyExpired(public_key))?;
    }
    while let Some(restriction) = recorder
        .get_tables()
        .find_lapsed_restriction(recorder.timestamp)
    {
        recorder.record_event(Event::RestrictionLapsed(restriction))?;
    }
    for _ in 0..MAX_HOLD_EXPIRIES {
        let Some(event) = recorder.get_tables().find_due_expiry(recorder.timestamp) else {
            break;
        };
        recorder.record_event(event)?;
    }
    Ok(())
}

/// Returns whether the cause of `rejection` may be a hold, offer or queued transfer that reads as expired
/// but still has its row, because a block ends only some.
pub(super) fn may_follow_from_expiry(recorder: &Recorder<'_>, rejection: ResultCode) -> bool {
    use ResultCode::{AccountNotEmpty, HoldExists, InsufficientFunds, QuotaExceeded};
    let (tables, timestamp) = (recorder.get_tables(), recorder.timestamp);
    matches!(
        rejection,
        InsufficientFunds | AccountNotEmpty | HoldExists | QuotaExceeded
    ) && (tables.find_due_expiry(timestamp).is_some()
        || tables.find_expired_queued(timestamp).is_some())
}

/// Expires each oldest segment that retention no longer needs, by recording the horizons that rise
/// and then the new start of the history.
///
/// The state keeps at least `retention_bytes` and at least `min_retention_us` of history with its details, apart from the
/// operators' records, which never leave. While an import of ids is pending, only the limit of its size applies.
pub(super) fn expire_segments(
    recorder: &mut Recorder<'_>,
    parameters: &Parameters,
    context: BlockContext,
    start: ExpiryClock,
) -> Result<(), ApplyError> {
    if recorder.id_import.is_some() {
        return Ok(());
    }
    let rules = context.rules.get_switches();
    // Expiry appends records. Counting only the earlier ones guarantees that the loop ends.
    let record_count = recorder.get_tables().get_record_count();
    let segment_record_count = parameters.segment_record_count;
    // Only a write from a time when all clocks were fast is dated later. As a horizon, its date would
    // make its bank's new writes `too_old`.
    let max_horizon = context
        .calendar_time
        .0
        .saturating_add(parameters.max_request_lifetime_us)
        .saturating_sub(parameters.min_retention_us);
    let end = ExpiryClock::new(record_count, context.timestamp);
    let mut ticks = start.0 / segment_record_count..end.0 / segment_record_count;
    loop {
        let first_retained_index = recorder.get_tables().get_first_retained_index();
        let retained_count = record_count - first_retained_index;
        if retained_count < segment_record_count {
            return Ok(());
        }
        let summaries = recorder.index.get_summaries();
        let oldest = summaries
            .get_oldest_segment()
            .expect("the index covers the retained records");
        let age_us = recorder.timestamp.0.saturating_sub(oldest.last_timestamp.0);
        // Counting the copies of proposals would let them expire the banks' records, and each other.
        let count_permanent_bytes = || match rules.keeps_proposals {
            true => summaries
                .get_operator_records()
                .values()
                .map(|encoded| encoded.len() as u64)
                .sum(),
            false => 0,
        };
        let details_bytes = match rules.counts_details_in_retention {
            true => summaries.get_details_bytes() - oldest.details_bytes,
            false => 0,
        };
        let is_surplus = (summaries.get_byte_count() - oldest.byte_count + details_bytes)
            .checked_sub(parameters.retention_bytes)
            .is_some_and(|surplus_bytes| surplus_bytes >= count_permanent_bytes())
            && age_us >= parameters.min_retention_us
            && (!rules.limits_horizon_to_calendar
                || oldest
                    .horizons
                    .iter()
                    .all(|horizon| horizon.created_at.0 <= max_horizon));
        let is_due = is_surplus
            && recorder.pending_import.is_none()
            && (!rules.indexes_expired_ids || ticks.next().is_some());
        if !is_due && retained_count <= MAX_RETAINED_RECORD_COUNT {
            return Ok(());
        }
        let mut horizons = oldest.horizons.to_vec();
        let first_retained_index = first_retained_index + segment_record_count;
        if rules.keeps_proposals {
            horizons.retain(|horizon| { horizon.bank_id } != BankId::OPERATORS);
            copy_proposals(recorder, first_retained_index)?;
        }
        for horizon in horizons {
            let (bank_id, horizon) = (horizon.bank_id, horizon.created_at);
            let bank = recorder.get_tables().find_bank(bank_id);
            if bank.is_some_and(|(_, bank)| !bank.is_within_horizon(horizon)) {
                recorder.record_event(Event::HorizonAdvanced { bank_id, horizon })?;
            }
        }
        recorder.record_event(Event::RetentionAdvanced {
            first_retained_index,
        })?;
        recorder.index.expire_records(first_retained_index);
    }
}
