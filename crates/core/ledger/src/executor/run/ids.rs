//! The operations that name an id: writes and look-ups.

use heronfield_protocol::{
    BankId, Command, Compact, Detail, Event, OperationId, Outcome, Record, ResultCode, Timestamp,
    Write, WriteEvent,
};

use super::Runner;
use crate::ApplyError;
use crate::executor::decide::{Decider, Sender};
use crate::executor::decoded_block::Step;
use crate::executor::expiry::may_follow_from_expiry;
use crate::executor::proposals::get_earliest_date;
use crate::executor::recorder::Recorder;
use crate::executor::repeats::{IdRecord, needs_record, record_tombstone};

impl Runner<'_, '_> {
    pub(super) fn run_write(
        &mut self,
        sender: Sender<'_>,
        write: Write<'_>,
        operation_index: usize,
    ) -> Result<Outcome, ApplyError> {
        let step = self.steps[operation_index];
        let rules = self.context.rules.get_switches();
        let verdict = match find_record(
            self.recorder,
            self.found_records,
            sender.header.bank_id,
            write.id,
            step,
        ) {
            Ok(Some(record)) => {
                let mut verdict = self.check_not_expired(&record, operation_index);
                let created_at = write.created_at;
                if needs_record(rules, created_at, self.repeats.get_max_created_at(&record)) {
                    verdict = self
                        .build_decider(sender)
                        .check_repeat(&write)
                        .map(|()| self.repeats.add_repeat(&record, created_at))
                        .and(verdict);
                }
                verdict.map(|()| record.answer_repeat(rules, &write))
            }
            Ok(None) => {
                let created_at = Some(get_earliest_date(rules, self.genesis_time, &write));
                match self.check_unused(sender, created_at, operation_index) {
                    Ok(()) if operation_index < self.skipped_end => Err(ResultCode::Skipped),
                    Ok(()) => return self.run_new_write(sender, write, operation_index),
                    Err(ResultCode::IdUsed) if !self.is_too_old(sender, Some(write.created_at)) => {
                        let verdict = self.build_decider(sender).check_repeat(&write);
                        if verdict.is_ok() {
                            record_tombstone(self.recorder, sender.header.bank_id, &write)?;
                        }
                        verdict.and(Err(ResultCode::IdUsed))
                    }
                    Err(result) => Err(result),
                }
            }
            Err(result) => Err(result),
        };
        Ok(verdict.unwrap_or_else(|result| self.build_refusal(result, operation_index)))
    }

    /// Returns the outcome of an operation whose id gives it no stored result.
    pub(super) fn build_refusal(&self, result: ResultCode, operation_index: usize) -> Outcome {
        let mut outcome = self.build_outcome(result);
        if result == ResultCode::IdUsed {
            outcome.detail = Detail::RecordIndex(self.expired_records[&operation_index]);
        }
        outcome
    }

    fn run_new_write(
        &mut self,
        sender: Sender<'_>,
        mut write: Write<'_>,
        operation_index: usize,
    ) -> Result<Outcome, ApplyError> {
        let (bank_id, id) = (sender.header.bank_id, write.id);
        let link = match &write.command {
            Command::ReturnPayment(payment_return) => Some(payment_return.get_link(bank_id)),
            _ => None,
        };
        let decider = Decider {
            is_second_return: link
                .is_some_and(|link| self.find_link(link, operation_index).is_some()),
            ..self.build_decider(sender)
        };
        let (mut result, acceptance) = match decider.decide_write(&mut write) {
            Ok(acceptance) => (acceptance.rejection.unwrap_or(ResultCode::Ok), acceptance),
            Err(result @ ResultCode::UnknownHold) if decider.rules.reports_hold_ends => {
                let hold_id = write.command.get_hold_id();
                let end = hold_id.and_then(|id| self.find_hold_end(sender, id, operation_index));
                (
                    end.map_or(result, |end| end.reason.to_result()),
                    Default::default(),
                )
            }
            Err(ResultCode::UnknownPayment) => (
                self.explain_unknown_payment(sender, &write.command, operation_index),
                Default::default(),
            ),
            Err(result)
                if decider.rules.waits_for_expiries
                    && may_follow_from_expiry(self.recorder, result) =>
            {
                (ResultCode::Throttled, Default::default())
            }
            Err(result) => (result, Default::default()),
        };
        if result.is_recorded() {
            for public_key in acceptance.revoked_keys {
                self.recorder.record_event(Event::KeyRevoked(public_key))?;
            }
            if let (Some(link), ResultCode::Ok) = (link, result) {
                self.recorder.record_link(link)?;
            }
            let details = write.details.filter(|_| result == ResultCode::Ok);
            let event = WriteEvent {
                bank_id,
                id,
                age_us: WriteEvent::compute_age(write.created_at, self.recorder.timestamp),
                result,
                counterparty_id: acceptance.counterparty_id,
                terms_digest: write.terms_digest,
                details: details.map(|details| Box::new(self.recorder.add_details(&details))),
                command: write.command,
            };
            result = event.get_outcome_result();
            let record_index = self.recorder.record_event(Event::Write(event))?;
            let hash = self.recorder.index.hash_id(bank_id, id);
            self.recorder.index.insert_id(hash, record_index);
            for effect in acceptance.effects {
                self.recorder.record_event(effect)?;
            }
        }
        Ok(self.build_outcome(result))
    }

