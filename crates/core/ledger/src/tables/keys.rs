//! The table of bank keys.
//!
//! An ended key keeps its row, which stops anyone from adding it again, until its bank has
//! [`MAX_V3_BANK_KEYS`] rows and needs one for a new key. The row of a revoked key stays for good, and is not
//! one of those. From rules 5 on, a retired key is marked like a revoked one, within [`MAX_KEPT_KEY_COUNT`].

use heronfield_protocol::operation::MAX_V3_BANK_KEYS;
use heronfield_protocol::{BankId, Permissions, PublicKey, Timestamp};

use super::rows::{BankRow, KeyRow};
use super::{ApplyError, Tables};

/// A bank with this many marked rows marks no further retired key, so that it cannot grow the table without bound.
const MAX_KEPT_KEY_COUNT: usize = 1024;

impl Tables {
    /// Returns a number that changes whenever [`Self::list_bank_keys`] does.
    pub fn get_key_version(&self) -> u64 {
        self.counters.key_version
    }

    /// Returns every bank, the operators included, with its valid keys, of which it may have none.
    pub fn list_bank_keys(&self) -> Vec<(BankId, Vec<PublicKey>)> {
        let describe_bank = |(bank_index, bank): (u32, &BankRow)| {
            let keys = self
                .iterate_valid_keys(bank_index)
                .map(|key| PublicKey(key.public_key));
            (BankId(bank.bank_id), keys.collect())
        };
        self.banks.iterate_rows().map(describe_bank).collect()
    }

    /// Returns the row of `public_key`, if it is one of the keys of `bank_id` at `timestamp`.
    #[inline]
    pub(crate) fn authorize_key(
        &self,
        bank_id: BankId,
        public_key: PublicKey,
        timestamp: Timestamp,
    ) -> Option<&KeyRow> {
        let (_, key) = self.find_key(public_key)?;
        let is_owner = self.get_bank(key.bank_index).bank_id == bank_id.0;
        (is_owner && timestamp.0 < key.expires_at).then_some(key)
    }

    #[inline]
    pub(crate) fn find_key(&self, public_key: PublicKey) -> Option<(u32, &KeyRow)> {
        let row_index = *self.lookups.key_indexes.get(&public_key)?;
        Some((row_index, self.keys.get_row(row_index)))
    }

    pub(crate) fn iterate_valid_keys(&self, bank_index: u32) -> impl Iterator<Item = &KeyRow> {
        let row_indexes = self.lookups.bank_key_indexes[bank_index as usize].iter();
        row_indexes
            .map(|&index| self.keys.get_row(index))
            .filter(|key| key.is_valid())
    }

    pub(crate) fn has_valid_key(&self, bank_index: u32, public_key: PublicKey) -> bool {
        self.iterate_valid_keys(bank_index)
            .any(|key| key.public_key == public_key.0)
    }

    /// Returns the bank's ended keys, unless one of its rows is marked as revoked. Before the first
    /// mark, those include any that were revoked under rules without marks.
    pub(crate) fn list_unmarked_keys(&self, bank_index: u32) -> Vec<PublicKey> {
        let row_indexes = self.lookups.bank_key_indexes[bank_index as usize].iter();
        let rows = row_indexes.map(|&index| self.keys.get_row(index));
        let has_mark = rows.clone().any(|key| key.is_revoked != 0);
        rows.filter(|key| !has_mark && !key.is_valid())
            .map(|key| PublicKey(key.public_key))
            .collect()
    }

    /// Returns the bank's ended keys that have no mark. With one, a key keeps its row, by which it can still be revoked.
    pub(crate) fn list_keys_to_keep(&self, bank_index: u32) -> Vec<PublicKey> {
        let row_indexes = self.lookups.bank_key_indexes[bank_index as usize].iter();
        let rows = row_indexes.map(|&index| self.keys.get_row(index));
        let marked_count = rows.clone().filter(|key| key.is_revoked != 0).count();
        rows.filter(|key| {
            marked_count < MAX_KEPT_KEY_COUNT && key.is_revoked == 0 && !key.is_valid()
        })
        .map(|key| PublicKey(key.public_key))
        .collect()
    }

