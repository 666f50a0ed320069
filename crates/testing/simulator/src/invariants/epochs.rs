//! Which committee may follow an epoch, and which facts belong to one epoch.

use heronfield_checker::ViolationKind;
use heronfield_protocol::{Committee, Epoch};
use heronfield_safety::VotingRecord;

use super::{Invariants, MachineFacts, NodeId};

impl MachineFacts {
    /// Views start again in each epoch, so the voting rules apply within one. Only an erasure returns to an epoch.
    pub(super) fn switch_epoch(&mut self, epoch: Epoch) {
        if epoch == self.epoch {
            return;
        }
        let signatures = (std::mem::take(&mut self.statements), self.highest_position);
        self.other_epochs.insert(self.epoch, signatures);
        (self.statements, self.highest_position) =
            self.other_epochs.remove(&epoch).unwrap_or_default();
        (self.epoch, self.fence, self.last_votes) = (epoch, None, Default::default());
        self.proposals.clear();
        if let Some(position) = &mut self.erased_position {
            *position = self.highest_position.unwrap_or_default();
        }
    }
}

impl Invariants {
    pub fn get_newest_committee(&self) -> &Committee {
        &self.newest_committee
    }

    /// Checks that `committee` follows from a stable state with the seal of the executed chain, as on all other machines.
    pub fn check_epoch_entry(&mut self, machine: NodeId, committee: &Committee) {
        let known = &self.newest_committee;
        if !committee.descends_from(known) && !known.descends_from(committee) {
            let message = format!("enters an epoch {} of another chain", committee.get_epoch());
            return self.add_violation(ViolationKind::Disagreement, machine, message);
        }
        if committee.get_epoch() > known.get_epoch() {
            let proof = committee.get_opening_proof().expect("its epoch is above 0");
            let sealed_block = proof.summary.seal.map(|seal| seal.block);
            if !self.is_stable(&proof.certificate.statement)
                || sealed_block != self.outcome_checker.get_sealed_block()
            {
                let message =
                    format!("ends an epoch at {sealed_block:?}, which no stable state has sealed");
                return self.add_violation(ViolationKind::Disagreement, machine, message);
            }
            let start = committee
                .build_start_checkpoint()
                .expect("its epoch is above 0");
            self.stable_checkpoints.insert(start.number, start);
            (self.newest_committee, self.highest_view) = (committee.clone(), start.block.view);
        }
        let facts = &mut self.machines[machine];
        facts.switch_epoch(committee.get_epoch());
        let highest_view = facts.get_highest_view();
        let process = &mut facts.process;
        process.fence = highest_view.filter(|_| process.is_loss_known);
        process.earlier_position = facts.highest_position;
        process.initial_record = Some(VotingRecord::new_unused(committee));
        process.has_been_ready_in_epoch = false;
    }

    pub fn has_sealed_block(&self) -> bool {
        self.outcome_checker.get_sealed_block().is_some()
    }

    /// Notes a lossless view reset among `committee`. A later epoch that only lost disks had entered begins again, with
    /// another fingerprint. So nothing but its start may be lost.
    pub fn abandon_later_epochs(&mut self, committee: Committee) {
        let start_height = committee.get_epoch().get_next().get_start_height();
        let height = self.get_committed_height();
        if height > start_height {
            let message = format!("a lossless view reset drops the committed height {height}");
            self.violations
                .add_violation(ViolationKind::LostTransfer, message);
        }
        self.dropped_checkpoints
            .extend(self.stable_checkpoints.remove(&start_height.0));
        self.newest_committee = committee;
    }

    /// Forgets the votes and faults of the previous operator of `machine`. P3 still covers what its key has signed.
    pub fn record_new_operator(&mut self, machine: NodeId) {
        let index = self.machines[machine].index;
        self.machines[machine] = MachineFacts {
            index,
            ..MachineFacts::default()
        };
    }
}
