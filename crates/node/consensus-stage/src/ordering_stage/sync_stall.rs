//! Detects a state that syncs no checkpoint while the other replicas certify later ones.
//!
//! Execution continues for many checkpoints without a sync, but the replica can sign none of them.

use std::time::Duration;

use heronfield_pipeline::StateEvent;

/// Every synced checkpoint restarts this time, so a backlog alone does not reach it.
const MAX_STALL_DURATION: Duration = Duration::from_secs(4);

/// See the module documentation.
#[derive(Debug, Default)]
pub(super) struct SyncStall {
    synced_number: u64,
    /// When a checkpoint after the synced one first became stable.
    started_at: Option<Duration>,
}

impl SyncStall {
    pub fn record_event(&mut self, event: &StateEvent) {
        if let StateEvent::Loaded { checkpoint, .. } | StateEvent::CheckpointReady(checkpoint) =
            event
        {
            (self.synced_number, self.started_at) = (checkpoint.number, None);
        }
    }

    pub fn record_stable_checkpoint(&mut self, number: u64, now: Duration) {
        if number > self.synced_number {
            self.started_at.get_or_insert(now);
        }
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.started_at
            .is_some_and(|started_at| now >= started_at + MAX_STALL_DURATION)
    }
}
