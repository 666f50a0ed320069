//! The prepare and commit votes: validates proposals, finds the anchor that the voting rules ask
//! for, and turns q prepare votes into a commit vote.

use heronfield_protocol::view_start::ViewStart;
use heronfield_protocol::{
    Block, BlockRef, Certificate, Evidence, Height, Prepare, ReplicaIndex, Signed,
};
use heronfield_safety::{Anchor, Verified};

use super::{Agreement, Context, Event};
use crate::block_store::{BlockKey, ChainPosition, get_key, get_parent_key};
use crate::validation::{InvalidBlock, has_steady_times, validate_block};

/// The result of [`Agreement::accept_chain`].
#[derive(Debug)]
pub(super) enum Acceptance {
    Accepted(ChainPosition),
    /// A block or a request is missing, or the run-ahead bound is reached.
    Pending,
    Invalid(InvalidBlock),
}

impl Agreement {
    /// Queues `block` for a vote, if it is of the current view. `sender` must lead `block.view`.
    pub(crate) fn handle_proposal(
        &mut self,
        sender: ReplicaIndex,
        block: Block,
        view_start: Option<ViewStart>,
        context: &mut Context<'_>,
    ) {
        if block.view != self.get_view() {
            return;
        }
        if let Some(start) =
            view_start.filter(|start| start.view == block.view && self.view.start.is_none())
        {
            let Some(start) = self.verify_from(sender, start) else {
                return;
            };
            self.adopt_view_start(start);
        }
        let start_height = match (&self.view.start, self.get_record().get_view_proof()) {
            (Some((_, blocks)), _) => blocks.parent.height,
            (None, proof) => {
                proof.map_or(Height(0), |proof| proof.high_certificate.statement.0.height)
            }
        };
        let max_height = context.store.get_commit_target().height.max(start_height).0
            + 2 * self.config.window_block_count
            + 1;
        let last_vote = self
            .get_last_vote_in_view()
            .unwrap_or(context.store.get_tip());
        let key = get_key(&block.get_ref());
        // A leader whose window is full repeats its last proposal, which a corrected clock may now accept.
        let is_repeated =
            block.height == self.view.processed_height && context.store.get_node(&key).is_some();
        if block.height.0 > max_height
            || block.height <= last_vote.height
            || block.height <= self.view.processed_height && !is_repeated
        {
            return;
        }
        if *self.view.proposals.entry(key.0).or_insert(key.1) == key.1 {
            context.store.get_tree_mut().insert_header(block);
            if self.get_role().accepts_requests_from(sender) {
                self.request_bodies(key, context);
            }
        }
    }

    /// Returns the proposals that await this replica's vote, lowest first.
    pub(crate) fn list_pending_proposals(&self) -> impl Iterator<Item = BlockKey> {
        self.view
            .proposals
            .iter()
            .map(|(&height, &digest)| (height, digest))
    }

    /// Returns the height of the highest proposal that has arrived in this view, or 0.
    pub(crate) fn get_proposed_height(&self) -> Height {
        let newest_height = self.view.proposals.keys().next_back();
        *newest_height.unwrap_or(&self.view.processed_height)
    }

    /// Completes the block at `key` from the local requests, or else reports that some are missing.
    fn request_bodies(&mut self, key: BlockKey, context: &mut Context<'_>) {
        let node = context.store.get_node_mut(&key);
        if node.is_some_and(|node| node.complete_from_pool(context.bodies).is_none()) {
            let holders = self.get_start_holders(context.store);
            self.events.push(Event::BodiesMissing { key, holders });
        }
    }

    pub(crate) fn handle_prepare(&mut self, vote: Signed<Prepare>) {
        let block = vote.statement.0;
        if let Err(earlier) = self.record_vote(|agreement| &mut agreement.prepares, vote) {
            if block.view == self.get_view() && self.view.evidence.is_none() {
                let evidence = Evidence::Equivocation(Box::new([earlier, vote]));
                self.view.evidence = Verified::new(evidence, &self.epoch.committee).ok();
            }
        } else {
            self.prepares.update_quorums(vote.statement);
        }
    }

    pub(crate) fn certify_prepares(&mut self, context: &mut Context<'_>) {
        let view = self.get_view();
        let can_vote = self.is_participating() && !context.wal_queue.is_congested();
        if !can_vote && !self.get_record().is_awaiting_certificate() {
            self.view.slow_path.suspend_commit_votes();
            return self.prepares.retain_highest_quorum();
        }
        while let Some(prepare) = self
            .prepares
            .pop_lowest_quorum_if(|prepare| prepare.0.view <= view)
        {
            if prepare.0.view == view && !self.is_prepared(&prepare.0) {
                let slow_path = &mut self.view.slow_path;
                slow_path.add_quorum(prepare, context.peers, context.now.monotonic);
            }
        }
        for prepare in self.take_due_quorums(context) {
            if self.is_prepared(&prepare.0) {
                continue;
            }
            if let Some(certificate) =
                self.build_certificate(|agreement| &mut agreement.prepares, prepare)
            {
                self.adopt_prepare_certificate(certificate, context);
            }
        }
    }

