//! Corrects the result of a write whose queued transfer or hold the ledger no longer has in its state.

use std::time::Duration;

use futures_util::future::BoxFuture;
use heronfield_protocol::{
    Command, Detail, LinkKind, Operation, OperationId, Outcome, PaymentEnd, PaymentKey,
    PaymentLink, PaymentRef, PaymentState, ResultCode, Timestamp,
};

use super::{PaymentError, convert_read_error};
use crate::{CallResult, Client, OutcomeUnknown, QueryError, get_result_code};

/// Returns the result of cancelling a transfer in `state`.
fn get_cancellation_result(state: PaymentState) -> ResultCode {
    let end = match state {
        // It has arrived after the cancellation, or is an offer.
        PaymentState::Pending { .. } | PaymentState::Queued { .. } => {
            return ResultCode::UnknownPayment;
        }
        PaymentState::Settled => PaymentEnd::Settled,
        PaymentState::Refused(reason) => PaymentEnd::Refused(reason),
        PaymentState::Rejected(result) => PaymentEnd::Rejected(result),
        PaymentState::Expired => PaymentEnd::Expired,
        PaymentState::Cancelled => PaymentEnd::Cancelled,
    };
    end.to_result()
}

/// Returns whether `lookup` has found a write that created a hold before the write at `sequence`.
fn is_earlier_hold(lookup: &Outcome, sequence: u64) -> bool {
    lookup.result == ResultCode::Ok
        && matches!(&lookup.detail, Detail::StoredWrite(write) if write.held_transfer.is_some() && write.sequence < sequence)
}

/// Returns whether `lookup` has found a write that the ledger executed after the one with `answer`.
fn is_later_write(lookup: &CallResult, answer: &CallResult) -> bool {
    matches!((lookup, answer), (Ok(Outcome { detail: Detail::StoredWrite(write), .. }), Ok(outcome)) if write.sequence > outcome.sequence)
}

impl Client {
    /// Returns the result of the write that the look-up `outcome` has found, as a repeat of that write would report it.
    /// The record of a late cancellation or void has only `unknown_payment` or `unknown_hold`.
    pub async fn resolve_recorded_result(
        &self,
        outcome: &Outcome,
    ) -> Result<ResultCode, PaymentError> {
        let (ResultCode::UnknownPayment | ResultCode::UnknownHold, Detail::StoredWrite(stored)) =
            (outcome.result, &outcome.detail)
        else {
            return Ok(outcome.result);
        };
        // Only the record has the id of the transfer or the hold.
        let index = stored.record_index;
        let page = self.read_writes(index..index.saturating_add(1), 1).await?;
        let recorded = (page.entries.iterate_records().next())
            .and_then(|(index, record)| record.into_recorded_write(index))
            .filter(|recorded| recorded.sequence == stored.sequence)
            .ok_or(QueryError::Refused(ResultCode::HistoryUnavailable))?;
        let write = recorded.write;
        let operations = [Operation::build_write(
            write.id,
            stored.created_at,
            write.command,
        )];
        let mut answers = [Ok(Outcome::new(outcome.result, stored.sequence))];
        if let Some(resolution) = self.resolve_unknown_targets(&operations, &mut answers) {
            resolution.await;
        }
        let [answer] = answers;
        Ok(answer?.result)
    }

