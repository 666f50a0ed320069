//! Binds a write about a payment to the history in which that payment was looked up.
//!
//! The ledger does not read the payment that a return or a notice names, and a lossy view reset may drop it, or its
//! settlement, between the look-up and the execution of the write.

use std::time::Duration;

use heronfield_protocol::{
    Command, Operation, Payment, PaymentKey, PaymentState, ResultCode, RulesVersion, Timestamp,
};

use super::PaymentError;
use crate::{CallResult, Client, ClientError, WriteId, get_result_code};

/// A UUIDv7 that is dated further ahead of this bank's clock says nothing about when it was first used.
const MAX_ID_CLOCK_LEAD: Duration = Duration::from_secs(60);

impl Client {
    /// Executes `write` only in a history that has `original`.
    pub(super) async fn execute_dependent_write(
        &self,
        original: &Payment,
        write: Operation<'_>,
    ) -> Result<CallResult, PaymentError> {
        let (mut reset_number, mut is_sent) = (self.get_query_reset_number(), false);
        loop {
            let attempt = async {
                let requirement = match self.has_history_requirements() {
                    true => Operation::RequireHistory {
                        reset_number,
                        dependent_count: 1,
                    },
                    false => {
                        let requirement = self.write_history_marker().await?;
                        reset_number = reset_number.max(self.get_call_reset_number());
                        requirement
                    }
                };
                // The caller may have looked up `original` before that reset.
                if reset_number > 0 {
                    self.require_kept_payment(original).await?;
                }
                Ok(self.execute_if_met(requirement, write.clone()).await)
            };
            match attempt.await {
                Ok(None) => {}
                Ok(Some(answer)) if is_sent => return Ok(answer.map_err(ClientError::mark_as_sent)),
                Ok(Some(answer)) => return Ok(answer),
                Err(error) if is_sent => return Err(self.mark_as_sent(error)),
                Err(error) => return Err(error),
            }
            // The write may have been executed before the reset.
            is_sent = true;
            let result = self.read_reset_number().await;
            reset_number = result.map_err(|error| self.mark_as_sent(error.into()))?;
        }
    }

    /// Executes `acceptance`, or returns `None` if a reset may have dropped an earlier offer with `key`. Only a UUIDv7
    /// shows that it is newer than a reset, and rules 4 record neither the time of a reset nor whether it was lossy.
    pub(super) async fn execute_acceptance_by_key(
        &self,
        key: PaymentKey,
        acceptance: Operation<'_>,
    ) -> Option<CallResult> {
        if self.has_history_requirements() {
            let max_time = Timestamp::read_clock().saturating_add(MAX_ID_CLOCK_LEAD);
            let id_time = key.id.get_created_at().filter(|&time| time <= max_time);
            let requirement = Operation::RequireNoLoss {
                since: id_time.unwrap_or_default(),
                dependent_count: 1,
            };
            return self.execute_if_met(requirement, acceptance).await;
        }
        let mut is_sent = false;
        loop {
            let answer = match self.write_history_marker().await {
                Ok(_) if self.get_call_reset_number() > 0 => return None,
                Ok(requirement) => self.execute_if_met(requirement, acceptance.clone()).await,
                Err(error) => Some(Err(error)),
            };
            match answer {
                Some(answer) if is_sent => return Some(answer.map_err(ClientError::mark_as_sent)),
                Some(answer) => return Some(answer),
                None => is_sent = true,
            }
        }
    }

    fn has_history_requirements(&self) -> bool {
        self.get_current_committee().get_rules_version() >= RulesVersion::V5
    }

    /// Writes a marker, and returns its `RequireWrite`, which stands in for `RequireHistory` under rules 4: a reset
    /// that drops an earlier record drops the marker too.
    async fn write_history_marker(&self) -> Result<Operation<'static>, ClientError> {
        let marker = WriteId::generate_unique();
        self.execute_operation(marker.build_write(Command::Marker))
            .await?;
        Ok(Operation::RequireWrite {
            id: marker.id,
            dependent_count: 1,
        })
    }

    /// Executes `write` as the dependent of `requirement`, or returns `None` if that is `not_found`.
    async fn execute_if_met(
        &self,
        requirement: Operation<'_>,
        write: Operation<'_>,
    ) -> Option<CallResult> {
        let has_marker = matches!(requirement, Operation::RequireWrite { .. });
        let is_unmet =
            |answers: &[CallResult]| get_result_code(&answers[0]) == Some(ResultCode::NotFound);
        let operations = [requirement, write];
        // `execute_batch` would wait for a dropped marker until the timeout.
        if has_marker {
            let mut answers = self.execute_submission(&operations, None).await;
            if is_unmet(&answers) {
                return None;
            }
            if !answers[1]
                .as_ref()
                .is_err_and(|error| error.get_result_code().is_some())
            {
                return Some(answers.remove(1));
            }
        }
        let mut answers = self.execute_batch(&operations).await;
        match (is_unmet(&answers), answers.remove(1)) {
            (true, _) => None,
            (_, Err(error)) if has_marker => Some(Err(error.mark_as_sent())),
            (_, answer) => Some(answer),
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
