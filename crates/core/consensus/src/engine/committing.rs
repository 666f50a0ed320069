//! Turns commit certificates into a contiguous chain of complete blocks.

use std::time::Duration;

use heronfield_protocol::{BlockRef, Certificate, Checkpoint, Commit, Height, Now, Signed};
use heronfield_safety::Verified;

use super::Consensus;
use crate::FullBlock;
use crate::block_tree::get_key;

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

impl Consensus {
    /// Returns the height of the highest block that is known to be committed.
    pub fn get_commit_target_height(&self) -> Height {
        self.commit_target.height
    }

    /// Returns the lowest height that [`Self::take_for_execution`] can still supply.
    pub fn get_tail_start_height(&self) -> Height {
        self.tail.get_start_height()
    }

    /// Returns the committed block at `height`, and logs it unless a vote already has. Returns `None`
    /// if the block is not in the tail or the WAL has a backlog.
    pub fn take_for_execution(&mut self, height: Height) -> Option<FullBlock> {
        let is_log_congested = self.is_log_congested();
        let block = self.tail.get_mut(height)?;
        let full = block.full.clone();
        if !block.is_logged {
            if is_log_congested {
                return None;
            }
            block.is_logged = true;
            self.log_block(full.clone());
        }
        Some(full)
    }

    /// Evicts old blocks. Those above the stable checkpoint always stay, and those above
    /// `executed_height` stay longer than the rest, and longest until the replica `is_ready`.
    pub fn evict_committed_blocks(&mut self, executed_height: Height, is_ready: bool) {
        let stable_height = self.get_stable_height();
        let tail_bytes = self.config.tail_bytes;
        self.tail
            .evict_blocks(stable_height.min(executed_height), tail_bytes);
        // After a restart, a signer of the stable checkpoint reproduces it from these blocks. If all
        // signers have restarted, there is no peer to transfer it from.
        let signed_checkpoint = self.get_record().get_last_checkpoint();
        if signed_checkpoint.is_none_or(|signed| signed.block.height < stable_height) {
            let catch_up_bytes = if is_ready {
                0
            } else {
                self.config.catch_up_bytes
            };
            self.tail
                .evict_blocks(stable_height, catch_up_bytes.max(3 * tail_bytes));
        }
    }

    /// Notes that the blocks up to `height` are executed.
    pub fn record_execution(&mut self, height: Height, now: Now) {
        self.execution_lag.record_progress(height);
        self.lane.record_execution(height);
        self.view
            .flow_control
            .record_execution(height, now.monotonic);
    }

    /// Continues after `checkpoint`, which is stable, if that is above the tip.
    pub fn skip_to_checkpoint(&mut self, checkpoint: &Checkpoint) {
        if checkpoint.block.height > self.tail.get_tip().height {
            self.tail
                .reset_to_tip(checkpoint.block, checkpoint.timestamp);
            self.tree.raise_floor(checkpoint.block.height);
            // The skipped blocks may have committed any waiting request.
            self.pool.clear_requests();
            self.stalled_since = None;
        }
    }

    /// Leaves the link to a state transfer that starts now: skips to the stable checkpoint, and fetches
    /// no bodies of committed blocks until [`Self::resume_catch_up`].
    pub fn pause_catch_up(&mut self) {
        self.is_catch_up_paused = true;
        if let Some(stable) = self.get_stable_checkpoint() {
            self.skip_to_checkpoint(&stable);
        }
    }

    /// Ends the effect of [`Self::pause_catch_up`].
    pub fn resume_catch_up(&mut self) {
        (self.is_catch_up_paused, self.stalled_since) = (false, None);
    }

    /// Returns whether the oldest missing blocks need the whole link. If new blocks took their share
    /// first, the peers could evict the old ones faster than they are fetched.
    pub fn is_far_behind(&self) -> bool {
        self.get_stable_checkpoint().is_some_and(|stable| {
            let lag = stable
                .timestamp
                .duration_since(self.tail.get_tip_timestamp());
            self.is_behind() && lag > MAX_JOINING_LAG + 4 * self.round_trip
        })
    }

    /// Returns whether the tip is more than a window below the commit target.
    pub(super) fn is_behind(&self) -> bool {
        self.commit_target
            .height
            .count_since(self.tail.get_tip().height)
            > self.config.window_block_count
    }

    pub(super) fn is_catching_up(&self, now: Now) -> bool {
        let missing_count = self
            .commit_target
            .height
            .count_since(self.tail.get_tip().height);
        missing_count > MAX_WINDOWS_BEHIND * self.config.window_block_count
            || self
                .behind_since
                .is_some_and(|since| now.monotonic > since + MAX_TIME_BEHIND + 2 * self.round_trip)
    }

    pub(super) fn handle_commit(&mut self, vote: Signed<Commit>, now: Now) {
        let block = vote.statement.0;
        if self
            .record_vote(|consensus| &mut consensus.commits, vote, now)
            .is_ok()
            && self.is_new_commit(&block)
            && !self.precedes_reset(&block)
        {
            self.commits.update_quorums(vote.statement);
        }
    }

