//! Reports a state transfer that gets no closer to its end.

use std::time::Duration;

use heronfield_pipeline::StateEvent;

use super::Resources;
use crate::StateAction;

const ALARM_KIND: &str = "catch_up_stalled";
/// The alarm is raised after this many stall timeouts of a download without progress.
const TIMEOUT_FACTOR: u32 = 3;
/// After this many retargets without a new minimum, the transfer is chasing the peers' retention.
const MAX_RETARGET_COUNT: u64 = 3;

/// Progress is a new minimum of the remaining bytes. Until [`MAX_RETARGET_COUNT`], a valid answer
/// or a replayed segment is progress too.
#[derive(Debug, Default)]
pub struct StallAlarm {
    last_progress_at: Option<Duration>,
    min_remaining_bytes: Option<u64>,
    /// The count of valid answers and that of remaining bytes, at the last update.
    last_counts: (u64, Option<u64>),
    /// The retargets since the last minimum.
    retarget_count: u64,
    is_raised: bool,
}

impl StallAlarm {
    /// Notes that the transfer has found a piece unavailable, and tries another target or image.
    pub fn record_retarget(&mut self) {
        self.retarget_count += 1;
    }

    /// Raises or clears the alarm. `remaining_bytes` is `None` until the replay has started and the size of the id index is known.
    pub fn update_alarm(
        &mut self,
        resources: &Resources,
        remaining_bytes: Option<u64>,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) {
        let downloads = &resources.downloads;
        let has_minimum = remaining_bytes.is_some_and(|count| {
            self.min_remaining_bytes
                .is_none_or(|minimum| count < minimum)
        });
        if has_minimum {
            (self.min_remaining_bytes, self.retarget_count) = (remaining_bytes, 0);
        }
        let counts = (downloads.valid_answer_count, remaining_bytes);
        let has_changed = std::mem::replace(&mut self.last_counts, counts) != counts;
        if has_changed && self.retarget_count < MAX_RETARGET_COUNT {
            self.last_progress_at = Some(now);
            self.clear_alarm(actions);
        }
        let stall_time = now - *self.last_progress_at.get_or_insert(now);
        if !self.is_raised && stall_time >= downloads.get_stall_timeout() * TIMEOUT_FACTOR {
            self.is_raised = true;
            let text = format!(
                "the state transfer has made no progress for {} s (retarget_count={}); \
                 the peers are unreachable, lack the state, or expire it faster than it is fetched",
                stall_time.as_secs(),
                self.retarget_count,
            );
            tracing::warn!("{text}");
            actions.push(build_alarm(Some(text)));
        }
    }

    /// Clears the alarm if it is raised.
    pub fn clear_alarm(&mut self, actions: &mut Vec<StateAction>) {
        actions.extend(std::mem::take(&mut self.is_raised).then(|| build_alarm(None)));
    }
}

fn build_alarm(text: Option<String>) -> StateAction {
    let kind = ALARM_KIND;
    StateAction::Event(StateEvent::Alarm { kind, text })
}
