//! The pipeline that reads, verifies and replays a sliding window of segments.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use heronfield_protocol::Parameters;
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::history::{Segment, SegmentTarget};
use heronfield_storage::AlignedBuffer;

use super::{StateBuilder, Step, get_mean_record_size};
use crate::context::RecoveryContext;
use crate::recovery::Resources;
use crate::recovery::replay::ReplayError;
use crate::recovery::segment_download::fits_one_answer;
use crate::recovery::segment_task::{SegmentTask, Verdict, run_tasks};
use crate::{StateAction, StateCounter, StateError};

/// The most segments of the default size that one step reads, that it verifies, and that it replays. A disk
/// reads this many in about the time that one core verifies one.
const BATCH_SEGMENT_COUNT: usize = 6;
/// The segments of the default size after the replayed ones that may be in memory. With a batch
/// that is being replayed, they take about 400 MB.
const WINDOW_SEGMENT_COUNT: usize = 2 * BATCH_SEGMENT_COUNT;
/// The part of the window for segments after the base image, while earlier ones remain.
const INTERLEAVED_WINDOW_SEGMENT_COUNT: u64 = 2;
/// Small reads lengthen the load of this much history by about two seconds.
const MAX_SMALL_HISTORY_BYTES: u64 = 4_000_000_000;

impl StateBuilder {
    /// Replays the verified segments that are next, while it verifies or writes later ones and reads
    /// the ones after those. The disk and the cores are then busy at the same time.
    pub(super) fn process_segments(
        &mut self,
        resources: &mut Resources,
        actions: &mut Vec<StateAction>,
    ) -> Result<Step, StateError> {
        let context = Arc::clone(&resources.context);
        let replay = self.replay.as_mut().expect("the image is loaded");
        replay.defer_segments(context.geometry);
        let mut deferred_numbers = replay.deferred_numbers.clone();
        let mut next_numbers = context.geometry.get_segment_number(replay.next_index)..u64::MAX;
        let step_count = self.get_step_segment_count(&context);
        let deferred_batch = self.take_batch(&mut deferred_numbers, step_count);
        // Applying one segment takes as long as the disk work of a step.
        let batch_size = if deferred_numbers.is_empty() {
            step_count
        } else {
            step_count / BATCH_SEGMENT_COUNT
        };
        let mut batch = self.take_batch(&mut next_numbers, batch_size);
        let window = self.list_window(resources, deferred_numbers, next_numbers.start);
        let mut reads = self.plan_reads(resources, window);
        let tasks = self.plan_tasks(resources, actions);
        self.last_task_count = tasks.len();
        if self.drops_stored_records(resources, &tasks) {
            return Ok(Step::Forked);
        }
        if deferred_batch.is_empty() && batch.is_empty() && tasks.is_empty() && reads.is_empty() {
            return Ok(Step::Blocked);
        }
        let directory = context
            .store
            .directory
            .with_io_size(self.choose_read_size(&context));
        let write_size = match resources.downloads.records_per_second {
            Some(_) => IoSize::Small,
            None => IoSize::Medium,
        };
        let replay = self.replay.as_mut().expect("the image is loaded");
        let synced_count = resources.synced_segment_count;
        let (read_result, (replay_result, verdicts)) = context.run_both(
            || {
                reads
                    .iter_mut()
                    .try_for_each(|(target, bytes)| target.read_bytes(&directory, bytes))
            },
            || {
                context.run_both(
                    || replay.add_segments(&context, &self.target.summary, &deferred_batch, &batch),
                    || run_tasks(&context, tasks, write_size, synced_count),
                )
            },
        );
        read_result?;
        for (target, bytes) in reads {
            if bytes.is_empty() {
                self.spare_buffers.push(bytes);
                let local = Segment::scan_bytes(context.geometry, target, AlignedBuffer::default());
                resources.downloads.start_segment(target, local);
            } else {
                self.unverified.push((target, bytes));
            }
        }
        for verdict in verdicts? {
            match verdict {
                Verdict::Verified(number, segment) => _ = self.verified.insert(number, segment),
                Verdict::Incomplete(target, local) => {
                    resources.downloads.start_segment(target, local)
                }
            }
        }
        match replay_result {
            Ok(()) => {
                if let Some(segment) = batch.pop_if(|segment| !segment.index.is_sealed()) {
                    self.open_segment = Some(segment);
                }
            }
            Err(ReplayError::Apply(error)) if !replay.is_from_execution => return Err(error.into()),
            Err(_) => self.discard_executed_state(&context, actions),
        }
        self.spare_buffers.extend(
            batch
                .into_iter()
                .chain(deferred_batch)
                .map(|segment| segment.bytes),
        );
        Ok(Step::Advanced)
    }

