//! The table of delegates. Each also has a row in the banks table, with no quota, and one valid key at most.

use heronfield_protocol::scheme::DAY_US;
use heronfield_protocol::{
    Amount, AmountLimit, BankId, Currency, DelegateRole, DelegateState, Delegation, PublicKey,
    Timestamp,
};

use super::rows::{BankRow, DelegateRow};
use super::{ApplyError, ImageError, Tables};

impl DelegateRow {
    pub fn get_role(&self) -> DelegateRole {
        match Currency::from_bytes(self.currency) {
            Some(currency) => DelegateRole::Funder(AmountLimit {
                amount: Amount(self.daily_limit),
                currency,
            }),
            None if self.is_controller != 0 => DelegateRole::Controller,
            None => DelegateRole::Supervisor,
        }
    }

    /// Returns what the funder has moved on the day of `timestamp`.
    pub fn get_daily_total(&self, timestamp: Timestamp) -> i64 {
        match self.day_number == timestamp.0 / DAY_US {
            true => self.daily_total,
            false => 0,
        }
    }
}

impl Tables {
    /// Returns the delegate that has the row `bank_index` of the banks table.
    #[inline]
    pub(crate) fn find_delegate(&self, bank_index: u32) -> Option<&DelegateRow> {
        let row_index = *self.lookups.delegate_indexes.get(&bank_index)?;
        Some(self.delegates.get_row(row_index))
    }

    pub(crate) fn can_supervise(&self, bank_index: u32) -> bool {
        self.find_delegate(bank_index)
            .is_some_and(|row| row.get_role().can_supervise())
    }

    /// Returns whether the row `bank_index` is neither the operators' nor a delegate's.
    pub(crate) fn is_member(&self, bank_index: u32) -> bool {
        self.get_bank(bank_index).bank_id != BankId::OPERATORS.0
            && self.find_delegate(bank_index).is_none()
    }

    pub(crate) fn get_delegate_count(&self) -> usize {
        self.lookups.delegate_indexes.len()
    }

    /// Returns the delegations whose key is valid, in the order in which their ids were first used.
    pub(super) fn iterate_delegations(
        &self,
        timestamp: Timestamp,
    ) -> impl Iterator<Item = DelegateState> {
        self.delegates.iterate_rows().filter_map(move |(_, row)| {
            let key = self.iterate_valid_keys(row.bank_index).next()?;
            Some(DelegateState {
                delegation: Delegation {
                    delegate_id: BankId(self.get_bank(row.bank_index).bank_id),
                    public_key: PublicKey(key.public_key),
                    role: row.get_role(),
                    expires_at: Timestamp(key.expires_at),
                },
                daily_total: Amount(row.get_daily_total(timestamp)),
            })
        })
    }

    pub(super) fn apply_delegation(&mut self, delegation: Delegation) -> Result<(), ApplyError> {
        let Delegation {
            delegate_id,
            public_key,
            role,
            expires_at,
        } = delegation;
        let bank_index = match self.find_bank(delegate_id) {
            Some((bank_index, _)) => bank_index,
            None => {
                let bank_index = self.insert_bank(BankRow::new(delegate_id, 0, 0))?;
                let row_index = self.delegates.push_row(DelegateRow::default());
                self.lookups.delegate_indexes.insert(bank_index, row_index);
                bank_index
            }
        };
        let limit = role.get_daily_limit();
        *self.get_delegate_mut(delegate_id)? = DelegateRow {
            bank_index,
            is_controller: (role == DelegateRole::Controller).into(),
            currency: limit.map_or([0; 3], |limit| limit.currency.to_bytes()),
            daily_limit: limit.map_or(0, |limit| limit.amount.0),
            ..DelegateRow::default()
        };
        if !self.has_valid_key(bank_index, public_key) {
            self.replace_keys(bank_index, public_key)?;
        }
        self.update_key_expiry(public_key, |_| expires_at)
    }

    pub(super) fn add_to_daily_total(
        &mut self,
        funder_id: BankId,
        amount: Amount,
    ) -> Result<(), ApplyError> {
        let timestamp = self.counters.timestamp;
        let row = self.get_delegate_mut(funder_id)?;
        row.daily_total = row.get_daily_total(timestamp).saturating_add(amount.0);
        row.day_number = timestamp.0 / DAY_US;
        Ok(())
    }

    fn get_delegate_mut(&mut self, delegate_id: BankId) -> Result<&mut DelegateRow, ApplyError> {
        let row_index = self
            .lookups
            .delegate_indexes
            .get(&self.locate_bank(delegate_id)?);
        let row_index = *row_index.ok_or(ApplyError::UnknownBank(delegate_id))?;
        Ok(self.delegates.get_row_mut(row_index))
    }

    /// Fills the look-up from imported rows.
    pub(super) fn index_delegates(&mut self) -> Result<(), ImageError> {
        for (row_index, row) in self.delegates.iterate_rows() {
            if row.bank_index >= self.banks.get_row_count() {
                return Err(ImageError::Row("delegate", row_index));
            }
            self.lookups
                .delegate_indexes
                .insert(row.bank_index, row_index);
        }
        Ok(())
    }
}
