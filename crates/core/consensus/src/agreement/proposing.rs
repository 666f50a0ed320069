//! The leader's part: which block it may extend, and signing the child.

use std::time::Duration;

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{Block, BlockHeader, PeerMessage, Request};
use heronfield_safety::Anchor;

use super::voting::Acceptance;
use super::{Agreement, Context};
use crate::block_store::{ChainPosition, get_key, get_parent_key};
use crate::validation::InvalidBlock;
use crate::{FullBlock, MAX_CLOCK_SKEW, Participation};

/// A leader whose window is full adds an empty block this often, so that its view outlasts an outage.
const REFRESH_INTERVAL: Duration = MAX_CLOCK_SKEW.checked_div(2).unwrap();

/// The position at which the leader may propose its next block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProposalSlot {
    pub(crate) parent: ChainPosition,
    /// False if the limits of [`super::AgreementConfig`] allow only an empty block.
    pub(crate) can_hold_requests: bool,
}

impl Agreement {
    /// Returns the slot of the next block, or `None` if this replica may not propose now.
    pub(crate) fn find_proposal_slot(&mut self, context: &mut Context<'_>) -> Option<ProposalSlot> {
        let can_propose = self.participation == Participation::Voting
            && self.signer.can_propose()
            && self
                .view
                .wal_offset
                .is_none_or(|offset| context.wal_queue.is_durable(offset))
            && !context.wal_queue.is_congested();
        if !can_propose {
            return None;
        }
        let last_proposal = self.get_last_vote_in_view();
        let parent = match last_proposal {
            Some(block) => context.store.find_accepted_position(&get_key(&block))?,
            None => self.prepare_first_parent(context)?,
        };
        let tip = context.store.get_tip_position();
        let run_ahead = self.compute_run_ahead(&parent, context);
        let is_within_windows = |window_count: u64| {
            parent.block.height.count_since(tip.block.height)
                < window_count * self.config.window_block_count
                && (run_ahead < self.get_idle_run_ahead_limit()
                    || !self.has_ended_checkpoint_interval(&parent))
        };
        let is_within_window = is_within_windows(1);
        // Followers vote for stale proposals only as ancestors of a fresh one, and accept two windows.
        let needs_fresh_block = || {
            let calendar_time = context
                .clock
                .choose_calendar_time(&parent.context, context.now);
            calendar_time.duration_since(parent.context.calendar_time) >= REFRESH_INTERVAL
                && is_within_windows(2)
        };
        let uncommitted_bytes = parent.offset.saturating_sub(tip.offset) as usize;
        let has_wal_space = run_ahead < self.config.run_ahead_bytes
            && uncommitted_bytes <= self.config.max_uncommitted_bytes;
        // Without a first block, a window of uncommitted blocks from the previous view would never commit.
        (is_within_window || last_proposal.is_none() || needs_fresh_block()).then_some(
            ProposalSlot {
                parent,
                can_hold_requests: is_within_window && has_wal_space,
            },
        )
    }

    /// Builds the block of `requests` at `slot`, `elapsed` after the previous proposal, and records
    /// the vote for it. [`Self::publish_proposal`] must follow.
    pub(crate) fn sign_proposal(
        &mut self,
        slot: &ProposalSlot,
        requests: &[Request],
        elapsed: Duration,
        context: &Context<'_>,
    ) -> Option<Block> {
        let (parent, clock, now) = (&slot.parent, context.clock, context.now);
        let block = Block::new(BlockHeader {
            rules: self.epoch.rules,
            epoch: self.epoch.committee.get_epoch(),
            view: self.get_view(),
            height: parent.block.height.get_next(),
            parent_digest: parent.block.digest,
            timestamp: clock.choose_timestamp(parent.context.timestamp, elapsed, now),
            calendar_time: clock.choose_calendar_time(&parent.context, now),
            request_digests: requests.iter().map(Request::get_digest).collect(),
        });
        let anchor = match self.get_last_vote_in_view() {
            Some(_) => Anchor::LastVote,
            None => Anchor::ViewStart(self.view.start.as_ref().map(|(start, _)| start)),
        };
        if let Err(violation) = self.signer.propose_block(&block, anchor) {
            tracing::error!(view = %block.view, %violation, "the signer refused this leader's own proposal");
            return None;
        }
        Some(block)
    }

    /// Broadcasts, stores and logs the block that [`Self::sign_proposal`] has returned for `slot`.
    pub(crate) fn publish_proposal(
        &mut self,
        slot: &ProposalSlot,
        full: FullBlock,
        context: &mut Context<'_>,
    ) {
        self.send_proposal(full.block.clone(), context);
        let key = get_key(&full.block.get_ref());
        context.store.get_tree_mut().insert_full_block(full, false);
        context
            .store
            .mark_accepted(&key, slot.parent.offset, context.wal_queue);
    }

    /// Checks this leader's uncertified proposals as a follower would now. After a clock step or an outage of minutes they
    /// can get no votes, and it cannot withdraw them. Faulty followers could make the timeout for that 5 s long.
    pub(super) fn check_own_proposals(&self, context: &Context<'_>) -> Result<(), InvalidBlock> {
        let (store, clock) = (&*context.store, context.clock);
        let now = clock.estimate_voter_clocks(context.now);
        let certified_height = self.get_certified_block(store).height;
        let find_block = |key| {
            let block = &store.get_node(&key)?.block;
            (block.view == self.get_view() && block.height > certified_height).then_some(block)
        };
        let last_proposal = self.get_last_vote_in_view();
        let last_block = last_proposal.and_then(|block| find_block(get_key(&block)));
        for block in std::iter::successors(last_block, |child| find_block(get_parent_key(child))) {
            if let Some(parent) = store.find_accepted_position(&get_parent_key(block)) {
                clock.check_uncertified(block, &parent.context, now)?;
            }
        }
        last_block.map_or(Ok(()), |block| clock.check_fresh(block, now))
    }

    /// Collects the chain that the first block of the view extends, and marks its requests as
    /// proposed. Returns `None` while some of it is being fetched.
    fn prepare_first_parent(&mut self, context: &mut Context<'_>) -> Option<ChainPosition> {
        let view = self.get_view();
        let blocks = self.view.start.as_ref()?.1;
        let position = match self.accept_start_chain(blocks, context) {
            Acceptance::Accepted(position) => position,
            Acceptance::Pending => return None,
            Acceptance::Invalid(error) => {
                tracing::warn!(%view, %error, "the previous leader has reported an invalid block");
                (
                    self.view.start,
                    self.view.start_builder.excludes_previous_leader,
                ) = (None, true);
                return None;
            }
        };
        self.view.start_builder = Default::default();
        let mut key = get_key(&blocks.parent);
        while let Some(node) = context.store.get_node(&key) {
            for digest in &node.block.request_digests {
                context.bodies.claim_request(digest, view);
            }
            key = get_parent_key(&node.block);
        }
        Some(position)
    }

    /// Broadcasts `block` at once, so that the followers' syncs overlap the leader's own.
    fn send_proposal(&mut self, block: Block, context: &mut Context<'_>) {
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
        context.outbox.broadcast_message(proposal.clone());
        self.view.last_proposal = Some(proposal);
    }
}
