//! Executes any number of operations in order, and classifies what the bank knows about each.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use heronfield_client::{CallResult, Client, ClientError, OutcomeUnknown, WriteId};
use heronfield_protocol::operation::PayloadEncoder;
use heronfield_protocol::request::{
    MAX_REQUEST_BYTES, MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES,
};
use heronfield_protocol::{Command, Compact, Detail, Operation, OperationId, ResultCode};
use serde::Serialize;
use tokio::sync::oneshot;

const THROTTLE_DELAY: Duration = Duration::from_millis(50);
/// How long `throttled` may prevent all progress before it is reported.
const THROTTLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Enough to fill the SDK's window.
const MAX_IN_FLIGHT_COUNT: usize = 8;
/// Above the encoded size of a requirement and a marker.
const ORDERING_BYTES: usize = 64;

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

/// Executes `operations` and returns one answer each. `report_progress` receives the number of
/// answers so far.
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
    let mut answers = Vec::with_capacity(operations.len());
    let (mut progressed_at, mut window) = (Instant::now(), MAX_IN_FLIGHT_COUNT);
    let mut in_flight = VecDeque::<PendingBatch>::new();
    while answers.len() < operations.len() {
        let mut sent_count =
            answers.len() + in_flight.iter().map(|batch| batch.length).sum::<usize>();
        while in_flight.len() < window && sent_count < operations.len() {
            let batch = select_batch(&operations[sent_count..]);
            sent_count += batch.len();
            let required_id = in_flight.back().and_then(|batch| batch.marker_id);
            let marker = (sent_count < operations.len()).then(WriteId::generate_unique);
            in_flight.push_back(PendingBatch::submit_operations(
                client,
                batch,
                required_id,
                marker,
            ));
        }
        let batch = in_flight.pop_front().expect("an operation is unanswered");
        let (mut batch_answers, has_overtaken) = batch.receive_answers().await;
        let is_interruption = |answer: &CallResult| {
            matches!(get_result_code(answer), None | Some(ResultCode::Throttled))
        };
        let answered_count =
            (batch_answers.iter().position(is_interruption)).unwrap_or(batch_answers.len());
        if answered_count > 0 {
            progressed_at = Instant::now();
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
        if get_result_code(interruption).is_none() || progressed_at.elapsed() >= THROTTLE_TIMEOUT {
            answers.resize(operations.len(), interruption.clone());
        } else if !has_overtaken {
            // The rows of a file that is submitted again exceed the bank's budget of history reads.
            tokio::time::sleep(THROTTLE_DELAY).await;
        }
    }
    answers
}

/// Returns the longest prefix of `operations` that fits in one request with a requirement and a
/// marker, and at least one of them.
fn select_batch<'a, 'b>(operations: &'a [Operation<'b>]) -> &'a [Operation<'b>] {
    let mut payload = PayloadEncoder::default();
    let has_capacity = |operation: &&Operation| {
        operation.encode_into(&mut payload);
        REQUEST_OVERHEAD_BYTES + ORDERING_BYTES + payload.as_bytes().len() <= MAX_REQUEST_BYTES
    };
    let count = operations
        .iter()
        .take(MAX_REQUEST_OPERATIONS - 2)
        .take_while(has_capacity)
        .count();
    &operations[..count.max(1)]
}

/// One request whose answers have not been read.
struct PendingBatch {
    length: usize,
    has_requirement: bool,
    /// A row cannot serve as the marker, because an earlier submission may have recorded it.
    marker_id: Option<OperationId>,
    receiver: oneshot::Receiver<Vec<CallResult>>,
}

impl PendingBatch {
    fn submit_operations(
        client: &Client,
        batch: &[Operation<'_>],
        required_id: Option<OperationId>,
        marker: Option<WriteId>,
    ) -> Self {
        let dependent_count = batch.len() as u32 + u32::from(marker.is_some());
        let mut operations = Vec::from_iter(required_id.map(|id| Operation::RequireWrite {
            id,
            dependent_count,
        }));
        operations.extend_from_slice(batch);
        operations.extend(marker.map(|marker| marker.build_write(Command::Marker)));
        let (sender, receiver) = oneshot::channel();
        client.submit_operations(&operations, move |answers| {
            drop(sender.send(answers.to_vec()))
        });
        Self {
            length: batch.len(),
            has_requirement: required_id.is_some(),
            marker_id: marker.map(|marker| marker.id),
            receiver,
        }
    }

    /// Also returns whether the required marker had no outcome.
    async fn receive_answers(self) -> (Vec<CallResult>, bool) {
        let closed = |_| vec![Err(ClientError::from(OutcomeUnknown::Closed)); self.length + 1];
        let mut answers = self.receiver.await.unwrap_or_else(closed);
        let requirement = self.has_requirement.then(|| answers.remove(0));
        answers.truncate(self.length);
        let result = requirement.and_then(|answer| get_result_code(&answer));
        (answers, result == Some(ResultCode::NotFound))
    }
}
