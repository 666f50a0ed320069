//! Finds the state of a payment: its write, and then its offer in the tables or its end record.

use heronfield_protocol::{
    Command, Detail, Event, Outcome, PaymentEndEvent, PaymentKey, PaymentState, Record, ResultCode,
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
        if let PaymentState::Pending { expires_at } = payment.state {
            if self.recorder.get_tables().find_offer(key).is_none() {
                // A repeat keeps the write in the state for longer than its end, which the archive then has.
                let Some((record_index, ended)) = self.find_payment_end(key, operation_index)
                else {
                    return Ok(Outcome {
                        detail: Detail::RecordIndex(payment.record_index),
                        ..self.build_outcome(ResultCode::IdUsed)
                    });
                };
                (payment.state, payment.end_record_index) = (ended.end.into(), Some(record_index));
            } else if expires_at <= self.recorder.timestamp {
                payment.state = PaymentState::Expired;
            }
        }
        Ok(Outcome {
            detail: Detail::Payment(Box::new(payment)),
            ..self.build_outcome(ResultCode::Ok)
        })
    }

    /// Returns how the offer ended if `command` answers one that was made to the sender, and
    /// otherwise `unknown_payment`.
    pub(super) fn explain_unknown_payment(
        &self,
        sender: Sender<'_>,
        command: &Command<'_>,
        operation_index: usize,
    ) -> ResultCode {
        let Command::AnswerPayment { key, .. } = *command else {
            return ResultCode::UnknownPayment;
        };
        self.find_payment_end(key, operation_index)
            .filter(|(_, ended)| ended.offer.credit_bank_id == sender.header.bank_id)
            .map_or(ResultCode::UnknownPayment, |(_, ended)| {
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
