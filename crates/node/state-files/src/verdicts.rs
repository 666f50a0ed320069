//! What a running replica knows about its segments and their payment details.
//!
//! A segment and its details are one unit. The details of an expired segment are checked only after its records,
//! and lose their verdict with them, so no event that replaces a segment can leave a verdict on its details.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use heronfield_protocol::status::{ArchiveStatus, DetailsStatus};
use rangemap::RangeSet;

/// The one inventory that the archive's maintenance and the details stage share. Only the recovery stage publishes it.
#[derive(Debug, Default)]
pub struct SegmentVerdicts {
    /// The length of each archived segment that this process has verified or written, by its number.
    segment_lengths: BTreeMap<u64, u64>,
    /// The least length of each details file that this process has verified or written.
    details_lengths: BTreeMap<u64, u64>,
    /// The segments from the first with details to the last. No other segment has a verdict on details.
    details_numbers: Range<u64>,
    /// The segments whose details are not known to be complete.
    unverified: RangeSet<u64>,
    /// The part of `unverified` that lacks details, or presumably does.
    missing: RangeSet<u64>,
    /// The part of `missing` that no peer could complete.
    unobtainable: RangeSet<u64>,
    /// The segments whose details are being checked, except those that have lost their verdict since the check began.
    checked_numbers: BTreeSet<u64>,
    /// Whether the verdicts on details describe the loaded state.
    pub is_current: bool,
}

/// What a check of one segment's details has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DetailsVerdict {
    /// All are intact and durable.
    Complete {
        /// The offset after the last details.
        length: u64,
    },
    /// Some are missing, and cannot be fetched now.
    Incomplete,
    /// The records cannot be read now.
    Unknown,
}

impl SegmentVerdicts {
    /// Returns the length at which the archived segment `number` was verified.
    pub fn get_segment_length(&self, number: u64) -> Option<u64> {
        self.segment_lengths.get(&number).copied()
    }

    /// Returns the archived segments whose records are verified, in ascending order.
    pub fn list_verified_segments(&self) -> impl Iterator<Item = u64> {
        self.segment_lengths.keys().copied()
    }

    /// Notes that this process has moved segment `number` to the archive. Its details keep their verdict.
    pub fn add_expired_segment(&mut self, number: u64, length: u64) {
        self.segment_lengths.insert(number, length);
    }

    /// Notes that segment `number` is intact in the archive. If it had no verdict, its details need a check.
    pub fn add_checked_segment(&mut self, number: u64, length: u64) {
        if self.segment_lengths.insert(number, length).is_none() {
            self.request_check(number..number + 1);
        }
    }

    /// Withdraws the verdict of each archived segment that `is_forgotten`, with that of its details.
    pub fn forget_segments(&mut self, is_forgotten: impl Fn(u64) -> bool) {
        let entries = self
            .segment_lengths
            .extract_if(.., |&number, _| is_forgotten(number));
        for (number, _) in Vec::from_iter(entries) {
            self.request_check(number..number + 1);
            self.checked_numbers.remove(&number);
        }
    }

    /// Removes the verdicts on the details of `numbers`, which the replica has pruned or discarded.
    pub fn drop_details(&mut self, numbers: Range<u64>) {
        if !numbers.is_empty() {
            self.remove_details_lengths(numbers.clone());
            self.clear_findings(numbers);
        }
    }

    /// Returns the segments from the first with details to the last.
    pub fn get_details_numbers(&self) -> Range<u64> {
        self.details_numbers.clone()
    }

    /// Sets the segments from the first with details to the last, and removes the verdicts on any others.
    pub fn set_details_numbers(&mut self, numbers: Range<u64>) {
        self.drop_details(0..numbers.start);
        self.drop_details(numbers.end..u64::MAX);
        self.details_numbers = numbers;
    }

    /// Returns the least length of the details file of segment `number`, if it is known to need one.
    pub fn get_details_length(&self, number: u64) -> Option<u64> {
        self.details_lengths.get(&number).copied()
    }

    /// Returns the segments from `first_number` on that are known to need a details file.
    pub fn list_expected_details(&self, first_number: u64) -> Vec<u64> {
        let entries = self.details_lengths.range(first_number..);
        entries.map(|(&number, _)| number).collect()
    }

    /// Notes that this process has written the details of segment `number` up to `length`.
    pub fn set_details_length(&mut self, number: u64, length: u64) {
        self.details_lengths.insert(number, length);
    }

    /// Withdraws the verdicts on the details of `numbers`.
    pub fn request_check(&mut self, numbers: Range<u64>) {
        if numbers.is_empty() {
            return;
        }
        // A scrub may have passed the bytes in question.
        self.checked_numbers
            .retain(|number| !numbers.contains(number) || self.unverified.contains(number));
        self.remove_details_lengths(numbers.clone());
        self.unverified.insert(numbers);
    }

    /// Notes that details of segment `number` may be gone, even ones that the current check has passed.
    pub fn report_loss(&mut self, number: u64) {
        self.checked_numbers.remove(&number);
        self.details_lengths.remove(&number);
        self.report_gap(number);
    }

