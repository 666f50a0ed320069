//! The executor's part in the end of an epoch. Its caller seals the state.

use heronfield_protocol::{
    ApprovedProposal, Command, Committee, Compact, Digest, GovernanceAction, Record, ResultCode,
    Timestamp, WriteEvent,
};

use super::Executor;

/// Returns the proposal of `write`, which was executed at `timestamp`, if it is an accepted change of replicas.
pub(super) fn to_replica_change(
    write: &WriteEvent<'_>,
    timestamp: Timestamp,
) -> Option<ApprovedProposal> {
    let (ResultCode::Ok, Command::Govern(governance)) = (write.result, &write.command) else {
        return None;
    };
    matches!(governance.action, GovernanceAction::ChangeReplicas(_))
        .then(|| governance.to_approved_proposal(write.id, write.get_created_at(timestamp)))
}

impl Executor {
    /// Names the committee that orders the next blocks. Without one, and after it has accepted a change of
    /// replicas, the executor answers such a change `wrong_epoch`.
    pub fn set_committee(&mut self, committee: Committee) {
        self.committee = Some(committee);
    }

    /// Returns the accepted change of replicas whose proposal has `digest`. The operators' records never expire.
    pub fn find_replica_change(&mut self, digest: Digest) -> Option<ApprovedProposal> {
        let records = self.index.get_summaries().get_operator_records();
        records.iter().rev().find_map(|(&record_index, encoded)| {
            let first = Record::decode_exact(encoded)
                .ok()?
                .into_recorded_write(record_index)?;
            to_replica_change(&first.write, first.timestamp)
                .filter(|change| change.proposal.compute_digest() == digest)
        })
    }
}
