//! Notices that a view reset has replaced records before the cursor of an open feed.
//!
//! Records at reused indexes would otherwise be skipped. The comparison runs in the background, because it
//! follows every outage, when the feed must not wait behind the client's queued writes.

use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, select};
use heronfield_protocol::activity::Page;

use super::QueryError;
use crate::Client;
use crate::background::run_in_background;

/// The time until a failed comparison is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a feed has returned, and the comparisons of that with the ledger's history.
#[derive(Default)]
pub(super) struct FeedHistory {
    /// The last page with entries, or else the first page. Its `end_index` is the cursor.
    last_page: Option<Page>,
    /// The cursor and the result of each comparison in progress.
    comparisons: Vec<(u64, oneshot::Receiver<Result<(), QueryError>>)>,
    failure: Option<QueryError>,
}

impl FeedHistory {
    pub fn record_page(&mut self, page: &Page) {
        match &mut self.last_page {
            Some(last_page) if page.entries.is_empty() => last_page.end_index = page.end_index,
            last_page => *last_page = Some(page.clone()),
        }
    }

    /// Compares the pages so far with the history, until that has a result or `self` is dropped.
    pub fn start_comparison(&mut self, client: &Client) {
        let Some(page) = self.last_page.clone() else {
            return;
        };
        let (client, (mut sender, receiver)) = (client.clone(), oneshot::channel());
        self.comparisons
            .retain(|(cursor, _)| *cursor != page.end_index);
        self.comparisons.push((page.end_index, receiver));
        run_in_background(async move {
            let comparison = pin!(async {
                loop {
                    match compare_page(&client, &page).await {
                        result @ (Ok(()) | Err(QueryError::InvalidCursor { .. })) => break result,
                        Err(_) => Delay::new(RETRY_DELAY).await,
                    }
                }
            });
            if let Either::Left((result, _)) = select(comparison, sender.cancellation()).await {
                _ = sender.send(result);
            }
        });
    }

    /// Makes `error` permanent if it shows that the history has changed.
    pub fn record_error(&mut self, error: QueryError) {
        if let QueryError::InvalidCursor { .. } = error {
            self.failure.get_or_insert(error);
        }
    }

    /// Fails once any comparison or read has found a difference.
    pub fn check_comparisons(&mut self) -> Result<(), QueryError> {
        self.comparisons.retain_mut(|(_, receiver)| {
            let result = receiver.try_recv();
            if let Ok(Some(Err(error))) = result {
                self.failure.get_or_insert(error);
            }
            result == Ok(None)
        });
        self.failure.map_or(Ok(()), Err)
    }
}

/// Fails with `InvalidCursor` unless the last entry before the end of `page` is still that of `page`. A reset
/// drops a suffix of the history, so the earlier entries are then unchanged too.
async fn compare_page(client: &Client, page: &Page) -> Result<(), QueryError> {
    if client.read_reset_number().await? == 0 {
        return Ok(());
    }
    let (retained, cursor) = (client.find_feed_range(None).await?, page.end_index);
    let mismatch = Err(QueryError::InvalidCursor {
        cursor,
        record_count: retained.end,
    });
    if cursor > retained.end {
        return mismatch;
    }
    // The records since a recent reset are retained, and the archives may lack earlier ones.
    let start_index = page.start_index.max(retained.start).min(cursor);
    let mut reader = client.open_page_reader(None, start_index..cursor);
    let mut current_page = Page::default();
    while let Some(next_page) = reader.read_page().await? {
        if !next_page.entries.is_empty() {
            current_page = next_page;
        }
    }
    let expected =
        (page.entries.iterate_records().last()).filter(|(index, _)| *index >= start_index);
    match current_page.entries.iterate_records().last() == expected {
        true => Ok(()),
        false => mismatch,
    }
}
