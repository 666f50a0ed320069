//! One step: the index that follows the expiry of a segment. Everything here is part of the protocol.

use std::collections::VecDeque;
use std::sync::Arc;

use heronfield_protocol::record::{RecordHeader, split_records};
use heronfield_protocol::{BankId, FormatError, OperationId, Parameters, Timestamp};

use super::entry::{ENTRY_BYTES, Entry};
use super::filter::Filter;
use super::manifest::Run;
use super::partition::decode_entries;
use super::{IdIndex, IdKey, Partition, PartitionError, PartitionName};
use crate::directory::Directory;

/// The runs that are merged into one.
const FAN_IN: u64 = 4;
/// With [`Parameters::MAX_ID_SPAN_COUNT`], this keeps a manifest within one transfer message.
const MAX_SPAN_PARTITION_COUNT: u64 = 1024;
/// A merge reads this many pages at once.
const READ_PAGE_COUNT: usize = 32;

/// The sizes of the index, from the genesis parameters.
#[derive(Clone, Copy, Debug)]
pub struct IdGeometry {
    pub(super) segment_record_count: u64,
    /// The level of the run that has a whole span.
    pub(super) top_level: u8,
    retention_us: u64,
}

impl IdGeometry {
    /// `parameters` must be valid.
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            segment_record_count: parameters.segment_record_count,
            top_level: parameters.id_span_segment_count.ilog(FAN_IN) as u8,
            retention_us: parameters.id_retention_us,
        }
    }

    /// Returns whether the step of segment `step`, which ends at `now`, keeps the ids of `span`, which ends at
    /// `last_timestamp`. Whatever their age, it does so until an eighth of a span has followed them.
    pub fn keeps_span(
        self,
        span: u64,
        last_timestamp: Timestamp,
        step: u64,
        now: Timestamp,
    ) -> bool {
        let size = self.get_span_segment_count();
        let is_young = now.0.saturating_sub(last_timestamp.0) < self.retention_us;
        step < (span + 1) * size + size / 8
            || is_young && step / size - span < Parameters::MAX_ID_SPAN_COUNT
    }

    /// Returns the number of segments whose ids are dropped together.
    pub fn get_span_segment_count(self) -> u64 {
        FAN_IN.pow(self.top_level.into())
    }

    pub(super) fn get_span_record_count(self) -> u64 {
        self.get_span_segment_count() * self.segment_record_count
    }

    /// With at least four segments' entries per step, a merge ends before the next source of its level exists.
    fn get_partition_entry_count(self) -> usize {
        let min_count = self.get_span_record_count() / MAX_SPAN_PARTITION_COUNT;
        min_count.max(FAN_IN * self.segment_record_count) as usize
    }
}

/// What a step needs of a segment.
#[derive(Debug, Default)]
pub struct SegmentIds {
    /// The bank and the id of each write, repeat and link.
    pub ids: Vec<(BankId, OperationId)>,
    /// The offset of the record of each of `ids` in the segment.
    pub offsets: Vec<u32>,
    /// The timestamp of the last record.
    pub last_timestamp: Timestamp,
}

impl SegmentIds {
    /// Collects the ids of the verified `records` of a whole segment.
    pub fn from_records(records: &[u8]) -> Result<Self, FormatError> {
        let mut segment = Self::default();
        for (offset, record) in (0..).zip(split_records(records)) {
            let header = RecordHeader::decode_prefix(record?)?;
            segment.last_timestamp = header.timestamp;
            let write_key = header.write.map(|(bank_id, id, _)| (bank_id, id));
            if let Some(key) = write_key.or(header.get_link_key()) {
                segment.ids.push(key);
                segment.offsets.push(offset);
            }
        }
        Ok(segment)
    }

    /// Returns about how much its ids add to the files of an index.
    pub fn estimate_file_bytes(&self) -> u64 {
        (self.ids.len() * ENTRY_BYTES + Filter::get_byte_count(self.ids.len())) as u64
    }
}

