//! What happens to every request before its handler: the token check and the size limits.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::Response;
use heronfield_protocol::Digest;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use tokio::sync::Semaphore;
use tower_service::Service;

use super::problem::{Problem, convert_to_problem};

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_JSON_BYTES: u32 = 8 << 20;
const MAX_XML_BYTES: u32 = 32 << 20;
/// The total size of the requests in progress.
const MAX_ADMITTED_BYTES: usize = 256 << 20;
/// What a request counts for beyond its body.
const REQUEST_OVERHEAD_BYTES: u32 = 8 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// The bearer token of the API. Only its hash is kept and compared, so the time that a comparison
/// takes reveals nothing about the token.
#[derive(PartialEq, Eq)]
pub struct Token(Digest);

/// Text that cannot serve as a token.
#[derive(Debug, thiserror::Error)]
#[error(
    "a token consists of at least {MIN_TOKEN_LENGTH} printable ASCII characters without spaces"
)]
pub struct TokenError;

impl Token {
    /// Accepts `text` without its surrounding white space.
    pub fn parse_text(text: &str) -> Result<Self, TokenError> {
        let text = text.trim();
        let is_valid =
            text.len() >= MIN_TOKEN_LENGTH && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_valid
            .then(|| {
                Self(Digest::hash_bytes(
                    "heronfield/gateway-token",
                    text.as_bytes(),
                ))
            })
            .ok_or(TokenError)
    }

    fn find_in_headers(headers: &HeaderMap) -> Option<Self> {
        let (scheme, text) = headers
            .get(header::AUTHORIZATION)?
            .to_str()
            .ok()?
            .split_once(' ')?;
        Self::parse_text(text)
            .ok()
            .filter(|_| scheme.eq_ignore_ascii_case("bearer"))
    }
}

/// It wraps the router instead of being a layer of it, because a layer costs each request several allocations.
pub(super) struct Admission {
    router: Router,
    token: Token,
    available_bytes: Semaphore,
}

impl Admission {
    pub(super) fn new(router: Router, token: Token) -> Self {
        Self {
            router,
            token,
            available_bytes: Semaphore::new(MAX_ADMITTED_BYTES),
        }
    }
}

/// Checks the token, and only then reads the body.
pub(super) async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
) -> Result<Response, Problem> {
    let (parts, body) = request.into_parts();
    if Token::find_in_headers(&parts.headers).as_ref() != Some(&admission.token) {
        let detail = "expected the header `Authorization: Bearer TOKEN` with the gateway's token";
        return Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            "invalid_token",
            detail,
        ));
    }
    let max_bytes = match parts.uri.path() {
        super::iso20022::PATH => MAX_XML_BYTES,
        _ => MAX_JSON_BYTES,
    };
    let declared_bytes = body.size_hint().exact().unwrap_or(max_bytes.into());
    let byte_count = u32::try_from(declared_bytes)
        .ok()
        .filter(|&count| count <= max_bytes);
    let byte_count = byte_count.ok_or_else(|| create_size_problem(max_bytes))?;
    let Ok(_permit) = admission
        .available_bytes
        .try_acquire_many(byte_count + REQUEST_OVERHEAD_BYTES)
    else {
        let detail =
            format!("the requests in progress reach the limit of {MAX_ADMITTED_BYTES} bytes");
        return Err(Problem::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "busy",
            detail,
        ));
    };
    let body = Body::from(read_body(body, max_bytes).await?);
    let mut request = Request::from_parts(parts, body);
    DefaultBodyLimit::disable().apply(&mut request);
    let Ok(response) = admission.router.clone().call(request).await;
    Ok(convert_to_problem(response).await)
}

async fn read_body(body: Body, max_bytes: u32) -> Result<Bytes, Problem> {
    match tokio::time::timeout(
        BODY_TIMEOUT,
        Limited::new(body, max_bytes as usize).collect(),
    )
    .await
    {
        Ok(Ok(collected)) => Ok(collected.to_bytes()),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(create_size_problem(max_bytes)),
        Ok(Err(error)) => Err(Problem::new(
            StatusCode::BAD_REQUEST,
            "invalid_request",
            error,
        )),
        Err(_) => {
            let detail = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            Err(Problem::new(
                StatusCode::REQUEST_TIMEOUT,
                "invalid_request",
                detail,
            ))
        }
    }
}

fn create_size_problem(max_bytes: u32) -> Problem {
    let detail = format!("the body exceeds the limit of {max_bytes} bytes");
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, "invalid_request", detail)
}
