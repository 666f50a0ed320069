//! Collects one page, a segment at a time. Where a page ends depends only on the records.

use std::ops::Range;

use heronfield_protocol::activity::{MAX_PAGE_ENTRIES, Page};
use heronfield_protocol::record::take_record;
use heronfield_protocol::{Amount, Compact, Record};

use super::index::{RUN_RECORD_COUNT, find_activity};
use super::{PageError, PageSource, Subject};

/// The most segments that one page covers, which bounds its index look-ups.
const MAX_PAGE_SEGMENTS: u64 = 256;
/// The most records in one read.
const MAX_READ_RECORDS: u64 = 16 * RUN_RECORD_COUNT;

#[derive(Debug)]
pub(super) struct Pager {
    subject: Subject,
    segment_record_count: u64,
    end_index: u64,
    /// How many more entries the page takes; `None` if it is only a sum.
    free_entry_count: Option<u32>,
    pub page: Page,
}

impl Pager {
    pub fn new(
        subject: Subject,
        record_indexes: Range<u64>,
        max_entry_count: u32,
        segment_record_count: u64,
    ) -> Self {
        let Range { start, end } = record_indexes;
        let last_end =
            (start / segment_record_count + MAX_PAGE_SEGMENTS).saturating_mul(segment_record_count);
        Self {
            subject,
            segment_record_count,
            end_index: end.min(last_end),
            free_entry_count: (max_entry_count > 0)
                .then_some(max_entry_count.min(MAX_PAGE_ENTRIES)),
            page: Page::build_empty(start),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.page.end_index >= self.end_index || self.is_full()
    }

    fn is_full(&self) -> bool {
        self.free_entry_count == Some(0) || self.page.entries.is_full()
    }

    /// Extends the page through the next segment, or until it is full.
    pub fn read_segment<S: PageSource>(&mut self, source: &S) -> Result<(), PageError<S::Error>> {
        let segment_number = self.page.end_index / self.segment_record_count;
        let segment_start = segment_number * self.segment_record_count;
        let indexes = self.page.end_index
            ..self
                .end_index
                .min(segment_start + self.segment_record_count);
        let is_whole_segment = indexes.end - indexes.start == self.segment_record_count;
        let run_numbers = match find_activity(
            source,
            segment_number,
            self.segment_record_count,
            self.subject,
        ) {
            Some(activity) if is_whole_segment && self.free_entry_count.is_none() => {
                self.add_to_net_amount(activity.net_amount);
                Vec::new()
            }
            Some(activity) => activity.run_numbers,
            None => (0..self.segment_record_count.div_ceil(RUN_RECORD_COUNT)).collect(),
        };
        let adjacent_runs = run_numbers.chunk_by(|first, second| first + 1 == *second);
        for runs in adjacent_runs
            .flat_map(|runs| runs.chunks((MAX_READ_RECORDS / RUN_RECORD_COUNT) as usize))
        {
            let start = segment_start + runs[0] * RUN_RECORD_COUNT;
            let end = start + runs.len() as u64 * RUN_RECORD_COUNT;
            self.scan_records(source, start.max(indexes.start)..end.min(indexes.end))?;
            if self.is_full() {
                return Ok(());
            }
        }
        self.page.end_index = indexes.end;
        Ok(())
    }

    fn scan_records<S: PageSource>(
        &mut self,
        source: &S,
        indexes: Range<u64>,
    ) -> Result<(), PageError<S::Error>> {
        if indexes.is_empty() {
            return Ok(());
        }
        let bytes = source
            .read_records(indexes.clone())
            .map_err(PageError::Read)?;
        let mut input = &bytes.ok_or(PageError::Missing(indexes.start))?[..];
        for record_index in indexes {
            let encoded = take_record(&mut input)?;
            let Some(change) = self.subject.match_record(&Record::decode_exact(encoded)?) else {
                continue;
            };
            self.add_to_net_amount(change);
            self.page.end_index = record_index + 1;
            if let Some(free_entry_count) = &mut self.free_entry_count {
                *free_entry_count -= 1;
                self.page.entries.push_record(record_index, encoded);
            }
            if self.is_full() {
                break;
            }
        }
        Ok(())
    }

    fn add_to_net_amount(&mut self, change: Amount) {
        self.page.net_amount.0 = self.page.net_amount.0.wrapping_add(change.0);
    }
}
