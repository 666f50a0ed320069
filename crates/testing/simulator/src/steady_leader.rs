//! Checks that an honest, healthy leader keeps its view once the faults have ended.

use std::time::Duration;

use heronfield_checker::ViolationKind;

use super::{Crash, NodeId, Simulation};

/// Longer than any timeout that a follower applies to an established leader.
const STEADY_PERIOD: Duration = Duration::from_millis(1_500);
/// Between distant sites a call also takes this many round trips and syncs, for a total of at most 4.7 s.
const CALL_SITE_DELAY_COUNT: u32 = 8;
/// An ordering step this long, just before a heartbeat is due, exceeds the followers' silence timeout.
pub(super) const MIN_STALL_DURATION: Duration = Duration::from_millis(75);

impl Simulation {
    /// Checks that an honest leader keeps its view for a while, and meanwhile answers every call that
    /// is waiting now. The faults must have ended, and the replicas recovered.
    ///
    /// A leader may lose its view if its ordering thread stalls, or if its links are slower
    /// than other replicas' and an honest follower complains of that. The check then applies to the next
    /// leader, at most 2f times. Calls get no more time for that.
    pub fn check_leader_keeps_view(&mut self) {
        self.end_suspected_view();
        let mut remaining_change_count = 2 * self.get_newest_committee().get_fault_limit();
        let period = STEADY_PERIOD + CALL_SITE_DELAY_COUNT * self.settings.compute_site_delay();
        let answer_deadline = self.now + period;
        let has_late_call =
            |cluster: &Self| cluster.now >= answer_deadline && cluster.get_longest_wait() >= period;
        loop {
            let (leader, view) = (self.get_leader(), self.invariants.get_highest_view());
            if self.machines[leader].is_byzantine {
                return;
            }
            let start_time = self.now;
            let has_kept_view = |cluster: &Self| cluster.invariants.get_highest_view() == view;
            self.run_until(period, |cluster| {
                !cluster.is_ready(leader) || !has_kept_view(cluster) || has_late_call(cluster)
            });
            // The leader may only now find damage to its state. Peers also end the view, at a limited
            // rate, for any replica that says it has lost its record.
            if !self.is_ready(leader) || self.requested_view_ends.contains(&view) {
                return;
            }
            if has_kept_view(self) {
                self.coverage.count_path("steady_period");
                let serves_all_banks = !has_late_call(self);
                let problem = "a call waits under an honest leader";
                return self.require_progress(
                    serves_all_banks,
                    ViolationKind::CommitStall,
                    problem,
                );
            }
            let is_justified = self.machines[leader].stalled_until > start_time
                || self.slow_leader_views.contains(&view) && self.has_slow_links(leader);
            if !is_justified || remaining_change_count == 0 {
                let problem = format!("the honest leader lost view {view}");
                return self.require_progress(false, ViolationKind::LeaderReplaced, &problem);
            }
            self.coverage.count_path("justified_view_change");
            remaining_change_count -= 1;
        }
    }

    /// Restarts an honest leader whose view has a suspect, so that it hands over. A suspect that a fault has
    /// caused stays valid for the whole view, and f Byzantine replicas can add theirs at any time.
    fn end_suspected_view(&mut self) {
        let (leader, view) = (self.get_leader(), self.invariants.get_highest_view());
        if !self.machines[leader].is_byzantine && self.invariants.is_suspected(view) {
            self.coverage.count_path("forced_handover");
            self.crash_replica(leader, Crash::Kill);
            self.start_replica(leader);
            self.check_commits_resume();
            self.check_replicas_recover();
        }
    }

    /// Returns whether the round trip to `leader` exceeds the (f+1)-th shortest one for 2f followers, and
    /// by a quarter and 10 ms once the measurement error is added. Byzantine replicas count as against the leader.
    fn has_slow_links(&self, leader: NodeId) -> bool {
        let committee = self.get_newest_committee();
        let fault_limit = committee.get_fault_limit();
        let max_error = self.settings.jitter + 2 * self.settings.max_stage_latency;
        let list_peers =
            |machine| (0..committee.get_replica_count()).filter(move |&peer| peer != machine);
        let can_complain = |&follower: &NodeId| {
            let get_round_trip = |peer: NodeId| match self.machines[peer].is_byzantine {
                true => Duration::ZERO,
                false => 2 * self.network.get_consensus_delay(follower, peer),
            };
            let mut round_trips = Vec::from_iter(list_peers(follower).map(get_round_trip));
            round_trips.sort_unstable();
            let (round_trip, reference) = (get_round_trip(leader), round_trips[fault_limit]);
            self.machines[follower].is_byzantine
                || round_trip > reference
                    && round_trip + max_error
                        > reference + (reference / 4).max(Duration::from_millis(10))
        };
        list_peers(leader).filter(can_complain).count() >= 2 * fault_limit
    }
}
