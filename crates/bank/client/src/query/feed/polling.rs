//! Reads the feed one page per call, for callers that keep no [`Feed`] open.

use std::time::Duration;

use heronfield_protocol::activity::PageEntries;
use heronfield_protocol::{ActivityQuery, Compact, Detail, Page};

use super::super::QueryError;
use super::super::cursor::{Lineage, get_record_index};
use super::Feed;
use crate::Client;
use crate::timeout::run_with_timeout;

/// The answer to [`Client::poll_feed`].
#[derive(Clone, Debug)]
pub struct PolledPage {
    /// The records with their indexes.
    pub entries: PageEntries,
    /// The cursor of the next call.
    pub next_cursor: u64,
    /// Whether the ledger had later records, so that the next call need not wait.
    pub has_more: bool,
    /// Gives the cursor after an entry: [`Lineage::build_cursor`] of its index plus 1.
    pub lineage: Lineage,
}

impl Client {
    /// Reads up to `max_entry_count` records of the feed from `cursor`, or from the present. If there is none yet, waits
    /// up to `max_wait` for one.
    pub async fn poll_feed(
        &self,
        cursor: Option<u64>,
        max_entry_count: u32,
        max_wait: Duration,
    ) -> Result<PolledPage, QueryError> {
        let max_entry_count = max_entry_count.max(1);
        let mut page = self.read_past_page(cursor, max_entry_count).await?;
        if page.entries.is_empty() && !page.has_more && !max_wait.is_zero() {
            let mut feed = self.open_live_feed(Some(page.next_cursor));
            let wait = wait_for_entries(&mut feed, &mut page, max_entry_count);
            run_with_timeout(max_wait, wait).await.transpose()?;
        }
        Ok(page)
    }

    async fn read_past_page(
        &self,
        cursor: Option<u64>,
        max_entry_count: u32,
    ) -> Result<PolledPage, QueryError> {
        loop {
            let (record_indexes, lineage) = self.locate_cursor(cursor).await?;
            let mut page = Page::build_empty(record_indexes.end);
            if cursor.is_some() && !record_indexes.is_empty() {
                let query = ActivityQuery::ReadPage {
                    account_id: None,
                    start_index: record_indexes.start,
                    end_index: record_indexes.end,
                    max_entry_count,
                };
                match self.run_numbered_query(query, |_| None).await? {
                    (reset_number, _) if reset_number != lineage.reset_number => continue,
                    (_, Detail::Page(past_page)) => page = *past_page,
                    _ => return Err(QueryError::MalformedReply),
                }
            }
            return Ok(PolledPage {
                entries: page.entries,
                next_cursor: lineage.build_cursor(page.end_index),
                has_more: page.end_index < record_indexes.end,
                lineage,
            });
        }
    }
}

/// Advances the empty `page` through `feed` until it has entries. It is valid whenever the future is dropped.
async fn wait_for_entries(
    feed: &mut Feed,
    page: &mut PolledPage,
    max_entry_count: u32,
) -> Result<(), QueryError> {
    while page.entries.is_empty() {
        let live_page = feed.read_page().await?;
        let mut records = live_page.entries.iterate_records();
        for (record_index, record) in records.by_ref().take(max_entry_count as usize) {
            page.entries
                .push_record(record_index, &record.encode_to_vec());
        }
        let next_index = records.next().map(|(record_index, _)| record_index);
        page.has_more = next_index.is_some();
        page.next_cursor =
            feed.build_cursor(next_index.unwrap_or(get_record_index(live_page.end_index)));
        page.lineage = feed.lineage.clone().unwrap_or_default();
    }
    Ok(())
}
