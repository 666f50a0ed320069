//! Looks up ids, writes markers, and classifies what the bank knows about each answer.

mod markers;

use futures_util::future::join_all;
use heronfield_client::payments::PaymentError;
use heronfield_client::{CallResult, Client, ClientError, OutcomeUnknown, QueryError};
pub use heronfield_client::{generate_undated_id, get_result_code};
use heronfield_protocol::{
    Detail, Operation, OperationId, Outcome, ResultCode, StoredWrite, Timestamp,
};
use serde::Serialize;

pub use self::markers::{Marker, write_markers};

/// How many states of payments are read at once.
const STATE_READ_COUNT: usize = 4096;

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
    let mut pending = Vec::new();
    for (index, answer) in answers.iter_mut().enumerate() {
        if let Some(first_result) = get_result_code(answer).filter(|result| result.is_pending()) {
            pending.push((get_id(index), first_result, answer));
        }
    }
    let mut failure = None;
    for chunk in pending.chunks_mut(STATE_READ_COUNT) {
        let mut reads = Vec::new();
        for &mut (id, first_result, _) in &mut *chunk {
            reads.push(async move {
                failure.map_or(Ok(()), Err)?;
                let result = client.read_current_result(id, first_result).await;
                result.map_err(|error| convert_read_error(client, error))
            });
        }
        let results: Vec<Result<_, ClientError>> = join_all(reads).await;
        // Without a quorum, each further chunk would take another timeout.
        if results.iter().all(Result::is_err) {
            failure = results[0].err();
        }
        for ((_, _, answer), result) in chunk.iter_mut().zip(results) {
            **answer = result.and_then(|result| {
                Ok(Outcome {
                    result,
                    ..answer.clone()?
                })
            });
        }
    }
}

/// Converts the failure to read the state of a payment to the answer to its write.
fn convert_read_error(client: &Client, error: PaymentError) -> ClientError {
    match error {
        PaymentError::Call(error) => error.mark_as_sent(),
        PaymentError::Query(QueryError::Refused(result)) => {
            OutcomeUnknown::Indeterminate(result).into()
        }
        PaymentError::Query(_) => OutcomeUnknown::Timeout {
            timeout: client.get_limits().timeout,
            connected_count: client.get_connected_count(),
            last_refusal: None,
        }
        .into(),
        // The id has left the id window since the ledger answered it.
        _ => OutcomeUnknown::Indeterminate(ResultCode::TooOld).into(),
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
    let build_lookup = |(id, created_at)| Operation::GetTransfer { id, created_at };
    let lookups = Vec::from_iter(ids.into_iter().map(build_lookup));
    // Concurrent calls would each have their own request window, and together overload a slow link.
    let answers = client.execute_in_order(&lookups, |_| {}).await;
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
