//! The bank's feed as server-sent events.
//!
//! The `id` of an event is the cursor that resumes after it. The stream is pulled by the
//! connection, so a slow reader buffers nothing here: the SDK reads what it missed from the history.

use std::convert::Infallible;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, Sse};
use futures_util::{Stream, StreamExt, stream};
use heronfield_client::{Feed, QueryError};
use heronfield_protocol::Page;
use serde::Deserialize;
use utoipa::IntoParams;

use super::SharedGateway;
use super::feed_event::FeedEvent;
use super::problem::Problem;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct FeedQuery {
    /// The `id` of the last event that was processed. The header `Last-Event-ID` overrides it.
    /// Without either, the feed starts now.
    #[param(nullable = false)]
    cursor: Option<u64>,
}

/// Follow everything that touches the bank's accounts, in ledger order.
///
/// The data of a `message` event is a `FeedEvent`. A `heartbeat` event only advances the cursor.
/// An `error` event holds a `Problem` and ends the stream.
#[utoipa::path(get, path = "/v1/feed", tag = "feed", params(FeedQuery),
    responses((status = OK, description = "An endless stream.", body = String, content_type = "text/event-stream")))]
pub(super) async fn follow_feed(
    State(gateway): SharedGateway,
    Query(query): Query<FeedQuery>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Problem> {
    let permit = gateway.acquire_stream_permit()?;
    let mut feed = gateway
        .client
        .open_live_feed(parse_last_event_id(&headers)?.or(query.cursor));
    // The first page is read before the response starts, so that a refusal has its own status.
    let first_events = list_events(&feed.read_page().await?);
    let later_events = stream::unfold(Some((feed, permit)), |state| async {
        let (mut feed, permit) = state?;
        Some(match read_events(&mut feed).await {
            Ok(events) => (events, Some((feed, permit))),
            Err(error) => (
                vec![build_event(
                    Event::default().event("error"),
                    Problem::from(error),
                )],
                None,
            ),
        })
    });
    let events = stream::iter([first_events])
        .chain(later_events)
        .flat_map(stream::iter);
    Ok(Sse::new(
        events.map(Ok).take_until(gateway.wait_for_shutdown()),
    ))
}

fn parse_last_event_id(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let parse_value = |value: &axum::http::HeaderValue| {
        let cursor = value.to_str().ok().and_then(|text| text.parse().ok());
        cursor.ok_or_else(|| Problem::from_field("Last-Event-ID", "expected the id of an event"))
    };
    headers.get("last-event-id").map(parse_value).transpose()
}

/// An outage of the ledger does not end the stream: it continues without a gap afterwards.
async fn read_events(feed: &mut Feed) -> Result<Vec<Event>, QueryError> {
    match feed.read_page().await {
        Err(error) if error.is_transient() => Ok(vec![Event::default().comment(error.to_string())]),
        result => result.map(|page| list_events(&page)),
    }
}

fn list_events(page: &Page) -> Vec<Event> {
    let mut events: Vec<_> = page
        .entries
        .iterate_records()
        .filter_map(|(index, record)| {
            Some(build_event(
                Event::default().id((index + 1).to_string()),
                FeedEvent::from_record(index, &record)?,
            ))
        })
        .collect();
    if events.is_empty() {
        events.push(
            Event::default()
                .event("heartbeat")
                .id(page.end_index.to_string())
                .data("{}"),
        );
    }
    events
}

fn build_event(event: Event, data: impl serde::Serialize) -> Event {
    event
        .json_data(data)
        .expect("the data has only string keys")
}
