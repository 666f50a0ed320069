//! Binds a write about a payment to the history in which that payment was looked up.
//!
//! The ledger does not read the payment that a return or a notice names, and a lossy view reset may drop it, or its
//! settlement, between the look-up and the execution of the write.

use heronfield_protocol::{Operation, Payment, PaymentState, ResultCode};

use super::PaymentError;
use crate::batch::is_outdated_history;
use crate::{CallResult, Client};

impl Client {
    /// Executes `write` only in a history that has `original`. Rules before version 5 have no such requirement, so
    /// under them a reset during this call is not detected.
    pub(super) async fn execute_dependent_write(
        &self,
        original: &Payment,
        write: Operation<'_>,
    ) -> Result<CallResult, PaymentError> {
        let (mut reset_number, mut is_sent) = (self.get_query_reset_number(), false);
        loop {
            // The caller may have looked up `original` before that reset.
            if reset_number > 0 {
                let verdict = self.require_kept_payment(original).await;
                verdict.map_err(|error| match is_sent {
                    true => self.mark_as_sent(error),
                    false => error,
                })?;
            }
            let requirement = Operation::RequireHistory {
                reset_number,
                dependent_count: 1,
            };
            let rules = self.get_current_committee().get_rules_version();
            if rules < requirement.get_min_rules() {
                return Ok(self.execute_operation(write).await);
            }
            let operations = [requirement, write.clone()];
            let mut answers = self.execute_batch(&operations).await;
            if !is_outdated_history(&operations[0], &answers[0]) {
                let answer = answers.remove(1);
                return Ok(answer.map_err(|error| match is_sent {
                    true => error.mark_as_sent(),
                    false => error,
                }));
            }
            // The write may have been executed before the reset.
            is_sent = true;
            let result = self.read_reset_number().await;
            reset_number = result.map_err(|error| self.mark_as_sent(error.into()))?;
        }
    }

    /// Fails unless the present history has the write of `original`, and its settlement if it had settled.
    async fn require_kept_payment(&self, original: &Payment) -> Result<(), PaymentError> {
        let current = self.get_payment(original.key).await?;
        let is_same_write = (current.record_index, current.timestamp, &current.transfer)
            == (
                original.record_index,
                original.timestamp,
                &original.transfer,
            );
        match (original.state, current.state) {
            _ if !is_same_write => Err(PaymentError::Rejected(ResultCode::UnknownPayment)),
            (PaymentState::Settled, state) if state != PaymentState::Settled => {
                Err(PaymentError::NotSettled(state))
            }
            _ => Ok(()),
        }
    }
}
