//! The table of open holds and pending offers.
//!
//! A released hold's row is zeroed, and a new hold takes the lowest free row, so the layout is a
//! function of the history.

use heronfield_protocol::{
    AccountId, Amount, BankId, Digest, Event, Hold, HoldState, OperationId, PaymentEnd, PaymentKey,
    ReleaseReason, Timestamp,
};

use super::rows::HoldRow;
use super::{ApplyError, Tables};

impl Tables {
    pub(crate) fn find_hold(&self, bank_id: BankId, hold_id: OperationId) -> Option<HoldState> {
        let row_index = *self.lookups.hold_indexes.get(&(bank_id, hold_id))?;
        Some(self.describe_hold(row_index))
    }

    /// With `is_offer`, a queued transfer counts too.
    pub(crate) fn has_hold_row(&self, bank_id: BankId, id: OperationId, is_offer: bool) -> bool {
        match is_offer {
            true => {
                self.lookups.offer_indexes.contains_key(&(bank_id, id))
                    || self
                        .find_queued(PaymentKey {
                            debit_bank_id: bank_id,
                            id,
                        })
                        .is_some()
            }
            false => self.lookups.hold_indexes.contains_key(&(bank_id, id)),
        }
    }

    /// Returns the event that ends the hold or offer that expires first, if it has expired at `timestamp`.
    pub(crate) fn find_due_expiry(&self, timestamp: Timestamp) -> Option<Event<'static>> {
        let &(expires_at, row_index) = self.lookups.hold_expiries.first()?;
        (expires_at <= timestamp).then(|| match self.holds.get_row(row_index).is_offer {
            0 => Event::HoldReleased {
                hold: Box::new(self.describe_hold(row_index)),
                reason: ReleaseReason::Expired,
            },
            _ => Event::PaymentEnded(Box::new(
                self.describe_offer(row_index).with_end(PaymentEnd::Expired),
            )),
        })
    }

    /// Returns whether an open hold or a pending offer is to credit `account_id`.
    pub(crate) fn has_incoming_hold(&self, account_id: AccountId) -> bool {
        self.find_account(account_id).is_some_and(|(index, _)| {
            self.lookups
                .hold_credits
                .range((index, 0)..=(index, u32::MAX))
                .next()
                .is_some()
        })
    }

    pub(super) fn describe_hold(&self, row_index: u32) -> HoldState {
        let row = self.holds.get_row(row_index);
        let [debit, credit] = row
            .account_indexes
            .map(|index| self.accounts.get_row(index));
        HoldState {
            bank_id: BankId(row.bank_id),
            hold_id: OperationId(row.hold_id),
            debit_account: AccountId(debit.account_id),
            credit_account: AccountId(credit.account_id),
            credit_bank_id: BankId(credit.bank_id),
            amount: Amount(row.amount),
            currency: debit.get_currency(),
            expires_at: Timestamp(row.expires_at),
            group_digest: (row.has_group_digest != 0).then_some(Digest(row.group_digest)),
        }
    }

    /// Takes the fields that `hold` lacks from `template`.
    pub(super) fn insert_hold(
        &mut self,
        bank_id: BankId,
        hold_id: OperationId,
        hold: &Hold<'_>,
        template: HoldRow,
    ) -> Result<(), ApplyError> {
        let is_offer = template.is_offer != 0;
        let (account_id, amount) = (hold.transfer.debit_account, hold.transfer.amount.0);
        if self
            .lookups
            .get_hold_indexes_mut(is_offer)
            .contains_key(&(bank_id, hold_id))
        {
            return Err(ApplyError::Hold(bank_id, hold_id));
        }
        let row = HoldRow {
            hold_id: hold_id.0,
            group_digest: hold
                .group_digest
                .map_or(template.group_digest, |digest| digest.0),
            amount,
            expires_at: self.counters.timestamp.0.saturating_add(hold.timeout_us),
            bank_id: bank_id.0,
            account_indexes: [
                self.locate_account(account_id)?,
                self.locate_account(hold.transfer.credit_account)?,
            ],
            has_group_digest: hold.group_digest.is_some().into(),
            ..template
        };
        let debit = self.accounts.get_row_mut(row.account_indexes[0]);
        debit.held = debit
            .held
            .checked_add(amount)
            .filter(|_| amount > 0)
            .ok_or(ApplyError::Amount(account_id, amount))?;
        self.lookups.exposures[debit.position_index as usize].held += i128::from(amount);
        if !is_offer {
            self.banks.get_row_mut(debit.bank_index).hold_count += 1;
        }
        let row_index = self
            .lookups
            .free_hold_indexes
            .pop_first()
            .unwrap_or_else(|| self.holds.push_row(row));
        *self.holds.get_row_mut(row_index) = row;
        self.lookups.add_hold(row_index, &row);
        Ok(())
    }

    /// Makes everything expire now that another bank or the ledger could settle against `bank_id`. No row names its
    /// signer, so a stolen key may have authorized any of it. Other holds stay, because only their bank can post them.
    pub(super) fn expire_authorizations(&mut self, bank_id: BankId) -> Result<(), ApplyError> {
        self.expire_bank_holds(bank_id, true, |_| true);
        self.expire_bank_holds(bank_id, false, |row| row.has_group_digest != 0);
        self.expire_bank_queue(bank_id)
    }

    /// Makes the selected holds of `bank_id`, or with `is_offer` its offers, expire now. Later blocks record
    /// their ends at the usual pace.
    pub(super) fn expire_bank_holds(
        &mut self,
        bank_id: BankId,
        is_offer: bool,
        is_selected: impl Fn(&HoldRow) -> bool,
    ) {
        let keys = (bank_id, OperationId([0; 16]))..=(bank_id, OperationId([u8::MAX; 16]));
        let indexes = match is_offer {
            true => &self.lookups.offer_indexes,
            false => &self.lookups.hold_indexes,
        };
        for (_, &row_index) in indexes.range(keys) {
            if !is_selected(self.holds.get_row(row_index)) {
                continue;
            }
            let (row, expiries) = (
                self.holds.get_row_mut(row_index),
                &mut self.lookups.hold_expiries,
            );
            expiries.remove(&(Timestamp(row.expires_at), row_index));
            row.expires_at = row.expires_at.min(self.counters.timestamp.0);
            expiries.insert((Timestamp(row.expires_at), row_index));
        }
    }

    pub(super) fn remove_hold(
        &mut self,
        bank_id: BankId,
        hold_id: OperationId,
        is_offer: bool,
    ) -> Result<(), ApplyError> {
        let row_index = self
            .lookups
            .get_hold_indexes_mut(is_offer)
            .remove(&(bank_id, hold_id))
            .ok_or(ApplyError::Hold(bank_id, hold_id))?;
        let row = std::mem::take(self.holds.get_row_mut(row_index));
        self.lookups
            .hold_expiries
            .remove(&(Timestamp(row.expires_at), row_index));
        self.lookups
            .hold_credits
            .remove(&(row.account_indexes[1], row_index));
        self.lookups.free_hold_indexes.insert(row_index);
        let debit = self.accounts.get_row_mut(row.account_indexes[0]);
        debit.held -= row.amount;
        self.lookups
            .queue
            .record_credit(row.account_indexes[0], debit);
        self.lookups.exposures[debit.position_index as usize].held -= i128::from(row.amount);
        match is_offer {
            true => *self.lookups.offer_counts.entry(bank_id).or_default() -= 1,
            false => self.banks.get_row_mut(debit.bank_index).hold_count -= 1,
        }
        Ok(())
    }
}
