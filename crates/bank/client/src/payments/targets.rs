//! Corrects the result of a write whose queued transfer or hold the ledger no longer has in its state.

use std::time::Duration;

use futures_util::future::BoxFuture;
use heronfield_protocol::{
    Command, Detail, Digest, LinkKind, Operation, OperationId, Outcome, PaymentEnd, PaymentKey,
    PaymentLink, PaymentRef, PaymentState, ResultCode, StoredWrite, Timestamp, WriteKind,
};

use super::{FeedEntry, PaymentError, convert_read_error};
use crate::{
    CallResult, Client, ClientError, OutcomeUnknown, QueryError, WriteId, get_result_code,
};

const TOO_OLD: ClientError =
    ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(ResultCode::TooOld));

/// A write whose record has the result `unknown_hold`.
struct UnknownHold<'a> {
    creation_lookup: Operation<'static>,
    /// The marker which says that the hold did not exist before the write.
    marker: WriteId,
    sequence: u64,
    answer: &'a mut CallResult,
}

/// Returns the id of [`UnknownHold::marker`] for the write `id` at `sequence`. It is part of the format.
fn derive_marker_id(id: OperationId, sequence: u64) -> OperationId {
    let digest = Digest::compute_encoded("heronfield/unknown-hold", &(id.0, sequence));
    uuid::Builder::from_custom_bytes(digest.0.as_chunks().0[0])
        .into_uuid()
        .into()
}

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

