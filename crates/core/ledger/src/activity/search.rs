//! Narrows a span down to the children or runs that mention a subject.

use std::ops::Range;

use super::index::{Activity, IndexCursor, RUN_RECORD_COUNT};
use super::span::FAN_OUT;
use super::{PageSource, Span, Subject};

/// A segment without an index is scanned, not indexed, for at most this fraction of its records.
const SCAN_FRACTION_DIVISOR: u64 = 16;

/// A part of the history that may mention the subject.
#[derive(Clone, Debug)]
pub(super) enum Candidate {
    Span(Span),
    /// Record indexes in one segment.
    Records(Range<u64>),
}

/// What replaces a span: its candidates in order, and the net amount of the parts without one.
#[derive(Default)]
pub(super) struct Expansion {
    pub candidates: Vec<Candidate>,
    pub net_amount: i64,
}

impl Expansion {
    fn push_records(&mut self, indexes: Range<u64>) {
        match self.candidates.last_mut() {
            _ if indexes.is_empty() => {}
            Some(Candidate::Records(last)) if last.end == indexes.start => last.end = indexes.end,
            _ => self.candidates.push(Candidate::Records(indexes)),
        }
    }
}

/// What a page looks for.
#[derive(Debug)]
pub(super) struct Search {
    pub subject: Subject,
    pub record_indexes: Range<u64>,
    /// Whether only the net amount is needed, which the indexes hold for whole spans and runs.
    pub is_sum: bool,
    pub segment_record_count: u64,
}

impl Search {
    /// Returns the spans of the highest level that overlap the range.
    pub fn list_roots(&self) -> impl Iterator<Item = Candidate> + use<> {
        let Range { start, end } = self.record_indexes;
        let find_root =
            |index| Span::from_segment(Span::MAX_LEVEL, index / self.segment_record_count);
        let numbers = (start < end).then(|| find_root(start).number..=find_root(end - 1).number);
        let level = Span::MAX_LEVEL;
        numbers
            .into_iter()
            .flatten()
            .map(move |number| Candidate::Span(Span { level, number }))
    }

    /// Looks the subject up in `span`. Returns `None` for a segment whose missing index is worth
    /// building.
    pub fn expand_span(&self, source: &impl PageSource, mut span: Span) -> Option<Expansion> {
        while span.level > 0
            && let [child] = self.list_children(span, u16::MAX)[..]
        {
            span = child;
        }
        if matches!(self.subject, Subject::AllBanks) {
            return Some(match span.level {
                0 => self.expand_without_index(span),
                _ => self.expand_children(span, None),
            });
        }
        let find_activity = || self.find_stored_activity(source, span);
        if span.level > 0 {
            return Some(self.expand_children(span, find_activity()));
        }
        let indexes = self.get_indexes(span);
        // The collector is asked first, because it is dropped only after its index is stored.
        let found = source
            .find_collected_activity(span.number, self.subject)
            .or_else(|| Some((find_activity()?, indexes.end)));
        let Some((activity, indexed_end)) = found else {
            let overlap = self.clip_indexes(indexes);
            let is_small =
                overlap.end - overlap.start <= self.segment_record_count / SCAN_FRACTION_DIVISOR;
            return is_small.then(|| self.expand_without_index(span));
        };
        Some(self.expand_runs(indexes, &activity, indexed_end))
    }

    /// Returns `None` if `span` has no index that answers for the subject.
    pub fn find_stored_activity(&self, source: &impl PageSource, span: Span) -> Option<Activity> {
        let cursor = IndexCursor::open_span(source, span)?;
        if cursor.has_senders || self.subject.get_bank_id().is_none() {
            return cursor.find_activity(self.subject.into());
        }
        // A larger span would only be merged again from its outdated children.
        if span.level == 0 {
            source.discard_activity_index(span);
        }
        None
    }

    /// Returns all records of `span` in the range. They must lie in one segment.
    pub fn expand_without_index(&self, span: Span) -> Expansion {
        let mut expansion = Expansion::default();
        expansion.push_records(self.clip_indexes(self.get_indexes(span)));
        expansion
    }

    /// Returns the segment of the first record of `span` in the range.
    pub fn find_first_segment(&self, span: Span) -> u64 {
        self.clip_indexes(self.get_indexes(span)).start / self.segment_record_count
    }

    fn expand_children(&self, span: Span, activity: Option<Activity>) -> Expansion {
        match activity {
            Some(activity) if self.can_use_sum(self.get_indexes(span)) => Expansion {
                candidates: Vec::new(),
                net_amount: activity.net_amount,
            },
            _ => {
                let mask = activity.map_or(u16::MAX, |activity| activity.child_mask);
                let children = self.list_children(span, mask).into_iter();
                Expansion {
                    candidates: children.map(Candidate::Span).collect(),
                    net_amount: 0,
                }
            }
        }
    }

    /// `activity` covers the records of `segment` before `indexed_end`.
    fn expand_runs(&self, segment: Range<u64>, activity: &Activity, indexed_end: u64) -> Expansion {
        let mut expansion = Expansion::default();
        for &(run_number, amount) in &activity.runs {
            let start = segment.start + u64::from(run_number) * RUN_RECORD_COUNT;
            let run = start..indexed_end.min(start + RUN_RECORD_COUNT);
            if self.can_use_sum(run.clone()) {
                expansion.net_amount = expansion.net_amount.wrapping_add(amount);
            } else {
                expansion.push_records(self.clip_indexes(run));
            }
        }
        expansion.push_records(self.clip_indexes(indexed_end..segment.end));
        expansion
    }

    /// Returns the children in `child_mask` that overlap the range.
    fn list_children(&self, span: Span, child_mask: u16) -> Vec<Span> {
        (0..FAN_OUT)
            .filter(|child_index| child_mask >> child_index & 1 == 1)
            .map(|child_index| span.get_child(child_index))
            .filter(|&child| !self.clip_indexes(self.get_indexes(child)).is_empty())
            .collect()
    }

    fn can_use_sum(&self, indexes: Range<u64>) -> bool {
        self.is_sum && self.clip_indexes(indexes.clone()) == indexes
    }

    fn get_indexes(&self, span: Span) -> Range<u64> {
        let Range { start, end } = span.get_segment_numbers();
        start * self.segment_record_count..end.saturating_mul(self.segment_record_count)
    }

    fn clip_indexes(&self, indexes: Range<u64>) -> Range<u64> {
        indexes.start.max(self.record_indexes.start)..indexes.end.min(self.record_indexes.end)
    }
}
