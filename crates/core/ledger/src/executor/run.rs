//! The second phase of a block: answer the operations in order, recording each new write.

mod confirmed_time;
mod hold_ends;
mod ids;
mod payments;

use std::collections::BTreeMap;
use std::mem::ManuallyDrop;

use bytes::Bytes;
use heronfield_prefetch::{PREFETCH_BURST_SIZE, prefetch_lines};
use heronfield_protocol::outcome::OutcomeEncoder;
use heronfield_protocol::{
    ActivityQuery, BlockContext, ClusterId, Command, Operation, Outcome, ResultCode, Timestamp,
    WriteEvent,
};

use super::decide::{Decider, Sender};
use super::decoded_block::{RequestPlan, Step};
use super::id_import::PendingImport;
use super::plan::BlockPlan;
use super::recorder::Recorder;
use super::repeats::PendingRepeats;
use crate::ApplyError;
use crate::reply_address::ReplyAddress;
use crate::tables::RowHints;

/// Executes the requests of `plan` and adds their replies to `recorder`.
pub(super) fn run_requests(
    plan: BlockPlan<'_>,
    recorder: &mut Recorder<'_>,
    cluster_id: &ClusterId,
    genesis_time: Timestamp,
) -> Result<(), ApplyError> {
    let mut runner = Runner {
        recorder,
        cluster_id,
        genesis_time,
        context: plan.context,
        operations: &plan.block.operations,
        steps: &plan.block.steps,
        hints: &plan.block.hints,
        prefetched_count: 0,
        found_records: &plan.found_records,
        found_ends: &plan.found_ends,
        found_links: &plan.found_links,
        first_id_index: plan.first_id_index,
        expired_records: &plan.expired_records,
        repeats: PendingRepeats::default(),
        unindexed_end: 0,
        ordered_end: 0,
        skipped_end: 0,
    };
    runner.record_backward_step()?;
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
    runner.repeats.record_repeats(runner.recorder)
}