    pub(super) fn look_up_write(
        &self,
        sender: Sender<'_>,
        id: OperationId,
        created_at: Timestamp,
        operation_index: usize,
    ) -> Outcome {
        let step = self.steps[operation_index];
        match find_record(
            self.recorder,
            self.found_records,
            sender.header.bank_id,
            id,
            step,
        ) {
            Ok(Some(record)) => match self.check_not_expired(&record, operation_index) {
                Ok(()) => record
                    .first
                    .answer_lookup(self.recorder.get_tables().get_sequence()),
                Err(result) => self.build_refusal(result, operation_index),
            },
            Ok(None) => {
                let created_at = Some(created_at).filter(|time| time.0 != 0);
                let verdict = self.check_unused(sender, created_at, operation_index);
                self.build_refusal(
                    verdict.err().unwrap_or(ResultCode::NotFound),
                    operation_index,
                )
            }
            Err(result) => self.build_outcome(result),
        }
    }

    pub(super) fn require_write(
        &self,
        sender: Sender<'_>,
        id: OperationId,
        operation_index: usize,
    ) -> ResultCode {
        let step = self.steps[operation_index];
        match find_record(
            self.recorder,
            self.found_records,
            sender.header.bank_id,
            id,
            step,
        ) {
            Ok(Some(_)) => ResultCode::Ok,
            Ok(None) => ResultCode::NotFound,
            Err(result) => result,
        }
    }

    /// Fails for a tombstone, because the outcome of its id has left the state.
    fn check_not_expired(
        &self,
        record: &IdRecord<'_>,
        operation_index: usize,
    ) -> Result<(), ResultCode> {
        match record.first.write.command {
            Command::Tombstone if operation_index < self.unindexed_end => {
                Err(ResultCode::IndexBehind)
            }
            Command::Tombstone if self.expired_records.contains_key(&operation_index) => {
                Err(ResultCode::IdUsed)
            }
            Command::Tombstone => Err(ResultCode::TooOld),
            _ => Ok(()),
        }
    }

    /// Checks that an id without a retained record has no expired one either.
    fn check_unused(
        &self,
        sender: Sender<'_>,
        created_at: Option<Timestamp>,
        operation_index: usize,
    ) -> Result<(), ResultCode> {
        if self.is_unindexed(sender, operation_index) {
            Err(ResultCode::IndexBehind)
        } else if self.expired_records.contains_key(&operation_index) {
            Err(ResultCode::IdUsed)
        } else if self.is_too_old(sender, created_at) {
            Err(ResultCode::TooOld)
        } else {
            Ok(())
        }
    }
}

/// Returns the newest retained record of `id`, from the plan's `found_records` or from this block.
pub(super) fn find_record<'a>(
    recorder: &'a Recorder<'_>,
    found_records: &'a [u8],
    bank_id: BankId,
    id: OperationId,
    step: Step,
) -> Result<Option<IdRecord<'a>>, ResultCode> {
    match step {
        Step::Absent(hash, _) | Step::Expired(hash) => {
            let records = &*recorder.records;
            let indexes = records.first_record_index..recorder.get_tables().get_record_count();
            let match_record =
                |index| IdRecord::match_record(index, records.get_record(index), bank_id, id);
            Ok(recorder
                .index
                .find_candidate(hash, indexes, match_record)
                .ok())
        }
        Step::Found {
            record_index,
            offset,
        } => {
            let record = Record::decode_from(&mut &found_records[offset..])
                .ok()
                .and_then(|record| IdRecord::match_record(record_index, record, bank_id, id));
            Ok(Some(record.expect("the plan confirmed the record")))
        }
        Step::Throttled => Err(ResultCode::Throttled),
        Step::Forbidden => Err(ResultCode::MissingRole),
        Step::NoId => unreachable!("the plan hashes the id of every write and look-up"),
    }
}
