//! Error responses as RFC 9457 problem details.

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use heronfield_client::session::MAX_VALIDITY_AFTER_ATTEMPT;
use heronfield_client::{ClientError, OutcomeUnknown, QueryError};
use heronfield_protocol::ResultCode;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

use super::writes::WriteResult;

const CONTENT_TYPE: &str = "application/problem+json";
const MAX_DETAIL_BYTES: usize = 1000;

/// Why a request failed (RFC 9457).
#[derive(Debug, Serialize, ToSchema)]
pub(super) struct Problem {
    /// The HTTP status code.
    status: u16,
    /// The reason phrase of `status`.
    title: &'static str,
    /// A result of the ledger, or `invalid_request`, `invalid_token`, `key_changes_disabled`,
    /// `not_an_operator`, `not_approved`, `proposal_refused`, `wrong_party`, `not_settled`, `already_returned`, `ambiguous_offer`, `no_encryption_key`,
    /// `missing_key_file`, `clock_ahead`, `busy` or `no_reply`.
    #[schema(examples("insufficient_funds"))]
    code: &'static str,
    /// The cause, for people.
    detail: String,
    /// What is known about the write, if the request was a valid one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    write: Option<Box<WriteResult>>,
    /// After a view reset has dropped the position of a cursor: the last event `id` that is still valid.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    resume_cursor: Option<u64>,
}

impl Problem {
    pub(super) fn new(status: StatusCode, code: &'static str, detail: impl Display) -> Self {
        let mut detail = detail.to_string();
        detail.truncate(detail.floor_char_boundary(MAX_DETAIL_BYTES));
        let title = status.canonical_reason().unwrap_or_default();
        Self {
            status: status.as_u16(),
            title,
            code,
            detail,
            write: None,
            resume_cursor: None,
        }
    }

    /// Describes a well-formed request with an invalid `field`. Nothing was sent to the ledger.
    pub(super) fn from_field(field: impl Display, reason: impl Display) -> Self {
        Self::new(
            StatusCode::UNPROCESSABLE_ENTITY,
            "invalid_request",
            format_args!("{field}: {reason}"),
        )
    }

    /// Describes a read whose result is not `ok`.
    pub(super) fn from_failed_read(result: ResultCode, subject: impl Display) -> Self {
        Self::new(
            StatusCode::NOT_FOUND,
            result.as_str(),
            format_args!("{subject}: {result}"),
        )
    }

    /// Describes an indeterminate result, or the refusal of a query.
    pub(super) fn from_result(result: ResultCode, detail: impl Display) -> Self {
        let status = match result {
            ResultCode::Unauthorized
            | ResultCode::NotApproved
            | ResultCode::MissingRole
            | ResultCode::LimitExceeded => StatusCode::FORBIDDEN,
            ResultCode::Throttled => StatusCode::TOO_MANY_REQUESTS,
            ResultCode::IndexBehind | ResultCode::HistoryUnavailable | ResultCode::IdUsed => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            ResultCode::TooOld => StatusCode::GONE,
            ResultCode::TooNew => StatusCode::UNPROCESSABLE_ENTITY,
            ResultCode::Malformed => StatusCode::BAD_GATEWAY,
            _ => StatusCode::NOT_FOUND,
        };
        Self::new(status, result.as_str(), detail)
    }

    pub(super) fn with_write(self, write: WriteResult) -> Self {
        Self {
            write: Some(Box::new(write)),
            ..self
        }
    }
}

impl From<ClientError> for Problem {
    fn from(mut error: ClientError) -> Self {
        // The gateway's calls have a bounded validity, which ends them before a longer `--timeout`.
        if let ClientError::OutcomeUnknown(OutcomeUnknown::Timeout { timeout, .. }) = &mut error {
            *timeout = MAX_VALIDITY_AFTER_ATTEMPT.min(*timeout);
        }
        match (error, error.get_result_code()) {
            (ClientError::NotSent(_), _) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "busy", error)
            }
            (ClientError::OutcomeUnknown(OutcomeUnknown::ClockAhead), _) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "clock_ahead", error)
            }
            (_, Some(result)) => Self::from_result(result, error),
            (_, None) => Self::new(StatusCode::GATEWAY_TIMEOUT, "no_reply", error),
        }
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Self {
        match error {
            QueryError::Refused(result) => Self::from_result(result, error),
            QueryError::Timeout(_)
            | QueryError::UnknownKey
            | QueryError::FeedNotStarted(_)
            | QueryError::HistoryUnavailable { .. } => {
                Self::new(StatusCode::GATEWAY_TIMEOUT, "no_reply", error)
            }
            QueryError::InvalidCursor { resume_cursor, .. } => Self {
                resume_cursor,
                ..Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_request", error)
            },
            QueryError::OpenPeriod { .. } => {
                Self::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_request", error)
            }
            QueryError::UnreadableKeyFile(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "missing_key_file", error)
            }
            QueryError::MalformedReply => Self::new(StatusCode::BAD_GATEWAY, "no_reply", error),
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("the value came from a StatusCode");
        let mut response =
            (status, [(header::CONTENT_TYPE, CONTENT_TYPE)], Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::UNAUTHORIZED => (header::WWW_AUTHENTICATE, "Bearer"),
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                (header::RETRY_AFTER, "1")
            }
            _ => return response,
        };
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(value));
        response
    }
}

