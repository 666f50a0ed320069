//! Replaces the chain that a leader proposes with another, validly signed one.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::{
    Block, BlockHeader, BlockRef, Commit, Digest, FastVote, PeerMessage, Prepare, RulesVersion,
    Timestamp,
};
use rand::{Rng, RngExt};

use super::Signer;
use super::history::MAX_ITEM_COUNT;

/// How the first block of a fork differs from the honest proposal.
#[derive(Clone, Copy, Debug)]
pub enum ForkKind {
    /// It is valid, and has the same parent and the requests in reverse order.
    Sibling,
    /// It extends an older block.
    Reverted,
    /// It extends this block.
    ChildOf(BlockRef),
    /// It has the same parent and content that no honest leader proposes.
    Invalid,
}

#[derive(Debug, Default)]
pub struct Forks {
    /// Recent honest proposals, oldest first.
    honest_blocks: VecDeque<Block>,
    /// The digest of each recent honest proposal of this replica, and its replacement.
    replacements: VecDeque<(Digest, Block)>,
}

pub(super) fn push_bounded<T>(items: &mut VecDeque<T>, item: T) {
    if items.len() == MAX_ITEM_COUNT {
        items.pop_front();
    }
    items.push_back(item);
}

impl Forks {
    /// Remembers `block` as a possible parent and as a source of requests to replay.
    pub fn record_block(&mut self, block: &Block) {
        push_bounded(&mut self.honest_blocks, block.clone());
    }

    /// Makes a proposal, a vote or a report refer to the fork. Other messages are unchanged.
    pub(super) fn rewrite_message(
        &mut self,
        kind: ForkKind,
        mut message: PeerMessage,
        signer: &Signer,
        random: &mut impl Rng,
    ) -> PeerMessage {
        match &mut message {
            PeerMessage::Proposal(proposal) => {
                proposal.block = self.replace_block(kind, &proposal.block, random);
            }
            PeerMessage::Prepare(vote) => {
                if let Some(block) = self.find_replacement(vote.statement.0.digest) {
                    *vote = signer.sign_statement(Prepare(block.get_ref()));
                }
            }
            PeerMessage::Commit(vote) => {
                if let Some(block) = self.find_replacement(vote.statement.0.digest) {
                    *vote = signer.sign_statement(Commit(block.get_ref()));
                }
            }
            PeerMessage::FastVote(vote) => {
                if let Some(block) = self.find_replacement(vote.statement.0.digest) {
                    *vote = signer.sign_statement(FastVote(block.get_ref()));
                }
            }
            PeerMessage::Report(message) => {
                let report = &mut message.chain_report;
                let blocks =
                    Vec::from_iter(report.chain.list_blocks(report.report.statement.high_block));
                for (digest, block) in report.chain.contents_digests.iter_mut().zip(&blocks[1..]) {
                    if let Some(replacement) = self.find_replacement(block.digest) {
                        *digest = replacement.get_contents_digest();
                    }
                }
                signer.sign_chain(report);
            }
            _ => {}
        }
        message
    }

    pub(super) fn find_replacement(&self, honest_digest: Digest) -> Option<&Block> {
        let mut replacements = self.replacements.iter().rev();
        let replacement = replacements.find(|(digest, _)| *digest == honest_digest);
        replacement.map(|(_, block)| block)
    }

    fn replace_block(&mut self, kind: ForkKind, block: &Block, random: &mut impl Rng) -> Block {
        if let Some(replacement) = self.find_replacement(block.get_digest()) {
            return replacement.clone();
        }
        let mut header = BlockHeader::clone(block);
        header.timestamp = Timestamp(header.timestamp.0 + 1);
        let parent = self.find_replacement(block.parent_digest);
        match (parent.filter(|parent| parent.view == block.view), kind) {
            (Some(parent), _) => set_parent(&mut header, parent.get_ref()),
            (None, ForkKind::Sibling) => header.request_digests.reverse(),
            (None, ForkKind::Reverted) => {
                let height = block
                    .height
                    .0
                    .saturating_sub([2, 2, 3, 6][random.random_range(0..4)]);
                let mut old_blocks = self.honest_blocks.iter().rev();
                if let Some(ancestor) = old_blocks.find(|block| block.height.0 == height) {
                    set_parent(&mut header, ancestor.get_ref());
                }
            }
            (None, ForkKind::ChildOf(parent)) => set_parent(&mut header, parent),
            (None, ForkKind::Invalid) => self.invalidate_header(&mut header, random),
        }
        let replacement = Block::new(header);
        let entry = (block.get_digest(), replacement.clone());
        push_bounded(&mut self.replacements, entry);
        replacement
    }

    fn invalidate_header(&self, header: &mut BlockHeader, random: &mut impl Rng) {
        let old_blocks = self.honest_blocks.iter();
        let old_digests = old_blocks.flat_map(|block| block.request_digests.iter().copied());
        match random.random_range(0..10) {
            0 => header.request_digests.extend(old_digests.take(4)),
            1 => header.request_digests.extend(old_digests.rev().take(4)),
            2 => header.request_digests.extend_from_within(..),
            3 => header.request_digests.push(Digest(random.random())),
            4 => header.timestamp = header.timestamp.saturating_add(Duration::from_secs(86_400)),
            5 => header.timestamp = Timestamp(0),
            6 => header.calendar_time = Timestamp(u64::MAX),
            7 => header.calendar_time = Timestamp(0),
            8 => (header.rules, header.calendar_time) = (RulesVersion::V1, header.timestamp),
            _ => header.epoch.0 += 1,
        }
    }
}

fn set_parent(header: &mut BlockHeader, parent: BlockRef) {
    header.parent_digest = parent.digest;
    header.height = parent.height.get_next();
}
