//! Routes the messages of peers and banks to the components.

use heronfield_protocol::authenticator::SessionCredential;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::{
    Digest, InlineRequests, Now, PeerMessage, Prepare, ReplicaIndex, Signed, TimeoutCertificate,
    VerifiedRequest,
};

use super::Consensus;
use crate::block_sync::{serve_blocks, serve_bodies, serve_reported_block};
use crate::{Participation, VerificationResult};

/// What a peer's message means for the start-up handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakeEvent {
    /// The peer has answered a handshake request.
    Answered {
        /// The nonce of the request.
        nonce: u64,
        /// Whether the peer has lost its own voting record.
        is_record_lost: bool,
    },
    /// The peer holds a signature that the voting record lacks. The replica has stopped voting, and
    /// needs a new handshake.
    LossDetected,
}

impl Consensus {
    /// Admits requests that banks sent on their own connections.
    pub fn handle_requests(&mut self, requests: Vec<VerifiedRequest>, now: Now) {
        self.call_dissemination(now, |dissemination, context| {
            dissemination.handle_requests(requests, context)
        });
    }

    /// Stores the MAC key that a bank has shared on its own connection.
    pub fn handle_bank_session(&mut self, credential: SessionCredential) {
        self.dissemination.handle_bank_session(credential);
    }

    /// Records that the banks fill this replica's link, so that a leader must spend little of it.
    pub fn handle_full_link(&mut self, now: Now) {
        self.dissemination.record_full_link(now.monotonic);
    }

    /// Admits the requests of a peer whose signatures have been verified.
    pub fn handle_verification(&mut self, result: VerificationResult, now: Now) {
        self.verification.record_result(&result);
        let (sender, valid) = (result.sender, result.valid);
        // Only a block's proposer has verified every signature. Its other voters may have checked MACs.
        let must_be_valid = result.block_key.is_none_or(|key| {
            let node = self.store.get_node(&key);
            node.is_some_and(|node| self.get_committee().get_leader(node.block.view) == sender)
        });
        if must_be_valid && !result.invalid.is_empty() {
            self.peers.ban_peer(sender, now.monotonic);
        }
        match result.block_key {
            Some(key) => self.call_block_sync(now, |sync, context| {
                let requests = valid.into_iter().map(VerifiedRequest::into_request);
                sync.handle_verified_bodies(sender, key, requests.collect(), context)
            }),
            None => self.call_dissemination(now, |dissemination, context| {
                dissemination.handle_verified_requests(sender, valid, context)
            }),
        }
    }

    /// Records a message from the authenticated `sender`, unless that is banned or no peer.
    #[must_use]
    pub fn handle_message(
        &mut self,
        sender: ReplicaIndex,
        message: PeerMessage,
        now: Now,
    ) -> Option<HandshakeEvent> {
        let is_peer = sender != self.agreement.get_role().index
            && self.get_committee().get_key(sender).is_some();
        if !is_peer || !self.peers[sender].record_message(now.monotonic) {
            return None;
        }
        let event = match &message {
            _ if self.agreement.detect_loss(sender, &message) => {
                self.set_participation(Participation::Following, now);
                Some(HandshakeEvent::LossDetected)
            }
            PeerMessage::HandshakeResponse(response) => Some(HandshakeEvent::Answered {
                nonce: response.nonce,
                is_record_lost: response.is_record_lost,
            }),
            _ => None,
        };
        self.dispatch_message(sender, message, now);
        event
    }

