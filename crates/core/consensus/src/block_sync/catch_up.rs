//! Decides whether a lagging replica keeps fetching committed blocks or skips to the stable checkpoint.

use std::time::Duration;

use heronfield_protocol::Checkpoint;

use super::{BlockSync, Context};
use crate::block_store::BlockStore;

/// A replica below the stable checkpoint that commits nothing for this long, plus four round trips,
/// skips to that checkpoint, unless an honest peer holds the next block.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// The same if an honest peer holds the next block, which may be queued on a slow link.
const HELD_BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// A tip that is older than the stable checkpoint by this much, plus four round trips, is far behind.
const MAX_JOINING_LAG: Duration = Duration::from_secs(3);
/// A ready replica is catching up once it has been behind for this long plus two round trips, which is more
/// than one fetch takes, or if it lacks this many windows.
const MAX_TIME_BEHIND: Duration = Duration::from_millis(500);
const MAX_WINDOWS_BEHIND: u64 = 16;

/// Whether the tip is advancing towards the stable checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CatchUpState {
    /// The tip has reached the stable checkpoint, or has moved since the last check.
    Advancing,
    /// The tip has not moved `since`, and is below the stable checkpoint.
    Stalled {
        since: Duration,
        /// When f+1 peers last reported holding the block after the tip. At least `since`.
        next_block_held_at: Duration,
    },
    /// A state transfer uses the link. No bodies of committed blocks are fetched, and no timeout runs.
    Paused,
}

impl CatchUpState {
    /// Records that the tip has moved.
    pub(super) fn record_progress(&mut self) {
        if *self != Self::Paused {
            *self = Self::Advancing;
        }
    }

    /// Records that the tip is below the stable checkpoint at `now`.
    fn record_stall(&mut self, is_next_block_held: bool, now: Duration) {
        match self {
            Self::Advancing => {
                *self = Self::Stalled {
                    since: now,
                    next_block_held_at: now,
                }
            }
            Self::Stalled {
                next_block_held_at, ..
            } if is_next_block_held => *next_block_held_at = now,
            Self::Stalled { .. } | Self::Paused => {}
        }
    }

    /// Returns whether a stall has lasted `timeout` without f+1 holders, or [`HELD_BLOCK_TIMEOUT`] in all.
    fn has_timed_out(&self, timeout: Duration, now: Duration) -> bool {
        let Self::Stalled {
            since,
            next_block_held_at,
        } = *self
        else {
            return false;
        };
        now > (next_block_held_at + timeout).min(since + HELD_BLOCK_TIMEOUT)
    }
}

impl BlockSync {
    pub(crate) fn pause_catch_up(&mut self) {
        self.catch_up = CatchUpState::Paused;
    }

    pub(crate) fn resume_catch_up(&mut self) {
        self.catch_up = CatchUpState::Advancing;
    }

    /// Moves the tip to the stable `checkpoint` if that is higher, and returns whether it is.
    pub(crate) fn skip_to_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        store: &mut BlockStore,
    ) -> bool {
        let has_skipped = store.skip_to_checkpoint(checkpoint);
        if has_skipped {
            self.catch_up.record_progress();
        }
        has_skipped
    }

    /// Returns whether to skip to `stable`, because the peers no longer have, or do not send, the next block.
    pub(crate) fn detect_unavailable_blocks(
        &mut self,
        stable: &Checkpoint,
        context: &Context<'_>,
    ) -> bool {
        let (next_height, now) = (
            context.store.get_tip().height.get_next(),
            context.now.monotonic,
        );
        if stable.block.height < next_height {
            return false;
        }
        let (mut pruned_count, mut holder_count) = (0, 0);
        for report in context.peers.list_reports(now) {
            if report.tail_start > next_height {
                pruned_count += 1;
            } else if report.is_ready && !report.is_impaired {
                holder_count += 1;
            }
        }
        // Up to f reports may be false, so f+1 holders include an honest one. No peer's block extends
        // a tip that is off the committed chain.
        let is_held =
            self.committee.is_weak_quorum(holder_count) && self.fork_height != Some(next_height);
        self.catch_up.record_stall(is_held, now);
        let timeout = CATCH_UP_TIMEOUT + 4 * context.peers.get_round_trip();
        let is_unavailable = pruned_count >= self.committee.get_quorum_peer_count()
            || self.catch_up.has_timed_out(timeout, now);
        if is_unavailable {
            tracing::info!(%next_height, checkpoint = stable.number, "blocks are unavailable; skipping");
        }
        is_unavailable
    }

    /// Records whether the tip is behind, for [`Self::is_catching_up`].
    pub(crate) fn record_lag(&mut self, store: &BlockStore, now: Duration) {
        self.behind_since = store.is_behind().then(|| self.behind_since.unwrap_or(now));
    }

    /// Returns whether the lag exceeds [`MAX_TIME_BEHIND`] or [`MAX_WINDOWS_BEHIND`].
    pub(crate) fn is_catching_up(
        &self,
        store: &BlockStore,
        round_trip: Duration,
        now: Duration,
    ) -> bool {
        store.is_behind_by(MAX_WINDOWS_BEHIND)
            || self
                .behind_since
                .is_some_and(|since| now > since + MAX_TIME_BEHIND + 2 * round_trip)
    }

    /// Returns whether the tip is behind, and older than `stable` by more than [`MAX_JOINING_LAG`] allows.
    pub(crate) fn is_far_behind(
        stable: &Checkpoint,
        store: &BlockStore,
        round_trip: Duration,
    ) -> bool {
        let lag = stable
            .timestamp
            .duration_since(store.get_tail().get_tip_timestamp());
        store.is_behind() && lag > MAX_JOINING_LAG + 4 * round_trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first second at which a stall has timed out, if f+1 peers hold the block until `held_until_s`.
    fn find_timeout_s(mut state: CatchUpState, held_until_s: u64) -> Option<u64> {
        (0..100).find(|&second| {
            let now = Duration::from_secs(second);
            state.record_stall(second <= held_until_s, now);
            state.has_timed_out(CATCH_UP_TIMEOUT, now)
        })
    }

    #[test]
    fn extend_the_timeout_for_a_held_block_up_to_30_s() {
        let timeouts_s =
            [0, 10, 99].map(|until_s| find_timeout_s(CatchUpState::Advancing, until_s));
        assert_eq!(timeouts_s, [2, 12, 31].map(Some));
    }

    #[test]
    fn run_no_timeout_while_paused_even_after_progress() {
        let mut state = CatchUpState::Paused;
        state.record_progress();
        assert_eq!(find_timeout_s(state, 0), None);
    }
}