struct Runner<'a, 'state> {
    recorder: &'a mut Recorder<'state>,
    cluster_id: &'a ClusterId,
    context: BlockContext,
    genesis_time: Timestamp,
    operations: &'a [Operation<'a>],
    steps: &'a [Step],
    hints: &'a [RowHints],
    /// The index of the first operation that has not been prefetched.
    prefetched_count: usize,
    found_records: &'a [u8],
    found_ends: &'a BTreeMap<usize, (u64, usize)>,
    found_links: &'a BTreeMap<usize, u64>,
    expired_records: &'a BTreeMap<usize, u64>,
    first_id_index: u64,
    repeats: PendingRepeats,
    /// The index after the last operation that depends on a failed [`Operation::RequireIndex`].
    unindexed_end: usize,
    /// The index after the last operation that an [`Operation::RequireOrder`] covers.
    ordered_end: usize,
    /// The index after the last of those that follows a deferred write.
    skipped_end: usize,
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
            self.recorder
                .get_tables()
                .authorize_key(header.bank_id, header.public_key, self.recorder.timestamp)
                .map(|key| key.bank_index)
                .ok_or(ResultCode::Unauthorized)
        });
        let admission = admission
            .map_err(|result| Outcome::new(result, 0))
            .and_then(|bank_index| self.check_step_count(request).map(|()| bank_index));
        let sender = match admission {
            Ok(bank_index) => Sender {
                header,
                bank_index,
                permissions: &request.permissions,
            },
            Err(refusal) => {
                (0..header.operation_count).for_each(|_| encoder.push_outcome(&refusal));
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

    /// Records nearly every transfer that has an unused id and no digest, no details and succeeds, and returns
    /// its sequence number. For any other operation it changes nothing.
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
        let (Command::Transfer(transfer), None, None) =
            (&write.command, &write.terms_digest, &write.details)
        else {
            return Ok(None);
        };
        let (Some(slot), false) = (
            self.recorder.index.find_free_slot(hash, end),
            self.is_too_old(sender, Some(write.created_at))
                || self.is_unindexed(sender, operation_index)
                || operation_index < self.skipped_end,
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
        if decider.check_transfer_limit(&transfer).is_err() {
            return Ok(None);
        }
        let event = WriteEvent {
            bank_id: sender.header.bank_id,
            id: write.id,
            age_us: WriteEvent::compute_age(write.created_at, self.recorder.timestamp),
            result: ResultCode::Ok,
            counterparty_id: Some(counterparty_id),
            terms_digest: None,
            details: None,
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
        let later_count = request.operation_indexes.end - operation_index - 1;
        match self.operations[operation_index].clone() {
            Operation::RequireWrite { id, .. } => {
                let result = self.require_write(sender, id, operation_index);
                return Ok(self.answer_requirement(request, operation_index, result, encoder));
            }
            Operation::RequireHistory { reset_number, .. } => {
                let resets = self.recorder.get_tables().list_resets().resets;
                let result = match resets.last() {
                    Some(last) if u64::from(last.reset_number) > reset_number => {
                        ResultCode::NotFound
                    }
                    _ => ResultCode::Ok,
                };
                return Ok(self.answer_requirement(request, operation_index, result, encoder));
            }
            Operation::RequireNoLoss { since, .. } => {
                let result = match self.recorder.get_tables().precedes_lossy_reset(since) {
                    true => ResultCode::NotFound,
                    false => ResultCode::Ok,
                };
                return Ok(self.answer_requirement(request, operation_index, result, encoder));
            }
            Operation::RequireIndex {
                end_index,
                dependent_count,
            } => {
                let tables = self.recorder.get_tables();
                let result = if (tables.get_first_retained_index()..=tables.get_record_count())
                    .contains(&end_index)
                {
                    ResultCode::Ok
                } else {
                    let end = operation_index + 1 + later_count.min(dependent_count as usize);
                    self.unindexed_end = self.unindexed_end.max(end);
                    ResultCode::IndexBehind
                };
                encoder.push_outcome(&self.build_outcome(result));
            }
            Operation::RequireOrder { .. } => {
                self.update_order(request, operation_index);
                encoder.push_outcome(&self.build_outcome(ResultCode::Ok));
            }
            Operation::Query(query) => {
                let step = self.steps[operation_index];
                if let Err(result) = self.run_query(request, sender, query, step) {
                    encoder.push_outcome(&self.build_outcome(result));
                }
            }
            operation => {
                encoder.push_outcome(&self.run_operation(sender, operation, operation_index)?)
            }
        }
        Ok(0)
    }

    /// Answers the requirement at `operation_index` with `result`. Unless that is `ok`, it answers its dependents too,
    /// and returns their number.
    fn answer_requirement(
        &mut self,
        request: &RequestPlan<'_>,
        operation_index: usize,
        result: ResultCode,
        encoder: &mut OutcomeEncoder<'_>,
    ) -> usize {
        let later_count = request.operation_indexes.end - operation_index - 1;
        let dependent_count = self.operations[operation_index].get_dependent_count();
        encoder.push_outcome(&self.build_outcome(result));
        let mut skipped_count = match result {
            ResultCode::Ok => 0,
            _ => later_count.min(dependent_count),
        };
        // A skipped requirement is not met, so its own dependents are skipped too.
        let mut offset = 1;
        let rules = self.context.rules.get_switches();
        while rules.skips_nested_dependents && offset <= skipped_count {
            let count = self.operations[operation_index + offset].get_dependent_count();
            skipped_count = offset
                .saturating_add(count)
                .clamp(skipped_count, later_count);
            offset += 1;
        }
        let skipped = self.build_outcome(match result {
            ResultCode::MissingRole => result,
            _ => ResultCode::Throttled,
        });
        for index in operation_index + 1..=operation_index + skipped_count {
            encoder.push_outcome(&skipped);
            if rules.orders_unexecuted_writes {
                self.update_order(request, index);
            }
        }
        skipped_count
    }

    /// Applies a [`Operation::RequireOrder`], or the deferral of a write.
    fn update_order(&mut self, request: &RequestPlan<'_>, operation_index: usize) {
        match self.operations[operation_index] {
            Operation::RequireOrder {
                follows_deferral,
                dependent_count,
            } => {
                let end = (operation_index + 1).saturating_add(dependent_count as usize);
                let end = end.min(request.operation_indexes.end);
                self.ordered_end = self.ordered_end.max(end);
                if follows_deferral {
                    self.skipped_end = self.skipped_end.max(end);
                }
            }
            Operation::Write(_) => self.skipped_end = self.ordered_end,
            _ => {}
        }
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
        decider.check_list_query(query)?;
        let can_supervise = decider.tables.can_supervise(sender.bank_index);
        let account = query
            .get_account_id()
            .map(|id| decider.find_readable_account(id))
            .transpose()?;
        self.recorder.start_query(
            &request.content,
            query,
            account.map(|row| row.build_state()),
            can_supervise,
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

    /// Returns whether the operation's id may have expired although no index has it.
    #[inline(always)]
    fn is_unindexed(&self, sender: Sender<'_>, operation_index: usize) -> bool {
        operation_index < self.unindexed_end
            || self.recorder.pending_import.is_some()
                && PendingImport::may_include(
                    self.recorder.get_tables().get_bank(sender.bank_index),
                )
    }

    /// `created_at` is `None` for a look-up that does not know it.
    #[inline(always)]
    fn is_too_old(&self, sender: Sender<'_>, created_at: Option<Timestamp>) -> bool {
        let bank = self.recorder.get_tables().get_bank(sender.bank_index);
        bank.is_within_horizon(created_at.unwrap_or_default())
            || created_at.is_some_and(|time| time < self.genesis_time)
    }

    fn run_operation(
        &mut self,
        sender: Sender<'_>,
        operation: Operation<'_>,
        operation_index: usize,
    ) -> Result<Outcome, ApplyError> {
        let sequence = self.recorder.get_tables().get_sequence();
        if let Operation::CheckTime(time) = operation {
            self.record_confirmation(time)?;
        }
        let answer = match operation {
            Operation::Write(write) => {
                let outcome = self.run_write(sender, write, operation_index)?;
                if outcome.result.is_deferral() {
                    self.skipped_end = self.ordered_end;
                }
                return Ok(outcome);
            }
            Operation::GetTransfer { id, created_at } => {
                return Ok(self.look_up_write(sender, id, created_at, operation_index));
            }
            Operation::GetHold(hold_id) => {
                return Ok(self.look_up_hold(sender, hold_id, operation_index));
            }
            _ if matches!(self.steps[operation_index], Step::Throttled) => {
                Err(ResultCode::Throttled)
            }
            Operation::GetPayment(key) => {
                match self.look_up_payment(sender, key, operation_index) {
                    Ok(outcome) => return Ok(outcome),
                    Err(result) => Err(result),
                }
            }
            Operation::GetPaymentState(key) => self.look_up_progress(sender, key, operation_index),
            Operation::FindLink(link) => self.look_up_link(sender, link, operation_index),
            read => self.build_decider(sender).answer_read(&read),
        };
        Ok(match answer {
            Ok(detail) => Outcome {
                result: ResultCode::Ok,
                sequence,
                detail,
            },
            Err(result) => self.build_refusal(result, operation_index),
        })
    }

    #[inline]
    fn build_decider<'a>(&'a self, sender: Sender<'a>) -> Decider<'a> {
        Decider {
            tables: self.recorder.get_tables(),
            sender,
            rules: self.context.rules.get_switches(),
            timestamp: self.recorder.timestamp,
            calendar_time: self.context.calendar_time,
            cluster_id: self.cluster_id,
            first_id_index: self.first_id_index,
            is_second_return: false,
            import_end_segment: match self.recorder.id_import {
                None => self
                    .recorder
                    .pending_import
                    .map(|import| import.end_segment),
                Some(_) => None,
            },
            committee: self.recorder.committee.as_ref(),
        }
    }

    /// Returns an outcome with the sequence of the last write.
    fn build_outcome(&self, result: ResultCode) -> Outcome {
        Outcome::new(result, self.recorder.get_tables().get_sequence())
    }
}
