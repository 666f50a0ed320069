//! A new leader collects the reports of the previous view. See [`crate::start_builder`].

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::view_start::{ReportMessage, StartBlocks, ViewStart};
use heronfield_protocol::{Block, Digest, Now, PeerMessage, ReplicaIndex, Request};
use heronfield_safety::Verified;

use super::Consensus;
use super::voting::Acceptance;
use crate::FullBlock;
use crate::block_tree::{get_key, get_parent_key};
use crate::validation::{InvalidBlock, has_steady_times};

impl Consensus {
    /// Keeps the report until this replica has entered the next view, if it leads that.
    pub(super) fn handle_report(&mut self, sender: ReplicaIndex, message: Box<ReportMessage>) {
        let view = message.chain_report.report.statement.view.get_next();
        if view >= self.get_view() && self.committee.get_leader(view) == self.index {
            self.unverified_reports.insert(sender, message);
        }
    }

    pub(super) fn build_view_start(&mut self, now: Now) {
        self.view.is_awaiting_reported_blocks = false;
        if self.view.start.is_some() || !self.signer.can_propose() {
            return;
        }
        let (view, tip_height) = (self.get_view(), self.tail.get_tip().height);
        let reports = self.unverified_reports.extract_if(.., |_, message| {
            message.chain_report.report.statement.view.get_next() == view
        });
        for (sender, message) in Vec::from_iter(reports) {
            self.verify_report(sender, *message, now);
        }
        let spare_count = self.count_spare_reports(now);
        let (builder, fetched) = (&mut self.view.start_builder, &mut self.reported_blocks);
        match builder.build_start(
            view,
            &self.committee,
            &mut self.tree,
            fetched,
            tip_height,
            spare_count,
        ) {
            Ok(start) => match Verified::new(start, &self.committee) {
                Ok(start) => self.adopt_view_start(start),
                Err(error) => {
                    tracing::error!(%view, %error, "this leader's own view start is invalid")
                }
            },
            Err(missing) => {
                self.view.is_awaiting_reported_blocks =
                    builder.reports.len() >= self.committee.get_quorum_size();
                for (peer, digest) in fetched.start_requests(missing, &self.peers, now.monotonic) {
                    self.outbox
                        .send_message(peer, PeerMessage::GetReportedBlock(digest));
                }
            }
        }
    }

    /// Returns how many oversized reports a start can do without: f, less the replicas that are down. One more
    /// is honest, with votes from format version 2, which had no limit.
    fn count_spare_reports(&self, now: Now) -> usize {
        let fault_limit = self.committee.get_fault_limit();
        if self.monitor.has_fetch_allowance(fault_limit) {
            return 0;
        }
        let is_down = |&index: &ReplicaIndex| {
            let peer = &self.peers[index];
            let is_ready =
                peer.is_live(now.monotonic) && peer.report.is_some_and(|report| report.is_ready);
            index != self.index
                && !is_ready
                && !self.view.start_builder.reports.contains_key(&index)
        };
        fault_limit.saturating_sub(self.committee.list_replicas().filter(is_down).count())
    }

    fn verify_report(&mut self, sender: ReplicaIndex, message: ReportMessage, now: Now) {
        if self.view.start_builder.reports.contains_key(&sender) {
            return;
        }
        if message.verify_report(&self.committee).is_err() {
            return self.mute_peer(sender, now);
        }
        let highest = self.view.start_builder.high_certificate.as_ref();
        if highest.is_none_or(|highest| message.high_certificate.get_slot() > highest.get_slot()) {
            let Some(certificate) = self.verify_from(sender, message.high_certificate, now) else {
                return;
            };
            self.view.start_builder.high_certificate = Some(certificate);
            self.view.start_builder.is_previous_leader_faulty = false;
        }
        self.reported_blocks.retain_reported(&message.chain_report);
        self.view
            .start_builder
            .reports
            .insert(sender, message.chain_report);
    }

    pub(super) fn adopt_view_start(&mut self, start: Verified<ViewStart>) {
        self.view.start = start
            .derive_blocks(&self.committee)
            .ok()
            .map(|blocks| (start, blocks));
    }

    /// Accepts the chain that the view extends only if every honest follower will. This replica may have
    /// accepted some of its blocks before, by its clock.
    pub(super) fn accept_start_chain(&mut self, blocks: StartBlocks, now: Now) -> Acceptance {
        let mut key = get_key(&blocks.parent);
        let acceptance = self.accept_chain(key, now);
        while let Some(node) = self
            .tree
            .get_node(&key)
            .filter(|_| key.0 > blocks.attested.height)
        {
            key = get_parent_key(&node.block);
            let parent = self.find_accepted_position(&key);
            if parent.is_some_and(|parent| !has_steady_times(&node.block, &parent.context)) {
                return Acceptance::Invalid(InvalidBlock::ClockSkew(node.block.timestamp));
            }
        }
        acceptance
    }

    pub(super) fn serve_reported_block(&mut self, peer: ReplicaIndex, digest: Digest, now: Now) {
        let pending = || {
            self.tree
                .get_node(&self.tree.find_key(digest)?)?
                .get_full_block()
        };
        if self.peers[peer].can_be_served(now.monotonic)
            && let Some(full) = self.tail.find_block(&digest).or_else(pending)
        {
            self.peers[peer].charge_served_bytes(full.get_memory_bytes(), now.monotonic);
            let (block, requests) = (full.block.clone(), full.requests.to_vec());
            self.outbox
                .send_message(peer, PeerMessage::ReportedBlock { block, requests });
        }
    }

    pub(super) fn handle_reported_block(
        &mut self,
        sender: ReplicaIndex,
        block: Block,
        requests: Vec<Request>,
        now: Now,
    ) {
        if !self
            .reported_blocks
            .finish_request(sender, block.get_digest())
        {
            return;
        }
        let proposer = self.committee.get_leader(block.view);
        let full = FullBlock {
            block,
            requests: requests.into(),
        };
        if !full.has_matching_requests() || full.count_request_bytes() > MAX_BLOCK_BYTES {
            return self.mute_peer(sender, now);
        }
        self.reported_blocks.insert_block(full, sender, proposer);
    }
}
