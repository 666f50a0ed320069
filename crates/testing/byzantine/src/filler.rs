//! Work for the leader that no bank has requested: forged requests, replayed ones and repeated fetches.

use std::collections::VecDeque;

use heronfield_protocol::request::MAX_REQUEST_OPERATIONS;
use heronfield_protocol::{Digest, PeerMessage, ReplicaIndex, Request, Timestamp};

use super::ByzantineReplica;

/// Twice the peak load, at 20 heartbeats per second.
pub(super) const PADDING_COUNT: usize = 2;
/// More than the leader can order.
pub(super) const FLOOD_COUNT: usize = 64;
/// Holds the direct requests of several round trips at the peak load.
const MAX_RELAYED_COUNT: usize = 4_096;
/// The requests that [`super::ByzantineBehavior::ReplayRequests`] submits with each heartbeat.
const REPLAY_COUNT: usize = 8;
/// The copies of one body that [`super::ByzantineBehavior::RepeatFetches`] requests with each vote.
const FETCH_INDEX_COUNT: usize = 1_024;

/// The latest direct requests that a leader has sent ahead of its proposals, oldest first.
#[derive(Debug, Default)]
pub(super) struct RelayedRequests(VecDeque<Request>);

impl RelayedRequests {
    pub(super) fn record_requests(&mut self, requests: &[Request]) {
        let direct = requests
            .iter()
            .filter(|request| request.get_header().route.is_direct());
        self.0.extend(direct.cloned());
        self.0
            .drain(..self.0.len().saturating_sub(MAX_RELAYED_COUNT));
    }

    pub(super) fn has_request(&self, digest: Digest) -> bool {
        self.0
            .iter()
            .rev()
            .any(|request| request.get_digest() == digest)
    }
}

impl ByzantineReplica {
    /// Adds `request_count` forged requests to each heartbeat for the leader.
    pub(super) fn add_filler(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
        request_count: usize,
    ) -> Vec<PeerMessage> {
        if !self.is_heartbeat_for_leader(receiver, &message) {
            return vec![message];
        }
        let requests =
            (0..request_count).map(|_| self.forge_request(MAX_REQUEST_OPERATIONS as u16));
        vec![message, PeerMessage::Requests(requests.collect())]
    }

    pub(super) fn replay_requests(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> Vec<PeerMessage> {
        if !self.is_heartbeat_for_leader(receiver, &message) {
            return vec![message];
        }
        let requests = Vec::from_iter(self.relayed_requests.0.iter().take(REPLAY_COUNT).cloned());
        let announcement = PeerMessage::Announcement {
            committed_until: Timestamp(u64::MAX),
            number: u64::MAX,
            digests: requests.iter().map(Request::get_digest).collect(),
        };
        vec![message, announcement, PeerMessage::Requests(requests)]
    }

    pub(super) fn repeat_fetches(
        &self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> Vec<PeerMessage> {
        match &message {
            PeerMessage::Inventory { .. } => vec![],
            PeerMessage::Prepare(vote)
                if self.signer.committee.get_leader(vote.statement.0.view) == receiver =>
            {
                let fetch = PeerMessage::GetBodies {
                    block_digest: vote.statement.0.digest,
                    indexes: vec![0; FETCH_INDEX_COUNT],
                };
                vec![message, fetch]
            }
            _ => vec![message],
        }
    }

    fn is_heartbeat_for_leader(&self, receiver: ReplicaIndex, message: &PeerMessage) -> bool {
        matches!(message, PeerMessage::Heartbeat(heartbeat)
            if self.signer.committee.get_leader(heartbeat.view) == receiver)
    }
}
