//! Reads the events of the feed with the details of their payments.

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use heronfield_client::{Client, Feed, QueryError};
use heronfield_iso20022::{read_contents, split_batches};
use heronfield_protocol::{Page, Record};

use super::FeedEvent;

/// No further page joins a batch of this many records. The largest bank gets them in about half a second.
const MAX_BATCH_LENGTH: usize = 8000;

/// Returns the event of each of `records` that has one.
pub async fn describe_records(
    client: &Client,
    records: &[(u64, Record<'_>)],
) -> Result<Vec<Option<FeedEvent>>, QueryError> {
    // One batch per round trip would be slower than the largest bank's payments.
    let reads = Vec::from_iter(split_batches(records).map(|batch| describe_batch(client, batch)));
    Ok(try_join_all(reads).await?.into_iter().flatten().collect())
}

async fn describe_batch(
    client: &Client,
    batch: &[(u64, Record<'_>)],
) -> Result<Vec<Option<FeedEvent>>, QueryError> {
    let entries = batch.iter().zip(read_contents(client, batch).await?);
    Ok(entries
        .map(|((index, record), content)| FeedEvent::from_content(*index, record, &content))
        .collect())
}

/// Consecutive events of the feed.
pub struct EventBatch {
    /// The cursor before them.
    pub start_cursor: u64,
    /// Each event with the cursor after it.
    pub events: Vec<(FeedEvent, u64)>,
    /// The cursor at which the next batch starts.
    pub end_cursor: u64,
}

/// A live feed of events.
pub struct EventReader {
    client: Client,
    feed: Feed,
    /// The pages whose details have not been read.
    pages: Vec<Page>,
    /// The cursor after each of their records.
    cursors: Vec<u64>,
}

impl EventReader {
    /// Starts at `cursor`, or else as [`Client::open_live_feed`] does.
    pub fn new(client: &Client, cursor: Option<u64>) -> Self {
        Self {
            client: client.clone(),
            feed: client.open_live_feed(cursor),
            pages: Vec::new(),
            cursors: Vec::new(),
        }
    }

    /// Returns the cursor at which the next batch starts, once it is known.
    pub fn get_cursor(&self) -> Option<u64> {
        self.pages
            .first()
            .map(|page| page.start_index)
            .or(self.feed.get_cursor())
    }

    /// Returns whether the next batch waits only for its details.
    pub fn is_reading_details(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Returns the next events, which may be none. After a transient error, or if the future is dropped, call it again.
    pub async fn read_batch(&mut self) -> Result<EventBatch, QueryError> {
        if self.pages.is_empty() {
            let page = self.feed.read_page().await?;
            self.push_page(page);
        }
        // Details take a round trip, in which several live pages arrive. An error shows again in the next call.
        while self.cursors.len() < MAX_BATCH_LENGTH
            && self.feed.is_live()
            && let Some(Ok(page)) = self.feed.read_page().now_or_never()
        {
            self.push_page(page);
        }
        let records = Vec::from_iter(
            self.pages
                .iter()
                .flat_map(|page| page.entries.iterate_records()),
        );
        let events = describe_records(&self.client, &records).await?;
        let (pages, cursors) = (
            std::mem::take(&mut self.pages),
            std::mem::take(&mut self.cursors),
        );
        Ok(EventBatch {
            start_cursor: pages[0].start_index,
            events: events
                .into_iter()
                .zip(cursors)
                .filter_map(|(event, cursor)| Some((event?, cursor)))
                .collect(),
            end_cursor: pages[pages.len() - 1].end_index,
        })
    }

    fn push_page(&mut self, page: Page) {
        let records = page.entries.iterate_records();
        self.cursors
            .extend(records.map(|(index, _)| self.feed.build_cursor(index + 1)));
        self.pages.push(page);
    }
}
