//! Connects the archive's maintenance to the downloads and the actions of the recovery stage.

use std::time::Duration;

use heronfield_archive::{ArchiveConfig, ArchiveHost, ArchiveMaintenance, DownloadProgress};
use heronfield_pipeline::StateEvent;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_protocol::{ReplicaIndex, StateSummary};
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Segment, SegmentTarget};
use heronfield_storage::{AlignedBuffer, IoError};

use super::Downloads;
use crate::context::RecoveryContext;
use crate::{StateAction, StateCounter, TransferMessage, TransferRequest};

/// Returns `None` if the replica keeps no archive.
pub fn start_archive_maintenance(
    context: &RecoveryContext,
    summary: &StateSummary,
) -> Option<ArchiveMaintenance> {
    let config = &context.config;
    let archive_config = ArchiveConfig {
        peers: context.list_peers(),
        random_seed: config.hash_seed,
        refill_bytes_per_second: config.archive_refill_bytes_per_second,
        scrub_bytes_per_second: config.scrub_bytes_per_second,
        is_indexing_enabled: config.index_bytes_per_second > 0,
        request_timeout: config.request_timeout,
    };
    ArchiveMaintenance::new(archive_config, &context.store, &context.archive, summary)
}

pub struct StageHost<'a> {
    pub downloads: &'a mut Downloads,
    pub actions: &'a mut Vec<StateAction>,
}

impl ArchiveHost for StageHost<'_> {
    fn request_stored_segments(&mut self, receiver: ReplicaIndex, request_id: u64) {
        let request = TransferRequest::StoredSegments;
        let message = TransferMessage::Request {
            request_id,
            request,
        };
        self.actions.push(StateAction::Peer { receiver, message });
    }

    fn start_download(&mut self, target: SegmentTarget, local: Segment, records_per_second: u64) {
        self.downloads.records_per_second = Some(records_per_second);
        self.downloads.start_segment(target, local);
    }

    fn cancel_downloads(&mut self) {
        self.downloads.cancel_all();
    }

    fn verify_answers(&mut self, now: Duration) -> Result<(), IoError> {
        self.downloads.verify_answers(now, self.actions).map(drop)
    }

    fn send_requests(&mut self, now: Duration) {
        self.downloads.send_requests(now, self.actions);
    }

    fn get_download_progress(&self) -> DownloadProgress {
        DownloadProgress {
            byte_count: self.downloads.count_buffered_bytes(),
            is_active: self.downloads.is_active(),
            stall_timeout: self.downloads.get_stall_timeout(),
        }
    }

    fn finish_downloads(
        &mut self,
        directory: &Directory,
    ) -> Result<Vec<(SegmentTarget, Segment)>, IoError> {
        let mut segments = Vec::new();
        let downloads = self.downloads.take_segments().into_iter();
        directory.commit_files(downloads.map(|download| {
            let target = download.target;
            let (segment, file) = download.finish_download(directory, AlignedBuffer::default())?;
            segments.push((target, segment));
            Ok(file.expect("an archived segment is sealed"))
        }))?;
        Ok(segments)
    }

    fn set_alarm(&mut self, kind: &'static str, text: Option<String>) {
        self.actions
            .push(StateAction::Event(StateEvent::Alarm { kind, text }));
    }

    fn publish_status(&mut self, status: Option<ArchiveStatus>) {
        self.actions.push(StateAction::Archive(status));
    }

    fn count_refill(&mut self) {
        self.actions
            .push(StateAction::Count(StateCounter::ArchiveRefilled));
    }
}
