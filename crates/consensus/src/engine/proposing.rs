//! The leader's part: when to propose, and what.

use std::time::Duration;

use heronfield_protocol::committee::EPOCH;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{Block, BlockHeader, InlineRequests, Now, PeerMessage, RulesVersion};
use heronfield_safety::Anchor;

use super::serving::count_header_bytes;
use super::voting::{Acceptance, ChainPosition};
use super::{Consensus, Participation};
use crate::block_tree::{get_key, get_parent_key};
use crate::config::IDLE_BLOCK_INTERVAL;
use crate::lane::TOTAL_LANE_WEIGHT;
use crate::link_window::SendKind;
use crate::request_pool::{Batch, BatchRules, Source, count_inline_bytes};
use crate::validation::is_valid_at;
use crate::{ConsensusConfig, FullBlock};

/// Blocks that are not full are spaced by this fraction of the round trip: the wait is then a small
/// part of the latency, and the signature cost per block stays small on slow networks.
const BLOCKS_PER_ROUND_TRIP: u32 = 12;
const MAX_BLOCK_INTERVAL: Duration = Duration::from_millis(10);
/// The most bytes in flight, per follower, of broadcasts that the leader has to relay. They cost it a
/// copy per follower, so their rate can collapse, and every announced request waits behind them.
const MAX_RELAYED_BYTES: usize = 4 << 20;

impl Consensus {
    pub(super) fn propose_blocks(&mut self, now: Now) {
        self.next_proposal_at = None;
        while self.participation == Participation::Voting
            && self.signer.can_propose()
            && self.wal_queue.is_durable(self.view.wal_offset)
            && !self.is_log_congested()
            && self.propose_block(now).is_some()
        {}
    }

    /// Returns whether this replica has a proposal in the current view that is not committed.
    pub(super) fn has_uncommitted_proposal(&self) -> bool {
        self.get_last_vote_in_view()
            .is_some_and(|block| block.height > self.commit_target.height)
    }

    fn propose_block(&mut self, now: Now) -> Option<()> {
        let last_proposal = self.get_last_vote_in_view();
        let parent = match last_proposal {
            Some(block) => self.find_accepted_position(&get_key(&block))?,
            None => self.prepare_first_parent(now)?,
        };
        let run_ahead = self.compute_run_ahead(&parent);
        let is_window_open = parent.block.height.count_since(self.tail.get_tip().height)
            < self.config.window_block_count;
        let uncommitted_bytes = parent.offset.saturating_sub(self.tail.get_end_offset()) as usize;
        let fault_limit = self.committee.get_fault_limit();
        let max_inline_bytes = self
            .peers
            .compute_available_bytes(2 * fault_limit, now.monotonic);
        if max_inline_bytes == 0 {
            self.view.inline_policy.record_congestion(now.monotonic);
        }
        let can_order = is_window_open
            && max_inline_bytes > 0
            && !self.view.commit_backlog.is_full()
            && self.view.relay_backlog.get_weight() < MAX_RELAYED_BYTES
            && uncommitted_bytes <= self.config.in_flight_bytes / 2
            && run_ahead < self.config.run_ahead_bytes;
        // Honest followers overfill their windows by at most one request each.
        let has_credit = [
            can_order && self.view.lane_backlog.get_weight() < 2 * TOTAL_LANE_WEIGHT,
            can_order && !self.view.execution_backlog.is_full(),
        ];
        // The first block is exempt from both bounds, or a window of uncommitted blocks from the
        // previous view would never commit.
        if last_proposal.is_some() {
            let can_idle = is_window_open && run_ahead < self.get_idle_run_ahead_limit();
            let due_at = can_idle.then(|| self.get_proposal_due_time(has_credit))?;
            if now.monotonic < due_at {
                self.next_proposal_at = Some(due_at);
                return None;
            }
        }
        let view = self.get_view();
        let elapsed = now.monotonic - self.view.last_proposal_at.unwrap_or(now.monotonic);
        let timestamp = self.clock.choose_timestamp(parent.timestamp, elapsed, now);
        let calendar_time = self.clock.get_calendar_time(now);
        let lifetime = self.max_request_lifetime;
        let policy = &self.view.inline_policy;
        let batch = self.pool.take_batch(
            view,
            BatchRules {
                is_valid: &|request| is_valid_at(request, calendar_time, lifetime),
                is_often_fetched: &|source| {
                    policy.count_receivers(source, now.monotonic) > fault_limit
                },
                max_inline_bytes,
                has_credit,
            },
        );
        let block = Block::new(BlockHeader {
            rules: RulesVersion::CURRENT,
            epoch: EPOCH,
            view,
            height: parent.block.height.get_next(),
            parent_digest: parent.block.digest,
            timestamp,
            calendar_time,
            request_digests: batch
                .requests
                .iter()
                .map(|request| request.get_digest())
                .collect(),
        });
        let anchor = match last_proposal {
            Some(_) => Anchor::LastVote,
            None => Anchor::ViewStart(self.view.leader_proof.as_ref()),
        };
        if let Err(violation) = self.signer.propose_block(&block, anchor) {
            tracing::error!(%view, %violation, "the signer refused this leader's own proposal");
            return None;
        }
        self.view.last_proposal_at = Some(now.monotonic);
        for (backlog, weight) in [
            (&mut self.view.commit_backlog, batch.weight),
            (
                &mut self.view.execution_backlog,
                batch.weight - batch.lane_weight,
            ),
            (&mut self.view.lane_backlog, batch.lane_weight),
        ] {
            backlog.record_proposal(block.height, weight);
        }
        let relayed_bytes = self.send_inline_bodies(&block, &batch, now);
        self.view
            .relay_backlog
            .record_proposal(block.height, relayed_bytes);
        self.send_proposal(block.clone());
        let key = get_key(&block.get_ref());
        let requests = batch.requests.into();
        self.tree
            .insert_full_block(FullBlock { block, requests }, false);
        self.mark_accepted(&key, parent.offset);
        Some(())
    }

