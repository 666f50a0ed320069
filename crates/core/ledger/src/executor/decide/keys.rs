//! A bank's rotation of its own keys.

use heronfield_protocol::operation::{MAX_BANK_KEYS, MAX_V3_BANK_KEYS};
use heronfield_protocol::{NewKey, Permissions, PublicKey, ResultCode};

use super::{Acceptance, Decider, Verdict, require_condition};

impl Decider<'_> {
    pub(super) fn decide_new_key(
        &self,
        new_key: &NewKey,
        permissions: Permissions,
    ) -> Verdict<Acceptance<'static>> {
        self.check_permissions(permissions)?;
        require_condition(
            permissions
                .max_amount
                .is_none_or(|limit| limit.amount.0 > 0),
            ResultCode::InvalidAmount,
        )?;
        let is_proven = new_key.verify_proof(*self.cluster_id, self.sender.header.bank_id);
        require_condition(is_proven, ResultCode::InvalidProof)?;
        self.check_new_key(new_key.public_key)?;
        let key_count = self
            .tables
            .iterate_valid_keys(self.sender.bank_index)
            .count();
        let max_key_count = match self.rules.allows_more_keys {
            true => MAX_BANK_KEYS,
            false => MAX_V3_BANK_KEYS,
        };
        require_condition(key_count < max_key_count, ResultCode::QuotaExceeded)?;
        let revoked_keys = match self.rules.revokes_ended_keys {
            true => self.tables.list_keys_to_keep(self.sender.bank_index),
            false => self.list_revoked_keys(self.sender.bank_index, []),
        };
        Ok(Acceptance {
            revoked_keys,
            ..Acceptance::default()
        })
    }

    /// A key adds and retires only keys that can do no more than itself.
    fn check_permissions(&self, permissions: Permissions) -> Verdict<()> {
        require_condition(
            self.sender.permissions.includes_permissions(permissions),
            ResultCode::MissingRole,
        )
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
        let key = iterate_keys().find(|key| key.public_key == public_key.0);
        self.check_permissions(key.ok_or(ResultCode::UnknownKey)?.get_permissions())?;
        // No other key could give the bank the lost permissions again.
        let has_successor = iterate_keys().any(|key| {
            key.public_key != public_key.0
                && !key.is_retiring()
                && key.get_permissions() == Permissions::UNRESTRICTED
        });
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
