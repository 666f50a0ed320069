//! Proposals whose parent names requests in a view that the receiver will lead.

use heronfield_protocol::{Block, BlockHeader, Committee, PeerMessage, ReplicaIndex, View};

/// The state of [`super::ByzantineBehavior::FutureAncestors`]: the last false parent that each peer was given.
#[derive(Debug, Default)]
pub(super) struct FutureAncestors(std::collections::BTreeMap<ReplicaIndex, Block>);

impl FutureAncestors {
    /// Replaces the first proposal with requests in each view, drops the later ones, and serves the
    /// false parent.
    pub(super) fn rewrite_message(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
        committee: &Committee,
    ) -> Option<PeerMessage> {
        let ancestor = self.0.get(&receiver);
        match &mut message {
            PeerMessage::Blocks { digest, blocks } => {
                let ancestor = ancestor.filter(|ancestor| ancestor.get_digest() == *digest);
                *blocks = Vec::from_iter(ancestor.cloned());
            }
            PeerMessage::Proposal(proposal)
                if ancestor.is_some_and(|ancestor| ancestor.view > proposal.block.view) =>
            {
                return None;
            }
            PeerMessage::Proposal(proposal) if !proposal.block.request_digests.is_empty() => {
                let mut header = BlockHeader::clone(&proposal.block);
                let mut views = (header.view.0..).map(View);
                let ancestor = Block::new(BlockHeader {
                    view: views.find(|&view| committee.get_leader(view) == receiver)?,
                    ..header.clone()
                });
                header.height = ancestor.height.get_next();
                header.parent_digest = ancestor.get_digest();
                proposal.block = Block::new(header);
                self.0.insert(receiver, ancestor);
            }
            _ => {}
        }
        Some(message)
    }
}
