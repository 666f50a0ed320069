//! An operator that loses the disk of a replica, and repeats `replica join` with a copy of its keys.

use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::ReplicaStatus;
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

    /// Counts the new voters that may miss their claim among the faults, because the next epoch would make their records
    /// lost. Returns `false` instead if that exceeds f, where `approve` and `submit` find no quorum of ready voters.
    pub(super) fn try_count_unclaimed_voters(&mut self) -> bool {
        let unclaimed = self.list_unclaimed_voters();
        let faulty = (0..self.list_spares().end).filter(|&machine| self.is_faulty(machine));
        if !unclaimed.is_empty()
            && unclaimed.len() + faulty.count() > self.settings.get_fault_limit()
        {
            return false;
        }
        for machine in unclaimed {
            self.invariants.record_overtaken_claim(machine);
        }
        true
    }

    /// Returns the new voters that do not count among the faults, and do not run with an intact record in the newest epoch.
    fn list_unclaimed_voters(&self) -> Vec<NodeId> {
        let committee = self.get_newest_committee();
        Vec::from_iter((0..self.list_spares().end).filter(|&machine| {
            let index = self.machines[machine].find_index(committee);
            let has_record = |status: ReplicaStatus| {
                status.height.get_epoch() == committee.get_epoch()
                    && !["first_use_pending", "voting_record_lost"]
                        .iter()
                        .any(|&kind| status.alarms.contains_key(kind))
            };
            index.is_some_and(|index| committee.is_new_voter(index))
                && !self.is_faulty(machine)
                && !self.get_status(machine).is_some_and(has_record)
        }))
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
