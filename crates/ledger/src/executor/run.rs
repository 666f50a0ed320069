//! The second phase of a block: answer the operations in order, recording each new write.

use std::mem::ManuallyDrop;
use std::ops::ControlFlow;

use bytes::Bytes;
use heronfield_protocol::outcome::OutcomeEncoder;
use heronfield_protocol::prefetch::{PREFETCH_BURST_SIZE, prefetch_lines};
use heronfield_protocol::{
    ActivityQuery, BankId, ClusterId, Command, Compact, Detail, Event, Operation, OperationId,
    Outcome, Record, ResultCode, StoredWrite, Timestamp, Write, WriteEvent,
};

use super::decide::{self, Decider, Sender};
use super::decoded_block::{RequestPlan, Step};
use super::plan::BlockPlan;
use super::recorder::Recorder;
use crate::ApplyError;
use crate::reply_address::ReplyAddress;
use crate::tables::RowHints;
use crate::tag_table::KeyHash;

/// Executes the requests of `plan` and adds their replies to `recorder`.
pub(super) fn run_requests(
    plan: BlockPlan<'_>,
    recorder: &mut Recorder<'_>,
    cluster_id: &ClusterId,
) -> Result<(), ApplyError> {
    let mut runner = Runner {
        recorder,
        cluster_id,
        operations: &plan.block.operations,
        steps: &plan.block.steps,
        hints: &plan.block.hints,
        prefetched_count: 0,
        found_records: &plan.found_records,
    };
    let mut payload = Vec::new();
    for request in &plan.block.requests {
        payload.clear();
        runner.run_request(request, &mut OutcomeEncoder::new(&mut payload))?;
        // A query that has started has no outcome yet.
        if request.content.should_reply && !payload.is_empty() {
            let reply =
                ReplyAddress::new(&request.content).build_reply(Bytes::copy_from_slice(&payload));
            runner.recorder.replies.push(reply);
        }
    }
    Ok(())
}

struct Runner<'a, 'state> {
    recorder: &'a mut Recorder<'state>,
    cluster_id: &'a ClusterId,
    operations: &'a [Operation<'a>],
    steps: &'a [Step],
    hints: &'a [RowHints],
    /// The index of the first operation that has not been prefetched.
    prefetched_count: usize,
    found_records: &'a [u8],
}

/// The record of an earlier write.
struct Original<'a> {
    record_index: u64,
    sequence: u64,
    timestamp: Timestamp,
    write: WriteEvent<'a>,
}

impl<'a> Original<'a> {
    fn match_record(
        record_index: u64,
        record: Record<'a>,
        bank_id: BankId,
        id: OperationId,
    ) -> Option<Self> {
        match record.event {
            Event::Write(write) if write.bank_id == bank_id && write.id == id => Some(Self {
                record_index,
                sequence: record.sequence,
                timestamp: record.timestamp,
                write,
            }),
            _ => None,
        }
    }

    fn build_stored_write(self) -> StoredWrite {
        let (transfer, held_transfer) = match self.write.command {
            Command::Transfer(transfer) => (Some(transfer.into_owned()), None),
            Command::CreateHold(hold) => (None, Some(hold.transfer.into_owned())),
            _ => (None, None),
        };
        StoredWrite {
            record_index: self.record_index,
            sequence: self.sequence,
            timestamp: self.timestamp,
            transfer,
            held_transfer,
        }
    }
}

impl Runner<'_, '_> {
    fn run_request(
        &mut self,
        request: &RequestPlan<'_>,
        encoder: &mut OutcomeEncoder<'_>,
    ) -> Result<(), ApplyError> {
        let header = request.content.header;
        // An earlier request of this block may have revoked the key.
        let admission = request.admission.and_then(|_| {
            (self.recorder.get_tables())
                .authorize_key(header.bank_id, header.public_key, self.recorder.timestamp)
                .ok_or(ResultCode::Unauthorized)
        });
        let sender = match admission {
            Ok(bank_index) => Sender { header, bank_index },
            Err(result) => {
                (0..header.operation_count)
                    .for_each(|_| encoder.push_outcome(&Outcome::new(result, 0)));
                return Ok(());
            }
        };
        let mut operation_indexes = request.operation_indexes.clone();
        while let Some(operation_index) = operation_indexes.next() {
            if operation_index >= self.prefetched_count {
                self.prefetch_burst(operation_index);
            }
            match self.try_new_transfer(sender, operation_index)? {
                Some(sequence) => {
                    encoder.push_outcome(&ManuallyDrop::new(Outcome::new(ResultCode::Ok, sequence)))
                }
                None => {
                    operation_indexes.start +=
                        self.run_any_operation(request, sender, operation_index, encoder)?
                }
            }
        }
        Ok(())
    }