    /// Notes that segment `number` lacks details, which a check is about to fetch.
    pub fn report_gap(&mut self, number: u64) {
        self.unverified.insert(number..number + 1);
        self.missing.insert(number..number + 1);
    }

    /// Presumes that the unverified segments among `numbers` lack their details, unless they are in `file_numbers`.
    pub fn report_absent_files(&mut self, numbers: Range<u64>, file_numbers: &BTreeSet<u64>) {
        let candidates = intersect_ranges(&numbers, &self.details_numbers);
        if candidates.is_empty() {
            return;
        }
        let files = file_numbers.range(candidates.clone());
        let present = RangeSet::from_iter(files.map(|&number| number..number + 1));
        let absent = RangeSet::from_iter(present.gaps(&candidates));
        self.missing.extend(&absent & &self.unverified);
    }

    /// Returns the segments whose details are not known to be complete.
    pub fn list_unverified_details(&self) -> RangeSet<u64> {
        self.select_segments_with_details(&self.unverified)
    }

    /// Returns whether the details of segment `number` are not known to be complete.
    pub fn is_unverified(&self, number: u64) -> bool {
        self.unverified.contains(&number)
    }

    /// Returns the segments whose details no peer could complete.
    pub fn get_unobtainable_details(&self) -> &RangeSet<u64> {
        &self.unobtainable
    }

    /// Returns the newest segment outside `tried` that lacks details, or else the newest unverified one.
    pub fn find_due_segment(&self, tried: &RangeSet<u64>, first_stored: u64) -> Option<u64> {
        let mut ranges = self
            .missing
            .iter()
            .rev()
            .chain(self.unverified.iter().rev());
        ranges.find_map(|range| {
            let gaps = Vec::from_iter(tried.gaps(range));
            let mut untried = gaps.into_iter().rev();
            untried.find_map(|numbers| self.find_checkable_segment(numbers, first_stored))
        })
    }

    /// Returns the newest of `numbers` that may have details, and is verified in the archive or is at least
    /// `first_stored`, the oldest segment of the state.
    pub fn find_checkable_segment(&self, numbers: Range<u64>, first_stored: u64) -> Option<u64> {
        let numbers = intersect_ranges(&numbers, &self.details_numbers);
        match numbers.clone().next_back()? {
            number if number >= first_stored => Some(number),
            _ => Some(*self.segment_lengths.range(numbers).next_back()?.0),
        }
    }

    /// Notes that a check of the details of segment `number` begins.
    pub fn begin_check(&mut self, number: u64) {
        self.checked_numbers.insert(number);
    }

    /// Notes that all checks have ended without a verdict.
    pub fn cancel_checks(&mut self) {
        self.checked_numbers.clear();
    }

    /// Records the `verdict` of the check of segment `number`. Returns false, and records nothing, if it is outdated.
    pub fn finish_check(&mut self, number: u64, verdict: DetailsVerdict) -> bool {
        if !self.checked_numbers.remove(&number) {
            return false;
        }
        match verdict {
            DetailsVerdict::Complete { length } => {
                self.clear_findings(number..number + 1);
                // The open segment may have grown meanwhile.
                if length > self.get_details_length(number).unwrap_or(0) {
                    self.set_details_length(number, length);
                }
            }
            DetailsVerdict::Incomplete => {
                self.report_loss(number);
                self.unobtainable.insert(number..number + 1);
            }
            DetailsVerdict::Unknown => self.request_check(number..number + 1),
        }
        true
    }

    /// Returns the verdicts on details, as the replica's status has them.
    pub fn build_details_status(&self) -> Option<DetailsStatus> {
        let list_ranges = |numbers| list_newest_ranges(&self.select_segments_with_details(numbers));
        self.is_current.then(|| DetailsStatus {
            missing_segments: list_ranges(&self.missing),
            unverified_segments: list_ranges(&self.unverified),
        })
    }

    fn select_segments_with_details(&self, numbers: &RangeSet<u64>) -> RangeSet<u64> {
        let ranges = numbers
            .iter()
            .map(|range| intersect_ranges(range, &self.details_numbers));
        ranges.filter(|range| !range.is_empty()).collect()
    }

    fn clear_findings(&mut self, numbers: Range<u64>) {
        for set in [
            &mut self.unverified,
            &mut self.missing,
            &mut self.unobtainable,
        ] {
            set.remove(numbers.clone());
        }
    }

    fn remove_details_lengths(&mut self, numbers: Range<u64>) {
        self.details_lengths
            .extract_if(numbers, |_, _| true)
            .for_each(drop);
    }
}

fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}

fn list_newest_ranges(numbers: &RangeSet<u64>) -> Vec<Range<u64>> {
    let skipped_count = numbers.len().saturating_sub(ArchiveStatus::MAX_RANGE_COUNT);
    let mut ranges = Vec::from_iter(numbers.iter().skip(skipped_count).cloned());
    if let Some((oldest, first)) = ranges.first_mut().zip(numbers.first()) {
        oldest.start = first.start;
    }
    ranges
}