    /// Casts the commit votes that `certificate` allows. It must be the highest of the view.
    pub(super) fn adopt_prepare_certificate(
        &mut self,
        certificate: Verified<Certificate<Prepare>>,
        context: &Context<'_>,
    ) {
        let chain = self.list_skipped_chain(&certificate.statement.0, context);
        // The signer refuses after a timeout, and repeats no vote from before a restart.
        let _ = self.signer.vote_commit_with_ancestors(&certificate, &chain);
        self.signer.pass_fence(&certificate);
        self.view.prepared = Some(certificate);
    }

    /// Returns whether this view has a prepare certificate at or above `block`.
    fn is_prepared(&self, block: &BlockRef) -> bool {
        let prepared = self.view.prepared.as_ref();
        prepared.is_some_and(|prepared| prepared.get_slot() >= block.get_slot())
    }

    /// Returns the stored chain up to `block` from the last commit vote in the view, without committed
    /// blocks. Faulty voters choose the heights that each replica certifies first, so commit votes for
    /// only those heights might never match.
    fn list_skipped_chain(&self, block: &BlockRef, context: &Context<'_>) -> Vec<Block> {
        let prepared = self.view.prepared.as_ref();
        let base_height = prepared
            .map_or(Height(0), |prepared| prepared.statement.0.height)
            .max(context.store.get_commit_target().height);
        let get_block = |key| Some(&context.store.get_node(&key)?.block);
        let ancestors = std::iter::successors(get_block(get_key(block)), |child| {
            get_block(get_parent_key(child))
        });
        let mut chain: Vec<_> = ancestors
            .take_while(|ancestor| ancestor.view == block.view && ancestor.height > base_height)
            .cloned()
            .collect();
        chain.reverse();
        chain
    }

    pub(crate) fn vote_on_proposals(&mut self, context: &mut Context<'_>) {
        let tip_height = context.store.get_tip().height;
        while let Some((&height, &digest)) = self.view.proposals.first_key_value() {
            let is_processed = height <= tip_height
                || self.vote_on_block((height, digest), context)
                // A certificate at or above this block lets the replica rejoin from there.
                || height < self.get_certified_height(context);
            if !is_processed {
                break;
            }
            self.view.proposals.pop_first();
            self.view.processed_height = height;
        }
    }

    /// Votes for the block if the rules allow it. Returns `false` if they may allow it later.
    fn vote_on_block(&mut self, key: BlockKey, context: &mut Context<'_>) -> bool {
        if !self.is_participating() || context.wal_queue.is_congested() || context.store.is_behind()
        {
            return false;
        }
        let verdict = match self.accept_chain(key, context) {
            Acceptance::Accepted(_) => context.store.get_node(&key).map_or(Ok(()), |node| {
                context.clock.check_fresh(&node.block, context.now)
            }),
            Acceptance::Pending => return false,
            Acceptance::Invalid(error) => Err(error),
        };
        if let Err(error) = verdict {
            tracing::warn!(height = %key.0, %error, "refusing to vote for a proposal");
            return true;
        }
        let last_vote = self.get_last_vote_in_view();
        let (prepared, committed) = (
            self.view.prepared.as_ref(),
            self.commit_certificate.as_ref(),
        );
        let view_start = Anchor::ViewStart(self.view.start.as_ref().map(|(start, _)| start));
        let anchors = [
            last_vote.map(|block| (block.digest, Anchor::LastVote)),
            prepared.map(|proof| (proof.statement.0.digest, Anchor::Prepared(proof))),
            committed.map(|proof| (proof.statement.0.digest, Anchor::Committed(proof))),
            self.fast_certificate
                .as_ref()
                .map(|proof| (proof.statement.0.digest, Anchor::FastCommitted(proof))),
        ];
        let view = self.get_view();
        let mut chain: Vec<Block> = Vec::new();
        let mut key = key;
        // Walk down until the signer accepts an anchor at the lowest block or at its parent.
        while let Some(node) = context
            .store
            .get_node(&key)
            .filter(|node| node.block.view == view)
        {
            chain.insert(0, node.block.clone());
            let digests = [node.block.parent_digest, key.1];
            let matching = anchors
                .iter()
                .flatten()
                .filter(|(digest, _)| digests.contains(digest));
            if matching
                .map(|&(_, anchor)| anchor)
                .chain([view_start])
                .any(|anchor| self.signer.vote_prepare(&chain, anchor).is_ok())
            {
                return true;
            }
            key = get_parent_key(&node.block);
        }
        false
    }

