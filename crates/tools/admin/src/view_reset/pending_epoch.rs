//! A plan whose history ends its epoch. The next epoch may have committed on the lost disks, with voters of its own.

use heronfield_consensus::FullBlock;
use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::{
    BankId, Command, Committee, GovernanceAction, Member, Operation, ReplicaIndex,
};

/// Returns whether `replicas` include f+1 voters of each committee that one of `blocks` may start. Such a committee
/// has committed nothing if they have intact records of this epoch.
pub(super) fn excludes_next_quorum(
    committee: &Committee,
    blocks: &[FullBlock],
    replicas: &[ReplicaIndex],
) -> bool {
    let requests = blocks.iter().flat_map(|full| full.requests.iter());
    let mut next_committees = requests
        .filter(|request| request.get_header().bank_id == BankId::OPERATORS)
        .flat_map(|request| {
            let mut operations = Vec::new();
            let result = decode_operations(
                request.get_payload(),
                request.get_operation_count(),
                &mut operations,
            );
            let operations = operations.iter().filter(|_| result.is_ok());
            Vec::from_iter(
                operations.filter_map(|operation| find_next_members(committee, operation)),
            )
        });
    next_committees.all(|members| {
        let is_staying = |&&index: &&ReplicaIndex| {
            members
                .get(usize::from(index))
                .map(|member| member.consensus_key)
                == committee.get_key(index)
        };
        replicas.iter().filter(is_staying).count() > members.len() / 3
    })
}

/// One operator can neither approve a change nor enact one again, and so cannot make a reset look lossy.
fn find_next_members(committee: &Committee, operation: &Operation<'_>) -> Option<Vec<Member>> {
    let Operation::Write(write) = operation else {
        return None;
    };
    let Command::Govern(governance) = &write.command else {
        return None;
    };
    let approved = governance.to_approved_proposal(write.id, write.created_at);
    let mut seals = committee
        .list_committees()
        .filter_map(Committee::get_opening_seal);
    let GovernanceAction::ChangeReplicas(change) = &governance.action else {
        return None;
    };
    committee.apply_change(change).ok().filter(|_| {
        seals.all(|seal| seal.proposal_digest != approved.proposal.compute_digest())
            && committee.is_approved(&approved)
    })
}
