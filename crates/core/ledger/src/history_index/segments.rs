//! Per-segment facts that let the executor expire a segment, and price a read, without reading it.

use std::collections::BTreeMap;
use std::ops::Range;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, Timestamp};

use super::charged_requests::ChargedRequests;
use crate::hash_seed::{HashSeed, SeededMap};

/// The records that one verified read of the history returns.
pub(crate) const PAGE_RECORD_COUNT: u64 = 64;

/// The index does not hold exactly the retained records.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the history index holds {actual_count} records of segment {segment_number}, \
     expected {expected_count}"
)]
pub struct CoverageError {
    segment_number: u64,
    actual_count: u64,
    expected_count: u64,
}

/// The highest `created_at` of one bank's writes in a segment.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(crate) struct Horizon {
    pub bank_id: BankId,
    pub created_at: Timestamp,
}

pub(crate) struct SegmentSummary {
    record_count: u64,
    pub byte_count: u64,
    pub details_bytes: u64,
    page_byte_counts: Box<[u32]>,
    pub last_timestamp: Timestamp,
    /// The horizons, until the segment is complete.
    open_horizons: SeededMap<BankId, Timestamp>,
    /// The horizons of a complete segment, by ascending bank.
    pub horizons: Box<[Horizon]>,
}

impl SegmentSummary {
    #[inline]
    fn raise_horizon(&mut self, bank_id: BankId, created_at: Timestamp) {
        let horizon = self.open_horizons.entry(bank_id).or_default();
        *horizon = created_at.max(*horizon);
    }

    /// Moves the horizons into their compact, ordered form.
    #[cold]
    fn seal_horizons(&mut self) {
        self.horizons = self
            .open_horizons
            .drain()
            .map(|(bank_id, created_at)| Horizon {
                bank_id,
                created_at,
            })
            .collect();
        self.horizons
            .sort_unstable_by_key(|horizon| horizon.bank_id);
        self.open_horizons.shrink_to_fit();
    }
}

/// Consecutive records of one page whose writes are of one bank. They are summarized together.
#[derive(Default)]
struct Run {
    record_indexes: Range<u64>,
    page_end_index: u64,
    byte_count: u64,
    details_bytes: u64,
    last_timestamp: Timestamp,
    bank_id: Option<BankId>,
    max_created_at: Timestamp,
}

/// The summaries of a set of records, by segment number. They are a function of those records only.
pub(crate) struct SegmentSummaries {
    seed: HashSeed,
    segment_record_count: u64,
    /// Below [`PAGE_RECORD_COUNT`] only if a segment is.
    page_record_count: u64,
    segments: BTreeMap<u64, SegmentSummary>,
    byte_count: u64,
    details_bytes: u64,
    /// The encoded writes and repeats of the operators, by record index. Each needs a quorum.
    operator_records: BTreeMap<u64, Box<[u8]>>,
    pub charged_requests: ChargedRequests,
    /// Not yet part of the other fields; see [`Self::finish_run`].
    run: Run,
}

impl SegmentSummaries {
    pub fn new(segment_record_count: u64, seed: HashSeed) -> Self {
        Self {
            seed,
            segment_record_count: segment_record_count.max(1),
            page_record_count: segment_record_count.clamp(1, PAGE_RECORD_COUNT),
            segments: BTreeMap::new(),
            operator_records: BTreeMap::new(),
            charged_requests: ChargedRequests::default(),
            run: Run::default(),
            byte_count: 0,
            details_bytes: 0,
        }
    }

    pub fn get_segment_record_count(&self) -> u64 {
        self.segment_record_count
    }

    /// Returns the total size of the records.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the total size of the records' payment details, those of an unfinished run included.
    pub fn get_details_bytes(&self) -> u64 {
        self.details_bytes + self.run.details_bytes
    }

    pub fn get_oldest_segment(&self) -> Option<&SegmentSummary> {
        self.segments.values().next()
    }

    /// Returns the size of the page that holds `record_index`, which must be summarized.
    pub fn get_page_byte_count(&self, record_index: u64) -> u64 {
        let segment = &self.segments[&(record_index / self.segment_record_count)];
        segment.page_byte_counts[self.get_page_index(record_index)].into()
    }

    /// Returns the start of the newest pages that together have at most `max_bytes`.
    pub fn find_suffix_start(&self, mut max_bytes: u64) -> u64 {
        for (number, segment) in self.segments.iter().rev() {
            if let Some(rest) = max_bytes.checked_sub(segment.byte_count) {
                max_bytes = rest;
                continue;
            }
            for (page_index, &byte_count) in segment.page_byte_counts.iter().enumerate().rev() {
                let Some(rest) = max_bytes.checked_sub(byte_count.into()) else {
                    let offset = (page_index as u64 + 1) * self.page_record_count;
                    return number * self.segment_record_count + offset;
                };
                max_bytes = rest;
            }
        }
        0
    }

    /// Returns the encoded writes and repeats of the operators, by record index.
    pub fn get_operator_records(&self) -> &BTreeMap<u64, Box<[u8]>> {
        &self.operator_records
    }

    fn get_page_index(&self, record_index: u64) -> usize {
        (record_index % self.segment_record_count / self.page_record_count) as usize
    }

    pub fn get_memory_bytes(&self) -> usize {
        let measure_segment = |segment: &SegmentSummary| {
            size_of_val(segment)
                + size_of_val(&*segment.horizons)
                + size_of_val(&*segment.page_byte_counts)
                + segment.open_horizons.allocation_size()
        };
        self.segments.values().map(measure_segment).sum()
    }

