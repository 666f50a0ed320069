//! The keys with which banks may connect.
//!
//! It starts from the genesis file, and the state replaces a bank's keys once it is loaded. It
//! decides only who may connect: execution checks every request against replicated state.

use std::collections::HashMap;

use heronfield_protocol::{BankId, Genesis, PublicKey};
use heronfield_state::BankKeys;

/// The current keys of every bank.
#[derive(Default)]
pub struct KeyDirectory {
    keys_by_bank: HashMap<BankId, Vec<PublicKey>>,
    /// How many banks list each key.
    reference_counts: HashMap<PublicKey, usize>,
}

impl KeyDirectory {
    /// Returns the keys of the operators and banks that `genesis` lists.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let mut directory = Self::default();
        let keys = genesis
            .replicas
            .iter()
            .map(|replica| replica.operator_key)
            .collect();
        directory.replace_keys(BankKeys {
            bank_id: BankId::OPERATORS,
            keys,
        });
        for bank in &genesis.banks {
            directory.replace_keys(BankKeys {
                bank_id: bank.bank_id,
                keys: vec![bank.public_key],
            });
        }
        directory
    }

    /// Returns whether the bank lost a key.
    pub fn replace_keys(&mut self, BankKeys { bank_id, keys }: BankKeys) -> bool {
        let old_keys = self.keys_by_bank.remove(&bank_id).unwrap_or_default();
        for key in &keys {
            *self.reference_counts.entry(*key).or_default() += 1;
        }
        for key in &old_keys {
            if let Some(reference_count @ 2..) = self.reference_counts.remove(key) {
                self.reference_counts.insert(*key, reference_count - 1);
            }
        }
        let has_lost_key = old_keys.iter().any(|key| !keys.contains(key));
        self.keys_by_bank.insert(bank_id, keys);
        has_lost_key
    }

    /// Returns whether any bank has `key`.
    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.reference_counts.contains_key(key)
    }

    /// Returns whether `bank_id` has `key`.
    pub fn is_bank_key(&self, bank_id: BankId, key: &PublicKey) -> bool {
        self.keys_by_bank
            .get(&bank_id)
            .is_some_and(|keys| keys.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_key_until_its_last_bank_drops_it() {
        let (shared_key, new_key) = (PublicKey([1; 32]), PublicKey([2; 32]));
        let build_update = |bank_id, keys: &[PublicKey]| BankKeys {
            bank_id: BankId(bank_id),
            keys: keys.to_vec(),
        };
        let mut directory = KeyDirectory::default();
        assert!(!directory.replace_keys(build_update(1, &[shared_key])));
        assert!(!directory.replace_keys(build_update(2, &[shared_key])));
        assert!(!directory.replace_keys(build_update(1, &[shared_key, new_key])));
        assert!(directory.replace_keys(build_update(1, &[new_key])));
        assert!(!directory.is_bank_key(BankId(1), &shared_key));
        assert!(!directory.is_bank_key(BankId(2), &new_key));
        assert!(directory.contains_key(&shared_key));
        assert!(directory.replace_keys(build_update(2, &[])));
        assert!(!directory.contains_key(&shared_key));
    }
}