    /// Returns the retired key that expires first, if it has expired at `timestamp`.
    pub(crate) fn find_expired_key(&self, timestamp: Timestamp) -> Option<PublicKey> {
        let &(expires_at, public_key) = self.lookups.key_expiries.first()?;
        (expires_at <= timestamp).then_some(public_key)
    }

    /// Adds an unrestricted key.
    pub(super) fn insert_key(
        &mut self,
        bank_index: u32,
        public_key: PublicKey,
    ) -> Result<(), ApplyError> {
        self.insert_key_with_permissions(bank_index, public_key, Permissions::UNRESTRICTED)
    }

    pub(super) fn insert_key_with_permissions(
        &mut self,
        bank_index: u32,
        public_key: PublicKey,
        Permissions { roles, max_amount }: Permissions,
    ) -> Result<(), ApplyError> {
        if self.find_key(public_key).is_some() {
            return Err(ApplyError::DuplicateKey(public_key));
        }
        let row = KeyRow {
            public_key: public_key.0,
            expires_at: u64::MAX,
            bank_index,
            limit_currency: max_amount.map_or([0; 3], |limit| limit.currency.to_bytes()),
            max_amount: max_amount.map_or(0, |limit| limit.amount.0),
            denied_roles: roles.to_denied_bits(),
            ..KeyRow::default()
        };
        let mut row_indexes = self.lookups.bank_key_indexes[bank_index as usize].clone();
        row_indexes.retain(|&index| self.keys.get_row(index).is_revoked == 0);
        let reusable_index = row_indexes.iter().copied().find(|&index| {
            row_indexes.len() >= MAX_V3_BANK_KEYS && !self.keys.get_row(index).is_valid()
        });
        if let Some(row_index) = reusable_index {
            let old_row = std::mem::replace(self.keys.get_row_mut(row_index), row);
            self.lookups
                .key_indexes
                .remove(&PublicKey(old_row.public_key));
            self.lookups.key_indexes.insert(public_key, row_index);
        } else {
            self.lookups.add_key(self.keys.push_row(row), &row);
        }
        self.counters.key_version += 1;
        Ok(())
    }

    /// Ends the bank's valid keys, and adds an unrestricted one.
    pub(super) fn replace_keys(
        &mut self,
        bank_index: u32,
        public_key: PublicKey,
    ) -> Result<(), ApplyError> {
        let old_keys = self
            .iterate_valid_keys(bank_index)
            .map(|key| PublicKey(key.public_key));
        for old_key in Vec::from_iter(old_keys) {
            self.limit_key(old_key, KeyRow::ENDED)?;
        }
        self.insert_key(bank_index, public_key)
    }

    pub(super) fn mark_key_revoked(&mut self, public_key: PublicKey) -> Result<(), ApplyError> {
        let (row_index, _) = self
            .find_key(public_key)
            .ok_or(ApplyError::UnknownKey(public_key))?;
        self.keys.get_row_mut(row_index).is_revoked = true.into();
        Ok(())
    }

    /// Lowers a key's `expires_at`; it is never raised. [`KeyRow::ENDED`] ends the key.
    pub(super) fn limit_key(
        &mut self,
        public_key: PublicKey,
        expires_at: Timestamp,
    ) -> Result<(), ApplyError> {
        self.update_key_expiry(public_key, |previous| previous.min(expires_at))
    }

    pub(super) fn update_key_expiry(
        &mut self,
        public_key: PublicKey,
        compute_expiry: impl FnOnce(Timestamp) -> Timestamp,
    ) -> Result<(), ApplyError> {
        let (row_index, _) = self
            .find_key(public_key)
            .ok_or(ApplyError::UnknownKey(public_key))?;
        let row = self.keys.get_row_mut(row_index);
        self.lookups
            .key_expiries
            .remove(&(Timestamp(row.expires_at), public_key));
        row.expires_at = compute_expiry(Timestamp(row.expires_at)).0;
        self.lookups.schedule_key_expiry(row);
        self.counters.key_version += 1;
        Ok(())
    }
}