struct Step<'a> {
    geometry: IdGeometry,
    directory: &'a Directory,
    /// The number of the segment that expires.
    number: u64,
    runs: Vec<Run<Arc<Partition>>>,
}

impl IdIndex {
    /// Returns the index after the expiry of `segment`, which is the manifest's `end_segment`.
    /// Its new partitions belong in `directory`, and are not yet written.
    pub fn add_segment(
        &self,
        directory: &Directory,
        segment: &SegmentIds,
    ) -> Result<Self, PartitionError> {
        let mut step = Step {
            geometry: self.geometry,
            directory,
            number: self.manifest.end_segment,
            runs: self.runs.clone(),
        };
        let first_segment = step.drop_spans(self.manifest.first_segment, segment.last_timestamp);
        step.add_run(segment);
        (1..=self.geometry.top_level).try_for_each(|level| step.continue_merge(level))?;
        Ok(Self::from_runs(
            self.geometry,
            first_segment,
            step.number + 1,
            step.runs,
        ))
    }
}

impl Step<'_> {
    /// Drops the oldest spans that need not be kept at `now`, and returns the new `first_segment`.
    fn drop_spans(&mut self, mut first_segment: u64, now: Timestamp) -> u64 {
        let (level, size) = (
            self.geometry.top_level,
            self.geometry.get_span_segment_count(),
        );
        let current_span = self.number / size;
        while first_segment / size < current_span {
            let span = first_segment / size;
            let run_count = self
                .runs
                .partition_point(|run| run.get_ancestor_number(level) == span);
            let last_timestamp = self.runs[run_count - 1].last_timestamp;
            if self
                .geometry
                .keeps_span(span, last_timestamp, self.number, now)
            {
                break;
            }
            self.runs.drain(..run_count);
            first_segment = (span + 1) * size;
        }
        first_segment
    }

    fn add_run(&mut self, segment: &SegmentIds) {
        let geometry = self.geometry;
        let start = self.number % geometry.get_span_segment_count() * geometry.segment_record_count;
        let keys = IdKey::hash_ids(&segment.ids)
            .into_iter()
            .zip(&segment.offsets);
        let mut entries =
            Vec::from_iter(keys.map(|(key, offset)| Entry::new(key, start as u32 + offset)));
        entries.sort_unstable();
        entries.dedup_by_key(|entry| entry.get_key());
        self.runs.push(Run {
            level: 0,
            number: self.number,
            last_timestamp: segment.last_timestamp,
            is_complete: true,
            partitions: Vec::from_iter(self.build_partition(0, &entries)),
        });
    }

    fn build_partition(&self, level: u8, entries: &[Entry]) -> Option<Arc<Partition>> {
        let name = PartitionName {
            step: self.number,
            level,
        };
        Partition::from_entries(self.directory, name, entries).map(Arc::new)
    }

    /// Writes the next partition of the oldest run of `level` whose sources are complete, if there is one.
    fn continue_merge(&mut self, level: u8) -> Result<(), PartitionError> {
        let is_last_source = |run: &Run<_>| {
            run.level == level - 1 && run.number % FAN_IN == FAN_IN - 1 && run.is_complete
        };
        let Some(last_index) = self.runs.iter().position(is_last_source) else {
            return Ok(());
        };
        let last = &self.runs[last_index];
        let mut merged = Run {
            level,
            number: last.get_ancestor_number(level),
            last_timestamp: last.last_timestamp,
            is_complete: false,
            partitions: Vec::new(),
        };
        let is_included =
            |run: &Run<_>| run.level <= level && run.get_ancestor_number(level) == merged.number;
        let first_index = self
            .runs
            .iter()
            .position(is_included)
            .expect("the last source is included");
        let mut sources = Vec::from_iter(self.runs.drain(first_index..=last_index));
        if sources[0].level == level {
            merged = sources.remove(0);
        }
        let get_last_key =
            |run: &Run<Arc<Partition>>| Some(run.partitions.last()?.reference.last_key);
        let max_count = self.geometry.get_partition_entry_count();
        let (entries, is_complete) = merge_entries(&sources, get_last_key(&merged), max_count)?;
        merged
            .partitions
            .extend(self.build_partition(level, &entries));
        merged.is_complete = is_complete;
        sources.retain(|_| !is_complete);
        for source in &mut sources {
            let last_key = get_last_key(&merged);
            source
                .partitions
                .retain(|partition| Some(partition.reference.last_key) > last_key);
        }
        self.runs.splice(
            first_index..first_index,
            [merged].into_iter().chain(sources),
        );
        Ok(())
    }
}