    fn get_proposal_due_time(&self, has_credit: [bool; 2]) -> Duration {
        let last_proposal_at = self.view.last_proposal_at.unwrap_or_default();
        if !self.pool.has_waiting_requests(has_credit) {
            return last_proposal_at + IDLE_BLOCK_INTERVAL;
        }
        if self.pool.can_fill_block() {
            return last_proposal_at;
        }
        let min_interval = Duration::from_micros(self.config.min_block_interval_us);
        // A block costs each replica messages and signatures in proportion to the committee's size.
        let size_factor = (self.committee.get_fault_limit() as u32 / 2).max(1);
        let interval = (self.round_trip / BLOCKS_PER_ROUND_TRIP).max(min_interval) * size_factor;
        // The window of blocks must last until the first of them commits, however slow the votes are.
        let window_interval =
            4 * self.vote_delay / ConsensusConfig::default().window_block_count as u32;
        last_proposal_at
            + interval
                .min(MAX_BLOCK_INTERVAL)
                .max(min_interval)
                .max(window_interval)
    }

    /// Collects the chain that the first block of the view extends, and marks its requests as
    /// proposed. Returns `None` while some of it is being fetched.
    fn prepare_first_parent(&mut self, now: Now) -> Option<ChainPosition> {
        let view = self.get_view();
        let parent = self
            .view
            .leader_proof
            .as_ref()?
            .high_certificate
            .statement
            .0;
        let Acceptance::Accepted(position) = self.accept_chain(get_key(&parent), now) else {
            return None;
        };
        let mut key = get_key(&parent);
        while let Some(node) = self.tree.get_node(&key) {
            for digest in &node.block.request_digests {
                self.pool.claim_request(digest, view);
            }
            key = get_parent_key(&node.block);
        }
        Some(position)
    }

    /// Broadcasts `block` at once, so that the followers' syncs overlap the leader's own.
    fn send_proposal(&mut self, block: Block) {
        let view_proof = self.get_record().get_view_proof();
        let view_proof = view_proof.filter(|_| self.view.prepared.is_none()).cloned();
        let proposal = PeerMessage::Proposal(Box::new(Proposal { block, view_proof }));
        self.outbox.broadcast_message(proposal.clone());
        self.view.last_proposal = Some(proposal);
    }

    /// Sends the bodies that followers cannot have, ahead of the proposal. Returns the bytes of
    /// broadcast requests among them, averaged over the followers.
    fn send_inline_bodies(&mut self, block: &Block, batch: &Batch, now: Now) -> usize {
        let policy = &self.view.inline_policy;
        let mut relayed_bytes = 0;
        for receiver in self
            .committee
            .list_replicas()
            .filter(|&peer| peer != self.index)
        {
            let mut requests = Vec::new();
            let (mut sent_bytes, mut reserved_bytes) = (count_header_bytes(block), 0);
            for (request, &source) in batch.requests.iter().zip(&batch.sources) {
                if matches!(source, Source::Bank(_)) && request.get_header().route.is_direct()
                    || policy.should_inline(receiver, source, now.monotonic)
                {
                    requests.push(request.clone());
                    sent_bytes += count_inline_bytes(request);
                    if !request.get_header().route.is_direct() {
                        relayed_bytes += request.as_bytes().len();
                    }
                } else if policy.is_likely_missing(receiver, source, now.monotonic) {
                    reserved_bytes += count_inline_bytes(request);
                }
            }
            let window = &mut self.peers[receiver].link_window;
            window.record_send(sent_bytes, SendKind::Proposal, now.monotonic);
            if reserved_bytes > 0 {
                // An echo releases a reservation in half the time that its fetch takes to arrive.
                window.record_send(2 * reserved_bytes, SendKind::Reservation, now.monotonic);
            }
            if !requests.is_empty() {
                let message = PeerMessage::InlineRequests(InlineRequests { receiver, requests });
                self.outbox.send_message(receiver, message);
            }
        }
        relayed_bytes / (3 * self.committee.get_fault_limit()).max(1)
    }
}
