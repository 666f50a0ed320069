//! What all writes share: their identity and their result.

use axum::Json;
use axum::http::StatusCode;
use heronfield_client::{CallResult, Client, WriteId};
use heronfield_formats::time::check_not_in_future;
use heronfield_protocol::{Command, OperationId, Timestamp};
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

    /// Returns the HTTP status of a write that the ledger has answered.
    pub(super) fn into_response(self) -> Result<(StatusCode, Json<Self>), Problem> {
        match self.status {
            WriteStatus::Applied => Ok((StatusCode::OK, Json(self))),
            WriteStatus::Unknown => Ok((StatusCode::ACCEPTED, Json(self))),
            WriteStatus::Rejected => Err(self.into_rejection()),
        }
    }

    fn into_rejection(self) -> Problem {
        let detail = format!("the ledger rejected write {}: {}", self.id.0, self.result);
        Problem::new(StatusCode::CONFLICT, self.result, detail).with_write(self)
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
    match answer {
        Ok(_) if write.status == WriteStatus::Applied => Ok(Json(write)),
        Ok(_) => Err(write.into_rejection()),
        Err(error) => Err(Problem::from(error).with_write(write)),
    }
}
