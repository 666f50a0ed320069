//! Bounds the open connections, so that callers leave the gateway the descriptors for its replicas.
//! Further callers wait in the listen backlog.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bounds the memory of the connections' buffers.
const MAX_CONNECTION_COUNT: u64 = 16_384;
/// For the key files, the pollers and the standard streams.
const RESERVED_FILE_COUNT: u64 = 96;
/// A connection, the parallel attempts of a new one, and a status query.
const FILE_COUNT_PER_REPLICA: u64 = 4;

pub(super) struct ConnectionLimit {
    pub max_count: usize,
    permits: Arc<Semaphore>,
    has_warned: AtomicBool,
}

impl ConnectionLimit {
    /// `file_limit` is the number of descriptors that the gateway may have open.
    pub fn new(file_limit: u64, replica_count: usize) -> Self {
        let reserved_count = RESERVED_FILE_COUNT + FILE_COUNT_PER_REPLICA * replica_count as u64;
        let max_count = file_limit
            .saturating_sub(reserved_count)
            .clamp(1, MAX_CONNECTION_COUNT) as usize;
        Self {
            max_count,
            permits: Arc::new(Semaphore::new(max_count)),
            has_warned: AtomicBool::new(false),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.max_count - self.permits.available_permits()
    }

    /// Waits until another connection may be open.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        let connection_count = self.count_connections();
        if connection_count <= self.max_count / 2 {
            self.has_warned.store(false, Ordering::Relaxed);
        } else if connection_count == self.max_count
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(
                connection_count,
                "further callers wait at the limit on connections; use smaller pools, or raise the limit on open files"
            );
        }
        self.permits
            .clone()
            .acquire_owned()
            .await
            .expect("the semaphore is never closed")
    }
}
