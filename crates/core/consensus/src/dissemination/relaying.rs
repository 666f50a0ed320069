//! A follower relays the requests of the banks that avoid the leader, and every relayer keeps to its budget.
//!
//! The follower sends the bodies to all replicas at once, so the leader only has to name them in a block. That
//! takes one more message delay than the leader's own relay. They share the window of the lane, so a backlog waits
//! in the follower's pool.

use std::time::Duration;

use heronfield_protocol::{Delivery, InlineRequests, PeerMessage, Request};

use super::{Context, Dissemination};

impl Dissemination {
    /// Relays the next batch if it is due. Returns when to call it again, if requests may be waiting.
    pub(crate) fn relay_requests(&mut self, context: &mut Context<'_>) -> Option<Duration> {
        let (index, now) = (self.index, context.now.monotonic);
        if !self.has_unrelayed_requests || !self.can_use_lane(context) {
            return None;
        }
        if self.lane.window.is_full() {
            self.relay_budget.record_full_window(now);
            return None;
        }
        if now < self.next_relay_at {
            return Some(self.next_relay_at);
        }
        // Each batch costs every replica a message, and there are 3f relayers.
        let fault_limit = self.committee.get_fault_limit() as u32;
        self.next_relay_at = now + self.config.min_block_interval * fault_limit / 2;
        let is_relayed =
            |request: &Request, _| request.get_header().get_delivery() == Delivery::Relayed(index);
        let requests = self.take_lane_requests(&is_relayed, context);
        self.has_unrelayed_requests = !requests.is_empty();
        if requests.is_empty() {
            return None;
        }
        let receivers = Vec::from_iter(context.peers.list_live(now).map(|(receiver, _)| receiver));
        for request in &requests {
            self.relay_budget.charge_request(request, receivers.len());
        }
        for receiver in receivers {
            let requests = requests.clone();
            let message = PeerMessage::InlineRequests(InlineRequests { receiver, requests });
            context.outbox.send_message(receiver, message);
        }
        self.lane
            .push_requests(requests, true, context.store.get_tail(), now);
        Some(self.next_relay_at)
    }

    /// Redirects the sessions for which this replica has relayed the most, if it has exceeded its budget or its link.
    /// Banks may ignore that, so a leader also limits what it sends.
    pub(crate) fn enforce_relay_budget(&mut self, context: &mut Context<'_>) {
        let (flow_control, now) = (&mut self.flow_control, context.now.monotonic);
        if self.relay_budget.is_congested(now) {
            let rank = self.committee.get_quorum_peer_count();
            let round_trip = context
                .peers
                .select_delay(rank, now, |peer| Some(peer.get_last_round_trip()));
            let min_round_trip = flow_control.get_min_round_trip();
            flow_control
                .uplink
                .limit_queue(round_trip, min_round_trip, now);
        } else {
            flow_control.uplink.remove_queue_limit();
        }
        let redirects = self.relay_budget.take_redirects(now);
        context.outbox.refusals.extend(redirects);
    }

    pub(crate) fn record_full_link(&mut self, now: Duration) {
        self.relay_budget.link_full_at = Some(now);
    }
}
