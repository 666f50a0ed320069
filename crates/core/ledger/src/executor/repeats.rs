//! Writes with a used id: their answers, and the records that keep those answers true.
//!
//! Once the records of an id have expired, only the horizon stops a resend, and that covers only the
//! dates that were recorded. So a repeat with a later date is recorded too. A block records each id
//! once, after its last request, however many repeats of the id it has answered.

use std::collections::BTreeMap;

use heronfield_protocol::{
    BankId, Command, Compact, Event, OperationId, Outcome, Record, RecordedWrite, RepeatEvent,
    ResultCode, RuleSwitches, Timestamp, Write, WriteEvent,
};

use super::recorder::Recorder;
use crate::ApplyError;

/// Returns whether a repeat with `created_at` needs a record, given the highest recorded date of its id.
pub(super) fn needs_record(
    rules: RuleSwitches,
    created_at: Timestamp,
    max_created_at: Timestamp,
) -> bool {
    rules.records_later_repeats && created_at > max_created_at
}

/// The newest record of an id.
pub(super) struct IdRecord<'a> {
    record_index: u64,
    max_created_at: Timestamp,
    pub first: RecordedWrite<'a>,
}

impl<'a> IdRecord<'a> {
    /// Returns `None` unless `record` has `bank_id` and `id`.
    pub fn match_record(
        record_index: u64,
        record: Record<'a>,
        bank_id: BankId,
        id: OperationId,
    ) -> Option<Self> {
        let (.., max_created_at) = record
            .get_header()
            .write
            .filter(|write| (write.0, write.1) == (bank_id, id))?;
        Some(Self {
            record_index,
            max_created_at,
            first: record.into_recorded_write(record_index)?,
        })
    }

    pub fn answer_repeat(&self, rules: RuleSwitches, repeat: &Write<'_>) -> Outcome {
        let RecordedWrite {
            write, sequence, ..
        } = &self.first;
        if rules.compares_all_terms {
            self.first.answer_repeat(repeat)
        } else if write.command.has_same_core_terms(&repeat.command) {
            Outcome::new(write.result, *sequence)
        } else {
            Outcome::new(ResultCode::IdConflict, *sequence)
        }
    }
}

/// The repeats that the block must record, by the index of the record that each supersedes.
#[derive(Default)]
pub(super) struct PendingRepeats(BTreeMap<u64, PendingRepeat>);

struct PendingRepeat {
    created_at: Timestamp,
    /// Encoded, because the buffer of the record may still grow.
    first: Vec<u8>,
}

impl PendingRepeats {
    /// Returns the highest date of the id of `record` that is recorded at the end of this block.
    pub fn get_max_created_at(&self, record: &IdRecord<'_>) -> Timestamp {
        self.0
            .get(&record.record_index)
            .map_or(record.max_created_at, |repeat| repeat.created_at)
    }

    /// `created_at` must be above [`Self::get_max_created_at`].
    pub fn add_repeat(&mut self, record: &IdRecord<'_>, created_at: Timestamp) {
        let repeat = self
            .0
            .entry(record.record_index)
            .or_insert_with(|| PendingRepeat {
                created_at,
                first: record.first.encode_to_vec(),
            });
        repeat.created_at = created_at;
    }

    pub fn record_repeats(self, recorder: &mut Recorder<'_>) -> Result<(), ApplyError> {
        for (old_index, PendingRepeat { created_at, first }) in self.0 {
            let first = RecordedWrite::decode_exact(&first)?;
            record_repeat(recorder, old_index, RepeatEvent { created_at, first })?;
        }
        Ok(())
    }
}

/// Records the date of `write`, whose id is only in the id index, so that the horizon stops the write once
/// the index has dropped the id. The record is a repeat of a tombstone, which takes no sequence number.
pub(super) fn record_tombstone(
    recorder: &mut Recorder<'_>,
    bank_id: BankId,
    write: &Write<'_>,
) -> Result<(), ApplyError> {
    let (tables, created_at) = (recorder.get_tables(), write.created_at);
    let first = RecordedWrite {
        record_index: tables.get_record_count(),
        sequence: tables.get_sequence(),
        timestamp: recorder.timestamp,
        write: WriteEvent {
            bank_id,
            id: write.id,
            age_us: WriteEvent::compute_age(created_at, recorder.timestamp),
            result: ResultCode::Ok,
            counterparty_id: None,
            terms_digest: None,
            details: None,
            command: Command::Tombstone,
        },
    };
    record_repeat(
        recorder,
        first.record_index,
        RepeatEvent { created_at, first },
    )
}

/// Records `repeat`, which supersedes the record at `old_index`.
pub(super) fn record_repeat(
    recorder: &mut Recorder<'_>,
    old_index: u64,
    repeat: RepeatEvent<'_>,
) -> Result<(), ApplyError> {
    let write = &repeat.first.write;
    let hash = recorder.index.hash_id(write.bank_id, write.id);
    let new_index = recorder.record_event(Event::Repeat(Box::new(repeat)))?;
    recorder.index.supersede_id(hash, old_index, new_index);
    Ok(())
}
