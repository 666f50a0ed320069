//! The leader's part: when a block is due, which requests it holds, and who is sent their bodies.

use std::time::Duration;

use heronfield_protocol::{Block, BlockContext, Height, InlineRequests, PeerMessage, ReplicaIndex};

use super::request_pool::{Batch, BatchRules, Credit};
use super::{Context, Dissemination};
use crate::block_store::count_header_bytes;
use crate::validation::is_valid_at;

/// The result of [`Dissemination::select_batch`].
#[derive(Debug)]
pub(crate) struct Selection {
    /// The requests of the next block, or `None` if no block is due.
    pub(crate) batch: Option<Batch>,
    /// When to select again even without an input.
    pub(crate) retry_at: Option<Duration>,
}

impl Dissemination {
    /// Selects the requests of the block after `parent`, which is empty unless it `can_hold_requests`.
    pub(crate) fn select_batch(
        &mut self,
        parent: &BlockContext,
        can_hold_requests: bool,
        context: &Context<'_>,
    ) -> Selection {
        let (flow_control, committee) = (&mut self.flow_control, &self.committee);
        let (tip_height, now) = (context.store.get_tip().height, context.now.monotonic);
        flow_control.record_delays(
            context.peers.get_round_trip(),
            context.peers.get_vote_delay(),
        );
        flow_control.record_commit(tip_height, now);
        flow_control.release_lanes(now);
        let credit = match can_hold_requests {
            true => {
                flow_control.compute_credit(self.relay_budget.get_min_window_bytes(now), committee)
            }
            false => Credit::default(),
        };
        if credit.can_serve_lanes && credit.relay_bytes.min(credit.sent_bytes) == 0 {
            self.relay_budget.record_full_window(now);
        }
        let idle_block_at = flow_control.get_idle_block_time();
        let due_at = match self.pool.has_waiting_requests(credit) {
            true => flow_control.compute_batch_time(tip_height, &self.config, committee),
            false => idle_block_at,
        };
        let due_at = match self.relay_budget.is_link_full(now) {
            true => due_at.max(flow_control.get_full_link_batch_time()),
            false => due_at,
        };
        if now < due_at.min(idle_block_at) {
            return Selection {
                batch: None,
                retry_at: Some(due_at.min(idle_block_at)),
            };
        }
        let calendar_time = context.clock.choose_calendar_time(parent, context.now);
        let lifetime = self.config.max_request_lifetime;
        let inventories = self
            .links
            .collect_inventories(committee, context.peers, now);
        let report_timeout = flow_control.get_uplink_delay();
        let rules = BatchRules {
            is_valid: &|request| is_valid_at(request, calendar_time, lifetime),
            plan_relay: &|request, arrival| {
                inventories.plan_relay(request, arrival, report_timeout)
            },
            credit,
        };
        let batch = self.pool.take_batch(context.role.view, rules);
        flow_control.record_batch(&batch, now);
        Selection {
            batch: (!batch.requests.is_empty() || now >= idle_block_at).then_some(batch),
            // Requests that remain wait for a report, whose arrival repeats the selection.
            retry_at: (now < idle_block_at).then_some(idle_block_at),
        }
    }

    /// See [`super::flow_control::FlowControl::compute_paced_interval`].
    pub(crate) fn compute_paced_interval(&self, round_trip: Duration) -> Duration {
        self.flow_control.compute_paced_interval(round_trip)
    }

    /// Returns the time since the last proposal in this view, or zero before the first.
    pub(crate) fn get_time_since_proposal(&self, now: Duration) -> Duration {
        self.flow_control.get_time_since_proposal(now)
    }

    /// Charges `block` to the windows, and sends the bodies of its `batch` ahead of the proposal.
    pub(crate) fn relay_batch(&mut self, block: &Block, batch: &Batch, context: &mut Context<'_>) {
        let header_bytes = count_header_bytes(block) * self.committee.get_peer_count();
        self.flow_control
            .record_proposal(block.height, batch, header_bytes, context.now.monotonic);
        self.relay_budget.charge_bytes(header_bytes);
        for (request, receiver_count) in batch.list_receiver_counts() {
            self.relay_budget.charge_request(request, receiver_count);
        }
        self.send_inline_bodies(batch, context);
    }

    /// Records that `sender` has the proposals up to `received_height`, and the requests of `short_ids`.
    pub(crate) fn handle_inventory(
        &mut self,
        sender: ReplicaIndex,
        received_height: Height,
        short_ids: &[u64],
        context: &mut Context<'_>,
    ) {
        self.links[sender]
            .inventory
            .record_report(received_height, short_ids);
        let inventories =
            self.links
                .collect_inventories(&self.committee, context.peers, context.now.monotonic);
        self.flow_control
            .uplink
            .record_reception(inventories.compute_received_height(), context.now.monotonic);
    }

    /// Sends each follower the bodies that it lacks, ahead of the proposal. One that is joining lacks all, and
    /// gets them within its window and the budget for its fetches.
    fn send_inline_bodies(&mut self, batch: &Batch, context: &mut Context<'_>) {
        // The factor of two lets the window double in each round trip.
        let target_delay = 2 * self.flow_control.get_uplink_delay();
        for receiver in self.committee.list_replicas() {
            let peer = &mut context.peers[receiver];
            let is_joining = peer.is_live(context.now.monotonic)
                && peer.get_report().is_some_and(|report| report.is_joining);
            let requests = if is_joining
                && peer.can_be_served(context.now.monotonic)
                && self.links[receiver].joining_window.reserve_bytes(
                    batch.byte_count,
                    target_delay,
                    context.now.monotonic,
                ) {
                peer.charge_served_bytes(batch.byte_count, context.now.monotonic);
                batch.requests.clone()
            } else {
                batch.list_relayed_requests(receiver)
            };
            if !requests.is_empty() {
                let message = PeerMessage::InlineRequests(InlineRequests { receiver, requests });
                context.outbox.send_message(receiver, message);
            }
        }
    }
}
