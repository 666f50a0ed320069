//! The rules of fast votes and of the reports that carry them into the next view.
//!
//! A fast vote is for an ancestor of the replica's last prepare vote, or for that block, so blocks with 3f
//! of them lie on the one chain of their view's certificates. It extends a high certificate of its own
//! view, and stays in the record until a higher certificate includes or excludes its block.

use heronfield_protocol::view_start::{FastChain, MAX_FAST_CHAIN_LENGTH};
use heronfield_protocol::{
    Block, BlockRef, Certificate, FastVote, Height, Prepare, Signed, View, ViewReport,
};

use super::{RuleViolation, Signer, check_above, is_linked};
use crate::Verified;
use crate::pending_record::Withheld;

impl Signer {
    /// Returns the block whose child is next for a fast vote, and the highest height that may have one.
    pub fn find_fast_vote_range(&self) -> Option<(BlockRef, Height)> {
        let high_block = self.record.high_certificate.statement.0;
        self.check_voting(high_block.view).ok()?;
        let last_vote = self.record.last_fast_vote.map(|vote| vote.0);
        let parent = last_vote.filter(|_| !self.record.fast_chain.contents_digests.is_empty());
        let max_height = Height(high_block.height.0 + MAX_FAST_CHAIN_LENGTH as u64);
        Some((parent.unwrap_or(high_block), max_height))
    }

    /// Casts fast votes for the first `block_count` blocks of `chain`, which runs from the start of
    /// [`Self::find_fast_vote_range`] to the last prepare vote. A follower needs the leader's prepare
    /// vote for the last of them.
    pub fn vote_fast(
        &mut self,
        chain: &[Block],
        block_count: usize,
        leader_vote: Option<&Verified<Signed<Prepare>>>,
    ) -> Result<(), RuleViolation> {
        let (Some((parent, max_height)), Some(blocks @ [first, ..])) =
            (self.find_fast_vote_range(), chain.get(..block_count))
        else {
            return Err(RuleViolation::Unanchored);
        };
        let (last, prepared) = (
            blocks[block_count - 1].get_ref(),
            chain[chain.len() - 1].get_ref(),
        );
        let leader = self.identity.committee.get_leader(parent.view);
        let is_signed = leader_vote.map_or(leader == self.identity.index, |vote| {
            (vote.signer, vote.statement) == (leader, Prepare(last))
        });
        let digests = blocks.iter().map(Block::get_contents_digest);
        // This also shows that the blocks are of one view and that a report can name them.
        let is_derivable = digests.clone().fold(parent, BlockRef::derive_child) == last;
        if !(is_signed && is_derivable && is_linked(chain))
            || last.height > max_height
            || self.record.last_prepare != Some(Prepare(prepared))
        {
            return Err(RuleViolation::Unanchored);
        }
        check_above(FastVote(first.get_ref()), self.record.last_fast_vote)?;
        self.record.last_fast_vote = Some(FastVote(last));
        self.record.fast_chain.contents_digests.extend(digests);
        self.record.fast_chain.leader_signature = leader_vote.map(|vote| vote.signature);
        for block in blocks {
            self.withhold_statement(Withheld::FastVote(FastVote(block.get_ref())));
        }
        Ok(())
    }

    /// Makes `certificate` the high certificate if it is higher, and keeps the fast votes that extend it.
    pub(super) fn raise_high_certificate(&mut self, certificate: &Certificate<Prepare>) {
        let record = &mut self.record;
        if certificate.get_slot() <= record.high_certificate.get_slot() {
            return;
        }
        let covered_count = record
            .fast_chain
            .list_blocks(record.high_certificate.statement.0)
            .position(|block| block == certificate.statement.0)
            .filter(|&count| count < record.fast_chain.contents_digests.len());
        match covered_count {
            Some(count) => drop(record.fast_chain.contents_digests.drain(..count)),
            None => record.fast_chain = FastChain::default(),
        }
        record.high_certificate = certificate.clone();
    }

    /// Returns the report of the last view that the replica has left, unless it has a certificate from
    /// a later one. Until then nothing in the report changes.
    pub(super) fn build_report(&self) -> Option<Withheld> {
        let record = &self.record;
        let view = match record.timeout_evidence {
            Some(_) => record.get_view(),
            None => View(record.get_view().0.checked_sub(1)?),
        };
        let high_block = record.high_certificate.statement.0;
        let can_report = self.is_handshake_complete
            && !record.is_fenced()
            && record.get_unapplied_reset().is_none();
        (can_report && high_block.view <= view).then(|| Withheld::Report {
            report: ViewReport {
                view,
                high_block,
                last_digest: record.fast_chain.get_last_block(high_block).digest,
            },
            chain: record.fast_chain.clone(),
            high_certificate: record.high_certificate.clone(),
        })
    }
}
