//! The newest status, which the ordering loop publishes and other threads read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::status::{ArchiveStatus, Phase};
use heronfield_protocol::{ReplicaIndex, ReplicaStatus};
use parking_lot::Mutex;

pub(crate) struct SharedStatus {
    published: Mutex<(Arc<ReplicaStatus>, Instant)>,
    archive: Mutex<Option<ArchiveStatus>>,
}

impl SharedStatus {
    /// Starts as not ready, in the first phase of recovery.
    pub fn new(index: ReplicaIndex) -> Self {
        let status = ReplicaStatus {
            index,
            ..ReplicaStatus::default()
        };
        Self {
            published: Mutex::new((Arc::new(status), Instant::now())),
            archive: Mutex::default(),
        }
    }

    /// Publishes `status`, as not ready if the replica is impaired or cut off from a quorum. Ordering
    /// itself stays ready, so that it votes as soon as it can.
    pub fn publish_status(&self, mut status: ReplicaStatus) {
        let connected_count = status.peers.iter().filter(|peer| peer.is_connected).count();
        // There are 3f peers.
        if status.progress.phase == Phase::Ready && 3 * connected_count < 2 * status.peers.len() {
            status.progress.phase = Phase::NoQuorum;
        }
        status.is_ready &= matches!(status.progress.phase, Phase::Ready | Phase::Stopping);
        status.archive = self.archive.lock().clone();
        *self.published.lock() = (Arc::new(status), Instant::now());
    }

    /// Sets the `archive` of later publications.
    pub fn set_archive(&self, archive: ArchiveStatus) {
        *self.archive.lock() = Some(archive);
    }

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.published.lock().0.clone()
    }

    /// Returns the time since the last publication.
    pub fn get_age(&self) -> Duration {
        self.published.lock().1.elapsed()
    }
}
