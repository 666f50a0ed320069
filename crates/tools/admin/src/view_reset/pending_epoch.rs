//! Detects a plan whose history ends its epoch.

use heronfield_consensus::FullBlock;
use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::{
    BankId, Checkpoint, Command, Committee, GovernanceAction, Operation, Request,
};

use super::Report;

/// Returns whether the state at `checkpoint` is sealed, or one of the later `blocks` may seal it.
pub(super) fn is_epoch_ending(
    committee: &Committee,
    reports: &[Report],
    checkpoint: Checkpoint,
    blocks: &[FullBlock],
) -> bool {
    let has_change = |request: &Request| {
        let mut operations = Vec::new();
        request.get_header().bank_id == BankId::OPERATORS
            && decode_operations(
                request.get_payload(),
                request.get_operation_count(),
                &mut operations,
            )
            .is_ok()
            && operations
                .iter()
                .any(|operation| may_end_epoch(committee, operation))
    };
    reports
        .iter()
        .any(|report| report.inventory.has_sealed_state(checkpoint.state_root))
        || blocks
            .iter()
            .flat_map(|full| full.requests.iter())
            .any(has_change)
}

/// One operator can neither approve a change nor enact one again, and so cannot prevent a reset.
fn may_end_epoch(committee: &Committee, operation: &Operation<'_>) -> bool {
    let Operation::Write(write) = operation else {
        return false;
    };
    let Command::Govern(governance) = &write.command else {
        return false;
    };
    let approved = governance.to_approved_proposal(write.id, write.created_at);
    let mut seals = committee
        .list_committees()
        .filter_map(Committee::get_opening_seal);
    matches!(&governance.action, GovernanceAction::ChangeReplicas(change) if committee.apply_change(change).is_ok())
        && seals.all(|seal| seal.proposal_digest != approved.proposal.compute_digest())
        && committee.is_approved(&approved)
}
