//! The leader's part: when to propose, and what.

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{
    Block, BlockHeader, Height, InlineRequests, Now, PeerMessage, ReplicaIndex,
};
use heronfield_safety::Anchor;

use super::serving::count_header_bytes;
use super::voting::{Acceptance, ChainPosition};
use super::{Consensus, Participation};
use crate::FullBlock;
use crate::block_tree::{get_key, get_parent_key};
use crate::request_pool::{Batch, BatchRules, Credit};
use crate::validation::is_valid_at;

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

    fn propose_block(&mut self, now: Now) -> Option<()> {
        let last_proposal = self.get_last_vote_in_view();
        let parent = match last_proposal {
            Some(block) => self.find_accepted_position(&get_key(&block))?,
            None => self.prepare_first_parent(now)?,
        };
        let batch = self.select_batch(&parent, last_proposal.is_none(), now)?;
        let view = self.get_view();
        let elapsed = self
            .view
            .flow_control
            .get_time_since_proposal(now.monotonic);
        let timestamp = self
            .clock
            .choose_timestamp(parent.context.timestamp, elapsed, now);
        let block = Block::new(BlockHeader {
            rules: self.epoch.rules,
            epoch: self.committee.get_epoch(),
            view,
            height: parent.block.height.get_next(),
            parent_digest: parent.block.digest,
            timestamp,
            calendar_time: self.clock.choose_calendar_time(&parent.context, now),
            request_digests: batch
                .requests
                .iter()
                .map(|request| request.get_digest())
                .collect(),
        });
        let anchor = match last_proposal {
            Some(_) => Anchor::LastVote,
            None => Anchor::ViewStart(self.view.start.as_ref().map(|(start, _)| start)),
        };
        if let Err(violation) = self.signer.propose_block(&block, anchor) {
            tracing::error!(%view, %violation, "the signer refused this leader's own proposal");
            return None;
        }
        let header_bytes = count_header_bytes(&block) * 3 * self.committee.get_fault_limit();
        self.view
            .flow_control
            .record_proposal(block.height, &batch, header_bytes, now.monotonic);
        self.send_inline_bodies(&batch, now);
        self.send_proposal(block.clone());
        let key = get_key(&block.get_ref());
        let requests = batch.requests.into();
        self.tree
            .insert_full_block(FullBlock { block, requests }, false);
        self.mark_accepted(&key, parent.offset);
        Some(())
    }

    /// Returns the requests of the block after `parent`, or `None` if no block is due.
    fn select_batch(&mut self, parent: &ChainPosition, is_first: bool, now: Now) -> Option<Batch> {
        let (view, tip_height) = (self.get_view(), self.tail.get_tip().height);
        let run_ahead = self.compute_run_ahead(parent);
        let can_propose = parent.block.height.count_since(tip_height)
            < self.config.window_block_count
            && run_ahead < self.get_idle_run_ahead_limit();
        // Without a first block, a window of uncommitted blocks from the previous view would never commit.
        if !can_propose && !is_first {
            return None;
        }
        let uncommitted_bytes = parent.offset.saturating_sub(self.tail.get_end_offset()) as usize;
        let has_wal_space = run_ahead < self.config.run_ahead_bytes
            && uncommitted_bytes <= self.config.in_flight_bytes / 2;
        let (flow_control, committee) = (&mut self.view.flow_control, &self.committee);
        flow_control.record_delays(self.round_trip, self.vote_delay);
        flow_control.release_lanes(now.monotonic);
        let credit = match can_propose && has_wal_space {
            true => flow_control.compute_credit(committee),
            false => Credit::default(),
        };
        let idle_block_at = flow_control.get_idle_block_time();
        let due_at = match self.pool.has_waiting_requests(credit) {
            true => flow_control.compute_batch_time(tip_height, &self.config, committee),
            false => idle_block_at,
        };
        if now.monotonic < due_at.min(idle_block_at) {
            self.next_proposal_at = Some(due_at.min(idle_block_at));
            return None;
        }
        let (calendar_time, lifetime) = (
            self.clock.choose_calendar_time(&parent.context, now),
            self.max_request_lifetime,
        );
        let inventories = self.peers.collect_inventories(committee, now.monotonic);
        let report_timeout = flow_control.get_uplink_delay();
        let rules = BatchRules {
            is_valid: &|request| is_valid_at(request, calendar_time, lifetime),
            plan_relay: &|request, arrived_at| {
                inventories.plan_relay(request, arrived_at + report_timeout)
            },
            credit,
        };
        let batch = self.pool.take_batch(view, rules);
        flow_control.record_batch(&batch, now.monotonic);
        // Requests that remain wait for a report, whose arrival repeats the selection.
        self.next_proposal_at = (now.monotonic < idle_block_at).then_some(idle_block_at);
        (!batch.requests.is_empty() || now.monotonic >= idle_block_at).then_some(batch)
    }

    pub(super) fn handle_inventory(
        &mut self,
        sender: ReplicaIndex,
        received_height: Height,
        short_ids: &[u64],
        now: Now,
    ) {
        self.peers[sender]
            .inventory
            .record_report(received_height, short_ids);
        let inventories = self
            .peers
            .collect_inventories(&self.committee, now.monotonic);
        self.view
            .flow_control
            .record_reception(inventories.compute_received_height(), now.monotonic);
    }

    /// Collects the chain that the first block of the view extends, and marks its requests as
    /// proposed. Returns `None` while some of it is being fetched.
    fn prepare_first_parent(&mut self, now: Now) -> Option<ChainPosition> {
        let view = self.get_view();
        let blocks = self.view.start.as_ref()?.1;
        let position = match self.accept_start_chain(blocks, now) {
            Acceptance::Accepted(position) => position,
            Acceptance::Pending => return None,
            Acceptance::Invalid(error) => {
                tracing::warn!(%view, %error, "the previous leader has reported an invalid block");
                (
                    self.view.start,
                    self.view.start_builder.is_previous_leader_faulty,
                ) = (None, true);
                return None;
            }
        };
        self.view.start_builder = Default::default();
        let mut key = get_key(&blocks.parent);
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
        let start = self
            .view
            .start
            .as_ref()
            .filter(|_| self.view.prepared.is_none());
        let proposal = PeerMessage::Proposal(Box::new(Proposal {
            block,
            view_proof: start.and(self.get_record().get_view_proof()).cloned(),
            view_start: start.map(|(start, _)| (**start).clone()),
        }));
        self.outbox.broadcast_message(proposal.clone());
        self.view.last_proposal = Some(proposal);
    }

    /// Sends each follower the bodies that it lacks, ahead of the proposal. One that is joining lacks all, and
    /// gets them within its window and the budget for its fetches.
    fn send_inline_bodies(&mut self, batch: &Batch, now: Now) {
        // The factor of two lets the window double in each round trip.
        let target_delay = 2 * self.view.flow_control.get_uplink_delay();
        for receiver in self.committee.list_replicas() {
            let peer = &mut self.peers[receiver];
            let is_joining =
                peer.is_live(now.monotonic) && peer.report.is_some_and(|report| report.is_joining);
            let requests = if is_joining
                && peer.can_be_served(now.monotonic)
                && peer
                    .joining_window
                    .reserve_bytes(batch.byte_count, target_delay, now.monotonic)
            {
                peer.charge_served_bytes(batch.byte_count, now.monotonic);
                batch.requests.clone()
            } else {
                batch.list_relayed_requests(receiver)
            };
            if !requests.is_empty() {
                let message = PeerMessage::InlineRequests(InlineRequests { receiver, requests });
                self.outbox.send_message(receiver, message);
            }
        }
    }
}
