//! Executes any number of operations in order, and classifies what the bank knows about each.

mod batch;
mod markers;
mod window;

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use heronfield_client::session::discard_reordered_reads;
use heronfield_client::{CallResult, Client, ClientError, NotSent, OutcomeUnknown};
use heronfield_protocol::{
    Detail, Operation, OperationId, Outcome, ResultCode, StoredWrite, Timestamp,
};
use serde::Serialize;

use self::batch::PendingBatch;
pub use self::markers::{Marker, generate_undated_id, write_markers};
use self::window::RequestWindow;
use crate::id_index::IndexedClient;

const THROTTLED: ClientError =
    ClientError::OutcomeUnknown(OutcomeUnknown::Indeterminate(ResultCode::Throttled));
const THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// How long `throttled` may prevent all progress before it is reported.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(30);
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

/// Executes `operations` and returns one answer each. `report_progress` receives the number of
/// answers so far. Ids that may have been used before need [`IndexedClient::execute_in_order`].
///
/// The ledger may reorder concurrent requests, and a transfer may spend what an earlier one
/// received. So each request requires the marker that ends the one in flight before it, and is sent
/// again if it overtook that. Nothing is executed after an operation that stays unanswered or throttled;
/// the remaining operations share its error, unless the ledger has answered them. A request that times out
/// behind another, or with 8 operations or more, is first sent again in parts, so an outage can take three timeouts.
///
/// A request without a write has no marker, and is answered before the next one is sent.
///
/// A `RequireWrite` is repeated like a throttled operation while its write has no outcome. A query or
/// a `RequireIndex` beside other operations fails the call with `NotSent`.
pub async fn execute_in_order(
    client: &Client,
    operations: &[Operation<'_>],
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    run_operations(
        client,
        None,
        operations,
        TimeoutScope::Request,
        None,
        report_progress,
    )
    .await
}

/// Looks up `ids`. Fails unless each answer is an outcome, `not_found` or `too_old`.
pub async fn look_up_ids(
    client: &IndexedClient,
    ids: impl IntoIterator<Item = (OperationId, Timestamp)>,
) -> Result<Vec<CallResult>, ClientError> {
    let build_lookup = |(id, created_at)| Operation::GetTransfer { id, created_at };
    let lookups = Vec::from_iter(ids.into_iter().map(build_lookup));
    // Concurrent calls would each have their own request window, and together overload a slow link.
    let answers = client.execute_in_order(&lookups, |_| {}).await;
    let check_answer = |answer: CallResult| match answer {
        Err(error) if error.get_result_code() != Some(ResultCode::TooOld) => Err(error),
        answer => Ok(answer),
    };
    answers.into_iter().map(check_answer).collect()
}

/// What the client's timeout limits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TimeoutScope {
    /// Each request. Throttled operations are sent again for [`THROTTLE_TIMEOUT`].
    Request,
    /// All requests since the start, or since the last wait for the id index.
    Call,
}

