//! The newest status, which the ordering loop publishes and other threads read.

use std::sync::Arc;
use std::time::{Duration, Instant};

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

    pub fn publish_status(&self, status: ReplicaStatus) {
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
