//! Who attests that the consensus key of a new voter has never signed.

use super::Committee;
use crate::{ReplicaIndex, RulesVersion};

impl Committee {
    /// Returns whether the voter `replica` has a consensus key that no voter had in the previous epoch. A key keeps its
    /// index, so that is a key that has joined, has been rotated in, or was an observer's.
    pub fn is_new_voter(&self, replica: ReplicaIndex) -> bool {
        let previous = self.list_committees().nth(1).zip(self.get_key(replica));
        previous.is_some_and(|(previous, key)| previous.get_key(replica) != Some(key))
    }

    /// Returns whether `replica` is a new voter whose first use the witnesses record, as they do from rules 5 on.
    pub fn requires_first_use(&self, replica: ReplicaIndex) -> bool {
        self.rules_version >= RulesVersion::V5 && self.is_new_voter(replica)
    }

    /// Returns the new voters that the next epoch may leave with a lost voting record. `seen_voters` lists, for each
    /// voter in index order, those whose vote it holds. A vote follows a durable record, and is proven by the word of its
    /// signer or of f+1 voters.
    pub fn list_unproven_voters(
        &self,
        seen_voters: &[Vec<ReplicaIndex>],
    ) -> impl Iterator<Item = ReplicaIndex> {
        self.list_replicas().filter(move |&replica| {
            let has_seen = |voters: &Vec<ReplicaIndex>| voters.contains(&replica);
            let observation_count = seen_voters.iter().filter(|voters| has_seen(voters)).count();
            self.requires_first_use(replica)
                && !seen_voters.get(usize::from(replica)).is_some_and(has_seen)
                && !self.is_weak_quorum(observation_count)
        })
    }

    /// Returns the voters that have stayed from the previous epoch.
    pub fn list_witnesses(&self) -> impl Iterator<Item = ReplicaIndex> {
        self.list_replicas()
            .filter(|&replica| !self.is_new_voter(replica))
    }

    /// Returns how many witnesses form a quorum of the previous epoch together with the voters that have left. At most
    /// f leave, so any two such sets have a witness in common.
    pub fn get_witness_quorum_size(&self) -> usize {
        let previous = self.list_committees().nth(1).unwrap_or(self);
        self.list_witnesses().count() - previous.get_fault_limit()
    }
}