/// Returns the oldest entry of each of the `max_count` lowest keys of `sources` above `last_key`, and
/// whether there is no further key.
fn merge_entries(
    sources: &[Run<Arc<Partition>>],
    mut last_key: Option<IdKey>,
    max_count: usize,
) -> Result<(Vec<Entry>, bool), PartitionError> {
    let mut cursors = Vec::from_iter(sources.iter().map(|run| Cursor::new(run, last_key)));
    let mut heads = [Entry::MAX; FAN_IN as usize];
    for (head, cursor) in heads.iter_mut().zip(&mut cursors) {
        *head = cursor.take_entry()?;
    }
    let partitions = sources.iter().flat_map(|run| &run.partitions);
    let source_count = partitions
        .map(|partition| partition.reference.entry_count as usize)
        .sum();
    let mut entries = Vec::with_capacity(max_count.min(source_count));
    loop {
        // The order of random keys cannot be predicted, so the minimum is selected without a branch.
        let (left, right) = (
            usize::from(heads[1] < heads[0]),
            2 + usize::from(heads[3] < heads[2]),
        );
        let index = std::hint::select_unpredictable(heads[right] < heads[left], right, left);
        let entry = heads[index];
        if entry == Entry::MAX {
            return Ok((entries, true));
        }
        if Some(entry.get_key()) > last_key {
            if entries.len() == max_count {
                return Ok((entries, false));
            }
            entries.push(entry);
            last_key = Some(entry.get_key());
        }
        heads[index] = cursors[index].take_entry()?;
    }
}

/// Reads the entries of a run in order.
struct Cursor<'a> {
    partitions: &'a [Arc<Partition>],
    /// The next page to read in the first of `partitions`.
    page: usize,
    entries: VecDeque<Entry>,
}

impl<'a> Cursor<'a> {
    /// Starts at the page that has the first key above `last_key`, or at the one before.
    fn new(run: &'a Run<Arc<Partition>>, last_key: Option<IdKey>) -> Self {
        let start = run.partitions.first().zip(last_key);
        let start = start.filter(|(partition, key)| partition.reference.first_key <= *key);
        Self {
            partitions: &run.partitions,
            page: start.map_or(0, |(partition, key)| partition.find_page(key)),
            entries: VecDeque::new(),
        }
    }

    /// Returns [`Entry::MAX`] at the end.
    #[inline]
    fn take_entry(&mut self) -> Result<Entry, PartitionError> {
        if self.entries.is_empty() {
            self.read_pages()?;
        }
        Ok(self.entries.pop_front().unwrap_or(Entry::MAX))
    }

    #[cold]
    fn read_pages(&mut self) -> Result<(), PartitionError> {
        let Some((partition, later_partitions)) = self.partitions.split_first() else {
            return Ok(());
        };
        let page_count = partition.reference.get_entry_page_count();
        let end = page_count.min(self.page + READ_PAGE_COUNT);
        self.entries
            .extend(decode_entries(&partition.read_entries(self.page..end)?));
        self.page = end;
        if end == page_count {
            (self.partitions, self.page) = (later_partitions, 0);
        }
        Ok(())
    }
}
