//! The order in which a saturated machine serves the handshakes of banks, which is that of the real listener.

use std::cmp::Reverse;

use heronfield_transport::compute_dial_rank;

use super::{Channel, Network, NetworkEvent, NodeId, Route};

impl Network {
    pub(super) fn start_handshake(&mut self, route: Route) {
        if route.channel != Channel::Bank || self.bank_handshake_wait.is_zero() {
            return self.open_connection(route);
        }
        if !self.can_connect(route) {
            return;
        }
        let (machine, bank) = (
            route.sender.min(route.receiver),
            route.sender.max(route.receiver),
        );
        let rank = compute_dial_rank(bank as u64, machine, self.routes_by_sender[bank].len());
        let waiting = self.waiting_handshakes.entry(machine).or_default();
        if waiting.is_empty() {
            let event = NetworkEvent::HandshakeTurn(machine);
            self.events
                .push_event(self.now + self.bank_handshake_wait, event);
        }
        waiting.insert((rank, Reverse(self.now), route));
    }

    pub(super) fn serve_handshake(&mut self, machine: NodeId) {
        let waiting = self.waiting_handshakes.entry(machine).or_default();
        let next = waiting.pop_first();
        if !waiting.is_empty() {
            let event = NetworkEvent::HandshakeTurn(machine);
            self.events
                .push_event(self.now + self.bank_handshake_wait, event);
        }
        if let Some((.., route)) = next {
            self.open_connection(route);
        }
    }
}
