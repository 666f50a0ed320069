//! Executes any number of operations in order, and classifies what the bank knows about each.

mod batch;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use heronfield_client::{CallResult, Client};
use heronfield_protocol::{Detail, Operation, ResultCode, Timestamp};
use serde::Serialize;

use self::batch::PendingBatch;
use crate::id_index::IndexedClient;

const THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// How long `throttled` may prevent all progress before it is reported.
pub(crate) const THROTTLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Enough to fill the SDK's window.
const MAX_IN_FLIGHT_COUNT: usize = 8;
/// How often in a row the retention may overtake the id index before `index_behind` is reported.
const MAX_INDEX_UPDATE_COUNT: u32 = 32;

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
    match &outcome.detail {
        // The outcome of a look-up has the position of the read.
        Detail::StoredWrite(write) => Some(write.sequence),
        _ => (outcome.result != ResultCode::NotFound).then_some(outcome.sequence),
    }
}

/// Returns the `created_at` of the first write, if `answer` is to a repetition under another one.
pub fn get_first_created_at(answer: &CallResult) -> Option<Timestamp> {
    match answer.as_ref().ok()?.detail {
        Detail::Repeat { first_created_at } => Some(first_created_at),
        _ => None,
    }
}

/// Executes `operations` and returns one answer each. `report_progress` receives the number of
/// answers so far. Ids that may have been used before need [`IndexedClient::execute_in_order`].
///
/// The ledger may reorder concurrent requests, and a transfer may spend what an earlier one
/// received. So each request requires the marker that ends the one in flight before it, and is sent
/// again if it overtook that. Nothing is executed after an operation that stays unanswered or throttled;
/// the remaining operations share its error.
pub async fn execute_in_order(
    client: &Client,
    operations: &[Operation<'_>],
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    run_operations(
        client,
        None,
        operations,
        THROTTLE_TIMEOUT,
        None,
        report_progress,
    )
    .await
}

/// Implements [`execute_in_order`]. If `index` cannot be updated, the remaining known ids are still
/// answered, and the others are `index_behind`. Nothing executes after `deadline`.
pub(crate) async fn run_operations(
    client: &Client,
    index: Option<&IndexedClient>,
    operations: &[Operation<'_>],
    throttle_timeout: Duration,
    deadline: Option<Timestamp>,
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    let mut answers = Vec::with_capacity(operations.len());
    let (mut progressed_at, mut window) = (Instant::now(), MAX_IN_FLIGHT_COUNT);
    let (mut can_use_new_ids, mut update_count) = (true, 0);
    let mut in_flight = VecDeque::<PendingBatch>::new();
    while answers.len() < operations.len() {
        let mut sent_count = answers.len()
            + in_flight
                .iter()
                .map(PendingBatch::get_length)
                .sum::<usize>();
        while in_flight.len() < window && sent_count < operations.len() {
            let required_id = in_flight.back().and_then(|batch| batch.marker_id);
            let unsent = &operations[sent_count..];
            let batch = PendingBatch::submit_prefix(
                client,
                index,
                unsent,
                required_id,
                can_use_new_ids,
                deadline,
            )
            .await;
            sent_count += batch.get_length();
            in_flight.push_back(batch);
        }
        let batch = in_flight.pop_front().expect("an operation is unanswered");
        let end_index = batch.get_end_index();
        let (mut batch_answers, has_overtaken) = batch.receive_answers(client).await;
        let is_interruption = |answer: &CallResult| match get_result_code(answer) {
            None | Some(ResultCode::Throttled) => true,
            Some(result) => result == ResultCode::IndexBehind && can_use_new_ids,
        };
        let answered_count =
            (batch_answers.iter().position(is_interruption)).unwrap_or(batch_answers.len());
        if answered_count > 0 {
            (progressed_at, update_count) = (Instant::now(), 0);
        }
        answers.extend(batch_answers.drain(..answered_count));
        report_progress(answers.len());
        let Some(interruption) = batch_answers.first() else {
            window = MAX_IN_FLIGHT_COUNT.min(window + 1);
            continue;
        };
        // The later requests cannot overtake what is sent again, and repeating them is harmless.
        in_flight.clear();
        window = 1;
        let result = get_result_code(interruption);
        if let (Some(ResultCode::IndexBehind), Some(index)) = (result, index) {
            update_count += 1;
            can_use_new_ids =
                update_count <= MAX_INDEX_UPDATE_COUNT && index.advance_index(end_index).await;
            progressed_at = Instant::now();
        } else if result.is_none() || progressed_at.elapsed() >= throttle_timeout {
            answers.resize(operations.len(), interruption.clone());
        } else if !has_overtaken {
            // The rows of a file that is submitted again exceed the bank's budget of history reads.
            tokio::time::sleep(THROTTLE_DELAY).await;
        }
    }
    answers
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
