//! Byzantine behaviors against relays, redirects and the end of the leader's duty at a certificate.

use heronfield_protocol::peer_message::LatestCertificates;
use heronfield_protocol::{BankMessage, PeerMessage, ReplicaIndex, Reply, View};
use rand::RngExt;

use super::ByzantineReplica;

/// Sends no vote, and no certificate that would reveal one.
pub(super) fn withhold_votes(mut message: PeerMessage) -> Option<PeerMessage> {
    match &mut message {
        PeerMessage::Prepare(_) | PeerMessage::Commit(_) | PeerMessage::FastVote(_) => return None,
        PeerMessage::Heartbeat(heartbeat) => {
            (heartbeat.prepared, heartbeat.certificates) = (None, LatestCertificates::default());
        }
        _ => {}
    }
    Some(message)
}

impl ByzantineReplica {
    pub(super) fn withhold_relays(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        if let PeerMessage::Heartbeat(heartbeat) = &message {
            self.view = heartbeat.view;
        }
        let leader = self.signer.committee.get_leader(self.view);
        let is_withheld = matches!(
            message,
            PeerMessage::InlineRequests(_) | PeerMessage::Requests(_)
        ) && ![receiver, self.signer.index].contains(&leader);
        (!is_withheld).then_some(message)
    }

    pub(super) fn misdirect_bank(&mut self, reply: Reply) -> BankMessage {
        let is_leader = self.signer.committee.get_leader(reply.view) == self.signer.index;
        // A follower that redirected often would have nothing left to withhold.
        match self.random.random_bool(if is_leader { 0.5 } else { 0.001 }) {
            true => BankMessage::Redirect,
            false => BankMessage::Forwarded(reply.request_digest),
        }
    }

    pub(super) fn hide_certificates(
        &self,
        receiver: ReplicaIndex,
        mut message: PeerMessage,
    ) -> Option<PeerMessage> {
        let committee = &self.signer.committee;
        // All Byzantine replicas exclude the f replicas before the leader.
        let is_excluded = |view: View| {
            let replica_count = committee.get_replica_count() as u64;
            (1..=committee.get_fault_limit() as u64).any(|distance| {
                committee.get_leader(View(view.0 + replica_count - distance)) == receiver
            })
        };
        let is_sent = match &mut message {
            PeerMessage::Proposal(proposal) => !is_excluded(proposal.block.view),
            PeerMessage::Prepare(vote) => !is_excluded(vote.statement.0.view),
            PeerMessage::Commit(_) | PeerMessage::FastVote(_) => false,
            PeerMessage::Heartbeat(heartbeat) => {
                (heartbeat.prepared, heartbeat.certificates) =
                    (None, LatestCertificates::default());
                true
            }
            _ => true,
        };
        is_sent.then_some(message)
    }
}
