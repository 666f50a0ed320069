//! Finds the state of a payment: its write, and then its offer in the tables or its end record.

use heronfield_protocol::{
    BankId, Command, Detail, Event, Outcome, PaymentEndEvent, PaymentKey, PaymentLink,
    PaymentProgress, PaymentState, Record, ResultCode,
};

use super::Runner;
use super::ids::find_record;
use crate::executor::decide::Sender;

impl Runner<'_, '_> {
    pub(super) fn look_up_payment(
        &self,
        sender: Sender<'_>,
        key: PaymentKey,
        operation_index: usize,
    ) -> Result<Outcome, ResultCode> {
        let (bank_id, step) = (sender.header.bank_id, self.steps[operation_index]);
        let mut payment = find_record(
            self.recorder,
            self.found_records,
            key.debit_bank_id,
            key.id,
            step,
        )?
        .and_then(|record| record.first.to_payment())
        .ok_or(match self.expired_records.contains_key(&operation_index) {
            true => ResultCode::IdUsed,
            false => ResultCode::UnknownPayment,
        })?;
        if bank_id != key.debit_bank_id && Some(bank_id) != payment.credit_bank_id {
            return Err(match payment.original {
                Some(original) if original.key.debit_bank_id == bank_id => {
                    ResultCode::ReturnRejected
                }
                _ => ResultCode::UnknownPayment,
            });
        }
        if !payment.state.is_final() {
            // A repeat keeps the write in the state for longer than its end, which the archive then has.
            let Some((_, progress)) = self.find_progress(key, operation_index) else {
                return Ok(Outcome {
                    detail: Detail::RecordIndex(payment.record_index),
                    ..self.build_outcome(ResultCode::IdUsed)
                });
            };
            (payment.state, payment.end_record_index) = (progress.state, progress.end_record_index);
        }
        Ok(Outcome {
            detail: Detail::Payment(Box::new(payment)),
            ..self.build_outcome(ResultCode::Ok)
        })
    }

    pub(super) fn look_up_progress(
        &self,
        sender: Sender<'_>,
        key: PaymentKey,
        operation_index: usize,
    ) -> Result<Detail, ResultCode> {
        let (_, progress) = self
            .find_progress(key, operation_index)
            .filter(|&(payee_id, _)| [key.debit_bank_id, payee_id].contains(&sender.header.bank_id))
            .ok_or(ResultCode::UnknownPayment)?;
        Ok(Detail::Progress(Box::new(progress)))
    }

    pub(super) fn look_up_link(
        &self,
        sender: Sender<'_>,
        link: PaymentLink,
        operation_index: usize,
    ) -> Result<Detail, ResultCode> {
        if !link.has_party(sender.header.bank_id) {
            return Err(ResultCode::UnknownPayment);
        }
        match self.find_link(link, operation_index) {
            Some(link_index) => Ok(Detail::RecordIndex(link_index + 1)),
            None if link.payment.record_index < self.first_id_index => {
                Err(ResultCode::BeyondIdWindow)
            }
            None => Err(ResultCode::NotFound),
        }
    }

    /// Returns the index of the record of `link`, from the plan or from this block.
    pub(super) fn find_link(&self, link: PaymentLink, operation_index: usize) -> Option<u64> {
        let link_id = link.derive_id();
        let match_record = |record_index, record: Record<'_>| {
            (record.event == Event::Link(link_id)).then_some(record_index)
        };
        self.found_links.get(&operation_index).copied().or_else(|| {
            self.find_end_record(
                PaymentLink::NAMESPACE,
                link_id,
                operation_index,
                match_record,
            )
        })
    }

    /// Returns the credited bank and the state of an offer or a queued transfer, unless its end has left the state.
    fn find_progress(
        &self,
        key: PaymentKey,
        operation_index: usize,
    ) -> Option<(BankId, PaymentProgress)> {
        let tables = self.recorder.get_tables();
        let (terms, record_index, state, end_record_index) =
            if let Some(rows) = tables.find_queued(key) {
                let entry = rows.to_entry();
                let (not_before, expires_at) = (entry.not_before, entry.terms.expires_at);
                (
                    entry.terms,
                    rows.row.record_index,
                    PaymentState::Queued {
                        not_before,
                        expires_at,
                    },
                    None,
                )
            } else if let Some(pending) = tables.find_offer(key) {
                let expires_at = pending.offer.expires_at;
                (
                    pending.offer,
                    pending.offer_record_index,
                    PaymentState::Pending { expires_at },
                    None,
                )
            } else {
                let (index, ended) = self.find_payment_end(key, operation_index)?;
                (
                    ended.offer,
                    ended.offer_record_index,
                    ended.end.into(),
                    Some(index),
                )
            };
        let has_expired = !state.is_final() && terms.expires_at <= self.recorder.timestamp;
        let progress = PaymentProgress {
            record_index,
            state: if has_expired {
                PaymentState::Expired
            } else {
                state
            },
            end_record_index,
        };
        Some((terms.credit_bank_id, progress))
    }

    /// Returns how the payment ended if `command` answers an offer to the sender or changes a queued
    /// transfer of the sender, and otherwise `unknown_payment`.
    pub(super) fn explain_unknown_payment(
        &self,
        sender: Sender<'_>,
        command: &Command<'_>,
        operation_index: usize,
    ) -> ResultCode {
        let bank_id = sender.header.bank_id;
        let ended = match *command {
            Command::AnswerPayment { key, .. } => self
                .find_payment_end(key, operation_index)
                .filter(|(_, ended)| ended.offer.credit_bank_id == bank_id),
            Command::CancelQueued(id) | Command::SetUrgent { id, .. } => self.find_payment_end(
                PaymentKey {
                    debit_bank_id: bank_id,
                    id,
                },
                operation_index,
            ),
            _ => None,
        };
        ended.map_or(ResultCode::UnknownPayment, |(_, ended)| {
            ended.end.to_result()
        })
    }

    fn find_payment_end(
        &self,
        key: PaymentKey,
        operation_index: usize,
    ) -> Option<(u64, PaymentEndEvent)> {
        let match_record = |record_index, record: Record<'_>| match record.event {
            Event::PaymentEnded(ended) if ended.get_payment_ref().key == key => {
                Some((record_index, *ended))
            }
            _ => None,
        };
        self.find_end_record(key.debit_bank_id, key.id, operation_index, match_record)
    }
}
