//! The work on one segment file that a load runs in parallel with others.

use std::sync::Arc;

use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Segment, SegmentTarget, complete_seal};
use heronfield_state_files::sync_batch::UnsyncedFile;
use heronfield_storage::{AlignedBuffer, IoError, MAX_CONCURRENT_SYNC_COUNT};

use super::segment_download::SegmentDownload;
use crate::context::RecoveryContext;

/// A unit of work on one segment.
pub enum SegmentTask {
    /// Verifies the content of the local file.
    Verify(SegmentTarget, AlignedBuffer),
    /// Joins a complete download in the buffer, and writes it.
    Finish(Box<SegmentDownload>, AlignedBuffer),
}

/// The result of a [`SegmentTask`].
pub enum Verdict {
    /// The segment with this number matches its target. If it is sealed, it is synced and published.
    Verified(u64, Segment),
    /// What the local file holds, which is not the target.
    Incomplete(SegmentTarget, Segment),
}

/// Runs `tasks` in parallel, and syncs their files together. The files below `synced_count` are known to be durable.
pub fn run_tasks(
    context: &RecoveryContext,
    tasks: Vec<SegmentTask>,
    write_size: IoSize,
    synced_count: u64,
) -> Result<Vec<Verdict>, IoError> {
    let directory = &context.store.directory.with_io_size(write_size);
    let (mut tasks, mut verdicts) = (tasks.into_iter(), Vec::new());
    while tasks.len() > 0 {
        let batch = Vec::from_iter(tasks.by_ref().take(MAX_CONCURRENT_SYNC_COUNT));
        let mut files = Vec::new();
        for result in context.map_all(batch, |task| {
            task.run_task(context, directory, synced_count)
        }) {
            let (verdict, file) = result?;
            verdicts.push(verdict);
            files.extend(file);
        }
        directory.commit_files(files.into_iter().map(Ok))?;
    }
    for verdict in &verdicts {
        if let Verdict::Verified(number, segment) = verdict
            && segment.index.is_sealed()
        {
            let index = Arc::new(segment.index.clone());
            context.store.history.publish_segment(*number, index);
        }
    }
    Ok(verdicts)
}

impl SegmentTask {
    fn run_task(
        self,
        context: &RecoveryContext,
        directory: &Directory,
        synced_count: u64,
    ) -> Result<(Verdict, Option<UnsyncedFile>), IoError> {
        match self {
            Self::Finish(download, buffer) => {
                let number = download.target.number;
                let (segment, file) = download.finish_download(directory, buffer)?;
                Ok((Verdict::Verified(number, segment), file))
            }
            Self::Verify(target, bytes) => {
                let segment = Segment::scan_bytes(context.geometry, target, bytes);
                if !segment.matches_target(target) {
                    return Ok((Verdict::Incomplete(target, segment), None));
                }
                let needs_sync = target.number >= synced_count && segment.index.is_sealed();
                let file = needs_sync.then(|| complete_seal(directory, target.number, &segment));
                let file = file.transpose()?;
                Ok((Verdict::Verified(target.number, segment), file))
            }
        }
    }
}
