//! What is on its way to the WAL, and how long a sync takes.

use std::time::Duration;

use crate::FullBlock;
use crate::config::WAL_BYTES_PER_BLOCK;

/// With syncs that take this long, the next append starts only when the previous one is durable.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(100);

/// The blocks for the next append, and the appends that await their sync.
#[derive(Debug, Default)]
pub(crate) struct WalQueue {
    max_unsynced_bytes: usize,
    unlogged_blocks: Vec<FullBlock>,
    /// Includes `unlogged_blocks`.
    unsynced_bytes: usize,
    /// The part of `unsynced_bytes` that the WAL stage has.
    appended_bytes: usize,
    synced_bytes: u64,
    /// When the current sync began.
    unsynced_since: Option<Duration>,
    sync_time: Duration,
    last_sync_time: Duration,
}

impl WalQueue {
    pub(crate) fn new(max_unsynced_bytes: usize) -> Self {
        Self {
            max_unsynced_bytes,
            ..Self::default()
        }
    }

    pub(crate) fn push_block(&mut self, full: FullBlock) {
        self.unsynced_bytes += full.get_memory_bytes();
        self.unlogged_blocks.push(full);
    }

    pub(crate) fn has_unlogged_blocks(&self) -> bool {
        !self.unlogged_blocks.is_empty()
    }

    /// Returns whether votes, proposals and execution must wait for a sync.
    pub(crate) fn is_congested(&self) -> bool {
        self.unsynced_bytes > self.max_unsynced_bytes
    }

    /// Returns an offset within the next append.
    pub(crate) fn get_end_offset(&self) -> u64 {
        self.synced_bytes + self.unsynced_bytes as u64
    }

    pub(crate) fn is_durable(&self, offset: u64) -> bool {
        offset < self.synced_bytes
    }

    /// Returns whether the next append should wait for the sync in progress. It then holds the commit vote
    /// that follows from that sync's prepare vote, which would otherwise wait for one more sync.
    pub(crate) fn should_defer_append(&self) -> bool {
        self.appended_bytes > 0 && self.is_slow()
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.last_sync_time >= SLOW_SYNC_TIME
    }

    /// Returns the blocks of the next append, and the size to pass to [`Self::record_sync`].
    pub(crate) fn start_append(&mut self, now: Duration) -> (Vec<FullBlock>, usize) {
        let byte_count = self.count_unlogged_bytes() + WAL_BYTES_PER_BLOCK;
        self.unsynced_bytes += WAL_BYTES_PER_BLOCK;
        self.appended_bytes += byte_count;
        self.unsynced_since.get_or_insert(now);
        (std::mem::take(&mut self.unlogged_blocks), byte_count)
    }

    /// Notes that appends of `byte_count` bytes are durable.
    pub(crate) fn record_sync(&mut self, byte_count: usize, now: Duration) {
        self.unsynced_bytes -= byte_count;
        self.appended_bytes -= byte_count;
        self.synced_bytes += byte_count as u64;
        let sync_time = self.get_sync_age(now);
        self.last_sync_time = sync_time;
        self.sync_time = sync_time.max((self.sync_time + sync_time) / 2);
        self.unsynced_since = (self.unsynced_bytes > 0).then_some(now);
    }

    /// Shortens the sync time if no sync is running. A leader that proposes nothing must not
    /// preserve one long sync in the timeouts.
    pub(crate) fn decay_sync_time(&mut self) {
        if self.unsynced_since.is_none() {
            self.sync_time -= self.sync_time / 16;
        }
    }

    /// Returns the smoothed duration of a sync, or the age of the current one if that is more.
    pub(crate) fn get_sync_time(&self, now: Duration) -> Duration {
        self.sync_time.max(self.get_sync_age(now))
    }

    /// Like [`Self::get_sync_time`], without the effect of earlier syncs.
    pub(crate) fn get_last_sync_time(&self, now: Duration) -> Duration {
        self.last_sync_time
            .min(self.sync_time)
            .max(self.get_sync_age(now))
    }

    /// Panics unless `unsynced_bytes` covers the blocks of the next append.
    pub(crate) fn check_invariants(&self) {
        let unlogged_bytes = self.count_unlogged_bytes();
        assert!(
            unlogged_bytes <= self.unsynced_bytes,
            "unsynced_bytes={} omits some of unlogged_bytes={unlogged_bytes}",
            self.unsynced_bytes
        );
    }

    fn get_sync_age(&self, now: Duration) -> Duration {
        now - self.unsynced_since.unwrap_or(now)
    }

    fn count_unlogged_bytes(&self) -> usize {
        let blocks = self.unlogged_blocks.iter();
        blocks.map(FullBlock::get_memory_bytes).sum()
    }
}
