//! Executes any number of operations in order, and classifies what the bank knows about each.

use std::time::{Duration, Instant};

use heronfield_client::{CallResult, Client, ClientError, OutcomeUnknown};
use heronfield_protocol::request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};
use heronfield_protocol::{Compact, Operation, ResultCode};
use serde::Serialize;
use tokio::sync::oneshot;

const THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// How long `throttled` may prevent all progress before it is reported.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(30);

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
            Ok(_) => Self::Rejected,
        }
    }
}

/// Returns the ledger's result, indeterminate or not, or `None` if there was no reply.
pub fn get_result_code(answer: &CallResult) -> Option<ResultCode> {
    answer.as_ref().map_or_else(
        |error| error.get_result_code(),
        |outcome| Some(outcome.result),
    )
}

/// Returns the name of the ledger's result, or `no_reply`.
pub fn get_result_name(answer: &CallResult) -> &'static str {
    get_result_code(answer).map_or("no_reply", ResultCode::as_str)
}

/// Returns the position of the write in the total order; for `id_conflict`, that of the original.
pub fn get_sequence(answer: &CallResult) -> Option<u64> {
    let outcome = answer.as_ref().ok()?;
    (outcome.result != ResultCode::NotFound).then_some(outcome.sequence)
}

/// Executes `operations` and returns one answer each. `report_progress` receives the number of
/// answers so far.
///
/// One request is in flight at a time, because the ledger may reorder concurrent requests and a
/// transfer may spend what an earlier one received. For the same reason nothing is sent after an
/// operation that stays unanswered or throttled; the remaining operations share its error.
pub async fn execute_in_order(
    client: &Client,
    operations: &[Operation<'_>],
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    let mut answers = Vec::with_capacity(operations.len());
    let mut progressed_at = Instant::now();
    while answers.len() < operations.len() {
        let batch = select_batch(&operations[answers.len()..]);
        let mut batch_answers = execute_as_one_request(client, batch).await;
        let is_interruption = |answer: &CallResult| {
            matches!(get_result_code(answer), None | Some(ResultCode::Throttled))
        };
        let answered_count = batch_answers
            .iter()
            .position(is_interruption)
            .unwrap_or(batch.len());
        if answered_count > 0 {
            progressed_at = Instant::now();
        }
        answers.extend(batch_answers.drain(..answered_count));
        match batch_answers.first() {
            // The rows of a file that is submitted again exceed the bank's budget of history reads.
            Some(answer)
                if get_result_code(answer).is_some()
                    && progressed_at.elapsed() < THROTTLE_TIMEOUT =>
            {
                tokio::time::sleep(THROTTLE_DELAY).await;
            }
            Some(error) => answers.resize(operations.len(), error.clone()),
            None => {}
        }
        report_progress(answers.len());
    }
    answers
}

/// Returns the longest prefix of `operations` that fits in one request, and at least one of them.
fn select_batch<'a, 'b>(operations: &'a [Operation<'b>]) -> &'a [Operation<'b>] {
    let mut payload = Vec::new();
    let has_capacity = |operation: &&Operation| {
        operation.encode(&mut payload);
        REQUEST_OVERHEAD_BYTES + payload.len() <= MAX_REQUEST_BYTES
    };
    let count = operations
        .iter()
        .take(MAX_REQUEST_OPERATIONS)
        .take_while(has_capacity)
        .count();
    &operations[..count.max(1)]
}

async fn execute_as_one_request(client: &Client, batch: &[Operation<'_>]) -> Vec<CallResult> {
    let (sender, receiver) = oneshot::channel();
    client.submit(batch, move |answers| drop(sender.send(answers.to_vec())));
    let closed = |_| vec![Err(ClientError::from(OutcomeUnknown::Closed)); batch.len()];
    receiver.await.unwrap_or_else(closed)
}
