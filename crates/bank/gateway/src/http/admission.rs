//! What happens to every request before its handler: the check of its token and roles, the size limits and
//! the shape of JSON.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{BoxError, Router};
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use heronfield_formats::text::Quoted;
use tokio::sync::Semaphore;
use tower::Service;

use super::anonymous::MAX_ANONYMOUS_REQUEST_COUNT;
use super::body::{BodyBudget, reserve_bytes};
use super::idle::ConnectionActivity;
use super::json_shape::ArrayProperties;
use super::metrics::Metrics;
use super::orphaned_writes::{AbandonOperations, WriteGuard};
use super::problem::{Problem, convert_to_problem};
use super::shared_limit::SharedLimit;
use super::tokens::{Caller, Tokens};

pub(super) const MAX_HEADER_COUNT: usize = 100;
/// Includes the path and the query.
pub(super) const MAX_HEADER_BYTES: usize = 32 << 10;
const MAX_JSON_BYTES: u32 = 8 << 20;
const MAX_XML_BYTES: u32 = 32 << 20;

/// It wraps the router instead of being a layer of it, because a layer costs each request several allocations.
pub(super) struct Admission {
    router: Router,
    /// No write reads the query, so a parameter such as `dry_run=true` would be ignored and money would move.
    read_only_router: Router,
    tokens: Tokens,
    abandon_operations: AbandonOperations,
    budget: BodyBudget,
    connection_shares: SharedLimit,
    anonymous_budget: Arc<Semaphore>,
    array_properties: ArrayProperties,
    metrics: Arc<Metrics>,
}

