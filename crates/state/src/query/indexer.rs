//! Writes the index files of the stored segments in the background, the newest first.

use std::collections::BTreeSet;
use std::time::Duration;

use super::index_file::write_index_file;
use crate::StateError;
use crate::context::Context;
use crate::directory::StateFile;
use crate::pacer::Pacer;

/// The records that one step reads.
const STEP_RECORD_COUNT: u64 = 4096;
/// The least that a step is charged.
const MIN_STEP_COST_BYTES: usize = 64 << 10;
/// How often the indexer looks for new segments while it has none.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// The segment that is being read.
#[derive(Debug)]
struct Work {
    number: u64,
    next_index: u64,
    records: Vec<u8>,
}

/// Reads one segment at a time, in paced steps, and then writes its index file.
#[derive(Debug, Default)]
pub struct Indexer {
    pacer: Pacer,
    idle_until: Duration,
    /// The segments that had no index file when the directory was last listed.
    backlog: Vec<u64>,
    /// The certified segments at that time.
    listed_count: u64,
    /// When the certified `history_bytes` were last sampled, and their value.
    growth_sample: (Duration, u64),
    work: Option<Work>,
}

impl Indexer {
    /// Returns when the next step is due.
    pub fn get_deadline(&self, context: &Context) -> Option<Duration> {
        let deadline = self.idle_until.max(self.pacer.get_next_start());
        (context.config.index_bytes_per_second > 0).then_some(deadline)
    }

    /// Does one step if that is due. A segment that cannot be read is left to be indexed on demand.
    pub fn advance(&mut self, context: &Context, now: Duration) -> Result<(), StateError> {
        if self.get_deadline(context).is_none_or(|time| now < time) {
            return Ok(());
        }
        if self.work.is_none() && !self.is_outpaced(context, now) {
            self.work = self.choose_segment(context)?;
        }
        let Some(mut work) = self.work.take() else {
            self.idle_until = now + IDLE_INTERVAL;
            return Ok(());
        };
        let segment_end = context.geometry.get_record_range(work.number, u64::MAX).end;
        let indexes = work.next_index..segment_end.min(work.next_index + STEP_RECORD_COUNT);
        work.next_index = indexes.end;
        let bytes = context.history.read_records(indexes).ok();
        let cost = MIN_STEP_COST_BYTES.max(bytes.as_ref().map_or(0, |bytes| bytes.len()));
        (self.pacer).charge(cost, context.config.index_bytes_per_second, now);
        let Some((bytes, index)) = bytes.zip(context.history.get_segment(work.number)) else {
            return Ok(());
        };
        work.records.extend_from_slice(&bytes);
        if work.next_index < segment_end {
            self.work = Some(work);
            return Ok(());
        }
        write_index_file(&context.directory, work.number, &index, &work.records)
    }

    /// Returns whether the history has grown at more than twice the indexing rate since the last
    /// call. Indexing then waits, because it could not keep up and execution needs the machine.
    fn is_outpaced(&mut self, context: &Context, now: Duration) -> bool {
        let history_bytes = context
            .get_certified()
            .map_or(0, |state| state.summary.history_bytes);
        let (time, bytes) = std::mem::replace(&mut self.growth_sample, (now, history_bytes));
        let elapsed = IDLE_INTERVAL.max(now - time).as_secs_f64();
        (history_bytes - bytes) as f64
            > 2.0 * elapsed * context.config.index_bytes_per_second as f64
    }

    fn choose_segment(&mut self, context: &Context) -> Result<Option<Work>, StateError> {
        let certified_count = context.get_certified_segment_count();
        if self.listed_count != certified_count {
            self.listed_count = certified_count;
            let files: BTreeSet<_> = context.directory.list_files()?.into_iter().collect();
            let first_number = context.history.find_segment(0).unwrap_or(certified_count);
            let is_unindexed = |&number: &u64| !files.contains(&StateFile::Index(number));
            self.backlog = (first_number..certified_count)
                .filter(is_unindexed)
                .collect();
        }
        Ok(self.backlog.pop().map(|number| Work {
            number,
            next_index: context.geometry.get_record_range(number, u64::MAX).start,
            records: Vec::new(),
        }))
    }
}
