//! Keeps a replica's expired history complete and verified, and reads it.
//!
//! The recovery stage drives [`ArchiveMaintenance`], which publishes its findings in [`ArchiveState`].

mod access_check;
mod compat;
mod inventory;
mod maintenance;
mod reader;
mod refill;
mod scrubber;
mod state;

use std::time::Duration;

use heronfield_protocol::ReplicaIndex;
use heronfield_protocol::status::ArchiveStatus;
use heronfield_state_files::directory::Directory;
use heronfield_state_files::history::{Segment, SegmentTarget};
use heronfield_storage::IoError;

pub use self::inventory::ArchiveInventory;
pub use self::maintenance::ArchiveMaintenance;
pub use self::reader::ArchiveReader;
pub use self::state::ArchiveState;

/// The file in the state directory in which exports record their stores.
pub const EXPORT_STORES_NAME: &str = "export-stores";

/// The settings of [`ArchiveMaintenance`].
#[derive(Clone, Debug)]
pub struct ArchiveConfig {
    /// The other replicas.
    pub peers: Vec<ReplicaIndex>,
    /// Selects the segment at which scrubbing starts.
    pub random_seed: [u8; 32],
    /// The limit on fetching segments, and again on verifying those that this process has not written.
    pub refill_bytes_per_second: u64,
    /// The limit on re-reading verified segments. Zero disables that.
    pub scrub_bytes_per_second: u64,
    /// Whether a fetched segment is indexed at once.
    pub is_indexing_enabled: bool,
    /// How long a peer has to answer a request.
    pub request_timeout: Duration,
}

/// The downloads and the outputs of the stage that drives [`ArchiveMaintenance`].
pub trait ArchiveHost {
    /// Asks `peer` which segments it stores. The answer is for [`ArchiveMaintenance::handle_response`].
    fn request_stored_segments(&mut self, peer: ReplicaIndex, request_id: u64);

    /// Starts to fetch the pages of `target` that `local` lacks.
    fn start_download(&mut self, target: SegmentTarget, local: Segment, records_per_second: u64);

    /// Abandons all downloads.
    fn cancel_downloads(&mut self);

    /// Verifies the pages that have arrived.
    fn verify_answers(&mut self, now: Duration) -> Result<(), IoError>;

    /// Sends the downloads' next requests.
    fn send_requests(&mut self, now: Duration);

    /// Returns the state of the downloads.
    fn get_download_progress(&self) -> DownloadProgress;

    /// Ends the downloads that are complete, and returns their segments after it has synced them in `directory`.
    fn finish_downloads(
        &mut self,
        directory: &Directory,
    ) -> Result<Vec<(SegmentTarget, Segment)>, IoError>;

    /// Raises the alarm `kind` with `text`, or clears it.
    fn set_alarm(&mut self, kind: &'static str, text: Option<String>);

    /// Publishes `status`. `None` withdraws it.
    fn publish_status(&mut self, status: Option<ArchiveStatus>);

    /// Counts one fetched segment.
    fn count_refill(&mut self);
}

/// The state of the unfinished downloads.
#[derive(Clone, Copy, Debug)]
pub struct DownloadProgress {
    /// The verified bytes so far.
    pub byte_count: usize,
    /// False while the download waits for its rate limit.
    pub is_active: bool,
    /// An active download that makes no progress for this long has stalled.
    pub stall_timeout: Duration,
}