/// Rewrites the plain-text errors of the router and the extractors as problem details.
pub(super) async fn convert_to_problem(response: Response) -> Response {
    let status = response.status();
    let is_problem = response
        .headers()
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value == CONTENT_TYPE);
    if !status.is_client_error() || is_problem {
        return response;
    }
    let allowed_methods = response.headers().get(header::ALLOW).cloned();
    let text = axum::body::to_bytes(response.into_body(), usize::MAX)
        .await
        .unwrap_or_default();
    let detail = match text.is_empty() {
        true => "no operation has this method and path; see /openapi.json".into(),
        false => String::from_utf8_lossy(&text),
    };
    let headers = allowed_methods.map(|methods| [(header::ALLOW, methods)]);
    (headers, Problem::new(status, "invalid_request", detail)).into_response()
}

/// Documents the error responses of all operations.
pub(super) fn add_problem_responses(document: &mut OpenApi) {
    const RESPONSES: [(u16, &str); 16] = [
        (400, "The request is malformed."),
        (401, "The token is missing or wrong."),
        (
            403,
            "The token or this gateway may not send the write, or the ledger answered `unauthorized`, `missing_role` or `limit_exceeded`. This attempt had no effect, but another with the id may have.",
        ),
        (404, "The ledger does not have what was requested."),
        (408, "The body did not arrive in time."),
        (
            409,
            "The ledger rejected the write, or the payment's state excludes the request. A write's rejection is final.",
        ),
        (
            410,
            "The ledger answered `too_old`. The outcome of a write is unknown.",
        ),
        (413, "The body is too large."),
        (415, "The content type is wrong."),
        (422, "A value is invalid."),
        (
            429,
            "The bank's budget of history reads is used up. Repeat the request.",
        ),
        (431, "The headers are too large or too many."),
        (502, "The replicas cannot decode the request."),
        (
            503,
            "The gateway is overloaded, was paused or reaches too few replicas, the operators have yet to import the expired ids, or the history is unavailable. Repeat the request.",
        ),
        (
            504,
            "No quorum answered in time. The outcome of a write is unknown. Repeat the request.",
        ),
        (505, "An export needs HTTP/1.1 or later."),
    ];
    let operations = document.paths.paths.iter_mut().flat_map(|(path, item)| {
        let methods = [(false, &mut item.get), (true, &mut item.post)].into_iter();
        methods.filter_map(move |(is_write, operation)| Some((path, is_write, operation.as_mut()?)))
    });
    for (path, is_write, operation) in operations {
        let is_possible = |&(status, _): &(u16, &str)| match status {
            _ if path == super::readiness::PATH => status == 503,
            409 | 415 => is_write,
            505 => path.contains("/statement."),
            _ => true,
        };
        for (status, description) in RESPONSES.into_iter().filter(is_possible) {
            let content = Content::new(Some(Ref::from_schema_name(Problem::name())));
            let response = ResponseBuilder::new()
                .description(description)
                .content(CONTENT_TYPE, content);
            operation
                .responses
                .responses
                .insert(status.to_string(), response.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn name_no_timeout_beyond_the_validity_of_a_call() {
        for (timeout_seconds, expected) in [(10, "within 10s"), (60, "within 20s")] {
            let problem = Problem::from(ClientError::from(OutcomeUnknown::Timeout {
                timeout: Duration::from_secs(timeout_seconds),
                connected_count: 0,
                last_refusal: None,
            }));
            assert_eq!(problem.status, 504);
            assert!(problem.detail.contains(expected), "{problem:?}");
        }
    }
}
