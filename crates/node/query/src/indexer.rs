//! Keeps the activity indexes of the certified history complete, off the query thread.
//!
//! A collector follows the newest records from memory, so a query scans only the last few, and a
//! segment is indexed without being read again. Whatever it missed, and the larger spans, form a
//! backlog that is worked off at a limited rate. So does every file that has not been checked since the
//! state was loaded, because it may describe another history.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use heronfield_ledger::{ActivityCollector, ApplyError, Span};
use heronfield_protocol::StateSummary;
use heronfield_state_files::StateError;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::pacer::Pacer;

use crate::QueryContext;

/// The most records that the collector takes in one step, during which queries wait for it.
const STEP_RECORD_COUNT: u64 = 8192;
/// The least that an index of the backlog is charged.
const MIN_COST_BYTES: usize = 64 << 10;
/// Bytes served to a recovering peer count against the indexing rate, so that the two do not add up
/// on the disk. A peer that never stops fetching slows the backlog by at most this factor.
const MAX_SERVING_SLOWDOWN: usize = 8;
/// How often the collector looks for newly certified records.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The growth of the history is measured over this time.
const GROWTH_INTERVAL: Duration = Duration::from_secs(1);
/// The files are listed this often, to find deleted indexes.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// A large archive is listed less often.
const LISTING_INTERVAL_PER_FILE: Duration = Duration::from_millis(1);

/// Builds the indexes while the state is loaded.
pub struct Indexer {
    context: Arc<QueryContext>,
    bytes_per_second: u64,
    served_bytes: Arc<AtomicUsize>,
    /// `None` while the state is not loaded, or indexing is disabled.
    progress: Option<IndexProgress>,
}

#[derive(Default)]
struct IndexProgress {
    bytes_per_second: u64,
    served_bytes: Arc<AtomicUsize>,
    next_poll: Duration,
    pacer: Pacer,
    /// The levels and numbers of spans that may lack an index: children first, then the newest.
    backlog: BTreeSet<(u32, Reverse<u64>)>,
    /// The spans whose index has been built or found to be of this history.
    checked_spans: BTreeSet<Span>,
    next_listing: Duration,
    /// When the certified `history_bytes` were last sampled, and their value.
    growth_sample: Option<(Duration, u64)>,
    /// Whether the history grows faster than the indexing rate. Execution then needs the machine.
    is_paused: bool,
}

impl Indexer {
    /// Reads at most `bytes_per_second`, of which it deducts the `served_bytes` that it takes from that
    /// counter. A rate of zero disables it.
    pub fn new(
        context: Arc<QueryContext>,
        bytes_per_second: u64,
        served_bytes: Arc<AtomicUsize>,
    ) -> Self {
        Self {
            context,
            bytes_per_second,
            served_bytes,
            progress: None,
        }
    }

    /// Discards all progress, and starts again if `is_loaded`.
    pub fn set_loaded(&mut self, is_loaded: bool) {
        self.progress = (is_loaded && self.bytes_per_second > 0).then(|| IndexProgress {
            bytes_per_second: self.bytes_per_second,
            served_bytes: Arc::clone(&self.served_bytes),
            ..IndexProgress::default()
        });
        *self.context.activity_collector.write() = None;
    }

    /// Does one bounded step.
    pub fn advance_indexing(&mut self, now: Duration) -> Result<(), StateError> {
        let progress = self.progress.as_mut();
        progress.map_or(Ok(()), |progress| {
            progress.advance_indexing(&self.context, now)
        })
    }

    /// Returns when [`Self::advance_indexing`] must next run.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.progress.as_ref().map(|progress| progress.next_poll)
    }
}

impl IndexProgress {
    fn advance_indexing(
        &mut self,
        context: &QueryContext,
        now: Duration,
    ) -> Result<(), StateError> {
        self.next_poll = now + POLL_INTERVAL;
        let Some(summary) = context.store.get_certified().map(|state| state.summary) else {
            return Ok(());
        };
        self.sample_growth(summary.history_bytes, now);
        if self.is_paused {
            // A collector that stays behind would hide the index that a query builds.
            *context.activity_collector.write() = None;
            self.next_listing = now;
            return Ok(());
        }
        let sealed_count = context
            .store
            .geometry
            .get_segment_number(summary.record_count);
        if context.store.index_files.take_missing_index_flag() || now >= self.next_listing {
            self.list_backlog(context, sealed_count, now)?;
        }
        if self.collect_records(context, summary.record_count)? {
            self.next_poll = now;
        } else if self.pacer.is_due(now) {
            self.index_next_span(context, &summary, now);
        }
        Ok(context.store.index_files.check_writes()?)
    }

    fn sample_growth(&mut self, history_bytes: u64, now: Duration) {
        let (time, bytes) = *self.growth_sample.get_or_insert((now, history_bytes));
        if now >= time + GROWTH_INTERVAL {
            let rate = history_bytes.saturating_sub(bytes) as f64 / (now - time).as_secs_f64();
            self.is_paused = rate > self.bytes_per_second as f64;
            self.growth_sample = Some((now, history_bytes));
        }
    }

