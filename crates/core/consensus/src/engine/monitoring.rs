//! Feeds the leader monitor, and turns complaints into a suspect. See [`crate::leader_monitor`].

use std::time::Duration;

use heronfield_protocol::peer_message::Complaint;
use heronfield_protocol::{FastVote, Now, Statement};

use super::{Consensus, Participation};
use crate::config::{TICK_INTERVAL, WAL_BYTES_PER_BLOCK};
use crate::leader_monitor::{Observation, compute_silence_timeout};
use crate::peers::{Peer, PeerReport, VIEW_CHANGE_COST};

/// A round trip is slow if it exceeds the (f+1)-th shortest mean by a quarter, and by this. Leading alone
/// adds this much to a quarter of the samples on a busy host.
const SLOW_MARGIN: Duration = Duration::from_millis(10);

impl Consensus {
    pub(super) fn observe_leader(&mut self, now: Now) {
        if now.monotonic < self.next_observation_at {
            return;
        }
        self.next_observation_at = now.monotonic + TICK_INTERVAL;
        self.update_delays(now.monotonic);
        if !self.is_participating() || self.is_run_ahead_exhausted(now) {
            self.monitor.restart_timers();
        }
        let observation = self.build_observation(now);
        let complaint = self
            .monitor
            .find_complaint(&observation, self.committee.get_fault_limit())
            .filter(|_| self.is_participating() && !self.is_leader())
            .filter(|&(complaint, _)| {
                let budget = &self.peers[self.index].view_change_budget;
                complaint == Complaint::Faulty || budget.has_capacity(now.monotonic)
            });
        if std::mem::replace(&mut self.view.complaint, complaint) != complaint {
            tracing::debug!(?complaint, "the complaint changed");
            self.next_heartbeat_at = now.monotonic;
        }
    }

    /// Limits how often faulty peers or banks can move the leadership by making it look slow.
    pub(super) fn charge_complaint(&mut self, now: Now) {
        // Every replica pays, or different followers could take turns.
        let reports = self
            .peers
            .list_live(now.monotonic)
            .filter_map(|(_, peer)| peer.report?.complaint);
        let own = self.view.complaint.map(|(complaint, _)| complaint);
        if reports
            .chain(own)
            .any(|complaint| complaint < Complaint::Faulty)
        {
            self.peers[self.index]
                .view_change_budget
                .charge_cost(VIEW_CHANGE_COST, now.monotonic);
        }
    }

