//! Keeps proposals exactly-once for their whole validity, which is longer than the retention.
//!
//! Approvals are collected over days and sign `created_at`, so the horizon of a bank would refuse a
//! waiting proposal as soon as a later one left the state. Instead, the record of a proposal is copied
//! to the end of the history until the proposal has expired. An unknown proposal that has not expired
//! is therefore new, whatever its date.
//!
//! Only a second proposal with a used id raises the ordinary horizon, because its record does not
//! have its expiry.

use std::collections::BTreeMap;

use heronfield_protocol::{
    BankId, BlockContext, Command, Compact, Event, Record, RecordedWrite, RepeatEvent,
    RulesVersion, Timestamp, Write,
};

use super::recorder::Recorder;
use super::repeats::record_repeat;
use crate::ApplyError;

fn get_expiry(command: &Command<'_>) -> Option<Timestamp> {
    match command {
        Command::Govern(governance) => Some(governance.expires_at),
        _ => None,
    }
}

/// Returns whether `write` is a proposal that would still have a record if it had been executed.
///
/// It compares the block time, which unlike the calendar time never steps back.
pub(super) fn is_unexpired_proposal(context: BlockContext, write: &Write<'_>) -> bool {
    get_expiry(&write.command).is_some_and(|expires_at| context.timestamp <= expires_at)
}

/// Returns the date that must be recorded before `repeat` is answered. A proposal that outlasts
/// `first` counts as dated later, so that the ordinary horizon will stop it.
pub(super) fn get_repeat_date(
    rules: RulesVersion,
    first: &RecordedWrite<'_>,
    repeat: &Write<'_>,
) -> Timestamp {
    let expiries = get_expiry(&first.write.command).zip(get_expiry(&repeat.command));
    match rules >= RulesVersion::V3 && expiries.is_some_and(|(first, second)| first < second) {
        true => (repeat.created_at).max(Timestamp(first.get_created_at().0.saturating_add(1))),
        false => repeat.created_at,
    }
}

/// Records what must outlast the operators' records before `end_index`, which leave the state.
pub(super) fn expire_proposals(
    recorder: &mut Recorder<'_>,
    context: BlockContext,
    end_index: u64,
) -> Result<(), ApplyError> {
    let records = recorder.index.get_summaries().get_operator_records();
    if records.range(..end_index).next().is_none() {
        return Ok(());
    }
    let records = records.clone();
    let (mut horizon, mut proposal_horizon, mut newest_records) = (None, None, BTreeMap::new());
    for (&record_index, encoded) in &records {
        let record = Record::decode_exact(encoded)?;
        let write = (record.get_header().write).zip(record.into_recorded_write(record_index));
        let ((_, id, created_at), first) = write.expect("the record is a write or a repeat");
        newest_records.remove(&id);
        if record_index >= end_index {
            continue;
        }
        if created_at > first.get_created_at() {
            horizon = horizon.max(Some(created_at));
        } else {
            proposal_horizon = proposal_horizon.max(Some(created_at));
            newest_records.insert(id, (record_index, RepeatEvent { created_at, first }));
        }
    }
    let now = Some(context.calendar_time.min(context.timestamp));
    for (record_index, repeat) in newest_records.into_values() {
        if now <= get_expiry(&repeat.first.write.command) {
            record_repeat(recorder, record_index, repeat)?;
        }
    }
    let bank_id = BankId::OPERATORS;
    let events = [
        horizon.map(|horizon| Event::HorizonAdvanced { bank_id, horizon }),
        proposal_horizon.map(Event::ProposalHorizonAdvanced),
    ];
    (events.into_iter().flatten()).try_for_each(|event| recorder.record_event(event).map(drop))
}
