//! One request: a prefix of the operations, with the requirements and the marker that keep it in order.

use std::pin::Pin;

use heronfield_protocol::operation::PayloadEncoder;
use heronfield_protocol::request::{MAX_REQUEST_OPERATIONS, REQUEST_OVERHEAD_BYTES};
use heronfield_protocol::{Command, Compact, Operation, ResultCode, Timestamp};

use super::call::{RequestPlan, SentRequest};
use crate::{CallResult, Client, ClientError, WriteId, generate_undated_id, get_result_code};

/// A `RequireWrite`, a `RequireOrder` and a marker.
const ORDERING_OPERATION_COUNT: usize = 3;
/// Above their encoded size.
const ORDERING_BYTES: usize = 72;

/// Returns the length of the longest prefix of `operations` that fits in a request of `max_bytes`, at least
/// 1, and the size of that request.
fn measure_prefix(operations: &[Operation<'_>], max_bytes: usize) -> (usize, usize) {
    let (mut payload, mut prefix_bytes) = (PayloadEncoder::default(), 0);
    for (index, operation) in operations.iter().enumerate() {
        operation.encode_into(&mut payload);
        let byte_count = REQUEST_OVERHEAD_BYTES + ORDERING_BYTES + payload.as_bytes().len();
        let has_capacity =
            index + ORDERING_OPERATION_COUNT < MAX_REQUEST_OPERATIONS && byte_count <= max_bytes;
        if index > 0 && !has_capacity {
            return (index, prefix_bytes);
        }
        prefix_bytes = byte_count;
    }
    (operations.len(), prefix_bytes)
}

/// What the ledger has done with a request.
pub(super) enum BatchReply {
    Answered {
        answers: Vec<CallResult>,
        /// Whether the required marker had no outcome.
        has_overtaken: bool,
    },
    /// A request with writes was refused as a whole.
    Refused(ClientError),
    /// A request of `length` operations was `malformed`, maybe because the rules in force have no `RequireOrder`.
    OrderRefused { length: usize },
}

/// One request whose answers have not been read.
pub(super) struct PendingBatch<'a> {
    operations: &'a [Operation<'a>],
    has_required_write: bool,
    has_required_order: bool,
    answers: Pin<Box<dyn Future<Output = Vec<CallResult>> + Send>>,
}

impl<'a> PendingBatch<'a> {
    /// Submits as many of `unsent` as `plan` allows.
    ///
    /// A `RequireWrite` of the caller ends the request, and is sent without dependents: those are
    /// sent only after its answer.
    pub fn submit_prefix(
        client: &Client,
        unsent: &'a [Operation<'a>],
        plan: RequestPlan,
        deadline: Option<Timestamp>,
        can_require_order: bool,
    ) -> (Self, SentRequest) {
        let (length, byte_count) =
            measure_prefix(unsent, plan.max_bytes.min(client.get_link_bytes()));
        let mut operations = &unsent[..length];
        if let Some(position) = operations.iter().position(is_write_requirement) {
            operations = &operations[..=position];
        }
        let has_later_operations = operations.len() < unsent.len();
        let is_followed = has_later_operations
            && !plan.follows_deferral
            && !operations.last().is_some_and(is_write_requirement);
        let marker = is_followed
            .then(|| generate_marker_id(operations))
            .flatten();
        let marker_write = marker.map(|marker| marker.build_write(Command::Marker));
        let dependent_count = operations.len() as u32 + u32::from(marker.is_some());
        let needs_order = match operations
            .iter()
            .filter(|operation| is_write(operation))
            .count()
        {
            0 => false,
            1 => has_later_operations || plan.follows_deferral,
            _ => true,
        };
        let order = (needs_order && can_require_order).then_some(Operation::RequireOrder {
            follows_deferral: plan.follows_deferral,
            dependent_count,
        });
        let has_required_order = order.is_some();
        let requirement = plan.required_id.map(|id| Operation::RequireWrite {
            id,
            dependent_count: dependent_count + u32::from(has_required_order),
        });
        let mut request = Vec::with_capacity(operations.len() + ORDERING_OPERATION_COUNT);
        request.extend(
            requirement
                .into_iter()
                .chain(order)
                .chain(operations.iter().cloned())
                .chain(marker_write),
        );
        if let Some(Operation::RequireWrite {
            dependent_count, ..
        }) = request.last_mut()
        {
            *dependent_count = 0;
        }
        let sent = SentRequest {
            length: operations.len(),
            byte_count,
            marker_id: marker.map(|marker| marker.id),
        };
        let batch = Self {
            operations,
            has_required_write: plan.required_id.is_some(),
            has_required_order,
            answers: Box::pin(client.execute_submission(&request, deadline)),
        };
        (batch, sent)
    }

    pub async fn receive_answers(self, client: &Client) -> BatchReply {
        let mut answers = self.answers.await;
        let has_overtaken = self.has_required_write
            && get_result_code(&answers.remove(0)) == Some(ResultCode::NotFound);
        let length = self.operations.len();
        if let Err(error) = answers[0] {
            match (error.get_result_code(), self.has_required_order) {
                (Some(ResultCode::Malformed), true) => return BatchReply::OrderRefused { length },
                (Some(ResultCode::Unauthorized), true) => return BatchReply::Refused(error),
                (Some(ResultCode::Malformed), false) if self.operations.iter().any(is_write) => {
                    return BatchReply::Refused(error);
                }
                _ => {}
            }
        }
        answers.drain(..usize::from(self.has_required_order));
        answers.truncate(length);
        client.resolve_used_ids(self.operations, &mut answers).await;
        BatchReply::Answered {
            answers,
            has_overtaken,
        }
    }
}

/// Dates the marker that follows `operations` like the latest of their writes, so that its expiry raises the
/// bank's horizon no further than theirs. If that date is `too_old`, the next request is skipped and sent again.
fn generate_marker_id(operations: &[Operation<'_>]) -> Option<WriteId> {
    let dates = operations.iter().filter_map(|operation| match operation {
        Operation::Write(write) => Some(write.created_at),
        _ => None,
    });
    Some(WriteId {
        created_at: dates.max()?.min(Timestamp::read_clock()),
        id: generate_undated_id(),
    })
}

fn is_write(operation: &Operation<'_>) -> bool {
    matches!(operation, Operation::Write(_))
}

fn is_write_requirement(operation: &Operation<'_>) -> bool {
    matches!(operation, Operation::RequireWrite { .. })
}
