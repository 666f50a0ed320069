//! Reads an index range page by page, with several pages per round trip.
//!
//! Where a page ends is known only from its reply, so the range is cut into spans that are each
//! expected to fit in one page. A page that ends early leaves a gap, which the next round reads.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use futures_util::future::{Either, join_all, select};
use heronfield_protocol::activity::Page;
use heronfield_protocol::{AccountId, ActivityQuery, Detail};

use super::QueryError;
use super::cursor::{Lineage, get_record_index};
use super::page_window::{INITIAL_ENTRY_COUNT, PageWindow, Probe};
use crate::Client;

/// A page with fewer entries shows neither their density nor that a limit is near.
const MIN_SAMPLE_ENTRY_COUNT: u64 = 32;
/// After a page has reached the replicas' limit on its cost, this many must fit before a longer span
/// is tried. A page that ends early holds back all that follow it.
const GROWTH_DELAY_PAGE_COUNT: u32 = 32;

/// Returns contiguous pages of records that are known to exist. If a view reset drops any of them
/// meanwhile, it fails with [`QueryError::InvalidCursor`].
pub struct PageReader {
    client: Client,
    subject: Subject,
    pages: PageBuffer,
    window: PageWindow,
    /// The number of the last reset in the history of the pages, once it is known.
    reset_number: Option<u64>,
}

/// Which records a [`PageReader`] returns.
#[derive(Clone, Copy)]
enum Subject {
    /// The movements of an account, or without one the bank's feed.
    Activity(Option<AccountId>),
    Writes,
}

impl Client {
    /// Reads the records that the feed has missed.
    pub(super) fn open_gap_reader(&self, record_indexes: Range<u64>) -> PageReader {
        PageReader {
            window: PageWindow::new_for_gap(),
            ..self.open_page_reader(None, record_indexes)
        }
    }

