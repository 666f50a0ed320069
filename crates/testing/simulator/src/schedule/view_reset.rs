//! The loss of more than f disks at a random moment, and the view reset that follows.

use std::time::Duration;

use heronfield_admin::view_reset::{Plan, PlanError};
use heronfield_checker::ViolationKind;
use heronfield_protocol::Epoch;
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
        // An absent replica stays faulty, and the faulty ones are last.
        let participants = &replicas[..replicas.len() - random.draw_index(fault_limit + 1)];
        self.reset_view(lost, participants);
    }

    /// Erases the disks of the stopped machines `lost`, and lets the stopped `participants` run a view reset in the newest
    /// epoch that they can reach. Returns that epoch, or `None` if the plan was not lossless and the disks have returned.
    pub fn reset_view(&mut self, lost: &[NodeId], participants: &[NodeId]) -> Option<Epoch> {
        let snapshots = Vec::from_iter(lost.iter().map(|&machine| {
            let (snapshot, committee) = (
                self.machines[machine].disk.take_snapshot(),
                self.machines[machine].committee.clone(),
            );
            self.erase_machine(machine);
            (machine, snapshot, committee)
        }));
        let mut plan = self.derive_plan(participants);
        if matches!(plan, None | Some(Err(PlanError::PendingEpoch(_)))) {
            self.coverage.count_path("epoch_entered_before_reset");
            lost.iter()
                .for_each(|&machine| self.invariants.record_erasure(machine));
            participants
                .iter()
                .for_each(|&machine| self.start_replica(machine));
            let has_entered = self.run_until(RECOVERY_TIMEOUT, |cluster| {
                let epoch = cluster.get_newest_committee().get_epoch();
                epoch > Epoch(0)
                    && participants
                        .iter()
                        .all(|&machine| cluster.get_epoch(machine) == epoch)
            });
            self.require_progress(
                has_entered,
                ViolationKind::NotRecovered,
                "a replica stays in an epoch that has ended",
            );
            participants
                .iter()
                .for_each(|&machine| self.crash_replica(machine, Crash::Kill));
            plan = self.derive_plan(participants);
        }
        let error = plan.as_ref().and_then(|plan| plan.as_ref().err());
        tracing::info!(time = ?self.now, ?lost, ?participants, ?error, "planning a view reset");
        let Some(plan) = plan.and_then(Result::ok).filter(|plan| plan.is_lossless) else {
            self.coverage.count_path("disks_returned");
            for (machine, snapshot, committee) in snapshots {
                self.machines[machine].disk.restore_snapshot(&snapshot);
                self.machines[machine].set_committee(committee);
            }
            return None;
        };
        lost.iter()
            .for_each(|&machine| self.invariants.record_erasure(machine));
        self.invariants
            .abandon_later_epochs(self.machines[participants[0]].committee.clone());
        self.apply_plan(&plan, participants);
        Some(plan.reset_block.height.get_epoch())
    }

    /// Empties the disk of the stopped `machine`, with the proofs beside its key.
    pub fn erase_machine(&mut self, machine: NodeId) {
        self.machines[machine].disk.wipe_contents();
        self.machines[machine].set_committee(self.keys.committee.clone());
    }

    /// Returns the plan for new reports of the stopped `participants`, or `None` if they are in different epochs.
    pub fn derive_plan(&mut self, participants: &[NodeId]) -> Option<Result<Plan, PlanError>> {
        let committee = self.machines[participants[0]].committee.clone();
        let mut epochs = participants.iter().map(|&machine| self.get_epoch(machine));
        epochs
            .all(|epoch| epoch == committee.get_epoch())
            .then_some(())?;
        let reports = Vec::from_iter(
            participants
                .iter()
                .map(|&machine| self.create_reset_report(machine)),
        );
        let (genesis, clock) = (&self.keys.genesis, self.read_wall_clock(participants[0]));
        Some(Plan::derive_plan(
            genesis, &committee, &reports, None, clock,
        ))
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
