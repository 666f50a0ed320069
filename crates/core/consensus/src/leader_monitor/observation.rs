//! Reduces the peers' reports and this replica's own state to the inputs of the detectors.

use std::time::Duration;

use heronfield_protocol::{Committee, ReplicaIndex};

use crate::config::{SLOW_MARGIN, compute_slow_margin};
use crate::peers::{Peer, Peers};
use crate::role::Role;

/// What the other components of this replica contribute to an [`Observation`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalSample {
    pub(crate) role: Role,
    /// Whether no leader could propose until an honest replica signs a checkpoint.
    pub(crate) is_run_ahead_exhausted: bool,
    /// Whether a vote waits for the clocks, which no honest leader's block time is far ahead of.
    pub(crate) is_proposal_early: bool,
    /// The duration of a sync of the WAL.
    pub(crate) sync_time: Duration,
    /// Since when the first announcement without a certificate is due, on [`super::LeaderMonitor::get_time`].
    pub(crate) due_since: Option<Duration>,
}

/// What a replica knows of its leader and its peers at one moment.
#[derive(Default)]
pub(super) struct Observation {
    /// The time since the leader's last message, and [`Peers::compute_silence_timeout`].
    pub(super) silent_time: Duration,
    pub(super) silence_timeout: Duration,
    /// Whether the leader is ignored for an invalid signature or proof.
    pub(super) is_leader_banned: bool,
    /// Whether its last round trip or sync is slow, compared with the (f+1)-th shortest mean or the vote delay.
    pub(super) is_leader_slow: bool,
    /// Whether the round trip to it is over twice the (f+1)-th shortest.
    pub(super) is_leader_distant: bool,
    /// Whether 2f peers are ready and not silent.
    pub(super) has_quorum: bool,
    /// Whether this replica leads, or the leader is ready and not silent.
    pub(super) is_leader_voting: bool,
    /// The peers that are ready and not silent.
    pub(super) voters: Vec<ReplicaIndex>,
    /// See [`Peers::find_needed_delays`].
    pub(super) round_trip: Duration,
    pub(super) sync_time: Duration,
    /// Each other follower, and whether it is slow like [`Self::is_leader_slow`].
    pub(super) slow_followers: Vec<(ReplicaIndex, bool)>,
    /// See [`LocalSample::is_proposal_early`].
    pub(super) is_proposal_early: bool,
    /// See [`LocalSample::due_since`].
    pub(super) due_since: Option<Duration>,
}

impl Observation {
    pub(super) fn new(
        sample: &LocalSample,
        committee: &Committee,
        peers: &Peers,
        now: Duration,
    ) -> Self {
        let (role, leader) = (sample.role, &peers[sample.role.leader]);
        let vote_delay = peers.get_vote_delay().max(sample.sync_time);
        let reference = peers.select_delay(
            committee.get_weak_quorum_size(),
            now,
            Peer::get_mean_round_trip,
        );
        let max_round_trip = reference + compute_slow_margin(reference);
        let max_sync_time = vote_delay + compute_slow_margin(vote_delay);
        // A proposal waits for no sync, but long ones fill the leader's queues.
        let is_slow = |peer: &Peer| {
            peer.get_last_round_trip() > max_round_trip
                || peer
                    .get_report()
                    .is_some_and(|report| report.last_sync_time > max_sync_time)
        };
        let (round_trip, sync_time) =
            peers.find_needed_delays(role.leader, sample.sync_time, committee, now);
        let followers = peers
            .list_live(now)
            .filter(|&(index, _)| index != role.leader);
        let voters = Vec::from_iter(
            peers
                .list_voters(sample.sync_time, now)
                .map(|(index, _)| index),
        );
        Self {
            silent_time: leader.get_silent_time(now) * u32::from(!role.is_leader()),
            silence_timeout: peers.compute_silence_timeout(sample.sync_time),
            is_leader_slow: leader.is_live(now) && is_slow(leader),
            is_leader_banned: leader.is_banned(now),
            // Any two of up to seven replicas have a common one within their references. By the triangle
            // inequality, the honest replica with the shortest reference is distant from no other.
            is_leader_distant: leader.get_mean_round_trip().is_some_and(|mean| {
                mean.min(leader.get_last_round_trip()) > 2 * reference + SLOW_MARGIN
            }),
            has_quorum: committee.is_quorum(1 + voters.len()),
            is_leader_voting: role.is_leader() || voters.contains(&role.leader),
            voters,
            round_trip,
            sync_time,
            slow_followers: followers
                .map(|(index, peer)| (index, is_slow(peer)))
                .collect(),
            is_proposal_early: sample.is_proposal_early,
            due_since: sample.due_since,
        }
    }
}
