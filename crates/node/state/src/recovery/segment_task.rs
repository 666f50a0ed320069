//! The work on one segment file that a load runs in parallel with others.

use std::sync::Arc;

use heronfield_state_files::bulk_io::IoSize;
use heronfield_state_files::history::{Segment, SegmentTarget, complete_seal};
use heronfield_storage::{AlignedBuffer, IoError};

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

impl SegmentTask {
    /// Runs the task. The files below `synced_count` are known to be durable.
    pub fn run_task(
        self,
        context: &RecoveryContext,
        write_size: IoSize,
        synced_count: u64,
    ) -> Result<Verdict, IoError> {
        let directory = &context.store.directory.with_io_size(write_size);
        let (number, segment) = match self {
            Self::Finish(download, buffer) => (
                download.target.number,
                download.finish_download(directory, buffer)?,
            ),
            Self::Verify(target, bytes) => {
                let segment = Segment::scan_bytes(context.geometry, target, bytes);
                if !segment.matches_target(target) {
                    return Ok(Verdict::Incomplete(target, segment));
                }
                if target.number >= synced_count && segment.index.is_sealed() {
                    complete_seal(directory, target.number, &segment)?;
                }
                (target.number, segment)
            }
        };
        if segment.index.is_sealed() {
            context
                .store
                .history
                .publish_segment(number, Arc::new(segment.index.clone()));
        }
        Ok(Verdict::Verified(number, segment))
    }
}
