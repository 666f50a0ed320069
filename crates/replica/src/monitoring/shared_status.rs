//! The newest status, which the ordering loop publishes and other threads read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::status::Phase;
use heronfield_protocol::{ReplicaIndex, ReplicaStatus};
use parking_lot::Mutex;

pub(crate) struct SharedStatus(Mutex<(Arc<ReplicaStatus>, Instant)>);

impl SharedStatus {
    /// Starts as not ready, in the first phase of recovery.
    pub fn new(index: ReplicaIndex) -> Self {
        let status = ReplicaStatus {
            index,
            ..ReplicaStatus::default()
        };
        Self(Mutex::new((Arc::new(status), Instant::now())))
    }

    /// Publishes `status`, as not ready if the replica is cut off from a quorum. Ordering itself
    /// stays ready, so that it votes as soon as the peers are back.
    pub fn publish_status(&self, mut status: ReplicaStatus) {
        let connected_count = status.peers.iter().filter(|peer| peer.is_connected).count();
        // There are 3f peers.
        if status.progress.phase == Phase::Ready && 3 * connected_count < 2 * status.peers.len() {
            status.is_ready = false;
            status.progress.phase = Phase::NoQuorum;
        }
        *self.0.lock() = (Arc::new(status), Instant::now());
    }

    pub fn get_status(&self) -> Arc<ReplicaStatus> {
        self.0.lock().0.clone()
    }

    /// Returns the time since the last publication.
    pub fn get_age(&self) -> Duration {
        self.0.lock().1.elapsed()
    }
}
