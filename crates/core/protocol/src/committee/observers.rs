//! The observers of an epoch. They may fetch the state and the committed blocks, and count in no quorum.

use std::collections::{BTreeMap, BTreeSet};

use super::{Committee, Member};
use crate::{PublicKey, ReplicaChange, ReplicaIndex};

impl Committee {
    /// Returns the observers by index.
    pub fn get_observers(&self) -> &BTreeMap<ReplicaIndex, Member> {
        &self.observers
    }

    /// Returns the voter or the observer that has `index`.
    pub fn get_participant(&self, index: ReplicaIndex) -> Option<&Member> {
        self.get_member(index).or(self.observers.get(&index))
    }

    /// Returns the voters and then the observers, each with its index.
    pub fn list_participants(&self) -> impl Iterator<Item = (ReplicaIndex, &Member)> {
        let observers = self
            .observers
            .iter()
            .map(|(&index, member)| (index, member));
        self.list_replicas()
            .zip(self.get_members())
            .chain(observers)
    }

    /// Returns the index of the voter or the observer that has `tls_key`.
    pub fn find_participant(&self, tls_key: PublicKey) -> Option<ReplicaIndex> {
        let mut participants = self.list_participants();
        Some(
            participants
                .find(|(_, member)| member.tls_key == tls_key)?
                .0,
        )
    }

    /// Returns the index in this committee of the process that had `index` in `earlier`. Only a promotion changes it.
    pub fn follow_promotion(&self, earlier: &Self, index: ReplicaIndex) -> ReplicaIndex {
        let observer = earlier.observers.get(&index);
        observer
            .and_then(|observer| self.find_participant(observer.tls_key))
            .unwrap_or(index)
    }

    /// Returns whether the voter `replica` was an observer in the previous epoch.
    pub fn has_promoted(&self, replica: ReplicaIndex) -> bool {
        let previous = self.list_committees().nth(1).zip(self.get_member(replica));
        previous
            .and_then(|(previous, member)| previous.find_participant(member.tls_key))
            .is_some_and(ReplicaIndex::is_observer)
    }

    /// Returns the observers that `change` does not remove, and whose keys it gives to a voter.
    pub(super) fn list_promoted_observers(
        &self,
        change: &ReplicaChange,
    ) -> impl Iterator<Item = (&ReplicaIndex, &Member)> {
        self.observers.iter().filter(|&(&index, observer)| {
            let mut voters = change.list_members();
            Some(index) != change.removed_observer
                && voters.any(|voter| voter.list_keys() == observer.list_keys())
        })
    }

    /// Returns the observers after `change`. `None` if it removes an absent one, repeats an index, or would displace one
    /// that it does not remove.
    pub(super) fn merge_observers(
        &self,
        change: &ReplicaChange,
    ) -> Option<BTreeMap<ReplicaIndex, Member>> {
        let mut observers = BTreeMap::clone(&self.observers);
        if let Some(index) = change.removed_observer {
            observers.remove(&index)?;
        }
        let mut indexes = BTreeSet::new();
        for member in change
            .list_all_members()
            .filter(|member| member.index.is_observer())
        {
            let displaced = observers.insert(member.index, member.into());
            let is_valid = displaced.is_none_or(|old| old.list_keys() == member.list_keys());
            (is_valid && indexes.insert(member.index)).then_some(())?;
        }
        for (index, _) in self.list_promoted_observers(change) {
            observers.remove(index);
        }
        Some(observers)
    }
}
