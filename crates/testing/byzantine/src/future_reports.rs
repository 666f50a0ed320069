//! A leader that ends its view, and reports fast votes for blocks that are dated up to 4 s ahead.

use std::time::Duration;

use heronfield_protocol::view_start::{MAX_FAST_CHAIN_LENGTH, ReportMessage};
use heronfield_protocol::{Block, BlockHeader, Digest, PeerMessage, ReplicaIndex};

use super::Signer;

/// The leader withholds its proposals after this many, one of which gets its high certificate.
const PROPOSAL_COUNT: usize = 20;
/// The largest step between two blocks with fast votes.
const TIMESTAMP_STEP: Duration = Duration::from_millis(125);

/// The state of [`super::ByzantineBehavior::FutureReports`].
#[derive(Debug, Default)]
pub(super) struct FutureReports {
    /// The proposals of its last view that were sent.
    proposals: Vec<Block>,
    reported_blocks: Vec<Block>,
    /// The reported blocks to send with the next message, and their receivers.
    fetches: Vec<(ReplicaIndex, Block)>,
}

impl FutureReports {
    pub(super) fn record_fetch(&mut self, sender: ReplicaIndex, digest: Digest) {
        let mut blocks = self.reported_blocks.iter();
        if let Some(block) = blocks.find(|block| block.get_digest() == digest)
            && self.fetches.len() < MAX_FAST_CHAIN_LENGTH
        {
            self.fetches.push((sender, block.clone()));
        }
    }

    pub(super) fn rewrite_message(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
        signer: &Signer,
    ) -> Vec<PeerMessage> {
        let is_sent = match &mut message {
            PeerMessage::Proposal(proposal) => self.admit_proposal(&proposal.block),
            PeerMessage::Report(report) => {
                self.forge_chain(report, signer);
                true
            }
            _ => true,
        };
        let fetches = self.fetches.extract_if(.., |fetch| fetch.0 == receiver);
        let responses = fetches.map(|(_, block)| PeerMessage::ReportedBlock {
            block,
            requests: Vec::new(),
        });
        responses.chain(is_sent.then_some(message)).collect()
    }

    fn admit_proposal(&mut self, block: &Block) -> bool {
        self.proposals.retain(|known| known.view == block.view);
        if !self.proposals.contains(block) && self.proposals.len() < PROPOSAL_COUNT {
            self.proposals.push(block.clone());
        }
        self.proposals.contains(block)
    }

    /// Replaces the chain of `report`, if its high certificate is for one of this replica's proposals.
    fn forge_chain(&mut self, report: &mut ReportMessage, signer: &Signer) {
        let high_block = report.high_certificate.statement.0;
        let mut proposals = self.proposals.iter();
        let parent = proposals.find(|block| block.get_ref() == high_block);
        let chain = std::iter::successors(parent.cloned(), |parent| {
            Some(Block::new(BlockHeader {
                height: parent.height.get_next(),
                parent_digest: parent.get_digest(),
                timestamp: parent.timestamp.saturating_add(TIMESTAMP_STEP),
                request_digests: Vec::new(),
                ..BlockHeader::clone(parent)
            }))
        });
        self.reported_blocks = chain.skip(1).take(MAX_FAST_CHAIN_LENGTH).collect();
        if parent.is_some() {
            let digests = self.reported_blocks.iter().map(Block::get_contents_digest);
            report.chain_report.chain.contents_digests = digests.collect();
            signer.sign_chain(&mut report.chain_report);
        }
    }
}
