//! A leader that makes f+1 followers cast fast votes for blocks that no other replica holds.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{Block, BlockHeader, PeerMessage, Prepare, ReplicaIndex, Timestamp};

use super::{ByzantineReplica, Delayed};

const BLOCK_COUNT: usize = 28;
const REQUESTS_PER_BLOCK: usize = 8_192;
/// Building all blocks at once would delay the heartbeats beyond the silence timeout.
const BLOCKS_PER_MESSAGE: usize = 4;
/// Lets the followers verify the request before a block names it.
const PROPOSAL_DELAY: Duration = Duration::from_millis(10);

/// What one follower has received.
#[derive(Debug)]
struct PrivateChain {
    last_block: Block,
    has_started: bool,
    block_count: usize,
}

#[derive(Debug, Default)]
pub(super) struct PrivateChains(BTreeMap<ReplicaIndex, PrivateChain>);

impl ByzantineReplica {
    /// Passes one proposal unchanged. From the next on, sends heartbeats and the chain of `receiver`.
    pub(super) fn send_private_chain(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> Vec<Delayed<PeerMessage>> {
        let mut chain = self.private_chains.0.remove(&receiver);
        match (&mut chain, &message) {
            (None, PeerMessage::Proposal(proposal)) => {
                chain = Some(PrivateChain {
                    last_block: proposal.block.clone(),
                    has_started: false,
                    block_count: 0,
                });
            }
            (Some(chain), PeerMessage::Proposal(_)) => chain.has_started = true,
            _ => {}
        }
        let is_heartbeat = matches!(
            message,
            PeerMessage::Heartbeat(_) | PeerMessage::HeartbeatEcho(_)
        );
        let started = chain.as_mut().filter(|chain| chain.has_started);
        let mut messages = Vec::from_iter(
            (started.is_none() || is_heartbeat).then_some((Duration::ZERO, message)),
        );
        let holder_count = self.signer.committee.get_fault_limit() + 1;
        if let Some(chain) = started
            && self.signer.is_among_next_peers(receiver, holder_count)
        {
            for _ in 0..BLOCKS_PER_MESSAGE.min(BLOCK_COUNT - chain.block_count) {
                self.extend_private_chain(receiver, chain, &mut messages);
            }
        }
        self.private_chains
            .0
            .extend(chain.map(|chain| (receiver, chain)));
        messages
    }

    fn extend_private_chain(
        &mut self,
        receiver: ReplicaIndex,
        chain: &mut PrivateChain,
        messages: &mut Vec<Delayed<PeerMessage>>,
    ) {
        let parent = &chain.last_block;
        let mut header = BlockHeader {
            height: parent.height.get_next(),
            parent_digest: parent.get_digest(),
            timestamp: Timestamp(parent.timestamp.0 + 1 + u64::from(receiver.0)),
            ..BlockHeader::clone(parent)
        };
        if chain.block_count == 0 {
            self.calendar_time = parent.calendar_time;
            let request = self.forge_request(1);
            header.request_digests = vec![request.get_digest(); REQUESTS_PER_BLOCK];
            messages.push((Duration::ZERO, PeerMessage::Requests(vec![request])));
        }
        (chain.last_block, chain.block_count) = (Block::new(header), chain.block_count + 1);
        let vote = self
            .signer
            .sign_statement(Prepare(chain.last_block.get_ref()));
        let proposal = PeerMessage::Proposal(Box::new(Proposal {
            block: chain.last_block.clone(),
            view_proof: None,
            view_start: None,
        }));
        messages.extend(
            [proposal, PeerMessage::Prepare(vote)].map(|message| (PROPOSAL_DELAY, message)),
        );
    }
}