fn get_stored_write(lookup: &CallResult) -> Option<&StoredWrite> {
    match &lookup.as_ref().ok()?.detail {
        Detail::StoredWrite(write) => Some(write),
        _ => None,
    }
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
        if let Some(resolution) = self.resolve_unknown_targets(&operations, &mut answers, false) {
            resolution.await;
        }
        let [answer] = answers;
        Ok(answer?.result)
    }

    /// Fails with `too_old` unless the id index proves that the bank has never used `id`, whatever its present horizon.
    /// `id_time` is the date of [`Self::build_lookup`].
    async fn check_id_unused(
        &self,
        id: OperationId,
        id_time: Timestamp,
    ) -> Result<(), ClientError> {
        if self.build_reader().get_first_link_index().is_none() {
            return Err(TOO_OLD);
        }
        // The first record that may have `id`.
        let record_index = match id_time {
            Timestamp(0) => 0,
            _ => {
                let margin =
                    Duration::from_micros(self.get_genesis().parameters.id_retention_us / 2);
                let range = self
                    .find_range(None, Some(id_time.saturating_sub(margin)), None)
                    .await;
                range
                    .map_err(|error| convert_read_error(self, error.into()))?
                    .start_index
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
            .into_iter()
            .try_for_each(|answer| match answer?.result {
                ResultCode::NotFound => Ok(()),
                _ => Err(TOO_OLD),
            })
    }

    /// Replaces `unknown_payment` among `answers` with how the transfer has ended, and `unknown_hold` with `too_old` if
    /// the hold may have ended before the retained history. With `writes_markers`, it records each `unknown_hold` that it
    /// confirms. The box keeps the look-ups out of the future of every call.
    pub(crate) fn resolve_unknown_targets<'a>(
        &'a self,
        operations: &'a [Operation<'_>],
        answers: &'a mut [CallResult],
        writes_markers: bool,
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
                    if let (Some(hold_id), Ok(Outcome { sequence, .. })) =
                        (command.get_hold_id(), &*answer)
                    {
                        holds.push(UnknownHold {
                            creation_lookup: self.build_lookup(hold_id, None),
                            marker: WriteId {
                                id: derive_marker_id(write.id, *sequence),
                                created_at: write.created_at,
                            },
                            sequence: *sequence,
                            answer,
                        });
                    }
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
            let (mut keys, mut answers, mut offers) = (Vec::new(), Vec::new(), Vec::new());
            for ((key, answer), write) in transfers.into_iter().zip(writes) {
                match get_stored_write(&write).zip(answer.as_ref().ok()) {
                    Some((write, outcome)) if write.sequence > outcome.sequence => {}
                    Some((write, _)) if write.kind != WriteKind::OfferPayment => {
                        keys.push(key);
                        answers.push(answer);
                    }
                    _ => offers.push((key, answer)),
                }
            }
            let states = self.get_payment_states(&keys).await;
            for (state, answer) in states.into_iter().zip(answers) {
                self.apply_state(state, answer);
            }
            self.resolve_offers(offers).await;
            let markers = self.resolve_unknown_holds(holds).await;
            if writes_markers && !markers.is_empty() {
                // Without its marker, a later answer is at worst `too_old`.
                self.execute_unresolved(&markers).await;
            }
        }))
    }

    /// Replaces the `unknown_payment` of `answer` with the result for a transfer that had `state` at that time.
    fn apply_state(&self, state: Result<PaymentState, PaymentError>, answer: &mut CallResult) {
        match (state, answer) {
            (Ok(state), Ok(outcome)) => outcome.result = get_cancellation_result(state),
            (Ok(_) | Err(PaymentError::UnknownPayment(_)), _) => {}
            (Err(error), answer) => *answer = Err(convert_read_error(self, error)),
        }
    }

    /// Resolves the answers to writes whose targets may be offers. Unlike a queued transfer, an offer is also
    /// `unknown_payment` while it is pending, so only an end before that write counts.
    async fn resolve_offers(&self, offers: Vec<(PaymentKey, &mut CallResult)>) {
        let (keys, answers): (Vec<_>, Vec<_>) = offers.into_iter().unzip();
        let payments = self.get_payments(&keys).await;
        let end_indexes =
            (payments.iter().flatten()).filter_map(|payment| payment.end_record_index);
        let ends = self.read_feed_entries(end_indexes.collect()).await;
        for (payment, answer) in payments.into_iter().zip(answers) {
            let end_index = payment
                .as_ref()
                .ok()
                .and_then(|payment| payment.end_record_index);
            match (end_index.map(|index| &ends[&index]), &*answer) {
                (Some(Ok(FeedEntry::End { sequence, .. })), Ok(outcome))
                    if *sequence >= outcome.sequence => {}
                (Some(Err(error)), _) => self.apply_state(Err(error.clone()), answer),
                _ => self.apply_state(payment.map(|payment| payment.state), answer),
            }
        }
    }

    /// Replaces each answer of `holds` with `too_old` if its hold may have existed. The evidence that one has not leaves the id
    /// index before the write does, so this returns the markers that preserve it.
    async fn resolve_unknown_holds(&self, holds: Vec<UnknownHold<'_>>) -> Vec<Operation<'static>> {
        let lookups = Vec::from_iter(holds.iter().map(|hold| hold.creation_lookup.clone()));
        let creations = self.execute_batch_verbatim(&lookups).await;
        let mut markers = Vec::new();
        for (hold, creation) in holds.into_iter().zip(creations) {
            let verdict = match (creation, hold.creation_lookup) {
                (Ok(creation), _) if is_earlier_hold(&creation, hold.sequence) => Err(TOO_OLD),
                (Ok(_), _) => Ok(()),
                (Err(TOO_OLD), Operation::GetTransfer { id, created_at }) => {
                    match self.has_marker(hold.marker.id).await {
                        Ok(true) => continue,
                        Ok(false) => self.check_id_unused(id, created_at).await,
                        Err(error) => Err(error),
                    }
                }
                (Err(error), _) => Err(error),
            };
            match verdict {
                Ok(()) => markers.push(hold.marker.build_write(Command::Marker)),
                Err(error) => *hold.answer = Err(error.mark_as_sent()),
            }
        }
        markers
    }

    async fn has_marker(&self, id: OperationId) -> Result<bool, ClientError> {
        let lookup = self.build_lookup(id, Some(Timestamp(u64::MAX)));
        match self.execute_unresolved(&[lookup]).await.remove(0) {
            Err(error) if error.get_result_code() == Some(ResultCode::IdUsed) => Ok(true),
            answer => Ok(answer?.result == ResultCode::Ok),
        }
    }
}
