//! The keys of banks.

use heronfield_protocol::ResultCode::{
    InvalidAmount, InvalidProof, KeyInUse, LastKey, QuotaExceeded, UnknownKey, WeakKey,
};
use heronfield_protocol::{
    BankId, ClusterId, NewKey, PaymentState, Permissions, PublicKey, RulesVersion, Timestamp,
};

use crate::ledger_state::{Bank, LedgerState, Verdict, require_condition};

#[derive(Clone, Copy)]
pub struct Key {
    pub public_key: PublicKey,
    /// The end of the overlap, once the key is being retired.
    pub expires_at: Option<Timestamp>,
    /// An ended key is remembered, so that nobody adds it again, until a new one takes its slot.
    pub is_ended: bool,
    pub permissions: Permissions,
}

impl Key {
    pub fn new(public_key: PublicKey) -> Self {
        Self {
            public_key,
            expires_at: None,
            is_ended: false,
            permissions: Permissions::UNRESTRICTED,
        }
    }

    pub fn is_usable(&self, now: Timestamp) -> bool {
        !self.is_ended && self.expires_at.is_none_or(|time| now < time)
    }
}

impl LedgerState {
    pub fn list_usable_keys(&self) -> impl Iterator<Item = (BankId, PublicKey)> {
        self.banks.iter().flat_map(move |(&bank_id, bank)| {
            let keys = bank.keys.iter().filter(move |key| key.is_usable(self.now));
            keys.map(move |key| (bank_id, key.public_key))
        })
    }

    pub fn expire_keys(&mut self) {
        for key in self.banks.values_mut().flat_map(|bank| &mut bank.keys) {
            key.is_ended = !key.is_usable(self.now);
        }
    }

    pub fn find_permissions(&self, public_key: PublicKey) -> Option<Permissions> {
        let mut keys = self.banks.values().flat_map(|bank| &bank.keys);
        Some(keys.find(|key| key.public_key == public_key)?.permissions)
    }

    pub fn grant_key(
        &mut self,
        cluster_id: ClusterId,
        bank_id: BankId,
        new_key: &NewKey,
        permissions: Permissions,
    ) -> Verdict {
        self.require_permissions(permissions)?;
        if self.rules >= RulesVersion::V5 && self.banks[&bank_id].revoked_keys.len() < 1024 {
            self.revoke_ended_keys(bank_id);
        }
        let limit = permissions.max_amount;
        require_condition(limit.is_none_or(|limit| limit.amount.0 >= 1), InvalidAmount)?;
        require_condition(new_key.verify_proof(cluster_id, bank_id), InvalidProof)?;
        self.add_key(bank_id, new_key.public_key)?;
        let keys = self.get_bank_mut(bank_id).keys.iter_mut();
        find_key(keys, new_key.public_key)?.permissions = permissions;
        Ok(())
    }

    pub fn add_key(&mut self, bank_id: BankId, public_key: PublicKey) -> Verdict {
        require_condition(!public_key.has_small_order(), WeakKey)?;
        let mut all_keys = self.banks.values().flat_map(|bank| &bank.keys);
        require_condition(all_keys.all(|key| key.public_key != public_key), KeyInUse)?;
        require_condition(!self.revoked_keys.contains(&public_key), KeyInUse)?;
        self.revoke_first_ended_keys(bank_id);
        let max_count = if self.rules >= RulesVersion::V4 {
            16
        } else {
            4
        };
        let keys = &mut self.get_bank_mut(bank_id).keys;
        match keys.iter().position(|key| key.is_ended) {
            Some(index) if keys.len() >= 4 => keys[index] = Key::new(public_key),
            _ if keys.len() < max_count => keys.push(Key::new(public_key)),
            _ => return Err(QuotaExceeded),
        }
        Ok(())
    }

