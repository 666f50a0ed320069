//! Looks up ids, writes markers, and classifies what the bank knows about each answer.

mod markers;

use heronfield_client::payments::{convert_read_error, get_end_result};
use heronfield_client::{CallResult, Client, ClientError, WriteId};
pub use heronfield_client::{generate_undated_id, get_result_code};
use heronfield_protocol::{Detail, OperationId, PaymentKey, ResultCode, StoredWrite, Timestamp};
use serde::Serialize;

pub use self::markers::{Marker, write_markers};

/// What the bank knows about a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WriteStatus {
    /// The write took effect. This is final.
    Applied,
    /// The write had no effect. This is final.
    Rejected,
    /// The write may have taken effect, or still may. Repeating it unchanged is safe.
    Unknown,
}

impl WriteStatus {
    /// Classifies the answer to a write, or to a look-up of one. A call that was not sent is
    /// unknown too, because an earlier call with the same id may have been.
    pub fn from_answer(answer: &CallResult) -> Self {
        match answer.as_ref().map(|outcome| outcome.result) {
            Ok(ResultCode::Ok) => Self::Applied,
            // An attempt that is still in flight may be ordered after the look-up.
            Ok(ResultCode::NotFound) | Err(_) => Self::Unknown,
            // Only the payment's state shows how it ends.
            Ok(result) if result.is_pending() => Self::Unknown,
            Ok(_) => Self::Rejected,
        }
    }
}

/// Gives each of `answers` its [present result](Client::read_current_result). `get_id` returns the id of the write at an
/// index. If the state of a payment cannot be read, its answer becomes an error, because it may have ended.
pub async fn update_pending_answers(
    client: &Client,
    answers: &mut [CallResult],
    get_id: impl Fn(usize) -> OperationId,
) {
    let (debit_bank_id, mut keys, mut pending) = (client.get_bank_id(), Vec::new(), Vec::new());
    for (index, answer) in answers.iter_mut().enumerate() {
        if get_result_code(answer).is_some_and(ResultCode::is_pending) {
            keys.push(PaymentKey {
                debit_bank_id,
                id: get_id(index),
            });
            pending.push(answer);
        }
    }
    for (answer, state) in pending
        .into_iter()
        .zip(client.get_payment_states(&keys).await)
    {
        match (state, answer) {
            (Ok(state), Ok(outcome)) => {
                outcome.result = get_end_result(state).unwrap_or(outcome.result)
            }
            (Ok(_), Err(_)) => {}
            (Err(error), answer) => *answer = Err(convert_read_error(client, error)),
        }
    }
}

/// Returns the name of the ledger's result, `clock_ahead` or `no_reply`.
pub fn get_result_name(answer: &CallResult) -> &'static str {
    match answer {
        Ok(outcome) => outcome.result.as_str(),
        Err(error) => error.get_result_name().unwrap_or("no_reply"),
    }
}

/// Returns the position of the write in the total order; for `id_conflict`, that of the original.
pub fn get_sequence(answer: &CallResult) -> Option<u64> {
    let outcome = answer.as_ref().ok()?;
    match &outcome.detail {
        // The outcome of a look-up has the position of the read.
        Detail::StoredWrite(write) => Some(write.sequence),
        _ => (outcome.result != ResultCode::NotFound).then_some(outcome.sequence),
    }
}

/// Returns the write that the look-up `answer` has found.
pub fn get_stored_write(answer: &CallResult) -> Option<&StoredWrite> {
    match &answer.as_ref().ok()?.detail {
        Detail::StoredWrite(write) => Some(write),
        _ => None,
    }
}

/// Returns the `created_at` of the first write, if `answer` is to a repetition under another one.
pub fn get_first_created_at(answer: &CallResult) -> Option<Timestamp> {
    match answer.as_ref().ok()?.detail {
        Detail::Repeat { first_created_at } => Some(first_created_at),
        _ => None,
    }
}

/// Looks up the first outcomes of `ids`. Fails unless each answer is an outcome, `not_found`, `too_old` or `id_used`.
pub async fn look_up_ids(
    client: &Client,
    ids: impl IntoIterator<Item = (OperationId, Timestamp)>,
) -> Result<Vec<CallResult>, ClientError> {
    let write_ids = ids
        .into_iter()
        .map(|(id, created_at)| WriteId { id, created_at });
    // Concurrent calls would each have their own request window, and together overload a slow link.
    let answers = client.look_up_writes(write_ids).await;
    let check_answer = |answer: CallResult| match answer {
        Err(error)
            if !matches!(
                error.get_result_code(),
                Some(ResultCode::TooOld | ResultCode::IdUsed)
            ) =>
        {
            Err(error)
        }
        answer => Ok(answer),
    };
    answers.into_iter().map(check_answer).collect()
}

/// Runs a long computation without delaying the other tasks of a worker thread.
pub async fn run_blocking<T: Send + 'static>(compute: impl FnOnce() -> T + Send + 'static) -> T {
    let result = tokio::task::spawn_blocking(compute).await;
    match result.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task next.
        Err(Err(_)) => std::future::pending().await,
    }
}
