//! What an approval signs, and which approvals enact a proposal.
//!
//! Each approver of a change of the replicas checks the next voters in one epoch. So its approval names that epoch, and
//! the ledger rejects the change in any other.

use heronfield_protocol::operation::compute_approval_quorum;
use heronfield_protocol::{
    Approval, Committee, Epoch, GovernanceAction, Proposal, PublicKey, Write,
};

/// Why approvals do not enact a proposal.
#[derive(Debug, thiserror::Error)]
pub enum ApprovalError {
    /// The named approval has an invalid signature, or a key that has never been an operator's.
    #[error("{0} is not an operator's approval of this proposal")]
    Invalid(String),
    /// Fewer than 2f+1 operators have approved.
    #[error("{approval_count} different operators have approved, {quorum_size} are required")]
    NoQuorum {
        /// The number of different operators that have approved.
        approval_count: usize,
        /// 2f+1.
        quorum_size: usize,
    },
    /// The quorum needs approvals that no longer count.
    #[error(
        "these approvals do not count in the present epoch {epoch}, because their keys have retired, or they are of a \
         change of the replicas and were not made for this epoch: {names}; approve again"
    )]
    Outdated {
        /// The present epoch.
        epoch: Epoch,
        /// The names of those approvals.
        names: String,
    },
}

/// A proposal that 2f+1 operators of one epoch have approved.
#[derive(Debug)]
pub struct ApprovedWrite {
    /// What the approvals sign.
    pub proposal: Proposal,
    /// The write that enacts it, with exactly a quorum of approvals.
    pub write: Write<'static>,
    /// Why the approvals no longer suffice, if so. The write may then only repeat one that the ledger has recorded.
    pub refusal: Option<ApprovalError>,
}

/// Returns `proposal` as a change that is valid only in `epoch`, unless it names an epoch or starts none.
fn bind_to_epoch(proposal: &Proposal, epoch: Epoch) -> Proposal {
    let mut bound = *proposal;
    if let GovernanceAction::ChangeReplicas(change) = &mut bound.action {
        change.epoch.get_or_insert(epoch);
    }
    bound
}

/// Returns what the operators of `committee` may have signed. Release 0.4 signs `proposal` itself.
fn list_signed_forms(proposal: &Proposal, committee: &Committee) -> [Proposal; 2] {
    [bind_to_epoch(proposal, committee.get_epoch()), *proposal]
}

/// Returns what an approval of `proposal` signs in the epoch of `newest`. An enacted change keeps its form.
pub fn bind_proposal(proposal: &Proposal, newest: &Committee) -> Proposal {
    let committees = newest.list_committees();
    committees
        .flat_map(|committee| list_signed_forms(proposal, committee))
        .find(|signed| newest.find_enactment(signed.compute_digest()).is_some())
        .unwrap_or_else(|| bind_to_epoch(proposal, newest.get_epoch()))
}

/// Verifies every approval, and builds the write of the newest epoch in which they form a quorum. Each approval comes
/// with the name by which an error refers to it.
pub fn build_approved_write(
    proposal: &Proposal,
    named_approvals: impl IntoIterator<Item = (String, Approval)>,
    newest: &Committee,
) -> Result<ApprovedWrite, ApprovalError> {
    let named_approvals = Vec::from_iter(named_approvals);
    let forms = Vec::from_iter(newest.list_committees().flat_map(|committee| {
        list_signed_forms(proposal, committee).map(|signed| (committee, signed))
    }));
    let is_valid = |(committee, signed): &(&Committee, Proposal), approval: &Approval| {
        is_operator(committee, approval.public_key)
            && signed.verify_approval(newest.get_cluster_id(), approval)
    };
    for (name, approval) in &named_approvals {
        if !forms.iter().any(|form| is_valid(form, approval)) {
            return Err(ApprovalError::Invalid(name.clone()));
        }
    }
    let list_valid = |form| {
        let approvals = named_approvals.iter().map(|(_, approval)| *approval);
        let mut approvals = Vec::from_iter(approvals.filter(|approval| is_valid(form, approval)));
        approvals.sort_by_key(|approval| approval.public_key);
        approvals.dedup_by_key(|approval| approval.public_key);
        approvals
    };
    let build_refusal = || {
        let outdated = named_approvals
            .iter()
            .filter(|(_, approval)| !is_valid(&forms[0], approval));
        match Vec::from_iter(outdated.map(|(name, _)| name.as_str())).join(", ") {
            names if names.is_empty() => ApprovalError::NoQuorum {
                approval_count: list_valid(&forms[0]).len(),
                quorum_size: compute_approval_quorum(newest.get_replica_count()),
            },
            names => ApprovalError::Outdated {
                epoch: newest.get_epoch(),
                names,
            },
        }
    };
    for form @ (committee, signed) in &forms {
        let quorum_size = compute_approval_quorum(committee.get_replica_count());
        if let Some(quorum) = list_valid(form).get(..quorum_size) {
            let quorum = quorum.to_vec().try_into();
            return Ok(ApprovedWrite {
                proposal: *signed,
                write: signed.build_write(quorum.expect("a quorum is at most MAX_APPROVALS")),
                refusal: (committee.get_epoch() < newest.get_epoch()).then(build_refusal),
            });
        }
    }
    Err(build_refusal())
}

/// Returns whether `public_key` is an operator key of `committee`.
pub fn is_operator(committee: &Committee, public_key: PublicKey) -> bool {
    committee
        .get_members()
        .iter()
        .any(|replica| replica.operator_key == public_key)
}