    pub(super) fn dispatch_message(
        &mut self,
        sender: ReplicaIndex,
        message: PeerMessage,
        now: Now,
    ) {
        let statement = message.get_statement();
        if statement.is_some_and(|statement| statement.get_signer() != sender) {
            return self.peers.ban_peer(sender, now.monotonic);
        }
        match message {
            PeerMessage::Proposal(proposal) => self.handle_proposal(sender, *proposal, now),
            PeerMessage::Prepare(vote) => self.handle_prepare(vote, now),
            PeerMessage::Commit(vote) => self.agreement.handle_commit(vote),
            PeerMessage::FastVote(vote) => self.agreement.handle_fast_vote(vote),
            PeerMessage::Checkpoint(vote) => self.agreement.handle_checkpoint_vote(vote),
            PeerMessage::Suspect(suspect) => self.agreement.handle_suspect(suspect),
            PeerMessage::Timeout(timeout) => self.call_agreement(now, |agreement, context| {
                agreement.handle_timeout(*timeout, context)
            }),
            PeerMessage::NewView(proof) => self.handle_view_proof(sender, *proof, now),
            PeerMessage::Report(message) => self.agreement.handle_report(sender, message),
            PeerMessage::ReportedBlock { block, requests } => self
                .agreement
                .handle_reported_block(sender, block, requests),
            PeerMessage::ViewChangeRequest(view) => self
                .call_agreement(now, |agreement, context| {
                    agreement.handle_view_change_request(sender, view, context)
                }),

            PeerMessage::Requests(requests)
            | PeerMessage::InlineRequests(InlineRequests { requests, .. }) => self
                .call_dissemination(now, |dissemination, context| {
                    dissemination.handle_peer_requests(sender, requests, context)
                }),
            PeerMessage::Announcement {
                committed_until: until,
                number,
                digests,
            } => self.call_dissemination(now, |dissemination, context| {
                dissemination.handle_announcement(sender, until, number, &digests, context)
            }),
            PeerMessage::Acknowledgement {
                number,
                missing_indexes,
            } => self.call_dissemination(now, |dissemination, context| {
                dissemination.handle_acknowledgement(sender, number, &missing_indexes, context)
            }),
            PeerMessage::Inventory {
                received_height,
                short_ids,
            } => self.call_dissemination(now, |dissemination, context| {
                dissemination.handle_inventory(sender, received_height, &short_ids, context)
            }),

            PeerMessage::GetBlocks { digest, min_height } => self
                .call_block_sync(now, |_, context| {
                    serve_blocks(sender, digest, min_height, context)
                }),
            PeerMessage::Blocks { digest, blocks } => self.call_block_sync(now, |sync, context| {
                sync.handle_blocks(sender, digest, blocks, context)
            }),
            PeerMessage::GetBodies {
                block_digest,
                indexes,
            } => self.handle_body_fetch(sender, block_digest, &indexes, now),
            PeerMessage::Bodies {
                block_digest,
                requests,
            } => self.call_block_sync(now, |sync, context| {
                sync.handle_bodies(sender, block_digest, requests, context)
            }),
            PeerMessage::GetReportedBlock(digest) => self.call_block_sync(now, |_, context| {
                serve_reported_block(sender, digest, context)
            }),

            PeerMessage::Heartbeat(heartbeat) => self.handle_heartbeat(sender, *heartbeat, now),
            PeerMessage::HeartbeatEcho(sent_at_us) => self.handle_echo(sender, sent_at_us, now),
            // The stage that owns this engine handles these.
            PeerMessage::Epoch(_)
            | PeerMessage::EpochProof(_)
            | PeerMessage::FirstUseClaim { .. }
            | PeerMessage::FirstUse(_) => {}
            PeerMessage::HandshakeRequest(nonce) => self.serve_handshake(sender, nonce, now),
            PeerMessage::HandshakeResponse(response) => {
                self.handle_handshake_response(sender, *response, now)
            }
        }
        self.apply_agreement_events(now);
    }

    /// A prepare also releases the leader's uplink, sooner and more evenly than the follower's next inventory.
    fn handle_prepare(&mut self, vote: Signed<Prepare>, now: Now) {
        let block = vote.statement.0;
        if self.is_leader() && block.view == self.get_view() {
            self.call_dissemination(now, |dissemination, context| {
                dissemination.handle_inventory(vote.signer, block.height, &[], context)
            });
        }
        self.agreement.handle_prepare(vote);
    }

    fn handle_proposal(&mut self, sender: ReplicaIndex, proposal: Proposal, now: Now) {
        let Proposal {
            block,
            view_proof,
            view_start,
        } = proposal;
        if sender != self.get_committee().get_leader(block.view) {
            return self.peers.ban_peer(sender, now.monotonic);
        }
        // Every component must have entered `block.view` before the block claims its requests.
        if let Some(proof) = view_proof.filter(|proof| proof.get_opened_view() == block.view) {
            self.handle_view_proof(sender, proof, now);
        }
        self.call_agreement(now, |agreement, context| {
            agreement.handle_proposal(sender, block, view_start, context)
        });
    }

    pub(super) fn handle_view_proof(
        &mut self,
        sender: ReplicaIndex,
        proof: TimeoutCertificate,
        now: Now,
    ) {
        self.call_agreement(now, |agreement, context| {
            agreement.handle_view_proof(sender, proof, context)
        });
    }

    fn handle_body_fetch(&mut self, peer: ReplicaIndex, digest: Digest, indexes: &[u16], now: Now) {
        if self.call_block_sync(now, |_, context| {
            serve_bodies(peer, digest, indexes, context)
        }) {
            self.dissemination
                .record_fetch(peer, &self.peers, now.monotonic);
        }
    }
}
