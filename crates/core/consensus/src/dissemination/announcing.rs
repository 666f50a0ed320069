//! Announces this replica's overdue requests, and takes those of its peers. See [`super::lane`].

use std::cell::{LazyCell, RefCell};
use std::time::Duration;

use hashbrown::HashSet;
use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::{
    BankMessage, BlockRef, Delivery, Digest, Height, PeerMessage, ReplicaIndex, Request, Timestamp,
};

use super::lane_window::compute_lane_weight;
use super::request_pool::RequestPool;
use super::uplink::MIN_UPLINK_BYTES;
use super::{Context, Dissemination};
use crate::Outbox;
use crate::block_store::{BlockStore, WalLimit, get_key, get_parent_key};
use crate::config::{IDLE_BLOCK_INTERVAL, TICK_INTERVAL, TIMEOUT_MARGIN};
use crate::validation::is_valid_at;

/// A request this close to its expiry may be dropped by an honest leader.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);

/// Returns the requests of `block` and of its stored ancestors above the tip.
fn collect_chain_digests(block: BlockRef, store: &BlockStore) -> HashSet<Digest> {
    let nodes = std::iter::successors(store.get_node(&get_key(&block)), |child| {
        store.get_node(&get_parent_key(&child.block))
    });
    nodes
        .flat_map(|node| &node.block.request_digests)
        .copied()
        .collect()
}

/// Returns the check whether a request that was announced at some time has committed or expired.
fn build_resolution_check(
    pool: &RequestPool,
    calendar_time: Timestamp,
) -> impl Fn(&Request, Duration) -> bool {
    let min_expires_at = calendar_time.saturating_add(EXPIRY_MARGIN);
    move |request, announced_at| {
        request.get_header().expires_at < min_expires_at
            || !pool.has_request_since(&request.get_digest(), announced_at)
    }
}

impl Dissemination {
    /// Announces overdue requests as far as the lane has room.
    pub(crate) fn announce_overdue_requests(&mut self, context: &mut Context<'_>) {
        let (index, now) = (self.index, context.now.monotonic);
        if !self.can_use_lane(context) {
            return;
        }
        self.repeat_overdue_announcements(context);
        // A request is overdue after two vote delays, or once an honest leader's proposal would have arrived.
        let proposal_delay = TIMEOUT_MARGIN + context.peers.get_round_trip() / 2;
        let delay = TICK_INTERVAL + proposal_delay.min(2 * context.peers.get_vote_delay());
        let arrived_before = now.saturating_sub(delay);
        // A bank sends a request beyond its relayer only once it is overdue.
        let is_overdue = |request: &Request, arrived_at| {
            arrived_at < arrived_before
                || matches!(request.get_header().get_delivery(), Delivery::Relayed(relayer) if relayer != index)
        };
        let mut messages = self.lane.announce_relayed(arrived_before, now);
        // Every peer may lack a flood's requests, and this replica's votes would wait behind their copies.
        let max_bank_weight = MIN_UPLINK_BYTES / self.committee.get_peer_count().max(1);
        let is_link_thin = self.relay_budget.is_link_thin(now);
        let bank_weights = is_link_thin.then(|| RefCell::new(self.lane.sum_bank_weights()));
        let take_bank_weight = |request: &Request| {
            bank_weights.as_ref().is_none_or(|weights| {
                let mut weights = weights.borrow_mut();
                let weight = weights.entry(request.get_header().bank_id).or_default();
                let has_capacity = *weight < max_bank_weight;
                *weight += compute_lane_weight(request);
                has_capacity
            })
        };
        let is_selected = |request: &Request, arrived_at| {
            is_overdue(request, arrived_at) && take_bank_weight(request)
        };
        let requests = self.take_lane_requests(&is_selected, context);
        if !requests.is_empty() {
            messages.extend(self.lane.push_requests(
                requests,
                false,
                context.store.get_tail(),
                now,
            ));
        }
        for message in messages {
            context.outbox.broadcast_message(message);
        }
    }

    /// A replica that lags cannot tell which requests have committed.
    pub(super) fn can_use_lane(&self, context: &Context<'_>) -> bool {
        !context.role.is_leader()
            && !context.store.is_behind()
            && self.links[self.index].has_lane_budget(context.now.monotonic)
    }

    /// Adds the banks' requests that satisfy `is_selected` to the lane's window, while that has room.
    pub(super) fn take_lane_requests(
        &mut self,
        is_selected: &dyn Fn(&Request, Duration) -> bool,
        context: &Context<'_>,
    ) -> Vec<Request> {
        let calendar_time = context.store.get_tail().get_calendar_time();
        let lifetime = self.config.max_request_lifetime;
        let is_valid = |request: &Request| is_valid_at(request, calendar_time, lifetime);
        let requests = self
            .pool
            .take_overdue(is_selected, &mut self.lane.window, &is_valid);
        // Twice what a peer charges for the digests and the bodies, so that no peer drops them.
        self.links[self.index].charge_lane_items(4 * requests.len(), context.now.monotonic);
        requests
    }