impl Admission {
    pub(super) fn new(
        router: Router,
        tokens: Tokens,
        metrics: Arc<Metrics>,
        abandon_operations: AbandonOperations,
    ) -> Self {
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
            tokens,
            abandon_operations,
            connection_shares: SharedLimit::new(metrics.connection_limit.max_count * 3 / 4),
            metrics,
            budget: BodyBudget::default(),
            anonymous_budget: Arc::new(Semaphore::new(MAX_ANONYMOUS_REQUEST_COUNT)),
            array_properties: ArrayProperties::new(&document),
        }
    }

    /// Returns `false` if the connection would take what the other tokens need.
    fn assign_connection(&self, activity: &ConnectionActivity, caller: &Caller) -> bool {
        activity.token_permit.get().is_some()
            || match self.connection_shares.acquire_permit(caller, 1) {
                Some(permit) => activity.token_permit.set(permit).is_ok(),
                None => self.tokens.count_tokens() == 1,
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

/// Serves the requests of one connection.
#[derive(Clone)]
pub(super) struct ConnectionService {
    pub admission: Arc<Admission>,
    pub activity: Arc<ConnectionActivity>,
}

impl<B> hyper::service::Service<Request<B>> for ConnectionService
where
    B: HttpBody<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response, Infallible>>;

    fn call(&self, request: Request<B>) -> Self::Future {
        let Self {
            admission,
            activity,
        } = self.clone();
        let mut request = request.map(Body::new);
        let caller = admission.tokens.find_caller(request.headers());
        let has_token = caller.is_some();
        let is_assigned =
            (caller.as_ref()).is_some_and(|caller| admission.assign_connection(&activity, caller));
        if is_assigned {
            activity.authentication.record_token();
        } else if request.version() == Version::HTTP_2 {
            activity
                .authentication
                .charge_anonymous_request(&admission.anonymous_budget);
            request = strip_request(&request);
        }
        Box::pin(async move {
            let (started_at, is_write) = (Instant::now(), request.method() == Method::POST);
            let response = match (request.uri().path(), caller) {
                (super::readiness::PATH, _) => answer_probe(&admission, request).await,
                (_, None) => build_token_problem().into_response(),
                _ if !is_assigned => {
                    let detail = "the token has reached its share of the connections";
                    Problem::new(StatusCode::SERVICE_UNAVAILABLE, "busy", detail).into_response()
                }
                (_, Some(caller)) => admit_request(&admission, activity, caller, request)
                    .await
                    .into_response(),
            };
            admission.metrics.count_response(response.status());
            if is_write && has_token {
                admission.metrics.record_write(started_at.elapsed());
            }
            Ok(response)
        })
    }
}

/// Keeps only what the answer to a request without the token depends on, so that its size is constant.
fn strip_request(request: &Request) -> Request {
    let mut stripped = Request::default();
    *stripped.version_mut() = request.version();
    if request.uri().path() == super::readiness::PATH {
        *stripped.uri_mut() = Uri::from_static(super::readiness::PATH);
        *stripped.method_mut() = request.method().clone();
    }
    stripped
}

/// A connection without the token ends at a fixed age, which would fail a probe that reuses it just then.
async fn answer_probe(admission: &Admission, request: Request) -> Response {
    let is_http1 = request.version() < Version::HTTP_2;
    let Ok(response) = admission.router.clone().call(request).await;
    let headers = is_http1.then_some([(header::CONNECTION, HeaderValue::from_static("close"))]);
    (headers, convert_to_problem(response).await).into_response()
}

/// The HTTP parsers refuse without a problem document, so their limits are higher than these.
fn check_headers(parts: &Parts) -> Result<(), Problem> {
    let target_bytes = parts
        .uri
        .path_and_query()
        .map_or(0, |target| target.as_str().len());
    let sizes = parts
        .headers
        .iter()
        .map(|(name, value)| name.as_str().len() + value.len());
    let (header_count, byte_count) = (parts.headers.len(), target_bytes + sizes.sum::<usize>());
    if header_count <= MAX_HEADER_COUNT && byte_count <= MAX_HEADER_BYTES {
        return Ok(());
    }
    let detail = format!(
        "expected at most {MAX_HEADER_COUNT} headers and {MAX_HEADER_BYTES} bytes with the path, got {header_count} and {byte_count}"
    );
    Err(Problem::new(
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
        "invalid_request",
        detail,
    ))
}

fn build_token_problem() -> Problem {
    let detail =
        "expected the header `Authorization: Bearer TOKEN` with one of the gateway's tokens";
    Problem::new(StatusCode::UNAUTHORIZED, "invalid_token", detail)
}

/// Reads the body of a request of `caller`, and runs its handler.
async fn admit_request(
    admission: &Admission,
    activity: Arc<ConnectionActivity>,
    caller: Caller,
    request: Request,
) -> Result<Response, Problem> {
    let (mut parts, body) = request.into_parts();
    check_headers(&parts)?;
    let guard = activity.clone().start_request();
    let has_query = parts.uri.query().is_some_and(|query| !query.is_empty());
    let is_write = parts.method == Method::POST;
    let router = match is_write && has_query {
        true => &admission.read_only_router,
        false => &admission.router,
    };
    let max_bytes = match parts.uri.path() {
        super::iso20022::PATH => MAX_XML_BYTES,
        _ => MAX_JSON_BYTES,
    };
    let reading = caller.run_while_valid(admission.budget.read_body(&caller, body, max_bytes));
    let (contents, mut permit) = reading.await.ok_or_else(build_token_problem)??;
    if is_write {
        caller.authorize_path(parts.uri.path())?;
        caller.authorize_id(parts.uri.path(), &contents)?;
        caller.log_write(parts.uri.path(), &contents);
    }
    let is_document = parts.uri.path() == super::iso20022::PATH;
    if is_document || !is_write {
        parts.extensions.insert(caller.clone());
    }
    if is_document {
        let byte_count = super::iso20022::estimate_transaction_bytes(&contents);
        reserve_bytes(&mut permit, byte_count)?;
    } else {
        admission.array_properties.check_body(&contents)?;
    }
    let mut request = Request::from_parts(parts, Body::from(contents));
    DefaultBodyLimit::disable().apply(&mut request);
    let write_guard = WriteGuard(is_write.then_some((&caller, &admission.abandon_operations)));
    let is_http2 = request.version() == Version::HTTP_2;
    let handler = caller.scope_handler(router.clone().call(request));
    let result = match is_write {
        true => caller
            .run_while_valid(activity.socket.run_while_connected(is_http2, handler))
            .await
            .map(|response| {
                let detail = "the caller has closed the connection, or has stopped reading it";
                response
                    .ok_or_else(|| Problem::new(StatusCode::GATEWAY_TIMEOUT, "no_reply", detail))
            })
            .transpose()?,
        false => caller.run_while_valid(handler).await,
    };
    let Ok(response) = result.ok_or_else(|| match is_write {
        true => {
            let detail =
                "the token was revoked or lost a role during the write, whose outcome is unknown";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "no_reply", detail)
        }
        false => build_token_problem(),
    })?;
    write_guard.finish_write();
    let mut response = convert_to_problem(response).await;
    // The response to a write is about as large as its request, and must not be refused.
    if !is_write {
        let byte_count = u32::try_from(response.size_hint().lower()).unwrap_or(u32::MAX);
        reserve_bytes(&mut permit, byte_count)?;
    }
    if response.size_hint().exact().is_none() {
        response = response.map(|body| abort_on_revocation(caller.scope_body(body), caller));
    }
    Ok(response.map(|body| guard.track_body(body, permit)))
}