    /// Returns whether the id index proves that the bank has never used `id`, whatever its present horizon. `id_time` is the
    /// date of [`Self::build_lookup`].
    async fn is_id_unused(&self, id: OperationId, id_time: Timestamp) -> bool {
        if self.build_reader().get_first_link_index().is_none() {
            return false;
        }
        // The first record that may have `id`.
        let record_index = match id_time {
            Timestamp(0) => 0,
            _ => {
                let margin =
                    Duration::from_micros(self.get_genesis().parameters.id_retention_us / 2);
                match self
                    .find_range(None, Some(id_time.saturating_sub(margin)), None)
                    .await
                {
                    Ok(range) => range.start_index,
                    Err(_) => return false,
                }
            }
        };
        let bank_id = self.get_bank_id();
        let key = PaymentKey {
            debit_bank_id: bank_id,
            id,
        };
        // This is `beyond_id_window` if the index has dropped the ids of that record.
        let coverage_lookup = Operation::FindLink(PaymentLink {
            kind: LinkKind::End,
            payment: PaymentRef { key, record_index },
            credit_bank_id: bank_id,
        });
        let lookups = [
            self.build_lookup(id, Some(Timestamp(u64::MAX))),
            coverage_lookup,
        ];
        let answers = self.execute_batch_verbatim(&lookups).await;
        answers
            .iter()
            .all(|answer| get_result_code(answer) == Some(ResultCode::NotFound))
    }

    /// Replaces `unknown_payment` among `answers` with how the transfer has ended, and `unknown_hold` with `too_old` if
    /// the hold may have ended before the retained history. The box keeps the look-ups out of the future of every call.
    pub(crate) fn resolve_unknown_targets<'a>(
        &'a self,
        operations: &'a [Operation<'_>],
        answers: &'a mut [CallResult],
    ) -> Option<BoxFuture<'a, ()>> {
        let (mut transfers, mut holds) = (Vec::new(), Vec::new());
        for (operation, answer) in operations.iter().zip(answers) {
            let Operation::Write(write) = operation else {
                continue;
            };
            match (get_result_code(answer), &write.command) {
                (
                    Some(ResultCode::UnknownPayment),
                    &(Command::CancelQueued(id) | Command::SetUrgent { id, .. }),
                ) => {
                    transfers.push((
                        PaymentKey {
                            debit_bank_id: self.get_bank_id(),
                            id,
                        },
                        answer,
                    ));
                }
                (Some(ResultCode::UnknownHold), command) => {
                    let hold_id = command.get_hold_id();
                    holds.extend(hold_id.map(|id| (self.build_lookup(id, None), answer)));
                }
                _ => {}
            }
        }
        if transfers.is_empty() && holds.is_empty() {
            return None;
        }
        Some(Box::pin(async move {
            let lookups = transfers
                .iter()
                .map(|(key, _)| self.build_lookup(key.id, None));
            let writes = self.execute_batch_verbatim(&Vec::from_iter(lookups)).await;
            let (keys, answers): (Vec<_>, Vec<_>) = (transfers.into_iter().zip(writes))
                .filter(|((_, answer), write)| !is_later_write(write, answer))
                .map(|(transfer, _)| transfer)
                .unzip();
            for (state, answer) in self
                .get_payment_states(&keys)
                .await
                .into_iter()
                .zip(answers)
            {
                match (state, answer) {
                    (Ok(state), Ok(outcome)) => outcome.result = get_cancellation_result(state),
                    (Ok(_) | Err(PaymentError::UnknownPayment(_)), _) => {}
                    (Err(error), answer) => *answer = Err(convert_read_error(self, error)),
                }
            }
            let (lookups, answers): (Vec<_>, Vec<_>) = holds.into_iter().unzip();
            let creations = self.execute_batch_verbatim(&lookups).await;
            for ((lookup, mut creation), answer) in lookups.iter().zip(creations).zip(answers) {
                if let (Some(ResultCode::TooOld), &Operation::GetTransfer { id, created_at }) =
                    (get_result_code(&creation), lookup)
                    && self.is_id_unused(id, created_at).await
                {
                    creation = Ok(Outcome::new(ResultCode::NotFound, 0));
                }
                match (creation, &answer) {
                    (Ok(creation), Ok(outcome))
                        if !is_earlier_hold(&creation, outcome.sequence) => {}
                    (Ok(_), _) => {
                        *answer = Err(OutcomeUnknown::Indeterminate(ResultCode::TooOld).into())
                    }
                    (Err(error), _) => *answer = Err(error.mark_as_sent()),
                }
            }
        }))
    }
}
