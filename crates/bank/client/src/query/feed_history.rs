//! Notices that a view reset has replaced records before the cursor of an open feed.
//!
//! Records at reused indexes would otherwise be skipped. Every answer to a query names the last reset,
//! so a feed knows of one before it returns a page of the new history.

use std::time::Instant;

use futures_channel::oneshot;
use futures_util::future::{FutureExt, Shared};
use heronfield_protocol::activity::Page;
use heronfield_protocol::{ResultCode, Timestamp};

use super::QueryError;
use crate::Client;
use crate::background::run_in_background;

/// When all records before a feed's start existed.
#[derive(Clone)]
struct StartTime {
    /// Canceled unless its query is answered before a reset.
    block_time: Shared<oneshot::Receiver<Timestamp>>,
    /// Gives only an estimate of `block_time`, which follows the clocks of the leaders.
    instant: Instant,
}

/// What a feed has returned, and the history to which that belongs.
pub(super) struct FeedHistory {
    reset_number: u64,
    /// The last page with entries, or else an empty one from the feed's start. Its `end_index` is the cursor.
    last_page: Page,
    start_time: StartTime,
    /// The reset number and the result of the comparison in progress, which outlasts a dropped read.
    comparison: Option<(u64, oneshot::Receiver<Result<(), QueryError>>)>,
}

impl FeedHistory {
    pub fn new(client: &Client, reset_number: u64, cursor: u64, started_at: Instant) -> Self {
        let (client, (sender, block_time)) = (client.clone(), oneshot::channel());
        run_in_background(async move {
            if let Ok(range) = client.find_range(None, None, None).await
                && client.get_query_reset_number() == reset_number
            {
                _ = sender.send(range.timestamp);
            }
        });
        Self {
            reset_number,
            last_page: Page::build_empty(cursor),
            start_time: StartTime {
                block_time: block_time.shared(),
                instant: started_at,
            },
            comparison: None,
        }
    }

    pub fn get_reset_number(&self) -> u64 {
        self.reset_number
    }

    pub fn record_page(&mut self, page: &Page) {
        match page.entries.is_empty() {
            true => self.last_page.end_index = page.end_index,
            false => self.last_page = page.clone(),
        }
    }

    /// Returns whether any query of `client` has been answered after a later reset.
    pub fn is_outdated(&self, client: &Client) -> bool {
        self.reset_number < client.get_query_reset_number()
    }

    /// Moves to the history after the last known reset, unless that differs before the cursor.
    pub async fn follow_reset(&mut self, client: &Client) -> Result<(), QueryError> {
        let (reset_number, receiver) = self.comparison.get_or_insert_with(|| {
            let (reset_number, start_time) =
                (client.get_query_reset_number(), self.start_time.clone());
            let (client, page) = (client.clone(), self.last_page.clone());
            let (sender, receiver) = oneshot::channel();
            run_in_background(async move {
                _ = sender.send(compare_page(&client, &page, start_time).await);
            });
            (reset_number, receiver)
        });
        let (reset_number, result) = (*reset_number, receiver.await);
        self.comparison = None;
        result.expect("the comparison sends its result")?;
        self.reset_number = reset_number;
        Ok(())
    }
}

/// Fails with `InvalidCursor` unless the last entry before the end of `page` is still that of `page`. A reset
/// drops a suffix of the history, so the earlier entries are then unchanged too. If `page` has no entry, none
/// before its end may be newer than `start_time`.
async fn compare_page(
    client: &Client,
    page: &Page,
    start_time: StartTime,
) -> Result<(), QueryError> {
    // The latency of the query must not move the start before entries that preceded `start_time`.
    let elapsed = start_time.instant.elapsed();
    let (retained, cursor) = (client.find_range(None, None, None).await?, page.end_index);
    let mismatch = Err(QueryError::InvalidCursor {
        cursor,
        record_count: retained.record_count,
    });
    if cursor > retained.record_count {
        return mismatch;
    }
    let mut start_index = page.start_index;
    if page.entries.is_empty() && start_index > retained.start_index {
        let from = match start_time.block_time.await {
            Ok(block_time) => Timestamp(block_time.0.saturating_add(1)),
            Err(oneshot::Canceled) => retained.timestamp.saturating_sub(elapsed),
        };
        start_index = match client.find_range(None, Some(from), None).await {
            Err(QueryError::Refused(ResultCode::TooOld)) => retained.start_index,
            range => range?.start_index.min(start_index),
        };
    }
    // The records since a recent reset are retained, and the archives may lack earlier ones.
    let start_index = start_index.max(retained.start_index).min(cursor);
    let mut reader = client.open_page_reader(None, start_index..cursor);
    let mut current_page = Page::default();
    while let Some(next_page) = reader.read_page().await? {
        if !next_page.entries.is_empty() {
            current_page = next_page;
        }
    }
    let expected = page
        .entries
        .iterate_records()
        .last()
        .filter(|(index, _)| *index >= start_index);
    match current_page.entries.iterate_records().last() == expected {
        true => Ok(()),
        false => mismatch,
    }
}