    pub fn retire_key(
        &mut self,
        bank_id: BankId,
        public_key: PublicKey,
        overlap_us: u64,
    ) -> Verdict {
        let end = Timestamp(self.now.0.saturating_add(overlap_us));
        let keys = &mut self.get_bank_mut(bank_id).keys;
        let key = find_key(keys.iter_mut(), public_key)?;
        key.expires_at = Some(key.expires_at.map_or(end, |time| time.min(end)));
        let permissions = key.permissions;
        let has_successor = keys.iter().any(|key| {
            !key.is_ended
                && key.expires_at.is_none()
                && key.permissions == Permissions::UNRESTRICTED
        });
        self.require_permissions(permissions)?;
        require_condition(has_successor, LastKey)
    }

    pub fn revoke_key(&mut self, public_key: PublicKey) -> Verdict {
        let has_key = |bank: &Bank| {
            bank.keys
                .iter()
                .any(|key| key.public_key == public_key && !key.is_ended)
        };
        let (&bank_id, _) = self
            .banks
            .iter()
            .find(|(id, bank)| **id != BankId::OPERATORS && has_key(bank))
            .ok_or(UnknownKey)?;
        self.revoke_first_ended_keys(bank_id);
        self.expire_authorizations(bank_id);
        let is_permanent = self.rules >= RulesVersion::V3;
        let bank = self.get_bank_mut(bank_id);
        find_key(bank.keys.iter_mut(), public_key)?.is_ended = true;
        if is_permanent {
            bank.revoked_keys.push(public_key);
            bank.keys.retain(|key| key.public_key != public_key);
            self.revoked_keys.insert(public_key);
        }
        Ok(())
    }

    /// From rules 5 on, the operators can also revoke a key that has ended.
    pub fn revoke_any_key(&mut self, public_key: PublicKey) -> Verdict {
        for (&bank_id, bank) in &mut self.banks {
            if self.rules < RulesVersion::V5 || bank_id == BankId::OPERATORS {
                continue;
            }
            if bank.revoked_keys.contains(&public_key) {
                self.expire_authorizations(bank_id);
                return Ok(());
            }
            for key in bank
                .keys
                .iter_mut()
                .filter(|key| key.public_key == public_key)
            {
                key.is_ended = false;
            }
        }
        self.revoke_key(public_key)
    }

    /// Ends every debit of `bank_id` that needs no further signature of the bank.
    pub fn expire_authorizations(&mut self, bank_id: BankId) {
        if self.rules < RulesVersion::V4 {
            return;
        }
        for hold in self.holds.values_mut() {
            if hold.bank_id == bank_id && hold.group_digest.is_some() {
                hold.expires_at = self.now;
            }
        }
        for (key, offer) in &mut self.offers {
            if let PaymentState::Pending { expires_at } = &mut offer.state
                && key.debit_bank_id == bank_id
            {
                *expires_at = self.now;
            }
        }
        self.expire_bank_queue(bank_id);
    }

    /// Earlier rules did not tell revoked keys from retired ones, so a bank's first ended keys count as revoked.
    pub fn revoke_first_ended_keys(&mut self, bank_id: BankId) {
        let bank = self.banks.get(&bank_id);
        if self.rules >= RulesVersion::V3 && bank.is_some_and(|bank| bank.revoked_keys.is_empty()) {
            self.revoke_ended_keys(bank_id);
        }
    }

    fn revoke_ended_keys(&mut self, bank_id: BankId) {
        let bank = self.get_bank_mut(bank_id);
        let ended = Vec::from_iter(
            bank.keys
                .extract_if(.., |key| key.is_ended)
                .map(|key| key.public_key),
        );
        bank.revoked_keys.extend(&ended);
        self.revoked_keys.extend(ended);
    }
}

fn find_key<'a>(
    mut keys: impl Iterator<Item = &'a mut Key>,
    public_key: PublicKey,
) -> Verdict<&'a mut Key> {
    keys.find(|key| key.public_key == public_key && !key.is_ended)
        .ok_or(UnknownKey)
}
