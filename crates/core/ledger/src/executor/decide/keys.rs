//! A bank's rotation of its own keys.

use heronfield_protocol::operation::MAX_BANK_KEYS;
use heronfield_protocol::{NewKey, PublicKey, ResultCode};

use super::{Decider, Verdict, require_condition};

impl Decider<'_> {
    pub(super) fn decide_new_key(&self, new_key: &NewKey) -> Verdict<()> {
        let is_proven = new_key.verify_proof(*self.cluster_id, self.sender.header.bank_id);
        require_condition(is_proven, ResultCode::InvalidProof)?;
        self.check_new_key(new_key.public_key)?;
        let key_count = self
            .tables
            .iterate_valid_keys(self.sender.bank_index)
            .count();
        require_condition(key_count < MAX_BANK_KEYS, ResultCode::QuotaExceeded)
    }

    /// Returns the keys to mark when a write changes the keys of a bank and revokes `public_keys`.
    pub(super) fn list_revoked_keys(
        &self,
        bank_index: u32,
        public_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Vec<PublicKey> {
        if !self.rules.keeps_revoked_keys {
            return Vec::new();
        }
        let mut keys = self.tables.list_unmarked_keys(bank_index);
        keys.extend(public_keys);
        keys
    }

    pub(super) fn decide_retirement(&self, public_key: PublicKey) -> Verdict<()> {
        let iterate_keys = || self.tables.iterate_valid_keys(self.sender.bank_index);
        require_condition(
            iterate_keys().any(|key| key.public_key == public_key.0),
            ResultCode::UnknownKey,
        )?;
        let has_successor =
            iterate_keys().any(|key| key.public_key != public_key.0 && !key.is_retiring());
        require_condition(has_successor, ResultCode::LastKey)
    }

    pub(super) fn check_new_key(&self, public_key: PublicKey) -> Verdict<()> {
        require_condition(!public_key.has_small_order(), ResultCode::WeakKey)?;
        require_condition(
            self.tables.find_key(public_key).is_none(),
            ResultCode::KeyInUse,
        )
    }
}