/// A feed has no end, so it must not outlast the token that has opened it.
fn abort_on_revocation(body: Body, caller: Caller) -> Body {
    Body::from_stream(
        body.into_data_stream()
            .map(move |chunk| match caller.is_revoked() {
                false => chunk,
                true => Err(axum::Error::new("the token is revoked")),
            }),
    )
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::super::connection_limit::ConnectionLimit;
    use super::*;

    fn build_admission(router: Router) -> Admission {
        let metrics = Metrics::new(ConnectionLimit::new(1024, 7).into(), Tokens::default());
        Admission::new(router, Tokens::default(), metrics.into(), Arc::new(|| {}))
    }

    /// Returns the holder of a token with all roles, and a function that revokes it.
    fn load_token() -> (Caller, impl FnOnce()) {
        let (tokens, file) = (Tokens::default(), tempfile::NamedTempFile::new().unwrap());
        let headers = [(
            header::AUTHORIZATION,
            HeaderValue::from_static("Bearer first-token-0123456789"),
        )];
        let load_text = move |tokens: &Tokens, text: &str| {
            std::fs::write(&file, text).unwrap();
            tokens
                .load_file(&super::super::TokenFile::Single(file.path().into()))
                .unwrap();
        };
        (0..2).for_each(|_| load_text(&tokens, "first-token-0123456789"));
        let caller = tokens.find_caller(&headers.into_iter().collect()).unwrap();
        load_text(&tokens, "first-token-0123456789");
        assert!(!caller.is_revoked());
        (caller, move || {
            load_text(&tokens, "second-token-0123456789")
        })
    }

    #[tokio::test]
    async fn cancel_the_requests_of_a_revoked_token() {
        let admission = build_admission(Router::new().fallback(std::future::pending::<()>));
        let (caller, revoke_token) = load_token();
        let late_body =
            Body::from_stream(futures_util::stream::pending::<Result<Bytes, Infallible>>());
        let mut requests = [
            Request::post("/v1/transfers").body(late_body),
            Request::post("/v1/transfers").body(Body::from("{}")),
            Request::get("/v1/feed-pages").body(Body::empty()),
        ]
        .map(|request| {
            Box::pin(admit_request(
                &admission,
                Arc::default(),
                caller.clone(),
                request.unwrap(),
            ))
        });
        let mut poll_statuses = || {
            let mut context = Context::from_waker(Waker::noop());
            requests.each_mut().map(|request| {
                let result = request.as_mut().poll(&mut context);
                result.map(|result| result.into_response().status().as_u16())
            })
        };
        assert_eq!(poll_statuses(), [Poll::Pending; 3]);
        revoke_token();
        assert_eq!(poll_statuses(), [401, 503, 401].map(Poll::Ready));
    }

    #[tokio::test]
    async fn admit_another_token_while_one_has_used_up_its_memory() {
        let contents = Bytes::from(vec![0; 1 << 20]);
        let admission = build_admission(Router::new().fallback(async || contents));
        let (mut responses, mut counts) = (Vec::new(), Vec::new());
        for caller in [0, 1].map(Caller::build_unrestricted) {
            while let Ok(response) = admit_request(
                &admission,
                Arc::default(),
                caller.clone(),
                Request::default(),
            )
            .await
            {
                responses.push(response);
            }
            counts.push(responses.len());
        }
        assert_eq!(counts, [254, 254 + 63]);
    }

    #[tokio::test]
    async fn count_unsent_responses_against_the_budget() {
        let contents = Bytes::from(vec![0; 1 << 20]);
        let admission = build_admission(Router::new().fallback(async || contents));
        let send_request = async || {
            admit_request(
                &admission,
                Arc::default(),
                Caller::build_unrestricted(0),
                Request::default(),
            )
            .await
        };
        let mut responses = Vec::new();
        for _ in 0..300 {
            responses.extend(send_request().await);
        }
        assert_eq!(responses.len(), 254);
        responses.clear();
        assert!(send_request().await.is_ok());
    }

    #[tokio::test]
    async fn count_a_document_by_the_memory_of_its_transactions() {
        let admission = build_admission(Router::new().fallback(std::future::pending::<()>));
        let count_admitted_requests = |body: &[u8]| {
            let start_request = |_| {
                let request =
                    Request::post(super::super::iso20022::PATH).body(Body::from(body.to_vec()));
                Box::pin(admit_request(
                    &admission,
                    Arc::default(),
                    Caller::build_unrestricted(0),
                    request.unwrap(),
                ))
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
