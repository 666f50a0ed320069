//! The event loop of the state-transfer connections, apart from consensus so that bulk data never
//! queues ahead of a vote.

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_protocol::ReplicaIndex;
use heronfield_transport::{CloseReason, ConnectionId, ConnectionKind, Connections, Handler, Peer};

use super::authorizer::get_limits;
use super::budget::ByteBudget;
use super::filtered_io::FilteredIo;
use super::peer_links::{PeerLinks, get_peer_index};
use super::router::Router;
use crate::Endpoint;

/// The most bytes from one peer that may wait for the state stages.
const PEER_BUDGET_SIZE: usize = 16 << 20;
/// Added to the size of each message, so that the budget limits the message count too.
const MESSAGE_OVERHEAD_SIZE: usize = 16 << 10;
/// How often the budget of a paused peer is checked.
const RESUME_INTERVAL: Duration = Duration::from_millis(1);

/// Sends `frame` to `receiver`, or drops it.
pub(super) struct TransferCommand {
    pub receiver: ReplicaIndex,
    pub frame: Vec<u8>,
}

pub(super) struct TransferLoop {
    router: Arc<Router>,
    links: PeerLinks,
    io: FilteredIo,
    /// Indexed by peer.
    budgets: Vec<ByteBudget>,
    paused_ids: Vec<ConnectionId>,
}

impl TransferLoop {
    pub fn new(links: PeerLinks, router: Arc<Router>) -> Self {
        Self {
            links,
            io: FilteredIo::new(router.traffic_filter.clone()),
            budgets: router
                .replica_keys
                .iter()
                .map(|_| ByteBudget::new(PEER_BUDGET_SIZE))
                .collect(),
            paused_ids: Vec::new(),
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
        // The receiver asks again for a dropped answer; a disconnect would lose the queued ones too.
        let limits = get_limits(ConnectionKind::StateTransfer);
        let has_capacity =
            |queued_size| queued_size + 2 * limits.max_frame_size <= limits.max_queued_size;
        if let Some(id) = self.links.get_connection(receiver)
            && connections.get_queued_size(id).is_some_and(has_capacity)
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
        let budget = &self.budgets[usize::from(sender)];
        // Frames that were read before the pause still arrive, up to a margin; then they are dropped.
        if budget.get_charged_size() < 2 * PEER_BUDGET_SIZE {
            self.router.send_to_state(
                routed_input,
                Some(budget.charge_bytes(frame.len() + MESSAGE_OVERHEAD_SIZE)),
            );
        }
        if budget.is_exhausted() && !self.paused_ids.contains(&id) {
            connections.set_paused(id, true);
            self.paused_ids.push(id);
        }
    }

    fn handle_disconnected(&mut self, _: &mut Connections, id: ConnectionId, reason: &CloseReason) {
        self.links.record_disconnect(id, reason);
    }

    fn finish_iteration(&mut self, connections: &mut Connections) -> Option<Instant> {
        self.links.start_dials(connections);
        let has_budget =
            |id: &mut ConnectionId| !self.budgets[usize::from(get_peer_index(*id))].is_exhausted();
        for id in self.paused_ids.extract_if(.., has_budget) {
            connections.set_paused(id, false);
        }
        let deadline =
            (!self.paused_ids.is_empty()).then(|| connections.get_time() + RESUME_INTERVAL);
        self.io.send_due_frames(connections, deadline)
    }
}
