//! An operator that loses the disk of a replica, and repeats `replica join` with a copy of its keys.

use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_workload::Random;

use super::{NodeId, Simulation};

impl Simulation {
    /// Empties the disk of `machine`, and sets it up in the newest epoch. Its claim reaches the machines `witnesses`, and
    /// the replica continues that claim when it starts.
    pub fn repeat_set_up(&mut self, machine: NodeId, witnesses: impl IntoIterator<Item = NodeId>) {
        self.repair_disk(machine);
        self.wipe_disk(machine);
        self.coverage.count_path("set_up_repeated");
        let committee = self.get_newest_committee().clone();
        let joined = &mut self.machines[machine];
        joined.set_committee(committee.clone());
        joined.saved_disk = None;
        let (sender, nonce) = (joined.index, self.random.draw_seed());
        let (mut wal, mut log) = self.open_wal(machine);
        let Some(claim) = log.record.start_claim(&committee, sender, nonce) else {
            return;
        };
        wal.store_record(&log.record)
            .expect("the disk has no faults");
        self.coverage.count_path("claim_repeated");
        for witness in witnesses.into_iter().filter(|&witness| witness != machine) {
            let message = claim.get_message().clone();
            self.queue_ordering_input(witness, OrderingInput::Peer { sender, message });
        }
    }

    /// Applies the check of `governance approve` to the voters' statuses, and returns whether the operators start a change.
    /// While it refuses, they pass `--max-stopped` if those voters fit among the f faults, and otherwise try again.
    pub(super) fn try_count_unproven_voters(&mut self) -> bool {
        let mut unproven = self.list_unproven_voters();
        unproven.retain(|&machine| !self.is_faulty(machine));
        let faulty = (0..self.list_spares().end).filter(|&machine| self.is_faulty(machine));
        if !unproven.is_empty() && unproven.len() + faulty.count() > self.settings.get_fault_limit()
        {
            self.coverage.count_path("change_refused");
            return false;
        }
        for machine in unproven {
            self.coverage.count_path("claim_overtaken");
            self.invariants.record_overtaken_claim(machine);
        }
        true
    }

    /// Returns the machines for which `governance approve` refuses a change of the newest epoch.
    pub fn list_unproven_voters(&self) -> Vec<NodeId> {
        let committee = self.get_newest_committee();
        let find_machine = |index| {
            let mut machines = 0..self.list_spares().end;
            machines.find(|&machine| self.machines[machine].find_index(committee) == Some(index))
        };
        let seen_voters = Vec::from_iter(committee.list_replicas().map(|index| {
            let status = find_machine(index).and_then(|machine| self.get_status(machine));
            let status = status.filter(|status| status.height.get_epoch() == committee.get_epoch());
            status.map(|status| status.seen_voters).unwrap_or_default()
        }));
        let unproven = committee.list_unproven_voters(&seen_voters);
        unproven.filter_map(find_machine).collect()
    }

    /// Often repeats the set-up of some of the newest epoch's new voters, before or after they first vote.
    pub(super) fn schedule_repeated_set_ups(&mut self) {
        let mut random = Random::new(self.now.as_nanos() as u64);
        let committee = self.get_newest_committee().clone();
        for machine in 0..self.list_spares().end {
            let index = self.machines[machine].find_index(&committee);
            if !index.is_some_and(|index| committee.is_new_voter(index)) || random.draw_bool(0.5) {
                continue;
            }
            let witnesses =
                Vec::from_iter((0..self.machines.len()).filter(|_| random.draw_bool(0.7)));
            let max_delay = Duration::from_millis(random.draw_item(&[30, 2_000]));
            self.pending_power_loss_count += 1;
            self.schedule_action(random.draw_duration(max_delay), move |simulation| {
                simulation.pending_power_loss_count -= 1;
                let index =
                    simulation.machines[machine].find_index(simulation.get_newest_committee());
                if index.is_some() && simulation.can_become_faulty(machine) {
                    simulation.repeat_set_up(machine, witnesses);
                    simulation.start_replica(machine);
                }
            });
        }
    }
}
