//! What an operator checks before it sends an approved proposal. The ledger cannot, because it does not know which
//! programs run, or who waits for its reply.

use heronfield_membership::{ChangeRefusal, OutageAllowance, check_next_voters};
use heronfield_protocol::{GovernanceAction, Proposal, PublicKey};

use crate::Client;

/// Why a proposal was not sent. It stays valid, with its approvals.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalRefusal {
    /// The replicas would close this key's connections before they reply.
    #[error(
        "nothing was sent: {0} is no operator's key after this proposal, so it cannot receive the outcome; \
         another operator must submit it"
    )]
    RetiresSubmitter(PublicKey),
    /// Too few voters of the next epoch could vote.
    #[error("nothing was sent: {0}")]
    UnsafeChange(ChangeRefusal),
}

impl Client {
    /// Checks that `proposal` keeps this client's key, and stops no more replicas than `allowance` permits. It blocks
    /// while it asks the replicas. A change that the ledger will reject passes, so that the caller gets that result.
    pub fn check_proposal(
        &self,
        proposal: &Proposal,
        allowance: OutageAllowance,
    ) -> Result<(), ProposalRefusal> {
        let GovernanceAction::ChangeReplicas(change) = &proposal.action else {
            return Ok(());
        };
        let (committee, targets) = (self.fetch_current_committee(), self.get_targets());
        let (key, locations) = (&targets.key, &targets.locations);
        let own_key = key.get_public_key();
        if let Ok(members) = committee.apply_change(change)
            && members.iter().all(|member| member.operator_key != own_key)
        {
            return Err(ProposalRefusal::RetiresSubmitter(own_key));
        }
        match check_next_voters(proposal, &committee, locations, key, allowance) {
            Ok(()) | Err(ChangeRefusal::Invalid(_)) => Ok(()),
            Err(refusal) => Err(ProposalRefusal::UnsafeChange(refusal)),
        }
    }
}
