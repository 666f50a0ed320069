//! The sync times that slow replicas have announced.

use std::time::Duration;

use heronfield_protocol::ReplicaIndex;
use heronfield_protocol::bank_message::SYNC_TIME_INTERVAL;

/// An announcement holds for this many of the replicas' intervals.
const LIFETIME_INTERVAL_COUNT: u32 = 4;

/// Each replica's last sync time, and when that expires.
#[derive(Default)]
pub(super) struct SyncTimes(Vec<(ReplicaIndex, Duration, Duration)>);

impl SyncTimes {
    pub(super) fn record_announcement(
        &mut self,
        replica: ReplicaIndex,
        sync_time: Duration,
        now: Duration,
    ) {
        self.0.retain(|entry| entry.0 != replica);
        let index = self.0.partition_point(|entry| entry.1 > sync_time);
        let expires_at = now + LIFETIME_INTERVAL_COUNT * SYNC_TIME_INTERVAL;
        self.0.insert(index, (replica, sync_time, expires_at));
    }

    /// Returns the (f+1)-th longest, which is the longest that every quorum waits for, and is honest.
    pub(super) fn get_quorum_sync_time(&self, fault_limit: usize, now: Duration) -> Duration {
        let mut entries = self.0.iter().filter(|entry| now < entry.2);
        entries
            .nth(fault_limit)
            .map_or(Duration::ZERO, |entry| entry.1)
    }
}
