//! What happens to every request before its handler: the token check, the size limits and
//! the shape of JSON.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::Response;
use axum::routing::post;
use heronfield_interchange::text::Quoted;
use heronfield_protocol::Digest;
use tower_service::Service;

use super::body::BodyBudget;
use super::idle::ConnectionActivity;
use super::json_shape::ArrayProperties;
use super::problem::{Problem, convert_to_problem};

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_JSON_BYTES: u32 = 8 << 20;
const MAX_XML_BYTES: u32 = 32 << 20;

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
    /// No write reads the query, so a parameter such as `dry_run=true` would be ignored and money would move.
    read_only_router: Router,
    token: Token,
    budget: BodyBudget,
    array_properties: ArrayProperties,
}

impl Admission {
    pub(super) fn new(router: Router, token: Token) -> Self {
        let document = super::build_openapi();
        let paths = &document.paths.paths;
        let write_paths = paths.iter().filter(|(_, item)| item.post.is_some());
        let read_only_router = write_paths
            .fold(Router::new(), |refusals, (path, _)| {
                refusals.route(path, post(refuse_query))
            })
            .fallback_service(router.clone());
        Self {
            router,
            read_only_router,
            token,
            budget: BodyBudget::default(),
            array_properties: ArrayProperties::new(&document),
        }
    }
}

async fn refuse_query(uri: Uri) -> Problem {
    let query = Quoted(uri.query().unwrap_or_default());
    Problem::from_field(
        "query",
        format_args!("{query} is not supported; a write takes its terms only from the body"),
    )
}

/// Checks the token, and only then reads the body.
pub(super) async fn admit_request(
    State(admission): State<Arc<Admission>>,
    request: Request,
) -> Result<Response, Problem> {
    let (mut parts, body) = request.into_parts();
    if Token::find_in_headers(&parts.headers).as_ref() != Some(&admission.token) {
        let detail = "expected the header `Authorization: Bearer TOKEN` with the gateway's token";
        return Err(Problem::new(
            StatusCode::UNAUTHORIZED,
            "invalid_token",
            detail,
        ));
    }
    let activity: Arc<ConnectionActivity> = parts.extensions.remove().unwrap_or_default();
    let guard = activity.start_request();
    let has_query = parts.uri.query().is_some_and(|query| !query.is_empty());
    let router = match parts.method == Method::POST && has_query {
        true => &admission.read_only_router,
        false => &admission.router,
    };
    let max_bytes = match parts.uri.path() {
        super::iso20022::PATH => MAX_XML_BYTES,
        _ => MAX_JSON_BYTES,
    };
    let (contents, mut permit) = admission.budget.read_body(body, max_bytes).await?;
    if parts.uri.path() == super::iso20022::PATH {
        let byte_count = super::iso20022::estimate_transaction_bytes(&contents);
        permit.merge(admission.budget.reserve_bytes(byte_count)?);
    } else {
        admission.array_properties.check_body(&contents)?;
    }
    let mut request = Request::from_parts(parts, Body::from(contents));
    DefaultBodyLimit::disable().apply(&mut request);
    let Ok(response) = router.clone().call(request).await;
    Ok(convert_to_problem(response)
        .await
        .map(|body| guard.track_body(body)))
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[tokio::test]
    async fn count_a_document_by_the_memory_of_its_transactions() {
        const TOKEN: &str = "0123456789abcdef";
        let router = Router::new().fallback(std::future::pending::<()>);
        let admission = Arc::new(Admission::new(router, Token::parse_text(TOKEN).unwrap()));
        let count_admitted_requests = |body: &[u8]| {
            let start_request = |_| {
                let request = Request::post(super::super::iso20022::PATH)
                    .header(header::AUTHORIZATION, format!("Bearer {TOKEN}"))
                    .body(Body::from(body.to_vec()));
                Box::pin(admit_request(State(admission.clone()), request.unwrap()))
            };
            let mut requests = Vec::from_iter((0..4).map(start_request));
            let mut context = Context::from_waker(Waker::noop());
            requests
                .iter_mut()
                .map(|request| request.as_mut().poll(&mut context))
                .filter(Poll::is_pending)
                .count()
        };
        let build_text = |count| "<TxInf><OrgnlTxId>T-1</OrgnlTxId></TxInf>".repeat(count);
        for (transaction_count, expected) in [(10_000, 4), (100_000, 2), (700_000, 1)] {
            let text = build_text(transaction_count);
            let admitted_count = count_admitted_requests(text.as_bytes());
            assert_eq!(admitted_count, expected, "{transaction_count}");
        }
        let text = build_text(100_000);
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        assert_eq!(count_admitted_requests(&utf16), 2);
    }
}