    fn list_backlog(
        &mut self,
        context: &QueryContext,
        sealed_count: u64,
        now: Duration,
    ) -> Result<(), StateError> {
        let files = BTreeSet::from_iter(context.store.index_files.list_files()?);
        self.checked_spans
            .retain(|&span| files.contains(&StateFile::Index(span)));
        for file in &files {
            let span = match *file {
                StateFile::Segment(number) => Some(Span::from_segment(0, number)),
                StateFile::Index(span) => span.get_parent(),
                _ => None,
            };
            let span = span.filter(|span| !self.checked_spans.contains(span));
            self.add_to_backlog(span, sealed_count);
        }
        let interval = LISTING_INTERVAL_PER_FILE * files.len() as u32;
        self.next_listing = now + interval.max(MIN_LISTING_INTERVAL);
        Ok(())
    }

    /// Adds `span` if all of its segments are among the first `sealed_count`.
    fn add_to_backlog(&mut self, span: Option<Span>, sealed_count: u64) {
        let span = span.filter(|span| span.get_segment_numbers().end <= sealed_count);
        self.backlog
            .extend(span.map(|span| (span.level, Reverse(span.number))));
    }

    /// Gives the collector its next certified records. Returns whether more are waiting.
    fn collect_records(
        &mut self,
        context: &QueryContext,
        record_count: u64,
    ) -> Result<bool, StateError> {
        let geometry = context.store.geometry;
        let open_number = geometry.get_segment_number(record_count);
        let start_collector = |number| ActivityCollector::new(number, geometry.get_segment_size());
        let (number, start) = {
            let mut collector = context.activity_collector.write();
            let collector = collector.get_or_insert_with(|| start_collector(open_number));
            (collector.get_segment_number(), collector.get_end_index())
        };
        let available_end = geometry.get_record_range(number, record_count).end;
        let end = available_end.min(start + STEP_RECORD_COUNT);
        if start >= end {
            return Ok(false);
        }
        let is_collected = number + 1 >= open_number && append_records(context, start..end)?;
        if is_collected && end < geometry.get_record_range(number, u64::MAX).end {
            return Ok(end < available_end);
        }
        let pages = context
            .store
            .history
            .get_covering_segment(number, geometry.get_segment_size());
        if is_collected && let Ok(pages) = pages {
            let collector = context.activity_collector.read();
            let collector = collector.as_ref().expect("it was set above");
            let activity = collector.encode_index(pages.compute_root());
            context
                .store
                .index_files
                .write_segment_index(number, &pages, &activity);
        }
        // The backlog passes over a segment that has its index, and goes on to the parent.
        for number in number..open_number {
            self.add_to_backlog(Some(Span::from_segment(0, number)), open_number);
        }
        *context.activity_collector.write() = Some(start_collector(open_number));
        Ok(number < open_number)
    }

    /// A span that cannot be indexed is left until its last missing child is, or the next listing.
    fn index_next_span(&mut self, context: &QueryContext, summary: &StateSummary, now: Duration) {
        let Some((level, Reverse(number))) = self.backlog.pop_first() else {
            return;
        };
        let (files, span) = (&context.store.index_files, Span { level, number });
        let cost_bytes = if files.has_index(span) {
            Some(0)
        } else if level == 0 {
            let target = context.store.find_segment_target(summary, number);
            let pages = target.and_then(|target| files.build_segment_index(target));
            pages.map(|pages| pages.get_byte_count())
        } else {
            files.build_span_index(span)
        };
        self.checked_spans.extend(cost_bytes.map(|_| span));
        let sealed_count = context
            .store
            .geometry
            .get_segment_number(summary.record_count);
        self.add_to_backlog(cost_bytes.and(span.get_parent()), sealed_count);
        let cost_bytes = MIN_COST_BYTES.max(cost_bytes.unwrap_or(0));
        let served_bytes = self.served_bytes.swap(0, Ordering::Relaxed);
        let cost_bytes = (cost_bytes + served_bytes).min(cost_bytes * MAX_SERVING_SLOWDOWN);
        self.pacer
            .charge_work(cost_bytes, self.bytes_per_second, now);
        if !self.backlog.is_empty() {
            self.next_poll = self.next_poll.min(self.pacer.get_next_start());
        }
    }
}

/// Appends the records at `indexes` to the collector. Returns whether they could be read.
fn append_records(
    context: &QueryContext,
    indexes: std::ops::Range<u64>,
) -> Result<bool, ApplyError> {
    let Ok(records) = context.store.history.read_executed_records(indexes) else {
        return Ok(false);
    };
    if let Some(collector) = &mut *context.activity_collector.write() {
        collector.append_records(&mut &records[..])?;
    }
    Ok(true)
}
