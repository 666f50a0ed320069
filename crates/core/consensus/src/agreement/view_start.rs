//! A new leader collects the reports of the previous view. See [`super::start_builder`].

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::view_start::{ReportMessage, StartBlocks, ViewStart};
use heronfield_protocol::{
    Block, BlockRef, PeerMessage, ReplicaIndex, Request, TimeoutCertificate, Timestamp,
};
use heronfield_safety::Verified;

use super::voting::Acceptance;
use super::{Agreement, Context};
use crate::FullBlock;
use crate::block_store::{BlockStore, StartHolders, get_key, get_parent_key};
use crate::validation::{InvalidBlock, has_steady_times};

impl Agreement {
    /// Keeps the report until this replica has entered the next view, if it leads that.
    pub(crate) fn handle_report(&mut self, sender: ReplicaIndex, message: Box<ReportMessage>) {
        let view = message.chain_report.report.statement.view.get_next();
        if view >= self.get_view() && self.epoch.committee.get_leader(view) == self.index {
            self.unverified_reports.insert(sender, message);
        }
    }

    /// Builds the start of a view that this replica leads, or requests the reported blocks that it lacks.
    /// If `has_honest_view_failed`, no report is left out for its size.
    ///
    /// An unattested block may have to wait for the clocks. Until the first proposal, a start without the previous
    /// leader's report therefore replaces one with such a block. All of its blocks are attested.
    pub(crate) fn build_view_start(
        &mut self,
        has_honest_view_failed: bool,
        context: &mut Context<'_>,
    ) {
        let is_provisional = self.view.start.as_ref().is_some_and(|(_, blocks)| {
            blocks.parent != blocks.attested && self.get_last_vote_in_view().is_none()
        });
        if self.view.start.is_some() && !is_provisional || !self.signer.can_propose() {
            return;
        }
        let (view, tip_height) = (self.get_view(), context.store.get_tip().height);
        let reports = self.unverified_reports.extract_if(.., |_, message| {
            message.chain_report.report.statement.view.get_next() == view
        });
        for (sender, message) in Vec::from_iter(reports) {
            self.verify_report(sender, *message);
        }
        let spare_count = match has_honest_view_failed {
            true => 0,
            false => self.count_spare_reports(context),
        };
        let (builder, fetched) = (&mut self.view.start_builder, &mut self.reported_blocks);
        builder.excludes_previous_leader |= is_provisional;
        match builder.build_start(
            view,
            &self.epoch.committee,
            context.store.get_tree_mut(),
            fetched,
            tip_height,
            spare_count,
        ) {
            Ok(start) => match Verified::new(start, &self.epoch.committee) {
                Ok(start) => self.adopt_view_start(start),
                Err(error) => {
                    tracing::error!(%view, %error, "this leader's own view start is invalid")
                }
            },
            Err(missing) => {
                for (peer, digest) in
                    fetched.start_requests(missing, context.peers, context.now.monotonic)
                {
                    context
                        .outbox
                        .send_message(peer, PeerMessage::GetReportedBlock(digest));
                }
            }
        }
    }

    /// Returns the proof that has opened the view, while this replica's vote or proposal may be needed
    /// for the view's first commit.
    fn get_starting_proof(&self, store: &BlockStore) -> Option<&TimeoutCertificate> {
        let is_starting =
            self.view.first_commit_at.is_none() && self.is_participating() && !store.is_behind();
        self.get_record().get_view_proof().filter(|_| is_starting)
    }

    /// Returns the block of the high certificate that has opened a starting view.
    pub(crate) fn get_opening_block(&self, store: &BlockStore) -> Option<BlockRef> {
        Some(self.get_starting_proof(store)?.high_certificate.statement.0)
    }

    /// Returns the block time of the tip, or that of [`Self::get_opening_block`] if it is later.
    pub(crate) fn get_certified_timestamp(&self, store: &BlockStore) -> Timestamp {
        let tip_timestamp = store.get_tail().get_tip_timestamp();
        self.get_opening_block(store)
            .and_then(|block| store.get_node(&get_key(&block)))
            .map_or(tip_timestamp, |node| {
                node.block.timestamp.max(tip_timestamp)
            })
    }