    pub(super) fn find_reason_to_suspect(&self, now: Now) -> Option<&'static str> {
        if self.is_leader() {
            // Once its last block is prepared, the followers' commit votes precede their timeouts.
            let prepared = self
                .view
                .prepared
                .as_ref()
                .map(|prepared| prepared.statement.0);
            let is_stopping = self.participation == Participation::Stopping
                && self.get_last_vote_in_view() == prepared;
            return match self.signer.can_propose() {
                true => is_stopping.then_some("it is stopping"),
                false => Some("it has restarted in its own view"),
            };
        }
        let leader = &self.peers[self.get_leader()];
        if self.monitor.is_settled()
            && (!leader.is_live(now.monotonic)
                || leader.report.is_some_and(|report| !report.is_ready))
        {
            return Some("it is disconnected or not ready");
        }
        // A suspect lasts for the whole view, so unrelated delays of single links would add up.
        let (complaint, reason) = self.view.complaint?;
        let count_complaints = |min_complaint| {
            let reports = self
                .peers
                .list_live(now.monotonic)
                .filter_map(|(_, peer)| peer.report);
            let complaints = reports
                .filter(|report| report.view == self.get_view())
                .filter_map(|report| report.complaint);
            complaints
                .chain([complaint])
                .filter(|&complaint| complaint >= min_complaint)
                .count()
        };
        let fault_limit = self.committee.get_fault_limit();
        // All live followers but one, so f+1 honest ones unless some are down.
        let other_count = self
            .peers
            .list_live(now.monotonic)
            .count()
            .saturating_sub(1);
        let slow_count = other_count.clamp(2 * fault_limit, 2 * fault_limit + 1);
        (count_complaints(Complaint::Faulty) > fault_limit
            || count_complaints(Complaint::Distant) >= 2 * fault_limit
            || count_complaints(Complaint::Slow) >= slow_count)
            .then_some(reason)
    }

    fn update_delays(&mut self, now: Duration) {
        let rank = 2 * self.committee.get_fault_limit();
        self.round_trip = self.peers.select_delay(rank, now, |peer| peer.round_trip);
        self.vote_delay = self.peers.select_delay(rank, now, |peer| {
            Some(peer.round_trip? + peer.report.filter(PeerReport::can_vote)?.sync_time)
        });
    }

    /// Returns whether no leader could propose until an honest replica signs a checkpoint.
    fn is_run_ahead_exhausted(&self, now: Now) -> bool {
        let slack = self.config.window_block_count as usize * WAL_BYTES_PER_BLOCK;
        self.compute_run_ahead(&self.get_tip_position()) + slack >= self.get_idle_run_ahead_limit()
            && self.is_honest_checkpoint_late(now)
    }

    fn build_observation(&mut self, now: Now) -> Observation {
        let due_since = self.find_lane_due_time(now).filter(|_| !self.is_behind());
        let vote_delay = self.vote_delay.max(self.get_sync_time(now));
        let (fault_limit, now) = (self.committee.get_fault_limit(), now.monotonic);
        let timeout = compute_silence_timeout(vote_delay);
        let silent_at = self.peers[self.get_leader()].last_heard_at + timeout;
        if now < silent_at {
            self.next_observation_at = self.next_observation_at.min(silent_at);
        }
        let reports = self
            .peers
            .list_live(now)
            .filter_map(|(_, peer)| peer.report);
        let sync_times = reports
            .filter(PeerReport::can_vote)
            .map(|report| report.sync_time);
        let max_sync_time = sync_times.max().unwrap_or_default();
        let voters = self.peers.list_live(now).filter(|(_, peer)| {
            now < peer.last_heard_at + timeout
                && peer.report.is_some_and(|report| report.can_vote())
        });
        let is_fetching = |peer: &Peer| peer.report.is_some_and(|report| report.is_fetching);
        let voters = Vec::from_iter(
            voters
                .map(|(index, peer)| (index, is_fetching(peer)))
                .chain([(self.index, self.is_fetching_undecided())]),
        );
        let voter_count = voters.len() - 1;
        let fetching_count = voters
            .iter()
            .filter(|(_, is_fetching)| *is_fetching)
            .count();
        // They save half a round trip, and may wait for one more sync.
        self.can_commit_fast = voter_count + 1 >= FastVote::get_quorum_size(&self.committee)
            && self.round_trip / 2 >= self.vote_delay.saturating_sub(self.round_trip);
        let reference = self
            .peers
            .select_delay(fault_limit + 1, now, |peer| peer.round_trip);
        let max_round_trip = reference + SLOW_MARGIN.max(reference / 4);
        // A proposal waits for no sync, but long ones fill the leader's queues.
        let is_slow = |peer: &Peer| {
            peer.last_round_trip > max_round_trip
                || peer
                    .report
                    .is_some_and(|report| report.last_sync_time > vote_delay + SLOW_MARGIN)
        };
        let leader = &self.peers[self.get_leader()];
        Observation {
            is_leader_silent: !self.is_leader() && now >= silent_at,
            is_leader_muted: leader.is_muted(now),
            // Any two of up to seven replicas have a common one within their references. By the triangle
            // inequality, the honest replica with the shortest reference is distant from no other.
            is_leader_distant: leader
                .round_trip
                .is_some_and(|mean| mean.min(leader.last_round_trip) > 2 * reference + SLOW_MARGIN),
            is_leader_missing_banks: leader.report.is_some_and(|report| {
                let bank_count = self.connected_banks.len();
                bank_count.saturating_sub(report.connected_bank_count) > bank_count / 3
            }),
            has_quorum: voter_count >= 2 * fault_limit,
            is_awaiting_fetches: voters.contains(&(self.get_leader(), true))
                || fetching_count > 0 && voters.len() - fetching_count <= 2 * fault_limit,
            max_sync_time,
            due_since,
            is_lane_full: self.lane.window.is_full(),
            round_trip: self.round_trip,
            vote_delay,
            slow_round_trips: self
                .peers
                .list_live(now)
                .map(|(index, peer)| (index, is_slow(peer)))
                .collect(),
            bank_count: self.session_keys.count_banks(),
        }
    }
}
