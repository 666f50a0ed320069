//! The keys of banks.

use heronfield_protocol::ResultCode::{KeyInUse, LastKey, QuotaExceeded, UnknownKey, WeakKey};
use heronfield_protocol::operation::MAX_BANK_KEYS;
use heronfield_protocol::{BankId, PublicKey, RulesVersion, Timestamp};

use crate::books::{Books, Verdict, require_condition};

#[derive(Clone, Copy)]
pub struct Key {
    pub public_key: PublicKey,
    /// The end of the overlap, once the key is being retired.
    expires_at: Option<Timestamp>,
    /// An ended key is remembered, so that nobody adds it again, until a new one takes its slot.
    pub is_ended: bool,
}

impl Key {
    pub fn new(public_key: PublicKey) -> Self {
        Self {
            public_key,
            expires_at: None,
            is_ended: false,
        }
    }

    fn is_usable(&self, now: Timestamp) -> bool {
        !self.is_ended && self.expires_at.is_none_or(|time| now < time)
    }
}

impl Books {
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

    pub fn add_key(&mut self, bank_id: BankId, public_key: PublicKey) -> Verdict {
        require_condition(!public_key.has_small_order(), WeakKey)?;
        let mut all_keys = self.banks.values().flat_map(|bank| &bank.keys);
        require_condition(all_keys.all(|key| key.public_key != public_key), KeyInUse)?;
        require_condition(!self.revoked_keys.contains(&public_key), KeyInUse)?;
        let keys = &mut self.get_bank_mut(bank_id).keys;
        if keys.len() < MAX_BANK_KEYS {
            keys.push(Key::new(public_key));
        } else {
            *keys
                .iter_mut()
                .find(|key| key.is_ended)
                .ok_or(QuotaExceeded)? = Key::new(public_key);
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
        require_condition(
            keys.iter()
                .any(|key| !key.is_ended && key.expires_at.is_none()),
            LastKey,
        )
    }

    pub fn revoke_key(&mut self, public_key: PublicKey) -> Verdict {
        let members = self
            .banks
            .iter_mut()
            .filter(|entry| *entry.0 != BankId::OPERATORS);
        find_key(members.flat_map(|(_, bank)| &mut bank.keys), public_key)?.is_ended = true;
        if self.rules >= RulesVersion::V3 {
            self.revoked_keys.insert(public_key);
            for bank in self.banks.values_mut() {
                bank.keys.retain(|key| key.public_key != public_key);
            }
        }
        Ok(())
    }
}

fn find_key<'a>(
    mut keys: impl Iterator<Item = &'a mut Key>,
    public_key: PublicKey,
) -> Verdict<&'a mut Key> {
    keys.find(|key| key.public_key == public_key && !key.is_ended)
        .ok_or(UnknownKey)
}
