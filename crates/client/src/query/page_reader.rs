//! Reads an index range page by page, with several pages per round trip.
//!
//! Where a page ends is known only from its reply, so the range is cut into spans that are each
//! expected to fit in one page. A page that ends early leaves a gap, which the next round reads.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use futures_util::future::join_all;
use heronfield_protocol::activity::{MAX_PAGE_ENTRIES, Page};
use heronfield_protocol::{AccountId, ActivityQuery, Detail};

use super::QueryError;
use super::page_window::{MAX_PAGE_COUNT, PageWindow};
use crate::Client;

/// Returns contiguous pages of records that are known to exist.
pub struct PageReader {
    client: Client,
    subject: Subject,
    pages: PageBuffer,
    window: PageWindow,
}

/// Which records a [`PageReader`] returns.
#[derive(Clone, Copy)]
enum Subject {
    /// The movements of an account, or without one the bank's feed.
    Activity(Option<AccountId>),
    Writes,
}

impl Client {
    /// Like [`Self::read_page`], for all of `record_indexes`, which must not reach beyond the history.
    pub fn open_page_reader(
        &self,
        account_id: Option<AccountId>,
        record_indexes: Range<u64>,
    ) -> PageReader {
        PageReader {
            client: self.clone(),
            subject: Subject::Activity(account_id),
            pages: PageBuffer::new(record_indexes),
            window: PageWindow::new(),
        }
    }

    /// Reads the bank's own writes, whatever their result, and its repeats, from the start of
    /// `record_indexes`. The page may end early, even if it is empty: continue from its end.
    pub async fn read_writes(
        &self,
        record_indexes: Range<u64>,
        max_entry_count: u32,
    ) -> Result<Page, QueryError> {
        let query = ActivityQuery::ReadWrites {
            start_index: record_indexes.start,
            end_index: record_indexes.end,
            max_entry_count,
        };
        match self.run_query(query, |_| None).await? {
            Detail::Page(page) => Ok(*page),
            _ => Err(QueryError::MalformedReply),
        }
    }

    /// Like [`Self::read_writes`], for all of `record_indexes`, which must not reach beyond the history.
    pub fn open_write_reader(&self, record_indexes: Range<u64>) -> PageReader {
        PageReader {
            subject: Subject::Writes,
            ..self.open_page_reader(None, record_indexes)
        }
    }
}

impl PageReader {
    /// Returns the next page, or `None` at the end. After an error it can be called again.
    pub async fn read_page(&mut self) -> Result<Option<Page>, QueryError> {
        while !self.pages.remaining_indexes.is_empty() {
            if let Some(page) = self.pages.pop_next_page() {
                return Ok(Some(page));
            }
            let mut spans = self.pages.list_missing_spans();
            spans.truncate(self.window.get_page_count());
            let (entry_count, started_at) = (self.window.get_page_entry_count(), Instant::now());
            let (client, subject) = (&self.client, self.subject);
            let read_span = |span: Range<u64>| async move {
                match subject {
                    Subject::Activity(account_id) => {
                        client.read_page(account_id, span, entry_count).await
                    }
                    Subject::Writes => client.read_writes(span, entry_count).await,
                }
            };
            let pages = join_all(spans.iter().cloned().map(read_span)).await;
            // A wait for the read budget says nothing about the link.
            if !client.get_query_limiter().is_throttled_since(started_at) {
                self.window.record_round(started_at.elapsed());
            }
            // After any progress, the next round asks again for the pages that were late.
            let has_progressed = pages.iter().any(Result::is_ok);
            for (span, page) in spans.iter().zip(pages) {
                match page {
                    Err(QueryError::Timeout(_)) if has_progressed => {}
                    page => self.pages.insert_page(span, page?)?,
                }
            }
        }
        Ok(None)
    }

    /// Returns the index at which the next page starts.
    pub fn get_next_index(&self) -> u64 {
        self.pages.remaining_indexes.start
    }

    /// Takes the first page, which another query has returned.
    pub(super) fn insert_first_page(&mut self, page: Page) -> Result<(), QueryError> {
        match self.pages.remaining_indexes.clone() {
            indexes if indexes.is_empty() => Ok(()),
            indexes => self.pages.insert_page(&indexes, page),
        }
    }
}

