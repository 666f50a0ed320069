//! Commit votes that complete a quorum and are then evicted from the receiver's vote log.

use std::collections::VecDeque;
use std::time::Duration;

use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::{
    BlockRef, Commit, Digest, Height, PeerMessage, ReplicaIndex, Signature, Signed, View,
};

use super::forks::push_bounded;
use super::{Delayed, Signer};

/// Lets the other replicas' votes arrive first.
const VOTE_DELAY: Duration = Duration::from_millis(20);
const FIRST_PADDING_HEIGHT: u64 = 1 << 60;

#[derive(Clone, Debug, Default)]
struct PeerState {
    /// The vote to send with the next message.
    queued_vote: Option<Signed<Commit>>,
    /// The view of the padding in the peer's vote log.
    padded_view: Option<View>,
}

/// The state of [`super::ByzantineBehavior::EvictCommitVotes`].
#[derive(Debug)]
pub(super) struct VoteEviction {
    /// The receivers' setting. Their vote logs hold four times as many votes.
    pub(super) window_block_count: u64,
    /// The view in the Byzantine replica's last heartbeat. It deviates only after the first.
    view: Option<View>,
    observed_commits: VecDeque<Commit>,
    peers: Vec<PeerState>,
}

impl VoteEviction {
    pub(super) fn new(replica_count: usize) -> Self {
        Self {
            window_block_count: heronfield_consensus_stage::ConsensusConfig::default()
                .window_block_count,
            view: None,
            observed_commits: VecDeque::new(),
            peers: vec![PeerState::default(); replica_count],
        }
    }

    /// Queues a vote once it is the only one that a quorum lacks.
    pub(super) fn observe_message(
        &mut self,
        sender: ReplicaIndex,
        message: &PeerMessage,
        signer: &Signer,
    ) {
        // The padding that evicts a vote uses up the next height.
        let height_stride = (self.window_block_count / 16).max(2);
        match message {
            PeerMessage::HandshakeRequest(_) => self.peers[usize::from(sender)].padded_view = None,
            PeerMessage::Commit(vote)
                if vote.statement.0.height.0.is_multiple_of(height_stride) =>
            {
                push_bounded(&mut self.observed_commits, vote.statement);
                let commits = self.observed_commits.iter();
                let vote_count = commits.filter(|&&commit| commit == vote.statement).count();
                if vote_count + 1 == signer.committee.get_quorum_size() {
                    let vote = signer.sign_statement(vote.statement);
                    for peer in &mut self.peers {
                        peer.queued_vote = Some(vote);
                    }
                }
            }
            _ => {}
        }
    }

    pub(super) fn rewrite_message(
        &mut self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
        signer: &Signer,
    ) -> Vec<Delayed<PeerMessage>> {
        if let PeerMessage::Heartbeat(heartbeat) = &mut message {
            self.view = Some(heartbeat.view);
            heartbeat.certificates = LatestCertificates::default();
        }
        let Some(view) = self.view else {
            return vec![(Duration::ZERO, message)];
        };
        let committee = &signer.committee;
        let (leader, fault_limit) = (
            committee.get_leader(view),
            committee.get_fault_limit() as u64,
        );
        // All Byzantine replicas exclude the same replicas.
        let mut excluded = (fault_limit + 1..=2 * fault_limit)
            .map(|distance| committee.get_leader(View(view.0 + distance)));
        if excluded.any(|peer| peer == receiver) {
            return Vec::new();
        }
        // Of several Byzantine replicas only one evicts its votes, or they would never be in a log together.
        let should_evict = signer.index != leader || fault_limit == 1;
        let mut messages = match message {
            PeerMessage::Checkpoint(_)
            | PeerMessage::Suspect(_)
            | PeerMessage::Timeout(_)
            | PeerMessage::Report(_)
            | PeerMessage::FastVote(_) => {
                vec![]
            }
            PeerMessage::Commit(_) if should_evict => vec![],
            message => vec![(Duration::ZERO, message)],
        };
        if should_evict {
            let votes = self.take_votes(receiver).into_iter();
            messages.extend(votes.map(|vote| (VOTE_DELAY, PeerMessage::Commit(vote))));
        }
        messages
    }

    /// Returns padding that leaves one entry of the log free, the queued vote, and one more of padding.
    fn take_votes(&mut self, receiver: ReplicaIndex) -> Vec<Signed<Commit>> {
        let peer = &mut self.peers[usize::from(receiver)];
        let Some(vote) = peer.queued_vote.take() else {
            return Vec::new();
        };
        let BlockRef { view, height, .. } = vote.statement.0;
        let build_padding = |height| Signed {
            statement: Commit(BlockRef {
                view,
                height: Height(height),
                digest: Digest::default(),
            }),
            signer: vote.signer,
            signature: Signature([1; 64]),
        };
        let mut votes = Vec::new();
        if peer.padded_view.replace(view) != Some(view) {
            let offsets = 1..4 * self.window_block_count;
            votes.extend(offsets.map(|offset| build_padding(FIRST_PADDING_HEIGHT + offset)));
        }
        votes.extend([vote, build_padding(height.0 + 1)]);
        votes
    }
}
