//! The event loop of the state-transfer connections, apart from consensus so that bulk data never
//! queues ahead of a vote.

use std::sync::Arc;
use std::time::Instant;

use heronfield_admission::{TransferStage, can_queue_transfer_message};
use heronfield_protocol::ReplicaIndex;
use heronfield_transport::{CloseReason, ConnectionId, Connections, Handler, Peer};

use super::filtered_io::FilteredIo;
use super::peer_links::{PeerLinks, get_peer_index};
use super::router::Router;
use crate::Endpoint;

/// Sends `frame` to `receiver`, or drops it.
pub(super) struct TransferCommand {
    pub receiver: ReplicaIndex,
    pub frame: Vec<u8>,
}

pub(super) struct TransferLoop {
    router: Arc<Router>,
    links: PeerLinks,
    io: FilteredIo,
    stage: TransferStage<ConnectionId>,
}

impl TransferLoop {
    pub fn new(links: PeerLinks, router: Arc<Router>) -> Self {
        Self {
            links,
            io: FilteredIo::new(router.traffic_filter.clone()),
            stage: TransferStage::default(),
            router,
        }
    }
}

impl Handler for TransferLoop {
    type Command = TransferCommand;

    fn handle_command(
        &mut self,
        connections: &mut Connections,
        TransferCommand { receiver, frame }: TransferCommand,
    ) {
        if let Some(id) = self.links.get_connection(receiver)
            && connections
                .get_queued_size(id)
                .is_some_and(can_queue_transfer_message)
        {
            self.io
                .send_frame(connections, id, Endpoint::StateTransfer(receiver), &frame);
        }
    }

    fn handle_connected(&mut self, connections: &mut Connections, id: ConnectionId, _: &Peer) {
        self.links.record_connect(connections, id);
    }

    fn handle_frame(&mut self, connections: &mut Connections, id: ConnectionId, frame: &[u8]) {
        let sender = get_peer_index(id);
        if !self.io.accept_frame(Endpoint::StateTransfer(sender), frame) {
            return;
        }
        let Some(routed_input) = heronfield_state::route_peer_message(sender, frame) else {
            tracing::warn!(%sender, frame_size = frame.len(), "malformed state-transfer message");
            return connections.close_connection(id);
        };
        if let Some(charge) = self.stage.admit_frame(connections, id, sender, frame.len()) {
            self.router.send_to_state(routed_input, Some(charge));
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.links.record_disconnect(id, reason);
    }

    fn handle_dial_failed(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.links.record_dial_failure(id, reason);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.links.update_connections(connections);
        let deadline = self.stage.resume_connections(connections);
        self.io.send_due_frames(connections, deadline)
    }
}
