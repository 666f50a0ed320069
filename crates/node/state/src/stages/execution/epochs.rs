//! Execution between the seal of one epoch and the first block of the next.

use heronfield_pipeline::StateEvent;
use heronfield_protocol::{Committee, EpochProof};
use heronfield_state_files::StateStore;
use heronfield_state_files::certified::CertifiedState;
use heronfield_state_files::reset_base::ResetBase;

use super::{CheckpointInterval, ExecutionStage};
use crate::internal::Message;
use crate::{StageId, StateAction};

impl ExecutionStage {
    /// Gives ordering the proof of the next epoch, if the stored state `certified` has the seal of the executed one.
    pub(super) fn report_stored_seal(
        &mut self,
        certified: &CertifiedState,
        actions: &mut Vec<StateAction>,
    ) {
        if let Some(execution) = &mut self.loaded
            && let Some(seal) = execution
                .seal
                .filter(|&seal| Some(seal) == certified.summary.seal)
            && let Some(certificate) = certified.certificate.clone()
            && let Some(proposal) = execution.executor.find_replica_change(seal.proposal_digest)
        {
            execution.stored_seal_root = Some(certified.checkpoint.state_root);
            let proof = EpochProof::new(certificate, certified.summary, &proposal);
            actions.push(StateAction::Event(StateEvent::Sealed(Box::new(proof))));
        }
    }

    pub(super) fn enter_epoch(&mut self, committee: Committee, actions: &mut Vec<StateAction>) {
        let previous = std::mem::replace(&mut *self.context.committee.write(), committee.clone());
        let own_index = committee.follow_promotion(&previous, *self.context.own_index.read());
        *self.context.own_index.write() = own_index;
        actions.push(Message::EpochEntered.address_to(StageId::Recovery));
        self.follow_committee(actions);
    }

    /// Moves a state of an earlier epoch to the start block of the present one, or starts a transfer if it lacks the seal
    /// and no view reset has chosen it.
    pub(super) fn follow_committee(&mut self, actions: &mut Vec<StateAction>) {
        let committee = self.context.committee.read().clone();
        let (Some(execution), Some(checkpoint), Some(proof)) = (
            &mut self.loaded,
            committee.build_start_checkpoint(),
            committee.get_opening_proof(),
        ) else {
            return;
        };
        if execution.height >= checkpoint.block.height {
            return;
        }
        let record_count = execution.executor.get_tables().get_record_count();
        let is_sealed = execution.stored_seal_root == Some(checkpoint.state_root)
            && record_count == proof.summary.record_count;
        if !is_sealed && !is_reset_base(&self.context.store, &committee, record_count) {
            let seal_height = proof.summary.seal.map(|seal| seal.block.height);
            actions.push(StateAction::Event(StateEvent::Unavailable));
            return self.suspend_for_transfer(seal_height, actions);
        }
        (execution.seal, execution.stored_seal_root) = (None, None);
        (execution.height, execution.reported_height) =
            (checkpoint.block.height, checkpoint.block.height);
        execution.synced_number = checkpoint.number;
        execution.interval = CheckpointInterval::new(checkpoint.number + 1, checkpoint.timestamp);
        actions.push(StateAction::Event(StateEvent::Loaded {
            generation: execution.generation,
            checkpoint,
            certificate: Some(proof.certificate.clone()),
        }));
        execution.executor.set_committee(committee);
    }
}

/// Returns whether a view reset starts the epoch of `committee` on the loaded state, which has `record_count` records.
fn is_reset_base(store: &StateStore, committee: &Committee, record_count: u64) -> bool {
    let base = ResetBase::read_file(&*store.directory.file_system, &store.directory.path)
        .inspect_err(|error| tracing::warn!(%error, "cannot read reset-base; asking peers"));
    let (Ok(Some(base)), Some(certified)) = (base, store.get_certified()) else {
        return false;
    };
    base.epoch_fingerprint == committee.get_fingerprint()
        && base.state_root == certified.checkpoint.state_root
        && record_count == certified.summary.record_count
}