    fn repeat_overdue_announcements(&mut self, context: &mut Context<'_>) {
        let (view, leader) = (context.role.view, context.role.leader);
        let is_waiting = |request: &Request| {
            let digest = request.get_digest();
            self.pool.has_request(&digest) && !self.pool.is_proposed_in(&digest, view)
        };
        // The leader fetches and proposes a request within two round trips, and waits for no sync.
        let timeout = TIMEOUT_MARGIN / 2 + 2 * context.peers.get_round_trip();
        for (receiver, message) in self.lane.repeat_overdue(
            leader,
            context.peers,
            is_waiting,
            timeout,
            context.now.monotonic,
        ) {
            if let PeerMessage::Announcement { digests, .. } = &message
                && self.links[self.index]
                    .charge_lane_items(2 * digests.len(), context.now.monotonic)
            {
                context.outbox.send_message(receiver, message);
            }
        }
    }

    /// Sends all pending announcements to `peer`, which has reconnected or emptied its pool.
    pub(crate) fn repeat_announcements(&mut self, peer: ReplicaIndex, outbox: &mut Outbox) {
        for message in self.lane.repeat_announcements(peer) {
            outbox.send_message(peer, message);
        }
    }

    /// Retires the oldest announcements whose requests have all committed or expired.
    pub(crate) fn resolve_announcements(&mut self, store: &BlockStore) {
        let is_resolved = build_resolution_check(&self.pool, store.get_tail().get_calendar_time());
        self.lane
            .resolve_requests(is_resolved, store.get_tip().height);
    }

    /// Returns since when the leader must order an announcement that the chain of `certified_block` lacks, on the
    /// clock of `monitor_time`. The blocks before it, and the empty ones that any leader adds meanwhile, must be
    /// within `wal_limit`, whatever else the leader orders later.
    pub(crate) fn find_lane_due_time(
        &mut self,
        certified_block: BlockRef,
        wal_limit: Option<WalLimit>,
        monitor_time: Duration,
        context: &Context<'_>,
    ) -> Option<Duration> {
        let (tail, now) = (context.store.get_tail(), context.now.monotonic);
        let has_capacity_after = |height: Height, announced_at: Duration| {
            let offset = tail.get_offset_after(height);
            let idle_count = (now - announced_at).div_duration_f64(IDLE_BLOCK_INTERVAL);
            let height = Height(height.0 + idle_count as u64).min(tail.get_tip().height);
            wal_limit.is_none_or(|limit| {
                tail.count_wal_bytes(limit.base_height, height, offset) <= limit.max_bytes
            })
        };
        let peer_count = self.committee.get_quorum_peer_count();
        let is_resolved = build_resolution_check(&self.pool, tail.get_calendar_time());
        let digests = LazyCell::new(|| collect_chain_digests(certified_block, context.store));
        let is_certified = |request: &Request| digests.contains(&request.get_digest());
        self.lane.start_deadlines(
            peer_count,
            has_capacity_after,
            is_resolved,
            is_certified,
            monitor_time,
        )
    }

    /// Answers with the requests that this replica lacks. A leader gives the others priority.
    pub(crate) fn handle_announcement(
        &mut self,
        sender: ReplicaIndex,
        committed_until: Timestamp,
        number: u64,
        digests: &[Digest],
        context: &mut Context<'_>,
    ) {
        if digests.len() > self.lane.window.get_max_request_count()
            || !self.links[sender].charge_lane_items(digests.len(), context.now.monotonic)
        {
            return;
        }
        let mut missing_indexes = Vec::new();
        for (index, digest) in (0..).zip(digests) {
            if context.role.is_leader() {
                // A sender that skipped the block with this request waits until it is ordered again.
                self.recent_requests.forget_commit(digest, committed_until);
            }
            // A replica that is behind cannot vote either, and needs its link for the committed blocks.
            let is_known = !context.role.is_participating()
                || context.store.is_behind()
                || self.recent_requests.has_request(digest)
                || match context.role.is_leader() {
                    true => self
                        .pool
                        .promote_request(sender, digest, context.now.monotonic),
                    false => self.pool.has_request(digest),
                };
            missing_indexes.extend((!is_known).then_some(index));
        }
        let message = PeerMessage::Acknowledgement {
            number,
            missing_indexes,
        };
        context.outbox.send_message(sender, message);
    }

    pub(crate) fn handle_acknowledgement(
        &mut self,
        sender: ReplicaIndex,
        number: u64,
        missing_indexes: &[u16],
        context: &mut Context<'_>,
    ) {
        if let Some(requests) =
            self.lane
                .record_acknowledgement(sender, number, missing_indexes, context.now.monotonic)
        {
            if sender == context.role.leader {
                context
                    .outbox
                    .refusals
                    .extend(requests.iter().map(|request| {
                        AddressedMessage::address_to_sender(
                            request,
                            BankMessage::Forwarded(request.get_digest()),
                        )
                    }));
            }
            context
                .outbox
                .send_message(sender, PeerMessage::Requests(requests));
            // The connection is FIFO, so the answer to this shows that the requests have arrived.
            context.outbox.send_message(
                sender,
                PeerMessage::Announcement {
                    committed_until: Timestamp(0),
                    number,
                    digests: Vec::new(),
                },
            );
        }
    }
}
