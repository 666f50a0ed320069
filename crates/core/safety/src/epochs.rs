//! Carries the voting record from one epoch into the next.
//!
//! A signature counts only in its epoch, so the next record starts without votes. What it must keep is whether the key
//! may have signed in the next epoch already, and forgotten that.

use heronfield_protocol::{Committee, Epoch, ReplicaIndex};

use crate::VotingRecord;
use crate::record::Coverage;

/// Why a voting record cannot continue in the epoch of a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochRefusal {
    /// The record has entered a later epoch.
    #[error("the voting record is of epoch {0}, whose proof this replica lacks")]
    RecordAhead(Epoch),
    /// The record has taken part in a view reset that the proof precedes, and that may have dropped its seal.
    #[error("the proof of epoch {0} precedes a view reset that the voting record has entered")]
    OlderReset(Epoch),
}

impl VotingRecord {
    /// Returns the epoch in which the record allows signatures.
    pub fn get_epoch(&self) -> Epoch {
        self.high_certificate.statement.0.height.get_epoch()
    }

    /// Returns the record that continues this one in the epoch of `committee`. It is stored with its first signature.
    ///
    /// A fence below the first view of an epoch was learned before the seal had committed, so the loss preceded that
    /// epoch. Any other loss may include signatures of the new epoch, and needs a fence from its members. So does the
    /// record of a `replica` whose key has become a voter's, unless it [claims its first use](crate::FirstUseClaim),
    /// and an empty record that release 0.4 may have written.
    pub fn enter_epoch(
        &self,
        committee: &Committee,
        replica: ReplicaIndex,
    ) -> Result<Self, EpochRefusal> {
        if self.lacks_grant(committee, replica) {
            let lost = Self {
                coverage: Coverage::Lost,
                ..self.clone()
            };
            return lost.enter_epoch(committee, replica);
        }
        let epoch = self.get_epoch();
        if epoch == committee.get_epoch() {
            return Ok(self.clone());
        }
        let next = committee
            .find_committee(epoch.get_next())
            .ok_or(EpochRefusal::RecordAhead(epoch))?;
        let first_view = next.get_start_block().view;
        let last_view = self
            .get_unapplied_reset()
            .map_or(self.get_view(), |block| block.view);
        if first_view.precedes_reset_of(last_view) {
            return Err(EpochRefusal::OlderReset(next.get_epoch()));
        }
        let mut entered = committee
            .list_committees()
            .take_while(|entered| entered.get_epoch() > epoch);
        if entered.any(|entered| entered.requires_first_use(replica))
            || self.may_be_repeated_set_up(committee, replica)
        {
            return Ok(Self::new_lost(committee));
        }
        Ok(match self.covers_view(first_view) {
            true => Self::new_unused(committee),
            false => Self::new_lost(committee),
        })
    }
}