/// Implements [`execute_in_order`]. If `index` cannot be updated, the remaining known ids are still
/// answered, and the others are `index_behind`. Nothing executes after `deadline`.
pub(crate) async fn run_operations(
    client: &Client,
    index: Option<&IndexedClient>,
    operations: &[Operation<'_>],
    timeout_scope: TimeoutScope,
    deadline: Option<Timestamp>,
    report_progress: impl Fn(usize),
) -> Vec<CallResult> {
    let is_unsupported = |operation: &Operation| {
        matches!(
            operation,
            Operation::Query(_) | Operation::RequireIndex { .. }
        )
    };
    if let Some(index) = operations.iter().position(is_unsupported) {
        return match operations {
            [_] => client.execute_batch(operations).await,
            _ => vec![Err(NotSent::UnsupportedOperation { index }.into()); operations.len()],
        };
    }
    // With `index`, each request has its own requirements.
    let sender = index.map_or_else(|| client.clone(), |_| client.without_id_index());
    let start_timeout = || match timeout_scope {
        TimeoutScope::Request => sender.clone(),
        TimeoutScope::Call => sender.with_shared_timeout(),
    };
    let (mut client, mut is_throttled) = (start_timeout(), false);
    let mut answers = Vec::with_capacity(operations.len());
    let (mut progressed_at, mut window) = (Instant::now(), RequestWindow::default());
    let (mut can_use_new_ids, mut update_count) = (true, 0);
    let mut in_flight = VecDeque::<PendingBatch>::new();
    let mut abandoned = AbandonedRequests::default();
    while answers.len() < operations.len() {
        let mut sent_count = answers.len()
            + in_flight
                .iter()
                .map(PendingBatch::get_length)
                .sum::<usize>();
        // No request can be ordered after one without a marker.
        while in_flight.len() < window.request_count
            && sent_count < operations.len()
            && in_flight
                .back()
                .is_none_or(|batch| batch.marker_id.is_some())
        {
            let required_id = in_flight.back().and_then(|batch| batch.marker_id);
            let unsent = &operations[sent_count..];
            let batch = PendingBatch::submit_prefix(
                &client,
                index,
                unsent,
                window.request_bytes.min(client.get_link_bytes()),
                required_id,
                can_use_new_ids,
                deadline,
            )
            .await;
            sent_count += batch.get_length();
            in_flight.push_back(batch);
        }
        let batch = in_flight.pop_front().expect("an operation is unanswered");
        let (end_index, length) = (batch.get_end_index(), batch.get_length());
        let (queued_at, is_pipelined) = (batch.queued_at, batch.has_required_write);
        let byte_count = batch.byte_count;
        let (mut batch_answers, has_overtaken) = batch.receive_answers(&client).await;
        let is_interruption = |(offset, answer): (usize, &CallResult)| match get_result_code(answer)
        {
            None => *answer != Err(OutcomeUnknown::ReorderedRead.into()),
            Some(ResultCode::Throttled) => true,
            Some(ResultCode::NotFound) => has_dependents(&operations[answers.len() + offset..]),
            Some(result) => result == ResultCode::IndexBehind && can_use_new_ids,
        };
        let answered_count = batch_answers
            .iter()
            .enumerate()
            .position(is_interruption)
            .unwrap_or(batch_answers.len());
        if answered_count > 0 {
            (progressed_at, update_count) = (Instant::now(), 0);
        }
        answers.extend(batch_answers.drain(..answered_count));
        report_progress(answers.len());
        let Some(interruption) = batch_answers.first() else {
            window.record_answer(queued_at.elapsed(), client.get_limits().timeout);
            continue;
        };
        // The later requests cannot overtake what is sent again, and repeating them is harmless.
        abandoned.record_answers(answers.len(), &batch_answers);
        if !in_flight.is_empty() && !matches!(interruption, Err(ClientError::NotSent(_))) {
            abandoned.end_index = abandoned.end_index.max(sent_count);
        }
        in_flight.clear();
        window.request_count = 1;
        let result = get_result_code(interruption);
        let is_time_over = match timeout_scope {
            TimeoutScope::Request => progressed_at.elapsed() >= THROTTLE_TIMEOUT,
            TimeoutScope::Call => client.get_remaining_time() <= THROTTLE_DELAY,
        };
        if let (Some(ResultCode::IndexBehind), Some(index)) = (result, index) {
            update_count += 1;
            can_use_new_ids =
                update_count <= MAX_INDEX_UPDATE_COUNT && index.advance_index(end_index).await;
            (progressed_at, client, is_throttled) = (Instant::now(), start_timeout(), false);
        } else if result.is_none() && is_throttled && timeout_scope == TimeoutScope::Call {
            // The last retry had only the rest of the timeout.
            abandoned.fill_answers(operations, &mut answers, &Err(THROTTLED));
        } else if is_timeout(interruption)
            && deadline.is_none_or(|deadline| deadline > Timestamp::read_clock())
            && window.record_timeout(length, byte_count, is_pipelined)
        {
            progressed_at = Instant::now();
        } else if result.is_none() || is_time_over {
            abandoned.fill_answers(operations, &mut answers, interruption);
        } else if !has_overtaken {
            // The rows of a file that is submitted again exceed the bank's budget of history reads.
            is_throttled = true;
            tokio::time::sleep(THROTTLE_DELAY).await;
        }
    }
    let resent_count = abandoned.end_index;
    discard_reordered_reads(
        &operations[..resent_count],
        &mut answers[..resent_count],
        false,
    );
    answers
}

fn is_timeout(answer: &CallResult) -> bool {
    matches!(
        answer,
        Err(ClientError::NotSent(NotSent::Timeout(_))
            | ClientError::OutcomeUnknown(
                OutcomeUnknown::Timeout { .. } | OutcomeUnknown::Interrupted(NotSent::Timeout(_))
            ))
    )
}

/// Returns whether `operations` start with a `RequireWrite` on which one of them depends.
fn has_dependents(operations: &[Operation<'_>]) -> bool {
    matches!(
        operations,
        [
            Operation::RequireWrite {
                dependent_count: 1..,
                ..
            },
            _,
            ..
        ]
    )
}

/// What is known from the requests that an interruption made incomplete.
#[derive(Default)]
struct AbandonedRequests {
    /// The index after the last operation that one of them may have executed.
    end_index: usize,
    /// The definite answers behind an interruption, by the index of their operation.
    outcomes: HashMap<usize, Outcome>,
}

impl AbandonedRequests {
    fn record_answers(&mut self, start_index: usize, answers: &[CallResult]) {
        for (index, answer) in (start_index..).zip(answers) {
            if !matches!(answer, Err(ClientError::NotSent(_))) {
                self.end_index = self.end_index.max(index + 1);
            }
            self.outcomes
                .extend(answer.iter().map(|outcome| (index, outcome.clone())));
        }
    }

    /// Answers the remaining `operations` after `interruption` has ended the call.
    fn fill_answers(
        &mut self,
        operations: &[Operation<'_>],
        answers: &mut Vec<CallResult>,
        interruption: &CallResult,
    ) {
        // A requirement that stays `not_found` throttles its dependents.
        let error = interruption.clone().err().unwrap_or(THROTTLED);
        let remaining =
            (answers.len()..operations.len()).map(|index| match self.outcomes.remove(&index) {
                Some(outcome) => Ok(outcome),
                None if index < self.end_index => Err(error.mark_as_sent()),
                None => Err(error),
            });
        answers.extend(Vec::from_iter(remaining));
    }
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