    /// Records nearly every transfer that has an unused id and succeeds, and returns its sequence
    /// number. For any other operation it changes nothing.
    ///
    /// It applies the same rules as [`Self::run_write`], but no value has to leave the registers.
    #[inline(always)]
    fn try_new_transfer(
        &mut self,
        sender: Sender<'_>,
        operation_index: usize,
    ) -> Result<Option<u64>, ApplyError> {
        let (Operation::Write(write), Step::Absent(hash, end)) = (
            &self.operations[operation_index],
            self.steps[operation_index],
        ) else {
            return Ok(None);
        };
        let Command::Transfer(transfer) = &write.command else {
            return Ok(None);
        };
        let (Some(slot), false) = (
            self.recorder.index.find_free_slot(hash, end),
            self.is_too_old(sender, write.created_at),
        ) else {
            return Ok(None);
        };
        let hints = self.hints[operation_index];
        let decider = self.build_decider(sender);
        let Some([debit, credit]) = decider.tables.find_hinted_accounts(transfer, hints) else {
            return Ok(None);
        };
        // It owns nothing, and a call of the destructor would force it into memory.
        let mut transfer = ManuallyDrop::new(transfer.to_borrowed());
        let (Ok(()), Ok(counterparty_id)) = (
            decider.check_write(write.created_at, false),
            decider.decide_transfer(&mut transfer, [Ok(debit), Ok(credit)]),
        ) else {
            return Ok(None);
        };
        let event = WriteEvent {
            bank_id: sender.header.bank_id,
            id: write.id,
            age_us: WriteEvent::compute_age(write.created_at, self.recorder.timestamp),
            result: ResultCode::Ok,
            counterparty_id: Some(counterparty_id),
            command: Command::Transfer(ManuallyDrop::into_inner(transfer)),
        };
        let record_index = self.recorder.record_transfer(event, hints)?;
        self.recorder.index.fill_slot(slot, record_index);
        Ok(Some(self.recorder.get_tables().get_sequence()))
    }

    /// Returns how many of the next operations it has answered too.
    #[inline(never)]
    fn run_any_operation(
        &mut self,
        request: &RequestPlan<'_>,
        sender: Sender<'_>,
        operation_index: usize,
        encoder: &mut OutcomeEncoder<'_>,
    ) -> Result<usize, ApplyError> {
        let step = self.steps[operation_index];
        match self.operations[operation_index].clone() {
            Operation::RequireWrite {
                id,
                dependent_count,
            } => {
                // No horizon reaches this time, so an id that has expired is `not_found`.
                let outcome = self.look_up_write(sender, id, Timestamp(u64::MAX), step);
                let is_found = outcome.detail != Detail::None;
                let result = if is_found {
                    ResultCode::Ok
                } else {
                    outcome.result
                };
                encoder.push_outcome(&Outcome::new(result, outcome.sequence));
                let later_count = request.operation_indexes.end - operation_index - 1;
                let skipped_count = if is_found {
                    0
                } else {
                    later_count.min(dependent_count as usize)
                };
                let skipped = Outcome::new(ResultCode::Throttled, outcome.sequence);
                (0..skipped_count).for_each(|_| encoder.push_outcome(&skipped));
                return Ok(skipped_count);
            }
            Operation::Query(query) => {
                if let Err(result) = self.run_query(request, sender, query, step) {
                    let sequence = self.recorder.get_tables().get_sequence();
                    encoder.push_outcome(&Outcome::new(result, sequence));
                }
            }
            operation => encoder.push_outcome(&self.run_operation(sender, operation, step)?),
        }
        Ok(0)
    }

    fn run_query(
        &mut self,
        request: &RequestPlan<'_>,
        sender: Sender<'_>,
        query: ActivityQuery,
        step: Step,
    ) -> Result<(), ResultCode> {
        if matches!(step, Step::Throttled) {
            return Err(ResultCode::Throttled);
        }
        let decider = self.build_decider(sender);
        let account = query
            .get_account_id()
            .map(|id| decider.find_own_account(id))
            .transpose()?;
        self.recorder.start_query(
            &request.content,
            query,
            account.map(|row| row.build_state()),
        );
        Ok(())
    }

    #[inline(never)]
    fn prefetch_burst(&mut self, start_index: usize) {
        self.prefetched_count = self.steps.len().min(start_index + PREFETCH_BURST_SIZE);
        for index in start_index..self.prefetched_count {
            if let Step::Absent(hash, end) = self.steps[index] {
                self.recorder.index.prefetch_insertion(hash, end);
            }
            self.recorder.get_tables().prefetch_rows(self.hints[index]);
        }
        // The plan of a large block does not stay in the CPU cache.
        let next_indexes = self.prefetched_count
            ..self
                .steps
                .len()
                .min(self.prefetched_count + PREFETCH_BURST_SIZE);
        prefetch_lines(&self.operations[next_indexes.clone()]);
        prefetch_lines(&self.steps[next_indexes.clone()]);
        prefetch_lines(&self.hints[next_indexes]);
    }

    #[inline(always)]
    fn is_too_old(&self, sender: Sender<'_>, created_at: Timestamp) -> bool {
        let bank = self.recorder.get_tables().get_bank(sender.bank_index);
        bank.is_within_horizon(created_at)
    }

