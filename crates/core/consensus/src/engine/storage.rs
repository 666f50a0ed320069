//! The interface to the WAL, to execution and to state transfer.

use std::ops::Range;

use hashbrown::HashMap;
use heronfield_protocol::{
    BlockRef, Checkpoint, Height, Now, PeerMessage, StableCertificate, Timestamp,
};
use heronfield_safety::PendingRecord;

use super::Consensus;
use crate::block_sync::BlockSync;
use crate::{FullBlock, LogEntry};

impl Consensus {
    /// Returns the recent time of a sync of the WAL, or the age of a longer one in progress.
    pub fn get_sync_time(&self, now: Now) -> std::time::Duration {
        self.wal_queue.get_sync_time(now.monotonic)
    }

    /// Takes the next append: the voting record together with the blocks that it votes for. The third
    /// value is the size to pass to [`Self::handle_persisted`].
    ///
    /// With `is_forced` there is an append even without a change, and it holds the peers' latest votes
    /// too. Any append may have to wait for a slow sync.
    pub fn take_append(
        &mut self,
        is_forced: bool,
        now: Now,
    ) -> Option<(PendingRecord, LogEntry, usize)> {
        self.call_agreement(now, |agreement, context| {
            agreement.take_append(is_forced, context)
        })
    }

    /// Counts this replica's own `messages`, which appends of `byte_count` bytes have released.
    pub fn handle_persisted(
        &mut self,
        mut messages: Vec<PeerMessage>,
        byte_count: usize,
        now: Now,
    ) {
        self.wal_queue.record_sync(byte_count, now.monotonic);
        let own_index = self.agreement.get_role().index;
        messages.retain(|message| message.get_statement().is_some());
        for message in messages {
            if let PeerMessage::Suspect(suspect) = message {
                self.agreement.hold_suspect(suspect);
                continue;
            }
            if let PeerMessage::Prepare(vote) = &message
                && vote.statement.0.view == self.get_view()
            {
                self.vote_lag.record_progress(vote.statement.0.height);
            }
            self.dispatch_message(own_index, message.clone(), now);
            self.agreement.record_sent_message(message);
        }
    }

    pub(super) fn restore_from_log(&mut self, log: LogEntry, now: Now) {
        let blocks: HashMap<_, _> = log
            .blocks
            .into_iter()
            .filter(FullBlock::has_matching_requests)
            .map(|full| (full.block.get_digest(), full))
            .collect();
        self.agreement.derive_reset_chain(&blocks);
        self.handle_certificates(self.agreement.get_role().index, log.certificates, now);
        self.skip_to_stable_checkpoint();
        self.store
            .restore_blocks(blocks, self.agreement.get_stable_checkpoint());
        self.agreement.restore_votes(log.witnessed);
    }

    /// Returns the height of the highest block that is known to be committed.
    pub fn get_commit_target_height(&self) -> Height {
        self.store.get_commit_target().height
    }

    /// Returns the lowest height that [`Self::take_for_execution`] can still supply.
    pub fn get_tail_start_height(&self) -> Height {
        self.store.get_tail().get_start_height()
    }

    /// Returns the committed block at `height`, and logs it unless a vote already has. Returns `None`
    /// if the block is not in the tail or the WAL has a backlog.
    pub fn take_for_execution(&mut self, height: Height) -> Option<FullBlock> {
        self.store.take_for_execution(height, &mut self.wal_queue)
    }

    /// Returns the committed block at `height`, if it is in memory.
    pub fn get_committed_block(&self, height: Height) -> Option<&FullBlock> {
        self.store.get_tail().get_block(height)
    }

    /// Notes that the blocks up to `height` are executed.
    pub fn record_execution(&mut self, height: Height, now: Now) {
        self.execution_lag.record_progress(height);
        self.dissemination.record_execution(height, now.monotonic);
    }

