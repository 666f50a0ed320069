//! Publishes this replica's complaint, and turns the complaints of enough replicas into a suspicion.

use std::time::Duration;

use crate::peers::Peers;
use crate::role::Role;
use heronfield_protocol::peer_message::ComplaintSeverity;

use super::complaint::Suspicion;
use super::observation::Observation;
use super::{LeaderMonitor, LocalSample, ViewTimers};

/// The result of [`LeaderMonitor::observe_leader`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Assessment {
    /// Whether the peers need a new heartbeat.
    pub(crate) has_complaint_changed: bool,
    /// When the leader will be silent unless it sends a message. `None` if it already is.
    pub(crate) silence_deadline: Option<Duration>,
}

impl LeaderMonitor {
    /// Feeds the detectors, and updates this replica's complaint.
    pub(crate) fn observe_leader(
        &mut self,
        sample: &LocalSample,
        peers: &Peers,
        now: Duration,
    ) -> Assessment {
        let role = sample.role;
        if !role.is_participating() || sample.is_run_ahead_exhausted {
            self.timers = ViewTimers::start_at(self.get_time());
        }
        let observation = Observation::new(sample, &self.committee, peers, now);
        let complaint = self
            .record_observation(&observation)
            .filter(|_| role.is_participating() && !role.is_leader())
            .filter(|complaint| {
                complaint.kind.get_severity() == ComplaintSeverity::Faulty
                    || self.slowness_budget.has_capacity(now)
            });
        let previous = std::mem::replace(&mut self.complaint, complaint);
        let has_complaint_changed = previous.map(|old| old.kind) != complaint.map(|new| new.kind);
        if has_complaint_changed {
            tracing::debug!(?complaint, "the complaint changed");
        }
        let (silent_time, timeout) = (observation.silent_time, observation.silence_timeout);
        Assessment {
            has_complaint_changed,
            silence_deadline: (silent_time < timeout).then(|| now + timeout - silent_time),
        }
    }

    /// Returns the severity of this replica's complaint, which its heartbeats carry.
    pub(crate) fn get_severity(&self) -> Option<ComplaintSeverity> {
        Some(self.complaint?.kind.get_severity())
    }

    /// Returns why this replica, which must be a follower, should sign a suspect.
    pub(crate) fn find_suspicion(
        &self,
        role: Role,
        peers: &Peers,
        now: Duration,
    ) -> Option<Suspicion> {
        let leader = &peers[role.leader];
        if self.clock.have_connections_recovered()
            && (!leader.is_live(now) || leader.get_report().is_some_and(|report| !report.is_ready))
        {
            return Some(Suspicion::Unavailable);
        }
        // A suspect lasts for the whole view, so only simultaneous complaints count. Unrelated delays of
        // single links would otherwise add up to f+1 suspects.
        let complaint = self.complaint?;
        let count_complaints = |min_severity| {
            let reports = peers
                .list_reports(now)
                .filter(|report| report.view == role.view);
            reports
                .filter_map(|report| report.complaint)
                .chain([complaint.kind.get_severity()])
                .filter(|&severity| severity >= min_severity)
                .count()
        };
        let committee = &self.committee;
        // All live followers but one, so f+1 honest ones unless some are down.
        let other_count = peers.list_live(now).count().saturating_sub(1);
        let slow_count = other_count.clamp(
            committee.get_quorum_peer_count(),
            committee.get_quorum_size(),
        );
        let replica_count = count_complaints(ComplaintSeverity::Slow);
        (committee.is_weak_quorum(count_complaints(ComplaintSeverity::Faulty))
            || count_complaints(ComplaintSeverity::Distant) >= committee.get_quorum_peer_count()
            || replica_count >= slow_count)
            .then_some(Suspicion::Complaints {
                complaint,
                replica_count,
            })
    }

    /// Charges the end of a view to `slowness_budget` if any replica has called its leader slow or distant.
    /// Replicas that did not complain charge it too, or groups of followers could alternate their budgets.
    pub(super) fn charge_slowness_budget(&mut self, peers: &Peers, now: Duration) {
        let severities = peers
            .list_reports(now)
            .filter_map(|report| report.complaint);
        if severities
            .chain(self.get_severity())
            .any(|severity| severity < ComplaintSeverity::Faulty)
        {
            self.slowness_budget.charge_view_change(now);
        }
    }
}
