//! Announces this replica's overdue requests, and takes those of its peers. See [`super::lane`].

use std::time::Duration;

use heronfield_protocol::{BankId, Digest, Height, PeerMessage, ReplicaIndex, Request, Timestamp};

use super::request_pool::RequestPool;
use super::{Context, Dissemination};
use crate::Outbox;
use crate::block_store::{BlockStore, WalLimit};
use crate::config::{IDLE_BLOCK_INTERVAL, TICK_INTERVAL};
use crate::validation::is_valid_at;

/// A request this close to its expiry may be dropped by an honest leader.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);
/// An announcement that no block names is repeated after this time plus three vote delays, which is
/// before it is late.
const REPEAT_MARGIN: Duration = Duration::from_millis(100);
/// A proposal arrives at least a round trip before its block commits. With longer round trips than this, the
/// lack of one makes a request overdue sooner.
const PROPOSAL_MARGIN: Duration = Duration::from_millis(100);

/// What a follower may demand of the leader at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AnnouncementLimits {
    /// When a block of the view was first proven committed.
    pub(crate) first_commit_at: Option<Duration>,
    /// The payload weight per second that a full lane admits.
    pub(crate) lane_rate: f64,
    /// Whether a late checkpoint keeps the leader from ordering requests.
    pub(crate) is_leader_throttled: bool,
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
    pub(crate) fn get_lane_size(&self) -> usize {
        self.lane.window.size
    }

    pub(crate) fn is_lane_full(&self) -> bool {
        self.lane.window.is_full()
    }

    /// Announces overdue requests as far as the lane has room. Returns the known banks of those that the
    /// leader could have proposed and has not.
    pub(crate) fn announce_overdue_requests(
        &mut self,
        limits: AnnouncementLimits,
        context: &mut Context<'_>,
    ) -> Vec<BankId> {
        // Until the view commits, its leader may not have entered it. A replica that lags cannot tell
        // which requests have committed.
        if context.role.is_leader() || context.store.is_behind() {
            return Vec::new();
        }
        let arrived_before = context
            .now
            .monotonic
            .saturating_sub(TICK_INTERVAL + 2 * context.peers.get_vote_delay());
        if limits.first_commit_at.is_none()
            || !self.links[self.index].has_lane_budget(context.now.monotonic)
        {
            return Vec::new();
        }
        self.repeat_overdue_announcements(context);
        let (calendar_time, lifetime) = (
            context.store.get_tail().get_calendar_time(),
            self.config.max_request_lifetime,
        );
        self.lane.window.add_credit(limits.lane_rate);
        let view = context.role.view;
        let unproposed_before = arrived_before
            + context
                .peers
                .get_round_trip()
                .saturating_sub(PROPOSAL_MARGIN);
        let is_overdue = |arrived_at, proposed_in| match proposed_in == Some(view) {
            true => arrived_at < arrived_before,
            false => arrived_at < unproposed_before,
        };
        let requests = self
            .pool
            .take_overdue(&is_overdue, &mut self.lane.window, &|request| {
                is_valid_at(request, calendar_time, lifetime)
            });
        // A new leader needs time for the backlog of the view change.
        let can_leader_order =
            limits.first_commit_at <= Some(arrived_before) && !limits.is_leader_throttled;
        let mut delayed_banks = Vec::new();
        for request in requests.iter().filter(|_| can_leader_order) {
            let bank_id = request.get_header().bank_id;
            if self.session_keys.has_bank(bank_id)
                && !self.pool.is_proposed_in(&request.get_digest(), view)
            {
                delayed_banks.push(bank_id);
            }
        }
        if !requests.is_empty() {
            // Twice what a peer charges for the digests and the bodies, so that no peer drops them.
            self.links[self.index].charge_lane_items(4 * requests.len(), context.now.monotonic);
            let message = self.lane.announce_requests(
                requests,
                context.store.get_tip().height,
                context.store.get_tail().get_tip_timestamp(),
                context.now.monotonic,
            );
            context.outbox.broadcast_message(message);
        }
        delayed_banks
    }

    fn repeat_overdue_announcements(&mut self, context: &mut Context<'_>) {
        let (view, leader) = (context.role.view, context.role.leader);
        let is_waiting = |request: &Request| {
            let digest = request.get_digest();
            self.pool.has_request(&digest) && !self.pool.is_proposed_in(&digest, view)
        };
        let timeout = REPEAT_MARGIN + 3 * context.peers.get_vote_delay();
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

    /// Returns since when the leader must order an announcement, on the clock of `monitor_time`. The blocks
    /// before it, and the empty ones that any leader adds meanwhile, must be within `wal_limit`, whatever
    /// else the leader orders later.
    pub(crate) fn find_lane_due_time(
        &mut self,
        wal_limit: Option<WalLimit>,
        monitor_time: Duration,
        context: &Context<'_>,
    ) -> Option<Duration> {
        let (tail, now) = (context.store.get_tail(), context.now.monotonic);
        let has_room_after = |height: Height, announced_at: Duration| {
            let offset = tail.get_offset_after(height);
            let idle_count = (now - announced_at).div_duration_f64(IDLE_BLOCK_INTERVAL);
            let height = Height(height.0 + idle_count as u64).min(tail.get_tip().height);
            wal_limit.is_none_or(|limit| {
                tail.count_wal_bytes(limit.base_height, height, offset) <= limit.max_bytes
            })
        };
        let peer_count = self.committee.get_quorum_peer_count();
        let is_resolved = build_resolution_check(&self.pool, tail.get_calendar_time());
        self.lane
            .start_deadlines(peer_count, has_room_after, is_resolved, monitor_time)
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
            let is_known = !context.role.is_participating()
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
