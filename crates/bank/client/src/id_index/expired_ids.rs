//! Gives an id that has left the ledger's state its first outcome.

use heronfield_protocol::{Command, Operation, ResultCode};

use super::IdIndex;
use crate::{CallResult, Client, ClientError, OutcomeUnknown, get_result_code};

/// Returns whether `answer` is one that the ledger gives to an id that it no longer retains.
pub(crate) fn is_expired(answer: &CallResult) -> bool {
    matches!(
        get_result_code(answer),
        Some(ResultCode::IndexBehind | ResultCode::TooOld | ResultCode::IdUsed)
    )
}

impl IdIndex {
    /// Replaces the answers to the ids that only the index knows. `client` must have no index.
    pub(crate) async fn answer_expired_ids(
        &self,
        client: &Client,
        operations: &[Operation<'_>],
        answers: &mut [CallResult],
    ) {
        let entries = self
            .find_current_entries(operations, client.get_remaining_time())
            .await;
        let Some(entries) = entries else {
            for answer in answers.iter_mut().filter(|answer| is_expired(answer)) {
                *answer = Err(client.build_timeout_error());
            }
            return;
        };
        let (mut tombstones, mut redated_answers) = (Vec::new(), Vec::new());
        for ((operation, entry), answer) in operations.iter().zip(&entries).zip(answers) {
            let Some(entry) = entry.as_ref().filter(|_| is_expired(answer)) else {
                continue;
            };
            if !entry.is_confirmed() {
                *answer = Err(OutcomeUnknown::Indeterminate(ResultCode::TooOld).into());
                continue;
            }
            let first = entry.decode_write();
            let Operation::Write(write) = operation else {
                *answer = Ok(first.answer_lookup(first.sequence));
                continue;
            };
            *answer = Ok(first.answer_repeat(write));
            if write.created_at > first.get_created_at() {
                tombstones.push(Operation::build_write(
                    write.id,
                    write.created_at,
                    Command::Tombstone,
                ));
                redated_answers.push(answer);
            }
        }
        // To the ledger these writes are new. Their answers are final only once it refuses them too, for
        // a client without the index and after the index has pruned their ids.
        let results = client.execute_batch(&tombstones).await;
        for (answer, result) in redated_answers.into_iter().zip(results) {
            if result.is_err()
                && !matches!(
                    get_result_code(&result),
                    Some(ResultCode::TooOld | ResultCode::IdUsed)
                )
            {
                *answer = result.map_err(ClientError::mark_as_sent);
            }
        }
    }
}
