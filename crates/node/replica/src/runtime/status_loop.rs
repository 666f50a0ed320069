//! Answers status queries from the published snapshot, so they never wait for a stage. It also serves the epoch proofs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_admission::PauseSchedule;
use heronfield_membership::answer_question;
use heronfield_protocol::{PeerMessage, PublicKey, encode_value};
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::announcer::Announcer;
use super::filtered_io::FilteredIo;
use super::ordering_loop::OrderingCommand;
use super::port_hints::decode_hint;
use super::router::Router;
use crate::Endpoint;
use crate::first_use::decode_claim;

/// A further connection closes the oldest one.
const MAX_CONNECTION_COUNT: usize = 128;
/// The shortest time between two reads of one connection.
const QUERY_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct StatusLoop {
    router: Arc<Router>,
    /// Oldest first.
    ids: VecDeque<ConnectionId>,
    pauses: PauseSchedule,
    io: FilteredIo,
    announcer: Announcer,
}

impl StatusLoop {
    pub fn new(router: Arc<Router>, announcer: Announcer) -> Self {
        let io = FilteredIo::new(router.traffic_filter.clone());
        Self {
            router,
            ids: VecDeque::new(),
            pauses: PauseSchedule::default(),
            io,
            announcer,
        }
    }

    /// If `frame` is a claim of a first use, passes it to ordering, and returns the answer that is durable by now.
    fn answer_claim(&self, frame: &[u8], peer: &Peer) -> Option<Vec<u8>> {
        let (epoch, nonce) = decode_claim(frame)?;
        // The key must be the voter's in the epoch of the claim, and not that of its predecessor.
        let committee = self.router.peers.get_committee();
        let claimant = committee
            .find_participant(PublicKey(peer.public_key))
            .filter(|_| committee.get_epoch() == epoch);
        let answer = claimant.and_then(|claimant| {
            let command =
                OrderingCommand::Peer(claimant, PeerMessage::FirstUseClaim { epoch, nonce });
            self.router.ordering_loop.send_command(command);
            self.router.status.first_uses.lock().get(&claimant).copied()
        });
        Some(encode_value(&answer))
    }
}

impl Handler for StatusLoop {
    type Command = ();

    fn handle_command(&mut self, _: &mut Connections, (): ()) {}

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, peer: &Peer) {
        if self.announcer.finish_announcement(connections, id) {
            return;
        }
        if peer.hello.secret.is_some() {
            self.router.record_peer_process(connections, id, peer);
            return connections.remove_connection(id);
        }
        if self.ids.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest_id) = self.ids.pop_front()
        {
            connections.remove_connection(oldest_id);
        }
        self.ids.push_back(id);
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        if let Some(port) = decode_hint(frame)
            && let Some(peer) = connections.get_peer(id)
            && let Some(index) = self.router.find_replica(&PublicKey(peer.public_key))
            && let Some(mut address) = connections.get_remote_address(id)
        {
            address.set_port(port);
            self.router
                .peers
                .hinted_addresses
                .write()
                .insert(index, address);
        }
        let status = self.router.status.get_status();
        let answer = answer_question(frame, &self.router.peers.get_committee(), &status)
            .or_else(|| self.answer_claim(frame, connections.get_peer(id)?));
        let is_member = |peer: &Peer| self.router.is_known_key(&PublicKey(peer.public_key));
        if answer.is_none() && !connections.get_peer(id).is_some_and(is_member) {
            return connections.close_connection(id);
        }
        if self.io.accept_frame(Endpoint::Status, frame) {
            match answer {
                Some(answer) => _ = connections.send_frame(id, &answer),
                None => {
                    self.io
                        .send_frame(connections, id, Endpoint::Status, &encode_value(&*status))
                }
            }
            self.pauses
                .pause_connection(connections, id, QUERY_INTERVAL);
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, _: &CloseReason) {
        self.ids.retain(|other| *other != id);
    }

    fn handle_dial_failed(
        &mut self,
        connections: &mut Connections,
        id: ConnectionId,
        _: &CloseReason,
    ) {
        self.announcer.finish_announcement(connections, id);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        let deadline = self.pauses.resume_connections(connections);
        let due_at = self
            .announcer
            .start_announcements(connections, &self.router);
        let deadline = deadline.map_or(due_at, |deadline| deadline.min(due_at));
        self.io.send_due_frames(connections, Some(deadline))
    }
}
