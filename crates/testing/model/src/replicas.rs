//! Changes of the replicas.

use std::collections::{BTreeMap, BTreeSet};

use heronfield_protocol::ResultCode::{
    InvalidCommittee, KeyInUse, UnsafeChange, WeakKey, WrongEpoch, WrongRulesVersion,
};
use heronfield_protocol::{
    BankId, Epoch, GenesisReplica, MAX_REPLICA_COUNT, NewMember, PublicKey, ReplicaChange,
    ResultCode,
};

use crate::Model;
use crate::keys::Key;
use crate::ledger_state::{LedgerState, Verdict, require_condition};

/// The consensus, TLS and operator key at each index.
type KeyTable = BTreeMap<u16, [PublicKey; 3]>;

/// The keys of the voters and the observers.
#[derive(Clone, Default)]
pub struct Replicas {
    /// `None` without the keys of the genesis file, and for the rest of the block that ends an epoch.
    epoch: Option<Epoch>,
    next_epoch: Option<Epoch>,
    keys: KeyTable,
    observer_keys: KeyTable,
    retired_keys: BTreeSet<PublicKey>,
}

impl Replicas {
    pub fn start_block(&mut self) {
        self.epoch = self.next_epoch;
    }

    /// Returns the observers after `change`, and the keys of those that it promotes.
    fn change_observers(
        &self,
        change: &ReplicaChange,
    ) -> Result<(KeyTable, Vec<PublicKey>), ResultCode> {
        let mut kept = self.observer_keys.clone();
        if let Some(index) = change.removed_observer {
            kept.remove(&index.0).ok_or(InvalidCommittee)?;
        }
        let mut observers = BTreeMap::new();
        for member in change
            .list_all_members()
            .filter(|member| member.index.is_observer())
        {
            let (index, keys) = (member.index.0, member.list_keys());
            let is_free = kept.get(&index).is_none_or(|kept_keys| *kept_keys == keys);
            require_condition(
                is_free && observers.insert(index, keys).is_none(),
                InvalidCommittee,
            )?;
        }
        observers.extend(&kept);
        kept.retain(|_, keys| {
            change
                .list_members()
                .any(|voter| voter.list_keys() == *keys)
        });
        observers.retain(|index, _| !kept.contains_key(index));
        Ok((observers, kept.into_values().flatten().collect()))
    }
}

impl Model {
    /// Sets the replicas of the genesis file.
    pub fn with_replicas(mut self, replicas: &[GenesisReplica]) -> Self {
        let keys = replicas
            .iter()
            .map(|keys| [keys.consensus_key, keys.tls_key, keys.operator_key]);
        self.state.replicas.keys = (0..).zip(keys).collect();
        self.state.replicas.next_epoch = Some(Epoch(0));
        self
    }
}

impl LedgerState {
    pub fn change_replicas(&mut self, change: &ReplicaChange) -> Verdict {
        let old = self.replicas.clone();
        let epoch = old.epoch.ok_or(WrongEpoch)?;
        require_condition(change.epoch.unwrap_or(epoch) == epoch, WrongEpoch)?;
        if let Some(version) = change.rules_version {
            require_condition(version.0 == self.rules.0 + 1, WrongRulesVersion)?;
        }
        let replica_count = change.replica_count.unwrap_or(old.keys.len() as u16);
        let count = usize::from(replica_count);
        let changed = BTreeMap::from_iter(
            change
                .list_members()
                .map(|member| (member.index.0, member.list_keys())),
        );
        let mut keys = old.keys.clone();
        keys.split_off(&replica_count);
        keys.extend(&changed);
        require_condition(
            (4..=MAX_REPLICA_COUNT)
                .step_by(3)
                .any(|valid_count| valid_count == count)
                && changed.len() == change.list_members().count()
                && keys.keys().copied().eq(0..replica_count),
            InvalidCommittee,
        )?;
        let (observer_keys, promoted_keys) = old.change_observers(change)?;
        let mut new_keys = Vec::new();
        for member in change.list_all_members() {
            let old_keys = old.keys.get(&member.index.0);
            let old_keys = old_keys.or(old.observer_keys.get(&member.index.0));
            let roles = member.list_keys().into_iter().enumerate();
            for (_, key) in
                roles.filter(|&(role, key)| old_keys.is_none_or(|keys| keys[role] != key))
            {
                require_condition(!key.has_small_order(), WeakKey)?;
                let mut used_keys = old
                    .keys
                    .values()
                    .chain(old.observer_keys.values())
                    .flatten()
                    .chain(&old.retired_keys)
                    .filter(|used| !promoted_keys.contains(used))
                    .chain(&new_keys);
                require_condition(used_keys.all(|used| *used != key), KeyInUse)?;
                new_keys.push(key);
            }
        }
        let count_absent = |first: &BTreeMap<u16, [PublicKey; 3]>,
                            second: &BTreeMap<u16, [PublicKey; 3]>| {
            first
                .values()
                .filter(|one| second.values().all(|other| one[0] != other[0]))
                .count()
        };
        let fault_limit = old.keys.len() / 3;
        require_condition(
            count_absent(&old.keys, &keys) <= fault_limit
                && count_absent(&keys, &old.keys) + fault_limit <= 2 * (count / 3),
            UnsafeChange,
        )?;
        let observers = change
            .list_all_members()
            .filter(|member| member.index.is_observer());
        new_keys.extend(observers.flat_map(NewMember::list_keys));
        let bank_keys = self
            .banks
            .values()
            .flat_map(|bank| &bank.keys)
            .map(|key| &key.public_key);
        require_condition(
            bank_keys
                .chain(&self.revoked_keys)
                .all(|key| !new_keys.contains(key)),
            KeyInUse,
        )?;
        let operator_keys = Vec::from_iter(keys.values().map(|keys| keys[2]));
        let old_operator_keys = old.keys.values().map(|keys| keys[2]);
        self.revoked_keys
            .extend(old_operator_keys.filter(|key| !operator_keys.contains(key)));
        self.get_bank_mut(BankId::OPERATORS).keys =
            operator_keys.into_iter().map(Key::new).collect();
        self.replicas.retired_keys.extend(
            old.keys
                .values()
                .chain(old.observer_keys.values())
                .flatten(),
        );
        self.replicas.observer_keys = observer_keys;
        (self.replicas.keys, self.replicas.epoch) = (keys, None);
        self.replicas.next_epoch = Some(epoch.get_next());
        Ok(())
    }
}
