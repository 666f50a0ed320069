//! What all writes share: their identity and their result.

use axum::Json;
use axum::http::StatusCode;
use heronfield_client::{CallResult, Client, WriteId};
use heronfield_formats::time::check_not_in_future;
use heronfield_protocol::{Command, OperationId, PaymentState, ResultCode, Timestamp};
use heronfield_submission::execution::{
    WriteStatus, get_first_created_at, get_result_name, get_sequence,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::problem::Problem;
use super::values::{FieldError, Id, Time};

/// What is known about one write.
#[derive(Debug, Serialize, ToSchema)]
pub(super) struct WriteResult {
    id: Id,
    status: WriteStatus,
    /// The ledger's result, or `no_reply`.
    #[schema(examples("ok", "insufficient_funds"))]
    result: &'static str,
    /// The position in the ledger's total order. For a repeated id, that of the first write.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    sequence: Option<u64>,
    /// Present if the write repeats one with this other `created_at`. The outcome is that of the first
    /// write, and the repetition had no effect.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    repeat_of: Option<Time>,
}

impl WriteResult {
    pub(super) fn from_answer(id: OperationId, answer: &CallResult) -> Self {
        Self {
            id: Id(id),
            status: WriteStatus::from_answer(answer),
            result: get_result_name(answer),
            sequence: get_sequence(answer),
            repeat_of: get_first_created_at(answer).map(Time),
        }
    }

    /// Replaces the result `offered` with how the offer has ended, if it has.
    pub(super) fn apply_payment_state(&mut self, state: PaymentState) {
        let (status, result) = match state {
            PaymentState::Pending { .. } => return,
            PaymentState::Settled => (WriteStatus::Applied, ResultCode::Ok),
            PaymentState::Refused(_) => (WriteStatus::Rejected, ResultCode::AlreadyRefused),
            PaymentState::Rejected(result) => (WriteStatus::Rejected, result),
            PaymentState::Expired => (WriteStatus::Rejected, ResultCode::PaymentExpired),
        };
        (self.status, self.result) = (status, result.as_str());
    }
}

/// The response to a single write.
pub(super) type WriteResponse = Result<Json<WriteResult>, Problem>;

/// A write that has no parameters beyond its path.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct WriteIdentity {
    id: Id,
    /// When `id` was first used. Required unless `id` is a UUIDv7; never change it in a retry.
    created_at: Option<Time>,
}

impl WriteIdentity {
    pub(super) fn parse_write_id(&self) -> Result<WriteId, FieldError> {
        parse_write_id(&self.id, &self.created_at)
    }
}

/// Combines the fields `id` and `created_at`.
pub(super) fn parse_write_id(id: &Id, created_at: &Option<Time>) -> Result<WriteId, FieldError> {
    let write_id = WriteId::from_parts(id.0, created_at.as_ref().map(|time| time.0))
        .map_err(|error| FieldError::new("created_at", error))?;
    check_not_in_future(write_id.created_at, Timestamp::read_clock())
        .map_err(|error| FieldError::new("created_at", error))?;
    Ok(write_id)
}

/// Executes one write.
pub(super) async fn execute_write(
    client: &Client,
    write_id: WriteId,
    command: Command<'_>,
) -> WriteResponse {
    let operation = write_id.build_write(command);
    build_response(write_id, client.execute_operation(operation).await)
}

/// Only an applied write is a success, so that a caller that checks nothing but the HTTP status
/// cannot mistake a rejection for a payment.
pub(super) fn build_response(write_id: WriteId, answer: CallResult) -> WriteResponse {
    let write = WriteResult::from_answer(write_id.id, &answer);
    let problem = match answer {
        Ok(_) if write.status == WriteStatus::Applied => return Ok(Json(write)),
        Ok(_) => {
            let detail = format!(
                "the ledger rejected write {}: {}",
                write_id.id, write.result
            );
            Problem::new(StatusCode::CONFLICT, write.result, detail)
        }
        Err(error) => error.into(),
    };
    Err(problem.with_write(write))
}
