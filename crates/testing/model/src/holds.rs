//! Holds, and the groups that they consent to.

use std::collections::BTreeSet;

use heronfield_protocol::ReleaseReason::{Expired, Posted, Voided};
use heronfield_protocol::ResultCode::{
    BalanceOverflow, ConsentMissing, HoldExists, HoldExpired, HoldPosted, HoldVoided,
    InvalidAmount, InvalidTimeout, QuotaExceeded, UnknownHold,
};
use heronfield_protocol::operation::MAX_HOLD_TIMEOUT_US;
use heronfield_protocol::{
    Amount, BankId, EndedHold, Group, Hold, HoldState, OperationId, Reference, ReleaseReason,
    RulesVersion, Timestamp, Transfer,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};

impl LedgerState {
    pub fn get_hold(&self, bank_id: BankId, hold_id: OperationId) -> Verdict<HoldState> {
        let key = (bank_id, hold_id);
        let rejection = match self.ended_holds.get(&key).map(|end| end.reason) {
            _ if self.rules < RulesVersion::V4 => UnknownHold,
            Some(Posted) => HoldPosted,
            Some(Voided) => HoldVoided,
            Some(Expired) => HoldExpired,
            None => UnknownHold,
        };
        let hold = self.holds.get(&key).copied().ok_or(rejection)?;
        require_condition(self.now < hold.expires_at, HoldExpired).map(|()| hold)
    }

    pub fn create_hold(
        &mut self,
        bank_id: BankId,
        hold_id: OperationId,
        hold: &Hold<'_>,
    ) -> Verdict {
        let Transfer {
            debit_account,
            credit_account,
            amount,
            ..
        } = hold.transfer;
        let debit = self.get_own_account(bank_id, debit_account)?;
        self.check_transfer(&hold.transfer, false)?;
        self.get_account_mut(debit_account).held.0 =
            debit.held.0.checked_add(amount.0).ok_or(BalanceOverflow)?;
        require_condition(
            (1..=MAX_HOLD_TIMEOUT_US).contains(&hold.timeout_us),
            InvalidTimeout,
        )?;
        let state = HoldState {
            bank_id,
            hold_id,
            debit_account,
            credit_account,
            credit_bank_id: self.get_account(credit_account)?.0,
            amount,
            currency: debit.currency,
            expires_at: Timestamp(self.now.0 + hold.timeout_us),
            group_digest: hold.group_digest,
        };
        require_condition(
            self.holds.insert((bank_id, hold_id), state).is_none(),
            HoldExists,
        )?;
        let hold_count = self.holds.keys().filter(|key| key.0 == bank_id).count();
        require_condition(hold_count <= self.banks[&bank_id].hold_quota, QuotaExceeded)
    }

    pub fn post_hold(
        &mut self,
        bank_id: BankId,
        hold_id: OperationId,
        amount: Option<Amount>,
    ) -> Verdict {
        let hold = self.release_hold(bank_id, hold_id, Posted)?;
        let transfer = Transfer {
            debit_account: hold.debit_account,
            credit_account: hold.credit_account,
            amount: amount.unwrap_or(hold.amount),
            currency: None,
            reference: Reference::default(),
        };
        require_condition(transfer.amount <= hold.amount, InvalidAmount)?;
        self.check_transfer(&transfer, true)?;
        self.move_money(&transfer)
    }

    pub fn release_hold(
        &mut self,
        bank_id: BankId,
        hold_id: OperationId,
        reason: ReleaseReason,
    ) -> Verdict<HoldState> {
        let hold = match reason {
            Expired => self.holds[&(bank_id, hold_id)],
            _ => self.get_hold(bank_id, hold_id)?,
        };
        let end = EndedHold {
            hold,
            reason,
            ended_at: if reason == Expired {
                hold.expires_at
            } else {
                self.now
            },
            record_index: None,
        };
        self.holds.remove(&(bank_id, hold_id));
        self.ended_holds.insert((bank_id, hold_id), end);
        self.get_account_mut(hold.debit_account).held.0 -= hold.amount.0;
        Ok(hold)
    }

    pub fn expire_holds(&mut self) {
        let expired = self
            .holds
            .values()
            .filter(|hold| hold.expires_at <= self.now);
        for hold in Vec::from_iter(expired.copied()) {
            self.release_hold(hold.bank_id, hold.hold_id, Expired)
                .expect("the hold is open");
        }
    }

    pub fn execute_group(&mut self, bank_id: BankId, group: &Group<'_>) -> Verdict {
        let mut used_holds = BTreeSet::new();
        for leg in group.legs.iter() {
            let owner_id = self.get_account(leg.debit_account)?.0;
            let is_consent = |hold: HoldState| {
                hold.group_digest == Some(group.compute_digest())
                    && (hold.debit_account, hold.credit_account, hold.amount)
                        == (leg.debit_account, leg.credit_account, leg.amount)
                    && used_holds.insert((owner_id, hold.hold_id))
            };
            let has_consent = leg.hold_id.map_or(owner_id == bank_id, |hold_id| {
                self.get_hold(owner_id, hold_id).is_ok_and(is_consent)
            });
            require_condition(has_consent, ConsentMissing)?;
        }
        group.legs.iter().try_for_each(|leg| {
            if let Some(hold_id) = leg.hold_id {
                self.release_hold(self.get_account(leg.debit_account)?.0, hold_id, Posted)?;
            }
            let transfer = leg.build_transfer(Reference::default());
            self.check_transfer(&transfer, leg.hold_id.is_some())?;
            self.move_money(&transfer)
        })
    }
}