    /// Builds the certificate of the highest quorum with valid signatures. It commits the lower
    /// blocks too. Unverified votes would be safe to commit on, but would convince no peer that the
    /// faulty voters have left out.
    pub(super) fn certify_commit(&mut self, now: Now) {
        while let Some(commit) = self.commits.pop_highest_quorum() {
            if self.is_new_commit(&commit.0)
                && let Some(certificate) =
                    self.build_certificate(|consensus| &mut consensus.commits, commit, now)
            {
                self.adopt_commit_certificate(certificate, now);
            }
        }
    }

    /// Returns whether `block` is from before the last view reset, which may have dropped it.
    pub(super) fn precedes_reset(&self, block: &BlockRef) -> bool {
        block.view.get_reset_number() < self.get_view().get_reset_number()
    }

    pub(super) fn is_new_commit(&self, block: &BlockRef) -> bool {
        Some(block.height) > self.get_certified_commit_height()
    }

    pub(super) fn get_certified_commit_height(&self) -> Option<Height> {
        let fast = self
            .fast_certificate
            .as_ref()
            .map(|fast| fast.statement.0.height);
        fast.or_else(|| Some(self.commit_certificate.as_ref()?.statement.0.height))
    }

    pub(super) fn adopt_commit_certificate(
        &mut self,
        certificate: Verified<Certificate<Commit>>,
        now: Now,
    ) {
        self.raise_commit_target(certificate.statement.0, now);
        (self.commit_certificate, self.fast_certificate) = (Some(certificate), None);
    }

    pub(super) fn raise_commit_target(&mut self, block: BlockRef, now: Now) {
        if block.height <= self.commit_target.height {
            return;
        }
        self.commit_target = block;
        for detector in [&mut self.vote_lag, &mut self.execution_lag] {
            detector.record_commit(block.height, now.monotonic);
        }
        self.tree.mark_decided(get_key(&block));
        if block.view >= self.get_view() {
            self.view.first_commit_at.get_or_insert(now.monotonic);
            self.monitor.record_commit();
            self.reported_blocks = Default::default();
            self.view.last_commit_at = Some(now.monotonic);
        }
    }

    pub(super) fn commit_decided_blocks(&mut self, now: Now) {
        while self.commit_next_block().is_some() {
            self.stalled_since = None;
        }
        self.skip_unavailable_blocks(now);
        self.behind_since = self
            .is_behind()
            .then(|| self.behind_since.unwrap_or(now.monotonic));
        self.settle_lane();
    }

    fn commit_next_block(&mut self) -> Option<()> {
        let key = self.tree.list_decided(1).next()?;
        let node = self.tree.get_mut(&key)?;
        if !node.block.is_child_of(&self.tail.get_tip()) {
            self.fork_height = Some(key.0);
            return None;
        }
        let full = node.complete_from_pool(&mut self.pool)?.clone();
        let is_logged = node.is_logged;
        self.tree.raise_floor(key.0);
        for digest in &full.block.request_digests {
            self.pool.remove_request(digest);
        }
        self.recent_requests.insert_block(&full);
        let operation_count = full.count_operations();
        self.committed_operation_count += operation_count as u64;
        self.monitor.record_block(&full);
        self.fetcher.window.record_sizes(&full.requests);
        self.tail.push_block(full, is_logged);
        Some(())
    }

    /// Skips to the stable checkpoint if the peers no longer have, or do not send, the next block.
    fn skip_unavailable_blocks(&mut self, now: Now) {
        let next_height = self.tail.get_tip().height.get_next();
        let Some(stable) = self
            .get_stable_checkpoint()
            .filter(|stable| stable.block.height >= next_height)
        else {
            return;
        };
        let stalled_since = *self.stalled_since.get_or_insert(now.monotonic);
        let reports = self
            .peers
            .list_live(now.monotonic)
            .filter_map(|(_, peer)| peer.report);
        let (mut pruned_count, mut holder_count) = (0, 0);
        for report in reports {
            if report.tail_start > next_height {
                pruned_count += 1;
            } else if report.is_ready && !report.is_impaired {
                holder_count += 1;
            }
        }
        // Up to f reports may be lies, so more than f holders include an honest one. No peer's block
        // extends a tip that is off the committed chain.
        let fault_limit = self.committee.get_fault_limit();
        if holder_count > fault_limit && self.fork_height != Some(next_height) {
            self.next_block_held_at = now.monotonic;
        }
        let timeout = CATCH_UP_TIMEOUT + 4 * self.round_trip;
        let deadline = (stalled_since.max(self.next_block_held_at) + timeout)
            .min(stalled_since + HELD_BLOCK_TIMEOUT);
        if pruned_count >= 2 * fault_limit || !self.is_catch_up_paused && now.monotonic > deadline {
            tracing::info!(%next_height, checkpoint = stable.number, "blocks are unavailable; skipping");
            self.skip_to_checkpoint(&stable);
        }
    }
}
