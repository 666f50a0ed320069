//! What ordering writes to the WAL, what happens when that is durable, and how it is read back.

use std::time::Duration;

use hashbrown::HashMap;
use heronfield_protocol::{Now, PeerMessage};
use heronfield_safety::{PendingRecord, Verified};

use super::Consensus;
use crate::{FullBlock, LogEntry};

impl Consensus {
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
        // A follower's first vote records its view too, and would have to wait for an earlier sync.
        let can_await_vote = self.wal_queue.is_slow()
            && self.is_participating()
            && !self.is_leader()
            && !self.signer.has_withheld_statements();
        let has_changes = self.signer.has_unsaved_changes() && !can_await_vote
            || self.wal_queue.has_unlogged_blocks();
        if !is_forced && !has_changes || self.wal_queue.should_defer_append() {
            return None;
        }
        let replicas = self.committee.list_replicas().filter(|_| is_forced);
        let (blocks, byte_count) = self.wal_queue.start_append(now.monotonic);
        let entry = LogEntry {
            blocks,
            certificates: self.get_latest_certificates(),
            witnessed: replicas
                .map(|signer| self.get_witnessed_votes(signer))
                .collect(),
        };
        Some((self.signer.take_pending_record(), entry, byte_count))
    }

    /// Counts this replica's own `messages`, which appends of `byte_count` bytes have released.
    pub fn handle_persisted(&mut self, messages: Vec<PeerMessage>, byte_count: usize, now: Now) {
        self.wal_queue.record_sync(byte_count, now.monotonic);
        for message in messages {
            let Some(statement) = message.get_statement() else {
                continue;
            };
            if let PeerMessage::Prepare(vote) = &message
                && vote.statement.0.view == self.get_view()
            {
                self.vote_lag.record_progress(vote.statement.0.height);
            }
            self.dispatch_message(self.index, message.clone(), now);
            if !self.get_record().is_fenced() {
                self.last_sent
                    .insert(statement.get_kind_and_position().0, message);
            }
        }
    }

    pub(super) fn log_block(&mut self, full: FullBlock) {
        self.wal_queue.push_block(full);
    }

    pub(super) fn get_sync_time(&self, now: Now) -> Duration {
        self.wal_queue.get_sync_time(now.monotonic)
    }

    pub(super) fn is_log_congested(&self) -> bool {
        self.wal_queue.get_unsynced_bytes() > self.config.in_flight_bytes
    }

    pub(super) fn restore_from_log(&mut self, log: LogEntry, now: Now) {
        let mut blocks: HashMap<_, _> = log
            .blocks
            .into_iter()
            .filter(FullBlock::has_matching_requests)
            .map(|full| (full.block.get_digest(), full))
            .collect();
        self.derive_reset_chain(&blocks);
        self.handle_certificates(self.index, log.certificates, now);
        if let Some(stable) = self.get_stable_checkpoint() {
            self.skip_to_checkpoint(&stable);
            // The stored state may be older than this checkpoint, and then needs the blocks before it.
            let mut digest = stable.block.digest;
            let mut ancestors = Vec::new();
            while let Some(full) = blocks.remove(&digest) {
                digest = full.block.parent_digest;
                ancestors.push(full);
            }
            for full in ancestors.into_iter().rev() {
                self.tail.push_block(full, true);
            }
        }
        for full in blocks.into_values() {
            self.tree.insert_full_block(full, true);
        }
        for witnessed in log.witnessed {
            witnessed
                .prepare
                .map(|vote| self.prepares.insert_vote(vote));
            witnessed
                .fast_vote
                .map(|vote| self.fast_votes.insert_vote(vote));
            witnessed.commit.map(|vote| self.commits.insert_vote(vote));
            witnessed
                .timeout
                .map(|vote| self.timeouts.insert_vote(vote));
        }
        let evidence = self.get_record().get_timeout_evidence().cloned();
        self.view.evidence =
            evidence.and_then(|evidence| Verified::new(evidence, &self.committee).ok());
    }
}
