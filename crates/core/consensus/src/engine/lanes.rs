//! Announces this replica's overdue requests, and takes those of its peers. See [`crate::lane`].

use std::time::Duration;

use heronfield_protocol::{Digest, Height, Now, PeerMessage, ReplicaIndex, Request, Timestamp};

use super::Consensus;
use crate::config::{IDLE_BLOCK_INTERVAL, TICK_INTERVAL};
use crate::request_pool::RequestPool;
use crate::validation::is_valid_at;

/// A request this close to its expiry may be dropped by an honest leader.
const EXPIRY_MARGIN: Duration = Duration::from_secs(1);
/// An announcement that no block names is repeated after this time plus three vote delays, which is
/// before it is late.
const REPEAT_MARGIN: Duration = Duration::from_millis(100);
/// A proposal arrives at least a round trip before its block commits. With longer round trips than this, the
/// lack of one makes a request overdue sooner.
const PROPOSAL_MARGIN: Duration = Duration::from_millis(100);

/// Returns the check whether a request that was announced at some time has committed or expired.
fn build_settlement_check(
    pool: &RequestPool,
    calendar_time: Timestamp,
) -> impl Fn(&Request, Duration) -> bool {
    let min_expires_at = calendar_time.saturating_add(EXPIRY_MARGIN);
    move |request, announced_at| {
        request.get_header().expires_at < min_expires_at
            || !pool.has_request_since(&request.get_digest(), announced_at)
    }
}

impl Consensus {
    pub(super) fn announce_overdue_requests(&mut self, now: Now) {
        // Until the view commits, its leader may not have entered it. A replica that lags cannot tell
        // which requests have committed.
        if self.is_leader() || self.is_behind() {
            return;
        }
        let arrived_before = now
            .monotonic
            .saturating_sub(TICK_INTERVAL + 2 * self.vote_delay);
        if self.view.first_commit_at.is_none()
            || !self.peers[self.index].has_lane_budget(now.monotonic)
        {
            return;
        }
        self.repeat_overdue_announcements(now);
        let (calendar_time, lifetime) = (self.tail.get_calendar_time(), self.max_request_lifetime);
        let rate = self
            .monitor
            .compute_lane_rate(self.lane.window.size, self.vote_delay);
        self.lane.window.add_credit(rate);
        let view = self.get_view();
        let unproposed_before = arrived_before + self.round_trip.saturating_sub(PROPOSAL_MARGIN);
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
            self.view.first_commit_at <= Some(arrived_before) && !self.is_awaiting_checkpoints(now);
        for request in requests.iter().filter(|_| can_leader_order) {
            let bank_id = request.get_header().bank_id;
            if self.session_keys.has_bank(bank_id)
                && !self.pool.is_proposed_in(&request.get_digest(), view)
            {
                self.monitor.record_delayed_bank(bank_id);
            }
        }
        if !requests.is_empty() {
            // Twice what a peer charges for the digests and the bodies, so that no peer drops them.
            self.peers[self.index].charge_lane_items(4 * requests.len(), now.monotonic);
            let message = self.lane.announce_requests(
                requests,
                self.tail.get_tip().height,
                self.tail.get_tip_timestamp(),
                now.monotonic,
            );
            self.outbox.broadcast_message(message);
        }
    }

    fn repeat_overdue_announcements(&mut self, now: Now) {
        let (view, leader) = (self.get_view(), self.get_leader());
        let is_waiting = |request: &Request| {
            let digest = request.get_digest();
            self.pool.has_request(&digest) && !self.pool.is_proposed_in(&digest, view)
        };
        let timeout = REPEAT_MARGIN + 3 * self.vote_delay;
        for (receiver, message) in
            self.lane
                .repeat_overdue(leader, &self.peers, is_waiting, timeout, now.monotonic)
        {
            if let PeerMessage::Announcement { digests, .. } = &message
                && self.peers[self.index].charge_lane_items(2 * digests.len(), now.monotonic)
            {
                self.outbox.send_message(receiver, message);
            }
        }
    }

    pub(super) fn settle_lane(&mut self) {
        let is_settled = build_settlement_check(&self.pool, self.tail.get_calendar_time());
        self.lane
            .settle_requests(is_settled, self.tail.get_tip().height);
    }

    fn is_awaiting_checkpoints(&self, now: Now) -> bool {
        self.compute_run_ahead(&self.get_tip_position()) > self.config.run_ahead_bytes / 2
            && self.is_honest_checkpoint_late(now)
    }

    /// Returns since when the leader must order an announcement. The blocks before it, and the empty ones that any
    /// leader adds meanwhile, must be within half of the run-ahead bound, whatever else the leader orders later.
    pub(super) fn find_lane_due_time(&mut self, now: Now) -> Option<Duration> {
        let max_bytes = self.config.run_ahead_bytes / 2;
        let is_throttled = self.is_awaiting_checkpoints(now);
        let stable_height = self.get_stable_height();
        let has_room_after = |height: Height, announced_at: Duration| {
            let offset = self.tail.get_offset_after(height);
            let idle_count = (now.monotonic - announced_at).div_duration_f64(IDLE_BLOCK_INTERVAL);
            let height = Height(height.0 + idle_count as u64).min(self.tail.get_tip().height);
            !is_throttled || self.tail.count_wal_bytes(stable_height, height, offset) <= max_bytes
        };
        let peer_count = 2 * self.committee.get_fault_limit();
        let is_settled = build_settlement_check(&self.pool, self.tail.get_calendar_time());
        self.lane.start_deadlines(
            peer_count,
            has_room_after,
            is_settled,
            self.monitor.get_time(),
        )
    }

    /// Answers with the requests that this replica lacks. A leader gives the others priority.
    pub(super) fn handle_announcement(
        &mut self,
        sender: ReplicaIndex,
        committed_until: Timestamp,
        number: u64,
        digests: &[Digest],
        now: Now,
    ) {
        if digests.len() > self.lane.window.get_max_request_count()
            || !self.peers[sender].charge_lane_items(digests.len(), now.monotonic)
        {
            return;
        }
        let mut missing_indexes = Vec::new();
        for (index, digest) in (0..).zip(digests) {
            if self.is_leader() {
                // A sender that skipped the block with this request waits until it is ordered again.
                self.recent_requests.forget_commit(digest, committed_until);
            }
            let is_known = !self.is_participating()
                || self.recent_requests.has_request(digest)
                || match self.is_leader() {
                    true => self.pool.promote_request(sender, digest, now.monotonic),
                    false => self.pool.has_request(digest),
                };
            missing_indexes.extend((!is_known).then_some(index));
        }
        let message = PeerMessage::Acknowledgement {
            number,
            missing_indexes,
        };
        self.outbox.send_message(sender, message);
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        sender: ReplicaIndex,
        number: u64,
        missing_indexes: &[u16],
        now: Now,
    ) {
        if let Some(requests) =
            self.lane
                .record_acknowledgement(sender, number, missing_indexes, now.monotonic)
        {
            self.outbox
                .send_message(sender, PeerMessage::Requests(requests));
            // The connection is FIFO, so the answer to this shows that the requests have arrived.
            self.outbox.send_message(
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
