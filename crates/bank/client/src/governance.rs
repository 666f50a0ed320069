//! What an operator checks before it sends an approved proposal. The ledger cannot, because it does not know which
//! programs run, or who waits for its reply.

use std::time::{Duration, Instant};

use heronfield_membership::{ChangeRefusal, OutageAllowance, check_next_voters};
use heronfield_protocol::{GovernanceAction, Proposal, PublicKey, ResultCode};

use crate::{Client, ClientError, WriteId};

const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The ledger has accepted a change, whose epoch has not begun within this time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger has accepted the proposal, but its epoch has not begun within {0:?}; repeat this submission before the next step"
)]
pub struct EpochTimeout(pub Duration);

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
    /// Returns the result that the ledger has recorded for the id of `proposal`, if any. A caller that refuses to send a
    /// proposal asks this first, because an earlier submission may have enacted it.
    pub async fn find_proposal_result(
        &self,
        proposal: &Proposal,
    ) -> Result<Option<ResultCode>, ClientError> {
        let Proposal { id, created_at, .. } = *proposal;
        let outcome = self
            .execute_operation(WriteId { id, created_at }.build_lookup())
            .await?;
        Ok(Some(outcome.result).filter(|&result| result != ResultCode::NotFound))
    }

    /// Blocks until the epoch has begun that the accepted `proposal` starts, if any. The reply precedes that epoch's
    /// proof, which the next step of each procedure needs.
    pub fn wait_for_epoch(&self, proposal: &Proposal) -> Result<(), EpochTimeout> {
        if !matches!(proposal.action, GovernanceAction::ChangeReplicas(_)) {
            return Ok(());
        }
        let (digest, timeout) = (proposal.compute_digest(), self.get_limits().timeout);
        let started_at = Instant::now();
        while self
            .get_current_committee()
            .find_enactment(digest)
            .is_none()
        {
            if started_at.elapsed() >= timeout {
                return Err(EpochTimeout(timeout));
            }
            std::thread::sleep(EPOCH_POLL_INTERVAL);
        }
        Ok(())
    }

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