    fn run_operation(
        &mut self,
        sender: Sender<'_>,
        operation: Operation<'_>,
        step: Step,
    ) -> Result<Outcome, ApplyError> {
        let sequence = self.recorder.get_tables().get_sequence();
        let answer = match operation {
            Operation::Write(write) => return self.run_write(sender, write, step),
            Operation::GetTransfer { id, created_at } => {
                return Ok(self.look_up_write(sender, id, created_at, step));
            }
            read => self.build_decider(sender).answer_read(&read),
        };
        Ok(match answer {
            Ok(detail) => Outcome {
                result: ResultCode::Ok,
                sequence,
                detail,
            },
            Err(result) => Outcome::new(result, sequence),
        })
    }

    #[inline]
    fn build_decider<'a>(&'a self, sender: Sender<'a>) -> Decider<'a> {
        Decider {
            tables: self.recorder.get_tables(),
            sender,
            timestamp: self.recorder.timestamp,
            cluster_id: self.cluster_id,
        }
    }

    fn run_write(
        &mut self,
        sender: Sender<'_>,
        mut write: Write<'_>,
        step: Step,
    ) -> Result<Outcome, ApplyError> {
        let (id, created_at) = (write.id, write.created_at);
        let answer_duplicate = |original: Original<'_>| {
            let is_retry = decide::has_same_terms(&original.write.command, &write.command);
            let result = if is_retry {
                original.write.result
            } else {
                ResultCode::IdConflict
            };
            Outcome::new(result, original.sequence)
        };
        let hash = match self.resolve_id(sender, id, created_at, step, answer_duplicate) {
            ControlFlow::Break(outcome) => return Ok(outcome),
            ControlFlow::Continue(hash) => hash,
        };
        let (result, acceptance) = match self.build_decider(sender).decide_write(&mut write) {
            Ok(acceptance) => (ResultCode::Ok, acceptance),
            Err(result) => (result, Default::default()),
        };
        if result.is_recorded() {
            let record_index = self.recorder.record_event(Event::Write(WriteEvent {
                bank_id: sender.header.bank_id,
                id,
                age_us: WriteEvent::compute_age(created_at, self.recorder.timestamp),
                result,
                counterparty_id: acceptance.counterparty_id,
                command: write.command,
            }))?;
            self.recorder.index.insert_id(hash, record_index);
            for effect in acceptance.effects {
                self.recorder.record_event(effect)?;
            }
        }
        Ok(Outcome::new(
            result,
            self.recorder.get_tables().get_sequence(),
        ))
    }

    fn look_up_write(
        &mut self,
        sender: Sender<'_>,
        id: OperationId,
        created_at: Timestamp,
        step: Step,
    ) -> Outcome {
        let sequence = self.recorder.get_tables().get_sequence();
        let describe_original = |original: Original<'_>| Outcome {
            result: original.write.result,
            sequence,
            detail: Detail::StoredWrite(Box::new(original.build_stored_write())),
        };
        (self
            .resolve_id(sender, id, created_at, step, describe_original)
            .break_value())
        .unwrap_or(Outcome::new(ResultCode::NotFound, sequence))
    }

    /// Continues with the hash of `id` if the id is certainly unused. Otherwise breaks with the
    /// outcome: `answer` of the original write, `throttled` or `too_old`.
    fn resolve_id(
        &mut self,
        sender: Sender<'_>,
        id: OperationId,
        created_at: Timestamp,
        step: Step,
        answer: impl FnOnce(Original<'_>) -> Outcome,
    ) -> ControlFlow<Outcome, KeyHash> {
        let tables = self.recorder.get_tables();
        let (sequence, record_count) = (tables.get_sequence(), tables.get_record_count());
        let is_too_old = self.is_too_old(sender, created_at);
        let bank_id = sender.header.bank_id;
        let hash = match step {
            Step::Absent(hash, _) => hash,
            Step::Found {
                record_index,
                offset,
            } => {
                let original = (Record::decode_from(&mut &self.found_records[offset..]).ok())
                    .and_then(|record| Original::match_record(record_index, record, bank_id, id));
                return ControlFlow::Break(answer(
                    original.expect("the plan confirmed the record"),
                ));
            }
            Step::Throttled => {
                return ControlFlow::Break(Outcome::new(ResultCode::Throttled, sequence));
            }
            Step::NoId => unreachable!("the plan hashes the id of every write and look-up"),
        };
        let Recorder { index, records, .. } = &mut *self.recorder;
        let original =
            index.find_candidate(hash, records.first_record_index..record_count, |index| {
                Original::match_record(index, records.get_record(index), bank_id, id)
            });
        match original.ok() {
            Some(original) => ControlFlow::Break(answer(original)),
            None if is_too_old => ControlFlow::Break(Outcome::new(ResultCode::TooOld, sequence)),
            None => ControlFlow::Continue(hash),
        }
    }
}
