//! The bank's feed as pages of JSON, for clients that cannot read an endless stream.

use std::time::Duration;

use axum::Extension;
use axum::Json;
use axum::extract::{Query, State};
use heronfield_client::PolledPage;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::event_reader::describe_records;
use super::feed_event::FeedEvent;
use super::problem::Problem;
use super::tokens::Caller;
use super::{Gateway, SharedGateway};

const MAX_ENTRY_COUNT: u32 = 1000;
/// Below the 30 s after which common proxies and clients end a silent request.
const MAX_WAIT_SECONDS: u32 = 25;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct PageQuery {
    /// The `next_cursor` of the previous page, or 0 for the start of the ledger. Without it, the page starts now.
    #[param(nullable = false)]
    pub(super) cursor: Option<u64>,
    /// The most records to read. The default is 1,000.
    #[param(nullable = false, minimum = 1, maximum = 1000)]
    pub(super) limit: Option<u32>,
    /// How many seconds to wait for a record if there is none yet. The default is 0.
    #[param(nullable = false, maximum = 25)]
    pub(super) wait: Option<u32>,
}

impl PageQuery {
    pub(super) async fn read_page(
        &self,
        gateway: &Gateway,
        caller: &Caller,
    ) -> Result<PolledPage, Problem> {
        let (limit, wait) = (
            self.limit.unwrap_or(MAX_ENTRY_COUNT),
            self.wait.unwrap_or(0),
        );
        if !(1..=MAX_ENTRY_COUNT).contains(&limit) {
            return Err(Problem::from_field(
                "limit",
                format_args!("expected 1 to {MAX_ENTRY_COUNT}"),
            ));
        }
        if wait > MAX_WAIT_SECONDS {
            return Err(Problem::from_field(
                "wait",
                format_args!("expected 0 to {MAX_WAIT_SECONDS}"),
            ));
        }
        let _permit = gateway.acquire_stream_permit(caller)?;
        let (client, max_wait) = (&gateway.client, Duration::from_secs(wait.into()));
        Ok(tokio::select! {
            result = client.poll_feed(self.cursor, limit, max_wait) => result?,
            () = gateway.wait_for_shutdown() => client.poll_feed(self.cursor, limit, Duration::ZERO).await?,
        })
    }
}

/// Consecutive events of the feed.
#[derive(Serialize, ToSchema)]
pub(super) struct FeedPage {
    events: Vec<FeedEvent>,
    /// Store it together with the effects of `events`, even if there are none.
    next_cursor: u64,
    /// Whether the ledger had later records.
    has_more: bool,
}

/// Read the next events of the feed.
///
/// A cursor is valid on any gateway of the bank, and for `/v1/feed`.
#[utoipa::path(get, path = "/v1/feed-pages", tag = "feed", params(PageQuery),
    responses((status = OK, description = "One page, which may be empty.", body = FeedPage)))]
pub(super) async fn read_feed_page(
    Extension(caller): Extension<Caller>,
    State(gateway): SharedGateway,
    Query(query): Query<PageQuery>,
) -> Result<Json<FeedPage>, Problem> {
    let page = query.read_page(&gateway, &caller).await?;
    let events = describe_records(
        &gateway.client,
        &Vec::from_iter(page.entries.iterate_records()),
    )
    .await?;
    Ok(Json(FeedPage {
        events: events.into_iter().flatten().collect(),
        next_cursor: page.next_cursor,
        has_more: page.has_more,
    }))
}
