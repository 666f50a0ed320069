//! The writes that replace a setting of the bank. A late one would undo its successor, so none outlives its call.

use futures_timer::Delay;
use heronfield_protocol::{Command, ReceivingMode, ResultCode};

use super::PaymentError;
use crate::{CallResult, Client, ClientError, OutcomeUnknown, WriteId, get_result_code};

impl Client {
    /// Selects what happens to later offers to this bank. Pending ones can still be answered.
    ///
    /// Once the call has ended, even by a timeout, it cannot take effect. A caller that may stop waiting earlier, and then
    /// repeat it, needs [`Self::set_receiving_mode_once`].
    pub async fn set_receiving_mode(&self, mode: ReceivingMode) -> Result<(), PaymentError> {
        self.execute_setting(Command::SetReceiving(mode)).await
    }

    /// Like [`Self::set_receiving_mode`]. All calls with `write_id` together take effect at most once.
    pub async fn set_receiving_mode_once(
        &self,
        write_id: WriteId,
        mode: ReceivingMode,
    ) -> Result<(), PaymentError> {
        self.execute_setting_once(write_id, Command::SetReceiving(mode))
            .await
    }

    pub(super) async fn execute_setting(&self, command: Command<'_>) -> Result<(), PaymentError> {
        self.execute_setting_once(WriteId::generate_unique(), command)
            .await
    }

    async fn execute_setting_once(
        &self,
        mut write_id: WriteId,
        command: Command<'_>,
    ) -> Result<(), PaymentError> {
        let client = &self.with_shared_timeout();
        // The ledger's time reaches the deadline no later than the call times out, whatever the bank's clock shows.
        let ledger_time = client.find_range(None, None, None).await?.timestamp;
        let deadline = ledger_time.saturating_add(client.get_remaining_time());
        write_id.created_at = write_id.created_at.min(ledger_time);
        let writes = [write_id.build_write(command)];
        let submit_write = || client.execute_submission(&writes, Some(deadline));
        let count_throttled = |answers: &Vec<CallResult>| {
            usize::from(get_result_code(&answers[0]) == Some(ResultCode::Throttled))
        };
        let mut answers = client
            .retry_while_throttled(submit_write().await, count_throttled, |_| submit_write())
            .await;
        client.resolve_used_ids(&writes, &mut answers).await;
        let answer = answers.remove(0);
        if let Err(ClientError::OutcomeUnknown(OutcomeUnknown::Timeout { .. })) = answer {
            // A fast clock ends the wait for replies early.
            Delay::new(client.get_remaining_time()).await;
        }
        match answer?.result {
            ResultCode::Ok => Ok(()),
            result => Err(PaymentError::Rejected(result)),
        }
    }
}