    /// Evicts old blocks. Those above the stable checkpoint always stay, and those above
    /// `executed_height` stay longer than the rest, and longest until the replica `is_ready`.
    pub fn evict_committed_blocks(&mut self, executed_height: Height, is_ready: bool) {
        let stable_height = self.agreement.get_stable_height();
        self.store
            .evict_executed_blocks(stable_height.min(executed_height));
        if self.may_skip_stable_blocks() {
            self.store.evict_unexecuted_blocks(stable_height, is_ready);
        }
    }

    /// After a restart, a signer of the stable checkpoint reproduces it from its blocks. If all
    /// signers have restarted, there is no peer to transfer it from.
    fn may_skip_stable_blocks(&self) -> bool {
        let signed_checkpoint = self.get_record().get_last_checkpoint();
        let stable_height = self.agreement.get_stable_height();
        signed_checkpoint.is_none_or(|signed| signed.block.height < stable_height)
    }

    /// Returns the times of the block after `executed_height` and of the stable checkpoint, if a state transfer
    /// may replace the blocks between them, and those in memory exceed `min_bytes`.
    pub fn find_skippable_backlog(
        &self,
        executed_height: Height,
        min_bytes: usize,
    ) -> Option<Range<Timestamp>> {
        let (tail, stable) = (
            self.store.get_tail(),
            &self.get_stable_certificate()?.statement,
        );
        let next_block = &tail.get_block(executed_height.get_next())?.block;
        let byte_count = (tail.get_offset_after(stable.block.height))
            .saturating_sub(tail.get_offset_after(executed_height));
        (byte_count > min_bytes as u64 && self.may_skip_stable_blocks())
            .then_some(next_block.timestamp..stable.timestamp)
    }

    /// Returns the stable certificate with the highest number.
    pub fn get_stable_certificate(&self) -> Option<&StableCertificate> {
        self.agreement.get_stable_certificate()
    }

    /// Signs a checkpoint whose state is synced, as soon as the handshake allows.
    pub fn handle_local_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.agreement.handle_local_checkpoint(checkpoint);
    }

    /// Adopts the certificate that the state stages have stored, if it is the newest.
    pub fn handle_stored_certificate(&mut self, certificate: StableCertificate, now: Now) {
        self.call_agreement(now, |agreement, context| {
            agreement.handle_stored_certificate(certificate, context)
        });
    }

    /// Continues after `checkpoint`, which is stable, if that is above the tip.
    pub fn skip_to_checkpoint(&mut self, checkpoint: &Checkpoint) {
        if self
            .block_sync
            .skip_to_checkpoint(checkpoint, &mut self.store)
        {
            self.dissemination.clear_requests();
        }
    }

    fn skip_to_stable_checkpoint(&mut self) {
        if let Some(stable) = self.agreement.get_stable_checkpoint() {
            self.skip_to_checkpoint(&stable);
        }
    }

    /// Leaves the link to a state transfer that starts now: skips to the stable checkpoint, and fetches
    /// no bodies of committed blocks until [`Self::resume_catch_up`].
    pub fn pause_catch_up(&mut self) {
        self.block_sync.pause_catch_up();
        self.skip_to_stable_checkpoint();
    }

    /// Ends the effect of [`Self::pause_catch_up`].
    pub fn resume_catch_up(&mut self) {
        self.block_sync.resume_catch_up();
    }

    /// Returns whether the oldest missing blocks need the whole link. If new blocks took their share
    /// first, the peers could evict the old ones faster than they are fetched.
    pub fn is_far_behind(&self) -> bool {
        let round_trip = self.peers.get_round_trip();
        let stable = self.agreement.get_stable_checkpoint();
        stable.is_some_and(|stable| BlockSync::is_far_behind(&stable, &self.store, round_trip))
    }

    /// Returns the first certified block of the current view reset that this process has known.
    pub fn get_reset_anchor(&self) -> Option<BlockRef> {
        self.agreement.get_reset_anchor()
    }

    /// Returns whether a view reset has provably dropped `block`.
    pub fn is_dropped(&self, block: &BlockRef) -> bool {
        self.agreement.is_dropped(block, &self.store)
    }
}