    /// A step syncs once, whatever its size. So steps with small segments grow until they keep up with the downloads.
    fn get_step_segment_count(&self, context: &RecoveryContext) -> usize {
        let max_count = BATCH_SEGMENT_COUNT * context.geometry.get_batch_segment_count();
        max_count.min(BATCH_SEGMENT_COUNT + 2 * self.last_task_count)
    }

    /// Returns whether the target lacks records in the open segment of the stored state, as far as `tasks` show it.
    /// They have yet to overwrite that file.
    fn drops_stored_records(&self, resources: &Resources, tasks: &[SegmentTask]) -> bool {
        let (Some(stored), geometry) = (resources.stored_summary, resources.context.geometry)
        else {
            return false;
        };
        let open_target = SegmentTarget {
            number: geometry.get_segment_number(stored.record_count),
            record_count: geometry.get_record_offset(stored.record_count),
            root: stored.open_root,
        };
        let is_replacement = |task: &SegmentTask| {
            matches!(task, SegmentTask::Finish(download, _)
                if download.target.number == open_target.number && !download.starts_with(open_target))
        };
        self.target.summary.record_count < stored.record_count
            || open_target.record_count > 0 && tasks.iter().any(is_replacement)
    }

    /// Small reads protect the latency of commits, unless there are none or the load would take too long.
    fn choose_read_size(&self, context: &RecoveryContext) -> IoSize {
        let (_, record_count) = self.count_records(context);
        let history_bytes = record_count * get_mean_record_size(&self.target.summary);
        let has_commits = context.has_queued_certificates.load(Ordering::Relaxed);
        match has_commits && history_bytes <= MAX_SMALL_HISTORY_BYTES {
            true => IoSize::Small,
            false => IoSize::Large,
        }
    }

    /// Removes up to `max_count` verified segments from the start of `numbers`.
    fn take_batch(&mut self, numbers: &mut Range<u64>, max_count: usize) -> Vec<Segment> {
        let segments = numbers.clone().take(max_count);
        let batch = Vec::from_iter(segments.map_while(|number| self.verified.remove(&number)));
        numbers.start += batch.len() as u64;
        batch
    }

    /// Returns the segments to work on. The open one comes last, because a new target discards it.
    fn list_window(
        &self,
        resources: &Resources,
        deferred_numbers: Range<u64>,
        next_number: u64,
    ) -> Vec<SegmentTarget> {
        let (context, summary) = (&resources.context, &self.target.summary);
        let open_number = context.geometry.get_segment_number(summary.record_count);
        let interleaved_end = open_number.min(next_number + INTERLEAVED_WINDOW_SEGMENT_COUNT);
        let needs_open_segment = next_number <= open_number && self.open_segment.is_none();
        (next_number..interleaved_end)
            .chain(deferred_numbers)
            .chain(interleaved_end..open_number)
            .chain(needs_open_segment.then_some(open_number))
            .map_while(|number| context.store.find_segment_target(summary, number))
            .take(get_window_size(resources))
            .collect()
    }

    /// Returns the next segments of `window` to read, each with a buffer.
    fn plan_reads(
        &mut self,
        resources: &Resources,
        window: Vec<SegmentTarget>,
    ) -> Vec<(SegmentTarget, AlignedBuffer)> {
        let is_started = |number: u64| {
            self.verified.contains_key(&number)
                || resources.downloads.has_segment(number)
                || self
                    .unverified
                    .iter()
                    .any(|(target, _)| target.number == number)
        };
        window
            .into_iter()
            .filter(|target| !is_started(target.number))
            .take(self.get_step_segment_count(&resources.context))
            .map(|target| (target, self.spare_buffers.pop().unwrap_or_default()))
            .collect()
    }

    fn plan_tasks(
        &mut self,
        resources: &mut Resources,
        actions: &mut Vec<StateAction>,
    ) -> Vec<SegmentTask> {
        let mut tasks = Vec::new();
        for download in resources.downloads.take_segments() {
            actions.push(StateAction::Count(StateCounter::SegmentFetched));
            let verdicts = &resources.context.store.verdicts;
            verdicts.lock().report_loss(download.target.number);
            let buffer = self.spare_buffers.pop().unwrap_or_default();
            tasks.push(SegmentTask::Finish(Box::new(download), buffer));
        }
        let unverified = self.unverified.drain(..);
        tasks.extend(unverified.map(|(target, bytes)| SegmentTask::Verify(target, bytes)));
        tasks
    }
}

/// Returns the number of segments in the window. A small segment has one or two requests in flight.
/// So the window follows the peers' windows, up to the memory that it has with the default size.
pub(super) fn get_window_size(resources: &Resources) -> usize {
    let size_factor =
        Parameters::default().segment_record_count / resources.context.geometry.get_segment_size();
    let request_count = if fits_one_answer(resources.context.geometry) {
        1
    } else {
        2
    };
    (resources.downloads.get_capacity() / request_count)
        .min(WINDOW_SEGMENT_COUNT * size_factor as usize)
        .max(WINDOW_SEGMENT_COUNT)
}
