//! The loss of more than f disks at a random moment, and the view reset that follows.

use std::time::Duration;

use heronfield_admin::view_reset::Plan;
use heronfield_checker::ViolationKind;
use heronfield_protocol::status::Phase;
use heronfield_workload::Random;
use rand::seq::SliceRandom;

use crate::verification::RECOVERY_TIMEOUT;
use crate::{Crash, NodeId, Simulation};

impl Simulation {
    /// Stops all replicas and erases over f disks. Those of f+1 to 2f replicas that are not faulty survive. If the plan
    /// is lossless, the operators apply it, and every check continues to hold. Otherwise the disks return.
    pub(crate) fn inject_view_reset(&mut self, random: &mut Random) {
        let max_delay = Duration::from_millis(random.draw_item(&[0, 100, 2_000]));
        self.run_for(random.draw_duration(max_delay));
        if !self.get_violations().is_empty() {
            return;
        }
        let fault_limit = self.settings.get_fault_limit();
        let mut replicas = Vec::from_iter(0..self.settings.replica_count);
        replicas.shuffle(&mut random.0);
        replicas.sort_by_key(|&machine| self.is_faulty(machine));
        let lost = &replicas[fault_limit + 1 + random.draw_index(fault_limit)..];
        for machine in 0..self.machines.len() {
            self.crash_replica(machine, random.draw_item(&[Crash::Kill, Crash::PowerLoss]));
        }
        let snapshots = Vec::from_iter(lost.iter().map(|&machine| {
            let disk = &self.machines[machine].disk;
            let snapshot = disk.take_snapshot();
            disk.wipe_contents();
            (machine, snapshot)
        }));
        // An absent replica stays faulty, and the faulty ones are last.
        let participants = &replicas[..replicas.len() - random.draw_index(fault_limit + 1)];
        let reports = Vec::from_iter(
            participants
                .iter()
                .map(|&machine| self.create_reset_report(machine)),
        );
        let (genesis, clock) = (&self.keys.genesis, self.read_wall_clock(replicas[0]));
        let plan = Plan::derive_plan(genesis, self.get_committee(), &reports, None, clock);
        tracing::info!(time = ?self.now, ?lost, ?participants, error = ?plan.as_ref().err(), "planning a view reset");
        match plan.ok().filter(|plan| plan.is_lossless) {
            Some(plan) => {
                lost.iter()
                    .for_each(|&machine| self.invariants.record_erasure(machine));
                self.apply_plan(&plan, participants);
            }
            None => {
                self.coverage.count_path("disks_returned");
                for (machine, snapshot) in snapshots {
                    self.machines[machine].disk.restore_snapshot(&snapshot);
                }
            }
        }
    }

    /// Runs until q replicas that are not Byzantine have a state, from when on P5 applies.
    pub(crate) fn wait_for_loaded_quorum(&mut self) {
        let has_quorum = self.run_until(RECOVERY_TIMEOUT, |cluster| {
            let is_loaded = |&machine: &NodeId| {
                let phase = cluster
                    .get_status(machine)
                    .map(|status| status.progress.phase);
                !cluster.machines[machine].is_byzantine
                    && !matches!(phase, None | Some(Phase::Verifying | Phase::Transferring))
            };
            (0..cluster.settings.replica_count)
                .filter(is_loaded)
                .count()
                >= cluster.get_committee().get_quorum_size()
        });
        self.require_progress(
            has_quorum,
            ViolationKind::NotRecovered,
            "no quorum has a state",
        );
    }

    fn apply_plan(&mut self, plan: &Plan, participants: &[NodeId]) {
        self.coverage.count_path("view_reset");
        let approvals = Vec::from_iter(participants.iter().map(|&machine| {
            let approval = self.open_stopped_replica(machine).approve_plan(plan);
            approval.expect("the report is current")
        }));
        for &machine in participants {
            self.open_stopped_replica(machine)
                .apply_approvals(approvals.clone(), false)
                .expect("the plan is lossless");
        }
    }
}
