//! Fast votes. 3f of them commit a block one message delay before its commit votes would.

use heronfield_protocol::{Block, BlockRef, Certificate, FastVote, Prepare, Signed};
use heronfield_safety::Verified;

use super::{Agreement, Context, MAX_FAST_CHAIN_BYTES};
use crate::block_store::get_key;
use crate::peers::Peers;
use crate::validation::has_steady_times;

impl Agreement {
    /// Enables fast votes if 3f replicas can vote, and the half round trip that fast votes save is at
    /// least the further sync that they may wait for.
    pub(crate) fn update_fast_voting(&mut self, voting_peer_count: usize, peers: &Peers) {
        let round_trip = peers.get_round_trip();
        self.can_commit_fast = voting_peer_count + 1 >= self.epoch.committee.get_fast_quorum_size()
            && round_trip / 2 >= peers.get_vote_delay().saturating_sub(round_trip);
    }

    /// Casts a fast vote for each prepared block that the leader has signed.
    pub(crate) fn cast_fast_votes(&mut self, context: &mut Context<'_>) -> Option<()> {
        if !self.can_commit_fast || !self.is_participating() {
            return None;
        }
        let (parent, max_height) = self.signer.find_fast_vote_range()?;
        let (prepared, leader) = (self.get_last_vote_in_view()?, self.get_leader());
        let signed_height = match self.is_leader() {
            true => prepared.height,
            false => self.prepares.get_latest(leader)?.statement.0.height,
        };
        let block_count = signed_height
            .min(prepared.height)
            .count_since(parent.height) as usize;
        if block_count == 0 || prepared.height > max_height {
            return None;
        }
        let ancestors =
            std::iter::successors(context.store.find_header(prepared.digest), |block| {
                context.store.find_header(block.parent_digest)
            });
        let mut chain: Vec<Block> = ancestors
            .take_while(|block| block.height > parent.height)
            .cloned()
            .collect();
        chain.reverse();
        chain.first().filter(|first| first.is_child_of(&parent))?;
        let parent_context = context.store.find_header(parent.digest)?.get_context();
        chain
            .iter()
            .take(block_count)
            .try_fold(parent_context, |parent, block| {
                has_steady_times(block, &parent).then(|| block.get_context())
            })?;
        let last_block = chain.get(block_count - 1)?.get_ref();
        if self.count_fast_chain_bytes(&last_block, context)? > MAX_FAST_CHAIN_BYTES as u64 {
            return None;
        }
        let mut leader_vote = None;
        if !self.is_leader() {
            let statement = Prepare(last_block);
            let vote = self
                .prepares
                .list_matching(statement)
                .find(|vote| vote.signer == leader)?;
            leader_vote = self.verify_from(leader, vote);
            if leader_vote.is_none() {
                self.prepares.remove_vote(&vote);
            }
        }
        self.signer
            .vote_fast(&chain, block_count, leader_vote.as_ref())
            .ok()
    }

    /// Returns the memory of the blocks above the high certificate up to its descendant `last_block`.
    pub(super) fn count_fast_chain_bytes(
        &self,
        last_block: &BlockRef,
        context: &Context<'_>,
    ) -> Option<u64> {
        let find_offset =
            |block: &BlockRef| match context.store.get_tail().find_block(&block.digest) {
                Some(_) => Some(context.store.get_tail().get_offset_after(block.height)),
                None => Some(
                    context
                        .store
                        .find_accepted_position(&get_key(block))?
                        .offset,
                ),
            };
        let high_block = self.get_record().get_high_certificate().statement.0;
        find_offset(last_block)?.checked_sub(find_offset(&high_block)?)
    }

    pub(crate) fn handle_fast_vote(&mut self, vote: Signed<FastVote>) {
        let block = vote.statement.0;
        if self
            .record_vote(|agreement| &mut agreement.fast_votes, vote)
            .is_ok()
            && self.is_new_commit(&block)
            && !self.precedes_reset(&block)
        {
            self.fast_votes.update_quorums(vote.statement);
        }
    }

    pub(super) fn certify_fast_votes(&mut self, context: &mut Context<'_>) {
        while let Some(vote) = self.fast_votes.pop_highest_quorum() {
            if self.is_new_commit(&vote.0)
                && let Some(certificate) =
                    self.build_certificate(|agreement| &mut agreement.fast_votes, vote)
            {
                self.adopt_fast_certificate(certificate, context);
            }
        }
    }

    pub(super) fn adopt_fast_certificate(
        &mut self,
        certificate: Verified<Certificate<FastVote>>,
        context: &mut Context<'_>,
    ) {
        self.raise_commit_target(certificate.statement.0, context);
        (self.commit_certificate, self.fast_certificate) = (None, Some(certificate));
    }
}