    pub(crate) fn get_start_holders(&self, store: &BlockStore) -> StartHolders {
        let certificate = match (&self.view.start, self.get_starting_proof(store)) {
            (_, None) => return StartHolders::Unknown,
            (Some(_), _) if !self.is_leader() => return StartHolders::Leader,
            (Some((start, _)), _) => &start.high_certificate,
            (None, Some(proof)) => &proof.high_certificate,
        };
        StartHolders::Signers(certificate.list_votes().map(|vote| vote.signer).collect())
    }

    /// Returns how many oversized reports a start can do without: f, less the replicas that are down. One more
    /// is honest, with votes from format version 2, which had no limit.
    fn count_spare_reports(&self, context: &Context<'_>) -> usize {
        let fault_limit = self.epoch.committee.get_fault_limit();
        let is_down = |&index: &ReplicaIndex| {
            let peer = &context.peers[index];
            let is_ready = peer.is_live(context.now.monotonic)
                && peer.get_report().is_some_and(|report| report.is_ready);
            index != self.index
                && !is_ready
                && !self.view.start_builder.reports.contains_key(&index)
        };
        fault_limit.saturating_sub(self.epoch.committee.list_replicas().filter(is_down).count())
    }

    fn verify_report(&mut self, sender: ReplicaIndex, message: ReportMessage) {
        if self.view.start_builder.reports.contains_key(&sender) {
            return;
        }
        if message.verify_report(&self.epoch.committee).is_err() {
            return self.report_invalid_message(sender);
        }
        let highest = self.view.start_builder.high_certificate.as_ref();
        if highest.is_none_or(|highest| message.high_certificate.get_slot() > highest.get_slot()) {
            let Some(certificate) = self.verify_from(sender, message.high_certificate) else {
                return;
            };
            self.view.start_builder.high_certificate = Some(certificate);
            self.view.start_builder.excludes_previous_leader = false;
        }
        self.reported_blocks.retain_reported(&message.chain_report);
        self.view
            .start_builder
            .reports
            .insert(sender, message.chain_report);
    }

    pub(super) fn adopt_view_start(&mut self, start: Verified<ViewStart>) {
        self.view.start = start
            .derive_blocks(&self.epoch.committee)
            .ok()
            .map(|blocks| (start, blocks));
    }

    /// Accepts the chain that the view extends only if every honest follower will. This replica may have
    /// accepted some of its blocks before, by its clock.
    pub(super) fn accept_start_chain(
        &mut self,
        blocks: StartBlocks,
        context: &mut Context<'_>,
    ) -> Acceptance {
        let mut key = get_key(&blocks.parent);
        let acceptance = self.accept_chain(key, context);
        while let Some(node) = context
            .store
            .get_node(&key)
            .filter(|_| key.0 > blocks.attested.height)
        {
            key = get_parent_key(&node.block);
            let parent = context.store.find_accepted_position(&key);
            if parent.is_some_and(|parent| !has_steady_times(&node.block, &parent.context)) {
                return Acceptance::Invalid(InvalidBlock::ClockSkew(node.block.timestamp));
            }
        }
        acceptance
    }

    pub(crate) fn handle_reported_block(
        &mut self,
        sender: ReplicaIndex,
        block: Block,
        requests: Vec<Request>,
    ) {
        if !self
            .reported_blocks
            .finish_request(sender, block.get_digest())
        {
            return;
        }
        let proposer = self.epoch.committee.get_leader(block.view);
        let full = FullBlock {
            block,
            requests: requests.into(),
        };
        if !full.has_matching_requests() || full.count_request_bytes() > MAX_BLOCK_BYTES {
            return self.report_invalid_message(sender);
        }
        self.reported_blocks.insert_block(full, sender, proposer);
    }
}
