//! The run-ahead: the WAL bytes of the blocks above the stable checkpoint.
//!
//! A leader stops proposing at a limit on it. That excuses the leader only while an honest replica's
//! checkpoint vote is late. Only a block ends a checkpoint interval, so no limit applies to the empty
//! blocks of the interval that follows the stable checkpoint.

use heronfield_protocol::{Height, ReplicaIndex};

use super::{Agreement, Context};
use crate::block_store::{ChainPosition, WalLimit};
use crate::config::{IDLE_BLOCK_INTERVAL, WAL_BYTES_PER_BLOCK};

impl Agreement {
    /// Returns half of `run_ahead_bytes` as the limit within which a leader must order announced
    /// requests, if the tip exceeds it because an honest checkpoint vote is late.
    pub(crate) fn find_wal_limit(&self, context: &Context<'_>) -> Option<WalLimit> {
        let max_bytes = self.config.run_ahead_bytes / 2;
        let is_throttled = self.compute_run_ahead(&context.store.get_tip_position(), context)
            > max_bytes
            && self.is_honest_checkpoint_late(context);
        is_throttled.then(|| WalLimit {
            base_height: self.get_stable_height(),
            max_bytes,
        })
    }

    /// Returns whether no leader could propose until an honest replica signs a checkpoint.
    pub(crate) fn is_run_ahead_exhausted(&self, context: &Context<'_>) -> bool {
        let slack = self.config.window_block_count as usize * WAL_BYTES_PER_BLOCK;
        let tip = context.store.get_tip_position();
        self.compute_run_ahead(&tip, context) + slack >= self.get_idle_run_ahead_limit()
            && self.has_ended_checkpoint_interval(&tip)
            && self.is_honest_checkpoint_late(context)
    }

    /// Returns whether the blocks from the stable checkpoint up to `position` must contain the next checkpoint.
    pub(super) fn has_ended_checkpoint_interval(&self, position: &ChainPosition) -> bool {
        position.block.height.count_since(self.get_stable_height())
            >= self.epoch.parameters.checkpoint_block_count
    }

    /// Returns the WAL bytes from the stable checkpoint up to `position`.
    pub(super) fn compute_run_ahead(
        &self,
        position: &ChainPosition,
        context: &Context<'_>,
    ) -> usize {
        context.store.get_tail().count_wal_bytes(
            self.get_stable_height(),
            position.block.height,
            position.offset,
        )
    }

    /// Returns the run-ahead at which a leader stops proposing even empty blocks. It lies below the
    /// followers' limit, so that they never refuse an honest leader's block for long.
    pub(super) fn get_idle_run_ahead_limit(&self) -> usize {
        2 * self.config.run_ahead_bytes - WAL_BYTES_PER_BLOCK
    }

    /// Returns whether over f replicas, and so an honest one, have signed no checkpoint within half of
    /// the run-ahead bound. Only then may that bound suspend a timer. A ready peer whose prepares are
    /// as old does not count: the leader may be excluding it, and another leader would not.
    fn is_honest_checkpoint_late(&self, context: &Context<'_>) -> bool {
        let tip = context.store.get_tip_position();
        let is_old = |height: Option<Height>| {
            context.store.get_tail().count_wal_bytes(
                height.unwrap_or_default(),
                tip.block.height,
                tip.offset,
            ) > self.config.run_ahead_bytes / 2
        };
        // A peer that has just become ready has had no proposal to vote for.
        let first_vote_time = 2 * (IDLE_BLOCK_INTERVAL + context.peers.get_vote_delay());
        let is_late = |&replica: &ReplicaIndex| {
            let peer = &context.peers[replica];
            let (prepare, checkpoint) = (
                self.prepares.get_latest(replica),
                self.checkpoints.votes.get_latest(replica),
            );
            let is_excluded = peer.is_live(context.now.monotonic)
                && peer.get_report().is_some_and(|report| report.is_ready)
                && peer
                    .get_unready_time()
                    .is_none_or(|at| context.now.monotonic > at + first_vote_time)
                && is_old(prepare.map(|vote| vote.statement.0.height));
            !is_excluded && is_old(checkpoint.map(|vote| vote.statement.block.height))
        };
        let committee = &self.epoch.committee;
        committee.is_weak_quorum(committee.list_replicas().filter(is_late).count())
    }
}
