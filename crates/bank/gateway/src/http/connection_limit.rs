//! Bounds the open connections, so that callers leave the gateway the descriptors for its replicas.
//! Further callers wait in the listen backlog.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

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
    /// When a connection last ended at the limit.
    reached_at: Mutex<Option<Instant>>,
}

/// One connection's share of the limit.
pub(super) struct ConnectionPermit {
    limit: Arc<ConnectionLimit>,
    _permit: OwnedSemaphorePermit,
}

impl ConnectionPermit {
    /// Returns whether the limit is reached, or was within `duration`. The first evicted connection ends
    /// that state until the next caller is accepted, and the others must not depend on that race.
    pub fn was_limit_reached(&self, duration: Duration) -> bool {
        let reached_at = *self.limit.reached_at.lock().expect("no holder panics");
        self.limit.permits.available_permits() == 0
            || reached_at.is_some_and(|time| time.elapsed() <= duration)
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        if self.limit.permits.available_permits() == 0 {
            *self.limit.reached_at.lock().expect("no holder panics") = Some(Instant::now());
        }
    }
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
            reached_at: Mutex::default(),
        }
    }

    pub fn count_connections(&self) -> usize {
        self.max_count - self.permits.available_permits()
    }

    /// Waits until another connection may be open.
    pub async fn acquire_permit(self: &Arc<Self>) -> ConnectionPermit {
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
        let permit = self
            .permits
            .clone()
            .acquire_owned()
            .await
            .expect("the semaphore is never closed");
        ConnectionPermit {
            limit: self.clone(),
            _permit: permit,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt as _;

    use super::*;

    #[tokio::test]
    async fn remember_the_limit_after_the_first_evictions() {
        let (limit, duration) = (
            Arc::new(ConnectionLimit::new(RESERVED_FILE_COUNT + 3, 0)),
            Duration::MAX,
        );
        let remaining = limit.acquire_permit().await;
        assert!(!remaining.was_limit_reached(duration));
        let evicted = [limit.acquire_permit().await, limit.acquire_permit().await];
        let mut waiting = Box::pin(limit.acquire_permit());
        assert!((&mut waiting).now_or_never().is_none());
        drop(evicted);
        assert!(remaining.was_limit_reached(duration));
        let _admitted = waiting.await;
        assert!(remaining.was_limit_reached(duration));
    }
}
