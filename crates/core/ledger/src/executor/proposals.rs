//! Keeps proposals exactly-once for good.
//!
//! Approvals are collected over days and sign `created_at`, so the horizon of a bank would refuse a
//! waiting proposal as soon as a later one left the state. Instead, the record of a proposal is copied
//! to the end of the history whenever it would leave. An unknown proposal is therefore new, whatever its
//! dates. The operators' horizon covers only what left under earlier rules.

use heronfield_protocol::{
    BankId, Command, Compact, Record, RepeatEvent, RuleSwitches, Timestamp, Write,
};

use super::recorder::Recorder;
use super::repeats::{IdRecord, record_repeat};
use crate::ApplyError;

/// Returns the date that the horizon must precede for `write` to be new. The time inside a proposal's id
/// also stops one that left under earlier rules and was then dated later. A time before `genesis_time`
/// is that of no such proposal, but of an id that only resembles a UUIDv7.
#[inline]
pub(super) fn get_earliest_date(
    rules: RuleSwitches,
    genesis_time: Timestamp,
    write: &Write<'_>,
) -> Timestamp {
    match write.command {
        Command::Govern(_) if rules.keeps_proposals => write
            .id
            .get_created_at()
            .filter(|&time| time >= genesis_time)
            .map_or(write.created_at, |time| time.min(write.created_at)),
        _ => write.created_at,
    }
}

/// Copies the operators' records before `end_index`, which leave the state, unless they are superseded.
pub(super) fn copy_proposals(
    recorder: &mut Recorder<'_>,
    end_index: u64,
) -> Result<(), ApplyError> {
    let records = recorder.index.get_summaries().get_operator_records();
    let records = records
        .range(..end_index)
        .map(|(&index, encoded)| (index, encoded.clone()));
    for (record_index, encoded) in Vec::from_iter(records) {
        let record = Record::decode_exact(&encoded)?;
        let write = record
            .get_header()
            .write
            .zip(record.into_recorded_write(record_index));
        let ((_, id, created_at), first) = write.expect("the record is a write or a repeat");
        let later_indexes = record_index + 1..recorder.get_tables().get_record_count();
        recorder.index.finish_summaries();
        let records = recorder
            .index
            .get_finished_summaries()
            .get_operator_records();
        let match_record = |index| {
            let record = Record::decode_exact(records.get(&index)?).ok()?;
            IdRecord::match_record(index, record, BankId::OPERATORS, id).map(drop)
        };
        let hash = recorder.index.hash_id(BankId::OPERATORS, id);
        let successor = recorder
            .index
            .find_candidate(hash, later_indexes, match_record);
        if successor.is_err() {
            record_repeat(recorder, record_index, RepeatEvent { created_at, first })?;
        }
    }
    Ok(())
}
