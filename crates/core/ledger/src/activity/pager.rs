//! Collects one page in bounded steps. Where a page ends depends only on the records.

use std::collections::VecDeque;
use std::ops::Range;

use heronfield_protocol::activity::{MAX_PAGE_ENTRIES, Page};
use heronfield_protocol::record::take_record;
use heronfield_protocol::{Compact, Record};

use super::index::RUN_RECORD_COUNT;
use super::search::{Candidate, Expansion, Search};
use super::{PageError, PageSource, Span, Subject};

/// A page ends once the records that the index lists for its subject need this many disk reads,
/// which bounds its latency: one per run, and [`SEGMENT_READ_COUNT`] per segment.
const MAX_PAGE_READ_COUNT: u64 = 256;
/// The reads of a look-up in the index of a segment.
const SEGMENT_READ_COUNT: u64 = 2;
/// The most records in one read.
const MAX_READ_RECORDS: u64 = 16 * RUN_RECORD_COUNT;
/// The most runs that one step reads.
const MAX_STEP_RUN_COUNT: u64 = 256;
/// A step near the end of a page may still cover this many runs, so that the page needs few steps.
const MIN_STEP_RUN_COUNT: u64 = 32;
/// The look-ups per step start here and double, so that a busy account needs few.
const MIN_STEP_SPAN_COUNT: usize = 8;
const MAX_STEP_SPAN_COUNT: usize = 64;
/// The most missing indexes that one step builds, each with a segment in memory.
const MAX_STEP_BUILD_COUNT: usize = 4;

#[derive(Debug)]
pub(super) struct Pager {
    search: Search,
    /// What may still hold entries, in record order.
    candidates: VecDeque<Candidate>,
    step_span_count: usize,
    free_entry_count: u32,
    free_read_count: u64,
    last_match_index: Option<u64>,
    pub page: Page,
}

impl Pager {
    /// With a `max_entry_count` of 0, the page is only the sum of all of `record_indexes`.
    pub fn new(
        subject: Subject,
        mut record_indexes: Range<u64>,
        max_entry_count: u32,
        segment_record_count: u64,
    ) -> Self {
        if matches!(subject, Subject::AllBanks) {
            // Every record must be read, and nearly every one is an entry.
            let max_length = u64::from(max_entry_count.min(MAX_PAGE_ENTRIES)).max(RUN_RECORD_COUNT);
            record_indexes.end = record_indexes.end.min(record_indexes.start + max_length);
        }
        let page = Page {
            end_index: record_indexes.end.max(record_indexes.start),
            ..Page::build_empty(record_indexes.start)
        };
        let search = Search {
            subject,
            record_indexes,
            is_sum: max_entry_count == 0,
            segment_record_count,
        };
        Self {
            candidates: search.list_roots().collect(),
            search,
            step_span_count: MIN_STEP_SPAN_COUNT,
            free_entry_count: max_entry_count.min(MAX_PAGE_ENTRIES),
            free_read_count: MAX_PAGE_READ_COUNT,
            last_match_index: None,
            page,
        }
    }

    /// Returns whether the index above the segment of `record_index` is unusable, and might let this page
    /// skip that segment. A page within one segment reads no such index.
    pub fn needs_span_index(&self, source: &impl PageSource, record_index: u64) -> bool {
        let (search, segment_size) = (&self.search, self.search.segment_record_count);
        let Range { start, end } = search.record_indexes;
        let span = Span::from_segment(1, record_index / segment_size);
        end.div_ceil(segment_size) > start / segment_size + 1
            && !matches!(search.subject, Subject::AllBanks)
            && search.find_stored_activity(source, span).is_none()
    }