/// The pages that have arrived, and the spans that are still missing.
struct PageBuffer {
    /// What has not been returned yet.
    remaining_indexes: Range<u64>,
    /// How many indexes one request asks for.
    span_length: u64,
    /// Sorted and disjoint.
    buffered_pages: VecDeque<Page>,
}

impl PageBuffer {
    fn new(record_indexes: Range<u64>) -> Self {
        Self {
            remaining_indexes: record_indexes,
            span_length: u64::MAX,
            buffered_pages: VecDeque::new(),
        }
    }

    fn pop_next_page(&mut self) -> Option<Page> {
        let page = self
            .buffered_pages
            .pop_front_if(|page| page.start_index == self.remaining_indexes.start)?;
        self.remaining_indexes.start = page.end_index;
        Some(page)
    }

    /// Returns the lowest spans that no buffered page covers, always including the first.
    fn list_missing_spans(&self) -> Vec<Range<u64>> {
        let Range { start, end } = self.remaining_indexes;
        let gap_starts =
            std::iter::once(start).chain(self.buffered_pages.iter().map(|page| page.end_index));
        let gap_ends = self
            .buffered_pages
            .iter()
            .map(|page| page.start_index)
            .chain([end]);
        let split_gap = |(gap_start, gap_end): (u64, u64)| {
            let span_starts = (gap_start..gap_end)
                .step_by(usize::try_from(self.span_length).unwrap_or(usize::MAX));
            span_starts.map(move |index| index..index.saturating_add(self.span_length).min(gap_end))
        };
        let span_count = MAX_PAGE_COUNT
            .saturating_sub(self.buffered_pages.len())
            .max(1);
        gap_starts
            .zip(gap_ends)
            .flat_map(split_gap)
            .take(span_count)
            .collect()
    }

    /// Buffers the answer to `span`, and adapts the span length to it.
    fn insert_page(&mut self, span: &Range<u64>, page: Page) -> Result<(), QueryError> {
        if page.start_index != span.start || !(span.start + 1..=span.end).contains(&page.end_index)
        {
            return Err(QueryError::MalformedReply);
        }
        let covered_length = page.end_index - page.start_index;
        if page.end_index < span.end {
            self.span_length = covered_length - covered_length / 5;
        } else if page.entries.iterate_records().count() < MAX_PAGE_ENTRIES as usize / 2 {
            self.span_length = self
                .span_length
                .max(covered_length.saturating_add(covered_length.div_ceil(2)));
        }
        let position = self
            .buffered_pages
            .partition_point(|other| other.start_index < page.start_index);
        self.buffered_pages.insert(position, page);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads `0..100_000` from a source whose page at an index covers `get_limit(index)` indexes at
    /// most. Checks that the pages are contiguous and returns the number of rounds.
    fn count_rounds(get_limit: impl Fn(u64) -> u64) -> usize {
        let mut reader = PageBuffer::new(0..100_000);
        let (mut next_index, mut round_count) = (0, 0);
        while next_index < 100_000 {
            for span in reader.list_missing_spans() {
                let end_index = span.end.min(span.start + get_limit(span.start));
                reader
                    .insert_page(
                        &span,
                        Page {
                            end_index,
                            ..Page::build_empty(span.start)
                        },
                    )
                    .unwrap();
            }
            assert!(reader.buffered_pages.len() <= MAX_PAGE_COUNT);
            while let Some(page) = reader.pop_next_page() {
                assert_eq!(
                    std::mem::replace(&mut next_index, page.end_index),
                    page.start_index
                );
            }
            round_count += 1;
        }
        round_count
    }

    #[test]
    fn read_several_pages_per_round() {
        assert!(count_rounds(|_| 1000) < 50);
        assert_eq!(count_rounds(|_| 100_000), 1);
    }

    #[test]
    fn return_contiguous_pages_under_uneven_density() {
        count_rounds(|index| [1, 7000, 30, 400][index as usize / 9000 % 4] + index % 3);
    }
}