    /// Validates and logs the block at `key` and its uncommitted ancestors, and reports what is missing.
    pub(super) fn accept_chain(
        &mut self,
        mut key: BlockKey,
        context: &mut Context<'_>,
    ) -> Acceptance {
        let tip_height = context.store.get_tip().height;
        let view = self.get_view();
        let mut path = Vec::new();
        let (mut is_certified, mut is_reported) = (false, false);
        let mut position = loop {
            if let Some(position) = context.store.find_accepted_position(&key) {
                break position;
            }
            if key.0 <= tip_height {
                return Acceptance::Invalid(InvalidBlock::Parent);
            }
            is_certified |= self.is_certified(&key, context);
            is_reported |= self
                .view
                .start
                .iter()
                .any(|(_, blocks)| get_key(&blocks.parent) == key);
            let Some(node) = context.store.get_node_mut(&key) else {
                let holders = self.get_start_holders(context.store);
                self.events.push(Event::HeaderMissing { key, holders });
                return Acceptance::Pending;
            };
            // Its requests would count as proposed in that view, which this replica may lead.
            if node.block.view > view {
                return Acceptance::Invalid(InvalidBlock::Parent);
            }
            node.is_certified |= is_certified;
            path.push((key, is_certified, is_reported));
            key = get_parent_key(&node.block);
        };
        for &(key, ..) in path.iter().rev() {
            self.request_bodies(key, context);
        }
        for (key, is_certified, is_reported) in path.into_iter().rev() {
            match self.accept_block(&key, &position, is_certified, is_reported, context) {
                Ok(Some(next_position)) => position = next_position,
                Ok(None) => return Acceptance::Pending,
                Err(error) => return Acceptance::Invalid(error),
            }
        }
        Acceptance::Accepted(position)
    }

    fn accept_block(
        &mut self,
        key: &BlockKey,
        parent: &ChainPosition,
        is_certified: bool,
        is_reported: bool,
        context: &mut Context<'_>,
    ) -> Result<Option<ChainPosition>, InvalidBlock> {
        let run_ahead = self.compute_run_ahead(parent, context);
        let Some(full) = context
            .store
            .get_node(key)
            .and_then(|node| node.get_full_block())
        else {
            return Ok(None);
        };
        validate_block(full, &parent.block, parent.context.timestamp, &self.epoch)?;
        if is_reported && !is_certified {
            if !has_steady_times(&full.block, &parent.context) {
                return Err(InvalidBlock::ClockSkew(full.block.timestamp));
            }
            // All its supporters may be faulty. Steady times limit the wait, even after a backward clock step.
            if !context
                .clock
                .has_reached_timestamp(&full.block, &parent.context, context.now)
            {
                return Ok(None);
            }
        } else if !is_certified {
            let is_logged = context
                .store
                .get_node(key)
                .is_some_and(|node| node.is_logged);
            let is_conflicting = !is_logged && key.0 <= self.view.uncertified_logged_height;
            if full.block.rules != self.epoch.rules {
                return Err(InvalidBlock::Rules(full.block.rules));
            }
            if !context
                .clock
                .check_uncertified(&full.block, &parent.context, context.now)?
            {
                return Ok(None);
            }
            let limit = match (
                full.requests.is_empty(),
                full.block.view > parent.block.view,
            ) {
                (true, false) if self.has_ended_checkpoint_interval(parent) => {
                    2 * self.config.run_ahead_bytes
                }
                (true, _) => usize::MAX,
                (false, _) => 3 * self.config.run_ahead_bytes / 2,
            };
            if run_ahead >= limit || is_conflicting {
                return Ok(None);
            }
            if !is_logged {
                self.view.uncertified_logged_height = key.0;
            }
        }
        context
            .store
            .mark_accepted(key, parent.offset, context.wal_queue);
        Ok(context.store.find_accepted_position(key))
    }

    pub(super) fn get_last_vote_in_view(&self) -> Option<BlockRef> {
        let last_vote = self.get_record().get_last_prepare()?.0;
        (last_vote.view == self.get_view()).then_some(last_vote)
    }

    /// Returns the blocks that this replica knows an honest one has validated.
    fn list_certified_blocks(&self, context: &Context<'_>) -> impl Iterator<Item = BlockRef> {
        let prepared = self
            .view
            .prepared
            .as_ref()
            .map(|prepared| prepared.statement.0);
        let attested = self.view.start.as_ref().map(|(_, blocks)| blocks.attested);
        [prepared, attested, Some(context.store.get_commit_target())]
            .into_iter()
            .flatten()
    }

    fn is_certified(&self, key: &BlockKey, context: &Context<'_>) -> bool {
        self.list_certified_blocks(context)
            .any(|block| get_key(&block) == *key)
    }

    fn get_certified_height(&self, context: &Context<'_>) -> Height {
        let heights = self
            .list_certified_blocks(context)
            .map(|block| block.height);
        heights.max().unwrap_or_default()
    }
}
