//! Reads the archive at a limited rate, and compares each segment with its certified root.

use std::time::Duration;

use heronfield_protocol::Digest;
use heronfield_state_files::StateStore;
use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::directory::{Directory, StateFile};
use heronfield_state_files::history::PageHasher;
use heronfield_state_files::pacer::Pacer;
use heronfield_storage::{IoError, OpenMode};
use rangemap::RangeSet;

/// What one step reads at most.
const STEP_BYTES: usize = IoSize::Small as usize;
/// The least charge for a step of the verification after a start, which small segments must not prolong.
pub const MIN_VERIFIER_STEP_BYTES: usize = 16 << 10;
/// The least charge for a step of the scrubber, which never ends and so limits its disk operations too.
pub const MIN_SCRUBBER_STEP_BYTES: usize = STEP_BYTES;

/// The length of a segment's file if it is intact, or `None` if its records are damaged.
pub type ScrubResult = Result<Option<u64>, IoError>;

/// Cycles through a set of archived segments.
pub struct ArchiveScrubber {
    number: u64,
    /// The bytes of segment `number` that were read, and their hashes.
    progress: Option<(usize, PageHasher)>,
    pacer: Pacer,
    /// Zero disables the scrubber.
    bytes_per_second: u64,
    /// A step is charged the bytes that it reads, and at least these.
    min_step_bytes: usize,
}

impl ArchiveScrubber {
    /// Starts at a random segment, because a cycle may take longer than a process runs.
    pub fn new(
        random_seed: &[u8; 32],
        expired_count: u64,
        bytes_per_second: u64,
        min_step_bytes: usize,
    ) -> Self {
        let random = Digest::hash_bytes("heronfield/scrub_start", random_seed);
        Self {
            number: u64::from_le_bytes(random.0.as_chunks().0[0]) % expired_count.max(1),
            progress: None,
            pacer: Pacer::default(),
            bytes_per_second,
            min_step_bytes,
        }
    }

    /// Returns when the next step on `segments` is due.
    pub fn get_deadline(&self, segments: &RangeSet<u64>) -> Option<Duration> {
        (self.bytes_per_second > 0 && !segments.is_empty()).then(|| self.pacer.get_next_start())
    }

    /// Continues with the next segment if the current one has `number`.
    pub fn skip_segment(&mut self, number: u64) {
        if self.number == number {
            (self.number, self.progress) = (number + 1, None);
        }
    }

    /// Reads the next piece of `segments` if that is due. Returns the number of a segment with its
    /// result, once that is known.
    pub fn scrub_next(
        &mut self,
        store: &StateStore,
        archive: &Directory,
        segments: &RangeSet<u64>,
        now: Duration,
    ) -> Option<(u64, ScrubResult)> {
        self.get_deadline(segments).filter(|&time| time <= now)?;
        self.pacer
            .charge_work(self.min_step_bytes, self.bytes_per_second, now);
        if !segments.contains(&self.number) {
            let next_range = segments.overlapping(self.number..u64::MAX).next();
            (self.number, self.progress) = (next_range.or(segments.first())?.start, None);
        }
        let (number, result) = (self.number, self.verify_next_piece(store, archive, now));
        if self.progress.is_some() {
            return None;
        }
        self.skip_segment(number);
        Some((number, result))
    }

    /// The result is final unless the call leaves `progress` set.
    fn verify_next_piece(
        &mut self,
        store: &StateStore,
        archive: &Directory,
        now: Duration,
    ) -> ScrubResult {
        let (start, mut hasher) = self
            .progress
            .take()
            .unwrap_or_else(|| (0, PageHasher::from_geometry(store.geometry)));
        let path = archive.get_path(StateFile::Segment(self.number));
        let file = archive.file_system.open_file(&path, OpenMode::Read)?;
        let length = file.get_length()? as usize;
        let end = length.clamp(start, start + STEP_BYTES);
        let uncharged_bytes = (end - start).saturating_sub(self.min_step_bytes);
        self.pacer
            .charge_work(uncharged_bytes, self.bytes_per_second, now);
        if !hasher.append_chunk(&archive.read_open_range(&*file, start..end)?) {
            return Ok(None);
        }
        if end < length {
            self.progress = Some((end, hasher));
            return Ok(None);
        }
        let expected_root = store
            .find_sealed_target(self.number)
            .map(|target| target.root);
        let is_intact = hasher
            .compute_root()
            .is_some_and(|root| Some(root) == expected_root);
        Ok(is_intact.then_some(length as u64))
    }
}
