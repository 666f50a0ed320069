//! Tells the banks that syncs are slow, which their latency cannot distinguish from a backlog.

use std::time::Duration;

use heronfield_protocol::BankMessage;
use heronfield_protocol::bank_message::SYNC_TIME_INTERVAL;

/// With faster syncs, a commit fits into the SDK's usual window, and a late retry costs too little to matter.
const MIN_ANNOUNCED_SYNC_TIME: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct SlowSyncs {
    next_announcement_at: Duration,
}

impl SlowSyncs {
    /// Returns the message for all banks, if one is due at `now`.
    pub fn take_announcement(&mut self, sync_time: Duration, now: Duration) -> Option<BankMessage> {
        (sync_time >= MIN_ANNOUNCED_SYNC_TIME && now >= self.next_announcement_at).then(|| {
            self.next_announcement_at = now + SYNC_TIME_INTERVAL;
            let sync_time_ms = sync_time.as_millis().try_into().unwrap_or(u16::MAX);
            BankMessage::SlowSyncs { sync_time_ms }
        })
    }
}
