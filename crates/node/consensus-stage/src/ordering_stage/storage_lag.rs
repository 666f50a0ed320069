//! Detects a state that matches checkpoints without storing them, while the WAL grows.

use std::time::Duration;

use heronfield_pipeline::StateEvent;

/// A checkpoint is normally stored within a second.
const MAX_STORAGE_LAG: Duration = Duration::from_secs(30);

/// See the module documentation.
#[derive(Debug, Default)]
pub(super) struct StorageLag {
    durable_number: u64,
    /// When a checkpoint after the durable one was first matched.
    first_match_at: Option<Duration>,
}

impl StorageLag {
    pub fn record_event(&mut self, event: &StateEvent, now: Duration) {
        match event {
            StateEvent::Loaded { checkpoint, .. } | StateEvent::Durable(checkpoint) => {
                (self.durable_number, self.first_match_at) = (checkpoint.number, None);
            }
            StateEvent::Matched(checkpoint) if checkpoint.number > self.durable_number => {
                self.first_match_at.get_or_insert(now);
            }
            _ => {}
        }
    }

    /// Returns the text of the alarm, if it is raised.
    pub fn describe_lag(&self, now: Duration) -> Option<String> {
        let lag = now.saturating_sub(self.first_match_at?);
        (lag >= MAX_STORAGE_LAG).then(|| {
            format!(
                "no checkpoint after number {} has been stored for {} s, so the WAL is not \
                 truncated; check the volumes of the state and the archive",
                self.durable_number,
                lag.as_secs()
            )
        })
    }
}