    pub fn is_complete(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Does one batch of index look-ups or of record reads, which the source may overlap.
    pub fn run_step<S: PageSource>(&mut self, source: &S) -> Result<(), PageError<S::Error>> {
        let (candidate_count, spans) = self.select_candidates();
        if spans.is_empty() {
            return self.read_records(source, candidate_count);
        }
        let mut expansions = self.expand_spans(source, &spans);
        let selected = Vec::from_iter(self.candidates.drain(..candidate_count));
        for candidate in selected.into_iter().rev() {
            let expansion = match candidate {
                Candidate::Span(_) => expansions.pop().flatten(),
                Candidate::Records(_) => None,
            };
            let Some(expansion) = expansion else {
                self.candidates.push_front(candidate);
                continue;
            };
            self.add_to_net_amount(expansion.net_amount);
            for candidate in expansion.candidates.into_iter().rev() {
                self.candidates.push_front(candidate);
            }
        }
        if spans.len() == self.step_span_count {
            self.step_span_count = MAX_STEP_SPAN_COUNT.min(2 * self.step_span_count);
        }
        Ok(())
    }

    /// Returns how many candidates the next step covers, and the spans among them.
    fn select_candidates(&self) -> (usize, Vec<Span>) {
        // Each run may lie in a segment of its own.
        let free_run_count = self.free_read_count.div_ceil(1 + SEGMENT_READ_COUNT);
        let max_run_count = match self.search.is_sum {
            true => MAX_STEP_RUN_COUNT,
            false => MAX_STEP_RUN_COUNT
                .min(self.free_entry_count.into())
                .min(free_run_count.max(MIN_STEP_RUN_COUNT)),
        };
        let (mut candidate_count, mut run_count, mut spans) = (0, 0, Vec::new());
        for candidate in &self.candidates {
            if run_count >= max_run_count || spans.len() == self.step_span_count {
                break;
            }
            candidate_count += 1;
            run_count += match candidate {
                Candidate::Span(span) => {
                    spans.push(*span);
                    1
                }
                Candidate::Records(indexes) => count_runs(indexes),
            };
        }
        (candidate_count, spans)
    }

    /// Returns `None` for the segments whose index a later step will build.
    fn expand_spans(&self, source: &impl PageSource, spans: &[Span]) -> Vec<Option<Expansion>> {
        let search = &self.search;
        let mut expansions = source.map_all(spans, |&span| search.expand_span(source, span));
        let unindexed = (0..spans.len()).filter(|&index| expansions[index].is_none());
        let unindexed = Vec::from_iter(unindexed.take(MAX_STEP_BUILD_COUNT));
        let retries = source.map_all(&unindexed, |&index| {
            source.build_activity_index(search.find_first_segment(spans[index]));
            let expansion = search.expand_span(source, spans[index]);
            expansion.unwrap_or_else(|| search.expand_without_index(spans[index]))
        });
        for (index, expansion) in unindexed.into_iter().zip(retries) {
            expansions[index] = Some(expansion);
        }
        expansions
    }

    /// Reads the first `candidate_count` candidates, which are records, up to the limit of a step.
    fn read_records<S: PageSource>(
        &mut self,
        source: &S,
        mut candidate_count: usize,
    ) -> Result<(), PageError<S::Error>> {
        let (mut reads, mut run_count) = (Vec::new(), 0);
        while candidate_count > 0
            && run_count < MAX_STEP_RUN_COUNT
            && let Some(Candidate::Records(indexes)) = self.candidates.front_mut()
        {
            let run_start = indexes.start - indexes.start % RUN_RECORD_COUNT;
            let read = indexes.start..indexes.end.min(run_start + MAX_READ_RECORDS);
            indexes.start = read.end;
            if indexes.is_empty() {
                self.candidates.pop_front();
                candidate_count -= 1;
            }
            run_count += count_runs(&read);
            reads.push(read);
        }
        let subject = self.search.subject;
        // A failed read counts only if the page reaches it.
        let results = source.map_all(&reads, |read| find_matches(source, subject, read.clone()));
        for (read_index, matches) in results.into_iter().enumerate() {
            if matches.is_err() {
                for read in reads.drain(read_index..).rev() {
                    self.candidates.push_front(Candidate::Records(read));
                }
            }
            for (record_index, change, encoded) in matches? {
                self.add_to_net_amount(change);
                if !self.search.is_sum && !self.add_match(record_index, encoded.as_deref()) {
                    self.page.end_index = record_index + 1;
                    self.candidates.clear();
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Returns whether the page can take another entry.
    fn add_match(&mut self, record_index: u64, encoded: Option<&[u8]>) -> bool {
        let previous_index = self.last_match_index.replace(record_index);
        let is_new =
            |size: u64| previous_index.is_none_or(|index| index / size != record_index / size);
        let read_count = u64::from(is_new(RUN_RECORD_COUNT))
            + u64::from(is_new(self.search.segment_record_count)) * SEGMENT_READ_COUNT;
        self.free_read_count = self.free_read_count.saturating_sub(read_count);
        if let Some(encoded) = encoded {
            self.free_entry_count -= 1;
            self.page.entries.push_record(record_index, encoded);
        }
        self.free_entry_count > 0 && self.free_read_count > 0 && !self.page.entries.is_full()
    }

    fn add_to_net_amount(&mut self, change: i64) {
        self.page.net_amount.0 = self.page.net_amount.0.wrapping_add(change);
    }
}

fn count_runs(indexes: &Range<u64>) -> u64 {
    (indexes.end - indexes.start).div_ceil(RUN_RECORD_COUNT)
}

/// The index of a record that the activity index lists for the subject, its part of the net amount,
/// and its encoding if it belongs in the page.
type Match = (u64, i64, Option<bytes::Bytes>);

fn find_matches<S: PageSource>(
    source: &S,
    subject: Subject,
    indexes: Range<u64>,
) -> Result<Vec<Match>, PageError<S::Error>> {
    let bytes = source
        .read_records(indexes.clone())
        .map_err(PageError::Read)?
        .ok_or(PageError::Missing(indexes.start))?;
    let (mut input, mut matches) = (&bytes[..], Vec::new());
    for record_index in indexes {
        let encoded = take_record(&mut input)?;
        let record = Record::decode_exact(encoded)?;
        if let Some(change) = subject.match_record(&record) {
            matches.push((record_index, change.0, Some(bytes.slice_ref(encoded))));
        } else if subject
            .get_bank_id()
            .is_some_and(|bank_id| record.is_visible_to(bank_id))
        {
            matches.push((record_index, 0, None));
        }
    }
    Ok(matches)
}
