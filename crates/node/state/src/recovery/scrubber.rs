//! Re-reads the sealed segments, their roots and the base images at a low rate, to find damage
//! before a read does.

use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::{ImageRef, StateSummary};
use heronfield_state_files::certified::read_segment_roots;
use heronfield_state_files::directory::StateFile;
use heronfield_state_files::history::ReadError;
use heronfield_state_files::image::{ImageLayout, open_image};
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::IoError;

use crate::context::RecoveryContext;

/// The records that one step verifies.
const STEP_RECORD_COUNT: u64 = 4096;
/// The least that a step is charged, so that a small state is not read continuously.
const MIN_STEP_COST_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
enum Cursor {
    Records { first_index: u64 },
    Chunk { min_record_count: u64, index: usize },
}

/// Cycles through the files that the replica has verified.
#[derive(Debug)]
pub struct Scrubber {
    cursor: Cursor,
    pacer: Pacer,
    /// The segments and images after this record count wait for the next cycle, because they may be
    /// written faster than they are read.
    max_record_count: u64,
    /// An image file whose manifest is damaged, until it is reported.
    unopened_image: Option<StateFile>,
    /// The summary in the checkpoint file.
    pub stored_summary: StateSummary,
}

impl Scrubber {
    /// Starts with the oldest segment, after one step's delay.
    pub fn new(context: &RecoveryContext, stored_summary: StateSummary, now: Duration) -> Self {
        let mut pacer = Pacer::default();
        pacer.charge_work(
            MIN_STEP_COST_BYTES,
            context.config.scrub_bytes_per_second,
            now,
        );
        Self {
            cursor: Cursor::Records { first_index: 0 },
            pacer,
            max_record_count: stored_summary.record_count,
            unopened_image: None,
            stored_summary,
        }
    }

    /// Publishes `image` if it has a file that the load has not read, so that it is scrubbed and
    /// served. Each read of a chunk verifies it.
    pub fn adopt_image(
        &mut self,
        context: &RecoveryContext,
        image: ImageRef,
    ) -> Result<(), IoError> {
        let (directory, file) = (
            &context.store.directory,
            StateFile::Image(image.record_count),
        );
        if context.get_image(image).is_none() && directory.list_files()?.contains(&file) {
            match open_image(directory, context.geometry, image)? {
                Some((layout, _)) => context.publish_image(layout),
                None => self.unopened_image = Some(file),
            }
        }
        Ok(())
    }

    /// Returns when the next step is due.
    pub fn get_deadline(&self, context: &RecoveryContext) -> Option<Duration> {
        (context.config.scrub_bytes_per_second > 0).then(|| self.pacer.get_next_start())
    }

    /// Verifies the next piece if that is due. Returns its file if it is damaged.
    pub fn scrub_next(&mut self, context: &RecoveryContext, now: Duration) -> Option<StateFile> {
        self.get_deadline(context).filter(|&time| time <= now)?;
        if let Some(file) = self.unopened_image.take() {
            return Some(file);
        }
        let result = match self.cursor {
            Cursor::Records { first_index } => self.scrub_records(context, first_index),
            Cursor::Chunk {
                min_record_count,
                index,
            } => self.scrub_chunk(context, min_record_count, index),
        };
        let cost = MIN_STEP_COST_BYTES.max(result.unwrap_or(0));
        self.pacer
            .charge_work(cost, context.config.scrub_bytes_per_second, now);
        result.err()
    }

    fn scrub_records(
        &mut self,
        context: &RecoveryContext,
        first_index: u64,
    ) -> Result<usize, StateFile> {
        let geometry = context.geometry;
        let number = context
            .store
            .history
            .find_segment(geometry.get_segment_number(first_index));
        let end_number = geometry.get_segment_number(self.max_record_count);
        let Some(number) = number.filter(|&n| n < end_number) else {
            self.max_record_count = self.stored_summary.record_count;
            self.cursor = Cursor::Chunk {
                min_record_count: 0,
                index: 0,
            };
            return Ok(0);
        };
        let segment = geometry.get_record_range(number, u64::MAX);
        let start = first_index.max(segment.start);
        let end = segment.end.min(start + STEP_RECORD_COUNT);
        self.cursor = Cursor::Records { first_index: end };
        match context.store.history.read_records(start..end) {
            Ok(bytes) => Ok(bytes.len()),
            Err(ReadError::Missing(_) | ReadError::Unavailable(_)) => Ok(0),
            Err(ReadError::Damaged(number)) => Err(StateFile::Segment(number)),
        }
    }

    fn scrub_roots(&self, context: &RecoveryContext) -> Result<usize, StateFile> {
        let summary = &self.stored_summary;
        let count = context.geometry.get_segment_number(summary.record_count);
        match read_segment_roots(&context.store.directory, count, summary.sealed_root) {
            Ok(Some(roots)) => Ok(size_of_val(&roots[..])),
            _ => Err(StateFile::SegmentRoots),
        }
    }

    fn scrub_chunk(
        &mut self,
        context: &RecoveryContext,
        min_record_count: u64,
        index: usize,
    ) -> Result<usize, StateFile> {
        let record_counts = min_record_count..=self.max_record_count;
        let is_next =
            |layout: &&Arc<ImageLayout>| record_counts.contains(&layout.image.record_count);
        let Some(layout) = context.images.read().values().find(is_next).cloned() else {
            self.cursor = Cursor::Records { first_index: 0 };
            self.max_record_count = self.stored_summary.record_count;
            return self.scrub_roots(context);
        };
        let record_count = layout.image.record_count;
        let is_at_end = index >= layout.get_chunk_count();
        self.cursor = Cursor::Chunk {
            min_record_count: record_count + u64::from(is_at_end),
            index: if is_at_end { 0 } else { index + 1 },
        };
        let byte_count = if is_at_end {
            let opened = open_image(&context.store.directory, context.geometry, layout.image);
            opened.map(|image| image.map(|_| 0))
        } else {
            layout
                .read_chunk(&context.store.directory, index)
                .map(|chunk| chunk.map(|bytes| bytes.len()))
        };
        match byte_count {
            Err(error) if error.is_transient() => Ok(0),
            result => result.ok().flatten().ok_or(StateFile::Image(record_count)),
        }
    }
}