    /// The getters include the record only after [`Self::finish_run`].
    #[inline(always)]
    pub fn add_record(&mut self, record_index: u64, record: RecordHeader, encoded: &[u8]) {
        let bank_id = record.write.map(|(bank_id, ..)| bank_id);
        if record_index != self.run.record_indexes.end
            || record_index == self.run.page_end_index
            || bank_id != self.run.bank_id
        {
            self.start_run(record_index, bank_id);
        }
        if bank_id == Some(BankId::OPERATORS) {
            self.add_operator_record(record_index, encoded);
        }
        if let Some(digest_prefix) = record.charged_request {
            self.charged_requests
                .add_request(record_index, digest_prefix);
        }
        let run = &mut self.run;
        run.record_indexes.end += 1;
        run.byte_count += encoded.len() as u64;
        run.details_bytes += u64::from(record.details_length);
        run.last_timestamp = run.last_timestamp.max(record.timestamp);
        if let Some((_, _, created_at)) = record.write {
            run.max_created_at = run.max_created_at.max(created_at);
        }
    }

    #[cold]
    fn add_operator_record(&mut self, record_index: u64, encoded: &[u8]) {
        self.operator_records.insert(record_index, encoded.into());
    }

    fn start_run(&mut self, record_index: u64, bank_id: Option<BankId>) {
        self.finish_run();
        self.run.record_indexes = record_index..record_index;
        self.run.page_end_index = (record_index + 1).next_multiple_of(self.page_record_count);
        self.run.bank_id = bank_id;
    }

    pub fn finish_run(&mut self) {
        let run = std::mem::take(&mut self.run);
        let Range { start, end } = run.record_indexes;
        if start == end {
            return;
        }
        let segment_number = start / self.segment_record_count;
        let page_index = self.get_page_index(start);
        self.update_segment(
            segment_number,
            end - start,
            (run.byte_count, run.details_bytes),
            run.last_timestamp,
            |segment| {
                segment.page_byte_counts[page_index] += run.byte_count as u32;
                if let Some(bank_id) = run.bank_id {
                    segment.raise_horizon(bank_id, run.max_created_at);
                }
            },
        );
    }

    pub fn merge_summaries(&mut self, mut other: Self) {
        other.finish_run();
        self.operator_records.extend(other.operator_records);
        self.charged_requests.merge_requests(other.charged_requests);
        for (number, part) in other.segments {
            if part.record_count == self.segment_record_count
                && !self.segments.contains_key(&number)
            {
                self.byte_count += part.byte_count;
                self.details_bytes += part.details_bytes;
                self.segments.insert(number, part);
                continue;
            }
            self.update_segment(
                number,
                part.record_count,
                (part.byte_count, part.details_bytes),
                part.last_timestamp,
                |segment| {
                    for (sum, count) in segment
                        .page_byte_counts
                        .iter_mut()
                        .zip(part.page_byte_counts)
                    {
                        *sum += count;
                    }
                    for (bank_id, created_at) in part.open_horizons {
                        segment.raise_horizon(bank_id, created_at);
                    }
                },
            );
        }
    }

    #[inline]
    fn update_segment(
        &mut self,
        segment_number: u64,
        record_count: u64,
        (byte_count, details_bytes): (u64, u64),
        timestamp: Timestamp,
        add_details: impl FnOnce(&mut SegmentSummary),
    ) {
        self.byte_count += byte_count;
        self.details_bytes += details_bytes;
        let page_count = self.get_page_index(self.segment_record_count - 1) + 1;
        let segment = match self.segments.last_entry() {
            Some(entry) if *entry.key() == segment_number => entry.into_mut(),
            _ => self
                .segments
                .entry(segment_number)
                .or_insert_with(|| SegmentSummary {
                    record_count: 0,
                    byte_count: 0,
                    details_bytes: 0,
                    page_byte_counts: vec![0; page_count].into(),
                    last_timestamp: timestamp,
                    open_horizons: self.seed.build_map(),
                    horizons: Box::default(),
                }),
        };
        segment.record_count += record_count;
        segment.byte_count += byte_count;
        segment.details_bytes += details_bytes;
        segment.last_timestamp = timestamp.max(segment.last_timestamp);
        add_details(segment);
        if segment.record_count == self.segment_record_count {
            segment.seal_horizons();
        }
    }

    pub fn expire_segments(&mut self, first_retained_index: u64) {
        self.finish_run();
        self.operator_records = self.operator_records.split_off(&first_retained_index);
        self.charged_requests.expire_requests(first_retained_index);
        let expired_numbers = ..first_retained_index / self.segment_record_count;
        for (_, segment) in self.segments.extract_if(expired_numbers, |_, _| true) {
            self.byte_count -= segment.byte_count;
            self.details_bytes -= segment.details_bytes;
        }
    }

    /// Checks that every segment has as many records as it has in `record_indexes`.
    pub fn check_coverage(&self, record_indexes: Range<u64>) -> Result<(), CoverageError> {
        let size = self.segment_record_count;
        let expected_numbers = record_indexes.start / size..record_indexes.end.div_ceil(size);
        for segment_number in expected_numbers.chain(self.segments.keys().copied()) {
            let segment = self.segments.get(&segment_number);
            let actual_count = segment.map_or(0, |segment| segment.record_count);
            let expected_count = record_indexes
                .end
                .saturating_sub(segment_number * size)
                .min(size);
            if actual_count != expected_count {
                return Err(CoverageError {
                    segment_number,
                    actual_count,
                    expected_count,
                });
            }
        }
        Ok(())
    }
}
