//! Re-reads the archive at a low rate, and compares each segment with its certified root.

use std::collections::BTreeSet;
use std::time::Duration;

use heronfield_protocol::Digest;
use heronfield_storage::{IoError, OpenMode};
use rangemap::RangeSet;

use crate::PageHasher;
use crate::bulk_io::IoSize;
use crate::context::Context;
use crate::directory::{Directory, StateFile};
use crate::pacer::Pacer;

/// What one step reads at most, and is charged.
const STEP_BYTES: usize = IoSize::Small as usize;

/// Cycles through the archived segments.
pub struct ArchiveScrubber {
    number: u64,
    /// The bytes of segment `number` that were read, and their hashes.
    progress: Option<(usize, PageHasher)>,
    pacer: Pacer,
    /// The segments that were not found. One that the next listing has is a dangling link, and
    /// any other was pruned or deleted.
    pub absent_segments: BTreeSet<u64>,
}

impl ArchiveScrubber {
    /// Starts at a random segment, because a cycle may take longer than a process runs.
    pub fn new(context: &Context, expired_count: u64) -> Self {
        let random = Digest::hash_bytes("heronfield/scrub_start", &context.config.hash_seed);
        Self {
            number: u64::from_le_bytes(random.0.as_chunks().0[0]) % expired_count.max(1),
            progress: None,
            pacer: Pacer::default(),
            absent_segments: BTreeSet::new(),
        }
    }

    /// Returns when the next step is due.
    pub fn get_deadline(&self, context: &Context) -> Option<Duration> {
        (context.config.scrub_bytes_per_second > 0).then(|| self.pacer.get_next_start())
    }

    /// Continues with the next segment if the current one has `number`.
    pub fn skip_segment(&mut self, number: u64) {
        if self.number == number {
            (self.number, self.progress) = (number + 1, None);
        }
    }

    /// Reads the next piece of the `archived` segments if that is due, and records any verdict.
    pub fn scrub_next(
        &mut self,
        context: &Context,
        archive: &Directory,
        archived: &RangeSet<u64>,
        now: Duration,
    ) {
        let is_due = self.get_deadline(context).is_some_and(|time| time <= now);
        let Some(first_range) = archived.first().filter(|_| is_due) else {
            return;
        };
        (self.pacer).charge_work(STEP_BYTES, context.config.scrub_bytes_per_second, now);
        if !archived.contains(&self.number) {
            let next_range = archived.overlapping(self.number..u64::MAX).next();
            (self.number, self.progress) = (next_range.unwrap_or(first_range).start, None);
        }
        let damaged_segments = &context.index_files.damaged_segments;
        match self.verify_next_piece(context, archive) {
            Ok(None) => return,
            Ok(Some(true)) => _ = damaged_segments.lock().remove(&self.number),
            Ok(Some(false)) => _ = damaged_segments.lock().insert(self.number),
            Err(error) => self.record_error(context, self.number, &error),
        }
        self.skip_segment(self.number);
    }

    /// Records that segment `number` is damaged or absent, if `error` shows that.
    pub fn record_error(&mut self, context: &Context, number: u64, error: &IoError) {
        if error.is_damage() {
            context.index_files.damaged_segments.lock().insert(number);
        } else if error.is_not_found() {
            self.absent_segments.insert(number);
        } else {
            tracing::warn!(%error, "cannot scrub an archived segment");
        }
    }

    /// Returns whether the segment is intact, once that is known.
    fn verify_next_piece(
        &mut self,
        context: &Context,
        archive: &Directory,
    ) -> Result<Option<bool>, IoError> {
        let (start, mut hasher) =
            (self.progress.take()).unwrap_or_else(|| (0, PageHasher::new(&context.parameters)));
        let path = archive.get_path(StateFile::Segment(self.number));
        let file = archive.file_system.open_file(&path, OpenMode::Read)?;
        let length = file.get_length()? as usize;
        let end = length.clamp(start, start + STEP_BYTES);
        if !hasher.append_chunk(&archive.read_open_range(&*file, start..end)?) {
            return Ok(Some(false));
        }
        if end < length {
            self.progress = Some((end, hasher));
            return Ok(None);
        }
        let expected_root = context
            .find_sealed_target(self.number)
            .map(|target| target.root);
        Ok(Some(hasher.compute_root() == expected_root))
    }
}
