//! Answers peers' fetches and handshakes, within a budget per peer, in every phase.

use heronfield_protocol::block::MAX_BLOCK_BYTES;
use heronfield_protocol::peer_message::{HandshakeResponse, WitnessedVotes};
use heronfield_protocol::{Block, Digest, Height, Now, PeerMessage, ReplicaIndex, Request};

use super::Consensus;

/// A response stops growing at this size.
pub(super) const MAX_HEADER_RESPONSE_BYTES: usize = 1 << 20;

/// Returns the size that `block` adds to a response.
pub(super) fn count_header_bytes(block: &Block) -> usize {
    128 + block.request_digests.len() * size_of::<Digest>()
}

impl Consensus {
    pub(super) fn serve_blocks(
        &mut self,
        peer: ReplicaIndex,
        digest: Digest,
        min_height: Height,
        now: Now,
    ) {
        if !self.peers[peer].can_be_served(now.monotonic) {
            return;
        }
        let mut blocks = Vec::new();
        let mut byte_count = 0;
        let mut next_digest = digest;
        while byte_count < MAX_HEADER_RESPONSE_BYTES
            && let Some(block) = self
                .find_header(next_digest)
                .filter(|block| block.height >= min_height)
        {
            byte_count += count_header_bytes(block);
            next_digest = block.parent_digest;
            blocks.push(block.clone());
        }
        self.peers[peer].charge_served_bytes(byte_count, now.monotonic);
        self.outbox
            .send_message(peer, PeerMessage::Blocks { digest, blocks });
    }

    pub(super) fn serve_bodies(
        &mut self,
        peer: ReplicaIndex,
        block_digest: Digest,
        indexes: &[u16],
        now: Now,
    ) {
        if !self.peers[peer].can_be_served(now.monotonic) {
            return;
        }
        let committed = self.tail.find_block(&block_digest);
        let pending = self
            .tree
            .find_key(block_digest)
            .and_then(|key| self.tree.get_node(&key));
        let mut byte_count = 0;
        let requests: Vec<Request> = indexes
            .iter()
            .filter_map(|&index| match committed {
                Some(full) => full.requests.get(usize::from(index)),
                None => pending?.get_request(index.into()),
            })
            .take_while(|request| {
                byte_count += request.as_bytes().len();
                byte_count <= MAX_BLOCK_BYTES
            })
            .cloned()
            .collect();
        self.peers[peer].charge_served_bytes(byte_count + indexes.len(), now.monotonic);
        if self.peers[peer]
            .report
            .is_some_and(|report| report.is_ready)
        {
            self.peers[peer].inventory.record_fetch(now.monotonic);
        }
        let response = PeerMessage::Bodies {
            block_digest,
            requests,
        };
        self.outbox.send_message(peer, response);
    }

    pub(super) fn serve_handshake(&mut self, peer: ReplicaIndex, nonce: u64, now: Now) {
        if self.reserve_small_response(peer, now) {
            let response = HandshakeResponse {
                nonce,
                view_proof: self.get_record().get_view_proof().cloned(),
                evidence: self.view.evidence.as_deref().cloned(),
                witnessed: self.get_witnessed_votes(peer),
                is_record_lost: self.get_record().is_fenced(),
                certificates: self.get_latest_certificates(),
            };
            self.outbox
                .send_message(peer, PeerMessage::HandshakeResponse(Box::new(response)));
        }
    }

    /// Charges `peer` for a small response, and returns whether its budget allows one.
    pub(super) fn reserve_small_response(&mut self, peer: ReplicaIndex, now: Now) -> bool {
        let can_be_served = self.peers[peer].can_be_served(now.monotonic);
        if can_be_served {
            self.peers[peer].charge_served_bytes(0, now.monotonic);
        }
        can_be_served
    }

    pub(super) fn get_witnessed_votes(&self, signer: ReplicaIndex) -> WitnessedVotes {
        WitnessedVotes {
            prepare: self.prepares.get_latest(signer),
            commit: self.commits.get_latest(signer),
            fast_vote: self.fast_votes.get_latest(signer),
            timeout: self.timeouts.get_latest(signer),
        }
    }

    pub(super) fn find_header(&self, digest: Digest) -> Option<&Block> {
        match self.tree.find_key(digest) {
            Some(key) => Some(&self.tree.get_node(&key)?.block),
            None => Some(&self.tail.find_block(&digest)?.block),
        }
    }
}