    /// Like [`Self::read_page`], for all of `record_indexes`, which must not reach beyond the history.
    /// The cursors of [`Self::find_feed_range`] stand for their record indexes.
    pub fn open_page_reader(
        &self,
        account_id: Option<AccountId>,
        record_indexes: Range<u64>,
    ) -> PageReader {
        let Range { start, end } = record_indexes;
        PageReader {
            client: self.clone(),
            subject: Subject::Activity(account_id),
            pages: PageBuffer::new(get_record_index(start)..get_record_index(end)),
            window: PageWindow::new(),
            reset_number: None,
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
    /// States that the record indexes are from the history of `lineage`, instead of that of the first page.
    pub fn with_lineage(self, lineage: &Lineage) -> Self {
        Self {
            reset_number: Some(lineage.reset_number),
            ..self
        }
    }

    /// Returns the cursor after the last record of the range, unless a view reset has dropped that.
    pub(super) async fn find_end_cursor(&mut self) -> Result<u64, QueryError> {
        let lineage = self.read_lineage().await?;
        Ok(lineage.build_cursor(self.pages.remaining_indexes.end))
    }

    /// Returns the lineage of the range, unless a view reset has dropped any of its records.
    pub(super) async fn read_lineage(&mut self) -> Result<Lineage, QueryError> {
        let lineage = self.client.read_lineage().await?;
        let end_index = self.pages.remaining_indexes.end;
        lineage.check_kept(self.reset_number.unwrap_or(lineage.reset_number), end_index)?;
        self.reset_number = Some(lineage.reset_number);
        Ok(lineage)
    }

    /// Returns the next page, or `None` at the end. After an error it can be called again.
    pub async fn read_page(&mut self) -> Result<Option<Page>, QueryError> {
        while !self.pages.remaining_indexes.is_empty() {
            if let Some(page) = self.pages.pop_next_page() {
                return Ok(Some(page));
            }
            let (spans, entry_count) = self.pages.plan_round(&self.window);
            let pages = self.read_round(&spans, entry_count).await;
            // After any progress, the next round asks again for the pages that were late.
            let has_progressed = pages.iter().any(Result::is_ok);
            let reset_number = self.client.get_query_reset_number();
            if has_progressed && *self.reset_number.get_or_insert(reset_number) < reset_number {
                self.find_end_cursor().await?;
            }
            for (span, page) in spans.iter().zip(pages) {
                match page {
                    Err(QueryError::Timeout(_)) if has_progressed => {}
                    page => self.pages.insert_page(span, page?)?,
                }
            }
        }
        Ok(None)
    }

    /// Requests a page of up to `entry_count` entries for each of `spans`, and adapts the window.
    async fn read_round(
        &mut self,
        spans: &[Range<u64>],
        entry_count: u32,
    ) -> Vec<Result<Page, QueryError>> {
        let (client, subject, started_at) = (&self.client, self.subject, Instant::now());
        let limiter = client.get_query_limiter();
        let _round_token = limiter.start_round();
        let read_span = |span: Range<u64>| async move {
            match subject {
                Subject::Activity(account_id) => {
                    client.read_page(account_id, span, entry_count).await
                }
                Subject::Writes => client.read_writes(span, entry_count).await,
            }
        };
        let (has_page, probe) = (AtomicBool::new(false), OnceLock::new());
        let run_probe = async {
            if self.window.needs_probe()
                && read_span(spans[0].start..spans[0].start).await.is_ok()
                && !has_page.load(Ordering::Relaxed)
            {
                _ = probe.set(Probe {
                    latency: started_at.elapsed(),
                    round_count: limiter.count_rounds(),
                });
            }
            pending::<Infallible>().await
        };
        let read_pages = join_all(spans.iter().map(|span| async {
            let page = read_span(span.clone()).await;
            has_page.store(true, Ordering::Relaxed);
            page
        }));
        let Either::Right((pages, _)) = select(Box::pin(run_probe), read_pages).await;
        let (duration, probe) = (started_at.elapsed(), probe.get().copied());
        tracing::debug!(
            bank_id = %client.get_bank_id(),
            page_count = spans.len(),
            entry_count,
            span = ?spans[0],
            ?duration,
            probe_latency = ?probe.map(|probe| probe.latency),
            "read a round of pages"
        );
        // A wait for the read budget says nothing about the link.
        if !limiter.is_throttled_since(started_at) {
            self.window.record_round(duration, probe);
        }
        pages
    }

    /// Returns the index at which the next page starts.
    pub fn get_next_index(&self) -> u64 {
        self.pages.remaining_indexes.start
    }

    /// Takes the first page, which another query has returned.
    pub(super) fn insert_first_page(&mut self, page: Page) -> Result<(), QueryError> {
        self.reset_number = Some(self.client.get_query_reset_number());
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
    /// The most entries that one request asks for.
    page_entry_count: u32,
    /// The indexes that a page is expected to cover before it reaches a limit on its cost or size.
    max_span_length: u64,
    /// The pages that must still fit before `max_span_length` grows.
    growth_delay: u32,
    /// The indexes per entry in the last page, if it had enough entries to tell.
    indexes_per_entry: Option<f64>,
    /// Sorted and disjoint.
    buffered_pages: VecDeque<Page>,
}

impl PageBuffer {
    fn new(record_indexes: Range<u64>) -> Self {
        Self {
            remaining_indexes: record_indexes,
            page_entry_count: INITIAL_ENTRY_COUNT,
            max_span_length: u64::MAX,
            growth_delay: 0,
            indexes_per_entry: None,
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

    /// Returns the spans of the next round under `window`, and the most entries of each page.
    fn plan_round(&mut self, window: &PageWindow) -> (Vec<Range<u64>>, u32) {
        self.page_entry_count = window.get_page_entry_count();
        let mut spans = self.list_missing_spans(window.get_max_page_count());
        spans.truncate(window.get_page_count());
        (spans, self.page_entry_count)
    }

    /// Returns the lowest spans that no buffered page covers, always including the first.
    fn list_missing_spans(&self, max_page_count: usize) -> Vec<Range<u64>> {
        let Range { start, end } = self.remaining_indexes;
        let full_length = self.indexes_per_entry.map_or(u64::MAX, |ratio| {
            (ratio * f64::from(self.page_entry_count) * 0.8) as u64
        });
        let span_length = self.max_span_length.min(full_length);
        let gap_starts =
            std::iter::once(start).chain(self.buffered_pages.iter().map(|page| page.end_index));
        let gap_ends = self
            .buffered_pages
            .iter()
            .map(|page| page.start_index)
            .chain([end]);
        let split_gap = |(gap_start, gap_end): (u64, u64)| {
            let span_starts =
                (gap_start..gap_end).step_by(usize::try_from(span_length).unwrap_or(usize::MAX));
            span_starts.map(move |index| index..index.saturating_add(span_length).min(gap_end))
        };
        let span_count = max_page_count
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
        // Replicas limit a span to their history.
        if page.end_index <= span.start {
            return Err(QueryError::InvalidCursor {
                cursor: self.remaining_indexes.start,
                record_count: page.end_index,
                resume_cursor: None,
            });
        }
        if page.start_index != span.start || !(span.start + 1..=span.end).contains(&page.end_index)
        {
            return Err(QueryError::MalformedReply);
        }
        let covered_length = page.end_index - page.start_index;
        let entry_count = page.entries.iterate_records().count() as u64;
        self.indexes_per_entry = (entry_count >= MIN_SAMPLE_ENTRY_COUNT)
            .then(|| covered_length as f64 / entry_count as f64);
        if page.end_index == span.end {
            self.growth_delay = self.growth_delay.saturating_sub(1);
            if self.growth_delay == 0 || entry_count < MIN_SAMPLE_ENTRY_COUNT {
                let longer_length = covered_length.saturating_add(covered_length.div_ceil(2));
                self.max_span_length = self.max_span_length.max(longer_length);
            }
        } else if entry_count < self.page_entry_count.into() {
            self.max_span_length = covered_length - covered_length / 5;
            self.growth_delay = GROWTH_DELAY_PAGE_COUNT;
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
    mod feed_lag;

    use std::time::Duration;

    use heronfield_protocol::{Compact, Event, Record, Timestamp};

    use super::*;
    use crate::query::page_window::MAX_PAGE_COUNT;

    /// Returns the time to read the 700,000 records of a 10 s outage at the peak rate, and the longest
    /// time that a round has occupied the link.
    ///
    /// The bank has one record in `indexes_per_entry`, and the cost of a page ends it after 16,384
    /// records. The first round waits 100 ms for the ledger, and the others `ledger_delay`.
    fn model_gap_read(
        indexes_per_entry: usize,
        ledger_delay: Duration,
        entry_duration: Duration,
    ) -> (Duration, Duration) {
        let record = Record {
            sequence: 1,
            timestamp: Timestamp(1),
            event: Event::RetentionAdvanced {
                first_retained_index: 0,
            },
        };
        let record = record.encode_to_vec();
        let (mut buffer, mut window) = (PageBuffer::new(0..700_000), PageWindow::new_for_gap());
        let (mut elapsed, mut max_link_duration) = (Duration::ZERO, Duration::ZERO);
        while !buffer.remaining_indexes.is_empty() {
            let (spans, max_entry_count) = buffer.plan_round(&window);
            let mut link_duration = Duration::ZERO;
            for span in spans {
                let max_length = 16_384.min(u64::from(max_entry_count) * indexes_per_entry as u64);
                let mut page = Page::build_empty(span.start);
                page.end_index = span.end.min(span.start + max_length);
                for index in (page.start_index..page.end_index).step_by(indexes_per_entry) {
                    page.entries.push_record(index, &record);
                    link_duration += entry_duration;
                }
                buffer.insert_page(&span, page).unwrap();
            }
            let latency = match elapsed.is_zero() {
                true => Duration::from_millis(100),
                false => ledger_delay,
            };
            let probe = window.needs_probe().then_some(Probe {
                latency,
                round_count: 1,
            });
            window.record_round(latency + link_duration, probe);
            elapsed += latency + link_duration;
            max_link_duration = max_link_duration.max(link_duration);
            while buffer.pop_next_page().is_some() {}
        }
        (elapsed, max_link_duration)
    }

    #[test]
    fn read_the_gap_of_an_outage_in_few_rounds_while_the_ledger_is_slow() {
        for indexes_per_entry in [3, 10, 60] {
            for ledger_delay in [500, 1000, 2500].map(Duration::from_millis) {
                let (elapsed, _) =
                    model_gap_read(indexes_per_entry, ledger_delay, Duration::from_micros(5));
                assert!(
                    elapsed < 16 * ledger_delay,
                    "indexes_per_entry={indexes_per_entry}, ledger_delay={ledger_delay:?}: {elapsed:?}"
                );
            }
        }
    }

    #[test]
    fn keep_rounds_short_on_a_slow_link_while_the_ledger_is_slow() {
        // 20 Mbit/s carry an entry from seven replicas in about 300 µs.
        for ledger_delay in [100, 1000, 2500].map(Duration::from_millis) {
            let (_, link_duration) = model_gap_read(3, ledger_delay, Duration::from_micros(300));
            assert!(link_duration < Duration::from_secs(2), "{link_duration:?}");
        }
    }

    /// Reads `0..100_000` from a source whose page at an index covers `get_limit(index)` indexes at
    /// most. Checks that the pages are contiguous and returns the number of rounds.
    fn count_rounds(get_limit: impl Fn(u64) -> u64) -> usize {
        let mut reader = PageBuffer::new(0..100_000);
        let (mut next_index, mut round_count) = (0, 0);
        while next_index < 100_000 {
            for span in reader.list_missing_spans(MAX_PAGE_COUNT) {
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
