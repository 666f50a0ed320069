//! The bank's feed as server-sent events.
//!
//! The `id` of an event is the cursor that resumes after it. The stream is pulled by the
//! connection, so a slow reader buffers nothing here: the SDK reads what it missed from the history.
//!
//! An `EventSource` reconnects after the end of a stream, with its last `id`, and gives up for good on any
//! status but 200. So only a refusal that no retry removes has another status, and a stream starts with an `id`.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use heronfield_client::{Client, QueryError};
use serde::Deserialize;
use utoipa::IntoParams;

use super::SharedGateway;
use super::event_reader::{EventBatch, EventReader};
use super::problem::Problem;
use super::tokens::Caller;

/// How long a client waits before it reconnects.
const RECONNECTION_DELAY: Duration = Duration::from_secs(1);
/// The longest time without a byte, before or after the headers. Proxies end a silent request.
const MAX_SILENCE: Duration = Duration::from_secs(15);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedQuery {
    /// The `id` of the last event that was processed. The header `Last-Event-ID` overrides it.
    /// Without either, the feed starts now.
    #[param(nullable = false)]
    cursor: Option<u64>,
}

/// Keeps [`Client::get_known_cursor`] recent, for feeds that start while the ledger does not answer.
pub(super) async fn refresh_known_cursor(client: Client) {
    const REFRESH_INTERVAL: Duration = Duration::from_secs(15);
    loop {
        let interval = match client.find_feed_range(None).await {
            Err(QueryError::Timeout(_) | QueryError::UnknownKey) => Duration::from_millis(250),
            _ => REFRESH_INTERVAL,
        };
        tokio::time::sleep(interval).await;
    }
}

/// Follow everything that touches the bank's accounts, in ledger order.
///
/// On the gateway of a supervisor or a controller it has the events of all banks, without payment details.
///
/// The data of a `message` event is a `FeedEvent`. A `heartbeat` event only advances the cursor.
/// An `error` event holds a `Problem` and ends the stream.
#[utoipa::path(get, path = "/v1/feed", tag = "feed", params(FeedQuery),
    responses((status = OK, description = "An endless stream.", body = String, content_type = "text/event-stream")))]
pub(super) async fn follow_feed(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Query(query): Query<FeedQuery>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let cursor = parse_last_event_id(&headers)?.or(query.cursor);
    let client = &gateway.client;
    // Without an answer from the ledger, a later start would skip the transfers that commit first.
    let early_cursor = cursor.or_else(|| client.get_known_cursor());
    let refuse_feed = |problem| match accepts_only_events(&headers) {
        true => {
            let events = early_cursor.map(build_heartbeat).into_iter();
            Ok(build_response(stream::iter(
                events.chain([build_error_event(problem)]),
            )))
        }
        false => Err(problem),
    };
    let permit = match gateway.acquire_stream_permit(&caller) {
        Ok(permit) => permit,
        Err(problem) => return refuse_feed(problem),
    };
    let (mut feed, started_at) = (EventReader::new(client, cursor), Instant::now());
    // The first page is read before the response starts, so that a refusal has its own status.
    let mut first_events = tokio::select! {
        result = read_events(&mut feed) => result?,
        () = tokio::time::sleep(MAX_SILENCE) => Vec::new(),
        () = gateway.wait_for_shutdown() => Vec::new(),
    };
    if feed.get_cursor().is_none() {
        let Some(start_cursor) = early_cursor else {
            return refuse_feed(QueryError::FeedNotStarted(started_at.elapsed()).into());
        };
        feed = EventReader::new(client, early_cursor);
        first_events.push(build_heartbeat(start_cursor));
    } else if cursor.is_none() && feed.is_reading_details() {
        first_events.extend(feed.get_cursor().map(build_heartbeat));
    }
    let later_events = stream::unfold(Some((feed, permit)), |state| async {
        let (mut feed, permit) = state?;
        Some(match read_events(&mut feed).await {
            Ok(events) => (events, Some((feed, permit))),
            Err(error) => (vec![build_error_event(error.into())], None),
        })
    });
    let later_events = later_events
        .flat_map(stream::iter)
        .take_until(gateway.wait_for_shutdown());
    Ok(build_response(
        stream::iter(first_events).chain(later_events),
    ))
}

fn build_response(events: impl Stream<Item = Event> + Send + 'static) -> Response {
    let events = stream::iter([Event::default().retry(RECONNECTION_DELAY)]).chain(events);
    let body = Sse::new(events.map(Ok::<_, Infallible>));
    // These keep proxies from buffering the events, or from compressing them in blocks.
    let headers = [
        (header::CACHE_CONTROL, "no-cache, no-transform"),
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    (
        headers,
        body.keep_alive(KeepAlive::new().interval(MAX_SILENCE)),
    )
        .into_response()
}

/// Returns whether the request is that of an `EventSource`.
fn accepts_only_events(headers: &HeaderMap) -> bool {
    let accepted_types = headers.get(header::ACCEPT);
    accepted_types.is_some_and(|value| value == "text/event-stream")
}

fn parse_last_event_id(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let parse_value = |value: &axum::http::HeaderValue| {
        let cursor = value.to_str().ok().and_then(|text| text.parse().ok());
        cursor.ok_or_else(|| Problem::from_field("Last-Event-ID", "expected the id of an event"))
    };
    let value = headers.get("last-event-id");
    value
        .filter(|value| !value.is_empty())
        .map(parse_value)
        .transpose()
}

/// An outage of the ledger does not end the stream: it continues without a gap afterwards.
async fn read_events(feed: &mut EventReader) -> Result<Vec<Event>, QueryError> {
    match feed.read_batch().await {
        Err(error) if error.is_transient() => {
            tokio::time::sleep(error.get_retry_delay()).await;
            Ok(vec![Event::default().comment(error.to_string())])
        }
        result => result.map(list_events),
    }
}

fn list_events(batch: EventBatch) -> Vec<Event> {
    let build_message =
        |(event, cursor): (_, u64)| build_event(Event::default().id(cursor.to_string()), event);
    let mut events = Vec::from_iter(batch.events.into_iter().map(build_message));
    if events.is_empty() {
        events.push(build_heartbeat(batch.end_cursor));
    }
    events
}

fn build_heartbeat(cursor: u64) -> Event {
    Event::default()
        .event("heartbeat")
        .id(cursor.to_string())
        .data("{}")
}

fn build_error_event(problem: Problem) -> Event {
    build_event(Event::default().event("error"), problem)
}

fn build_event(event: Event, data: impl serde::Serialize) -> Event {
    event
        .json_data(data)
        .expect("the data has only string keys")
}
