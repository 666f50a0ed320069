//! Reduces the peers' reports and this replica's own state to the inputs of the detectors.

use std::time::Duration;

use heronfield_protocol::{Committee, ReplicaIndex};

use super::complaint::{Complaint, ComplaintKind};
use crate::peers::{Peer, PeerReport, Peers};
use crate::role::Role;

/// A round trip is slow if it exceeds the (f+1)-th shortest mean by a quarter, and by this. Leading alone
/// adds this much to a quarter of the samples on a busy host.
const SLOW_MARGIN: Duration = Duration::from_millis(10);

/// What the other components of this replica contribute to an [`Observation`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct LocalSample {
    pub(crate) role: Role,
    /// Whether no leader could propose until an honest replica signs a checkpoint.
    pub(crate) is_run_ahead_exhausted: bool,
    /// Whether a vote or a proposal waits for uncommitted blocks.
    pub(crate) is_fetching: bool,
    /// The duration of a sync of the WAL.
    pub(crate) sync_time: Duration,
    /// Since when the first announcement is due, on [`super::LeaderMonitor::get_time`].
    pub(crate) due_since: Option<Duration>,
    pub(crate) is_lane_full: bool,
    pub(crate) connected_bank_count: usize,
    /// The number of banks that have connected since the start of the process.
    pub(crate) known_bank_count: usize,
}

/// What a replica knows of its leader and its peers at one moment.
#[derive(Default)]
pub(super) struct Observation {
    /// Set if the leader has exceeded [`Peers::compute_silence_timeout`].
    pub(super) silence: Option<Complaint>,
    /// Whether the leader is ignored for an invalid signature or proof.
    pub(super) is_leader_banned: bool,
    /// Whether the round trip to the leader is over twice the (f+1)-th shortest.
    pub(super) is_leader_distant: bool,
    /// Whether the leader reports under two thirds as many connected banks as this replica has.
    pub(super) is_leader_missing_banks: bool,
    /// Whether 2f peers are ready and not silent.
    pub(super) has_quorum: bool,
    /// Whether the leader, or a follower that the quorum needs, is fetching uncommitted blocks.
    pub(super) is_awaiting_fetches: bool,
    /// The longest sync time of a peer that can vote. The quorum may need it if others withhold their votes.
    pub(super) max_sync_time: Duration,
    /// The part of `vote_delay` that is not a sync.
    pub(super) round_trip: Duration,
    pub(super) vote_delay: Duration,
    /// Each peer, and whether its last round trip or sync exceeds the reference by [`SLOW_MARGIN`].
    pub(super) slow_round_trips: Vec<(ReplicaIndex, bool)>,
    /// These three are those of the [`LocalSample`].
    pub(super) due_since: Option<Duration>,
    pub(super) is_lane_full: bool,
    pub(super) known_bank_count: usize,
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
        let sync_times = peers
            .list_reports(now)
            .filter(PeerReport::can_vote)
            .map(|report| report.sync_time);
        let is_fetching = |peer: &Peer| peer.get_report().is_some_and(|report| report.is_fetching);
        let voters = Vec::from_iter(
            peers
                .list_voters(sample.sync_time, now)
                .map(|(index, peer)| (index, is_fetching(peer)))
                .chain([(role.index, sample.is_fetching)]),
        );
        let fetching_count = voters
            .iter()
            .filter(|(_, is_fetching)| *is_fetching)
            .count();
        let reference = peers.select_delay(
            committee.get_weak_quorum_size(),
            now,
            Peer::get_mean_round_trip,
        );
        let max_round_trip = reference + SLOW_MARGIN.max(reference / 4);
        // A proposal waits for no sync, but long ones fill the leader's queues.
        let is_slow = |peer: &Peer| {
            peer.get_last_round_trip() > max_round_trip
                || peer
                    .get_report()
                    .is_some_and(|report| report.last_sync_time > vote_delay + SLOW_MARGIN)
        };
        let silence_timeout = peers.compute_silence_timeout(sample.sync_time);
        Self {
            silence: ComplaintKind::Silence
                .check_limit(leader.get_silent_time(now), silence_timeout)
                .filter(|_| !role.is_leader()),
            is_leader_banned: leader.is_banned(now),
            // Any two of up to seven replicas have a common one within their references. By the triangle
            // inequality, the honest replica with the shortest reference is distant from no other.
            is_leader_distant: leader.get_mean_round_trip().is_some_and(|mean| {
                mean.min(leader.get_last_round_trip()) > 2 * reference + SLOW_MARGIN
            }),
            is_leader_missing_banks: leader.get_report().is_some_and(|report| {
                let bank_count = sample.connected_bank_count;
                bank_count.saturating_sub(report.connected_bank_count) > bank_count / 3
            }),
            has_quorum: committee.is_quorum(voters.len()),
            is_awaiting_fetches: voters.contains(&(role.leader, true))
                || fetching_count > 0 && !committee.is_quorum(voters.len() - fetching_count),
            max_sync_time: sync_times.max().unwrap_or_default(),
            round_trip: peers.get_round_trip(),
            vote_delay,
            slow_round_trips: peers
                .list_live(now)
                .map(|(index, peer)| (index, is_slow(peer)))
                .collect(),
            due_since: sample.due_since,
            is_lane_full: sample.is_lane_full,
            known_bank_count: sample.known_bank_count,
        }
    }
}
